//! Drops the old replies of senders that have left a busy cell, a few with each batch of requests.
//!
//! A [compaction](super::sender_compaction) would drop them too, but it reads the whole section and
//! makes one large delta, which delays every message meanwhile. See journal/changing-senders.md.

use std::ops::Bound;

use cellswarm_types::{Section, Version};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::Transaction;
use super::reply_blocks::is_block_key;
use super::sender_compaction::SenderKey;
use super::sender_entry::{LATEST_REPLY_LIMITS, RECENT_PERIOD_S, SenderEntry};

/// The compaction of fewer senders is short.
const MIN_SENDER_COUNT: usize = 256;
const MAX_VISITED_KEY_COUNT: usize = 256;
const MAX_DECODED_ENTRY_COUNT: usize = 16;
/// The senders of this many latest versions keep their replies, as after an outage of the cell.
const MIN_IDLE_VERSION_COUNT: Version = 4096;

impl Transaction<'_> {
    /// Examines the entries that follow a random key. The keys are hashes, so no position is stored.
    pub(super) fn sweep_senders(&mut self) {
        if !self.has_large_sender_section() || self.count_all_senders() < MIN_SENDER_COUNT {
            return;
        }
        let (now_s, version) = (self.get_time_s(), self.version());
        let start_key = xxh3_64(&version.to_le_bytes()).to_le_bytes();
        let idle_entries: SmallVec<[_; 2]> = self.value[Section::Senders]
            .iter_from(Bound::Included(&start_key))
            .take(MAX_VISITED_KEY_COUNT)
            .filter(|(key, bytes)| !is_block_key(key) && SenderEntry::has_several_replies(bytes))
            .filter(|(key, _)| !self.has_slot(key))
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
            self.set(Section::Senders, &key, Some(entry.encode()));
        }
    }
}
