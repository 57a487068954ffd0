//! Evicts parts of a [`Table`] from memory, and reads them again. See journal/paging.md.
//!
//! # Invariant
//!
//! No method reports a key of an evicted page as absent: [`Table::try_get`] returns an error, and
//! the other accessors panic. The counts of entries and bytes include the evicted pages.

use std::cmp::Ordering;
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::change_log::{Change, ChangeLog, Edit};
use super::leaf::Entry;
use super::page_map::{PageMap, PageState};
use super::{Contents, MAX_BULK_LEAF_BYTES, Table, create_leaves, find_leaf};
use crate::codec::{DecodeError, decode_next};
use crate::delta::hash_state_entry;
use crate::mutation::is_mutation_active;
use crate::patch::create_patch;
use crate::{BaseLocation, StoredBase, Version};

/// The key is in a page that is not in memory, so it is unknown whether it has a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EvictedPage;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyRange {
    Key(Bytes),
    Prefix(Bytes),
}

impl KeyRange {
    pub const ALL: Self = Self::Prefix(Bytes::new());
}

/// One read of a base.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageRead {
    pub location: BaseLocation,
    pub length: usize,
}

fn sum_hashes<'a>(entries: impl Iterator<Item = Entry<'a>>) -> u64 {
    entries.fold(0, |sum, (key, entry)| sum.wrapping_add(hash_state_entry(key, entry)))
}

impl Table {
    pub fn try_get(&self, key: &[u8]) -> Result<Option<&[u8]>, EvictedPage> {
        self.check_key(key).map(|()| self.get_resident(key))
    }

    /// Fails if the page of `key` is evicted, and otherwise counts as a use of that page.
    #[inline]
    pub fn check_key(&self, key: &[u8]) -> Result<(), EvictedPage> {
        let Some(page) = self.page_map.as_ref().map(|map| map.get_page(key)) else { return Ok(()) };
        if page.is_evicted() && !is_mutation_active("evicted_key_is_absent") {
            return Err(EvictedPage);
        }
        page.record_use();
        Ok(())
    }

    /// Like [`Self::check_key`], for all keys with `prefix`.
    pub fn check_prefix(&self, prefix: &[u8]) -> Result<(), EvictedPage> {
        let Some(map) = &self.page_map else { return Ok(()) };
        let pages = &map.pages[map.start_keys.find_prefix(prefix)];
        pages.iter().for_each(|page| page.record_use());
        if pages.iter().any(|page| page.is_evicted()) { Err(EvictedPage) } else { Ok(()) }
    }

    /// True if no page is evicted.
    pub fn is_complete(&self) -> bool {
        self.page_map.as_ref().is_none_or(|map| map.evicted_entry_count == 0)
    }

    /// Equals `==` for two tables that lack the same pages, such as changed clones of one table.
    pub fn has_equal_resident_entries(&self, other: &Self) -> bool {
        self.iter_resident(Bound::Unbounded).eq(other.iter_resident(Bound::Unbounded))
    }

    /// True if the table has a base, so that pages can be evicted.
    pub fn is_paged(&self) -> bool {
        self.page_map.is_some()
    }

    /// Returns the memory that a base of the present version would free.
    pub fn count_unfolded_bytes(&self) -> usize {
        self.page_map.as_ref().map_or(0, |map| map.changes.count_bytes())
    }

    /// Makes pages evictable. This table is the state at `version`, and `base_table` that in `base`.
    pub(crate) fn attach_base(&mut self, base: &StoredBase, base_table: &Self, version: Version) {
        let mut map = PageMap::new(base, base.version);
        let (mut originals, mut entries) = (base_table.iter().peekable(), self.iter().peekable());
        loop {
            let order = match (originals.peek(), entries.peek()) {
                (Some(original), Some(entry)) => original.0.cmp(entry.0),
                (Some(_), None) => Ordering::Less,
                _ => Ordering::Greater,
            };
            let original = originals.next_if(|_| order.is_le());
            let patch;
            let (key, edit) = match (original, entries.next_if(|_| order.is_ge())) {
                (None, None) => break,
                (original, entry) if original == entry => continue,
                (Some((key, _)), None) => (key, Edit::Delete),
                (None, Some((key, entry))) => (key, Edit::Put(entry)),
                (Some((_, original)), Some((key, entry))) => {
                    patch = create_patch(original, entry);
                    (key, Edit::Patch(&patch))
                }
            };
            map.record_change(version, Change { version_step: 0, key, edit });
        }
        drop(entries);
        self.set_page_map(map);
    }

    /// Reads pages from `base` from now on. The table's last recorded changes are those of `version`.
    pub fn change_base(&mut self, base: &StoredBase, version: Version) {
        match &self.page_map {
            _ if base.version > version => {}
            None => self.set_page_map(PageMap::new(base, version)),
            Some(map) if map.base_version <= base.version => {
                self.set_page_map(map.change_base(base))
            }
            Some(_) => {}
        }
    }

    /// Must precede changes that [`Self::record_changes`] will not get. The table must be complete.
    pub(crate) fn detach_base(&mut self) {
        self.require_complete();
        if self.page_map.take().is_some() {
            self.update_memory_bytes();
        }
    }

    /// Notes the `changes` by which `version` differs from the previous one.
    pub(crate) fn record_changes(&mut self, version: Version, changes: &ChangeLog) {
        for change in changes.iter() {
            let Some(map) = &mut self.page_map else { return };
            Arc::make_mut(map).record_change(version, change);
        }
        self.update_memory_bytes();
    }

    /// Ages the pages, and evicts those that were not used recently. All changes must be recorded.
    pub fn evict_unused_pages(&mut self, is_urgent: bool) {
        let Some(mut shared_map) = self.page_map.take() else { return };
        let map = Arc::make_mut(&mut shared_map);
        let mut first_index = None;
        for index in 0..=map.pages.len() {
            if map.pages.get_mut(index).is_some_and(|page| page.advance_age(is_urgent)) {
                first_index.get_or_insert(index);
                self.mark_page_evicted(map, index);
            } else if let Some(first_index) = first_index.take() {
                let (start_key, end_key) = map.get_key_range(&(first_index..index));
                self.replace_entries(start_key, end_key, std::iter::empty());
            }
        }
        self.page_map = Some(shared_map);
        self.update_memory_bytes();
    }

    /// Returns the read for the evicted pages of `range`, or `None` if there are none.
    pub fn plan_read(&self, range: &KeyRange) -> Option<PageRead> {
        let map = self.page_map.as_ref().filter(|_| !self.is_complete())?;
        let pages = match range {
            KeyRange::Key(key) => std::slice::from_ref(map.get_page(key)),
            KeyRange::Prefix(prefix) => &map.pages[map.start_keys.find_prefix(prefix)],
        };
        let mut ranges = pages.iter().filter(|page| page.is_evicted()).map(|page| &page.base_range);
        let first = ranges.next()?;
        let end = ranges.next_back().unwrap_or(first).end;
        let offset = map.location.offset + u64::from(first.start);
        let location = BaseLocation { offset, ..map.location };
        Some(PageRead { location, length: (end - first.start) as usize })
    }

    /// Restores the evicted pages within `read`, from its `bytes`. `None` stands for a failed read.
    /// Does nothing if the base has changed since. After an error, the pages are still evicted.
    pub fn restore_pages(
        &mut self,
        read: PageRead,
        bytes: Option<&[u8]>,
    ) -> Result<(), DecodeError> {
        let Some(map) = &self.page_map else { return Ok(()) };
        let start = read.location.offset.checked_sub(map.location.offset);
        let Some(start) = start.filter(|_| read.location.file == map.location.file) else {
            return Ok(());
        };
        let is_restored = |index: &usize| {
            let page = &map.pages[*index];
            page.is_evicted()
                && start <= u64::from(page.base_range.start)
                && u64::from(page.base_range.end) <= start + read.length as u64
        };
        let indexes = Vec::from_iter((0..map.pages.len()).filter(is_restored));
        let (entries, change_bytes) = rebuild_pages(map, &indexes, bytes)?;

        let mut shared_map = self.page_map.take().expect("it was read above");
        let map = Arc::make_mut(&mut shared_map);
        for (&index, change_bytes) in std::iter::zip(&indexes, change_bytes) {
            map.pages[index].state = PageState::Logged { change_bytes };
        }
        for run in indexes.chunk_by(|left, right| left + 1 == *right) {
            let (start_key, end_key) = map.get_key_range(&(run[0]..run[0] + run.len()));
            self.replace_entries(start_key, end_key, entries.iter_range(start_key, end_key));
        }
        map.evicted_entry_count -= entries.entry_count;
        map.evicted_byte_count -= entries.byte_count;
        self.page_map = Some(shared_map);
        self.update_memory_bytes();
        Ok(())
    }

    /// Returns the sum of [`hash_state_entry`] over the entries that are not in memory.
    pub(crate) fn sum_evicted_hashes(&self) -> u64 {
        let pages = self.page_map.iter().flat_map(|map| &map.pages);
        pages.fold(0, |sum, page| match page.state {
            PageState::Evicted { hash } => sum.wrapping_add(hash),
            _ => sum,
        })
    }

    /// True if an evicted page may have a key between `previous_key` and `key`, which are in memory.
    pub(super) fn has_evicted_page_between(&self, previous_key: &[u8], key: &[u8]) -> bool {
        self.page_map.as_ref().filter(|_| !self.is_complete()).is_some_and(|map| {
            let indexes = map.start_keys.find_range(previous_key)..map.start_keys.find_range(key);
            map.pages[indexes].iter().any(|page| page.is_evicted())
        })
    }

    fn set_page_map(&mut self, map: PageMap) {
        self.page_map = (!self.is_empty()).then(|| map.into());
        self.update_memory_bytes();
    }

    /// An empty page stays in memory, where it takes none.
    fn mark_page_evicted(&self, map: &mut PageMap, index: usize) {
        let (start_key, end_key) = map.get_key_range(&(index..index + 1));
        let (mut entry_count, mut byte_count) = (0, 0);
        let hash = sum_hashes(self.iter_range(start_key, end_key).inspect(|(key, entry)| {
            entry_count += 1;
            byte_count += (key.len() + entry.len()) as u32;
        }));
        if entry_count > 0 {
            map.pages[index].state = PageState::Evicted { hash };
            map.evicted_entry_count += entry_count;
            map.evicted_byte_count += byte_count;
        }
    }

    /// Iterates over the entries in memory from `start_key` to below `end_key`.
    fn iter_range<'a>(
        &'a self,
        start_key: &[u8],
        end_key: Option<&'a [u8]>,
    ) -> impl Iterator<Item = Entry<'a>> + use<'a> {
        self.iter_resident(Bound::Included(start_key))
            .take_while(move |(key, _)| end_key.is_none_or(|end_key| *key < end_key))
    }

    /// Makes `entries` those in memory from `start_key` to below `end_key`. Changes no count.
    ///
    /// It clears the content ID, so that no outcome is applied to other pages than its run had.
    fn replace_entries<'a>(
        &mut self,
        start_key: &[u8],
        end_key: Option<&[u8]>,
        entries: impl Iterator<Item = Entry<'a>>,
    ) {
        let mut entries = entries.peekable();
        if entries.peek().is_none() && self.iter_range(start_key, end_key).next().is_none() {
            return;
        }
        let leaves = Contents::get_leaves_mut(self.contents.as_mut().expect("it has a page map"));
        let end_index = end_key.map_or(leaves.len(), |key| find_leaf(leaves, key) + 1);
        let indexes: Range<usize> = find_leaf(leaves, start_key)..end_index.min(leaves.len());
        let list_entries = || leaves[indexes.clone()].iter().flat_map(|leaf| leaf.iter_from(0));
        let mut merged = Vec::from_iter(list_entries().take_while(|(key, _)| *key < start_key));
        entries.for_each(|(key, entry)| merged.push((key, entry)));
        merged.extend(
            list_entries().filter(|(key, _)| end_key.is_some_and(|end_key| *key >= end_key)),
        );
        let replacement = (!merged.is_empty()).then(|| create_leaves(&merged, MAX_BULK_LEAF_BYTES));
        leaves.drain(indexes.clone());
        leaves.insert_many(indexes.start, replacement.into_iter().flatten());
        leaves.shrink_to_fit();
    }
}

/// Returns the entries of the evicted pages at `indexes`, and the length of the changes to each.
fn rebuild_pages(
    map: &PageMap,
    indexes: &[usize],
    bytes: Option<&[u8]>,
) -> Result<(Table, Vec<u32>), DecodeError> {
    const INVALID_PAGE: DecodeError = DecodeError("page");
    let (Some(&first_index), Some(&last_index)) = (indexes.first(), indexes.last()) else {
        return Ok(Default::default());
    };
    let (start_key, end_key) = map.get_key_range(&(first_index..last_index + 1));
    let find_position = |key: &[u8]| {
        let is_inside = start_key <= key && end_key.is_none_or(|end_key| key < end_key);
        is_inside.then(|| indexes.binary_search(&map.start_keys.find_range(key)).ok()).flatten()
    };
    let (mut input, mut base_entries) = (bytes.ok_or(INVALID_PAGE)?, Vec::new());
    while !input.is_empty() {
        let entry: Entry = decode_next(&mut input)?;
        base_entries.extend(find_position(entry.0).map(|_| entry));
    }
    let (mut table, mut change_bytes) = (Table::from_iter(base_entries), vec![0; indexes.len()]);
    for change in map.changes.iter() {
        if let Some(position) = find_position(change.key) {
            change.apply_to_table(&mut table)?;
            change_bytes[position] += change.count_bytes() as u32;
        }
    }
    let is_intact = indexes.iter().all(|&index| {
        let (start_key, end_key) = map.get_key_range(&(index..index + 1));
        let hash = sum_hashes(table.iter_range(start_key, end_key));
        map.pages[index].state == PageState::Evicted { hash }
    });
    if is_intact || is_mutation_active("restore_unverified_page") {
        Ok((table, change_bytes))
    } else {
        Err(INVALID_PAGE)
    }
}
