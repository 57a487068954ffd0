//! One connection's subscription to one cell, or to all cells of a pattern.

use std::num::NonZeroU32;

use cellswarm_node::Subscriber;
use cellswarm_types::{
    CalendarStart, CellId, CellSelector, Event, EventPosition, FencingToken, Interest,
    SubscriptionId, SwarmTime,
};
use xxhash_rust::xxh3::xxh3_64;

use super::filter::Source;

#[derive(Clone, Copy, PartialEq)]
pub enum FeedState {
    /// It starts at the present, which its first update defines.
    New,
    /// It was new when it became unavailable, and must restart at the time of its SUBSCRIBE.
    Unstarted,
    /// It starts at its position.
    Resuming,
    /// The same, for a SUBSCRIBE that changed a running feed.
    Restarting,
    Running,
    Unavailable,
}

pub type EventNameHash = NonZeroU32;

pub fn hash_event_name(name: &str) -> EventNameHash {
    NonZeroU32::new(xxh3_64(name.as_bytes()) as u32).unwrap_or(NonZeroU32::MIN)
}

/// An idle filter must be small, so the [`Source`] is not kept: the filters determine it.
#[derive(Clone, Copy)]
pub struct Feed {
    pub subscription: SubscriptionId,
    pub state: FeedState,
    pub is_pattern: bool,
    pub event_name_hash: Option<EventNameHash>,
    /// The position is this version with `position_index`, and otherwise this swarm time.
    position_number: u64,
    position_index: Option<u16>,
    /// Filters with at least this `replay_number` get current values that precede the position.
    pub min_replay_number: u32,
    /// True while it reads events that waited for the client or for the record.
    pub is_catching_up: bool,
    /// True if it has skipped commands, because they were stalled and other events must continue. The
    /// position then stays, and the feed restarts once those commands can continue.
    pub is_behind: bool,
}

pub fn follows_position(event: &Event, position: EventPosition) -> bool {
    match position {
        EventPosition::Now => false,
        EventPosition::After(token) => event.token > token,
        EventPosition::Since(time) => event.swarm_time >= time,
    }
}

pub fn subscribe_source(
    subscriber: &mut Subscriber,
    source: &Source,
    start: EventPosition,
    calendar_start: Option<CalendarStart>,
) -> SubscriptionId {
    subscriber.subscribe(Interest {
        event_name: source.event_name.as_deref().map(String::from),
        start,
        calendar_start,
        includes_current_values: true,
        ..Interest::new(source.cells.clone())
    })
}

impl Feed {
    /// Without a `stored_position`, the feed starts at the present, which is `time`.
    pub fn start(
        subscriber: &mut Subscriber,
        source: &Source,
        stored_position: Option<EventPosition>,
        time: SwarmTime,
        calendar_start: Option<CalendarStart>,
    ) -> Self {
        let start = stored_position.unwrap_or(EventPosition::Now);
        let mut feed = Self {
            subscription: subscribe_source(subscriber, source, start, calendar_start),
            state: if stored_position.is_some() { FeedState::Resuming } else { FeedState::New },
            is_pattern: matches!(source.cells, CellSelector::Pattern(_)),
            event_name_hash: source.event_name.as_deref().map(hash_event_name),
            position_number: time,
            position_index: None,
            min_replay_number: 0,
            is_catching_up: stored_position.is_some(),
            is_behind: false,
        };
        feed.set_position(start);
        feed
    }

    /// The events up to the position have become deliveries.
    pub fn get_position(&self) -> EventPosition {
        match self.position_index {
            Some(index) => {
                EventPosition::After(FencingToken { version: self.position_number, index })
            }
            None => EventPosition::Since(self.position_number),
        }
    }

    pub fn set_position(&mut self, position: EventPosition) {
        (self.position_number, self.position_index) = match position {
            EventPosition::Now => return,
            EventPosition::After(token) => (token.version, Some(token.index)),
            EventPosition::Since(time) => (time, None),
        };
    }

    pub fn hash_source(&self) -> u64 {
        self.subscription.selector_id().0 ^ self.event_name_hash.map_or(0, |hash| hash.get().into())
    }

    pub fn is_after_position(&self, event: &Event) -> bool {
        follows_position(event, self.get_position())
    }

    /// True if this is a feed of `cell` alone, and has yet to read `event`.
    pub fn will_read_event(&self, cell: CellId, event: &Event) -> bool {
        // A new feed can read only the stored part of the backlog of a running pattern.
        let has_started = !matches!(self.state, FeedState::New | FeedState::Resuming);
        (has_started || self.is_catching_up || self.is_behind)
            && self.subscription.selector_id() == cell
            && self.event_name_hash.is_none_or(|hash| hash == hash_event_name(&event.name))
            && self.is_after_position(event)
    }

    /// Moves the position of a feed of one cell forward to `token`.
    pub fn advance_position(&mut self, token: FencingToken) {
        let is_earlier =
            matches!(self.get_position(), EventPosition::After(current) if token < current);
        if !self.is_behind && !self.is_pattern && !is_earlier {
            self.set_position(EventPosition::After(token));
        }
    }

    /// Records that all events up to `cursor`, the end of a batch, are converted.
    pub fn finish_batch(&mut self, cursor: FencingToken) {
        self.advance_position(cursor);
        // A feed that is behind may have skipped a current value.
        if !self.is_pattern && !self.is_behind {
            (self.min_replay_number, self.is_catching_up) = (u32::MAX, false);
        }
    }
}
