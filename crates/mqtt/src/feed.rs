//! Reads one cell's events for one connection, and turns them into publishes.
//!
//! # Invariant
//!
//! On each topic, fencing tokens never decrease. One cursor serves all of the connection's
//! subscriptions to the cell, and a topic's current value is its last event up to that cursor.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_api::{EVENT_HEARTBEAT_MS, EVENT_ID_PROPERTY};
use cellswarm_control::Deadline;
use cellswarm_types::{CellError, CellName, Event, EventPage, EventStream, FencingToken};
use rmqtt_codec::types::{Publish, QoS};

use crate::pattern::Captures;
use crate::route::CompiledRoute;
use crate::session::{OPERATION_TIMEOUT, Session, retry_overloaded};

/// The match of a topic filter with an event route.
#[derive(Clone, PartialEq)]
pub struct Binding {
    pub cell: CellName,
    pub route: Arc<CompiledRoute>,
    pub captures: Captures,
    pub qos: QoS,
}

impl Binding {
    fn render_topic(&self, event: &Event) -> Option<String> {
        let captures = self.route.target.match_filter(&event.name, self.captures.clone())?;
        self.route.topic.render_text(&captures)
    }
}

/// Publishes whose cursor is committed.
pub struct Batch {
    pub publishes: Vec<Publish>,
    pub cursor: FencingToken,
}

pub struct Feed {
    pub session: Arc<Session>,
    pub cell: CellName,
    pub bindings: Vec<Binding>,
}

impl Feed {
    /// Waits for the events after `cursor`. If some are no longer stored, skips to the current values.
    pub async fn read_next_batch(
        self: Arc<Self>,
        cursor: FencingToken,
    ) -> Result<Batch, CellError> {
        let page = self.read_page(EventStream::Events, cursor, EVENT_HEARTBEAT_MS).await?;
        if page.has_gap {
            return self.read_current_values(Some(cursor), &[], &self.bindings).await;
        }
        self.commit_batch(self.convert_events(&page.events, &self.bindings), page.cursor).await
    }

    /// Returns the events after `cursor` for the `continued` bindings, and then the current value
    /// of each topic of the `requested` bindings.
    pub async fn read_current_values(
        &self,
        cursor: Option<FencingToken>,
        continued: &[Binding],
        requested: &[Binding],
    ) -> Result<Batch, CellError> {
        self.session.acquire_ownership().await?;
        let latest = self.read_page(EventStream::LatestEvents, FencingToken::default(), 0).await?;
        let mut backlog = match cursor {
            Some(cursor) => self.read_page(EventStream::Events, cursor, 0).await?,
            None => EventPage::default(),
        };
        self.session.server.metrics.event_gaps.inc_by(backlog.has_gap.into());
        let requested = if backlog.has_gap { &self.bindings } else { requested };
        backlog.events.retain(|event| !backlog.has_gap && event.token <= latest.cursor);
        let mut publishes = self.convert_events(&backlog.events, continued);
        publishes.extend(self.select_current_values(&latest.events, requested));
        self.commit_batch(publishes, latest.cursor).await
    }

    /// Events of several names can share a topic, and only the last of them is current.
    fn select_current_values(&self, events: &[Event], requested: &[Binding]) -> Vec<Publish> {
        let topics = events
            .iter()
            .flat_map(|event| requested.iter().filter_map(|binding| binding.render_topic(event)));
        let mut topics: BTreeSet<String> = topics.collect();
        let newest_first = self.convert_events(events, &self.bindings).into_iter().rev();
        let current = newest_first.filter(|publish| topics.remove(&*publish.topic));
        let mut publishes: Vec<_> =
            current.map(|publish| Publish { retain: true, ..publish }).collect();
        publishes.reverse();
        publishes
    }

    /// Overlapping bindings yield one publish for each event and topic, with the highest QoS.
    fn convert_events(&self, events: &[Event], bindings: &[Binding]) -> Vec<Publish> {
        let mut publishes: Vec<Publish> = Vec::new();
        for event in events {
            let first_index = publishes.len();
            for publish in bindings.iter().filter_map(|binding| self.convert_event(event, binding))
            {
                match publishes[first_index..].iter_mut().find(|other| other.topic == publish.topic)
                {
                    Some(other) => other.qos = other.qos.max(publish.qos),
                    None => publishes.push(publish),
                }
            }
        }
        publishes
    }

    fn convert_event(&self, event: &Event, binding: &Binding) -> Option<Publish> {
        let topic = binding.render_topic(event)?.into();
        let Some(payload) = binding.route.convert_payload(&event.payload) else {
            self.session.server.metrics.skipped_deliveries.inc();
            return None;
        };
        let properties =
            Some(vec![(EVENT_ID_PROPERTY.into(), event.token.to_string().into())].into());
        Some(Publish {
            dup: false,
            retain: false,
            qos: binding.qos,
            topic,
            packet_id: None,
            payload,
            properties,
        })
    }

    async fn commit_batch(
        &self,
        publishes: Vec<Publish>,
        cursor: FencingToken,
    ) -> Result<Batch, CellError> {
        if !publishes.is_empty() {
            self.session.commit_cursor(&self.cell, cursor).await?;
        }
        Ok(Batch { publishes, cursor })
    }

    async fn read_page(
        &self,
        stream: EventStream,
        after: FencingToken,
        wait_ms: u32,
    ) -> Result<EventPage, CellError> {
        let deadline = Deadline::after(OPERATION_TIMEOUT + Duration::from_millis(wait_ms.into()));
        let control = &self.session.server.control;
        retry_overloaded(deadline, || {
            control.read_events(&self.cell, stream, Some(after), wait_ms, deadline)
        })
        .await
    }
}
