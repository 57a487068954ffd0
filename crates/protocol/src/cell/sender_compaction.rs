//! Bounds the size of [`Section::Senders`]: evicts senders, and drops the oldest replies.
//!
//! # Invariant
//!
//! An eviction raises the watermark of the sender's class above all its messages, so that their
//! retries are refused. Only a plain sender has no watermark; it stays for [`PLAIN_IDLE_TIMEOUT_S`].

use std::cmp::Reverse;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellError, ErrorCode, MessageId, Section, Table, Version};
use smallvec::SmallVec;

use super::reply_blocks::is_block_key;
use super::sender_cache::Sender;
use super::sender_entry::{COMPACT_LIMITS, LATEST_REPLY_LIMITS, SenderEntry};
use super::{MetadataKey, Transaction};

const MAX_PLAIN_SENDERS: usize = 16_384;
const PLAIN_IDLE_TIMEOUT_S: u64 = 30 * 24 * 3600;
/// Compaction keeps the replies of the last 10 s within this budget,
const RECENT_REPLY_BUDGET_BYTES: usize = 512 << 10;
/// the most recent senders' entries unchanged within this one,
const WHOLE_ENTRY_BUDGET_BYTES: usize = 96 << 10;
/// and the latest reply of the next most recent senders within this one.
const LATEST_REPLY_BUDGET_BYTES: usize = 128 << 10;
const COMPACTION_THRESHOLD_BYTES: usize = 288 << 10;
/// The growth, or else the time, between two compactions. These amortize their cost.
const COMPACTION_STEP_BYTES: usize = 128 << 10;
const COMPACTION_INTERVAL_S: u64 = 60;
/// A table with fewer senders is not searched for idle ones.
const MIN_SENDERS_FOR_IDLE_EVICTION: usize = 32;
/// The upper bound of the size of an entry that has no replies and one range.
const MAX_COMPACT_ENTRY_BYTES: usize = 64;

/// The sender's ID and, unless it is a client, one byte for its kind.
pub(super) type SenderKey = SmallVec<[u8; 16]>;
pub(super) const NODE_SUFFIX: u8 = 0;
pub(super) const CONNECTION_SUFFIX: u8 = 1;
pub(super) const SESSION_SUFFIX: u8 = 2;

pub(super) fn get_sender_key(id: &MessageId) -> SenderKey {
    Sender::from_message_id(id).to_key()
}

/// Iterates over the keys and encoded entries of `senders`, without the blocks.
pub(super) fn list_sender_entries(senders: &Table) -> impl Iterator<Item = (&[u8], &[u8])> {
    senders.iter().filter(|(key, _)| !is_block_key(key))
}

/// Senders that share a limit and a watermark. Plain senders belong to no class.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum EvictionClass {
    /// Clients that state `since`. Their watermark is a version; the others' is a time.
    ShortLived,
    /// Nodes and connections.
    Transient,
    Session,
}

impl EvictionClass {
    pub const ALL: [Self; 3] = [Self::ShortLived, Self::Transient, Self::Session];

    pub fn from_entry(key: &[u8], entry: &SenderEntry) -> Option<Self> {
        match key.get(size_of::<u64>()) {
            None => entry.is_short_lived.then_some(Self::ShortLived),
            Some(&SESSION_SUFFIX) => Some(Self::Session),
            Some(_) => Some(Self::Transient),
        }
    }

    pub fn count_key(self) -> MetadataKey {
        match self {
            Self::ShortLived => MetadataKey::EvictableSenderCount,
            Self::Transient => MetadataKey::TransientSenderCount,
            Self::Session => MetadataKey::SessionSenderCount,
        }
    }

    pub fn watermark_key(self) -> MetadataKey {
        match self {
            Self::ShortLived => MetadataKey::EvictedThrough,
            Self::Transient => MetadataKey::TransientSenderWatermark,
            Self::Session => MetadataKey::SessionSenderWatermark,
        }
    }

    pub fn max_count(self) -> usize {
        if self == Self::ShortLived { 1024 } else { 8192 }
    }

    pub fn idle_timeout_s(self) -> u64 {
        if self == Self::Transient { 600 } else { u64::MAX }
    }

    /// Returns the lowest watermark that refuses every message of `entry`.
    pub fn get_watermark_after(self, entry: &SenderEntry) -> u64 {
        match self {
            Self::ShortLived => entry.last_version,
            Self::Transient | Self::Session => entry.activity.time_s.saturating_add(1),
        }
    }
}

impl Transaction<'_> {
    pub(super) fn get_time_s(&self) -> u64 {
        self.cell.time / 1000
    }

    pub(super) fn count_senders(&self, class: EvictionClass) -> usize {
        self.cell.get_metadata(class.count_key())
    }

    pub(super) fn count_all_senders(&self) -> usize {
        let block_count = self.cell.get_metadata(MetadataKey::ReplyBlockCount);
        self.cell.value[Section::Senders].len().saturating_sub(block_count)
    }

    pub(super) fn remove_sender(&mut self, key: &[u8], entry: &mut SenderEntry) {
        self.drop_blocks(key, entry, |_, _| true);
        self.detach_slot(key);
        self.cell.set(Section::Senders, key, None);
    }

    fn count_plain_senders(&self) -> usize {
        let counts = EvictionClass::ALL.map(|class| self.count_senders(class));
        counts.into_iter().fold(self.count_all_senders(), usize::saturating_sub)
    }

    /// Fails unless one more plain sender fits, if necessary after the eviction of an idle one.
    pub(super) fn admit_plain_sender(&mut self) -> Result<(), CellError> {
        if self.count_plain_senders() < MAX_PLAIN_SENDERS || self.evict_idle_plain_sender() {
            return Ok(());
        }
        Err(ErrorCode::TooManySenders.with_message(format!(
            "cell {} has had {MAX_PLAIN_SENDERS} permanent senders within 30 days; reuse a sender \
             name, or mark this sender as short-lived with Cell-Since",
            self.cell.name
        )))
    }

    fn evict_idle_plain_sender(&mut self) -> bool {
        let now_s = self.get_time_s();
        if now_s < self.cell.get_metadata(MetadataKey::NextPlainEvictionTime) {
            return false;
        }
        self.release_sender_entries();
        let senders = self.cell.value[Section::Senders].clone();
        let (mut oldest_time_s, mut oldest_key) = (u64::MAX, &[][..]);
        for (key, bytes) in list_sender_entries(&senders) {
            let mut entry = SenderEntry::decode_stored(bytes);
            // Disk formats 1 and 2 store no time, so the idle period of such an entry starts now.
            if entry.activity.time_s == 0 {
                entry.activity.time_s = now_s;
                self.cell.set(Section::Senders, key, Some(entry.encode()));
            }
            if EvictionClass::from_entry(key, &entry).is_none() {
                (oldest_time_s, oldest_key) =
                    (oldest_time_s, oldest_key).min((entry.activity.time_s, key));
            }
        }
        let eviction_time_s = oldest_time_s.saturating_add(PLAIN_IDLE_TIMEOUT_S);
        self.cell.set_metadata(MetadataKey::NextPlainEvictionTime, eviction_time_s);
        let is_idle = eviction_time_s <= now_s;
        if let Some(bytes) = senders.get(oldest_key).filter(|_| is_idle) {
            self.remove_sender(oldest_key, &mut SenderEntry::decode_stored(bytes));
        }
        is_idle
    }

    /// Omits the log, which bounds its own size.
    fn count_entry_bytes(&self) -> usize {
        let log_bytes = self.senders.log.as_ref().map_or(0, |log| log.byte_count);
        self.cell.value[Section::Senders].byte_count() - log_bytes
    }

    pub(super) fn has_large_sender_section(&self) -> bool {
        self.count_entry_bytes().checked_sub(COMPACTION_THRESHOLD_BYTES).is_some_and(
            |excess_bytes| excess_bytes > MAX_COMPACT_ENTRY_BYTES * self.count_all_senders(),
        )
    }

    pub(super) fn needs_compaction(&self) -> bool {
        let sender_count = self.count_all_senders();
        let is_large = self.has_large_sender_section();
        if !is_large && sender_count < MIN_SENDERS_FOR_IDLE_EVICTION {
            return false;
        }
        let growth_bytes = self
            .count_entry_bytes()
            .saturating_sub(self.cell.get_metadata(MetadataKey::CompactedBytes));
        let elapsed_s =
            self.get_time_s().saturating_sub(self.cell.get_metadata(MetadataKey::CompactionTime));
        let may_shrink = is_large
            || (self.count_senders(EvictionClass::Transient) >= MIN_SENDERS_FOR_IDLE_EVICTION
                && !self.evicts_gradually());
        (is_large && growth_bytes > COMPACTION_STEP_BYTES)
            || (may_shrink && elapsed_s >= COMPACTION_INTERVAL_S)
            || EvictionClass::ALL.iter().any(|&class| self.count_senders(class) > class.max_count())
    }

    /// Evicts or shrinks the entries of the least recent senders.
    pub(super) fn compact_senders(&mut self) {
        self.release_sender_entries();
        let senders = self.cell.value[Section::Senders].clone();
        let mut entries: Vec<_> = list_sender_entries(&senders)
            .map(|(key, bytes)| (key, bytes, SenderEntry::decode_stored(bytes)))
            .collect();
        entries.sort_by_key(|(_, _, entry)| Reverse(entry.last_version));
        EvictionClass::ALL.into_iter().for_each(|class| self.evict_senders(class, &mut entries));
        self.drop_old_replies(entries);
        self.cell.set_metadata(MetadataKey::CompactedBytes, self.count_entry_bytes());
        self.cell.set_metadata(MetadataKey::CompactionTime, self.get_time_s());
    }

    fn evict_senders(&mut self, class: EvictionClass, entries: &mut Vec<DecodedEntry>) {
        // A quarter is evicted at once, so that the cost is amortized.
        let is_over_limit = self.count_senders(class) > class.max_count();
        let max_count = if is_over_limit { class.max_count() * 3 / 4 } else { class.max_count() };
        let (mut count, mut watermark) = (0, self.cell.get_metadata::<u64>(class.watermark_key()));
        entries.retain_mut(|(key, _, entry)| {
            if EvictionClass::from_entry(key, entry) != Some(class) {
                return true;
            }
            let idle_s = self.get_time_s().saturating_sub(entry.activity.time_s);
            let is_retained = count < max_count && idle_s < class.idle_timeout_s();
            if is_retained {
                count += 1;
            } else {
                watermark = watermark.max(class.get_watermark_after(entry));
                self.remove_sender(key, entry);
            }
            is_retained
        });
        self.cell.set_metadata(class.count_key(), count);
        if !is_mutation_active("evict_without_watermark") {
            self.cell.set_metadata(class.watermark_key(), watermark);
        }
    }

    fn drop_old_replies(&mut self, entries: Vec<DecodedEntry>) {
        let now_s = self.get_time_s();
        let min_recent_version = self.find_min_recent_version(&entries, now_s);
        let (mut whole_bytes, mut latest_bytes) = (0, 0);
        let record_counts = self.count_slot_records();
        for (key, stored_bytes, mut entry) in entries {
            let blocks = self.list_blocks(key, entry.blocks);
            let entry_bytes =
                stored_bytes.len() + blocks.map(|(_, bytes)| bytes.len()).sum::<usize>();
            if whole_bytes + entry_bytes <= WHOLE_ENTRY_BUDGET_BYTES {
                whole_bytes += entry_bytes;
                continue;
            }
            self.drop_blocks(key, &mut entry, |header, entry| {
                header.last_version < min_recent_version || !header.is_recent(entry, now_s)
            });
            let recent_replies = entry.list_recent_replies(now_s);
            let recent_count =
                recent_replies.filter(|reply| reply.version >= min_recent_version).count();
            // A logged message is recent too, so the low watermark must not pass a delayed one before it.
            let slot =
                self.find_slot_of_key(key).filter(|_| !is_mutation_active("drop_logged_ranges"));
            let logged_count = slot.map_or(0, |slot| record_counts[usize::from(slot)]);
            entry.shrink(&LATEST_REPLY_LIMITS.add_ranges(logged_count), recent_count);
            latest_bytes += entry.count_latest_bytes();
            // The newest reply has not left yet, so a retransmission may need it.
            if latest_bytes > LATEST_REPLY_BUDGET_BYTES && entry.last_version != self.cell.version()
            {
                entry.shrink(&COMPACT_LIMITS.add_ranges(logged_count), recent_count);
            }
            let bytes = entry.encode();
            if bytes != stored_bytes {
                self.cell.set(Section::Senders, key, Some(bytes));
            }
        }
    }

    /// Returns the version from which the recent replies fit into [`RECENT_REPLY_BUDGET_BYTES`].
    fn find_min_recent_version(&self, entries: &[DecodedEntry], now_s: u64) -> Version {
        let replies = entries.iter().flat_map(|(_, _, entry)| entry.list_recent_replies(now_s));
        let mut sizes: Vec<_> = replies.map(|reply| (reply.version, reply.count_bytes())).collect();
        for (key, _, entry) in entries {
            let blocks = self
                .list_blocks(key, entry.blocks)
                .filter(|(header, _)| header.is_recent(entry, now_s));
            sizes.extend(blocks.map(|(header, bytes)| (header.last_version, bytes.len())));
        }
        sizes.sort_unstable_by_key(|&(version, _)| Reverse(version));
        let mut total_bytes = 0;
        for (version, reply_bytes) in sizes {
            total_bytes += reply_bytes;
            if total_bytes > RECENT_REPLY_BUDGET_BYTES {
                return version.saturating_add(1);
            }
        }
        0
    }
}

/// A key, its stored entry, and the entry.
type DecodedEntry<'a> = (&'a [u8], &'a [u8], SenderEntry);
