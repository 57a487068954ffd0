//! What a cell knows of one sender: its latest replies, the [blocks](super::reply_blocks) of earlier
//! ones, ranges of still older applied sequences, and a low watermark.

use bytes::Bytes;
use cellswarm_types::codec::{DecodeError, decode, decode_next, encode_into};
use cellswarm_types::{CellError, MessageId, Version};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::reply_blocks::BlockList;
use super::reply_list::{PayloadHash, ReplyList, StoredReply};

/// Most senders have one, and a separate allocation would be a cache miss for each message.
type Ranges = SmallVec<[(u64, u64); 2]>;

/// What one sender's entry may hold.
pub(super) struct EntryLimits {
    range_count: usize,
    pub reply_count: usize,
    /// Does not apply to the latest reply.
    pub reply_bytes: usize,
}

impl EntryLimits {
    pub fn add_ranges(&self, count: usize) -> Self {
        Self { range_count: self.range_count + count, ..*self }
    }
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

/// The fields are encoded in this order.
#[derive(Default)]
pub(super) struct SenderEntry {
    pub is_short_lived: bool,
    /// Messages with a lower `since` or `issued_at_s` may belong to an evicted entry of this sender.
    pub eviction_watermark: Version,
    /// Inclusive, ascending ranges of the applied sequences whose replies are gone.
    applied: Ranges,
    /// Nothing is known about the sequences at or below this one.
    pub low_watermark: Option<u64>,
    pub last_version: Version,
    pub replies: ReplyList,
    /// Disk formats 1 and 2 lack it.
    pub activity: Activity,
    /// Omitted if it is empty. Disk formats 1 to 3 lack it.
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
        let (is_short_lived, eviction_watermark, applied, low_watermark, last_version) =
            decode_next(&mut bytes)?;
        let replies = ReplyList::decode_next(&mut bytes)?;
        let mut entry = Self {
            is_short_lived,
            eviction_watermark,
            applied,
            low_watermark,
            last_version,
            replies,
            ..Self::default()
        };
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

    /// True if the encoded entry has blocks, or more than one reply. Allocates nothing.
    pub fn has_several_replies(mut bytes: &[u8]) -> bool {
        let mut read_entry = || -> Result<bool, DecodeError> {
            let (_, _, range_count): (bool, Version, usize) = decode_next(&mut bytes)?;
            (0..range_count).try_for_each(|_| decode_next::<(u64, u64)>(&mut bytes).map(drop))?;
            let (_, _, reply_count): (Option<u64>, Version, usize) = decode_next(&mut bytes)?;
            if reply_count != 1 {
                return Ok(reply_count > 1);
            }
            StoredReply::decode_next(&mut bytes)?;
            decode_next::<Activity>(&mut bytes)?;
            Ok(!bytes.is_empty())
        };
        read_entry().unwrap_or(false)
    }

    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(64 + self.replies.count_encoded_bytes());
        encode_into(
            &(
                self.is_short_lived,
                self.eviction_watermark,
                &self.applied,
                self.low_watermark,
                self.last_version,
            ),
            &mut bytes,
        );
        self.replies.encode_into(&mut bytes);
        encode_into(&self.activity, &mut bytes);
        if self.blocks.count > 0 {
            encode_into(&self.blocks, &mut bytes);
        }
        bytes.into()
    }

    /// True if the message `sequence` can no longer take effect. It ignores the blocks.
    pub fn is_settled(&self, sequence: u64) -> bool {
        self.low_watermark.is_some_and(|low_watermark| sequence <= low_watermark)
            || self.is_in_applied_range(sequence)
            || self.replies.contains_sequence(sequence)
    }

    pub fn list_recent_replies(&self, now_s: u64) -> impl Iterator<Item = StoredReply<'_>> {
        let recent_count = self.activity.advance_time(now_s).count_recent_messages();
        self.replies.iter().skip(self.replies.len().saturating_sub(recent_count))
    }

    pub fn is_in_applied_range(&self, sequence: u64) -> bool {
        let index = self.applied.partition_point(|&(_, end)| end < sequence);
        self.applied.get(index).is_some_and(|&(start, _)| start <= sequence)
    }

    pub fn get_highest_sequence(&self) -> u64 {
        self.replies
            .get_highest_sequence()
            .into_iter()
            .chain(self.applied.last().map(|range| range.1))
            .chain(self.low_watermark)
            .fold(self.blocks.highest_sequence, u64::max)
    }

    /// Returns the length of the latest reply and of the ranges within [`LATEST_REPLY_LIMITS`].
    pub fn count_latest_bytes(&self) -> usize {
        self.replies.iter().last().map_or(0, |reply| reply.body.len())
            + self.applied.len().min(LATEST_REPLY_LIMITS.range_count) * size_of::<(u64, u64)>()
    }

    /// Adds the outcome of message `id`, which created `version`.
    pub fn add_reply(
        &mut self,
        id: &MessageId,
        version: Version,
        time_s: u64,
        payload_hash: PayloadHash,
        result: &Result<Bytes, CellError>,
    ) {
        let (error_code, body) = match result {
            Ok(body) => (None, &body[..]),
            Err(error) => (Some(error.code), error.message.as_bytes()),
        };
        self.raise_low_watermark(id.sequence, id.retry_window);
        let sequence = id.sequence;
        self.replies.push_reply(StoredReply { sequence, version, payload_hash, error_code, body });
        self.activity = self.activity.advance_time(time_s);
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
    }

    /// Like [`Self::add_reply`], for a message whose outcome is stored elsewhere.
    pub fn add_sequence(
        &mut self,
        sequence: u64,
        retry_window: Option<u64>,
        version: Version,
        time_s: u64,
    ) {
        self.raise_low_watermark(sequence, retry_window);
        insert_sequence(&mut self.applied, sequence);
        self.limit_ranges(if retry_window.is_some() { &WINDOWED_LIMITS } else { &DEFAULT_LIMITS });
        (self.activity, self.last_version) = (self.activity.advance_time(time_s), version);
    }

    fn raise_low_watermark(&mut self, sequence: u64, retry_window: Option<u64>) {
        let low_watermark =
            retry_window.and_then(|window| sequence.saturating_sub(window).checked_sub(1));
        if let Some(low_watermark) = low_watermark.filter(|_| low_watermark > self.low_watermark) {
            self.low_watermark = Some(low_watermark);
            self.applied.retain(|&mut (_, end)| end > low_watermark);
            self.replies.remove_sequences_through(low_watermark);
        }
    }

    pub fn add_applied_sequences(&mut self, sequences: impl Iterator<Item = u64>) {
        for sequence in sequences.filter(|&sequence| Some(sequence) > self.low_watermark) {
            insert_sequence(&mut self.applied, sequence);
        }
    }

    /// Returns the number of latest replies that fit into `limits`.
    fn count_replies_within(&self, limits: &EntryLimits) -> usize {
        let (count, mut body_bytes) = (self.replies.len(), self.replies.count_body_bytes());
        let mut excess_count = 0;
        if body_bytes > limits.reply_bytes {
            let list_lengths = || self.replies.iter().map(|reply| reply.body.len());
            let max_bytes = limits.reply_bytes + list_lengths().last().unwrap_or(0);
            for length in list_lengths() {
                excess_count += usize::from(body_bytes > max_bytes);
                body_bytes -= length;
            }
        }
        limits.reply_count.min(count - excess_count)
    }

    /// Turns the oldest replies into ranges, and the lowest ranges into the low watermark.
    pub fn shrink(&mut self, limits: &EntryLimits, min_reply_count: usize) {
        let retained_count = self.count_replies_within(limits).max(min_reply_count);
        self.drop_oldest_replies(self.replies.len() - retained_count);
        self.limit_ranges(limits);
    }

    pub fn drop_replies_before(&mut self, version: Version) {
        let older_replies = self.replies.iter().take_while(|reply| reply.version < version);
        self.drop_oldest_replies(older_replies.count());
    }

    fn drop_oldest_replies(&mut self, dropped_count: usize) {
        if dropped_count > 0 {
            for reply in self.replies.iter().take(dropped_count) {
                insert_sequence(&mut self.applied, reply.sequence);
            }
            self.replies.retain_replies(|index, _| index >= dropped_count);
        }
    }

    fn limit_ranges(&mut self, limits: &EntryLimits) {
        let excess_count = self.applied.len().saturating_sub(limits.range_count);
        self.low_watermark = self
            .low_watermark
            .max(self.applied.drain(..excess_count).next_back().map(|range| range.1));
    }
}

fn insert_sequence(ranges: &mut Ranges, sequence: u64) {
    let index = ranges.partition_point(|&(_, end)| end < sequence);
    if ranges.get(index).is_some_and(|&(start, _)| start <= sequence) {
        return;
    }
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
