//! Events that cells publish for devices and dashboards.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{DecodeError, decode, decode_next, encode};
use crate::mutation::is_mutation_active;
use crate::{
    CauseId, CellError, CellName, ClockInstant, ClockReading, ErrorCode, GENERATION_SHIFT,
    ReplicaSet, SwarmTime, UnixTime, Version, get_generation, get_generation_start,
};

/// Orders the events of one cell. Its text form is `GENERATION-VERSION-INDEX`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FencingToken {
    /// The version that committed the event, including the generation.
    pub version: Version,
    pub index: u16,
}

impl FencingToken {
    /// Returns the token that follows every event of `version`.
    pub fn at_end_of(version: Version) -> Self {
        Self { version, index: u16::MAX }
    }
}

impl fmt::Display for FencingToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let generation = get_generation(self.version);
        let counter = self.version - get_generation_start(generation);
        write!(formatter, "{generation}-{counter}-{}", self.index)
    }
}

impl FromStr for FencingToken {
    type Err = CellError;

    fn from_str(text: &str) -> Result<Self, CellError> {
        let parse_token = || {
            let (generation, remainder) = text.split_once('-')?;
            let (counter, index) = remainder.split_once('-')?;
            let start = generation.parse::<u64>().ok()?.checked_mul(1 << GENERATION_SHIFT)?;
            let counter = counter.parse().ok().filter(|&counter| get_generation(counter) == 0)?;
            Some(Self { version: start + counter, index: index.parse().ok()? })
        };
        parse_token().ok_or_else(|| {
            ErrorCode::InvalidRequest.with_message(format!(
                "event ID \"{text:.80}\" must have the form GENERATION-VERSION-INDEX"
            ))
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    pub token: FencingToken,
    /// The calendar time of the run that emitted the event.
    pub time: UnixTime,
    pub name: String,
    pub payload: Bytes,
    pub swarm_time: SwarmTime,
    /// False for a one-shot command, which is never a current value.
    pub is_retained: bool,
    /// Boxed, because most events have none.
    pub expiry: Option<Box<Expiry>>,
    /// Set for a one-shot command. Unlike `time` and `swarm_time`, it reveals later outages.
    pub emitted_at: Option<Box<ClockInstant>>,
    /// The payload of [`Self::create_fallback`].
    pub fallback: Option<Bytes>,
    /// True if the event is the fallback of one that has expired, or whose cell was deleted.
    pub is_fallback: bool,
    pub cause_id: Option<CauseId>,
}

/// The last two fields of an [`Event`]. Without a cause, it has the encoding of `is_fallback` alone,
/// which was the last field up to disk format 5.
#[derive(Serialize, Deserialize)]
enum EventSuffix {
    Emitted,
    Fallback,
    TrackedEmitted(CauseId),
    TrackedFallback(CauseId),
}

impl Serialize for Event {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let suffix = match (self.cause_id, self.is_fallback) {
            (None, false) => EventSuffix::Emitted,
            (None, true) => EventSuffix::Fallback,
            (Some(id), false) => EventSuffix::TrackedEmitted(id),
            (Some(id), true) => EventSuffix::TrackedFallback(id),
        };
        let prefix = (self.token, self.time, &self.name, &self.payload, self.swarm_time);
        (prefix, self.is_retained, &self.expiry, &self.emitted_at, &self.fallback, suffix)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Event {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (prefix, fallback, suffix): (Format3Event, _, _) =
            Deserialize::deserialize(deserializer)?;
        let (cause_id, is_fallback) = match suffix {
            EventSuffix::Emitted => (None, false),
            EventSuffix::Fallback => (None, true),
            EventSuffix::TrackedEmitted(id) => (Some(id), false),
            EventSuffix::TrackedFallback(id) => (Some(id), true),
        };
        Ok(Self { fallback, is_fallback, cause_id, ..prefix.into() })
    }
}

/// The encoding of an [`Event`] in the cells and MQTT sessions of disk format 3.
#[derive(Deserialize)]
pub struct Format3Event(
    FencingToken,
    UnixTime,
    String,
    Bytes,
    SwarmTime,
    bool,
    Option<Box<Expiry>>,
    Option<Box<ClockInstant>>,
);

impl From<Format3Event> for Event {
    fn from(event: Format3Event) -> Self {
        let Format3Event(token, time, name, payload, swarm_time, is_retained, expiry, emitted_at) =
            event;
        Self {
            swarm_time,
            is_retained,
            expiry,
            emitted_at,
            ..Self::new(token, time, name, payload)
        }
    }
}

/// The first byte of an entry of disk format 4. Earlier entries start with a version, which is not 0.
const ENTRY_PREFIX: u8 = 0;

impl Event {
    /// Returns a retained event without an expiry. `time` also serves as its swarm time.
    pub fn new(token: FencingToken, time: UnixTime, name: String, payload: Bytes) -> Self {
        Self {
            token,
            time,
            name,
            payload,
            swarm_time: time,
            is_retained: true,
            expiry: None,
            emitted_at: None,
            fallback: None,
            is_fallback: false,
            cause_id: None,
        }
    }

    /// Returns the retained event that replaces this one at its expiry. It has the next token,
    /// which the cell has reserved, the same times and cause, and no expiry.
    pub fn create_fallback(&self) -> Option<Self> {
        let payload = self.fallback.clone()?;
        let token = FencingToken { index: self.token.index.saturating_add(1), ..self.token };
        Some(Self {
            swarm_time: self.swarm_time,
            is_fallback: true,
            cause_id: self.cause_id,
            ..Self::new(token, self.time, self.name.clone(), payload)
        })
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        const ALLOCATION_OVERHEAD_BYTES: usize = 64;
        let fallback_bytes = self.fallback.as_ref().map_or(0, Bytes::len);
        size_of::<Self>()
            + ALLOCATION_OVERHEAD_BYTES
            + self.name.len()
            + self.payload.len()
            + fallback_bytes
    }

    /// Returns the event as an entry of a cell's value.
    pub fn encode_entry(&self) -> Bytes {
        encode(&(ENTRY_PREFIX, self)).into()
    }

    /// True if `entry` has disk format 1, 2 or 3.
    pub fn is_legacy_entry(entry: &[u8]) -> bool {
        entry.first() != Some(&ENTRY_PREFIX)
    }

    /// Decodes an entry of a cell's value. Those of disk formats 1 and 2 end after `payload`.
    pub fn decode_entry(entry: &[u8]) -> Result<Self, DecodeError> {
        if !Self::is_legacy_entry(entry) {
            return decode(&entry[1..]);
        }
        decode::<Format3Event>(entry).map(Self::from).or_else(|error| {
            let mut remainder = entry;
            let (token, time, name, payload) = decode_next(&mut remainder)?;
            remainder.is_empty().then(|| Self::new(token, time, name, payload)).ok_or(error)
        })
    }

    /// Returns `None` unless the event has `emitted_at`.
    pub fn get_age(&self, clock: &ClockReading) -> Option<EventAge> {
        self.emitted_at.as_deref().map(|&instant| EventAge {
            min_ms: clock.get_min_elapsed_ms(instant),
            is_bounded: !clock.has_unknown_outage_since(instant),
        })
    }

    /// Returns the time for which the event may still be delivered, if that is limited.
    pub fn get_remaining_lifetime(&self, clock: &ClockReading) -> Option<Duration> {
        let Expiry { start, lifetime_ms } = **self.expiry.as_ref()?;
        let elapsed_ms = if is_mutation_active("expire_by_lower_bound") {
            clock.get_min_elapsed_ms(start)
        } else {
            clock.get_max_elapsed_ms(start).unwrap_or(u64::MAX)
        };
        Some(Duration::from_millis(lifetime_ms.saturating_sub(elapsed_ms)))
    }
}

/// What one node knows of the real time since an event was emitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventAge {
    pub min_ms: u64,
    /// False after an outage of unknown length, or if the node lacks the event's timeline.
    pub is_bounded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    pub start: ClockInstant,
    pub lifetime_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum EventStream {
    Events,
    /// Log lines, as events named `log`.
    Logs,
}

impl EventStream {
    pub const ALL: [Self; 2] = [Self::Events, Self::Logs];
}

/// Where a reader starts in a cell's stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventPosition {
    /// After all committed events.
    Now,
    /// The default token selects all stored events.
    After(FencingToken),
    /// At the first event of the cell's present generation that has this time or a later one.
    Since(SwarmTime),
}

impl EventPosition {
    /// Returns the cursor of a reader that has read from this position at `version`.
    pub fn get_cursor_at(self, version: Version) -> FencingToken {
        match self {
            Self::After(token) => token.max(FencingToken::at_end_of(version)),
            Self::Now | Self::Since(_) => FencingToken::at_end_of(version),
        }
    }
}

/// When a read returns [`EventBatch::current_values`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CurrentValues {
    Never,
    AfterGap,
    Always,
}

/// A retained event that has expired, or that a one-shot command or a deletion has replaced. It still
/// cancels the earlier one-shot commands of its topic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedValue {
    pub name: String,
    pub token: FencingToken,
}

/// The last event of one name that a deletion of its cell has dropped. This format is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedEvent {
    pub name: String,
    pub token: FencingToken,
    pub swarm_time: SwarmTime,
}

/// The next part of one cell's stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventBatch {
    pub cell: CellName,
    /// In token order. An event that had expired when it was read is omitted, or is replaced with
    /// its fallback if that is current.
    pub events: Vec<Event>,
    /// The current value of each name at `cursor`, in token order.
    pub current_values: Option<Vec<Event>>,
    /// The last retained event of each name that has no current value. Without `current_values`,
    /// those that the reader has passed, or that are in `events`, may be omitted.
    pub ended_values: Vec<EndedValue>,
    /// The one-shot commands that `events` omits because they had expired, without their payloads.
    /// A reader with [`CurrentValues::Never`] gets no `ended_values`, so it also gets the expired values.
    pub expired_commands: Vec<Event>,
    /// The highest token of an ended value that the cell has evicted. Any one-shot command with a
    /// lower token may have been cancelled. Only a read of the cell sets it.
    pub cancellation_watermark: FencingToken,
    /// Set if the reader has missed events that are no longer stored. None of them has a higher
    /// token. Members of `events` may have lower ones, because each name has its own share of storage.
    pub gap: Option<FencingToken>,
    /// Unless empty, has the last event of each name in `gap`, which only deletions have caused.
    pub deleted_events: Vec<DeletedEvent>,
    /// With `current_values`: the last one-shot command of each name in the batch, and the last one
    /// before it or dropped, without payloads. An empty name stands for dropped commands of any name.
    pub last_commands: Vec<Event>,
    /// A reader that has all events up to this version misses none before the batch, except in `gap`.
    pub base_version: Version,
    /// The token after which the stream continues.
    pub cursor: FencingToken,
}

impl EventBatch {
    /// Returns the heap memory of its events and ended values.
    pub fn estimate_memory_bytes(&self) -> usize {
        let events = self.events.iter().chain(self.current_values.iter().flatten());
        let events = events.chain(&self.expired_commands).chain(&self.last_commands);
        let ended_bytes =
            self.ended_values.iter().map(|value| size_of_val(value) + value.name.len());
        events.map(Event::estimate_memory_bytes).chain(ended_bytes).sum()
    }

    /// Returns a batch without events.
    pub fn new(cell: CellName, cursor: FencingToken) -> Self {
        Self {
            cell,
            events: Vec::new(),
            current_values: None,
            ended_values: Vec::new(),
            expired_commands: Vec::new(),
            cancellation_watermark: FencingToken::default(),
            gap: None,
            deleted_events: Vec::new(),
            last_commands: Vec::new(),
            base_version: 0,
            cursor,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocatedBatch {
    pub batch: EventBatch,
    pub replicas: ReplicaSet,
    /// The host's [`Event::get_age`] of each event of `batch`.
    pub event_ages: Vec<Option<EventAge>>,
}
