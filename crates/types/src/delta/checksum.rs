//! A checksum of a whole [`Value`] that a change updates in time linear in the changed entries.

use std::ops::Bound;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Section, Value};

/// The wrapping sum of one hash per entry, so it does not depend on the order of the changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Checksum(pub u32);

impl Checksum {
    pub fn from_value(value: &Value) -> Self {
        let mut checksum = Self(value[Section::State].sum_evicted_hashes() as u32);
        for section in Section::ALL {
            for (key, entry) in value[section].iter_resident(Bound::Unbounded) {
                checksum.replace_hash(0, KeyHash::new(section, key).hash_entry(Some(entry)));
            }
        }
        checksum
    }

    pub fn replace_hash(&mut self, original_hash: u32, current_hash: u32) {
        self.0 = self.0.wrapping_sub(original_hash).wrapping_add(current_hash);
    }
}

/// The low half is what the entry adds to a [`Checksum`].
pub(crate) fn hash_state_entry(key: &[u8], entry: &[u8]) -> u64 {
    xxh3_64_with_seed(entry, KeyHash::new(Section::State, key).0)
}

/// The hash of a section and a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct KeyHash(u64);

impl KeyHash {
    pub fn new(section: Section, key: &[u8]) -> Self {
        Self(xxh3_64_with_seed(key, section as u64))
    }

    /// Returns what `entry` adds to a [`Checksum`] if it is stored at this key.
    pub fn hash_entry(self, entry: Option<&[u8]>) -> u32 {
        entry.map_or(0, |entry| xxh3_64_with_seed(entry, self.0) as u32)
    }
}
