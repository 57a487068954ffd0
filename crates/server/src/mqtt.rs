//! Binds the MQTT port, and hands its connections to `cellswarm_mqtt`.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use cellswarm_mqtt::{ByteStream, Refusal};
use cellswarm_types::memory::BYTES_PER_MQTT_CONNECTION;
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use tokio::net::TcpListener;

use crate::NodeSettings;
use crate::listener::{Admission, accept_connections};
use crate::state::ServerState;

const DEFAULT_MQTT_PORT: u16 = 1883;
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
    let persistence = state.initial_limit.clone().persist_peak_count(state.control.clone());
    tokio::spawn(state.shutdown.clone().run_until_cancelled_owned(persistence));
    accept_connections(
        listener,
        state.clone(),
        allow_plain,
        BYTES_PER_MQTT_CONNECTION,
        move |stream, admission| serve_mqtt_stream(&state, stream, admission),
    )
    .await;
}

fn select_refusal(
    admission: Admission,
    is_at_initial_limit: bool,
    has_free_slot: bool,
) -> Option<Refusal> {
    match admission {
        Admission::Accepted if is_at_initial_limit => Some(Refusal::InitialLimit),
        Admission::Accepted => None,
        Admission::Unencrypted => Some(Refusal::Unencrypted),
        Admission::OverLimit | Admission::UnderPressure if has_free_slot => {
            Some(Refusal::OutOfMemory)
        }
        Admission::OverLimit | Admission::UnderPressure => Some(Refusal::OverLimit),
    }
}

/// Serves one client, over TCP or WebSocket, until its connection ends, or refuses it.
pub fn serve_mqtt_stream<S: ByteStream>(
    state: &ServerState,
    stream: S,
    admission: Admission,
) -> impl Future<Output = ()> + use<S> {
    let is_at_limit = state.initial_limit.is_reached(&state.control);
    let limit = &state.connection_limit;
    let has_free_slot = limit.count_connections() < limit.max_connections;
    let refusal = select_refusal(admission, is_at_limit, has_free_slot);
    let charge = state.initial_limit.connections.charge_amount(refusal.is_none().into());
    let delay = (is_at_limit && limit.count_connections() < limit.max_connections / 4)
        .then(|| Box::pin(tokio::time::sleep(REFUSAL_DELAY)));
    let connection = state.mqtt.clone().serve_connection(stream, refusal);
    OptionFuture::from(delay).then(|_| connection).map(|()| drop(charge))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_names_max_connections_only_without_a_free_slot() {
        for admission in [Admission::OverLimit, Admission::UnderPressure] {
            assert!(matches!(select_refusal(admission, false, true), Some(Refusal::OutOfMemory)));
            assert!(matches!(select_refusal(admission, false, false), Some(Refusal::OverLimit)));
        }
        let refusal = select_refusal(Admission::Accepted, true, true);
        assert!(matches!(refusal, Some(Refusal::InitialLimit)));
    }
}
