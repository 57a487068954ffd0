//! Fenced subscriptions to the events or log lines of all cells that match a pattern.
//!
//! # Invariant
//!
//! Each cell's delivered tokens strictly increase, although a resumed stream repeats recent events.

use cellswarm_api::{EventEnvelope, EventQuery, GAP_EVENT, UNAVAILABLE_EVENT, paths};
use cellswarm_types::{CellName, CellPattern, FencingToken};
use rustc_hash::FxHashMap;

use crate::event_source::{EventSource, ServerMessage};
use crate::message::parse_json;
use crate::subscription::decode_event;
use crate::{CellEvent, Client, ClientError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PatternNotification {
    Event(CellName, CellEvent),
    /// Some events of the cell are no longer stored. Read its current state.
    Gap(CellName),
    /// The cell has no majority. Its events follow when it has one again.
    Unavailable(CellName),
}

pub struct PatternSubscription {
    source: EventSource,
    cursor: Option<u64>,
    /// The last `id` of the stream. After a dot, it can hold more than `cursor`.
    last_id: Option<String>,
    tokens: FxHashMap<CellName, FencingToken>,
}

fn parse_cursor(id: &str) -> Result<u64, ClientError> {
    parse_json(id.split_once('.').map_or(id, |(time, _)| time).as_bytes())
}

impl Client {
    /// Follows the events of the present and future cells that match `pattern`, or only those named
    /// `event_name`. It starts at the cursor `after`, or else before this method returns.
    pub async fn subscribe_to_pattern(
        &self,
        pattern: &CellPattern,
        event_name: Option<&str>,
        after: Option<u64>,
    ) -> Result<PatternSubscription, ClientError> {
        let after = after.map(|time| time.to_string());
        self.open_pattern(paths::EVENTS, EventQuery::new(pattern, event_name), after).await
    }

    /// Like [`Self::subscribe_to_pattern`], from a [`PatternSubscription::checkpoint`].
    pub async fn resume_pattern(
        &self,
        pattern: &CellPattern,
        event_name: Option<&str>,
        checkpoint: &str,
    ) -> Result<PatternSubscription, ClientError> {
        let query = EventQuery::new(pattern, event_name);
        self.open_pattern(paths::EVENTS, query, Some(checkpoint.into())).await
    }

    /// Like [`Self::subscribe_to_pattern`], but each cell's events follow its current values. A
    /// resumption from a `checkpoint` repeats them.
    pub async fn subscribe_to_pattern_values(
        &self,
        pattern: &CellPattern,
        event_name: Option<&str>,
        checkpoint: Option<&str>,
    ) -> Result<PatternSubscription, ClientError> {
        let query = EventQuery { current: Some(true), ..EventQuery::new(pattern, event_name) };
        self.open_pattern(paths::EVENTS, query, checkpoint.map(String::from)).await
    }

    /// Like [`Self::subscribe_to_pattern`], for log lines.
    pub async fn subscribe_to_pattern_logs(
        &self,
        pattern: &CellPattern,
        after: Option<u64>,
    ) -> Result<PatternSubscription, ClientError> {
        let after = after.map(|time| time.to_string());
        self.open_pattern(paths::LOGS, EventQuery::new(pattern, None), after).await
    }

    async fn open_pattern(
        &self,
        path: &str,
        query: EventQuery,
        last_id: Option<String>,
    ) -> Result<PatternSubscription, ClientError> {
        let query = serde_urlencoded::to_string(query).expect("the query has only text fields");
        let source = EventSource::new(self.clone(), format!("{path}?{query}"));
        let cursor = last_id.as_deref().map(parse_cursor).transpose()?;
        let tokens = FxHashMap::default();
        let mut subscription = PatternSubscription { source, cursor, last_id, tokens };
        // A stream without a cursor starts with a message that holds only an ID.
        while subscription.cursor.is_none() {
            subscription.receive_message().await?;
        }
        Ok(subscription)
    }
}

impl PatternSubscription {
    /// The position to store for [`Client::resume_pattern`], which repeats recent events.
    pub fn checkpoint(&self) -> Option<&str> {
        self.last_id.as_deref()
    }

    /// The number in [`Self::checkpoint`]. If the subscription began in an outage, a resumption from this
    /// number alone can get commands from before its start.
    pub fn cursor(&self) -> Option<u64> {
        self.cursor
    }

    /// Behaves like [`crate::Subscription::receive_notification`].
    pub async fn receive_notification(&mut self) -> Result<PatternNotification, ClientError> {
        loop {
            if let Some(notification) = self.receive_message().await? {
                return Ok(notification);
            }
        }
    }

    async fn receive_message(&mut self) -> Result<Option<PatternNotification>, ClientError> {
        let ServerMessage { event, id, data, delay, .. } =
            self.source.receive_message(self.last_id.as_deref()).await?;
        if let Some(id) = id {
            self.cursor = Some(parse_cursor(&id)?);
            self.last_id = Some(id);
        }
        let Some(name) = event else { return Ok(None) };
        let EventEnvelope { cell, token, time, payload, cause_id, expiry } =
            parse_json(data.as_bytes())?;
        let cell: CellName = cell.parse()?;
        if name == UNAVAILABLE_EVENT {
            return Ok(Some(PatternNotification::Unavailable(cell)));
        }
        let token = token.unwrap_or_default().parse()?;
        if self.tokens.get(&cell).is_some_and(|&last_token| token <= last_token) {
            return Ok(None);
        }
        if name == GAP_EVENT {
            return Ok(Some(PatternNotification::Gap(cell)));
        }
        let event = decode_event(
            token,
            &time.unwrap_or_default(),
            &name,
            payload.unwrap_or_default(),
            cause_id,
            expiry,
        )?
        .apply_delay(delay);
        self.tokens.insert(cell.clone(), event.as_ref().map_or(token, |event| event.token));
        Ok(Some(match event {
            Some(event) => PatternNotification::Event(cell, event),
            None => PatternNotification::Gap(cell),
        }))
    }
}
