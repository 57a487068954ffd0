//! A fold: applies the chunks of one partition to its bases, and writes each value as a new base.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cellswarm_types::mutation::is_mutation_active;

use super::JobContext;
use crate::StorageResult;
use crate::catalog::Catalog;
use crate::cell_index::IndexEntry;
use crate::data_file::{Extent, FileNumber, StoredFile, list_chunk_cells};
use crate::partition::PartitionId;
use crate::reader::encode_gap;
use crate::shared::Shared;

/// Reading a gap of this length from a card takes about as long as another request.
const MAX_READ_GAP_BYTES: u32 = 16 << 10;

/// A cell of the current pass.
#[derive(Default)]
struct PassCell {
    /// Replaces the stored base once `updates` had to be applied to save memory.
    base: Option<Vec<u8>>,
    updates: Vec<u8>,
}

impl PassCell {
    fn append_updates(&mut self, operations: &[u8]) {
        // Doubling would waste a quarter of the fold's memory.
        if self.updates.capacity() - self.updates.len() < operations.len() {
            self.updates.reserve_exact(operations.len() + self.updates.len() / 4);
        }
        self.updates.extend_from_slice(operations);
    }
}

pub(crate) struct Fold {
    files: BTreeMap<FileNumber, Arc<StoredFile>>,
    chunks: Vec<Extent>,
    /// The cells that are not folded yet, in ascending order.
    cells: VecDeque<IndexEntry>,
    /// If the chunks exceed the memory of a fold, it reads them once for each this many cells.
    cells_per_pass: usize,
    /// One for each of the first `cells`.
    pass_cells: VecDeque<PassCell>,
    /// The number of `chunks` that the current pass has read.
    read_chunk_count: usize,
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
            pass_cells: VecDeque::new(),
            read_chunk_count: 0,
            loaded_bases: VecDeque::new(),
        }
    }

    /// Reads one chunk or a few bases, or folds one cell. Returns the bytes handled, or `None` at
    /// the end.
    pub fn advance(&mut self, context: &mut JobContext) -> StorageResult<Option<u64>> {
        if self.cells.is_empty() {
            return Ok(None);
        }
        if self.pass_cells.is_empty() {
            self.pass_cells
                .resize_with(self.cells_per_pass.min(self.cells.len()), PassCell::default);
            self.read_chunk_count = 0;
        }
        let byte_count = if let Some(&extent) = self.chunks.get(self.read_chunk_count) {
            self.read_chunk(extent)?;
            u64::from(extent.length) + self.limit_pass_memory(context)?
        } else if self.loaded_bases.is_empty() {
            self.read_bases(context.shared.options.step_bytes)?
        } else {
            self.fold_cell(context)?
        };
        Ok(Some(byte_count))
    }

    fn read_chunk(&mut self, extent: Extent) -> StorageResult<()> {
        let chunk = self.files[&extent.file].read_entry(extent)?;
        let mut chunk_cells = list_chunk_cells(chunk.as_deref().unwrap_or_default()).peekable();
        let cells = std::iter::zip(&self.cells, &mut self.pass_cells);
        for (entry, pass_cell) in cells.filter(|(entry, _)| entry.may_need_chunk(extent)) {
            if chunk.is_none() && !is_mutation_active("ignore_lost_chunk") {
                pass_cell.append_updates(&encode_gap());
            }
            while let Some((cell, operations)) =
                chunk_cells.next_if(|&(cell, _)| cell <= entry.cell)
            {
                pass_cell.append_updates(if cell == entry.cell { operations } else { &[] });
            }
        }
        self.read_chunk_count += 1;
        Ok(())
    }

    /// Passes have equal numbers of cells, so one with a hot cell has more than its share of the
    /// chunks. This applies the longest updates until the rest are short and fit, and returns their length.
    fn limit_pass_memory(&mut self, context: &mut JobContext) -> StorageResult<u64> {
        let shared = context.shared;
        let max_bytes = shared.reduce_memory_limit(shared.options.get_fold_bytes()) as usize;
        let initial_bytes: usize = self.pass_cells.iter().map(|cell| cell.updates.len()).sum();
        let mut byte_count = initial_bytes;
        while let Some((entry, cell)) = std::iter::zip(&self.cells, &mut self.pass_cells)
            .filter(|(entry, cell)| {
                cell.updates.len() > cell.base.as_ref().map_or(entry.base.length as usize, Vec::len)
            })
            .max_by_key(|(_, cell)| cell.updates.len())
            && (byte_count > max_bytes || cell.updates.len() as u64 > shared.options.step_bytes)
        {
            let PassCell { base, updates } = std::mem::take(cell);
            let base = match base {
                Some(base) => base,
                None => {
                    self.files[&entry.base.file].read_entry(entry.base)?.unwrap_or_else(encode_gap)
                }
            };
            cell.base = Some(shared.apply_updates(&base, &updates, context.report_progress));
            byte_count -= updates.len();
        }
        Ok((initial_bytes - byte_count) as u64)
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
        let stored_base = self.loaded_bases.pop_front().expect("advance has read the base");
        let PassCell { base, updates } =
            self.pass_cells.pop_front().expect("advance has started a pass");
        let mut base = base.unwrap_or(stored_base);
        let byte_count = (base.len() + updates.len()) as u64;
        if !updates.is_empty() {
            base = context.shared.apply_updates(&base, &updates, context.report_progress);
        }
        context.output.write_base(context.allocator, entry.cell, &base)?;
        Ok(byte_count)
    }
}
