//! Protects the token in transit: TLS to the swarm's own certificate authority, or loopback.

use std::net::IpAddr;

use cellswarm_api::TLS_SERVER_NAME;
use hyper_rustls::{FixedServerNameResolver, HttpsConnector, HttpsConnectorBuilder};
use rustls::RootCertStore;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};

use crate::ClientError;
use crate::connector::TcpConnector;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct TlsSettings {
    /// The output of `cellswarm key export-ca`. `https://` URLs trust only this certificate.
    pub ca_certificate: Option<String>,
    /// Permits `http://` URLs beyond loopback, which saves the TLS setup. It is off because the
    /// token is then readable on the network; use it only on a trusted one (journal/tls.md).
    pub allow_plain_http: bool,
}

impl TlsSettings {
    /// Any node of the swarm may answer for any URL, so addresses can change or be forwarded.
    pub(crate) fn wrap_connector(
        &self,
        connector: TcpConnector,
    ) -> Result<HttpsConnector<TcpConnector>, ClientError> {
        let mut roots = RootCertStore::empty();
        if let Some(pem) = &self.ca_certificate {
            // Concatenated files can each start with a byte order mark.
            let pem = pem.replace('\u{feff}', "");
            roots.add_parsable_certificates(
                CertificateDer::pem_slice_iter(pem.as_bytes()).map_while(Result::ok),
            );
            if roots.is_empty() {
                return Err(ClientError::InvalidArgument(
                    "the CA file has no valid PEM certificate; create it with `cellswarm key export-ca`".into(),
                ));
            }
        }
        #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but is small")]
        let config =
            rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
        let server_name = TLS_SERVER_NAME.try_into().expect("the constant is a DNS name");
        Ok(HttpsConnectorBuilder::new()
            .with_tls_config(config)
            .https_or_http()
            .with_server_name_resolver(FixedServerNameResolver::new(server_name))
            .enable_http1()
            .wrap_connector(connector))
    }

    /// Refuses a URL over which the token would be exposed, or whose server cannot be verified.
    pub(crate) fn check_destination(&self, scheme: &str, host: &str) -> Result<(), ClientError> {
        let message = match scheme {
            "https" if self.ca_certificate.is_none() => format!(
                "https://{host} needs the swarm's CA certificate; pass the output of \
                 `cellswarm key export-ca` as --ca-file"
            ),
            "http" if !self.allow_plain_http && !is_loopback(host) => format!(
                "http://{host} would send the token in clear text; use https:// on the same port, \
                 or pass --allow-plain-http"
            ),
            _ => return Ok(()),
        };
        Err(ClientError::InvalidArgument(message))
    }
}

fn is_loopback(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    address.map_or(host.eq_ignore_ascii_case("localhost"), |address| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn permits_plain_http_only_to_loopback_by_default() {
        let permissive = TlsSettings { allow_plain_http: true, ..TlsSettings::default() };
        for host in ["127.0.0.9", "[::1]", "LocalHost"] {
            assert!(TlsSettings::default().check_destination("http", host).is_ok(), "{host}");
        }
        for host in ["192.0.2.1", "[2001:db8::1]", "localhost.example", "127.0.0.1.example"] {
            assert!(TlsSettings::default().check_destination("http", host).is_err(), "{host}");
            assert!(permissive.check_destination("http", host).is_ok(), "{host}");
        }
    }
}
