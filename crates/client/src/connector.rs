//! Opens the client's TCP connections.

use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::{MapOk, TryFutureExt};
use hyper::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tower_service::Service;

type Stream = TokioIo<TcpStream>;

/// In a large swarm each connection carries few calls, so no later packet reveals a lost one. Its
/// sockets therefore have a short retransmission timeout.
#[derive(Clone)]
pub(crate) struct TcpConnector(HttpConnector);

impl TcpConnector {
    pub fn new(connect_timeout: Duration) -> Self {
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(connect_timeout));
        Self(connector)
    }
}

impl Service<Uri> for TcpConnector {
    type Response = Stream;
    type Error = <HttpConnector as Service<Uri>>::Error;
    type Future = MapOk<<HttpConnector as Service<Uri>>::Future, fn(Stream) -> Stream>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        self.0.call(uri).map_ok(|stream| {
            #[cfg(target_os = "linux")]
            cellswarm_api::tcp::shorten_retransmission_timeout(stream.inner());
            stream
        })
    }
}
