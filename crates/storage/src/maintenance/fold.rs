//! A fold: applies the chunks of one partition to its bases, and writes each value as a new base.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cellswarm_types::mutation::is_mutation_active;

use super::JobContext;
use crate::StorageResult;
use crate::catalog::Catalog;
use crate::cell_index::IndexEntry;
use crate::data_file::{Extent, FileNumber, StoredFile, list_chunk_cells};
use crate::operation::{decode_bytes, decode_cell, encode_bytes, encode_cell};
use crate::partition::PartitionId;
use crate::reader::encode_gap;
use crate::shared::Shared;

/// Reading a gap of this length from a card takes about as long as another request.
const MAX_READ_GAP_BYTES: u32 = 16 << 10;

struct LoadedChunk {
    extent: Extent,
    /// The part of the payload that concerns the current pass, or `None` if it is damaged.
    payload: Option<Vec<u8>>,
    /// The start of the first cell that is not folded yet.
    offset: usize,
}

pub(crate) struct Fold {
    files: BTreeMap<FileNumber, Arc<StoredFile>>,
    chunks: Vec<Extent>,
    /// The cells that are not folded yet, in ascending order.
    cells: VecDeque<IndexEntry>,
    /// If the chunks exceed the memory of a fold, it reads them once for each this many cells.
    cells_per_pass: usize,
    /// The number of `cells` that belong to the current pass.
    pass_cell_count: usize,
    loaded_chunks: Vec<LoadedChunk>,
    /// The payloads of the first bases of `cells`, with a gap for each damaged one.
    loaded_bases: VecDeque<Vec<u8>>,
}

impl Fold {
    pub fn new(catalog: &Catalog, id: PartitionId, shared: &Shared) -> Self {
        let partition = &catalog.partitions[&id];
        let cells = VecDeque::from_iter(
            catalog.index.iter().filter(|entry| entry.partition == id).copied(),
        );
        let extents = cells.iter().map(|entry| entry.base).chain(partition.chunks.iter().copied());
        let pass_bytes = shared.reduce_memory_limit(shared.options.get_fold_bytes());
        let pass_count = 1 + partition.count_chunk_bytes() / pass_bytes;
        Self {
            files: extents.map(|extent| (extent.file, catalog.get_file(extent))).collect(),
            chunks: partition.chunks.clone(),
            cells_per_pass: cells.len().div_ceil(pass_count as usize),
            cells,
            pass_cell_count: 0,
            loaded_chunks: Vec::new(),
            loaded_bases: VecDeque::new(),
        }
    }

    /// Reads one chunk or a few bases, or folds one cell. Returns the bytes handled, or `None` at
    /// the end.
    pub fn advance(&mut self, context: &mut JobContext) -> StorageResult<Option<u64>> {
        if self.cells.is_empty() {
            return Ok(None);
        }
        if self.pass_cell_count == 0 {
            self.pass_cell_count = self.cells_per_pass.min(self.cells.len());
            self.loaded_chunks.clear();
        }
        let byte_count = if let Some(&extent) = self.chunks.get(self.loaded_chunks.len()) {
            self.read_chunk(extent)?
        } else if self.loaded_bases.is_empty() {
            self.read_bases(context.shared.options.step_bytes)?
        } else {
            self.fold_cell(context)?
        };
        Ok(Some(byte_count))
    }

    fn read_chunk(&mut self, extent: Extent) -> StorageResult<u64> {
        let file = &self.files[&extent.file];
        let pass_cells = self.cells[0].cell..=self.cells[self.pass_cell_count - 1].cell;
        let payload = file.read_entry(extent)?.map(|chunk| {
            let mut payload = Vec::with_capacity(chunk.len());
            for (cell, operations) in list_chunk_cells(&chunk) {
                if pass_cells.contains(&cell) {
                    encode_cell(cell, &mut payload);
                    encode_bytes(operations, &mut payload);
                }
            }
            payload.shrink_to_fit();
            payload
        });
        self.loaded_chunks.push(LoadedChunk { extent, payload, offset: 0 });
        Ok(extent.length.into())
    }

    /// Reads about `step_bytes` of the next bases. Neighbors in a file share a request.
    fn read_bases(&mut self, step_bytes: u64) -> StorageResult<u64> {
        let (mut extents, mut byte_count) = (Vec::new(), 0);
        for (index, entry) in self.cells.iter().enumerate() {
            if byte_count >= step_bytes {
                break;
            }
            extents.push((entry.base, index));
            byte_count += u64::from(entry.base.length);
        }
        extents.sort_unstable();
        self.loaded_bases.resize(extents.len(), Vec::new());
        let get_end = |extent: &Extent| extent.offset + extent.length;
        for group in extents.chunk_by(|(left, _), (right, _)| {
            left.file == right.file && right.offset <= get_end(left) + MAX_READ_GAP_BYTES
        }) {
            let (first, last) = (group[0].0, group[group.len() - 1].0);
            let file = &self.files[&first.file];
            let bytes = file.read_bytes(first.offset, get_end(&last) - first.offset)?;
            for &(extent, index) in group {
                let entry =
                    &bytes[(extent.offset - first.offset) as usize..][..extent.length as usize];
                self.loaded_bases[index] =
                    file.verify_entry(extent, entry).map_or_else(encode_gap, <[u8]>::to_vec);
            }
        }
        Ok(byte_count)
    }

    fn fold_cell(&mut self, context: &mut JobContext) -> StorageResult<u64> {
        let entry = self.cells.pop_front().expect("advance has checked for a cell");
        let mut operations = self.loaded_bases.pop_front().expect("advance has read the base");
        self.pass_cell_count -= 1;
        let base_bytes = operations.len();
        for chunk in
            self.loaded_chunks.iter_mut().filter(|chunk| entry.may_need_chunk(chunk.extent))
        {
            let Some(payload) = &chunk.payload else {
                if !is_mutation_active("ignore_lost_chunk") {
                    operations.extend(encode_gap());
                }
                continue;
            };
            let mut input = &payload[chunk.offset..];
            while let Some(cell) = decode_cell(&mut input).ok().filter(|&cell| cell <= entry.cell) {
                let updates = decode_bytes(&mut input).expect("read_chunk encoded the payload");
                operations.extend_from_slice(if cell == entry.cell { updates } else { &[] });
                chunk.offset = payload.len() - input.len();
            }
        }
        let byte_count = operations.len() as u64;
        if operations.len() > base_bytes {
            let state = context.shared.compute_state(&operations, context.report_progress);
            operations =
                state.encode_base().expect("no data file has a tombstone among its values");
        }
        context.output.write_base(context.allocator, entry.cell, &operations)?;
        Ok(byte_count)
    }
}
