//! Binds the MQTT port, and hands its connections to `cellswarm_mqtt`.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cellswarm_control::Control;
use cellswarm_mqtt::Refusal;
use cellswarm_types::Quota;
use cellswarm_types::memory::BYTES_PER_MQTT_CONNECTION;
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use tokio::net::TcpListener;

use crate::NodeSettings;
use crate::listener::{Admission, accept_connections};
use crate::state::ServerState;

const DEFAULT_MQTT_PORT: u16 = 1883;
/// A node that starts before most others takes this many devices, and more with each second. After
/// a blackout, the devices of the whole site would otherwise connect to the first few nodes, and
/// overload them for as long as they stay connected.
const INITIAL_CONNECTION_LIMIT: usize = 48;
const CONNECTION_LIMIT_PER_SECOND: usize = 2;
const INITIAL_LIMIT_DURATION: Duration = Duration::from_secs(60);
/// The devices of this many missing nodes cannot overload the others.
const MAX_IGNORED_NODES: usize = 4;
/// A device that is refused at once tries again at once, which would take the CPU from recovery.
const REFUSAL_DELAY: Duration = Duration::from_millis(750);

/// Returns `None` if the default address is in use, as with several nodes on one machine.
pub async fn bind_mqtt_listener(settings: &NodeSettings) -> Result<Option<TcpListener>> {
    let address = settings.mqtt.unwrap_or(SocketAddr::new(settings.http.ip(), DEFAULT_MQTT_PORT));
    match TcpListener::bind(address).await {
        Err(error) if settings.mqtt.is_none() => {
            tracing::warn!(%address, %error, "not serving MQTT; choose another address with --mqtt");
            Ok(None)
        }
        result => result
            .map(Some)
            .with_context(|| format!("cannot listen on --mqtt {address}; choose another address")),
    }
}

/// Returns at shutdown.
pub async fn serve_mqtt(listener: TcpListener, state: Arc<ServerState>, allow_plain: bool) {
    let server = state.mqtt.clone();
    let (start_time, connections) = (Instant::now(), Quota::default());
    accept_connections(
        listener,
        state.clone(),
        allow_plain,
        BYTES_PER_MQTT_CONNECTION,
        move |stream, admission| {
            let is_at_limit =
                is_at_initial_limit(&state.control, start_time.elapsed(), connections.get_usage());
            let refusal = match admission {
                Admission::Accepted if is_at_limit => Some(Refusal::OverLimit),
                Admission::Accepted => None,
                Admission::Unencrypted => Some(Refusal::Unencrypted),
                Admission::OverLimit => Some(Refusal::OverLimit),
            };
            let charge = connections.charge_amount(refusal.is_none().into());
            let limit = &state.connection_limit;
            let delay = (is_at_limit && limit.count_connections() < limit.max_connections / 4)
                .then(|| Box::pin(tokio::time::sleep(REFUSAL_DELAY)));
            let connection = server.clone().serve_connection(stream, refusal);
            OptionFuture::from(delay).then(|_| connection).map(|()| drop(charge))
        },
    )
    .await;
}

/// The limit applies while more than a quarter of the members are missing.
fn is_at_initial_limit(control: &Control, uptime: Duration, connection_count: usize) -> bool {
    let limit = INITIAL_CONNECTION_LIMIT + CONNECTION_LIMIT_PER_SECOND * uptime.as_secs() as usize;
    if uptime >= INITIAL_LIMIT_DURATION || connection_count < limit {
        return false;
    }
    let members = control.get_members();
    let placed_members = members.iter().filter(|member| member.is_in_placement());
    let missing_count = placed_members.clone().filter(|member| !member.is_alive()).count();
    missing_count > MAX_IGNORED_NODES.max(placed_members.count() / 4)
}
