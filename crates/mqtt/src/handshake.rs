//! Answers a client's CONNECT packet. The password is the token, and no session is ever resumed.

use std::sync::Arc;
use std::time::Duration;

use cellswarm_control::Deadline;
use cellswarm_types::{CellError, ErrorCode};
use rmqtt_codec::types::QoS;
use rmqtt_codec::v5::{Connect, ConnectAck, ConnectAckReason, Packet};

use crate::MqttServer;
use crate::inbound::MAX_PENDING_PUBLISHES;
use crate::session::{OPERATION_TIMEOUT, Session};
use crate::wire::{MAX_PACKET_BYTES, PacketStream};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// Why the listener does not admit a connection.
#[derive(Clone, Copy, Debug)]
pub enum Refusal {
    Unencrypted,
    OverLimit,
}

/// Returns `None` if the connection must be closed.
pub async fn accept_client(
    server: &Arc<MqttServer>,
    packets: &mut PacketStream,
    refusal: Option<Refusal>,
) -> Option<(Arc<Session>, Box<Connect>)> {
    let first_packet = tokio::time::timeout(CONNECT_TIMEOUT, packets.receive_packet()).await;
    let Ok(Ok(Some(Packet::Connect(mut connect)))) = first_packet else { return None };
    if let Some(byte_count) = connect.max_packet_size {
        packets.set_max_outbound_bytes(byte_count.get());
    }
    let mut ack = ConnectAck {
        session_expiry_interval_secs: Some(0),
        receive_max: MAX_PENDING_PUBLISHES,
        max_qos: QoS::ExactlyOnce,
        max_packet_size: Some(MAX_PACKET_BYTES),
        subscription_identifiers_available: false,
        shared_subscription_available: false,
        ..ConnectAck::default()
    };
    if connect.client_id.is_empty() {
        connect.client_id = format!("auto-{:016x}", rand::random::<u64>()).into();
        ack.assigned_client_id = Some(connect.client_id.clone());
    }
    let result = open_session(server, &connect, refusal).await;
    if let Err((code, reason)) = &result {
        server.metrics.refused_connections.inc();
        tracing::info!(
            client = format!("{:.80}", &*connect.client_id),
            reason,
            "refused an MQTT connection"
        );
        (ack.reason_code, ack.reason_string) = (*code, Some(reason.as_str().into()));
    }
    packets.send_packet(ack).await.ok()?;
    Some((result.ok()?, connect))
}

async fn open_session(
    server: &Arc<MqttServer>,
    connect: &Connect,
    refusal: Option<Refusal>,
) -> Result<Arc<Session>, (ConnectAckReason, String)> {
    let (code, reason) = match refusal {
        Some(Refusal::Unencrypted) => (
            ConnectAckReason::NotAuthorized,
            "plain MQTT is accepted only on loopback; use TLS on this port with the certificate \
             from `cellswarm key export-ca`, or start the node with --allow-plain-mqtt",
        ),
        Some(Refusal::OverLimit) => (
            ConnectAckReason::ServerBusy,
            "this node has reached --max-connections; connect to another node",
        ),
        None if connect.auth_method.is_some() => {
            (ConnectAckReason::BadAuthenticationMethod, "send the token as the password")
        }
        None => {
            return authenticate_client(server, connect).await.map_err(|error| match error.code {
                ErrorCode::Unauthorized => (ConnectAckReason::BadUserNameOrPassword, error.message),
                _ => (ConnectAckReason::ServerUnavailable, error.message),
            });
        }
    };
    Err((code, reason.into()))
}

async fn authenticate_client(
    server: &Arc<MqttServer>,
    connect: &Connect,
) -> Result<Arc<Session>, CellError> {
    let token = String::from_utf8_lossy(connect.password.as_deref().unwrap_or_default());
    let credential =
        server.control.authenticate(&token, Deadline::after(OPERATION_TIMEOUT)).await?;
    let session = Arc::new(Session::new(server.clone(), credential, &connect.client_id));
    let has_routed_will = connect
        .last_will
        .as_ref()
        .is_some_and(|will| server.get_routes().match_routes(&will.topic).next().is_some());
    // The previous connection's "offline" must not follow this connection's "online".
    if has_routed_will {
        session.acquire_ownership().await?;
    }
    Ok(session)
}
