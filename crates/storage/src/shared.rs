//! The state that the log writer, loads and maintenance share. No lock is held during I/O.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use cellswarm_types::{CellId, ReplicaId};

use crate::catalog::Catalog;
use crate::cell_state::{CellState, DamageCause};
use crate::data_file::StoredFile;
use crate::directory::Directory;
use crate::file_name::get_corruption_marker_name;
use crate::memtable::Memtable;
use crate::parity::LogParities;
use crate::partition::PartitionId;
use crate::segment::Segment;
use crate::{StorageError, StorageResult, StoreOptions, lock_mutex};

/// A fold on request writes at most this multiple of the deltas that it folds.
const MAX_REQUESTED_FOLD_AMPLIFICATION: u64 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FoldPriority {
    #[default]
    Normal,
    /// Loads or a repair wait for the fold, so it hardly pauses.
    Urgent,
}

/// Each level halves the store's buffers. With a further one, one large value would fill a memtable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryLevel {
    Normal,
    UnderPressure,
    Exhausted,
}

pub(crate) struct Shared {
    pub directory: Directory,
    pub replica: ReplicaId,
    pub options: StoreOptions,
    pub state: Mutex<SharedState>,
    /// A [`MemoryLevel`].
    pub memory_level: AtomicU8,
}

pub(crate) struct SharedState {
    /// Only maintenance changes it.
    pub catalog: Catalog,
    /// The files that the last change of the catalog has removed. A host may still read their bases,
    /// until it learns of the new ones.
    pub removed_files: Vec<Arc<StoredFile>>,
    /// The operations of the inactive log file, until the catalog has them.
    pub closed_memtable: Option<Arc<Memtable>>,
    /// The segments before the active one that a manifest copy may list, oldest first.
    pub closed_segments: Vec<Segment>,
    /// Up to its last synced entry.
    pub active_segment: Segment,
    /// Covers the log up to the end of `active_segment`.
    pub log_parities: LogParities,
    pub requested_folds: BTreeMap<PartitionId, FoldPriority>,
    pub failure: Option<StorageError>,
}

impl SharedState {
    /// Returns true if a recovery may still need the inactive log file.
    pub fn needs_inactive_log(&self) -> bool {
        let active_file = self.active_segment.descriptor.is_in_second_file;
        let oldest = self.closed_segments.first();
        oldest.is_some_and(|segment| segment.descriptor.is_in_second_file != active_file)
    }

    /// Asks for an early fold of the partition `id`, unless that would remove almost no deltas.
    pub fn request_fold(&mut self, id: PartitionId, priority: FoldPriority) {
        if self.catalog.partitions.get(&id).is_some_and(|partition| {
            partition.count_chunk_bytes() * MAX_REQUESTED_FOLD_AMPLIFICATION >= partition.base_bytes
        }) {
            let requested = self.requested_folds.entry(id).or_default();
            *requested = priority.max(*requested);
        }
    }
}

impl Shared {
    /// Returns the part of a buffer's `limit_bytes` that applies now.
    pub fn reduce_memory_limit(&self, limit_bytes: u64) -> u64 {
        limit_bytes >> self.memory_level.load(Ordering::Relaxed)
    }

    /// Performs [`CellState::from_operations`], and counts a divergence.
    pub fn compute_state(
        &self,
        operations: &[&[u8]],
        report_progress: &mut dyn FnMut(),
    ) -> CellState {
        let state = CellState::from_operations(operations, report_progress);
        if let CellState::Damaged(_, DamageCause::Divergence) = state {
            self.directory.lock_statistics().divergence_count += 1;
        }
        state
    }

    /// Returns the base that results from `base` and `updates`. The deltas of a hot cell add up to
    /// megabytes, so whatever collects them calls this to bound its memory.
    pub fn apply_updates(
        &self,
        base: &[u8],
        updates: &[u8],
        report_progress: &mut dyn FnMut(),
    ) -> Vec<u8> {
        let state = self.compute_state(&[base, updates], report_progress);
        state.encode_base().expect("no tombstone precedes updates that are applied")
    }

    pub fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        lock_mutex(&self.state)
    }

    pub fn request_fold(&self, cell: CellId) {
        let mut state = self.lock_state();
        if let Some(id) = state.catalog.index.get(cell).map(|entry| entry.partition) {
            state.request_fold(id, FoldPriority::Normal);
        }
    }

    pub fn get_failure(&self) -> Option<StorageError> {
        self.lock_state().failure.clone()
    }

    /// Runs `operation` unless the store has failed. An error of `operation` fails the store.
    pub fn run_unless_failed<T>(
        &self,
        operation: impl FnOnce() -> StorageResult<T>,
    ) -> StorageResult<T> {
        self.get_failure().map_or_else(|| self.record_failure(operation()), Err)
    }

    /// Fails the store if `result` is an error. Corruption is permanent, across restarts too.
    pub fn record_failure<T>(&self, result: StorageResult<T>) -> StorageResult<T> {
        let Err(error) = &result else { return result };
        self.directory.lock_statistics().failure_count += 1;
        {
            let failure = &mut self.lock_state().failure;
            if failure.as_ref().is_some_and(StorageError::is_corruption) {
                return result;
            }
            *failure = Some(error.clone());
        }
        if error.is_corruption() {
            let marker = self.directory.create_file(&get_corruption_marker_name(self.replica));
            if let Err(error) = marker.and_then(|_| self.directory.sync_entries()) {
                tracing::warn!(%error, "cannot write the corruption marker");
            }
        }
        result
    }
}
