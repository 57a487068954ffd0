//! Serves HTTP/1.1 on each accepted connection.

use std::convert::Infallible;
use std::os::fd::AsRawFd;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::header::CONNECTION;
use axum::http::header::UPGRADE;
use axum::http::{HeaderValue, Method, Request, StatusCode};
use axum::response::IntoResponse;
use cellswarm_api::paths;
use cellswarm_node::is_memory_exhausted;
use cellswarm_types::ErrorCode;
use cellswarm_types::memory::BYTES_PER_HTTP_CALL;
use futures_util::FutureExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tower_service::Service;

use super::body::DrainingBody;
use super::extractors::{RequestAge, RequestOwner, RequestSocket};
use super::response_budget::reserve_response;
use super::{ApiError, ApiResult};
use crate::listener::{Admission, ClientStream, accept_connections};
use crate::mqtt::serve_mqtt_stream;
use crate::state::ServerState;
use crate::timed_socket::get_input_age;
use crate::websocket::WebSocketStream;

/// Limits the idle time before a request plus the time to receive its headers.
const HEADER_TIMEOUT: Duration = Duration::from_secs(60);
/// Limits the request line and headers, and the buffers of a connection.
const MAX_BUFFER_BYTES: usize = 16 << 10;
/// These need no token, so probes and scrapers may use them without TLS.
const CLEAR_TEXT_PATHS: [&str; 3] = [paths::HEALTH, paths::READINESS, paths::METRICS];

/// An extension of a response, after which its connection speaks MQTT over WebSocket.
#[derive(Clone)]
pub struct MqttUpgrade(pub OnUpgrade);

/// Returns at shutdown.
pub async fn serve_http(
    listener: TcpListener,
    router: Router,
    state: Arc<ServerState>,
    allow_plain: bool,
) {
    accept_connections(
        listener,
        state.clone(),
        allow_plain,
        BYTES_PER_HTTP_CALL,
        move |stream, admission| serve_connection(stream, admission, router.clone(), state.clone()),
    )
    .await;
}

async fn serve_connection(
    stream: ClientStream,
    admission: Admission,
    router: Router,
    state: Arc<ServerState>,
) {
    let (state, registration) = (&*state, stream.registration.clone());
    let refusal_permit = (admission == Admission::UnderPressure).then(|| stream.permit.clone());
    let (socket, mqtt_upgrade) = (stream.as_raw_fd(), &Mutex::new(None));
    let service = service_fn(|request: Request<Incoming>| {
        let start_time = Instant::now();
        let (mut request, owner) = (
            request.map(DrainingBody::new),
            RequestOwner::new(registration.clone(), refusal_permit.clone()),
        );
        request.extensions_mut().insert(owner.clone());
        if matches!(*request.method(), Method::POST | Method::PUT | Method::DELETE) {
            request.extensions_mut().insert(RequestAge(get_input_age(socket)));
        }
        if request.headers().contains_key(UPGRADE) {
            request.extensions_mut().insert(RequestSocket(socket));
        }
        let routed = check_admission(admission, request.uri().path(), state)
            .map(|()| router.clone().call(request));
        async move {
            let result = match routed {
                Ok(response) => {
                    let response = response.await?;
                    if let Some(action) = owner.lock_action().take() {
                        action.record_outcome(
                            response.extensions().get().copied().map_or(Ok(false), Err),
                        );
                    }
                    reserve_response(&owner.get_memory(&state.control).responses, response).await
                }
                Err(ApiError(error)) => Err(error),
            };
            let mut response = result.map_err(ApiError).into_response();
            if let Some(MqttUpgrade(upgrade)) = response.extensions_mut().remove() {
                *mqtt_upgrade.lock() = Some(upgrade);
            }
            if must_close_connection(admission, response.status()) {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            state.metrics.record_response(response.status(), start_time.elapsed());
            Ok::<_, Infallible>(response)
        }
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        // Otherwise hyper copies each body into a buffer that is not charged and never shrinks.
        .writev(true)
        .auto_date_header(false)
        .title_case_headers(true)
        .serve_connection(TokioIo::new(stream), service);
    let mut connection = pin!(connection.with_upgrades());
    if state.shutdown.run_until_cancelled(connection.as_mut()).await.is_none() {
        connection.as_mut().graceful_shutdown();
        _ = connection.await;
    }
    // MQTT stays in this task, which the listener cancels if no token arrives while the node is full.
    let upgrade = mqtt_upgrade.lock().take().and_then(FutureExt::now_or_never);
    // A client must send nothing before it has the response (RFC 6455, section 4.1).
    if let Some(Ok(upgraded)) = upgrade
        && let Ok(parts) = upgraded.downcast::<TokioIo<ClientStream>>()
        && parts.read_buf.is_empty()
    {
        let stream = WebSocketStream::new(parts.io.into_inner());
        Box::pin(serve_mqtt_stream(state, stream, admission)).await;
    }
}

pub(super) fn create_connection_limit_error(state: &ServerState) -> ApiError {
    ApiError::new(
        ErrorCode::Overloaded,
        format!(
            "this node has reached its limit of {} connections, or of their memory; retry \
                 through another node",
            state.connection_limit.max_connections
        ),
    )
}

fn check_admission(admission: Admission, path: &str, state: &ServerState) -> ApiResult<()> {
    match admission {
        Admission::OverLimit => Err(create_connection_limit_error(state)),
        Admission::Unencrypted if !CLEAR_TEXT_PATHS.contains(&path) => {
            Err(create_plain_http_error())
        }
        _ => Ok(()),
    }
}

/// A refused client would keep its buffers, which are the largest part of a flooded node's memory.
fn must_close_connection(admission: Admission, status: StatusCode) -> bool {
    match status {
        StatusCode::SWITCHING_PROTOCOLS => false,
        StatusCode::TOO_MANY_REQUESTS if is_memory_exhausted() => true,
        _ => admission != Admission::Accepted,
    }
}

pub fn create_plain_http_error() -> ApiError {
    ApiError::new(
        ErrorCode::Forbidden,
        "plain HTTP is accepted only on loopback; use https:// on this port with the certificate \
         from `cellswarm key export-ca`, or start the node with --allow-plain-http",
    )
}
