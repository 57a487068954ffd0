//! A checksum of a whole [`Value`] that a change updates in time linear in the changed entries.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Section, Value};

/// The wrapping sum of one hash per entry, so it does not depend on the order of the changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Checksum(pub u32);

impl Checksum {
    pub fn from_value(value: &Value) -> Self {
        let mut checksum = Self::default();
        for section in Section::ALL {
            for (key, entry) in value[section].iter() {
                checksum.replace_entry(section, key, None, Some(entry));
            }
        }
        checksum
    }

    pub fn replace_entry(
        &mut self,
        section: Section,
        key: &[u8],
        original: Option<&[u8]>,
        current: Option<&[u8]>,
    ) {
        let seed = xxh3_64_with_seed(key, section as u64);
        let hash_entry = |entry| xxh3_64_with_seed(entry, seed) as u32;
        self.0 = self.0.wrapping_sub(original.map_or(0, hash_entry));
        self.0 = self.0.wrapping_add(current.map_or(0, hash_entry));
    }
}
