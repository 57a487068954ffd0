//! Serves a node whose disk is of a release without cluster versions, until the upgrade starts.
//!
//! # Invariant
//!
//! Nothing is written to the data directory before an `admin` token, `--convert-data` or a converted
//! member has permitted it. A board that reboots early can therefore return to its previous release.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::extract::State;
use axum::http::HeaderMap;
use axum::routing::{get, put};
use axum::{Extension, Json, Router};
use cellswarm_api::{Scope, UpgradeStatus, WAITING_HEALTH_STATUS, paths};
use cellswarm_control::{KeyFile, WaitingNode};
use cellswarm_node::{NodeConfig, PendingConversion};
use cellswarm_types::ErrorCode;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use serde_json::json;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::either::Either;
use tower_service::Service;

use crate::NodeSettings;
use crate::http::{ApiError, ApiResult, create_plain_http_error, parse_bearer_token};
use crate::listener::{ACCEPT_RETRY_DELAY, TLS_HANDSHAKE_BYTE};
use crate::systemd::report_waiting;
use crate::tls::{HandshakeThrottle, TlsServer};

const MAX_CONNECTIONS: usize = 256;
/// A connection serves one request.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const LOG_INTERVAL: Duration = Duration::from_secs(600);
/// How long the response to the operator may delay the start.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);

struct WaitingServer {
    node: WaitingNode,
    tls: TlsServer,
    throttle: HandshakeThrottle,
    allow_plain_http: bool,
    /// Each sender is notified when the permit is durable.
    start_requests: mpsc::Sender<oneshot::Sender<()>>,
}

/// False if the connection crosses a network in clear text.
#[derive(Clone, Copy)]
struct AcceptsTokens(bool);

/// Returns when the node may start. The result is true if it had to wait for that.
pub async fn wait_for_conversion_permit(
    settings: &NodeSettings,
    config: &NodeConfig,
    key_file: &KeyFile,
    operator_certificate: Option<Arc<rustls::sign::CertifiedKey>>,
) -> Result<bool> {
    let Some(conversion) = PendingConversion::inspect(config).await? else { return Ok(false) };
    if settings.convert_data {
        conversion.write_permit().await?;
        return Ok(false);
    }
    // `reboot --together` counts on each waiting node. If some then failed to convert, neither
    // release could run the swarm.
    conversion.check_free_space().await?;
    let (start_requests, mut start_receiver) = mpsc::channel(MAX_CONNECTIONS);
    let mut tls = TlsServer::new(settings.tls_name.clone());
    tls.operator_certificate = operator_certificate;
    let server = Arc::new(WaitingServer {
        node: WaitingNode::load(&conversion, key_file).await,
        tls,
        throttle: HandshakeThrottle::default(),
        allow_plain_http: settings.allow_plain_http,
        start_requests,
    });
    let listener = TcpListener::bind(settings.http).await.with_context(|| {
        format!("cannot listen on --http {}; choose another address", settings.http)
    })?;
    let mut connections = JoinSet::new();
    let operator = tokio::select! {
        operator = start_receiver.recv() => operator,
        result = conversion.find_converted_peer(config) => result.map(|()| None)?,
        () = accept_connections(listener, server, &mut connections) => None,
        () = report_waiting(WaitingNode::REASON) => None,
        () = log_reason_periodically() => None,
    };
    let source = if operator.is_some() { "an operator" } else { "a converted member" };
    tracing::info!("{source} has started the upgrade");
    conversion.write_permit().await?;
    for operator in
        operator.into_iter().chain(std::iter::from_fn(|| start_receiver.try_recv().ok()))
    {
        _ = operator.send(());
    }
    _ = timeout(RESPONSE_TIMEOUT, connections.join_all()).await;
    Ok(true)
}

async fn log_reason_periodically() {
    loop {
        tracing::warn!("{}", WaitingNode::REASON);
        sleep(LOG_INTERVAL).await;
    }
}

/// Never returns.
async fn accept_connections(
    listener: TcpListener,
    server: Arc<WaitingServer>,
    connections: &mut JoinSet<()>,
) {
    loop {
        while connections.try_join_next().is_some() {}
        if connections.len() == MAX_CONNECTIONS {
            connections.join_next().await;
        }
        let Ok((socket, client_address)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let connection = serve_connection(socket, client_address, server.clone());
        connections.spawn(async { drop(timeout(CONNECTION_TIMEOUT, connection).await) });
    }
}

async fn serve_connection(
    socket: TcpStream,
    client_address: SocketAddr,
    server: Arc<WaitingServer>,
) -> Result<()> {
    let mut first_byte = [0];
    socket.peek(&mut first_byte).await?;
    let uses_tls = first_byte == [TLS_HANDSHAKE_BYTE];
    let is_loopback = client_address.ip().to_canonical().is_loopback();
    let accepts_tokens = AcceptsTokens(uses_tls || is_loopback || server.allow_plain_http);
    let stream = if uses_tls {
        let local_ip = socket.local_addr()?.ip().to_canonical();
        let seeds = server.node.authority_seeds.clone();
        Either::Left(server.tls.accept_stream(socket, seeds, local_ip, &server.throttle).await?)
    } else {
        Either::Right(socket)
    };
    let router = Router::new()
        .route(paths::HEALTH, get(async || Json(json!({"status": WAITING_HEALTH_STATUS}))))
        .route(paths::UPGRADE, get(get_upgrade_status))
        .route(paths::UPGRADE_START, put(start_upgrade))
        .fallback(async || ApiError::new(ErrorCode::Unavailable, WaitingNode::REASON))
        .layer(Extension(accepts_tokens))
        .with_state(server);
    let service = service_fn(|request| router.clone().call(request));
    let mut builder = http1::Builder::new();
    Ok(builder.keep_alive(false).serve_connection(TokioIo::new(stream), service).await?)
}

impl WaitingServer {
    fn authorize(
        &self,
        AcceptsTokens(accepts_tokens): AcceptsTokens,
        headers: &HeaderMap,
        scope: Scope,
    ) -> ApiResult<()> {
        if !accepts_tokens {
            return Err(create_plain_http_error());
        }
        Ok(self.node.authorize(parse_bearer_token(headers)?, scope)?)
    }
}

async fn get_upgrade_status(
    State(server): State<Arc<WaitingServer>>,
    Extension(accepts_tokens): Extension<AcceptsTokens>,
    headers: HeaderMap,
) -> ApiResult<Json<UpgradeStatus>> {
    server.authorize(accepts_tokens, &headers, Scope::Read)?;
    Ok(Json(server.node.status.clone()))
}

async fn start_upgrade(
    State(server): State<Arc<WaitingServer>>,
    Extension(accepts_tokens): Extension<AcceptsTokens>,
    headers: HeaderMap,
) -> ApiResult<Json<()>> {
    server.authorize(accepts_tokens, &headers, Scope::Admin)?;
    let (sender, receiver) = oneshot::channel();
    _ = server.start_requests.send(sender).await;
    let message = "the node has not stored the permission; check its log and its disk, and retry";
    receiver.await.map(Json).map_err(|_| ApiError::new(ErrorCode::Unavailable, message))
}
