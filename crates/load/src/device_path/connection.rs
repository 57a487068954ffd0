//! Opens an MQTT 3.1.1 connection as stock firmware does.

use std::net::SocketAddr;
use std::num::NonZeroU16;

use anyhow::{Context, Result, ensure};
use futures_util::{SinkExt, StreamExt};
use rmqtt_codec::types::{Publish, QoS};
use rmqtt_codec::v3::{Codec, Connect, ConnectAck, ConnectAckReason, Packet};
use tokio::net::TcpStream;
use tokio_util::codec::Framed;

pub(super) const KEEP_ALIVE_SECONDS: u16 = 30;

pub type MqttStream = Framed<TcpStream, Codec>;

/// Starts a clean session. The caller limits the time.
pub async fn open_mqtt_stream(
    address: SocketAddr,
    token: &str,
    client_id: &str,
) -> Result<MqttStream> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    let mut stream = Framed::new(socket, Codec::default());
    let connect = Connect {
        clean_session: true,
        keep_alive: KEEP_ALIVE_SECONDS,
        client_id: client_id.into(),
        username: Some("device".into()),
        password: Some(token.to_owned().into()),
        ..Connect::default()
    };
    stream.send(connect.into()).await?;
    let response = stream.next().await.context("the node closed the connection")??.0;
    let expected =
        ConnectAck { return_code: ConnectAckReason::ConnectionAccepted, session_present: false };
    ensure!(response == Packet::ConnectAck(expected), "CONNECT was answered with {response:?}");
    Ok(stream)
}

/// Returns `None` on a system that does not report the count.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub(super) fn count_retransmissions(stream: &MqttStream) -> Option<u32> {
    #[cfg(target_os = "linux")]
    return cellswarm_api::tcp::count_retransmissions(stream.get_ref());
    #[cfg(not(target_os = "linux"))]
    None
}

/// Returns a publish with QoS 1, or with QoS 0 if `packet_id` is `None`.
pub fn build_publish(topic: String, payload: String, packet_id: Option<NonZeroU16>) -> Packet {
    Packet::from(Publish {
        dup: false,
        retain: false,
        qos: packet_id.map_or(QoS::AtMostOnce, |_| QoS::AtLeastOnce),
        topic: topic.into(),
        packet_id,
        payload: payload.into(),
        properties: None,
    })
}
