//! Drops the old replies of senders that have left a busy cell, and evicts its idle connections, a
//! few with each batch of requests.
//!
//! A [compaction](super::sender_compaction) would drop them too, but it reads the whole section and
//! makes one large delta, which delays every message meanwhile. See journal/changing-senders.md.

use std::ops::Bound;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{Section, Version};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::Transaction;
use super::reply_blocks::is_block_key;
use super::sender_compaction::{EvictionClass, SenderKey};
use super::sender_entry::{LATEST_REPLY_LIMITS, RECENT_PERIOD_S, SenderEntry};

/// The compaction of fewer senders is short.
const MIN_SENDER_COUNT: usize = 256;
const MAX_VISITED_KEY_COUNT: usize = 256;
const MAX_DECODED_ENTRY_COUNT: usize = 16;
/// The senders of this many latest versions keep their entries whole, as after an outage of the cell.
const MIN_IDLE_VERSION_COUNT: Version = 4096;
/// An eviction decodes this many entries.
const EVICTION_KEY_COUNT: usize = 24;
/// Near the limit of the class, this replaces its idle timeout, so that no compaction is needed.
const SHORT_IDLE_TIMEOUT_S: u64 = 120;

impl Transaction<'_> {
    /// True if the cell has enough batches to reach its idle connections, and too many senders to compact.
    pub(super) fn evicts_gradually(&self) -> bool {
        self.senders.log.is_some() && self.count_all_senders() >= MIN_SENDER_COUNT
    }

    /// Iterates over the entries that follow a random key, without those that the log has outdated.
    /// The keys are hashes, so no position is stored.
    fn sample_entries(&self, key_count: usize) -> impl Iterator<Item = (&[u8], &[u8])> {
        let start_key = xxh3_64(&self.cell.version().to_le_bytes()).to_le_bytes();
        let entries = self.cell.value[Section::Senders].iter_from(Bound::Included(&start_key));
        entries.take(key_count).filter(|(key, _)| !is_block_key(key) && !self.has_slot(key))
    }

    fn evict_idle_connections(&mut self) {
        let class = EvictionClass::Transient;
        let timeout_s = match self.count_senders(class) {
            0 => return,
            count if count > class.max_count() * 3 / 4 => SHORT_IDLE_TIMEOUT_S,
            _ => class.idle_timeout_s(),
        };
        let idle_entries: SmallVec<[_; 2]> = self
            .sample_entries(EVICTION_KEY_COUNT)
            .map(|(key, bytes)| (SenderKey::from_slice(key), SenderEntry::decode_stored(bytes)))
            .filter(|(key, entry)| {
                EvictionClass::from_entry(key, entry) == Some(class)
                    && self.get_time_s().saturating_sub(entry.activity.time_s) >= timeout_s
                    && self.cell.version().saturating_sub(entry.last_version)
                        > MIN_IDLE_VERSION_COUNT
            })
            .collect();
        for (key, mut entry) in idle_entries {
            let watermark = class
                .get_watermark_after(&entry)
                .max(self.cell.get_metadata(class.watermark_key()));
            if !is_mutation_active("sweep_without_watermark") {
                self.cell.set_metadata(class.watermark_key(), watermark);
            }
            self.adjust_count(class.count_key(), -1);
            self.remove_sender(&key, &mut entry);
        }
    }

    pub(super) fn sweep_senders(&mut self) {
        if self.evicts_gradually() {
            self.evict_idle_connections();
        }
        if !self.has_large_sender_section() || self.count_all_senders() < MIN_SENDER_COUNT {
            return;
        }
        let (now_s, version) = (self.get_time_s(), self.cell.version());
        let idle_entries: SmallVec<[_; 2]> = self
            .sample_entries(MAX_VISITED_KEY_COUNT)
            .filter(|(_, bytes)| SenderEntry::has_several_replies(bytes))
            .take(MAX_DECODED_ENTRY_COUNT)
            .map(|(key, bytes)| (SenderKey::from_slice(key), SenderEntry::decode_stored(bytes)))
            .filter(|(_, entry)| {
                now_s.saturating_sub(entry.activity.time_s) > RECENT_PERIOD_S
                    && version.saturating_sub(entry.last_version) > MIN_IDLE_VERSION_COUNT
            })
            .collect();
        for (key, mut entry) in idle_entries {
            self.drop_blocks(&key, &mut entry, |_, _| true);
            entry.shrink(&LATEST_REPLY_LIMITS, 0);
            self.cell.set(Section::Senders, &key, Some(entry.encode()));
        }
    }
}
