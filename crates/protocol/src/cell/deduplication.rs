//! Makes a retried message take effect once. [`Section::Senders`] has one entry per sender.
//!
//! # Invariants
//!
//! A message is never applied twice and never silently dropped, and the section's size is bounded.
//! So whatever is forgotten about a sequence turns into an explicit error for its retries.

use std::cmp::Reverse;

use bytes::Bytes;
use cellswarm_types::codec::encode;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellError, ErrorCode, MessageId, Section, SequenceDetails, Version};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Answer, MetadataKey, Transaction, decode_entry};

const MAX_PLAIN_SENDERS: usize = 16_384;
const MAX_EVICTABLE_SENDERS: usize = 1024;
/// Compaction removes a quarter at once, so its cost is amortized.
const RETAINED_EVICTABLE_SENDERS: usize = MAX_EVICTABLE_SENDERS * 3 / 4;
/// Compaction keeps the most recent senders' entries unchanged within this budget,
const WHOLE_ENTRY_BUDGET_BYTES: usize = 96 << 10;
/// and the latest reply of the next most recent senders within this one.
const LATEST_REPLY_BUDGET_BYTES: usize = 128 << 10;
const COMPACTION_THRESHOLD_BYTES: usize = 288 << 10;
/// The upper bound of the size of an entry that has no replies and one range.
const MAX_COMPACT_ENTRY_BYTES: usize = 64;

/// What one sender's entry may hold.
struct EntryLimits {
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
const LATEST_REPLY_LIMITS: EntryLimits =
    EntryLimits { range_count: 64, reply_count: 1, reply_bytes: 0 };
const COMPACT_LIMITS: EntryLimits = EntryLimits { range_count: 1, reply_count: 0, reply_bytes: 0 };

pub(super) type PayloadHash = [u8; 4];

#[derive(Serialize, Deserialize)]
struct StoredReply<'a> {
    sequence: u64,
    version: Version,
    payload_hash: PayloadHash,
    /// If set, `body` is the error message.
    error_code: Option<ErrorCode>,
    #[serde(serialize_with = "cellswarm_types::codec::serialize_bytes")]
    body: &'a [u8],
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct SenderEntry<'a> {
    is_evictable: bool,
    /// Messages with a lower `since` may belong to an evicted entry of the same sender.
    horizon: Version,
    /// Inclusive, ascending ranges of the applied sequences whose replies are gone.
    applied: Vec<(u64, u64)>,
    /// Nothing is known about the sequences at or below this one.
    floor: Option<u64>,
    last_version: Version,
    /// In order of application.
    #[serde(borrow)]
    replies: SmallVec<[StoredReply<'a>; 2]>,
}

impl SenderEntry<'_> {
    fn find_reply(&self, sequence: u64) -> Option<&StoredReply<'_>> {
        self.replies.iter().find(|reply| reply.sequence == sequence)
    }

    fn is_in_applied_range(&self, sequence: u64) -> bool {
        let index = self.applied.partition_point(|&(_, end)| end < sequence);
        self.applied.get(index).is_some_and(|&(start, _)| start <= sequence)
    }

    fn get_highest_sequence(&self) -> u64 {
        let sequences = self.replies.iter().map(|reply| reply.sequence);
        sequences
            .chain(self.applied.last().map(|range| range.1))
            .chain(self.floor)
            .max()
            .unwrap_or(0)
    }

    fn raise_floor(&mut self, floor: Option<u64>) {
        self.floor = self.floor.max(floor);
        self.applied.retain(|&(_, end)| Some(end) > floor);
        self.replies.retain(|reply| Some(reply.sequence) > floor);
    }

    /// Turns the oldest replies into ranges, and the lowest ranges into the floor.
    fn shrink(&mut self, limits: &EntryLimits) {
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

impl StoredReply<'_> {
    fn to_answer(&self) -> Answer {
        let result = match self.error_code {
            None => Ok(Bytes::copy_from_slice(self.body)),
            Some(code) => Err(code.with_message(String::from_utf8_lossy(self.body))),
        };
        Answer { version: self.version, is_duplicate: true, result }
    }
}

impl Transaction<'_> {
    fn get_sender_bytes(&self, id: &MessageId) -> Option<&[u8]> {
        self.value[Section::Senders].get(&id.sender.0.to_le_bytes())
    }

    /// True if the message `sequence` of the sender of `id` can no longer take effect.
    pub(super) fn is_sequence_settled(&self, id: &MessageId, sequence: u64) -> bool {
        self.get_sender_bytes(id).is_some_and(|bytes| {
            let entry: SenderEntry = decode_entry(bytes);
            Some(sequence) <= entry.floor
                || entry.is_in_applied_range(sequence)
                || entry.find_reply(sequence).is_some()
        })
    }

    /// Returns the answer for a message that must not run, or `None` for a new message.
    pub(super) fn check_message(
        &self,
        id: &MessageId,
        payload_hash: PayloadHash,
    ) -> Option<Answer> {
        if is_mutation_active("skip_deduplication") {
            return None;
        }
        let entry = match self.get_sender_bytes(id) {
            Some(bytes) => decode_entry(bytes),
            None if id.since.is_none() && self.count_plain_senders() >= MAX_PLAIN_SENDERS => {
                return Some(self.create_answer(Err(ErrorCode::TooManySenders.with_message(
                    format!(
                        "cell {} already has {MAX_PLAIN_SENDERS} permanent senders; reuse a sender \
                     name, or mark this sender as short-lived with Cell-Since",
                        self.name
                    ),
                ))));
            }
            None => self.create_sender_entry(id),
        };
        let (code, reason) = match entry.find_reply(id.sequence) {
            Some(reply) if reply.payload_hash == payload_hash => return Some(reply.to_answer()),
            Some(_) => (
                ErrorCode::SequenceReused,
                "was used for another method or payload; use a new sequence",
            ),
            None if entry.is_in_applied_range(id.sequence) => (
                ErrorCode::AlreadyApplied,
                "was handled earlier, and its reply or handler error is no longer stored",
            ),
            None if Some(id.sequence) <= entry.floor => (
                ErrorCode::SequenceExpired,
                "is older than the sender's window; an earlier attempt may have taken effect",
            ),
            None if id
                .since
                .is_some_and(|since| !(entry.horizon..=self.base_version).contains(&since)) =>
            {
                (
                    ErrorCode::SequenceExpired,
                    "has a Cell-Since that is not a recent version of the cell; an earlier attempt may have taken effect",
                )
            }
            None => return None,
        };
        let details = SequenceDetails {
            highest_sequence: entry.get_highest_sequence(),
            version: self.base_version,
        };
        let error =
            code.with_message(format!("sequence {} for cell {} {reason}", id.sequence, self.name));
        Some(self.create_answer(Err(CellError { sequence: Some(details), ..error })))
    }

    /// Stores the outcome of a message for which `check_message` returned `None`.
    pub(super) fn record_message(
        &mut self,
        id: &MessageId,
        payload_hash: PayloadHash,
        result: &Result<Bytes, CellError>,
    ) {
        let stored_entry = self.get_sender_bytes(id).map(decode_entry::<SenderEntry>);
        let was_evictable = stored_entry.as_ref().is_some_and(|entry| entry.is_evictable);
        let mut entry = stored_entry.unwrap_or_else(|| self.create_sender_entry(id));
        let (error_code, body) = match result {
            Ok(body) => (None, &body[..]),
            Err(error) => (Some(error.code), error.message.as_bytes()),
        };
        if let Some(window) = id.retry_window {
            entry.raise_floor(id.sequence.saturating_sub(window).checked_sub(1));
        }
        let (sequence, version) = (id.sequence, self.new_version);
        entry.replies.push(StoredReply { sequence, version, payload_hash, error_code, body });
        entry.shrink(if id.retry_window.is_some() { &WINDOWED_LIMITS } else { &DEFAULT_LIMITS });
        entry.last_version = version;
        entry.is_evictable &= id.since.is_some();
        let (is_evictable, encoded_entry) = (entry.is_evictable, encode(&entry));
        drop(entry);
        self.set(Section::Senders, &id.sender.0.to_le_bytes(), Some(encoded_entry.into()));

        let mut has_too_many_senders = false;
        if is_evictable != was_evictable {
            let count: usize = self.get_metadata(MetadataKey::EvictableSenderCount);
            let count = if was_evictable { count.saturating_sub(1) } else { count + 1 };
            self.set_metadata(MetadataKey::EvictableSenderCount, count);
            has_too_many_senders = count > MAX_EVICTABLE_SENDERS;
        }
        let senders = &self.value[Section::Senders];
        if has_too_many_senders
            || senders.byte_count()
                > COMPACTION_THRESHOLD_BYTES + MAX_COMPACT_ENTRY_BYTES * senders.len()
        {
            self.compact_senders();
        }
    }

    fn create_sender_entry<'entry>(&self, id: &MessageId) -> SenderEntry<'entry> {
        let horizon = self.get_metadata(MetadataKey::EvictedThrough);
        SenderEntry { is_evictable: id.since.is_some(), horizon, ..SenderEntry::default() }
    }

    fn count_plain_senders(&self) -> usize {
        self.value[Section::Senders]
            .len()
            .saturating_sub(self.get_metadata(MetadataKey::EvictableSenderCount))
    }

    /// Evicts or shrinks the entries of the least recent senders.
    fn compact_senders(&mut self) {
        let senders = self.value[Section::Senders].clone();
        let mut entries: Vec<(&[u8], usize, SenderEntry)> =
            senders.iter().map(|(key, bytes)| (key, bytes.len(), decode_entry(bytes))).collect();
        entries.sort_by_key(|(_, _, entry)| Reverse(entry.last_version));
        let mut evicted_through: Version = self.get_metadata(MetadataKey::EvictedThrough);
        let (mut evictable_count, mut whole_bytes, mut reply_bytes) = (0, 0, 0);
        for (key, entry_bytes, mut entry) in entries {
            if entry.is_evictable && evictable_count == RETAINED_EVICTABLE_SENDERS {
                evicted_through = evicted_through.max(entry.last_version);
                self.set(Section::Senders, key, None);
                continue;
            }
            evictable_count += usize::from(entry.is_evictable);
            if whole_bytes + entry_bytes <= WHOLE_ENTRY_BUDGET_BYTES {
                whole_bytes += entry_bytes;
                continue;
            }
            entry.shrink(&LATEST_REPLY_LIMITS);
            reply_bytes += entry.replies.last().map_or(0, |reply| reply.body.len())
                + size_of_val(&entry.applied[..]);
            // The newest reply has not left yet, so a retransmission may need it.
            if reply_bytes > LATEST_REPLY_BUDGET_BYTES && entry.last_version != self.new_version {
                entry.shrink(&COMPACT_LIMITS);
            }
            self.put_encoded(Section::Senders, key, &entry);
        }
        self.set_metadata(MetadataKey::EvictableSenderCount, evictable_count);
        self.set_metadata(MetadataKey::EvictedThrough, evicted_through);
    }
}
