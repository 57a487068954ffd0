//! A division of all keys into consecutive ranges.

use std::ops::Range;

use super::leaf::compare_keys;
use crate::prefetch::prefetch_memory;

/// The lowest key of each range, in order. The first is the empty key.
#[derive(Clone, Debug, Default)]
pub(crate) struct StartKeys {
    bytes: Vec<u8>,
    end_offsets: Vec<u32>,
}

impl StartKeys {
    pub fn push_key(&mut self, key: &[u8]) {
        self.bytes.extend_from_slice(key);
        self.end_offsets.push(self.bytes.len() as u32);
    }

    /// Returns `None` for the end of the last range.
    pub fn get_key(&self, index: usize) -> Option<&[u8]> {
        let end = *self.end_offsets.get(index)?;
        let start = index.checked_sub(1).map_or(0, |previous| self.end_offsets[previous]);
        Some(&self.bytes[start as usize..end as usize])
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        (0..).map_while(|index| self.get_key(index))
    }

    /// Returns the index of the range that has `key`.
    pub fn find_range(&self, key: &[u8]) -> usize {
        self.count_leading_keys(|start_key| compare_keys(start_key, key).is_le()) - 1
    }

    /// Returns the indexes of the ranges that have a key from `start_key` to below `end_key`.
    pub fn find_overlaps(&self, start_key: &[u8], end_key: Option<&[u8]>) -> Range<usize> {
        let end = self.count_leading_keys(|key| end_key.is_none_or(|end_key| key < end_key));
        self.find_range(start_key)..end
    }

    /// Returns the indexes of the ranges that have a key with `prefix`.
    pub fn find_prefix(&self, prefix: &[u8]) -> Range<usize> {
        let end = self.count_leading_keys(|key| key < prefix || key.starts_with(prefix));
        self.find_range(prefix)..end
    }

    pub fn prefetch_buffers(&self) {
        prefetch_memory(&*self.bytes);
        prefetch_memory(&*self.end_offsets);
    }

    pub fn shrink_to_fit(&mut self) {
        self.bytes.shrink_to_fit();
        self.end_offsets.shrink_to_fit();
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.capacity() + size_of::<u32>() * self.end_offsets.capacity()
    }

    /// `is_leading` must hold for a prefix of the keys.
    fn count_leading_keys(&self, is_leading: impl Fn(&[u8]) -> bool) -> usize {
        let (mut start, mut end) = (0, self.end_offsets.len());
        while start < end {
            let middle = start.midpoint(end);
            if self.get_key(middle).is_some_and(&is_leading) {
                start = middle + 1;
            } else {
                end = middle;
            }
        }
        start
    }
}
