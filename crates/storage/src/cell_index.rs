//! The location of each cell's base, in 32 bytes per cell and with little spare capacity.

use cellswarm_types::CellId;

use crate::data_file::{Extent, FileNumber};
use crate::partition::PartitionId;

/// Cell IDs are hashes, so their highest bits fill the buckets evenly. The growth of larger buckets
/// would fragment the heap.
const BUCKET_BITS: u32 = 11;
const MIN_BUCKET_GROWTH: usize = 2;

#[derive(Clone, Copy)]
pub(crate) struct IndexEntry {
    pub cell: CellId,
    pub base: Extent,
    pub partition: PartitionId,
    /// No chunk in a later file has operations of this cell.
    pub last_chunk_file: FileNumber,
}

impl IndexEntry {
    /// True if `chunk`, of this cell's partition, may have operations that follow the base.
    pub fn may_need_chunk(&self, chunk: Extent) -> bool {
        let is_after_base = chunk.file >= self.base.file
            || cellswarm_types::mutation::is_mutation_active("apply_chunks_before_base");
        is_after_base && chunk.file <= self.last_chunk_file
    }
}

/// Each bucket is in ascending order.
pub(crate) struct CellIndex(Vec<Vec<IndexEntry>>);

impl Default for CellIndex {
    fn default() -> Self {
        Self(vec![Vec::new(); 1 << BUCKET_BITS])
    }
}

impl CellIndex {
    fn find_position(&self, cell: CellId) -> (usize, Result<usize, usize>) {
        let bucket_index = (cell.0 >> (u64::BITS - BUCKET_BITS)) as usize;
        (bucket_index, self.0[bucket_index].binary_search_by_key(&cell, |entry| entry.cell))
    }

    pub fn get(&self, cell: CellId) -> Option<&IndexEntry> {
        let (bucket_index, position) = self.find_position(cell);
        Some(&self.0[bucket_index][position.ok()?])
    }

    pub fn get_mut(&mut self, cell: CellId) -> Option<&mut IndexEntry> {
        let (bucket_index, position) = self.find_position(cell);
        Some(&mut self.0[bucket_index][position.ok()?])
    }

    /// Returns the entry that `entry` replaces.
    pub fn insert(&mut self, entry: IndexEntry) -> Option<IndexEntry> {
        let (bucket_index, position) = self.find_position(entry.cell);
        let bucket = &mut self.0[bucket_index];
        match position {
            Ok(index) => return Some(std::mem::replace(&mut bucket[index], entry)),
            Err(index) => {
                if bucket.len() == bucket.capacity() {
                    bucket.reserve_exact(MIN_BUCKET_GROWTH.max(bucket.len() / 32));
                }
                bucket.insert(index, entry);
            }
        }
        None
    }

    pub fn remove(&mut self, cell: CellId) -> Option<IndexEntry> {
        let (bucket_index, position) = self.find_position(cell);
        Some(self.0[bucket_index].remove(position.ok()?))
    }

    /// Iterates in ascending order of cell IDs.
    pub fn iter(&self) -> impl Iterator<Item = &IndexEntry> {
        self.0.iter().flatten()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut IndexEntry> {
        self.0.iter_mut().flatten()
    }
}
