//! Starts a node with its listeners, and stops both in order.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use cellswarm_control::{Control, Deadline, load_stored_keys};
use cellswarm_node::{release_startup_pages, start_node};
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::NodeSettings;
use crate::conversion::wait_for_conversion_permit;
use crate::http::{parse_origin, serve_http};
use crate::logging::start_logging;
use crate::mqtt::{bind_mqtt_listener, serve_mqtt};
use crate::routes::create_router;
use crate::state::ServerState;
use crate::systemd::{report_converting, report_liveness, report_stopping};
use crate::tls::load_operator_certificate;

/// A restarted node waits this long to learn of the revocations and deployments that it missed.
const STARTUP_REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
const LISTEN_BACKLOG: u32 = 1024;
const REQUEST_DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// A hung disk must not keep the process alive.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(15);

/// The task that serves the floating addresses. It stops before the listeners do, so that a device
/// that reconnects at once is never refused.
#[derive(Clone, Default)]
struct AddressTask {
    stop_signal: CancellationToken,
    tracker: TaskTracker,
}

/// Runs a node until `stop_signal` completes or the node fails. Call it once in a process.
pub async fn run_node(settings: NodeSettings, stop_signal: impl Future) -> Result<()> {
    let _log_guard = start_logging(&settings);
    let (mut config, key_file) = settings.load_node_config()?;
    let operator_certificate = load_operator_certificate(&settings)?.map(Arc::new);
    load_stored_keys(&mut config).await;
    let certificate = operator_certificate.clone();
    let has_waited = wait_for_conversion_permit(&settings, &config, &key_file, certificate).await?;
    let conversion_report = has_waited.then(|| tokio::spawn(report_converting()));
    let http_socket = bind_socket(settings.http).with_context(|| {
        format!("cannot listen on --http {}; choose another address", settings.http)
    })?;
    config.http_address = Some(http_socket.local_addr()?);
    let mqtt_listener = bind_mqtt_listener(&settings).await?;
    config.mqtt_address = mqtt_listener.as_ref().map(TcpListener::local_addr).transpose()?;
    let node_name = config.name.clone();
    let (node, mut node_task) = start_node(config).await?;
    let mut state = ServerState::new(Control::start(node, key_file).await, &settings);
    state.tls.operator_certificate = operator_certificate;
    let state = Arc::new(state);
    tokio::spawn(state.clone().invalidate_host_names());
    tokio::spawn(state.stall_monitor.clone().record_ticks());
    let address_task = AddressTask::default();
    let server_task = tokio::spawn(serve_clients(
        state.clone(),
        settings,
        node_name,
        http_socket,
        mqtt_listener,
        address_task.clone(),
    ));
    conversion_report.inspect(JoinHandle::abort);
    tokio::spawn(report_liveness(state.control.node().clone()));

    tokio::select! {
        result = &mut node_task => return Ok(result??),
        Ok(Err(error)) = server_task => return Err(error),
        _ = stop_signal => {}
    }
    let shutdown = async {
        stop_node(&state, address_task).await;
        node_task.await
    };
    Ok(timeout(SHUTDOWN_TIMEOUT, shutdown)
        .await
        .context("the node did not stop cleanly; check its disk")???)
}

/// Reserves `address` without listening. Until the node can serve, clients are then refused and try
/// another node, instead of waiting in the accept queue beyond their deadlines.
fn bind_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

async fn serve_clients(
    state: Arc<ServerState>,
    settings: NodeSettings,
    node_name: String,
    http_socket: TcpSocket,
    mqtt_listener: Option<TcpListener>,
    address_task: AddressTask,
) -> Result<()> {
    _ = state.control.catalog.refresh_at_startup(Deadline::after(STARTUP_REFRESH_TIMEOUT)).await;
    let http_listener = http_socket.listen(LISTEN_BACKLOG).context("cannot listen on --http")?;
    tracing::info!(address = %http_listener.local_addr()?, "serving HTTP");
    let has_mqtt = mqtt_listener.is_some();
    if let Some(listener) = mqtt_listener {
        tokio::spawn(serve_mqtt(listener, state.clone(), settings.allow_plain_mqtt));
    }
    let mut listen_addresses = settings.mqtt.into_iter().chain([settings.http]);
    let mqtt = state.mqtt.clone();
    address_task.tracker.spawn(state.control.addresses.clone().serve_floating_addresses(
        node_name,
        listen_addresses.all(|address| address.ip().is_unspecified()),
        has_mqtt,
        address_task.stop_signal.cancelled_owned(),
        move || mqtt.clone().send_fallbacks_early(),
    ));
    // A dashboard that was opened by one of these names continues through this node.
    let port = http_listener.local_addr()?.port();
    let format_origin = |name| parse_origin(&format!("https://{name}:{port}")).ok();
    let named_origins = settings.tls_name.iter().filter_map(format_origin);
    let router = create_router(state.clone(), named_origins.chain(settings.allow_origin).collect());
    release_startup_pages();
    serve_http(http_listener, router, state, settings.allow_plain_http).await;
    Ok(())
}

async fn stop_node(state: &ServerState, address_task: AddressTask) {
    tracing::info!("stopping: finishing requests and handing over cells");
    tokio::spawn(report_stopping());
    address_task.stop_signal.cancel();
    address_task.tracker.close();
    address_task.tracker.wait().await;
    state.shutdown.cancel();
    state.connection_tasks.close();
    _ = timeout(REQUEST_DRAIN_TIMEOUT, state.connection_tasks.wait()).await;
    state.control.node().shut_down().await;
}
