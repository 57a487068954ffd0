//! Reads a stream of server-sent events, and reconnects through other nodes.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use cellswarm_api::{ERROR_EVENT, EVENT_HEARTBEAT_MS, ErrorBody, EventExpiry, headers, paths};
use futures_util::StreamExt;
use futures_util::stream::BoxStream;
use http_body_util::BodyExt;
use hyper::{HeaderMap, Method};
use tokio::time::{Instant, timeout, timeout_at};

use crate::attempts::{AttemptHistory, RetryPolicy};
use crate::message::parse_json;
use crate::node::Node;
use crate::{Client, ClientError};

const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(EVENT_HEARTBEAT_MS as u64 + 1000);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// The relative difference in rate between a node's clock and the client's that needs no probe.
const MAX_CLOCK_DRIFT: f64 = 0.0005;
/// A longer delay is checked with a probe of the node's time, since a slewed clock also causes one.
const MAX_UNPROBED_DELAY: Duration = Duration::from_millis(50);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// A node ends lines with a line feed alone.
const MESSAGE_TERMINATOR: &[u8] = b"\n\n";

/// The fields of one message. General parsers of server-sent events discard `time` and `expiry`.
#[derive(Default)]
pub(crate) struct ServerMessage {
    pub event: Option<String>,
    pub id: Option<String>,
    /// Replaces `id` in a current value from before the stream's start.
    pub token: Option<String>,
    pub time: String,
    pub cause_id: Option<String>,
    pub expiry: EventExpiry,
    pub data: String,
    /// From the comment that starts each chunk.
    pub stream_time: Option<Duration>,
    /// The time since the node sent the message.
    pub delay: Duration,
}

/// Measures the time that messages spend in buffers, from the stream times in their comments.
struct StreamClock {
    stream_time: Option<Duration>,
    /// The local time at which `stream_time`, or zero, would have arrived without a delay.
    send_time: Instant,
}

impl StreamClock {
    fn measure_delay(&mut self, stream_time: Option<Duration>, now: Instant) -> Duration {
        if let Some(stream_time) = stream_time {
            let previous_time = self.stream_time.replace(stream_time).unwrap_or_default();
            let interval = stream_time.saturating_sub(previous_time).mul_f64(1.0 + MAX_CLOCK_DRIFT);
            self.send_time += interval.min(now - self.send_time);
        }
        self.stream_time.map_or(Duration::ZERO, |_| now - self.send_time)
    }

    /// The node's clock showed `stream_time` after the local `request_time`.
    fn record_probe(&mut self, request_time: Instant, stream_time: Duration) {
        let age = stream_time.checked_sub(self.stream_time.unwrap_or_default());
        if let Some(send_time) = age.and_then(|age| request_time.checked_sub(age)) {
            self.send_time = self.send_time.max(send_time);
        }
    }
}

fn parse_node_time(headers: &HeaderMap) -> Option<Duration> {
    headers.get(headers::NODE_TIME_MS)?.to_str().ok()?.parse().ok().map(Duration::from_millis)
}

pub(crate) fn parse_message(text: &str) -> ServerMessage {
    let (mut message, mut data_lines) = (ServerMessage::default(), Vec::new());
    for (field, value) in text.split('\n').filter_map(|line| line.split_once(": ")) {
        match field {
            "" => message.stream_time = value.parse().ok().map(Duration::from_millis),
            "event" => message.event = Some(value.to_owned()),
            "id" => message.id = Some(value.to_owned()),
            "token" => message.token = Some(value.to_owned()),
            "time" => message.time = value.to_owned(),
            "cause_id" => message.cause_id = Some(value.to_owned()),
            "expires_in_ms" => message.expiry.expires_in_ms = value.parse().ok(),
            "fallback" => message.expiry.fallback = Some(value.to_owned()),
            "fallback_base64" => message.expiry.fallback_base64 = Some(value.to_owned()),
            "is_fallback" => message.expiry.is_fallback = value == "true",
            "data" => data_lines.push(value),
            _ => {}
        }
    }
    ServerMessage { data: data_lines.join("\n"), ..message }
}

struct Connection {
    node: Arc<Node>,
    chunks: BoxStream<'static, Result<Bytes, hyper::Error>>,
    buffer: BytesMut,
    clock: StreamClock,
    /// The node's time at a stream time of zero.
    start_node_time: Option<Duration>,
    next_probe_time: Instant,
    /// Set while waiting for a chunk, so that a cancellation does not restart the timeout.
    heartbeat_deadline: Option<Instant>,
}

impl Connection {
    async fn measure_delay(&mut self, stream_time: Option<Duration>) -> Duration {
        let now = Instant::now();
        if self.clock.measure_delay(stream_time, now) > MAX_UNPROBED_DELAY
            && now >= self.next_probe_time
        {
            self.next_probe_time = now + PROBE_INTERVAL;
            if let Ok(Some(stream_time)) = timeout(PROBE_TIMEOUT, self.fetch_stream_time()).await {
                self.clock.record_probe(now, stream_time);
            }
            self.next_probe_time = Instant::now() + PROBE_INTERVAL;
        }
        self.clock.measure_delay(None, Instant::now())
    }

    async fn fetch_stream_time(&mut self) -> Option<Duration> {
        let (endpoint, start_node_time) = (&self.node.endpoint, self.start_node_time?);
        let request = endpoint.build_request(Method::GET, paths::HEALTH, PROBE_TIMEOUT);
        let (headers, _) = endpoint.fetch_response(request, Bytes::new()).await.ok()?;
        parse_node_time(&headers)?.checked_sub(start_node_time)
    }

    async fn read_message(&mut self) -> Result<ServerMessage, ClientError> {
        loop {
            let mut windows = self.buffer.windows(MESSAGE_TERMINATOR.len());
            if let Some(length) = windows.position(|window| window == MESSAGE_TERMINATOR) {
                let message = parse_message(&String::from_utf8_lossy(&self.buffer[..length]));
                if message.event.as_deref() == Some(ERROR_EVENT) {
                    let body: ErrorBody = parse_json(message.data.as_bytes())?;
                    return Err(body.into_cell_error(false).into());
                }
                let delay = self.measure_delay(message.stream_time).await;
                // A cancellation during the probe leaves the message in the buffer.
                self.buffer.advance(length + MESSAGE_TERMINATOR.len());
                return Ok(ServerMessage { delay, ..message });
            }
            let deadline =
                *self.heartbeat_deadline.get_or_insert(Instant::now() + HEARTBEAT_TIMEOUT);
            let Ok(Some(Ok(chunk))) = timeout_at(deadline, self.chunks.next()).await else {
                return Err(self.node.endpoint.describe_invalid_response("the stream ended"));
            };
            self.heartbeat_deadline = None;
            self.buffer.extend_from_slice(&chunk);
        }
    }
}

pub(crate) struct EventSource {
    client: Client,
    path: String,
    connection: Option<Connection>,
}

impl EventSource {
    pub fn new(client: Client, path: String) -> Self {
        Self { client, path, connection: None }
    }

    /// A new connection resumes after `last_id`. Cancellation loses no message.
    pub async fn receive_message(
        &mut self,
        last_id: Option<impl ToString + Copy>,
    ) -> Result<ServerMessage, ClientError> {
        loop {
            let connection = match &mut self.connection {
                Some(connection) => connection,
                slot => {
                    let last_id = last_id.map(|id| id.to_string());
                    slot.insert(
                        open_connection(&self.client, &self.path, last_id.as_deref()).await?,
                    )
                }
            };
            let error = match connection.read_message().await {
                Ok(message) => return Ok(message),
                Err(error) => error,
            };
            connection.node.health.mark_unresponsive();
            self.connection = None;
            if !error.is_transient() {
                return Err(error);
            }
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }
}

/// A node sends the response head only once the subscription works, so success shows availability.
async fn open_connection(
    client: &Client,
    path: &str,
    last_id: Option<&str>,
) -> Result<Connection, ClientError> {
    let send_attempt = |node: Arc<Node>, timeout| async move {
        let mut request = node.endpoint.build_request(Method::GET, path, timeout);
        if let Some(id) = last_id {
            request = request.header("last-event-id", id);
        }
        let clock = StreamClock { stream_time: None, send_time: Instant::now() };
        let response = node.endpoint.open_response(request, Bytes::new()).await?;
        let start_node_time = parse_node_time(response.headers());
        let chunks = Box::pin(response.into_body().into_data_stream());
        Ok(Connection {
            node,
            chunks,
            buffer: BytesMut::new(),
            clock,
            start_node_time,
            next_probe_time: Instant::now(),
            heartbeat_deadline: None,
        })
    };
    let mut history = AttemptHistory::default();
    client
        .dispatcher
        .run_attempts(RetryPolicy::Read, client.timeout, &mut history, send_attempt)
        .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn measures_a_stall_but_not_the_drift_of_a_day() {
        let start_time = Instant::now();
        for rate in [0.9998, 1.0002] {
            let mut clock = StreamClock { stream_time: None, send_time: start_time };
            let mut measure_delay_ms = |stream_time_s, delay_s| {
                let stream_time = Duration::from_secs(stream_time_s);
                let now = start_time + stream_time.mul_f64(rate) + Duration::from_secs(delay_s);
                clock.measure_delay(Some(stream_time), now).as_millis()
            };
            assert!((0..86_400).step_by(2).all(|time_s| measure_delay_ms(time_s, 0) == 0));
            assert!((4990..=5000).contains(&measure_delay_ms(86_400, 5)));
        }
    }

    #[test]
    fn probe_removes_drift_but_no_time_in_buffers() {
        let (start_time, seconds) = (Instant::now(), Duration::from_secs);
        // The last two are the times of other processes.
        for (probe_time_s, expected_delay_s) in [(10, 0), (12, 2), (15, 5), (9, 5), (1 << 40, 5)] {
            let mut clock = StreamClock { stream_time: None, send_time: start_time };
            let now = start_time + seconds(15);
            clock.measure_delay(Some(seconds(10)), now);
            clock.record_probe(now, seconds(probe_time_s));
            let delay_s = clock.measure_delay(None, now).as_secs_f64().round();
            assert_eq!(delay_s, f64::from(expected_delay_s));
        }
    }
}
