//! TLS for clients, with certificates that each node issues to itself.
//!
//! A certificate is issued at the first connection to each local address, so it names whatever
//! address the board has now.

mod authority;
mod throttle;

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use anyhow::Result;
pub use authority::export_authority_certificate;
use cellswarm_api::TLS_SERVER_NAME;
use cellswarm_control::AuthoritySeed;
use parking_lot::Mutex;
use rustls::ServerConfig;
pub use throttle::HandshakeThrottle;
use tokio_rustls::TlsAcceptor;

/// Every node's certificate has these names.
const COMMON_NAMES: [&str; 2] = [TLS_SERVER_NAME, "localhost"];
const MAX_CACHED_ACCEPTORS: usize = 16;

pub struct TlsServer {
    extra_names: Vec<String>,
    acceptors: Mutex<HashMap<(Vec<AuthoritySeed>, IpAddr), TlsAcceptor>>,
}

impl TlsServer {
    pub fn new(extra_names: Vec<String>) -> Self {
        Self { extra_names, acceptors: Mutex::default() }
    }

    /// `seeds` identifies the current authority and then its predecessors.
    pub fn get_acceptor(
        &self,
        seeds: Vec<AuthoritySeed>,
        local_address: IpAddr,
    ) -> Result<TlsAcceptor> {
        let mut acceptors = self.acceptors.lock();
        let cache_key = (seeds, local_address);
        if let Some(acceptor) = acceptors.get(&cache_key) {
            return Ok(acceptor.clone());
        }
        if acceptors.len() == MAX_CACHED_ACCEPTORS {
            acceptors.clear();
        }
        let mut names = COMMON_NAMES.map(String::from).to_vec();
        names.push(local_address.to_string());
        names.extend_from_slice(&self.extra_names);
        let (chain, private_key) = authority::issue_certificate(&cache_key.0, names)?;
        #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but is small")]
        let config =
            ServerConfig::builder().with_no_client_auth().with_single_cert(chain, private_key)?;
        Ok(acceptors.entry(cache_key).or_insert(Arc::new(config).into()).clone())
    }
}
