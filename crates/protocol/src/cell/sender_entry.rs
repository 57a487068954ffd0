//! What a cell knows of one sender: recent replies, ranges of older applied sequences, and a floor.

use bytes::Bytes;
use cellswarm_types::codec::serialize_bytes;
use cellswarm_types::{CellError, ErrorCode, MessageId, Version};
use serde::{Deserialize, Deserializer, Serialize};
use smallvec::SmallVec;

use super::Answer;

/// What one sender's entry may hold.
pub(super) struct EntryLimits {
    range_count: usize,
    reply_count: usize,
    /// Does not apply to the latest reply.
    reply_bytes: usize,
}

const DEFAULT_LIMITS: EntryLimits =
    EntryLimits { range_count: 256, reply_count: 32, reply_bytes: 2 << 10 };
/// A sender with a retry window releases its replies itself, so it may keep more of them.
const WINDOWED_LIMITS: EntryLimits =
    EntryLimits { range_count: 4096, reply_count: 2048, reply_bytes: 48 << 10 };
pub(super) const LATEST_REPLY_LIMITS: EntryLimits =
    EntryLimits { range_count: 64, reply_count: 1, reply_bytes: 0 };
pub(super) const COMPACT_LIMITS: EntryLimits =
    EntryLimits { range_count: 1, reply_count: 0, reply_bytes: 0 };

pub(super) type PayloadHash = [u8; 4];

#[derive(Serialize, Deserialize)]
pub(super) struct StoredReply {
    sequence: u64,
    version: Version,
    pub payload_hash: PayloadHash,
    /// If set, `body` is the error message.
    error_code: Option<ErrorCode>,
    #[serde(serialize_with = "serialize_bytes", deserialize_with = "deserialize_body")]
    body: Body,
}

type Body = SmallVec<[u8; 32]>;

fn deserialize_body<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Body, D::Error> {
    <&[u8]>::deserialize(deserializer).map(Body::from_slice)
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct SenderEntry {
    pub is_evictable: bool,
    /// Messages with a lower `since` may belong to an evicted entry of the same sender.
    pub horizon: Version,
    /// Inclusive, ascending ranges of the applied sequences whose replies are gone.
    applied: Vec<(u64, u64)>,
    /// Nothing is known about the sequences at or below this one.
    pub floor: Option<u64>,
    pub last_version: Version,
    /// In order of application.
    replies: SmallVec<[StoredReply; 2]>,
}

impl SenderEntry {
    pub fn new(is_evictable: bool, horizon: Version) -> Self {
        Self { is_evictable, horizon, ..Self::default() }
    }

    pub fn find_reply(&self, sequence: u64) -> Option<&StoredReply> {
        self.replies.iter().find(|reply| reply.sequence == sequence)
    }

    pub fn is_in_applied_range(&self, sequence: u64) -> bool {
        let index = self.applied.partition_point(|&(_, end)| end < sequence);
        self.applied.get(index).is_some_and(|&(start, _)| start <= sequence)
    }

    pub fn get_highest_sequence(&self) -> u64 {
        let sequences = self.replies.iter().map(|reply| reply.sequence);
        sequences
            .chain(self.applied.last().map(|range| range.1))
            .chain(self.floor)
            .max()
            .unwrap_or(0)
    }

    /// Returns the length of the latest reply and of the ranges.
    pub fn count_latest_bytes(&self) -> usize {
        self.replies.last().map_or(0, |reply| reply.body.len()) + size_of_val(&self.applied[..])
    }

    /// Adds the outcome of message `id`, which created `version`.
    pub fn add_reply(
        &mut self,
        id: &MessageId,
        version: Version,
        payload_hash: PayloadHash,
        result: &Result<Bytes, CellError>,
    ) {
        let (error_code, body) = match result {
            Ok(body) => (None, Body::from_slice(body)),
            Err(error) => (Some(error.code), Body::from_slice(error.message.as_bytes())),
        };
        let floor =
            id.retry_window.and_then(|window| id.sequence.saturating_sub(window).checked_sub(1));
        if floor > self.floor {
            self.floor = floor;
            self.applied.retain(|&(_, end)| Some(end) > floor);
            self.replies.retain(|reply| Some(reply.sequence) > floor);
        }
        let sequence = id.sequence;
        self.replies.push(StoredReply { sequence, version, payload_hash, error_code, body });
        self.shrink(if id.retry_window.is_some() { &WINDOWED_LIMITS } else { &DEFAULT_LIMITS });
        self.last_version = version;
        self.is_evictable &= id.since.is_some();
    }

    /// Turns the oldest replies into ranges, and the lowest ranges into the floor.
    pub fn shrink(&mut self, limits: &EntryLimits) {
        let mut older_bytes = 0;
        let retained = self.replies.iter().rev().take(limits.reply_count).enumerate();
        let retained_count = retained
            .take_while(|&(age, reply)| {
                older_bytes += if age == 0 { 0 } else { reply.body.len() };
                older_bytes <= limits.reply_bytes
            })
            .count();
        for reply in self.replies.drain(..self.replies.len() - retained_count) {
            insert_sequence(&mut self.applied, reply.sequence);
        }
        let excess_count = self.applied.len().saturating_sub(limits.range_count);
        self.floor =
            self.floor.max(self.applied.drain(..excess_count).next_back().map(|range| range.1));
    }
}

/// Adds `sequence`, which no range contains, to `ranges`.
fn insert_sequence(ranges: &mut Vec<(u64, u64)>, sequence: u64) {
    let index = ranges.partition_point(|&(_, end)| end < sequence);
    let joins_previous = index > 0 && ranges[index - 1].1 + 1 == sequence;
    let joins_next =
        ranges.get(index).is_some_and(|&(start, _)| start.checked_sub(1) == Some(sequence));
    match (joins_previous, joins_next) {
        (true, true) => ranges[index - 1].1 = ranges.remove(index).1,
        (true, false) => ranges[index - 1].1 = sequence,
        (false, true) => ranges[index].0 = sequence,
        (false, false) => ranges.insert(index, (sequence, sequence)),
    }
}

impl StoredReply {
    pub fn to_answer(&self) -> Answer {
        let result = match self.error_code {
            None => Ok(Bytes::copy_from_slice(&self.body)),
            Some(code) => Err(code.with_message(String::from_utf8_lossy(&self.body))),
        };
        Answer { version: self.version, is_duplicate: true, result }
    }
}
