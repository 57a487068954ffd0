//! Translates between MQTT 3.1.1 packets and their MQTT 5 equivalents.

use rmqtt_codec::v3;
use rmqtt_codec::v5::{self, Packet, SubscribeAckReason};

use super::create_release;

/// True if the `body` of a SUBSCRIBE violates MQTT-3-8.3-4, which the codec does not check.
pub fn has_reserved_options(body: &[u8]) -> bool {
    let mut filters = body.get(size_of::<u16>()..).unwrap_or_default();
    while let [high, low, remainder @ ..] = filters
        && let Some([options, next @ ..]) =
            remainder.get(usize::from(u16::from_be_bytes([*high, *low]))..)
    {
        if *options > 2 {
            return true;
        }
        filters = next;
    }
    false
}

/// Returns `None` for a packet that a client must not send.
pub fn upgrade_packet(packet: v3::Packet) -> Option<Packet> {
    let create_ack = |packet_id| v5::PublishAck { packet_id, ..Default::default() };
    Some(match packet {
        // MQTT-3.1.2-22.
        v3::Packet::Connect(connect)
            if connect.password.is_some() && connect.username.is_none() =>
        {
            return None;
        }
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
        _ => return None,
    })
}

fn upgrade_connect(connect: v3::Connect) -> v5::Connect {
    let v3::Connect { clean_session, keep_alive, last_will, client_id, password, .. } = connect;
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
    v5::Connect {
        clean_start: clean_session,
        session_expiry_interval_secs: if clean_session { 0 } else { u32::MAX },
        keep_alive,
        last_will,
        client_id,
        password,
        ..Default::default()
    }
}

/// Returns `None` for a packet that a 3.1.1 server does not send.
pub fn downgrade_packet(packet: Packet) -> Option<v3::Packet> {
    Some(match packet {
        Packet::ConnectAck(ack) => {
            let return_code = match ack.reason_code {
                v5::ConnectAckReason::Success => v3::ConnectAckReason::ConnectionAccepted,
                v5::ConnectAckReason::BadUserNameOrPassword => {
                    v3::ConnectAckReason::BadUserNameOrPassword
                }
                v5::ConnectAckReason::NotAuthorized => v3::ConnectAckReason::NotAuthorized,
                v5::ConnectAckReason::UnsupportedProtocolVersion => {
                    v3::ConnectAckReason::UnacceptableProtocolVersion
                }
                v5::ConnectAckReason::ClientIdentifierNotValid => {
                    v3::ConnectAckReason::IdentifierRejected
                }
                // MQTT-3.1.4-1 forbids a CONNACK for a packet that violates the protocol.
                v5::ConnectAckReason::MalformedPacket | v5::ConnectAckReason::TopicNameInvalid => {
                    return None;
                }
                _ => v3::ConnectAckReason::ServiceUnavailable,
            };
            v3::Packet::ConnectAck(v3::ConnectAck {
                return_code,
                session_present: ack.session_present,
            })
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
