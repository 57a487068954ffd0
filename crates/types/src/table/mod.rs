//! An ordered map of byte strings, stored as a sorted list of packed leaves.
//!
//! An entry costs 8 bytes beyond its key and value, against about 160 in a `BTreeMap` of `Bytes`.
//! See journal/memory.md.
//!
//! # Invariant
//!
//! No leaf is empty, and only a leaf with one entry exceeds [`MAX_BULK_LEAF_BYTES`]. So a write
//! copies a bounded number of other entries' bytes.

mod change_log;
mod leaf;
mod page_map;
mod paging;
mod start_keys;

use std::fmt;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
pub(crate) use change_log::{Change, ChangeLog, Edit};
pub(crate) use leaf::get_key_prefix;
use leaf::{EndOffsets, Entry, Leaf, compare_keys};
use page_map::PageMap;
pub use paging::{EvictedPage, KeyRange, PageRead};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
pub(crate) use start_keys::StartKeys;

use crate::codec::serialize_bytes;
use crate::mutation::is_mutation_active;
use crate::prefetch::{Prefetch, prefetch_memory};

/// The limit of a leaf in which an entry has been added, removed or resized.
const MAX_LEAF_BYTES: usize = 1024;
/// The limit in a decoded table. Most are evicted after a few writes, so small leaves would only
/// multiply the allocations.
const MAX_BULK_LEAF_BYTES: usize = 20 << 10;
/// The allocator's header and mean padding.
const ALLOCATION_OVERHEAD_BYTES: usize = 16;

type Leaves = SmallVec<[Leaf; 1]>;

/// Identifies the contents of a [`Table`] within one process: tables with equal IDs have equal entries.
/// The default is the ID of the empty table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentId(u64);

impl ContentId {
    pub fn allocate() -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        Self(NEXT_ID.fetch_add(1, Relaxed))
    }
}

struct Contents {
    leaves: Leaves,
    /// A [`ContentId`], or 0 if none was assigned since the last change.
    id: AtomicU64,
}

impl Clone for Contents {
    fn clone(&self) -> Self {
        Self { leaves: self.leaves.clone(), id: 0.into() }
    }
}

impl Contents {
    fn get_leaves_mut(self: &mut Arc<Self>) -> &mut Leaves {
        let contents = Arc::make_mut(self);
        contents.id = 0.into();
        &mut contents.leaves
    }
}

impl Prefetch for Contents {
    fn prefetch_level(&self, depth: usize) {
        match &self.leaves[..] {
            _ if depth > 1 => {}
            [leaf] if !self.leaves.spilled() => leaf.prefetch_buffers(),
            leaves => prefetch_memory(leaves),
        }
    }
}

/// An ordered map of byte strings. A clone shares the entries until either copy changes.
///
/// # Panics
///
/// Pages of a hosted cell's state may be evicted. A method that needs one of them panics, unless it
/// returns [`EvictedPage`].
#[derive(Clone, Default)]
pub struct Table {
    /// `None` when empty, because most sections of most cells are.
    contents: Option<Arc<Contents>>,
    page_map: Option<Arc<PageMap>>,
    // The counts are kept here because reading `contents` is a cache miss in every memory estimate.
    entry_count: u32,
    byte_count: u32,
    memory_bytes: u32,
}

impl Prefetch for Table {
    fn prefetch_level(&self, depth: usize) {
        self.contents.prefetch_level(depth);
        self.page_map.prefetch_level(depth);
    }
}

impl Table {
    /// Starts to load the leaf that would have `key` into the CPU cache.
    pub fn prefetch_key(&self, key: &[u8]) {
        let leaves = self.leaves();
        leaves.get(find_leaf(leaves, key)).into_iter().for_each(Leaf::prefetch_buffers);
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.require_key(key);
        self.get_resident(key)
    }

    fn get_resident(&self, key: &[u8]) -> Option<&[u8]> {
        let leaves = self.leaves();
        let leaf = leaves.get(find_leaf(leaves, key))?;
        Some(leaf.get_entry(leaf.find_key(key).ok()?).1)
    }

    /// Stores `value` at `key`, or removes `key` if `value` is `None`. Returns the previous value.
    pub fn set(&mut self, key: &[u8], value: Option<Bytes>) -> Option<Bytes> {
        self.require_key(key);
        let Some(leaves) = self.contents.as_mut().map(Contents::get_leaves_mut) else {
            *self = value.iter().map(|value| (key, &value[..])).collect();
            return None;
        };
        let get_counts = |value: &Option<Bytes>| {
            value.as_ref().map_or((0, 0), |value| (1, (key.len() + value.len()) as u32))
        };
        let (added_count, added_bytes) = get_counts(&value);
        let leaf_index = find_leaf(leaves, key);
        // All other entries are evicted.
        if leaves.is_empty() && value.is_some() {
            leaves.push(Leaf::new(&[]));
        }
        let leaf = leaves.get_mut(leaf_index)?;
        let previous = match (leaf.find_key(key), value) {
            (Ok(index), Some(value)) if value.len() == leaf.get_entry(index).1.len() => {
                return Some(leaf.replace_value(index, value));
            }
            (Err(_), None) => return None,
            (_, value) if leaf.len() > 1 && leaf.count_bytes() > MAX_LEAF_BYTES => {
                let max_bytes = leaf.count_bytes() - 1;
                split_leaf(leaves, leaf_index, max_bytes);
                return self.set(key, value);
            }
            (Ok(index), Some(value)) => Some(leaf.replace_value(index, value)),
            (Ok(index), None) => Some(leaf.remove_entry(index)),
            (Err(index), Some(value)) if leaf.count_bytes() > MAX_LEAF_BYTES => {
                leaves.insert(leaf_index + index, Leaf::new(&[(key, &value)]));
                merge_leaves(leaves, leaf_index + index);
                None
            }
            (Err(index), Some(value)) => {
                leaf.insert_entry(index, key, value);
                None
            }
        };
        let (removed_count, removed_bytes) = get_counts(&previous);
        if (added_count, added_bytes) < (removed_count, removed_bytes) {
            merge_leaves(leaves, leaf_index);
        } else {
            split_leaf(leaves, leaf_index, MAX_LEAF_BYTES);
        }
        self.entry_count = self.entry_count + added_count - removed_count;
        self.byte_count = self.byte_count + added_bytes - removed_bytes;
        self.update_memory_bytes();
        if self.entry_count == 0 {
            *self = Self::default();
        }
        previous
    }

    /// Returns the value at `key` for an edit in place.
    pub fn get_mut(&mut self, key: &[u8]) -> Option<&mut [u8]> {
        self.require_key(key);
        let leaves = self.contents.as_mut()?.get_leaves_mut();
        let leaf_index = find_leaf(leaves, key);
        let index = leaves.get(leaf_index)?.find_key(key).ok()?;
        Some(leaves[leaf_index].get_value_mut(index))
    }

    pub fn get_content_id(&self) -> ContentId {
        let Some(contents) = &self.contents else { return ContentId::default() };
        if contents.id.load(Relaxed) == 0 {
            self.set_content_id(ContentId::allocate());
        }
        ContentId(contents.id.load(Relaxed))
    }

    /// `id` must never have been used for other entries than the present ones.
    pub fn set_content_id(&self, id: ContentId) {
        if let Some(contents) = &self.contents {
            contents.id.store(id.0, Relaxed);
        }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&[u8], &[u8])> {
        self.iter_from(Bound::Unbounded)
    }

    /// Iterates in key order over the entries from `start`.
    pub fn iter_from<'a>(
        &'a self,
        start: Bound<&[u8]>,
    ) -> impl DoubleEndedIterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        self.require_complete();
        self.iter_resident(start)
    }

    /// Like [`Self::iter_from`], and omits the evicted pages.
    pub(crate) fn iter_resident<'a>(
        &'a self,
        start: Bound<&[u8]>,
    ) -> impl DoubleEndedIterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        let (mut leaves, mut start_index) = (self.leaves(), 0);
        if let (Bound::Included(key) | Bound::Excluded(key), false) = (start, leaves.is_empty()) {
            leaves = &leaves[find_leaf(leaves, key)..];
            start_index = match (leaves[0].find_key(key), start) {
                (Ok(index), Bound::Excluded(_)) => index + 1,
                (Ok(index) | Err(index), _) => index,
            };
        }
        let leaves = leaves.iter().enumerate();
        leaves
            .flat_map(move |(index, leaf)| leaf.iter_from(if index == 0 { start_index } else { 0 }))
    }

    /// Returns a prefix of `key` that is above all lower keys, and the value at `key`.
    pub fn get_with_short_key<'a>(&self, key: &'a [u8]) -> (&'a [u8], Option<&[u8]>) {
        self.require_key(key);
        let (previous_key, value) = self.get_with_previous_key(key);
        let is_previous_key_unknown = self
            .has_evicted_page_between(previous_key.unwrap_or_default(), key)
            && !is_mutation_active("shorten_key_across_evicted_page");
        (if is_previous_key_unknown { key } else { shorten_key(previous_key, key) }, value)
    }

    /// Returns the highest key in memory below `key`, and the value at `key`.
    fn get_with_previous_key(&self, key: &[u8]) -> (Option<&[u8]>, Option<&[u8]>) {
        let leaves = self.leaves();
        let (earlier_leaves, [leaf, ..]) = leaves.split_at(find_leaf(leaves, key)) else {
            return (None, None);
        };
        let position = leaf.find_key(key);
        let previous_key = match position {
            Ok(0) | Err(0) => earlier_leaves.last().map(|leaf| leaf.get_key(leaf.len() - 1)),
            Ok(index) | Err(index) => Some(leaf.get_key(index - 1)),
        };
        (previous_key, position.ok().map(|index| leaf.get_entry(index).1))
    }

    pub fn scan_prefix<'a>(
        &'a self,
        prefix: &'a [u8],
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        if self.check_prefix(prefix).is_err() {
            panic!("a key with prefix {} is in an evicted page", prefix.escape_ascii());
        }
        self.iter_resident(Bound::Included(prefix))
            .take_while(move |(key, _)| key.starts_with(prefix))
    }

    pub fn len(&self) -> usize {
        self.entry_count as usize
    }

    pub fn is_empty(&self) -> bool {
        self.contents.is_none()
    }

    /// The total length of all keys and values.
    pub fn byte_count(&self) -> usize {
        self.byte_count as usize
    }

    /// Returns the heap memory of the table, the allocator's overhead included.
    pub fn estimate_memory_bytes(&self) -> usize {
        self.memory_bytes as usize
    }

    fn update_memory_bytes(&mut self) {
        let Some(Contents { leaves, .. }) = self.contents.as_deref() else { return };
        let (mut entry_count, mut byte_count) = (self.len(), self.byte_count());
        if let Some(map) = &self.page_map {
            entry_count = entry_count.saturating_sub(map.evicted_entry_count as usize);
            byte_count = byte_count.saturating_sub(map.evicted_byte_count as usize);
            byte_count += map.estimate_memory_bytes();
        }
        self.memory_bytes = byte_count as u32 + count_overhead_bytes(leaves, entry_count);
    }

    #[inline]
    fn require_key(&self, key: &[u8]) {
        assert!(self.check_key(key).is_ok(), "key {} is in an evicted page", key.escape_ascii());
    }

    fn require_complete(&self) {
        assert!(self.is_complete(), "the operation needs all keys, but pages are evicted");
    }

    fn leaves(&self) -> &[Leaf] {
        self.contents.as_ref().map_or(&[], |contents| &contents.leaves)
    }
}

/// Returns the shortest prefix of `key` that is above `previous_key`, which must be below `key`.
pub(crate) fn shorten_key<'a>(previous_key: Option<&[u8]>, key: &'a [u8]) -> &'a [u8] {
    let length = previous_key.map_or(0, |previous_key| {
        std::iter::zip(previous_key, key).take_while(|(left, right)| left == right).count() + 1
    });
    &key[..length]
}

/// Returns the index of the last leaf that starts at or before `key`, or else 0.
fn find_leaf(leaves: &[Leaf], key: &[u8]) -> usize {
    let key_prefix = get_key_prefix(key);
    leaves
        .get(1..)
        .unwrap_or_default()
        .partition_point(|leaf| leaf.compare_first_key(key_prefix, key).is_le())
}

/// Divides `entries`, which must be in key order, into leaves of at most `max_bytes`.
fn create_leaves(entries: &[Entry], max_bytes: usize) -> Leaves {
    let get_size = |(key, value): &Entry| size_of::<EndOffsets>() + key.len() + value.len();
    let mut sizes = entries.iter().map(get_size);
    // A large entry is alone in its leaf, so that a write moves it without a copy.
    if entries.len() == 1
        || (sizes.clone().sum::<usize>() <= max_bytes && sizes.all(|size| size <= MAX_LEAF_BYTES))
    {
        return [Leaf::new(entries)].into();
    }
    let (left, right) = entries.split_at(entries.len() / 2);
    let mut leaves = create_leaves(left, max_bytes);
    leaves.extend(create_leaves(right, max_bytes));
    leaves
}

/// Splits the leaf at `index` if it exceeds `max_bytes`.
fn split_leaf(leaves: &mut Leaves, index: usize, max_bytes: usize) {
    if leaves[index].len() > 1 && leaves[index].count_bytes() > max_bytes {
        let leaf = leaves.remove(index);
        leaves.insert_many(index, create_leaves(&leaf.iter_from(0).collect::<Vec<_>>(), max_bytes));
    }
}

/// Merges the leaf at `index` with each neighbour with which it fits into one leaf.
fn merge_leaves(leaves: &mut Leaves, index: usize) {
    if leaves[index].len() == 0 {
        leaves.remove(index);
    }
    for index in [index, index.saturating_sub(1)] {
        if let Some([left, right]) = leaves.get(index..index + 2)
            && left.count_bytes() + right.count_bytes() <= MAX_LEAF_BYTES
        {
            let entries: Vec<_> = left.iter_from(0).chain(right.iter_from(0)).collect();
            leaves[index] = Leaf::new(&entries);
            leaves.remove(index + 1);
        }
    }
}

fn count_overhead_bytes(leaves: &Leaves, entry_count: usize) -> u32 {
    let allocation_count = 2 + Leaf::ALLOCATION_COUNT * leaves.len();
    // The `Arc` holds two reference counts.
    let list_bytes = size_of::<([usize; 2], Contents)>() + size_of::<Leaf>() * leaves.capacity();
    let offset_bytes = size_of::<EndOffsets>() * entry_count;
    (ALLOCATION_OVERHEAD_BYTES * allocation_count + list_bytes + offset_bytes) as u32
}

/// The last value of a repeated key applies.
impl<'a> FromIterator<(&'a [u8], &'a [u8])> for Table {
    fn from_iter<I: IntoIterator<Item = (&'a [u8], &'a [u8])>>(entries: I) -> Self {
        let mut entries: Vec<Entry> = entries.into_iter().collect();
        if entries.is_empty() {
            return Self::default();
        }
        if !entries.is_sorted_by(|left, right| compare_keys(left.0, right.0).is_lt()) {
            entries.reverse();
            entries.sort_by_key(|&(key, _)| key);
            entries.dedup_by_key(|&mut (key, _)| key);
        }
        let mut leaves = create_leaves(&entries, MAX_BULK_LEAF_BYTES);
        leaves.shrink_to_fit();
        let byte_count = entries.iter().map(|(key, value)| (key.len() + value.len()) as u32).sum();
        Self {
            entry_count: entries.len() as u32,
            byte_count,
            memory_bytes: byte_count + count_overhead_bytes(&leaves, entries.len()),
            page_map: None,
            contents: Some(Arc::new(Contents { leaves, id: 0.into() })),
        }
    }
}

impl PartialEq for Table {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Table {}

impl fmt::Debug for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_bytes = |bytes: &[u8]| bytes.escape_ascii().to_string();
        let entries = self.iter_resident(Bound::Unbounded);
        let entries = entries.map(|(key, value)| (format_bytes(key), format_bytes(value)));
        formatter.debug_map().entries(entries).finish()
    }
}

#[derive(Serialize)]
struct SerializedEntry<'a>(
    #[serde(serialize_with = "serialize_bytes")] &'a [u8],
    #[serde(serialize_with = "serialize_bytes")] &'a [u8],
);

impl Serialize for Table {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeSeq;
        let mut sequence = serializer.serialize_seq(Some(self.len()))?;
        for (key, value) in self.iter() {
            sequence.serialize_element(&SerializedEntry(key, value))?;
        }
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for Table {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<Entry<'de>>::deserialize(deserializer).map(Self::from_iter)
    }
}
