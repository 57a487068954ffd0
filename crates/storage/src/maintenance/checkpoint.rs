//! A checkpoint: writes the operations of the inactive log file as one data file, so that this log
//! file can be reused. It sorts operations, and reads no value from the disk.

use std::sync::Arc;

use cellswarm_types::CellId;

use super::JobContext;
use crate::StorageResult;
use crate::catalog::Catalog;
use crate::data_file::{EntryKind, FileNumber};
use crate::headers::HeaderBlock;
use crate::memtable::{Memtable, UpdateCursor};
use crate::operation::{Operation, decode_operations, encode_bytes, encode_cell};
use crate::partition::PartitionId;

pub(crate) struct Checkpoint {
    memtable: Arc<Memtable>,
    /// The cells whose bases and header changes are not collected yet, in ascending order.
    remaining_cells: std::vec::IntoIter<CellId>,
    /// The cells with operations for a chunk. They are sorted after the last base.
    updated_cells: Vec<(PartitionId, CellId)>,
    /// The number of `updated_cells` that are written.
    written_count: usize,
    /// The operations of the next of `updated_cells`, if the last chunk had only a part of them.
    unwritten_updates: Option<UpdateCursor>,
    removed_cells: Vec<CellId>,
    /// The `updated_cells` whose last operation leaves them deleted.
    deleted_cells: Vec<CellId>,
    header_blocks: Vec<HeaderBlock>,
}

impl Checkpoint {
    pub fn new(memtable: Arc<Memtable>) -> Self {
        Self {
            remaining_cells: memtable.list_cells().into_iter(),
            memtable,
            updated_cells: Vec::new(),
            written_count: 0,
            unwritten_updates: None,
            removed_cells: Vec::new(),
            deleted_cells: Vec::new(),
            header_blocks: Vec::new(),
        }
    }

    /// Handles one cell, chunk or header block. Returns the bytes handled, or `None` at the end.
    pub fn advance(&mut self, context: &mut JobContext) -> StorageResult<Option<u64>> {
        if let Some(cell) = self.remaining_cells.next() {
            let byte_count = self.collect_cell(context, cell)?;
            if self.remaining_cells.len() == 0 {
                self.updated_cells.sort_unstable();
                self.header_blocks.reverse();
            }
            Ok(Some(byte_count))
        } else if self.written_count < self.updated_cells.len() {
            self.write_chunk(context).map(Some)
        } else if let Some(block) = self.header_blocks.pop() {
            context.output.write_header_block(&block)?;
            Ok(Some(block.bytes.len() as u64))
        } else {
            Ok(None)
        }
    }

    fn collect_cell(&mut self, context: &mut JobContext, cell: CellId) -> StorageResult<u64> {
        let (base, mut updates) = self.memtable.find_operations(cell);
        let update_bytes = updates.byte_count;
        let block_bytes = context.shared.options.get_header_block_bytes();
        if self.header_blocks.last().is_none_or(|block| block.bytes.len() >= block_bytes) {
            self.header_blocks.push(HeaderBlock::default());
        }
        self.header_blocks.last_mut().expect("a block exists").add_changes(
            cell,
            base,
            self.memtable.list_updates(&updates),
        );
        let partition = if base.is_empty() {
            context.shared.lock_state().catalog.index.get(cell).map(|entry| entry.partition)
        } else if let Ok(Operation::Tombstone(_)) = Operation::decode(&mut &base[..]) {
            self.removed_cells.push(cell);
            None
        } else if update_bytes >= base.len() {
            // A new cell's state arrives as a delta, and its partition must be chosen by that size.
            let (mut new_base, mut part) = (base.to_vec(), Vec::new());
            while updates.byte_count > 0 {
                let part_bytes = new_base.len().max(context.shared.options.step_bytes as usize);
                self.memtable.take_updates(&mut updates, &mut part, part_bytes);
                new_base = context.shared.apply_updates(&new_base, &part, context.report_progress);
                part.clear();
            }
            context.output.write_base(context.allocator, cell, &new_base)?;
            return Ok((base.len() + update_bytes) as u64);
        } else {
            Some(context.output.write_base(context.allocator, cell, base)?)
        };
        if let Some(id) = partition.filter(|_| update_bytes > 0) {
            self.updated_cells.push((id, cell));
            let last =
                self.memtable.list_updates(&updates).rev().take(1).flat_map(decode_operations);
            self.deleted_cells.extend(last.filter(Operation::is_deletion).map(|_| cell));
        }
        Ok((base.len() + update_bytes / 4) as u64)
    }

    fn write_chunk(&mut self, context: &mut JobContext) -> StorageResult<u64> {
        let (partition, _) = self.updated_cells[self.written_count];
        let (mut chunk, mut updates) = (Vec::new(), Vec::new());
        let step_bytes = context.shared.options.step_bytes as usize;
        while let Some(&(other, cell)) = self.updated_cells.get(self.written_count)
            && other == partition
            && chunk.len() < step_bytes
        {
            let cursor =
                self.unwritten_updates.get_or_insert_with(|| self.memtable.find_operations(cell).1);
            updates.clear();
            // A cell with further operations thus ends the chunk.
            self.memtable.take_updates(cursor, &mut updates, step_bytes - chunk.len());
            encode_cell(cell, &mut chunk);
            encode_bytes(&updates, &mut chunk);
            if cursor.byte_count == 0 {
                self.unwritten_updates = None;
                self.written_count += 1;
            }
        }
        context.output.writer.keeps_cache = false;
        context.output.writer.append_entry(EntryKind::Chunk(partition), &chunk)?;
        Ok(chunk.len() as u64)
    }

    /// Records what the footer of the written file, `number`, does not list.
    pub fn update_catalog(&self, catalog: &mut Catalog, number: FileNumber) {
        self.removed_cells.iter().for_each(|&cell| catalog.remove_cell(cell));
        for &(_, cell) in &self.updated_cells {
            catalog.index.get_mut(cell).expect("an updated cell has a base").last_chunk_file =
                number;
        }
        for entry in self.deleted_cells.iter().filter_map(|&cell| catalog.index.get(cell)) {
            if let Some(partition) = catalog.partitions.get_mut(&entry.partition) {
                partition.deleted_bytes += u64::from(entry.base.length);
            }
        }
    }
}
