//! Makes a retried message take effect once. [`Section::Senders`] has one entry per sender.
//!
//! # Invariants
//!
//! A message is never applied twice and never silently dropped, and the section's size is bounded.
//! So whatever is forgotten about a sequence turns into an explicit error for its retries.

use std::cmp::Reverse;

use bytes::Bytes;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellError, ErrorCode, MessageId, Section, SenderId, SequenceDetails, Version,
};

use super::sender_entry::{COMPACT_LIMITS, LATEST_REPLY_LIMITS, PayloadHash, SenderEntry};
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

/// A longer reply is stored at once, so that compaction keeps the section's size bounded.
const MAX_CACHED_REPLY_BYTES: usize = 1024;

/// The decoded entries of one run of requests. Decoding and encoding for each request would cost
/// time in proportion to its sender's requests in flight, and so turn a backlog into a collapse.
///
/// [`Transaction::store_sender_entries`] must empty it before the value is proposed.
#[derive(Default)]
pub(crate) struct SenderCache(Vec<CachedEntry>);

struct CachedEntry {
    sender: SenderId,
    entry: SenderEntry,
    is_changed: bool,
}

impl SenderCache {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Transaction<'_> {
    /// Returns the cache index of the entry of `sender`, if it has an entry.
    fn load_sender_entry(&mut self, sender: SenderId) -> Option<usize> {
        let entries = &mut self.senders.0;
        entries.iter().rposition(|cached| cached.sender == sender).or_else(|| {
            let entry = decode_entry(self.value[Section::Senders].get(&sender.0.to_le_bytes())?);
            entries.push(CachedEntry { sender, entry, is_changed: false });
            Some(entries.len() - 1)
        })
    }

    /// True if the message `sequence` of the sender of `id` can no longer take effect.
    pub(super) fn is_sequence_settled(&mut self, id: &MessageId, sequence: u64) -> bool {
        self.load_sender_entry(id.sender).is_some_and(|index| {
            let entry = &self.senders.0[index].entry;
            Some(sequence) <= entry.floor
                || entry.is_in_applied_range(sequence)
                || entry.find_reply(sequence).is_some()
        })
    }

    /// Returns the answer for a message that must not run, or `None` for a new message.
    pub(super) fn check_message(
        &mut self,
        id: &MessageId,
        payload_hash: PayloadHash,
    ) -> Option<Answer> {
        if is_mutation_active("skip_deduplication") {
            return None;
        }
        let entry = match self.load_sender_entry(id.sender) {
            Some(index) => &self.senders.0[index].entry,
            None if id.since.is_none() && self.count_plain_senders() >= MAX_PLAIN_SENDERS => {
                return Some(self.create_answer(Err(ErrorCode::TooManySenders.with_message(
                    format!(
                        "cell {} already has {MAX_PLAIN_SENDERS} permanent senders; reuse a sender \
                     name, or mark this sender as short-lived with Cell-Since",
                        self.name
                    ),
                ))));
            }
            None => &self.create_sender_entry(id),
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
        let stored_index = self.load_sender_entry(id.sender);
        let index = stored_index.unwrap_or_else(|| {
            let entry = self.create_sender_entry(id);
            self.senders.0.push(CachedEntry { sender: id.sender, entry, is_changed: true });
            self.senders.0.len() - 1
        });
        let CachedEntry { entry, is_changed, .. } = &mut self.senders.0[index];
        let was_evictable = stored_index.is_some() && entry.is_evictable;
        entry.add_reply(id, self.new_version, payload_hash, result);
        (*is_changed, self.is_changed) = (true, true);

        if entry.is_evictable != was_evictable {
            let count: usize = self.get_metadata(MetadataKey::EvictableSenderCount);
            let count = if was_evictable { count.saturating_sub(1) } else { count + 1 };
            self.set_metadata(MetadataKey::EvictableSenderCount, count);
        }
        // The limits on senders count the stored entries.
        if stored_index.is_none()
            || result.as_ref().is_ok_and(|body| body.len() > MAX_CACHED_REPLY_BYTES)
        {
            self.store_sender_entries();
        }
    }

    /// Moves the cached entries into the value. Their messages have created versions that are not
    /// proposed yet, so this creates no further one.
    pub fn store_sender_entries(&mut self) {
        let was_changed = std::mem::take(&mut self.is_changed);
        for CachedEntry { sender, entry, is_changed } in std::mem::take(&mut self.senders.0) {
            if is_changed {
                self.put_encoded(Section::Senders, &sender.0.to_le_bytes(), &entry);
            }
        }
        if self.is_changed && self.needs_compaction() {
            self.compact_senders();
        }
        self.is_changed = was_changed;
    }

    fn needs_compaction(&self) -> bool {
        let senders = &self.value[Section::Senders];
        senders.byte_count() > COMPACTION_THRESHOLD_BYTES + MAX_COMPACT_ENTRY_BYTES * senders.len()
            || (senders.len() > MAX_EVICTABLE_SENDERS
                && self.get_metadata::<usize>(MetadataKey::EvictableSenderCount)
                    > MAX_EVICTABLE_SENDERS)
    }

    fn create_sender_entry(&self, id: &MessageId) -> SenderEntry {
        SenderEntry::new(id.since.is_some(), self.get_metadata(MetadataKey::EvictedThrough))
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
            reply_bytes += entry.count_latest_bytes();
            // The newest reply has not left yet, so a retransmission may need it.
            if reply_bytes > LATEST_REPLY_BUDGET_BYTES && entry.last_version != self.version() {
                entry.shrink(&COMPACT_LIMITS);
            }
            self.put_encoded(Section::Senders, key, &entry);
        }
        self.set_metadata(MetadataKey::EvictableSenderCount, evictable_count);
        self.set_metadata(MetadataKey::EvictedThrough, evicted_through);
    }
}
