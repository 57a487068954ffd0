//! The operations of one log file, in memory and linked by cell, until a checkpoint stores them.

use cellswarm_types::CellId;
use rustc_hash::FxHashMap;

use crate::operation::{decode_bytes, encode_bytes, starts_with_base};

const NO_OFFSET: u32 = u32::MAX;

#[derive(Default)]
pub(crate) struct Memtable {
    /// For each operation: the offset of the cell's previous one (`u32`), a length and the bytes.
    entries: Vec<u8>,
    last_offsets: FxHashMap<CellId, u32>,
}

impl Memtable {
    /// Adds one encoded `operation`.
    pub fn add_operation(&mut self, cell: CellId, operation: &[u8]) {
        let offset = self.entries.len().try_into().expect("checkpoints keep it below 4 GiB");
        let previous = self.last_offsets.insert(cell, offset);
        let previous = previous.filter(|_| !starts_with_base(operation)).unwrap_or(NO_OFFSET);
        self.entries.extend_from_slice(&previous.to_le_bytes());
        encode_bytes(operation, &mut self.entries);
    }

    pub fn count_bytes(&self) -> u64 {
        (self.entries.len() + size_of::<(CellId, u32)>() * self.last_offsets.len()) as u64
    }

    /// Returns the cells that have operations, in ascending order.
    pub fn list_cells(&self) -> Vec<CellId> {
        let mut cells = Vec::from_iter(self.last_offsets.keys().copied());
        cells.sort_unstable();
        cells
    }

    /// Returns the operations of `cell`, newest first. Only the last one can be a base.
    pub fn list_operations(&self, cell: CellId) -> impl Iterator<Item = &[u8]> {
        let mut offset = self.last_offsets.get(&cell).copied().unwrap_or(NO_OFFSET);
        std::iter::from_fn(move || {
            let (previous, mut input) = self.entries.get(offset as usize..)?.split_first_chunk()?;
            offset = u32::from_le_bytes(*previous);
            Some(decode_bytes(&mut input).expect("add_operation encoded this entry"))
        })
    }

    /// Returns the base of `cell`, which may be empty, and appends its later operations to `updates`.
    pub fn collect_operations(&self, cell: CellId, updates: &mut Vec<u8>) -> &[u8] {
        let mut operations: smallvec::SmallVec<[_; 16]> = self.list_operations(cell).collect();
        let base = operations.last().copied().filter(|oldest| starts_with_base(oldest));
        operations.truncate(operations.len() - usize::from(base.is_some()));
        operations.iter().rev().for_each(|operation| updates.extend_from_slice(operation));
        base.unwrap_or_default()
    }
}
