//! What a subscriber asks of its node, and what it receives.

use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::mutation::is_mutation_active;
use crate::{
    CellError, CellId, CellName, CellPattern, ClockInstant, ClockReading, Event, EventAge,
    EventBatch, EventPosition, EventStream, LocatedBatch, SwarmTime, TimelineId, UnixTime,
};

/// A read from within this time of a [`CalendarStart`] counts as one from that start.
const MAX_START_OFFSET_MS: u64 = 2000;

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

/// The calendar time at which a subscription began. Swarm time lags after a restart until the clock
/// is ready, so it cannot tell the events from just before the restart from later ones. Calendar
/// time also lags while the nodes that ran last are down, which `instant` covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CalendarStart {
    epoch: u64,
    unix_ms: UnixTime,
    instant: ClockInstant,
    /// Earlier formats lack it. So a start must be the end of each stored value that contains one.
    #[serde(default, deserialize_with = "decode_optional_outage")]
    outage: Option<UnmeasuredOutage>,
}

/// An outage of unknown length that preceded a start. Nodes that were still down at the start may have
/// run longer, and have given later times to earlier commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct UnmeasuredOutage {
    previous_timeline: TimelineId,
    start_time: SwarmTime,
}

fn decode_optional_outage<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<UnmeasuredOutage>, D::Error> {
    Ok(Option::deserialize(deserializer).unwrap_or_default())
}

impl CalendarStart {
    pub fn new(clock: &ClockReading) -> Self {
        let ended = clock.timelines.bounds.iter().find(|(_, bounds)| bounds.max_us.is_none());
        Self {
            outage: ended.map(|&(previous_timeline, _)| UnmeasuredOutage {
                previous_timeline,
                start_time: clock.swarm_time,
            }),
            epoch: clock.calendar_epoch,
            unix_ms: clock.calendar.unix_ms,
            instant: clock.get_instant(),
        }
    }

    /// Removes the events of `page` that precede this start. A one-shot command that cannot be
    /// ordered against it is replaced with a gap. `page` has the events from `read_time` on.
    pub fn remove_earlier_events(
        self,
        page: &mut LocatedBatch,
        read_time: SwarmTime,
        clock: &ClockReading,
    ) {
        let host_ages = std::mem::take(&mut page.event_ages);
        let max_start_age_ms = clock
            .get_max_elapsed_ms(self.instant)
            .filter(|_| !is_mutation_active("start_pattern_without_timelines"));
        let outage = self.outage.filter(|outage| {
            clock.has_unknown_outage_since(self.instant)
                && read_time <= outage.start_time.saturating_add(MAX_START_OFFSET_MS)
        });
        let batch = &mut page.batch;
        for (index, event) in std::mem::take(&mut batch.events).into_iter().enumerate() {
            if self.follows_event(&event, clock) && !self.precedes_command(&event, clock) {
                continue;
            }
            // After a further outage, only its timeline shows that a command may be earlier.
            if let Some((outage, instant)) = outage.zip(event.emitted_at.as_deref())
                && instant.get_timeline() == outage.previous_timeline
            {
                batch.events.clear();
                batch.gap = Some(event.token);
                continue;
            }
            // Either node may be the first to learn of a timeline, or of an outage's length.
            if let Some(start_age_ms) = max_start_age_ms
                && let Some(Some(host_age)) = host_ages.get(index)
                && let Some(local_age) = event.get_age(clock)
            {
                let is_earlier = host_age.min_ms.max(local_age.min_ms) > start_age_ms;
                if is_earlier || !(host_age.is_bounded || local_age.is_bounded) {
                    batch.events.clear();
                    batch.gap = (!is_earlier).then_some(event.token);
                    continue;
                }
            }
            batch.events.push(event);
        }
    }

    /// True if a one-shot command of `age` precedes this start, whatever the clock skew.
    pub fn follows_command(self, age: Option<EventAge>, clock: &ClockReading) -> bool {
        let ages = age.zip(clock.get_max_elapsed_ms(self.instant));
        ages.is_some_and(|(event_age, max_start_age_ms)| event_age.min_ms > max_start_age_ms)
    }

    /// True if `event` is a one-shot command that follows this start, whatever the clock skew.
    pub fn precedes_command(self, event: &Event, clock: &ClockReading) -> bool {
        let max_age_ms =
            event.emitted_at.as_ref().and_then(|time| clock.get_max_elapsed_ms(**time));
        max_age_ms.is_some_and(|age_ms| age_ms < clock.get_min_elapsed_ms(self.instant))
    }

    /// False once an operator has set the calendar, because it may then have gone back.
    fn follows_event(self, event: &Event, clock: &ClockReading) -> bool {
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
    /// Excludes earlier stored events. For a pattern, a start at the present implies it.
    pub calendar_start: Option<CalendarStart>,
    /// Asks for [`EventBatch::current_values`] in the first batch of each cell that has earlier
    /// events, and after each gap.
    pub includes_current_values: bool,
    /// A pattern also reads the cells that were deleted from this time on, although it starts later.
    pub deleted_since: Option<SwarmTime>,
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
            includes_current_values: false,
            deleted_since: None,
        }
    }
}

#[derive(Clone, Debug)]
pub enum SubscriptionCommand {
    Subscribe(SubscriptionId, Box<Interest>),
    /// Updates that are already queued are still delivered.
    Unsubscribe(SubscriptionId),
    /// Asks for one delivery of updates, as soon as there is an update.
    RequestUpdates(SubscriberId),
    /// Ends the subscriptions of a subscriber, and discards its updates.
    Close(SubscriberId),
}

/// An error means that the node has ended all subscriptions of the subscriber.
pub type UpdateResult = Result<Vec<Update>, CellError>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    pub subscription: SubscriptionId,
    pub kind: UpdateKind,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "nearly every update is a batch")]
pub enum UpdateKind {
    /// A subscription to one cell starts with the batch of a quorum read, which may be empty.
    Batch(EventBatch),
    /// The subscription continues: a batch follows once `cell` is available. Without a cell, the
    /// node reaches too few nodes to serve a pattern, and a checkpoint follows once it does.
    Unavailable { cell: Option<CellName> },
    /// For a pattern: a subscription from [`EventPosition::Since`] this time would repeat every event
    /// that has not been delivered. The first one follows the registration at all live nodes.
    Checkpoint { resume_time: SwarmTime },
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Timestamp;
    use crate::codec::{decode, encode};

    #[test]
    fn decodes_a_start_of_release_0_4() {
        let start = CalendarStart::new(&ClockReading::from_timestamp(Timestamp(5_000_000)));
        let encoded = encode(&(start.epoch, start.unix_ms, start.instant));
        assert_eq!(decode::<CalendarStart>(&encoded).unwrap(), start);
        let outage = Some(UnmeasuredOutage { previous_timeline: TimelineId(9), start_time: 7 });
        let start = CalendarStart { outage, ..start };
        assert_eq!(decode::<CalendarStart>(&encode(&start)).unwrap(), start);
    }
}
