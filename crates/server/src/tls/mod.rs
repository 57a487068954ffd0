//! TLS for clients: selects the certificate and the record size for each handshake.
//!
//! All nodes derive one server key. A certificate is issued at the first connection to each local
//! address and names that address, so for a floating address every node presents the same bytes.

mod authority;
mod keys;
mod operator;
mod throttle;

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use anyhow::Result;
pub use authority::export_authority_certificate;
use cellswarm_api::TLS_SERVER_NAME;
use cellswarm_control::AuthoritySeed;
pub use operator::load_operator_certificate;
use parking_lot::Mutex;
use rcgen::KeyPair;
use rustls::pki_types::PrivateKeyDer;
use rustls::server::{Acceptor, ClientHello, ResolvesServerCertUsingSni};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ServerConfig, SignatureAlgorithm};
pub use throttle::HandshakeThrottle;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::OnceCell;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

/// Every node's certificate has these names.
const COMMON_NAMES: [&str; 2] = [TLS_SERVER_NAME, "localhost"];
const MAX_CACHED_CERTIFICATES: usize = 256;
/// Embedded clients, which lack TLS 1.3, can have a receive buffer of only this size.
const MAX_TLS_12_RECORD_BYTES: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum KeyType {
    Ecdsa,
    Rsa,
}

/// The keys and certificates of one state of the swarm's key ring.
#[derive(Default)]
struct Identity {
    /// The current authority and then its predecessors.
    seeds: Vec<AuthoritySeed>,
    rsa_key: OnceCell<KeyPair>,
    certificates: Mutex<HashMap<(IpAddr, KeyType), Arc<CertifiedKey>>>,
}

pub struct TlsServer {
    /// Has no certificate. Its clones share one session cache.
    base_config: ServerConfig,
    extra_names: Vec<String>,
    pub operator_certificate: Option<Arc<CertifiedKey>>,
    identity: Mutex<Arc<Identity>>,
}

impl TlsServer {
    pub fn new(extra_names: Vec<String>) -> Self {
        #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but is small")]
        let builder = ServerConfig::builder().with_no_client_auth();
        let base_config = builder.with_cert_resolver(Arc::new(ResolvesServerCertUsingSni::new()));
        Self { base_config, extra_names, operator_certificate: None, identity: Mutex::default() }
    }

    /// `seeds` identifies the current authority and then its predecessors.
    pub async fn accept_stream<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
        seeds: Vec<AuthoritySeed>,
        local_address: IpAddr,
        throttle: &HandshakeThrottle,
    ) -> Result<TlsStream<S>> {
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        let (mut config, key_type) = self.create_config(&handshake.client_hello());
        // The CLI and the Rust client ask for the swarm's own name, and trust only its authority.
        let needs_swarm_certificate =
            handshake.client_hello().server_name() == Some(TLS_SERVER_NAME);
        let certificate = match &self.operator_certificate {
            Some(certificate) if !needs_swarm_certificate => certificate.clone(),
            _ => self.get_certificate(&self.get_identity(seeds), local_address, key_type).await?,
        };
        config.cert_resolver = Arc::new(SingleCertAndKey::from(certificate));
        // The block defers the key exchange and the signature until the throttle permits them.
        let completion = async { handshake.into_stream(config.into()).await };
        Ok(throttle.run_handshake(completion).await?)
    }

    /// Returns the config for a client, and the type of key that it supports.
    fn create_config(&self, hello: &ClientHello) -> (ServerConfig, KeyType) {
        let suites = self.base_config.crypto_provider().cipher_suites.iter();
        let mut shared_suites =
            suites.filter(|suite| hello.cipher_suites().contains(&suite.suite()));
        let mut config = self.base_config.clone();
        if shared_suites.clone().all(|suite| suite.tls13().is_none()) {
            config.max_fragment_size = Some(MAX_TLS_12_RECORD_BYTES);
        }
        let has_ecdsa = shared_suites
            .any(|suite| suite.usable_for_signature_algorithm(SignatureAlgorithm::ECDSA));
        (config, if has_ecdsa { KeyType::Ecdsa } else { KeyType::Rsa })
    }

    fn get_identity(&self, seeds: Vec<AuthoritySeed>) -> Arc<Identity> {
        let mut identity = self.identity.lock();
        if identity.seeds != seeds {
            *identity = Arc::new(Identity { seeds, ..Identity::default() });
        }
        identity.clone()
    }

    async fn get_certificate(
        &self,
        identity: &Identity,
        local_address: IpAddr,
        key_type: KeyType,
    ) -> Result<Arc<CertifiedKey>> {
        if let Some(certificate) = identity.certificates.lock().get(&(local_address, key_type)) {
            return Ok(certificate.clone());
        }
        let seed = identity.seeds[0];
        let derive_rsa_key = || async move {
            tokio::task::spawn_blocking(move || keys::derive_rsa_server_key(&seed)).await?
        };
        let key = match key_type {
            KeyType::Ecdsa => &keys::derive_ecdsa_server_key(&seed)?,
            KeyType::Rsa => identity.rsa_key.get_or_try_init(derive_rsa_key).await?,
        };
        let mut names = COMMON_NAMES.map(String::from).to_vec();
        names.push(local_address.to_string());
        names.extend_from_slice(&self.extra_names);
        let chain = authority::issue_certificate(&identity.seeds, key, names)?;
        let private_key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
        let certificate = Arc::new(CertifiedKey::from_der(
            chain,
            private_key,
            self.base_config.crypto_provider(),
        )?);
        let mut certificates = identity.certificates.lock();
        if certificates.len() == MAX_CACHED_CERTIFICATES {
            certificates.clear();
        }
        certificates.insert((local_address, key_type), certificate.clone());
        Ok(certificate)
    }
}
