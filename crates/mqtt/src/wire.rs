//! Reads and writes packets. The other modules see only MQTT 5; this one translates 3.1.1.

use std::num::NonZeroU16;
use std::time::Duration;

use cellswarm_types::{CellError, ErrorCode};
use futures_util::{SinkExt, StreamExt};
use rmqtt_codec::error::{DecodeError, EncodeError};
use rmqtt_codec::v5::{self, DisconnectReasonCode, Packet, SubscribeAckReason};
use rmqtt_codec::version::{ProtocolVersion, VersionCodec};
use rmqtt_codec::{MqttCodec, MqttPacket, v3};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::codec::Framed;

/// Fits a payload of 64 KiB with its topic and properties.
pub const MAX_PACKET_BYTES: u32 = 65 << 10;
const INITIAL_BUFFER_BYTES: usize = 512;
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

pub trait ByteStream: AsyncRead + AsyncWrite + Unpin + Send + 'static {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send + 'static> ByteStream for T {}

/// Why a connection ends.
#[derive(Debug)]
pub struct CloseReason {
    pub code: DisconnectReasonCode,
    pub message: String,
}

impl CloseReason {
    pub fn new(code: DisconnectReasonCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string() }
    }

    pub fn new_unexpected_packet() -> Self {
        Self::new(DisconnectReasonCode::ProtocolError, "the packet type is not valid in this state")
    }
}

impl From<CellError> for CloseReason {
    fn from(error: CellError) -> Self {
        let code = match error.code {
            ErrorCode::Unauthorized | ErrorCode::Forbidden => DisconnectReasonCode::NotAuthorized,
            ErrorCode::Overloaded | ErrorCode::Unavailable => DisconnectReasonCode::ServerBusy,
            ErrorCode::Conflict => DisconnectReasonCode::SessionTakenOver,
            _ => DisconnectReasonCode::ImplementationSpecificError,
        };
        Self::new(code, error)
    }
}

impl From<DecodeError> for CloseReason {
    fn from(error: DecodeError) -> Self {
        let code = match error {
            DecodeError::MaxSizeExceeded { .. } => DisconnectReasonCode::PacketTooLarge,
            DecodeError::Io(_) => DisconnectReasonCode::UnspecifiedError,
            _ => DisconnectReasonCode::MalformedPacket,
        };
        Self::new(code, error)
    }
}

pub struct PacketStream(Framed<Box<dyn ByteStream>, MqttCodec>);

impl PacketStream {
    pub fn new(stream: impl ByteStream) -> Self {
        Self(Framed::with_capacity(
            Box::new(stream),
            MqttCodec::Version(VersionCodec),
            INITIAL_BUFFER_BYTES,
        ))
    }

    pub fn is_version_5(&self) -> bool {
        matches!(self.0.codec(), MqttCodec::V5(_))
    }

    pub fn set_max_outbound_bytes(&mut self, byte_count: u32) {
        if let MqttCodec::V5(codec) = self.0.codec_mut() {
            codec.set_max_outbound_size(byte_count);
        }
    }

    /// Returns `None` at the end of the stream. Cancellation loses no packet.
    pub async fn receive_packet(&mut self) -> Result<Option<Packet>, CloseReason> {
        while let Some((packet, _)) = self.0.next().await.transpose()? {
            *self.0.codec_mut() = match packet {
                MqttPacket::V5(packet) => return Ok(Some(packet)),
                MqttPacket::V3(packet) => return upgrade_packet(packet).map(Some),
                MqttPacket::Version(ProtocolVersion::MQTT3) => {
                    MqttCodec::V3(v3::Codec::new(MAX_PACKET_BYTES))
                }
                MqttPacket::Version(ProtocolVersion::MQTT5) => {
                    MqttCodec::V5(v5::Codec::new(MAX_PACKET_BYTES, 0))
                }
            };
        }
        Ok(None)
    }

    pub async fn send_packet(&mut self, packet: impl Into<Packet>) -> Result<(), CloseReason> {
        self.send_or_discard_packet(packet).await.map(drop)
    }

    /// Returns false if the client's version or maximum packet size does not permit `packet`.
    pub async fn send_or_discard_packet(
        &mut self,
        packet: impl Into<Packet>,
    ) -> Result<bool, CloseReason> {
        let packet = match self.is_version_5() {
            true => Some(MqttPacket::V5(packet.into())),
            false => downgrade_packet(packet.into()).map(MqttPacket::V3),
        };
        let Some(packet) = packet else { return Ok(false) };
        let message = match tokio::time::timeout(WRITE_TIMEOUT, self.0.send(packet)).await {
            // MQTT-3.1.2-25 requires discarding a packet above the client's maximum size.
            Ok(Err(EncodeError::OverMaxPacketSize { .. })) => return Ok(false),
            Ok(Ok(())) => return Ok(true),
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("the client read nothing for {WRITE_TIMEOUT:?}"),
        };
        Err(CloseReason::new(DisconnectReasonCode::UnspecifiedError, message))
    }
}

/// Returns the body of a successful PUBREL or PUBCOMP.
pub fn create_release(packet_id: NonZeroU16) -> v5::PublishAck2 {
    v5::PublishAck2 { packet_id, ..Default::default() }
}

fn upgrade_packet(packet: v3::Packet) -> Result<Packet, CloseReason> {
    let create_ack = |packet_id| v5::PublishAck { packet_id, ..Default::default() };
    Ok(match packet {
        v3::Packet::Connect(connect) => upgrade_connect(*connect).into(),
        v3::Packet::Publish(publish) => Packet::Publish(publish),
        v3::Packet::PublishAck { packet_id } => Packet::PublishAck(create_ack(packet_id)),
        v3::Packet::PublishReceived { packet_id } => Packet::PublishReceived(create_ack(packet_id)),
        v3::Packet::PublishRelease { packet_id } => {
            Packet::PublishRelease(create_release(packet_id))
        }
        v3::Packet::PublishComplete { packet_id } => {
            Packet::PublishComplete(create_release(packet_id))
        }
        v3::Packet::Subscribe { packet_id, topic_filters } => {
            let add_options =
                |(filter, qos)| (filter, v5::SubscriptionOptions { qos, ..Default::default() });
            let topic_filters = topic_filters.into_iter().map(add_options).collect();
            v5::Subscribe { packet_id, id: None, user_properties: Vec::new(), topic_filters }.into()
        }
        v3::Packet::Unsubscribe { packet_id, topic_filters } => {
            v5::Unsubscribe { packet_id, user_properties: Vec::new(), topic_filters }.into()
        }
        v3::Packet::PingRequest => Packet::PingRequest,
        v3::Packet::Disconnect => v5::Disconnect::default().into(),
        _ => return Err(CloseReason::new_unexpected_packet()),
    })
}

fn upgrade_connect(connect: v3::Connect) -> v5::Connect {
    let v3::Connect { keep_alive, last_will, client_id, password, .. } = connect;
    let last_will = last_will.map(|v3::LastWill { qos, retain, topic, message }| v5::LastWill {
        qos,
        retain,
        topic,
        message,
        will_delay_interval_sec: None,
        correlation_data: None,
        message_expiry_interval: None,
        content_type: None,
        user_properties: Vec::new(),
        is_utf8_payload: None,
        response_topic: None,
    });
    v5::Connect { keep_alive, last_will, client_id, password, ..Default::default() }
}

/// Returns `None` for a packet that a 3.1.1 server does not send.
fn downgrade_packet(packet: Packet) -> Option<v3::Packet> {
    Some(match packet {
        Packet::ConnectAck(ack) => {
            let return_code = match ack.reason_code {
                v5::ConnectAckReason::Success => v3::ConnectAckReason::ConnectionAccepted,
                v5::ConnectAckReason::BadUserNameOrPassword => {
                    v3::ConnectAckReason::BadUserNameOrPassword
                }
                v5::ConnectAckReason::NotAuthorized => v3::ConnectAckReason::NotAuthorized,
                _ => v3::ConnectAckReason::ServiceUnavailable,
            };
            v3::Packet::ConnectAck(v3::ConnectAck { return_code, session_present: false })
        }
        Packet::Publish(publish) => v3::Packet::Publish(publish),
        Packet::PublishAck(ack) => v3::Packet::PublishAck { packet_id: ack.packet_id },
        Packet::PublishReceived(ack) => v3::Packet::PublishReceived { packet_id: ack.packet_id },
        Packet::PublishRelease(ack) => v3::Packet::PublishRelease { packet_id: ack.packet_id },
        Packet::PublishComplete(ack) => v3::Packet::PublishComplete { packet_id: ack.packet_id },
        Packet::SubscribeAck(ack) => {
            // The reason code of a granted subscription is its QoS.
            let convert_reason = |reason: SubscribeAckReason| {
                u8::from(reason)
                    .try_into()
                    .map_or(v3::SubscribeReturnCode::Failure, v3::SubscribeReturnCode::Success)
            };
            let status = ack.status.into_iter().map(convert_reason).collect();
            v3::Packet::SubscribeAck { packet_id: ack.packet_id, status }
        }
        Packet::UnsubscribeAck(ack) => v3::Packet::UnsubscribeAck { packet_id: ack.packet_id },
        Packet::PingResponse => v3::Packet::PingResponse,
        _ => return None,
    })
}
