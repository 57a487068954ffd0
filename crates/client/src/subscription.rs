//! Fenced subscriptions to the events or log lines of a cell.
//!
//! # Invariant
//!
//! The tokens of the delivered events strictly increase, across reconnections. Otherwise a stale
//! node could deliver "pump on" after a newer "pump off".

use std::io;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use cellswarm_api::{
    BASE64_EVENT_SUFFIX, ERROR_EVENT, EVENT_HEARTBEAT_MS, ErrorBody, GAP_EVENT, paths,
};
use cellswarm_types::{CellName, FencingToken};
use futures_util::stream::BoxStream;
use http_body_util::BodyExt;
use hyper::Method;
use sse_stream::{Sse, SseStream};
use tokio_stream::StreamExt;

use crate::attempts::{AttemptHistory, RetryPolicy};
use crate::http::format_cell_path;
use crate::message::parse_json;
use crate::node::Node;
use crate::{Client, ClientError};

const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(EVENT_HEARTBEAT_MS as u64 + 1000);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CellEvent {
    pub token: FencingToken,
    pub name: String,
    pub payload: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notification {
    Event(CellEvent),
    /// Events after the last delivered one are no longer stored. Read the cell's current state.
    Gap,
}

pub struct Subscription {
    client: Client,
    path: String,
    fence: Fence,
    connection: Option<Connection>,
}

struct Connection {
    node: Arc<Node>,
    messages: BoxStream<'static, Result<Sse, sse_stream::Error>>,
}

impl Client {
    /// Follows the events of `cell` after the token `after`, or from the time of the first
    /// [`Subscription::receive_notification`] if it is `None`.
    pub fn subscribe_to_events(
        &self,
        cell: &CellName,
        after: Option<FencingToken>,
    ) -> Subscription {
        self.subscribe(format_cell_path(paths::CELL_EVENTS, cell), after)
    }

    /// Like [`Self::subscribe_to_events`], for log lines.
    pub fn subscribe_to_logs(&self, cell: &CellName, after: Option<FencingToken>) -> Subscription {
        self.subscribe(format_cell_path(paths::CELL_LOGS, cell), after)
    }

    fn subscribe(&self, path: String, cursor: Option<FencingToken>) -> Subscription {
        Subscription { client: self.clone(), path, fence: Fence { cursor }, connection: None }
    }
}

impl Subscription {
    /// The token to store in order to resume in another process.
    pub fn cursor(&self) -> Option<FencingToken> {
        self.fence.cursor
    }

    /// Waits for the next notification, and reconnects through other nodes as necessary. Fails with
    /// the code `unavailable` if heartbeats stop and no node serves the cell within the client's
    /// timeout. After an error or a cancellation, the next call resumes without loss.
    pub async fn receive_notification(&mut self) -> Result<Notification, ClientError> {
        loop {
            let connection = match &mut self.connection {
                Some(connection) => connection,
                slot => {
                    slot.insert(open_connection(&self.client, &self.path, self.fence.cursor).await?)
                }
            };
            let result = match connection.messages.next().await {
                Some(Ok(message)) => self.fence.handle_message(message),
                _ => Err(connection.node.endpoint.describe_invalid_response("the stream ended")),
            };
            match result {
                Ok(Some(notification)) => return Ok(notification),
                Ok(None) => {}
                Err(error) => {
                    connection.node.health.mark_unresponsive();
                    self.connection = None;
                    if !error.is_transient() {
                        return Err(error);
                    }
                    tokio::time::sleep(RECONNECT_DELAY).await;
                }
            }
        }
    }
}

/// A node sends the response head only after a quorum read, so success shows that the cell is
/// available.
async fn open_connection(
    client: &Client,
    path: &str,
    cursor: Option<FencingToken>,
) -> Result<Connection, ClientError> {
    let send_attempt = |node: Arc<Node>, timeout| async move {
        let mut request = node.endpoint.build_request(Method::GET, path, timeout);
        if let Some(cursor) = cursor {
            request = request.header("last-event-id", cursor.to_string());
        }
        let body = node.endpoint.open_response(request, Bytes::new()).await?.into_body();
        let chunks = body.into_data_stream().timeout(HEARTBEAT_TIMEOUT);
        let chunks = chunks.map(|chunk| chunk?.map_err(io::Error::other));
        Ok(Connection { node, messages: Box::pin(SseStream::from_bytes_stream(chunks)) })
    };
    let mut history = AttemptHistory::default();
    client
        .dispatcher
        .run_attempts(RetryPolicy::Read, client.timeout, &mut history, send_attempt)
        .await
}

/// Converts server-sent events to notifications, and drops those at or below `cursor`.
struct Fence {
    cursor: Option<FencingToken>,
}

impl Fence {
    fn handle_message(&mut self, message: Sse) -> Result<Option<Notification>, ClientError> {
        let token = message.id.map(|id| id.parse::<FencingToken>()).transpose()?;
        let data = message.data.unwrap_or_default();
        let notification = match (message.event.as_deref(), token) {
            (Some(ERROR_EVENT), _) => {
                return Err(parse_json::<ErrorBody>(data.as_bytes())?
                    .into_cell_error(false)
                    .into());
            }
            (Some(GAP_EVENT), _) => Some(Notification::Gap),
            (Some(name), Some(token)) if Some(token) > self.cursor => {
                Some(Notification::Event(decode_event(token, name, data)?))
            }
            _ => None,
        };
        self.cursor = self.cursor.max(token);
        Ok(notification)
    }
}

fn decode_event(token: FencingToken, name: &str, data: String) -> Result<CellEvent, ClientError> {
    let (name, payload) = match name.strip_suffix(BASE64_EVENT_SUFFIX) {
        Some(name) => (name, BASE64_STANDARD.decode(data)),
        None => (name, Ok(data.into_bytes())),
    };
    let payload = payload.map_err(|error| ClientError::InvalidReply(error.to_string()))?;
    Ok(CellEvent { token, name: name.to_owned(), payload: payload.into() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drops_events_at_or_below_the_highest_token() {
        let mut fence = Fence { cursor: None };
        let delivered = ["0-5-0", "0-5-0", "0-4-9", "0-5-1", "1-1-0", "0-9-0"].map(|token| {
            fence.handle_message(Sse::default().event("pump").id(token)).unwrap().is_some()
        });
        assert_eq!(delivered, [true, false, false, true, true, false]);
    }

    #[test]
    fn advances_the_cursor_on_a_heartbeat() {
        let mut fence = Fence { cursor: None };
        assert_eq!(fence.handle_message(Sse::default().id("0-7-0")).unwrap(), None);
        assert_eq!(fence.cursor, Some(FencingToken { version: 7, index: 0 }));
    }

    #[test]
    fn decodes_a_binary_payload() {
        let event = decode_event(FencingToken::default(), "raw;base64", "/w0=".into()).unwrap();
        assert_eq!((event.name.as_str(), &event.payload[..]), ("raw", &b"\xff\r"[..]));
    }
}
