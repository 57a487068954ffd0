//! The packet IDs of QoS 2 exchanges whose PUBLISH the client may hold for ever.
//!
//! # Invariant
//!
//! Such an ID is not used again in its session. If its exchange was never released, the client would
//! discard a new publish with it as a duplicate. If its PUBLISH was sent twice, libmosquitto keeps the
//! second copy, and would release that in place of the new publish.

use std::collections::BTreeMap;
use std::num::NonZeroU16;

use crate::session_store::{EntryKey, RecordWriter};

const IDS_PER_PAGE: u16 = u128::BITS as u16;

/// The pages of a bitmap, by index. This format is stored.
#[derive(Default)]
pub struct AbandonedIds(BTreeMap<u16, u128>);

/// Names a page of one bitmap in the record.
type BuildKey = fn(u16) -> EntryKey;

fn locate_bit(packet_id: NonZeroU16) -> (u16, u128) {
    (packet_id.get() / IDS_PER_PAGE, 1 << (packet_id.get() % IDS_PER_PAGE))
}

impl AbandonedIds {
    pub fn load_page(&mut self, page_index: u16, page: u128) {
        *self.0.entry(page_index).or_default() |= page;
    }

    /// Adds `packet_id` without a write of the record.
    pub fn load_id(&mut self, packet_id: NonZeroU16) {
        let (page_index, mask) = locate_bit(packet_id);
        self.load_page(page_index, mask);
    }

    pub fn contains(&self, packet_id: NonZeroU16) -> bool {
        let (page_index, mask) = locate_bit(packet_id);
        self.0.get(&page_index).is_some_and(|page| page & mask != 0)
    }

    pub fn insert(
        &mut self,
        record: &mut RecordWriter,
        build_key: BuildKey,
        packet_id: NonZeroU16,
    ) {
        let (page_index, mask) = locate_bit(packet_id);
        let page = self.0.entry(page_index).or_default();
        *page |= mask;
        record.put_entry(build_key(page_index), page);
    }

    pub fn remove_first_page(&mut self, record: &mut RecordWriter, build_key: BuildKey) {
        if let Some((page_index, _)) = self.0.pop_first() {
            record.delete_entry(build_key(page_index));
        }
    }

    pub fn count_ids(&self) -> usize {
        self.0.values().map(|page| page.count_ones() as usize).sum()
    }
}
