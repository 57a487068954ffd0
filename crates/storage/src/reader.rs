//! Loads values. The cells of a partition are loaded together after a takeover or a start, so the
//! reader keeps the chunks of the partitions that it has used lately.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellId, PageRead, Value};

use crate::cell_state::CellState;
use crate::data_file::{Extent, FileKind, FileNumber, IndexedChunk, StoredFile, locate_pages};
use crate::memtable::Memtable;
use crate::operation::Operation;
use crate::partition::PartitionId;
use crate::shared::{FoldPriority, Shared};
use crate::{StorageResult, StoreOptions};

/// A partition gets an early fold only after this many recent loads per cell. A takeover loads each
/// cell once, and would only be slowed by the fold.
const MIN_BUSY_LOADS_PER_CELL: u32 = 2;
/// After this many recent loads of a partition, the rest of its cells will probably follow.
const MIN_READAHEAD_LOAD_COUNT: u32 = 6;
/// The transfer of a longer value could cost more than the chunks that make its patch base exact.
const MAX_INEXACT_BASE_BYTES: u32 = 128 << 10;

struct StoredParts {
    partition: PartitionId,
    base: (Arc<StoredFile>, Extent),
    chunks: Vec<(Arc<StoredFile>, Extent)>,
}

/// The operations of one cell at one position. It holds its files open, so it can be read later.
pub(crate) struct Chain {
    cell: CellId,
    stored: Option<StoredParts>,
    /// The operations that no data file holds yet.
    logged_operations: Vec<u8>,
}

impl Chain {
    /// Performs no I/O.
    pub fn find(shared: &Shared, active_memtable: &Memtable, cell: CellId) -> Self {
        let state = shared.lock_state();
        let (mut logged_operations, mut has_base) = (Vec::new(), false);
        for memtable in state.closed_memtable.as_deref().into_iter().chain([active_memtable]) {
            let (base, mut updates) = memtable.find_operations(cell);
            if !base.is_empty() {
                (logged_operations, has_base) = (base.to_vec(), true);
            }
            logged_operations.reserve_exact(updates.byte_count);
            memtable.take_updates(&mut updates, &mut logged_operations, usize::MAX);
        }
        let catalog = &state.catalog;
        let stored = catalog.index.get(cell).filter(|_| !has_base).map(|entry| {
            let chunks = catalog.partitions[&entry.partition].chunks.iter().copied();
            let chunks = chunks.filter(|&chunk| entry.may_need_chunk(chunk));
            StoredParts {
                partition: entry.partition,
                base: (catalog.get_file(entry.base), entry.base),
                chunks: chunks.map(|chunk| (catalog.get_file(chunk), chunk)).collect(),
            }
        });
        Self { cell, stored, logged_operations }
    }

    /// Omits the changes of a short value with long chunks. A catch-up loads the cells of all partitions in random order,
    /// and would read megabytes of chunks for each.
    pub fn into_patch_base(mut self, options: &StoreOptions) -> Self {
        if let Some(StoredParts { base: (_, extent), chunks, .. }) = &mut self.stored
            && chunks.iter().map(|(_, chunk)| u64::from(chunk.length)).sum::<u64>()
                > options.step_bytes / 4
            && extent.length <= MAX_INEXACT_BASE_BYTES
        {
            chunks.clear();
            self.logged_operations.clear();
        }
        self
    }

    pub fn get_base(&self) -> Option<Extent> {
        self.stored.as_ref().map(|stored| stored.base.1)
    }

    /// Returns the partition whose chunks the load reads.
    pub fn get_partition(&self) -> Option<PartitionId> {
        self.stored
            .as_ref()
            .filter(|stored| !stored.chunks.is_empty())
            .map(|stored| stored.partition)
    }
}

#[derive(Default)]
struct CachedPartition {
    chunks: BTreeMap<Extent, IndexedChunk>,
    byte_count: u64,
    /// The reader's `load_count` at the last use.
    last_use: u64,
    load_count: u32,
    /// The offsets of the blocks of bases that have been read ahead.
    read_blocks: BTreeSet<(FileNumber, u32)>,
}

#[derive(Default)]
pub(crate) struct Reader {
    partitions: BTreeMap<PartitionId, CachedPartition>,
    cached_bytes: u64,
    load_count: u64,
    /// The `load_count` at the last call of [`Self::expire_partitions`].
    expiry_load_count: u64,
}

impl Reader {
    /// Damage to a base or chunk is no error, but yields [`CellState::Damaged`].
    pub fn load_state(
        &mut self,
        shared: &Shared,
        chain: &Chain,
        report_progress: &mut dyn FnMut(),
    ) -> StorageResult<CellState> {
        let Some(stored) = &chain.stored else {
            return Ok(shared.compute_state(&[&chain.logged_operations], report_progress));
        };
        let (file, extent) = &stored.base;
        self.read_bases_ahead(shared, stored);
        let stored_base = file.read_entry(*extent)?.unwrap_or_else(encode_gap);
        let (mut base, mut updates) = (Cow::from(&stored_base), Vec::new());
        if !stored.chunks.is_empty() {
            self.read_chunks(shared, chain.cell, stored, &mut |operations| {
                updates.extend_from_slice(operations);
                if updates.len() > base.len().max(shared.options.step_bytes as usize) {
                    base = shared.apply_updates(&base, &updates, report_progress).into();
                    updates.clear();
                }
                report_progress();
            })?;
        }
        let is_unchanged = matches!(base, Cow::Borrowed(_))
            && updates.is_empty()
            && chain.logged_operations.is_empty();
        let mut state =
            shared.compute_state(&[&base, &updates, &chain.logged_operations], report_progress);
        if let CellState::Intact(header, value) = &mut state
            && let Some((base, encoded)) = locate_pages(*extent, &stored_base)
        {
            let base_value = match is_unchanged {
                true => value.clone(),
                false => Value::decode(encoded).expect("compute_state has decoded the base"),
            };
            value.attach_base(&base, &base_value, header.accepted.version);
        }
        if let CellState::Damaged(..) = state {
            // The fold records the damage, so that the next start knows of it.
            let mut shared_state = shared.lock_state();
            if !shared_state.catalog.damaged_cells.contains(&chain.cell) {
                shared_state.requested_folds.insert(stored.partition, FoldPriority::Urgent);
            }
        }
        Ok(state)
    }

    /// Brings the bases around that of `stored` into the page cache with one request, during a takeover.
    /// A request for each base would cost more CPU than the rest of its load.
    fn read_bases_ahead(&mut self, shared: &Shared, stored: &StoredParts) {
        let ((file, extent), block_bytes) = (&stored.base, shared.options.step_bytes as u32 / 2);
        let Some(cached) = self.partitions.get_mut(&stored.partition).filter(|cached| {
            file.descriptor.kind == FileKind::Fold && cached.load_count >= MIN_READAHEAD_LOAD_COUNT
        }) else {
            return;
        };
        let end_offset = extent.offset + extent.length;
        for offset in (extent.offset / block_bytes * block_bytes..end_offset)
            .step_by(block_bytes as usize)
            .take(2)
        {
            if cached.read_blocks.insert((extent.file, offset)) {
                // The read of the base reports any error that concerns it.
                _ = file
                    .read_bytes(offset, block_bytes.min(file.descriptor.footer_offset - offset));
            }
            let hit_bytes = end_offset.min(offset + block_bytes) - extent.offset.max(offset);
            shared.directory.lock_statistics().readahead_hit_bytes += u64::from(hit_bytes);
        }
    }

    fn read_chunks(
        &mut self,
        shared: &Shared,
        cell: CellId,
        stored: &StoredParts,
        add_operations: &mut dyn FnMut(&[u8]),
    ) -> StorageResult<()> {
        self.load_count += 1;
        let cached = self.partitions.entry(stored.partition).or_default();
        cached.last_use = self.load_count;
        cached.load_count = cached.load_count.saturating_add(1);
        self.free_capacity(shared, stored.partition, 0);
        let mut has_missed = false;
        for (file, extent) in &stored.chunks {
            if let Some(chunk) = self.partitions[&stored.partition].chunks.get(extent) {
                add_operations(chunk.find_operations(cell));
                continue;
            }
            if !std::mem::replace(&mut has_missed, true) {
                self.shrink_cache(shared, stored.partition);
            }
            match file.read_entry(*extent)?.map(IndexedChunk::new) {
                Some(chunk) => {
                    add_operations(chunk.find_operations(cell));
                    self.insert_chunk(shared, stored.partition, *extent, chunk);
                }
                None if is_mutation_active("ignore_lost_chunk") => {}
                None => add_operations(&encode_gap()),
            }
        }
        Ok(())
    }

    /// Evicts the least recently used partitions except `id`. Returns true once `byte_count` more fit.
    fn free_capacity(&mut self, shared: &Shared, id: PartitionId, byte_count: u64) -> bool {
        // Only exhaustion halves the cache. A takeover whose chunks do not fit reads them for each load.
        let full_bytes = shared.options.get_chunk_cache_bytes();
        let cache_bytes = shared.reduce_memory_limit(2 * full_bytes).min(full_bytes);
        while self.cached_bytes + byte_count > cache_bytes {
            let others = self.partitions.iter_mut();
            let others = others.filter(|(other, cached)| **other != id && cached.byte_count > 0);
            let Some((_, oldest)) = others.min_by_key(|(_, cached)| cached.last_use) else {
                return false;
            };
            oldest.chunks.clear();
            self.cached_bytes -= std::mem::take(&mut oldest.byte_count);
        }
        true
    }

    fn insert_chunk(
        &mut self,
        shared: &Shared,
        id: PartitionId,
        extent: Extent,
        chunk: IndexedChunk,
    ) {
        let byte_count = u64::from(extent.length);
        if !self.free_capacity(shared, id, byte_count) {
            return;
        }
        let cached = self.partitions.get_mut(&id).expect("read_chunks has added the partition");
        cached.chunks.insert(extent, chunk);
        cached.byte_count += byte_count;
        self.cached_bytes += byte_count;
    }

    /// Forgets the folded partitions except `current`. If the chunks of the busy ones would fill most
    /// of the cache, asks for the folds of the largest, after which their loads need no chunk.
    fn shrink_cache(&mut self, shared: &Shared, current: PartitionId) {
        let mut state = shared.lock_state();
        let partitions = &state.catalog.partitions;
        self.retain_partitions(|id, _| id == current || partitions.contains_key(&id));
        let mut sizes = Vec::from_iter(self.partitions.iter().filter_map(|(id, cached)| {
            let partition = partitions.get(id)?;
            (cached.load_count >= MIN_BUSY_LOADS_PER_CELL * partition.cell_count)
                .then(|| (partition.count_chunk_bytes(), *id))
        }));
        sizes.sort_unstable();
        let mut busy_bytes: u64 = sizes.iter().map(|(byte_count, _)| byte_count).sum();
        let cache_bytes = shared.options.get_chunk_cache_bytes();
        while busy_bytes > cache_bytes * 2 / 3
            && let Some((byte_count, id)) = sizes.pop()
        {
            let is_urgent = busy_bytes > cache_bytes;
            state.request_fold(
                id,
                if is_urgent { FoldPriority::Urgent } else { FoldPriority::Normal },
            );
            busy_bytes -= byte_count;
        }
    }

    /// Forgets the partitions that have had no load since the previous call.
    pub fn expire_partitions(&mut self) {
        let expiry_load_count = std::mem::replace(&mut self.expiry_load_count, self.load_count);
        self.retain_partitions(|_, cached| cached.last_use > expiry_load_count);
    }

    pub fn is_empty(&self) -> bool {
        self.partitions.is_empty()
    }

    fn retain_partitions(&mut self, is_retained: impl Fn(PartitionId, &CachedPartition) -> bool) {
        self.partitions.retain(|&id, cached| is_retained(id, cached));
        self.cached_bytes = self.partitions.values().map(|cached| cached.byte_count).sum();
    }
}

/// Returns unverified bytes of a base, or `None` if its file is gone or unreadable. The host verifies
/// them, and otherwise loads the whole value, which reports any damage or failure.
pub(crate) fn read_pages(
    shared: &Shared,
    PageRead { location, length }: PageRead,
) -> Option<Vec<u8>> {
    let number = location.file.try_into().ok()?;
    let state = shared.lock_state();
    let listed = state.catalog.files.get(&number).map(|listed| &listed.file);
    let removed = || state.removed_files.iter().find(|file| file.descriptor.number == number);
    let file = listed.or_else(removed)?.clone();
    drop(state);
    file.read_bytes(location.offset.try_into().ok()?, length.try_into().ok()?).ok()
}

pub(crate) fn encode_gap() -> Vec<u8> {
    let mut output = Vec::new();
    Operation::Gap.encode(&mut output);
    output
}
