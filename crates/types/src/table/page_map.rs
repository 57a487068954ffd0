//! The pages of a table: ranges of keys that leave memory and return as a unit.
//!
//! # Invariant
//!
//! For each page that is not pinned, the base and the change log together give its entries as of the
//! last recorded version. Safety does not depend on that: a page returns only with the hash that it had.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use super::change_log::{Change, ChangeLog};
use super::{ALLOCATION_OVERHEAD_BYTES, StartKeys};
use crate::prefetch::{Prefetch, prefetch_memory};
use crate::{BaseLocation, StoredBase, Version};

/// The most eviction passes for which an unused page stays.
const MAX_CREDIT: u8 = 15;
/// A page is pinned when its changes exceed half of its length, and this.
const MIN_PINNING_CHANGE_BYTES: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PageState {
    /// In memory. The log has `change_bytes` of changes to it.
    Logged { change_bytes: u32 },
    /// In memory until a base has `version`, because the log lacks changes up to that version.
    Pinned { version: Version },
    /// Only on disk. `hash` is the sum of the hashes of its entries.
    Evicted { hash: u64 },
}

pub(super) struct Page {
    pub state: PageState,
    /// Offsets in the base. They may cover entries of neighbors too.
    pub base_range: Range<u32>,
    /// A handler sets it, possibly on another thread.
    is_used: AtomicBool,
    credit: u8,
}

impl Clone for Page {
    fn clone(&self) -> Self {
        let is_used = self.is_used.load(Relaxed).into();
        Self { is_used, base_range: self.base_range.clone(), ..*self }
    }
}

impl Page {
    pub fn is_evicted(&self) -> bool {
        matches!(self.state, PageState::Evicted { .. })
    }

    pub fn record_use(&self) {
        self.is_used.store(true, Relaxed);
    }

    /// Returns true if the page should leave memory in this eviction pass. A page that was used in
    /// several passes stays for more of them than one that was used once.
    pub fn advance_age(&mut self, is_urgent: bool) -> bool {
        self.credit = match std::mem::take(self.is_used.get_mut()) {
            true => MAX_CREDIT.min(2 * self.credit + 1),
            false if is_urgent => self.credit / 4,
            false => self.credit.saturating_sub(1),
        };
        self.credit == 0 && matches!(self.state, PageState::Logged { .. })
    }
}

#[derive(Clone)]
pub(super) struct PageMap {
    pub location: BaseLocation,
    pub base_version: Version,
    pub start_keys: StartKeys,
    pub pages: Box<[Page]>,
    pub changes: ChangeLog,
    /// The entries of the evicted pages. Each such page has at least one.
    pub evicted_entry_count: u32,
    pub evicted_byte_count: u32,
}

impl Prefetch for PageMap {
    fn prefetch_level(&self, depth: usize) {
        if depth == 1 {
            self.start_keys.prefetch_buffers();
            prefetch_memory(&*self.pages);
        }
    }
}

impl PageMap {
    /// Returns the map of a table at `version` that may differ from `base` in every page.
    pub fn new(base: &StoredBase, version: Version) -> Self {
        let mut start_keys = StartKeys::default();
        start_keys.push_key(&[]);
        let state = PageState::Pinned { version };
        let whole_table = Self {
            location: base.location,
            base_version: base.version,
            start_keys,
            pages: [Page { state, base_range: 0..0, is_used: false.into(), credit: 0 }].into(),
            changes: ChangeLog::default(),
            evicted_entry_count: 0,
            evicted_byte_count: 0,
        };
        whole_table.change_base(base)
    }

    pub fn get_page(&self, key: &[u8]) -> &Page {
        &self.pages[self.start_keys.find_range(key)]
    }

    /// Returns the lowest key of the pages at `indexes`, and the lowest key after them.
    pub fn get_key_range(&self, indexes: &Range<usize>) -> (&[u8], Option<&[u8]>) {
        let start_key = self.start_keys.get_key(indexes.start).expect("the page exists");
        (start_key, self.start_keys.get_key(indexes.end))
    }

    pub fn record_change(&mut self, version: Version, change: Change) {
        let index = self.start_keys.find_range(change.key);
        let page = &mut self.pages[index];
        if let PageState::Logged { change_bytes } = &mut page.state {
            *change_bytes += change.count_bytes() as u32;
            if *change_bytes as usize <= MIN_PINNING_CHANGE_BYTES.max(page.base_range.len() / 2) {
                let version_step = version.saturating_sub(self.base_version);
                return self.changes.push_change(Change { version_step, ..change });
            }
            let is_kept = |other: &Change| self.start_keys.find_range(other.key) != index;
            self.changes = self.changes.iter().filter(is_kept).collect();
        }
        assert!(!page.is_evicted(), "key {} of an evicted page changed", change.key.escape_ascii());
        page.state = PageState::Pinned { version };
    }

    /// Returns this map for `base`, which must not be earlier than the present one. The evicted pages
    /// keep their keys, and the other keys are divided as in `base`.
    pub fn change_base(&self, base: &StoredBase) -> Self {
        let is_kept_boundary =
            |index: usize| self.pages[index.saturating_sub(1)..=index].iter().any(Page::is_evicted);
        let kept_keys = self.start_keys.iter().enumerate();
        let kept_keys = kept_keys.filter_map(|(index, key)| is_kept_boundary(index).then_some(key));
        let new_keys = base.start_keys.iter().filter(|key| !self.get_page(key).is_evicted());
        let mut keys: Vec<_> = kept_keys.chain(new_keys).collect();
        keys.sort();
        keys.dedup();
        let mut start_keys = StartKeys::default();
        keys.iter().for_each(|key| start_keys.push_key(key));
        start_keys.shrink_to_fit();

        let pages = keys.iter().enumerate().map(|(index, start_key)| {
            let end_key = keys.get(index + 1).copied();
            let previous = &self.pages[self.start_keys.find_overlaps(start_key, end_key)];
            let pinned_versions = previous.iter().filter_map(|page| match page.state {
                PageState::Pinned { version } if version > base.version => Some(version),
                _ => None,
            });
            let state = match pinned_versions.max() {
                Some(version) => PageState::Pinned { version },
                None if previous[0].is_evicted() => previous[0].state,
                None => PageState::Logged { change_bytes: 0 },
            };
            Page {
                state,
                base_range: base.locate_keys(start_key, end_key),
                is_used: previous.iter().any(|page| page.is_used.load(Relaxed)).into(),
                credit: previous.iter().map(|page| page.credit).max().unwrap_or(0),
            }
        });
        let folded_count = base.version - self.base_version;
        let changes = self.changes.iter().filter(|change| change.version_step > folded_count);
        let changes = changes
            .map(|change| Change { version_step: change.version_step - folded_count, ..change });
        let mut map = Self {
            location: base.location,
            base_version: base.version,
            start_keys,
            pages: pages.collect(),
            changes: changes.collect(),
            ..*self
        };
        for change in map.changes.iter() {
            let page = &mut map.pages[map.start_keys.find_range(change.key)];
            if let PageState::Logged { change_bytes } = &mut page.state {
                *change_bytes += change.count_bytes() as u32;
            }
        }
        map
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        const ALLOCATION_COUNT: usize = 5;
        size_of::<([usize; 2], Self)>()
            + ALLOCATION_COUNT * ALLOCATION_OVERHEAD_BYTES
            + self.start_keys.count_bytes()
            + size_of_val(&*self.pages)
            + self.changes.count_bytes()
    }
}
