//! The MQTT 3.1.1 connection of a mock device. Like stock firmware, it knows no fencing tokens.

use std::cell::Cell;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cellswarm_load::{MqttStream, build_publish, open_mqtt_stream};
use futures_util::{SinkExt, StreamExt};
use rmqtt_codec::types::QoS;
use rmqtt_codec::v3::{Packet, SubscribeReturnCode};
use tokio::time::{Instant, timeout};

const MIN_RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RESPONSE_TIMEOUT: Duration = Duration::from_secs(16);
/// A timeout is at least this multiple of the latest time to an answer.
const TIMEOUT_PER_LATENCY: u32 = 4;
const PING_INTERVAL: Duration = Duration::from_millis(250);
/// A device has one packet in flight.
const PACKET_ID: NonZeroU16 = NonZeroU16::MIN;

/// How long a device waits for its node. It follows the latency and doubles when it expires, like
/// TCP's. With a fixed one, the devices of a slow machine reconnect faster than the nodes accept them.
pub struct ResponseTimeout(Cell<Duration>);

impl Default for ResponseTimeout {
    fn default() -> Self {
        Self(Cell::new(MIN_RESPONSE_TIMEOUT))
    }
}

impl ResponseTimeout {
    /// Fails if `response` takes longer than `factor` times the timeout.
    async fn limit_response<T>(
        &self,
        factor: u32,
        response: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let start_time = Instant::now();
        let result = timeout(factor * self.0.get(), response).await;
        self.record_latency(result.is_ok().then(|| start_time.elapsed() / factor));
        result?
    }

    /// `latency` is `None` if the timeout has expired.
    fn record_latency(&self, latency: Option<Duration>) {
        let next = match latency {
            // It decays slowly, because a ping is answered much sooner than a publish or a CONNECT.
            Some(latency) => (TIMEOUT_PER_LATENCY * latency).max(self.0.get() * 7 / 8),
            None => 2 * self.0.get(),
        };
        self.0.set(next.clamp(MIN_RESPONSE_TIMEOUT, MAX_RESPONSE_TIMEOUT));
    }
}

pub struct DeviceConnection<'a> {
    stream: MqttStream,
    response_timeout: &'a ResponseTimeout,
}

impl<'a> DeviceConnection<'a> {
    pub async fn open(
        address: SocketAddr,
        token: &str,
        client_id: String,
        response_timeout: &'a ResponseTimeout,
    ) -> Result<Self> {
        let stream = open_mqtt_stream(address, token, &client_id);
        Ok(Self { stream: response_timeout.limit_response(2, stream).await?, response_timeout })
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
        self.stream.send(request).await?;
        self.response_timeout.limit_response(1, self.receive_packet()).await
    }

    async fn receive_packet(&mut self) -> Result<Packet> {
        Ok(self.stream.next().await.context("the node closed the connection")??.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_grows_to_a_slow_node_and_returns_to_its_minimum() {
        let response_timeout = ResponseTimeout::default();
        let is_answered = |latency_ms| {
            let latency = Some(Duration::from_millis(latency_ms))
                .filter(|&latency| latency <= response_timeout.0.get());
            response_timeout.record_latency(latency);
            latency.is_some()
        };
        assert_eq!([3000; 4].map(is_answered), [false, false, true, true]);
        assert_eq!([10; 20].map(is_answered), [true; 20]);
        assert!(!is_answered(1100));
    }
}
