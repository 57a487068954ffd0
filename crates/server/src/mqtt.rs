//! Binds the MQTT port, and hands its connections to `cellswarm_mqtt`.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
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
/// A node that starts before most others takes this many devices, or as many as it had before its
/// start, and more with each second.
/// After a blackout, the devices of the whole site would otherwise connect to the first few nodes, and
/// overload them for as long as they stay connected.
const INITIAL_CONNECTION_LIMIT: usize = 48;
const CONNECTION_LIMIT_PER_SECOND: usize = 2;
const INITIAL_LIMIT_DURATION: Duration = Duration::from_secs(60);
/// The devices of this many missing nodes cannot overload the others.
const MAX_IGNORED_NODES: usize = 4;
/// A device that is refused at once tries again at once, which would take the CPU from recovery.
const REFUSAL_DELAY: Duration = Duration::from_millis(750);
/// Holds the recent peak of the number of connections, in decimal.
const PEAK_COUNT_FILE_NAME: &str = "mqtt-connections";
/// The peak is rounded up to a multiple of this, so that few changes cause a write.
const PEAK_COUNT_GRANULARITY: usize = 16;
const PEAK_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// A peak is forgotten after one or two periods of ten minutes.
const SAMPLES_PER_PEAK_PERIOD: usize = 300;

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
    let previous_count = Arc::new(AtomicUsize::new(INITIAL_CONNECTION_LIMIT));
    let persistence =
        persist_peak_count(state.control.clone(), connections.clone(), previous_count.clone());
    tokio::spawn(state.shutdown.clone().run_until_cancelled_owned(persistence));
    accept_connections(
        listener,
        state.clone(),
        allow_plain,
        BYTES_PER_MQTT_CONNECTION,
        move |stream, admission| {
            let is_at_limit = is_at_initial_limit(
                &state.control,
                start_time.elapsed(),
                previous_count.load(Relaxed),
                connections.get_usage(),
            );
            let refusal = match admission {
                Admission::Accepted if is_at_limit => Some(Refusal::OverLimit),
                Admission::Accepted => None,
                Admission::Unencrypted => Some(Refusal::Unencrypted),
                Admission::OverLimit | Admission::UnderPressure => Some(Refusal::OverLimit),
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

/// Loads the stored peak into `previous_count`, and then keeps storing the peak of `connections`.
async fn persist_peak_count(
    control: Arc<Control>,
    connections: Quota,
    previous_count: Arc<AtomicUsize>,
) {
    let content = control.node().read_file(PEAK_COUNT_FILE_NAME).await.ok().flatten();
    let mut stored_count = content
        .and_then(|content| str::from_utf8(&content).ok()?.parse().ok())
        .unwrap_or(INITIAL_CONNECTION_LIMIT);
    previous_count.store(stored_count, Relaxed);
    let mut peak_count = stored_count;
    loop {
        let last_peak_count = std::mem::replace(&mut peak_count, INITIAL_CONNECTION_LIMIT);
        for _ in 0..SAMPLES_PER_PEAK_PERIOD {
            tokio::time::sleep(PEAK_SAMPLE_INTERVAL).await;
            peak_count =
                peak_count.max(connections.get_usage().next_multiple_of(PEAK_COUNT_GRANULARITY));
            let count = peak_count.max(last_peak_count);
            if count != stored_count {
                match control
                    .node()
                    .write_file(PEAK_COUNT_FILE_NAME, count.to_string().into())
                    .await
                {
                    Ok(()) => stored_count = count,
                    Err(error) => {
                        tracing::debug!(%error, "cannot write the file {PEAK_COUNT_FILE_NAME}")
                    }
                }
            }
        }
    }
}

/// The limit applies while more than a quarter of the members are missing.
fn is_at_initial_limit(
    control: &Control,
    uptime: Duration,
    previous_count: usize,
    connection_count: usize,
) -> bool {
    let limit = previous_count + CONNECTION_LIMIT_PER_SECOND * uptime.as_secs() as usize;
    if uptime >= INITIAL_LIMIT_DURATION || connection_count < limit {
        return false;
    }
    let members = control.get_members();
    let placed_members = members.iter().filter(|member| member.is_in_placement());
    let missing_count = placed_members.clone().filter(|member| !member.is_alive()).count();
    missing_count > MAX_IGNORED_NODES.max(placed_members.count() / 4)
}
