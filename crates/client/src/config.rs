//! The settings of a client.

use std::time::Duration;

use cellswarm_api::headers::DEFAULT_TIMEOUT_MS;

use crate::TlsSettings;

/// The protocol of calls. All other requests use HTTP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// Compact frames, pipelined on one connection per node.
    Binary,
    /// HTTP/1.1, with one connection per concurrent call.
    Http,
}

#[derive(Clone)]
pub struct ClientConfig {
    /// The base URLs of one or more nodes.
    pub urls: Vec<String>,
    pub token: String,
    pub tls: TlsSettings,
    /// The time limit of one request, including its retries.
    pub timeout: Duration,
    pub protocol: Protocol,
    /// If true, the client fetches the member list and sends each call to its cell's host.
    /// If false, it connects only to `urls`.
    pub use_direct_routing: bool,
    /// If true, a request whose node stops responding is also sent through another node.
    pub use_hedging: bool,
    /// The number of cells for which the host and the message counter are cached.
    pub cell_cache_capacity: usize,
    /// If true, each call that can write goes to the audit log, as an operator's should.
    pub audits_calls: bool,
}

impl ClientConfig {
    pub fn new(
        urls: impl IntoIterator<Item = impl Into<String>>,
        token: impl Into<String>,
    ) -> Self {
        Self {
            urls: urls.into_iter().map(Into::into).collect(),
            token: token.into(),
            tls: TlsSettings::default(),
            timeout: Duration::from_millis(DEFAULT_TIMEOUT_MS),
            protocol: Protocol::Binary,
            use_direct_routing: true,
            use_hedging: true,
            cell_cache_capacity: 100_000,
            audits_calls: false,
        }
    }
}
