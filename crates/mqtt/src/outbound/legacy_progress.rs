//! The delivery progress in a session record of disk format 5 or earlier.
//!
//! Those entries are never written again. They tell which commands an earlier release has finished or
//! started, until no cell delivers such old commands any more.

use std::collections::BTreeMap;
use std::num::NonZeroU16;

use bytes::Bytes;
use cellswarm_delivery::{LegacyProgress, StartTime, hash_topic};
use cellswarm_types::{
    CellError, CellId, CellName, DeliveryStage, Event, EventPosition, FencingToken, Format3Event,
    SwarmTime,
};
use rmqtt_codec::types::QoS;
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::session_store::{EntryKey, decode_value};

/// The commands of one cell that one feed had passed.
#[derive(Deserialize)]
struct Cursor {
    last: FencingToken,
    _time: SwarmTime,
    /// Limits the cursor to the event name, or to the topic, with this hash.
    scope: Option<CellId>,
    first: FencingToken,
}

pub struct LegacyRecord {
    /// When this release first saw the record.
    migration_time: SwarmTime,
    /// By hash of a feed's cell or pattern: up to there, its commands are finished or in `deliveries`.
    positions: BTreeMap<CellId, EventPosition>,
    /// The same for the commands that a pattern had read beyond its position.
    cursors: BTreeMap<(CellId, u64), Cursor>,
    /// A pattern may have sent any command up to this time.
    overflow_time: Option<SwarmTime>,
    /// By cell, token and hash of the topic.
    deliveries: BTreeMap<(CellId, FencingToken, u64), (DeliveryStage, NonZeroU16)>,
}

impl EntryKey {
    /// True for the entries that [`LegacyRecord`] reads.
    pub fn is_legacy_progress(&self) -> bool {
        matches!(
            self,
            Self::Position(_) | Self::Cursor(..) | Self::CursorOverflow | Self::Delivery(_)
        )
    }
}

fn follows_position(event: &Event, position: EventPosition) -> bool {
    match position {
        EventPosition::Now => false,
        EventPosition::After(token) => event.token > token,
        EventPosition::Since(time) => event.swarm_time >= time,
    }
}

impl LegacyRecord {
    pub fn decode(
        entries: &[(EntryKey, Bytes)],
        migration_time: SwarmTime,
    ) -> Result<Self, CellError> {
        let (positions, cursors, overflow_time, deliveries) = Default::default();
        let mut record = Self { migration_time, positions, cursors, overflow_time, deliveries };
        for (key, value) in entries {
            match *key {
                EntryKey::Position(id) => {
                    _ = record.positions.insert(CellId(id), decode_value(value)?)
                }
                EntryKey::Cursor(cell, hash) => {
                    // A cursor of disk format 3 covers all earlier commands of the topic in its key.
                    let convert_format_3 = |(last, _time, _): (_, _, Option<CellId>)| Cursor {
                        last,
                        _time,
                        scope: Some(CellId(hash)),
                        first: FencingToken::default(),
                    };
                    let cursor = decode_value(value)
                        .or_else(|_| decode_value(value).map(convert_format_3))?;
                    record.cursors.insert((cell, hash), cursor);
                }
                EntryKey::CursorOverflow => record.overflow_time = Some(decode_value(value)?),
                EntryKey::Delivery(packet_id) => {
                    let (_number, is_published, cell, topic, event, qos): (
                        u64,
                        bool,
                        CellName,
                        String,
                        Format3Event,
                        QoS,
                    ) = decode_value(value)?;
                    let stage = match (is_published, qos) {
                        (false, _) => DeliveryStage::Published,
                        (true, QoS::ExactlyOnce) => DeliveryStage::Released,
                        (true, _) => DeliveryStage::PublishedOnce,
                    };
                    // Disk format 3 also stored values.
                    if let Event { token, is_retained: false, .. } = event.into() {
                        record
                            .deliveries
                            .insert((cell.id(), token, hash_topic(&topic)), (stage, packet_id));
                    }
                }
                _ => {}
            }
        }
        Ok(record)
    }

    /// Returns the progress of `command` on `topic`, under a filter from `start` that reads the feed `source`.
    pub fn find_progress(
        &self,
        (cell, command, topic): (&CellName, &Event, &str),
        start: Option<StartTime>,
        source: Option<CellId>,
    ) -> LegacyProgress {
        let (cell, token, topic_hash) = (cell.id(), command.token, hash_topic(topic));
        let scopes = [(xxh3_64(command.name.as_bytes()) as u32).max(1).into(), topic_hash];
        let mut cursors =
            self.cursors.range((cell, 0)..=(cell, u64::MAX)).map(|(_, cursor)| cursor);
        if let Some(&(stage, packet_id)) = self.deliveries.get(&(cell, token, topic_hash)) {
            return LegacyProgress::Open(stage, packet_id);
        } else if start.is_some_and(|start| start.swarm_time >= self.migration_time) {
            return LegacyProgress::Unsent;
        } else if cursors.any(|cursor| {
            cursor.scope.is_none_or(|scope| scopes.contains(&scope.0))
                && (cursor.first..=cursor.last).contains(&token)
        }) {
            return LegacyProgress::Finished;
        }
        match source.and_then(|source| self.positions.get(&source)) {
            Some(&position) if !follows_position(command, position) => LegacyProgress::Finished,
            Some(_) if Some(command.swarm_time) <= self.overflow_time => LegacyProgress::Unknown,
            None if command.swarm_time < self.migration_time => LegacyProgress::Unknown,
            _ => LegacyProgress::Unsent,
        }
    }

    /// False if the session had read the events of `cell` up to the dropped one in `record`, and finished them.
    pub fn may_miss_command(&self, cell: &CellName, record: &Event) -> bool {
        let range = (cell.id(), FencingToken::default(), 0)..=(cell.id(), record.token, u64::MAX);
        let is_behind = |&position: &EventPosition| follows_position(record, position);
        let mut times =
            self.positions.values().filter(|position| matches!(position, EventPosition::Since(_)));
        self.deliveries.range(range).next().is_some()
            || record.swarm_time >= self.migration_time
            || self.positions.get(&cell.id()).map_or_else(|| times.any(is_behind), is_behind)
    }
}
