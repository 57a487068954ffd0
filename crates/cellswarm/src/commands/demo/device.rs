//! The MQTT 3.1.1 connection of a mock device. Like stock firmware, it knows no fencing tokens.

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cellswarm_load::{MqttStream, build_publish, open_mqtt_stream};
use futures_util::{SinkExt, StreamExt};
use rmqtt_codec::types::QoS;
use rmqtt_codec::v3::{Packet, SubscribeReturnCode};
use tokio::time::timeout;

const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1000);
const PING_INTERVAL: Duration = Duration::from_millis(250);
/// A device has one packet in flight.
const PACKET_ID: NonZeroU16 = NonZeroU16::MIN;

pub struct DeviceConnection(MqttStream);

impl DeviceConnection {
    pub async fn open(address: SocketAddr, token: &str, client_id: String) -> Result<Self> {
        Ok(Self(
            timeout(2 * RESPONSE_TIMEOUT, open_mqtt_stream(address, token, &client_id)).await??,
        ))
    }

    /// Publishes with QoS 1, and waits for the acknowledgement.
    pub async fn publish_message(&mut self, topic: String, payload: String) -> Result<()> {
        let publish = build_publish(topic, payload, Some(PACKET_ID));
        self.require_response(publish, Packet::PublishAck { packet_id: PACKET_ID }).await
    }

    pub async fn add_subscription(&mut self, filter: String) -> Result<()> {
        let (packet_id, qos) = (PACKET_ID, QoS::AtMostOnce);
        let request = Packet::Subscribe { packet_id, topic_filters: vec![(filter.into(), qos)] };
        let status = vec![SubscribeReturnCode::Success(qos)];
        self.require_response(request, Packet::SubscribeAck { packet_id, status }).await
    }

    /// Returns the payload of the next publish. Fails if the node does not answer a ping.
    pub async fn receive_payload(&mut self) -> Result<Bytes> {
        loop {
            let packet = match timeout(PING_INTERVAL, self.receive_packet()).await {
                Ok(packet) => packet?,
                Err(_) => self.send_request(Packet::PingRequest).await?,
            };
            if let Packet::Publish(publish) = packet {
                return Ok(publish.payload);
            }
        }
    }

    async fn require_response(&mut self, request: Packet, expected: Packet) -> Result<()> {
        let response = self.send_request(request).await?;
        ensure!(response == expected, "expected {expected:?}, received {response:?}");
        Ok(())
    }

    async fn send_request(&mut self, request: Packet) -> Result<Packet> {
        self.0.send(request).await?;
        timeout(RESPONSE_TIMEOUT, self.receive_packet()).await?
    }

    async fn receive_packet(&mut self) -> Result<Packet> {
        Ok(self.0.next().await.context("the node closed the connection")??.0)
    }
}
