//! Binds the MQTT port, and hands its connections to `cellswarm_mqtt`.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use cellswarm_mqtt::Refusal;
use tokio::net::TcpListener;

use crate::NodeSettings;
use crate::listener::{Admission, accept_connections};
use crate::state::ServerState;

const DEFAULT_MQTT_PORT: u16 = 1883;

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
    accept_connections(listener, state, allow_plain, move |stream, admission| {
        let refusal = match admission {
            Admission::Accepted => None,
            Admission::Unencrypted => Some(Refusal::Unencrypted),
            Admission::OverLimit => Some(Refusal::OverLimit),
        };
        server.clone().serve_connection(stream, refusal)
    })
    .await;
}
