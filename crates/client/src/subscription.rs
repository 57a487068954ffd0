//! Fenced subscriptions to the events or log lines of a cell.
//!
//! # Invariant
//!
//! The tokens of the delivered events strictly increase, across reconnections. Otherwise a stale
//! node could deliver "pump on" after a newer "pump off".

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use cellswarm_api::{BASE64_EVENT_SUFFIX, EventExpiry, GAP_EVENT, paths};
use cellswarm_types::{CellName, FencingToken};
use jiff::Timestamp;

use crate::event_source::{EventSource, ServerMessage};
use crate::http::format_cell_path;
use crate::{Client, ClientError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CellEvent {
    pub token: FencingToken,
    /// The calendar time of the run that emitted the event.
    pub time: Timestamp,
    pub name: String,
    pub payload: Bytes,
    /// The remaining lifetime, when the subscription returned the event.
    pub expires_in: Option<Duration>,
    /// The payload to apply after `expires_in`, unless a newer event of this name has arrived.
    pub fallback: Option<Bytes>,
    /// True if this is the fallback of an event that expired, or whose cell was deleted.
    pub is_fallback: bool,
    /// Identifies the first message of the chain that has led to the event, if that is tracked.
    pub cause_id: Option<String>,
}

impl CellEvent {
    /// Shortens the lifetime by `delay`. An expired event becomes its fallback, or `None`.
    pub(crate) fn apply_delay(self, delay: Duration) -> Option<Self> {
        let expires_in = self.expires_in.map(|lifetime| lifetime.saturating_sub(delay));
        if expires_in != Some(Duration::ZERO) {
            return Some(Self { expires_in, ..self });
        }
        // The cell has reserved the next token for the fallback.
        let token = FencingToken { index: self.token.index.saturating_add(1), ..self.token };
        let payload = self.fallback?;
        Some(Self { token, payload, expires_in: None, fallback: None, is_fallback: true, ..self })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notification {
    Event(CellEvent),
    /// Events after the last delivered one are no longer stored. Read the cell's current state.
    Gap,
}

pub struct Subscription {
    source: EventSource,
    fence: Fence,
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

    /// Like [`Self::subscribe_to_events`], and first delivers the current values that follow `after`.
    pub fn subscribe_to_current_values(
        &self,
        cell: &CellName,
        after: Option<FencingToken>,
    ) -> Subscription {
        self.subscribe(format_cell_path(paths::CELL_EVENTS, cell) + "?current=true", after)
    }

    /// Like [`Self::subscribe_to_events`], for log lines.
    pub fn subscribe_to_logs(&self, cell: &CellName, after: Option<FencingToken>) -> Subscription {
        self.subscribe(format_cell_path(paths::CELL_LOGS, cell), after)
    }

    fn subscribe(&self, path: String, cursor: Option<FencingToken>) -> Subscription {
        Subscription {
            source: EventSource::new(self.clone(), path),
            fence: Fence { cursor, last_token: None },
        }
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
            let message = self.source.receive_message(self.fence.cursor).await?;
            if let Some(notification) = self.fence.handle_message(message)? {
                return Ok(notification);
            }
        }
    }
}

/// Converts server-sent events to notifications, and drops those at or below `cursor`.
#[derive(Default)]
struct Fence {
    cursor: Option<FencingToken>,
    /// Of the last delivered event. The current values before the stream's start set no cursor.
    last_token: Option<FencingToken>,
}

impl Fence {
    fn handle_message(
        &mut self,
        message: ServerMessage,
    ) -> Result<Option<Notification>, ClientError> {
        let has_id = message.id.is_some();
        let token =
            message.id.or(message.token).map(|id| id.parse::<FencingToken>()).transpose()?;
        let notification = match (message.event.as_deref(), token) {
            (Some(GAP_EVENT), _) => Some(Notification::Gap),
            (Some(name), Some(token)) if Some(token) > self.cursor.max(self.last_token) => {
                let event = decode_event(
                    token,
                    &message.time,
                    name,
                    message.data,
                    message.cause_id,
                    message.expiry,
                )?;
                let event = event.apply_delay(message.delay);
                self.last_token = Some(event.as_ref().map_or(token, |event| event.token));
                Some(event.map_or(Notification::Gap, Notification::Event))
            }
            _ => None,
        };
        if has_id {
            self.cursor = self.cursor.max(token).max(self.last_token);
        }
        Ok(notification)
    }
}

pub(crate) fn decode_event(
    token: FencingToken,
    time: &str,
    name: &str,
    data: String,
    cause_id: Option<String>,
    expiry: EventExpiry,
) -> Result<CellEvent, ClientError> {
    let decode_base64 = |text| {
        BASE64_STANDARD.decode(text).map_err(|error| ClientError::InvalidReply(error.to_string()))
    };
    let (name, payload) = match name.strip_suffix(BASE64_EVENT_SUFFIX) {
        Some(name) => (name, decode_base64(data)?),
        None => (name, data.into_bytes()),
    };
    let binary_fallback = expiry.fallback_base64.map(decode_base64).transpose()?;
    Ok(CellEvent {
        token,
        time: time
            .parse()
            .map_err(|error| ClientError::InvalidReply(format!("event time: {error}")))?,
        name: name.to_owned(),
        payload: payload.into(),
        expires_in: expiry.expires_in_ms.map(Duration::from_millis),
        fallback: binary_fallback.or(expiry.fallback.map(String::into_bytes)).map(Bytes::from),
        is_fallback: expiry.is_fallback,
        cause_id,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::event_source::parse_message;

    const TIME: &str = "2027-01-08T06:00:00.000Z";

    fn create_message(event_name: Option<&str>, id: &str) -> ServerMessage {
        let (event, id) = (event_name.map(str::to_owned), Some(id.to_owned()));
        ServerMessage { event, id, time: TIME.to_owned(), ..ServerMessage::default() }
    }

    #[test]
    fn drops_events_at_or_below_the_highest_token() {
        let mut fence = Fence::default();
        let delivered = ["0-5-0", "0-5-0", "0-4-9", "0-5-1", "1-1-0", "0-9-0"].map(|token| {
            fence.handle_message(create_message(Some("pump"), token)).unwrap().is_some()
        });
        assert_eq!(delivered, [true, false, false, true, true, false]);
    }

    #[test]
    fn advances_the_cursor_on_a_heartbeat() {
        let mut fence = Fence::default();
        assert_eq!(fence.handle_message(create_message(None, "0-7-0")).unwrap(), None);
        assert_eq!(fence.cursor, Some(FencingToken { version: 7, index: 0 }));
    }

    #[test]
    fn decodes_the_expiry_fields() {
        let decode_fields = |fields: &str| {
            let message = parse_message(&format!("time: {TIME}\nid: 0-1-0\n{fields}\nevent: a"));
            let Ok(Some(Notification::Event(event))) = Fence::default().handle_message(message)
            else {
                panic!("no event for {fields}");
            };
            (event.expires_in, event.fallback, event.is_fallback)
        };
        let expected = (Some(Duration::from_secs(2)), Some("OFF".into()), false);
        assert_eq!(decode_fields("expires_in_ms: 2000\nfallback: OFF"), expected);
        assert_eq!(decode_fields("fallback_base64: YQpi"), (None, Some("a\nb".into()), false));
        assert_eq!(decode_fields("is_fallback: true"), (None, None, true));
    }

    #[test]
    fn decodes_a_binary_payload() {
        let event = decode_event(
            FencingToken::default(),
            TIME,
            "raw;base64",
            "/w0=".into(),
            None,
            EventExpiry::default(),
        )
        .unwrap();
        assert_eq!((event.name.as_str(), &event.payload[..]), ("raw", &b"\xff\r"[..]));
    }
}
