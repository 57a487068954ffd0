//! The packet IDs of a session's QoS 2 exchanges.
//!
//! # Invariant
//!
//! The record assigns a *block* of IDs to a cell before that cell's consumer uses it, and frees the
//! block only after the consumer has lost it. So cells need not know each other's exchanges. The
//! [spare blocks](crate::spare_blocks) have other IDs.
//!
//! An ID is *retired* once the client may hold its PUBLISH for ever. If its exchange was abandoned, the
//! client would discard a new publish with it as a duplicate. If its PUBLISH was sent twice,
//! libmosquitto keeps the second copy, and would release that in place of the new publish.

use std::collections::BTreeMap;
use std::num::NonZeroU16;

use cellswarm_types::CellName;
use cellswarm_types::mutation::is_mutation_active;
use serde::{Deserialize, Serialize};

use crate::{Environment, RecordChange};

/// QoS 2 exchanges use the IDs from here up, so other publishes need not know the record.
pub(crate) const MIN_EXCHANGE_ID: u16 = 0x4000;
/// The record assigns the IDs from here up. The lower ones are those of the spare blocks.
const MIN_RECORDED_ID: u16 = 0x8000;
const IDS_PER_BLOCK: u16 = u16::BITS as u16;
const BLOCK_COUNT: u16 = MIN_RECORDED_ID / IDS_PER_BLOCK;
/// Two numbers name the same spare block if they differ by a multiple of this.
pub const SPARE_BLOCK_COUNT: u16 = (MIN_RECORDED_ID - MIN_EXCHANGE_ID) / IDS_PER_BLOCK;
const IDS_PER_PAGE: u16 = u128::BITS as u16;
/// A block with fewer usable IDs is replaced. The rest lasts while the record is unavailable.
const MIN_USABLE_ID_COUNT: usize = 5;
/// The record's first resent IDs beyond this number are forgotten, which leaves most IDs free.
const MAX_RESENT_COUNT: u32 = 8192;

/// A block with its retired IDs, one per bit. This format is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Block {
    pub index: u16,
    abandoned: u16,
    resent: u16,
}

impl Block {
    pub fn is_spare(self) -> bool {
        self.index >= BLOCK_COUNT
    }

    /// False if no connection needs its retired IDs: it is never assigned again, and holds no slot of the client.
    pub fn has_relevant_ids(self) -> bool {
        self.abandoned != 0 || (self.resent != 0 && !self.is_spare())
    }
}

/// The pages of a bitmap, by index.
#[derive(Default)]
struct IdSet(BTreeMap<u16, u128>);

impl IdSet {
    /// Returns the bits of the IDs from `first_id` on, up to the end of its page.
    fn get_bits(&self, first_id: u16) -> u16 {
        let page = self.0.get(&(first_id / IDS_PER_PAGE));
        page.map_or(0, |page| (page >> (first_id % IDS_PER_PAGE)) as u16)
    }

    /// Returns the index and content of the page, if that has changed.
    fn insert_bits(&mut self, first_id: u16, bits: u16) -> Option<(u16, u128)> {
        if bits & !self.get_bits(first_id) == 0 {
            return None;
        }
        let page = self.0.entry(first_id / IDS_PER_PAGE).or_default();
        *page |= u128::from(bits) << (first_id % IDS_PER_PAGE);
        Some((first_id / IDS_PER_PAGE, *page))
    }

    fn count_ids(&self) -> usize {
        self.0.values().map(|page| page.count_ones() as usize).sum()
    }
}

fn get_first_id(block_index: u16) -> u16 {
    match block_index.checked_sub(BLOCK_COUNT) {
        Some(number) => MIN_EXCHANGE_ID + number % SPARE_BLOCK_COUNT * IDS_PER_BLOCK,
        None => MIN_RECORDED_ID + block_index * IDS_PER_BLOCK,
    }
}

pub(crate) fn get_spare_block_index(number: u16) -> u16 {
    let number = if is_mutation_active("share_spare_blocks") { 0 } else { number };
    BLOCK_COUNT + number % SPARE_BLOCK_COUNT
}

pub struct PacketIds {
    abandoned: IdSet,
    resent: IdSet,
    /// The assigned blocks of the loaded record.
    blocks: BTreeMap<u16, CellName>,
    /// Starts at random, because a client can keep a packet from an earlier session.
    next_offset: u16,
    next_reclaimed_index: u16,
    /// How many blocks the next call of `advance` starts to reclaim.
    pub(crate) reclaim_count: usize,
    /// The revision of the record that has all retired IDs.
    pub(crate) revision: u64,
}

impl PacketIds {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            abandoned: IdSet::default(),
            resent: IdSet::default(),
            blocks: BTreeMap::new(),
            next_offset: seed as u16,
            next_reclaimed_index: (seed >> u16::BITS) as u16 % BLOCK_COUNT,
            reclaim_count: 0,
            revision: 0,
        }
    }

    /// Adds an entry of the record. Only the loaded record may supply blocks.
    pub fn load_entry(&mut self, entry: RecordChange) {
        let (set, page_index, page) = match entry {
            RecordChange::Block { index, cell } => {
                return self.blocks.extend(cell.map(|cell| (index, cell.clone())));
            }
            RecordChange::AbandonedIds { page_index, page } => {
                (&mut self.abandoned, page_index, page)
            }
            RecordChange::ResentIds { page_index, page } => (&mut self.resent, page_index, page),
        };
        *set.0.entry(page_index).or_default() |= page;
    }

    /// Keeps `packet_id` out of new exchanges, without a change of the record.
    pub fn exclude_id(&mut self, packet_id: NonZeroU16) {
        self.resent.insert_bits(packet_id.get(), 1);
    }

    pub(crate) fn count_abandoned(&self) -> usize {
        self.abandoned.count_ids()
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.blocks.values().map(|cell| size_of::<(u16, CellName)>() + cell.as_str().len()).sum()
    }

    pub(crate) fn abandon_id(&mut self, environment: &mut impl Environment, packet_id: NonZeroU16) {
        self.retire_ids(environment, packet_id.get(), 1, 0);
    }

    pub(crate) fn mark_resent(
        &mut self,
        environment: &mut impl Environment,
        packet_id: NonZeroU16,
    ) {
        let mut pages = self.resent.0.range(MIN_RECORDED_ID / IDS_PER_PAGE..);
        if pages.clone().map(|(_, page)| page.count_ones()).sum::<u32>() >= MAX_RESENT_COUNT
            && let Some((&page_index, _)) = pages.next()
        {
            self.resent.0.remove(&page_index);
            environment.change_record(RecordChange::ResentIds { page_index, page: 0 });
        }
        self.retire_ids(environment, packet_id.get(), 0, 1);
    }

    /// Adds the IDs that a consumer has retired, which the record may lack.
    pub(crate) fn merge_block(&mut self, environment: &mut impl Environment, block: Block) {
        self.retire_ids(environment, get_first_id(block.index), block.abandoned, block.resent);
    }

    fn retire_ids(
        &mut self,
        environment: &mut impl Environment,
        first_id: u16,
        abandoned: u16,
        resent: u16,
    ) {
        if is_mutation_active("reuse_retired_packet_id") {
            return;
        }
        if let Some((page_index, page)) = self.abandoned.insert_bits(first_id, abandoned) {
            self.revision =
                environment.change_record(RecordChange::AbandonedIds { page_index, page });
        }
        if let Some((page_index, page)) = self.resent.insert_bits(first_id, resent) {
            self.revision = environment.change_record(RecordChange::ResentIds { page_index, page });
        }
    }

    pub(crate) fn describe_block(&self, index: u16) -> Block {
        let first_id = get_first_id(index);
        let abandoned = self.abandoned.get_bits(first_id);
        Block { index, abandoned, resent: self.resent.get_bits(first_id) }
    }

    fn is_retired(&self, packet_id: NonZeroU16) -> bool {
        (self.abandoned.get_bits(packet_id.get()) | self.resent.get_bits(packet_id.get())) & 1 != 0
    }

    pub(crate) fn list_usable_ids(&self, block_index: u16) -> impl Iterator<Item = NonZeroU16> {
        let ids = (0..IDS_PER_BLOCK).map(move |offset| get_first_id(block_index) + offset);
        ids.filter_map(NonZeroU16::new).filter(|&packet_id| !self.is_retired(packet_id))
    }

    pub(crate) fn is_block_depleted(&self, index: u16) -> bool {
        self.list_usable_ids(index).count() < MIN_USABLE_ID_COUNT
    }

    /// Returns the next ID of a session without a record. The caller checks that it is not in flight.
    pub(crate) fn allocate_id(&mut self) -> NonZeroU16 {
        loop {
            self.next_offset = self.next_offset.wrapping_add(1);
            match NonZeroU16::new(self.next_offset | MIN_RECORDED_ID) {
                Some(packet_id) if !self.is_retired(packet_id) => return packet_id,
                _ => {}
            }
        }
    }

    pub(crate) fn is_assigned(&self, index: u16, cell: &CellName) -> bool {
        self.blocks.get(&index) == Some(cell)
    }

    pub(crate) fn list_assigned_cells(&self) -> impl Iterator<Item = &CellName> {
        self.blocks.values()
    }

    /// Returns a block for `cell`, with the revision of the record after which it may be used.
    pub(crate) fn assign_block(
        &mut self,
        environment: &mut impl Environment,
        cell: &CellName,
        reclaim_threshold: usize,
    ) -> Option<(u16, u64)> {
        if self.blocks.len() >= reclaim_threshold {
            self.reclaim_count += 2;
        }
        let first_index =
            if is_mutation_active("share_packet_id_blocks") { 0 } else { self.next_offset };
        let mut indexes =
            (0..BLOCK_COUNT).map(|offset| first_index.wrapping_add(offset) % BLOCK_COUNT);
        let index = indexes.find(|&index| {
            (!self.blocks.contains_key(&index) || is_mutation_active("share_packet_id_blocks"))
                && !self.is_block_depleted(index)
        })?;
        self.next_offset = index;
        self.blocks.insert(index, cell.clone());
        Some((index, environment.change_record(RecordChange::Block { index, cell: Some(cell) })))
    }

    pub(crate) fn free_block(&mut self, environment: &mut impl Environment, index: u16) {
        self.blocks.remove(&index);
        environment.change_record(RecordChange::Block { index, cell: None });
    }

    /// Returns the assigned blocks in turn.
    pub(crate) fn select_reclaimed_block(&mut self) -> Option<(u16, CellName)> {
        let mut blocks = self.blocks.range(self.next_reclaimed_index..).chain(&self.blocks);
        let (&index, cell) = blocks.next()?;
        self.next_reclaimed_index = index + 1;
        Some((index, cell.clone()))
    }
}
