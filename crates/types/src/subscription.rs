//! What a subscriber asks of its node, and what it receives.

use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    CellError, CellId, CellName, CellPattern, ClockReading, Event, EventBatch, EventPosition,
    EventStream, FencingToken, SwarmTime, UnixTime,
};

/// One reader of updates, such as a connection. It is unique among a node's open subscribers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SubscriberId(pub u32);

/// Ordered by cell first, so that a node needs no second index to find a cell's subscriptions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SubscriptionId {
    cell: CellId,
    subscriber: SubscriberId,
    index: u32,
}

impl SubscriptionId {
    /// `index` must be unique among the subscriptions of `subscriber`.
    pub fn new(subscriber: SubscriberId, index: u32, cells: &CellSelector) -> Self {
        Self { cell: cells.compute_id(), subscriber, index }
    }

    /// Returns [`CellSelector::compute_id`] of the subscription's cells.
    pub fn selector_id(self) -> CellId {
        self.cell
    }

    pub fn index(self) -> u32 {
        self.index
    }

    pub fn subscriber(self) -> SubscriberId {
        self.subscriber
    }

    /// Returns the range of the IDs of all subscriptions to `cell` alone.
    pub fn get_cell_range(cell: CellId) -> RangeInclusive<Self> {
        let create_bound = |number| Self { cell, subscriber: SubscriberId(number), index: number };
        create_bound(0)..=create_bound(u32::MAX)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CellSelector {
    Cell(CellName),
    Pattern(CellPattern),
}

impl CellSelector {
    /// Returns the ID of the cell, or a hash of the pattern.
    pub fn compute_id(&self) -> CellId {
        match self {
            Self::Cell(name) => name.id(),
            // The name of a cell may contain `*`, so the same text must give another value.
            Self::Pattern(pattern) => CellId(!xxh3_64(pattern.to_string().as_bytes())),
        }
    }
}

impl FromStr for CellSelector {
    type Err = CellError;

    fn from_str(text: &str) -> Result<Self, CellError> {
        if text.contains('*') {
            text.parse().map(Self::Pattern)
        } else {
            text.parse().map(Self::Cell)
        }
    }
}

/// The calendar time at which a subscription began. Swarm time goes back by some seconds when all
/// nodes restart, so it cannot tell the events from just before the restart from later ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CalendarStart {
    epoch: u64,
    unix_ms: UnixTime,
}

impl CalendarStart {
    pub fn new(clock: &ClockReading) -> Self {
        Self { epoch: clock.calendar_epoch, unix_ms: clock.calendar.unix_ms }
    }

    /// False once an operator has set the calendar, because it may then have gone back.
    pub fn follows_event(self, event: &Event, clock: &ClockReading) -> bool {
        self.epoch == clock.calendar_epoch && event.time < self.unix_ms
    }
}

/// The cells need not exist yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Interest {
    pub cells: CellSelector,
    pub stream: EventStream,
    /// If set, only events of this name are delivered.
    pub event_name: Option<String>,
    pub start: EventPosition,
    /// For a pattern: excludes earlier stored events. A start at the present implies it.
    pub calendar_start: Option<CalendarStart>,
    /// The cells that start after a token of their own instead of at `start`.
    pub cursors: Vec<(CellId, FencingToken)>,
    /// Asks for [`EventBatch::current_values`] in the first batch of each cell that has earlier
    /// events, and after each gap.
    pub includes_current_values: bool,
}

impl Interest {
    /// Selects all new events of `cells`.
    pub fn new(cells: CellSelector) -> Self {
        Self {
            cells,
            stream: EventStream::Events,
            event_name: None,
            start: EventPosition::Now,
            calendar_start: None,
            cursors: Vec::new(),
            includes_current_values: false,
        }
    }

    pub fn get_start(&self, cell: CellId) -> EventPosition {
        let cursor = self.cursors.iter().find(|(other, _)| *other == cell);
        cursor.map_or(self.start, |&(_, token)| EventPosition::After(token))
    }
}

#[derive(Clone, Debug)]
pub enum SubscriptionCommand {
    Subscribe(SubscriptionId, Box<Interest>),
    /// Updates that are already queued are still delivered.
    Unsubscribe(SubscriptionId),
    /// Asks for an [`UpdateKind::CurrentValues`] of the cell, if the subscription covers it.
    RefreshValues(SubscriptionId, CellName),
    /// Asks for one delivery of updates, as soon as there is an update.
    RequestUpdates(SubscriberId),
    /// Ends the subscriptions of a subscriber, and discards its updates.
    Close(SubscriberId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    pub subscription: SubscriptionId,
    pub kind: UpdateKind,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UpdateKind {
    /// A subscription to one cell starts with the batch of a quorum read, which may be empty.
    Batch(EventBatch),
    /// The subscription continues: a batch follows once `cell` is available. Without a cell, the
    /// node reaches too few nodes to serve a pattern, and a checkpoint follows once it does.
    Unavailable { cell: Option<CellName> },
    /// A batch with only the cell's values at the subscription's cursor. It follows when one of
    /// [`EventBatch::withheld_values`] has become current, and on request.
    CurrentValues(EventBatch),
    /// For a pattern: a subscription from [`EventPosition::Since`] this time would repeat every event
    /// that has not been delivered. The first one follows the registration at all live nodes.
    Checkpoint { resume_time: SwarmTime },
}
