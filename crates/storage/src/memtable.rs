//! The operations of one log file, in memory and linked by cell, until a checkpoint stores them.

use cellswarm_types::CellId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::operation::{decode_bytes, encode_bytes, starts_with_base};

const NO_OFFSET: u32 = u32::MAX;
const ENCODED: &str = "add_operation encoded this entry";

/// The operations of one cell that follow its base.
#[derive(Default)]
pub(crate) struct UpdateCursor {
    /// Newest first.
    offsets: SmallVec<[u32; 16]>,
    /// The length of those operations.
    pub byte_count: usize,
}

/// From this length on, `entries` has the capacity of a whole memtable, whose unused pages are not
/// resident. A later reallocation could add megabytes at once to a node that is near its limit.
const MAX_COPIED_BYTES: usize = 128 << 10;
const RESERVED_BYTES: usize = 4 << 20;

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
        if self.entries.len() >= MAX_COPIED_BYTES && self.entries.capacity() < RESERVED_BYTES {
            self.entries.reserve_exact(RESERVED_BYTES - self.entries.len());
        }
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

    /// Returns the base of `cell`, which may be empty, and its later operations.
    pub fn find_operations(&self, cell: CellId) -> (&[u8], UpdateCursor) {
        let (mut cursor, mut next_offset) =
            (UpdateCursor::default(), self.last_offsets.get(&cell).copied());
        while let Some(offset) = next_offset {
            let (previous, operation) = self.read_entry(offset);
            if starts_with_base(operation) {
                return (operation, cursor);
            }
            cursor.offsets.push(offset);
            cursor.byte_count += operation.len();
            next_offset = previous;
        }
        (&[], cursor)
    }

    /// Returns the operations that `cursor` has not passed, oldest first.
    pub fn list_updates(&self, cursor: &UpdateCursor) -> impl DoubleEndedIterator<Item = &[u8]> {
        cursor.offsets.iter().rev().map(|&offset| self.read_entry(offset).1)
    }

    /// Moves operations from `cursor` to `output`, until that has `max_bytes` or more.
    pub fn take_updates(&self, cursor: &mut UpdateCursor, output: &mut Vec<u8>, max_bytes: usize) {
        output.reserve(cursor.byte_count.min(max_bytes));
        while output.len() < max_bytes
            && let Some(offset) = cursor.offsets.pop()
        {
            let (_, operation) = self.read_entry(offset);
            output.extend_from_slice(operation);
            cursor.byte_count -= operation.len();
        }
    }

    /// Returns the offset of the cell's previous operation, and the operation at `offset`.
    fn read_entry(&self, offset: u32) -> (Option<u32>, &[u8]) {
        let (previous, mut input) =
            self.entries[offset as usize..].split_first_chunk().expect(ENCODED);
        let previous = Some(u32::from_le_bytes(*previous)).filter(|&offset| offset != NO_OFFSET);
        (previous, decode_bytes(&mut input).expect(ENCODED))
    }
}
