//! An ordered map of byte strings, stored as a sorted list of packed pages.
//!
//! An entry costs 8 bytes beyond its key and value, against about 160 in a `BTreeMap` of `Bytes`.
//! See journal/memory.md.
//!
//! # Invariant
//!
//! No page is empty, and only a page with one entry exceeds [`MAX_BULK_PAGE_BYTES`]. So a write
//! copies a bounded number of other entries' bytes.

use std::fmt;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::codec::serialize_bytes;
use crate::page::{EndOffsets, Entry, Page, compare_keys, get_key_prefix};

/// The limit of a page in which an entry has been added, removed or resized.
const MAX_PAGE_BYTES: usize = 1024;
/// The limit in a decoded table. Most are evicted after a few writes, so small pages would only
/// multiply the allocations.
const MAX_BULK_PAGE_BYTES: usize = 20 << 10;
/// The allocator's header and mean padding.
const ALLOCATION_OVERHEAD_BYTES: usize = 16;

type Pages = SmallVec<[Page; 1]>;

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
    pages: Pages,
    /// A [`ContentId`], or 0 if none was assigned since the last change.
    id: AtomicU64,
}

impl Clone for Contents {
    fn clone(&self) -> Self {
        Self { pages: self.pages.clone(), id: 0.into() }
    }
}

impl Contents {
    fn get_pages_mut(self: &mut Arc<Self>) -> &mut Pages {
        let contents = Arc::make_mut(self);
        contents.id = 0.into();
        &mut contents.pages
    }
}

/// An ordered map of byte strings. A clone shares the entries until either copy changes.
#[derive(Clone, Default)]
pub struct Table {
    /// `None` when empty, because most sections of most cells are.
    contents: Option<Arc<Contents>>,
    // The counts are kept here because reading `contents` is a cache miss in every memory estimate.
    entry_count: u32,
    byte_count: u32,
    overhead_bytes: u32,
}

impl Table {
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let pages = self.pages();
        let page = pages.get(find_page(pages, key))?;
        Some(page.get_entry(page.find_key(key).ok()?).1)
    }

    /// Stores `value` at `key`, or removes `key` if `value` is `None`. Returns the previous value.
    pub fn set(&mut self, key: &[u8], value: Option<Bytes>) -> Option<Bytes> {
        let Some(pages) = self.contents.as_mut().map(Contents::get_pages_mut) else {
            *self = value.iter().map(|value| (key, &value[..])).collect();
            return None;
        };
        let get_counts = |value: &Option<Bytes>| {
            value.as_ref().map_or((0, 0), |value| (1, (key.len() + value.len()) as u32))
        };
        let (added_count, added_bytes) = get_counts(&value);
        let page_index = find_page(pages, key);
        let page = &mut pages[page_index];
        let previous = match (page.find_key(key), value) {
            (Ok(index), Some(value)) if value.len() == page.get_entry(index).1.len() => {
                return Some(page.replace_value(index, value));
            }
            (Err(_), None) => return None,
            (_, value) if page.len() > 1 && page.count_bytes() > MAX_PAGE_BYTES => {
                let max_bytes = page.count_bytes() - 1;
                split_page(pages, page_index, max_bytes);
                return self.set(key, value);
            }
            (Ok(index), Some(value)) => Some(page.replace_value(index, value)),
            (Ok(index), None) => Some(page.remove_entry(index)),
            (Err(index), Some(value)) if page.count_bytes() > MAX_PAGE_BYTES => {
                pages.insert(page_index + index, Page::new(&[(key, &value)]));
                merge_pages(pages, page_index + index);
                None
            }
            (Err(index), Some(value)) => {
                page.insert_entry(index, key, value);
                None
            }
        };
        let (removed_count, removed_bytes) = get_counts(&previous);
        if (added_count, added_bytes) < (removed_count, removed_bytes) {
            merge_pages(pages, page_index);
        } else {
            split_page(pages, page_index, MAX_PAGE_BYTES);
        }
        self.entry_count = self.entry_count + added_count - removed_count;
        self.byte_count = self.byte_count + added_bytes - removed_bytes;
        self.overhead_bytes = count_overhead_bytes(pages, self.entry_count as usize);
        if self.entry_count == 0 {
            *self = Self::default();
        }
        previous
    }

    /// Returns the value at `key` for an edit in place.
    pub fn get_mut(&mut self, key: &[u8]) -> Option<&mut [u8]> {
        let pages = self.contents.as_mut()?.get_pages_mut();
        let page_index = find_page(pages, key);
        let index = pages[page_index].find_key(key).ok()?;
        Some(pages[page_index].get_value_mut(index))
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
        let (mut pages, mut start_index) = (self.pages(), 0);
        if let (Bound::Included(key) | Bound::Excluded(key), false) = (start, pages.is_empty()) {
            pages = &pages[find_page(pages, key)..];
            start_index = match (pages[0].find_key(key), start) {
                (Ok(index), Bound::Excluded(_)) => index + 1,
                (Ok(index) | Err(index), _) => index,
            };
        }
        let pages = pages.iter().enumerate();
        pages
            .flat_map(move |(index, page)| page.iter_from(if index == 0 { start_index } else { 0 }))
    }

    /// Returns the highest key below `key`, and the value at `key`.
    pub fn get_with_previous_key(&self, key: &[u8]) -> (Option<&[u8]>, Option<&[u8]>) {
        let pages = self.pages();
        let (earlier_pages, [page, ..]) = pages.split_at(find_page(pages, key)) else {
            return (None, None);
        };
        let position = page.find_key(key);
        let previous_key = match position {
            Ok(0) | Err(0) => earlier_pages.last().map(|page| page.get_key(page.len() - 1)),
            Ok(index) | Err(index) => Some(page.get_key(index - 1)),
        };
        (previous_key, position.ok().map(|index| page.get_entry(index).1))
    }

    pub fn scan_prefix<'a>(
        &'a self,
        prefix: &'a [u8],
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        self.iter_from(Bound::Included(prefix)).take_while(move |(key, _)| key.starts_with(prefix))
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
        self.byte_count() + self.overhead_bytes as usize
    }

    fn pages(&self) -> &[Page] {
        self.contents.as_ref().map_or(&[], |contents| &contents.pages)
    }
}

/// Returns the index of the last page that starts at or before `key`, or else 0.
fn find_page(pages: &[Page], key: &[u8]) -> usize {
    let key_prefix = get_key_prefix(key);
    pages
        .get(1..)
        .unwrap_or_default()
        .partition_point(|page| page.compare_first_key(key_prefix, key).is_le())
}

/// Divides `entries`, which must be in key order, into pages of at most `max_bytes`.
fn create_pages(entries: &[Entry], max_bytes: usize) -> Pages {
    let get_size = |(key, value): &Entry| size_of::<EndOffsets>() + key.len() + value.len();
    let mut sizes = entries.iter().map(get_size);
    // A large entry is alone in its page, so that a write moves it without a copy.
    if entries.len() == 1
        || (sizes.clone().sum::<usize>() <= max_bytes && sizes.all(|size| size <= MAX_PAGE_BYTES))
    {
        return [Page::new(entries)].into();
    }
    let (left, right) = entries.split_at(entries.len() / 2);
    let mut pages = create_pages(left, max_bytes);
    pages.extend(create_pages(right, max_bytes));
    pages
}

/// Splits the page at `index` if it exceeds `max_bytes`.
fn split_page(pages: &mut Pages, index: usize, max_bytes: usize) {
    if pages[index].len() > 1 && pages[index].count_bytes() > max_bytes {
        let page = pages.remove(index);
        pages.insert_many(index, create_pages(&page.iter_from(0).collect::<Vec<_>>(), max_bytes));
    }
}

/// Merges the page at `index` with each neighbour with which it fits into one page.
fn merge_pages(pages: &mut Pages, index: usize) {
    if pages[index].len() == 0 {
        pages.remove(index);
    }
    for index in [index, index.saturating_sub(1)] {
        if let Some([left, right]) = pages.get(index..index + 2)
            && left.count_bytes() + right.count_bytes() <= MAX_PAGE_BYTES
        {
            let entries: Vec<_> = left.iter_from(0).chain(right.iter_from(0)).collect();
            pages[index] = Page::new(&entries);
            pages.remove(index + 1);
        }
    }
}

fn count_overhead_bytes(pages: &Pages, entry_count: usize) -> u32 {
    let allocation_count = 2 + Page::ALLOCATION_COUNT * pages.len();
    // The `Arc` holds two reference counts.
    let list_bytes = size_of::<([usize; 2], Contents)>() + size_of::<Page>() * pages.capacity();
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
        let mut pages = create_pages(&entries, MAX_BULK_PAGE_BYTES);
        pages.shrink_to_fit();
        Self {
            entry_count: entries.len() as u32,
            byte_count: entries.iter().map(|(key, value)| (key.len() + value.len()) as u32).sum(),
            overhead_bytes: count_overhead_bytes(&pages, entries.len()),
            contents: Some(Arc::new(Contents { pages, id: 0.into() })),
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
        let entries = self.iter().map(|(key, value)| (format_bytes(key), format_bytes(value)));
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
