//! What a cell knows of one sender: its latest replies, the [blocks](super::reply_blocks) of earlier
//! ones, ranges of still older applied sequences, and a floor.

use bytes::Bytes;
use cellswarm_types::codec::{DecodeError, decode, decode_next, encode_into, serialize_bytes};
use cellswarm_types::{CellError, ErrorCode, MessageId, Version};
use serde::{Deserialize, Deserializer, Serialize};
use smallvec::SmallVec;

use super::Answer;
use super::reply_blocks::BlockList;

/// What one sender's entry may hold.
pub(super) struct EntryLimits {
    range_count: usize,
    pub reply_count: usize,
    /// Does not apply to the latest reply.
    pub reply_bytes: usize,
}

pub(super) const DEFAULT_LIMITS: EntryLimits =
    EntryLimits { range_count: 256, reply_count: 32, reply_bytes: 2 << 10 };
/// A sender with a retry window releases its replies itself, so it may keep more of them.
pub(super) const WINDOWED_LIMITS: EntryLimits =
    EntryLimits { range_count: 4096, reply_count: 2048, reply_bytes: 48 << 10 };
pub(super) const LATEST_REPLY_LIMITS: EntryLimits =
    EntryLimits { range_count: 64, reply_count: 1, reply_bytes: 0 };
pub(super) const COMPACT_LIMITS: EntryLimits =
    EntryLimits { range_count: 1, reply_count: 0, reply_bytes: 0 };

/// A reply counts as recent until the end of the period after its own: for one to two periods.
pub(super) const RECENT_PERIOD_S: u64 = 10;
/// The recent replies that a sender without a retry window keeps beyond [`DEFAULT_LIMITS`].
pub(super) const RECENT_LIMITS: EntryLimits =
    EntryLimits { reply_count: 100, reply_bytes: 16 << 10, ..DEFAULT_LIMITS };

pub(super) type PayloadHash = [u8; 4];

#[derive(Serialize, Deserialize)]
pub(super) struct StoredReply {
    pub sequence: u64,
    pub version: Version,
    pub payload_hash: PayloadHash,
    /// If set, `body` is the error message.
    pub error_code: Option<ErrorCode>,
    #[serde(serialize_with = "serialize_bytes", deserialize_with = "deserialize_body")]
    pub body: Body,
}

type Body = SmallVec<[u8; 32]>;

fn deserialize_body<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Body, D::Error> {
    <&[u8]>::deserialize(deserializer).map(Body::from_slice)
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct SenderEntry {
    pub is_short_lived: bool,
    /// Messages with a lower `since` or `issued_at_s` may belong to an evicted entry of this sender.
    pub horizon: Version,
    /// Inclusive, ascending ranges of the applied sequences whose replies are gone.
    applied: Vec<(u64, u64)>,
    /// Nothing is known about the sequences at or below this one.
    pub floor: Option<u64>,
    pub last_version: Version,
    /// In order of application.
    pub replies: SmallVec<[StoredReply; 2]>,
    /// Encoded after the other fields. Disk formats 1 and 2 lack it.
    #[serde(skip)]
    pub activity: Activity,
    /// Encoded last, unless it is empty. Disk formats 1 to 3 lack it.
    #[serde(skip)]
    pub blocks: BlockList,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Activity {
    /// The number of messages in the period of `time_s`, and in the period before it.
    message_counts: [u16; 2],
    /// The swarm time of the latest message.
    pub time_s: u64,
}

impl Activity {
    pub fn new(time_s: u64) -> Self {
        Self { time_s, ..Self::default() }
    }

    fn advance_time(self, time_s: u64) -> Self {
        let time_s = time_s.max(self.time_s);
        match time_s / RECENT_PERIOD_S - self.time_s / RECENT_PERIOD_S {
            0 => Self { time_s, ..self },
            1 => Self { time_s, message_counts: [0, self.message_counts[0]] },
            _ => Self::new(time_s),
        }
    }

    fn count_recent_messages(self) -> usize {
        self.message_counts.into_iter().map(usize::from).sum()
    }
}

impl SenderEntry {
    pub fn decode(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut entry: Self = decode_next(&mut bytes)?;
        if !bytes.is_empty() {
            entry.activity = decode_next(&mut bytes)?;
        }
        if !bytes.is_empty() {
            entry.blocks = decode(bytes)?;
        }
        Ok(entry)
    }

    pub fn decode_stored(bytes: &[u8]) -> Self {
        Self::decode(bytes).expect("stored entries are written or validated by this crate")
    }

    pub fn encode(&self) -> Bytes {
        // The capacity fits short replies, so most entries need one allocation.
        let mut bytes = Vec::with_capacity(64 + 24 * self.replies.len());
        encode_into(&(self, self.activity), &mut bytes);
        if self.blocks.count > 0 {
            encode_into(&self.blocks, &mut bytes);
        }
        bytes.into()
    }

    /// True if the message `sequence` can no longer take effect. It ignores the blocks.
    pub fn is_settled(&self, sequence: u64) -> bool {
        self.floor.is_some_and(|floor| sequence <= floor)
            || self.is_in_applied_range(sequence)
            || self.find_reply(sequence).is_some()
    }

    pub fn list_recent_replies(&self, now_s: u64) -> &[StoredReply] {
        let recent_count = self.activity.advance_time(now_s).count_recent_messages();
        &self.replies[self.replies.len().saturating_sub(recent_count)..]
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
            .fold(self.blocks.highest_sequence, u64::max)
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
        now_s: u64,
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
        self.activity = self.activity.advance_time(now_s.max(id.kind.issued_at_s().unwrap_or(0)));
        // The limit keeps the count of a sender with few replies constant, and so out of the delta.
        let max_count = u16::try_from(self.replies.len()).unwrap_or(u16::MAX);
        let message_count = &mut self.activity.message_counts[0];
        *message_count += u16::from(*message_count < max_count);
        if id.retry_window.is_some() {
            self.shrink(&WINDOWED_LIMITS, 0);
        } else {
            let recent_count = self.activity.count_recent_messages();
            self.shrink(
                &DEFAULT_LIMITS,
                recent_count.min(self.count_replies_within(&RECENT_LIMITS)),
            );
        }
        self.last_version = version;
        self.is_short_lived &= id.since.is_some();
    }

    pub fn add_applied_sequences(&mut self, sequences: impl Iterator<Item = u64>) {
        for sequence in sequences.filter(|&sequence| Some(sequence) > self.floor) {
            insert_sequence(&mut self.applied, sequence);
        }
    }

    /// Returns the number of latest replies that fit into `limits`.
    fn count_replies_within(&self, limits: &EntryLimits) -> usize {
        let mut older_bytes = 0;
        let latest = self.replies.iter().rev().take(limits.reply_count).enumerate();
        latest
            .take_while(|&(age, reply)| {
                older_bytes += if age == 0 { 0 } else { reply.body.len() };
                older_bytes <= limits.reply_bytes
            })
            .count()
    }

    /// Turns the oldest replies into ranges, and the lowest ranges into the floor.
    pub fn shrink(&mut self, limits: &EntryLimits, min_reply_count: usize) {
        let retained_count = self.count_replies_within(limits).max(min_reply_count);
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
    /// Returns the length of the encoding.
    pub fn count_bytes(&self) -> usize {
        let numbers = [self.sequence, self.version, self.body.len() as u64];
        let varint_bytes: u32 =
            numbers.into_iter().map(|number| (number | 1).ilog2() / 7 + 1).sum();
        let error_bytes = 1 + usize::from(self.error_code.is_some());
        varint_bytes as usize + self.payload_hash.len() + error_bytes + self.body.len()
    }

    pub fn to_answer(&self) -> Answer {
        let result = match self.error_code {
            None => Ok(Bytes::copy_from_slice(&self.body)),
            Some(code) => Err(code.with_message(String::from_utf8_lossy(&self.body))),
        };
        Answer { version: self.version, is_duplicate: true, result }
    }
}
