//! A value's *base*: its encoding as of one version, which lies contiguous in a file of the store.

use std::ops::Range;

use crate::Version;
use crate::codec::decode_next;
use crate::table::{StartKeys, shorten_key};

/// A page ends with the entry that reaches this length. A longer entry is a page by itself.
const PAGE_BYTES: usize = 1 << 10;
/// A smaller state would save little memory beside the rest of its value.
const MIN_PAGED_STATE_BYTES: usize = 4 << 10;

/// Where a byte of a base is stored. Only the store interprets `file`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BaseLocation {
    pub file: u64,
    pub offset: u64,
}

/// The location of a base, and the division of its state into pages.
#[derive(Clone, Debug)]
pub struct StoredBase {
    pub(crate) location: BaseLocation,
    pub(crate) version: Version,
    pub(crate) start_keys: StartKeys,
    /// The offset of each page in the encoding, and then the end of the last one.
    offsets: Vec<u32>,
}

impl StoredBase {
    /// `encoded` is the result of [`crate::Value::encode`] at `version`, and starts at `location`.
    /// Returns `None` if its state is too small for paging, or is malformed.
    pub fn new(location: BaseLocation, version: Version, encoded: &[u8]) -> Option<Self> {
        if encoded.len() < MIN_PAGED_STATE_BYTES {
            return None;
        }
        // The state is the first section.
        let (mut input, mut start_keys, mut offsets) = (encoded, StartKeys::default(), Vec::new());
        let mut previous_key = None;
        for _ in 0..decode_next::<usize>(&mut input).ok()? {
            let offset = encoded.len() - input.len();
            let (key, entry): (&[u8], &[u8]) = decode_next(&mut input).ok()?;
            if previous_key >= Some(key) {
                return None;
            }
            if entry.len() >= PAGE_BYTES
                || offsets.last().is_none_or(|&start| offset - start as usize >= PAGE_BYTES)
            {
                start_keys.push_key(shorten_key(previous_key, key));
                offsets.push(offset as u32);
            }
            previous_key = Some(key);
        }
        let end_offset = encoded.len() - input.len();
        offsets.push(u32::try_from(end_offset).ok()?);
        (end_offset >= MIN_PAGED_STATE_BYTES).then_some(Self {
            location,
            version,
            start_keys,
            offsets,
        })
    }

    pub fn version(&self) -> Version {
        self.version
    }

    /// Returns the offsets of whole entries that include all keys from `start_key` to below `end_key`.
    pub(crate) fn locate_keys(&self, start_key: &[u8], end_key: Option<&[u8]>) -> Range<u32> {
        let indexes = self.start_keys.find_overlaps(start_key, end_key);
        self.offsets[indexes.start]..self.offsets[indexes.end]
    }
}
