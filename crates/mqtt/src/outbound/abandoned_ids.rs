//! The packet IDs of QoS 2 exchanges that will never be released.
//!
//! # Invariant
//!
//! Such an ID is not used again in its session. The client still holds it, and would discard a new
//! publish with it as a duplicate.

use std::collections::BTreeMap;
use std::num::NonZeroU16;

use crate::session_store::{EntryKey, RecordWriter};

const IDS_PER_PAGE: u16 = u128::BITS as u16;

/// The pages of a bitmap, by index. This format is stored.
#[derive(Default)]
pub struct AbandonedIds(BTreeMap<u16, u128>);

fn locate_bit(packet_id: NonZeroU16) -> (u16, u128) {
    (packet_id.get() / IDS_PER_PAGE, 1 << (packet_id.get() % IDS_PER_PAGE))
}

impl AbandonedIds {
    pub fn load_page(&mut self, page_index: u16, page: u128) {
        self.0.insert(page_index, page);
    }

    pub fn contains(&self, packet_id: NonZeroU16) -> bool {
        let (page_index, mask) = locate_bit(packet_id);
        self.0.get(&page_index).is_some_and(|page| page & mask != 0)
    }

    pub fn insert(&mut self, record: &mut RecordWriter, packet_id: NonZeroU16) {
        let (page_index, mask) = locate_bit(packet_id);
        let page = self.0.entry(page_index).or_default();
        *page |= mask;
        record.put_entry(EntryKey::AbandonedIds(page_index), page);
    }

    pub fn count_ids(&self) -> usize {
        self.0.values().map(|page| page.count_ones() as usize).sum()
    }
}
