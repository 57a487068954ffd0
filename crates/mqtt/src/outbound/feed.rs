//! One connection's subscription to one cell, or to all cells of a pattern.

use std::collections::VecDeque;

use cellswarm_node::Subscriber;
use cellswarm_types::{
    CellName, CellSelector, Event, EventBatch, EventPosition, FencingToken, Interest,
    SubscriptionId, codec,
};
use xxhash_rust::xxh3::xxh3_64;

use super::filter::Source;
use crate::record::{EntryKey, RecordWriter, Revision};

#[derive(Clone, Copy, PartialEq)]
pub enum FeedState {
    /// It starts at the present, which its first update defines.
    New,
    /// It starts at its position.
    Resuming,
    Running,
    Unavailable,
}

pub struct Feed {
    pub source: Source,
    pub subscription: SubscriptionId,
    pub state: FeedState,
    /// The events up to here have become deliveries.
    pub position: EventPosition,
    /// Filters with at least this `replay_number` get current values that precede `position`.
    pub min_replay_number: u32,
    /// True if it has skipped events while the record was unavailable. `position` then stays, and
    /// the feed restarts when the record is available.
    pub is_behind: bool,
}

pub fn get_position_key(cells: &CellSelector) -> EntryKey {
    let text = match cells {
        CellSelector::Cell(cell) => (false, cell.to_string()),
        CellSelector::Pattern(pattern) => (true, pattern.to_string()),
    };
    EntryKey::Position(xxh3_64(&codec::encode(&text)))
}

pub fn subscribe_source(
    subscriber: &mut Subscriber,
    source: &Source,
    start: EventPosition,
) -> SubscriptionId {
    subscriber.subscribe(Interest {
        event_name: source.event_name.as_deref().map(String::from),
        start,
        includes_current_values: true,
        ..Interest::new(source.cells.clone())
    })
}

impl Feed {
    pub fn is_pattern(&self) -> bool {
        matches!(self.source.cells, CellSelector::Pattern(_))
    }

    pub fn restart_subscription(&mut self, subscriber: &mut Subscriber) {
        subscriber.unsubscribe(self.subscription);
        let start = match self.state {
            FeedState::New => EventPosition::Now,
            _ => {
                self.state = FeedState::Resuming;
                self.position
            }
        };
        (self.subscription, self.is_behind) =
            (subscribe_source(subscriber, &self.source, start), false);
    }

    pub fn is_after_position(&self, event: &Event) -> bool {
        match self.position {
            EventPosition::Now => false,
            EventPosition::After(token) => event.token > token,
            EventPosition::Since(time) => event.swarm_time >= time,
        }
    }

    /// Moves the position of a feed of one cell forward to `token`.
    pub fn advance_position(&mut self, token: FencingToken) {
        let is_earlier = matches!(self.position, EventPosition::After(current) if token < current);
        if !self.is_behind && !self.is_pattern() && !is_earlier {
            self.position = EventPosition::After(token);
        }
    }

    /// Does nothing before the record is loaded, because that may hold an earlier position.
    pub fn store_position(&self, record: &mut RecordWriter) -> Revision {
        match record.is_persistent() && record.is_loaded() {
            true => record.put_entry(get_position_key(&self.source.cells), &self.position),
            false => Revision::default(),
        }
    }
}

/// The events of one batch that have yet to become deliveries.
pub struct Backlog {
    pub subscription: SubscriptionId,
    pub cell: CellName,
    /// In token order.
    pub events: VecDeque<Event>,
    /// True if the retained members of `events` are current values, and not a complete history.
    pub is_snapshot: bool,
    /// True until the client has been told that events are lost.
    pub has_gap: bool,
    pub cursor: FencingToken,
}

impl Backlog {
    pub fn new(subscription: SubscriptionId, batch: EventBatch) -> Self {
        let EventBatch { cell, mut events, current_values, gap, cursor } = batch;
        let is_snapshot = current_values.is_some();
        if let Some(current_values) = current_values {
            events.retain(|event| !event.is_retained);
            events.extend(current_values);
            events.sort_by_key(|event| event.token);
        }
        Self {
            subscription,
            cell,
            events: events.into(),
            is_snapshot,
            has_gap: gap.is_some(),
            cursor,
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.events.iter().map(|event| size_of::<Event>() + event.payload.len()).sum()
    }
}
