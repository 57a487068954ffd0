//! A run of consecutive entries of a [`crate::Table`], packed into three buffers.
//!
//! # Invariant
//!
//! A buffer has no spare capacity and is not shared, so the entries determine the memory use.

use std::cmp::Ordering;
use std::ops::Range;

use bytes::Bytes;

use crate::prefetch::prefetch_memory;

pub(crate) type Entry<'a> = (&'a [u8], &'a [u8]);

/// The offsets at which an entry's key and value end.
#[derive(Clone, Copy, Default)]
pub(crate) struct EndOffsets {
    key: u32,
    value: u32,
}

#[derive(Clone)]
pub(crate) struct Leaf {
    /// Of the first key. A search among leaves thus reads no buffer of most of them.
    key_prefix: u64,
    offsets: Box<[EndOffsets]>,
    keys: Box<[u8]>,
    values: Box<[u8]>,
}

impl Leaf {
    pub const ALLOCATION_COUNT: usize = 3;

    /// `entries` must be in key order.
    pub fn new(entries: &[Entry]) -> Self {
        let mut end = EndOffsets::default();
        let offsets = entries.iter().map(|(key, value)| {
            end.key += key.len() as u32;
            end.value += value.len() as u32;
            end
        });
        let offsets = offsets.collect();
        let mut keys = Vec::with_capacity(end.key as usize);
        let mut values = Vec::with_capacity(end.value as usize);
        for (key, value) in entries {
            keys.extend_from_slice(key);
            values.extend_from_slice(value);
        }
        let key_prefix = entries.first().map_or(0, |(key, _)| get_key_prefix(key));
        Self { key_prefix, offsets, keys: keys.into(), values: values.into() }
    }

    pub fn prefetch_buffers(&self) {
        prefetch_memory(&*self.offsets);
        prefetch_memory(&*self.keys);
        prefetch_memory(&*self.values);
    }

    pub fn len(&self) -> usize {
        self.offsets.len()
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&*self.offsets) + self.keys.len() + self.values.len()
    }

    #[inline]
    pub fn get_entry(&self, index: usize) -> Entry<'_> {
        let (keys, values) = self.get_byte_ranges(index..index + 1);
        (&self.keys[keys], &self.values[values])
    }

    #[inline]
    pub fn get_key(&self, index: usize) -> &[u8] {
        &self.keys[self.get_byte_ranges(index..index + 1).0]
    }

    /// Compares the first key with `key`, whose [`get_key_prefix`] is `key_prefix`.
    #[inline]
    pub fn compare_first_key(&self, key_prefix: u64, key: &[u8]) -> Ordering {
        self.key_prefix.cmp(&key_prefix).then_with(|| compare_suffixes(self.get_key(0), key))
    }

    pub fn get_value_mut(&mut self, index: usize) -> &mut [u8] {
        let (_, range) = self.get_byte_ranges(index..index + 1);
        &mut self.values[range]
    }

    pub fn iter_from(&self, index: usize) -> impl DoubleEndedIterator<Item = Entry<'_>> {
        (index..self.len()).map(|index| self.get_entry(index))
    }

    /// Returns the index of `key`, or as an error the index at which to insert it.
    pub fn find_key(&self, key: &[u8]) -> Result<usize, usize> {
        let (mut start, mut end, key_prefix) = (0, self.len(), get_key_prefix(key));
        while start < end {
            let middle = start.midpoint(end);
            let other = self.get_key(middle);
            match get_key_prefix(other).cmp(&key_prefix).then_with(|| compare_suffixes(other, key))
            {
                Ordering::Less => start = middle + 1,
                Ordering::Equal => return Ok(middle),
                Ordering::Greater => end = middle,
            }
        }
        Err(start)
    }

    pub fn insert_entry(&mut self, index: usize, key: &[u8], value: Bytes) {
        let (keys, values) = self.get_byte_ranges(index..index);
        let start = EndOffsets { key: keys.start as u32, value: values.start as u32 };
        splice_buffer(&mut self.offsets, index..index, &[start]);
        splice_buffer(&mut self.keys, keys, key);
        self.offsets[index..].iter_mut().for_each(|end| end.key += key.len() as u32);
        self.replace_value(index, value);
        self.key_prefix = get_key_prefix(self.get_key(0));
    }

    pub fn remove_entry(&mut self, index: usize) -> Bytes {
        let previous = self.replace_value(index, Bytes::new());
        let (keys, _) = self.get_byte_ranges(index..index + 1);
        self.offsets[index..].iter_mut().for_each(|end| end.key -= keys.len() as u32);
        splice_buffer(&mut self.keys, keys, &[]);
        splice_buffer(&mut self.offsets, index..index + 1, &[]);
        if self.len() > 0 {
            self.key_prefix = get_key_prefix(self.get_key(0));
        }
        previous
    }

    /// The value of a leaf's only entry, which every large value is, moves without a copy.
    pub fn replace_value(&mut self, index: usize, value: Bytes) -> Bytes {
        let (_, range) = self.get_byte_ranges(index..index + 1);
        for end in &mut self.offsets[index..] {
            end.value = end.value - range.len() as u32 + value.len() as u32;
        }
        if range.len() == self.values.len() {
            return std::mem::replace(&mut self.values, Vec::from(value).into()).into();
        }
        let previous = Bytes::copy_from_slice(&self.values[range.clone()]);
        splice_buffer(&mut self.values, range, &value);
        previous
    }

    /// Returns the ranges of `keys` and `values` that hold the entries at `indexes`.
    #[inline]
    fn get_byte_ranges(&self, indexes: Range<usize>) -> (Range<usize>, Range<usize>) {
        let get_start = |index: usize| {
            index.checked_sub(1).map(|previous| self.offsets[previous]).unwrap_or_default()
        };
        let (start, end) = (get_start(indexes.start), get_start(indexes.end));
        (start.key as usize..end.key as usize, start.value as usize..end.value as usize)
    }
}

/// Returns the first eight bytes of `key`, padded with zeros. A lower prefix implies a lower key.
#[inline]
pub(crate) fn get_key_prefix(key: &[u8]) -> u64 {
    match key.first_chunk() {
        Some(bytes) => u64::from_be_bytes(*bytes),
        None => key.iter().rfold(0, |prefix, &byte| prefix >> 8 | u64::from(byte) << 56),
    }
}

/// Equals `Ord::cmp`. Most keys differ in their first bytes, for which a call of `memcmp` costs more.
#[inline]
pub(crate) fn compare_keys(left: &[u8], right: &[u8]) -> Ordering {
    get_key_prefix(left).cmp(&get_key_prefix(right)).then_with(|| compare_suffixes(left, right))
}

/// Compares two keys that have the same [`get_key_prefix`].
#[inline]
fn compare_suffixes(left: &[u8], right: &[u8]) -> Ordering {
    if left.len().min(right.len()) <= size_of::<u64>() {
        left.len().cmp(&right.len())
    } else {
        left.cmp(right)
    }
}

fn splice_buffer<T: Copy>(buffer: &mut Box<[T]>, range: Range<usize>, replacement: &[T]) {
    if range.len() == replacement.len() {
        buffer[range].copy_from_slice(replacement);
    } else {
        *buffer = [&buffer[..range.start], replacement, &buffer[range.end..]].concat().into();
    }
}
