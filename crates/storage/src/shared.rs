//! The state that the log writer and maintenance share. No lock is held during I/O.

use std::sync::{Mutex, MutexGuard};

use cellswarm_types::{LogPosition, ReplicaId};

use crate::directory::Directory;
use crate::entry::EntrySource;
use crate::file_name::get_corruption_marker_name;
use crate::layout::Layout;
use crate::parity::LogParities;
use crate::segment::SegmentDescriptor;
use crate::{StorageError, StorageResult, StoreOptions, lock_mutex};

pub(crate) struct Shared {
    pub directory: Directory,
    pub replica: ReplicaId,
    pub options: StoreOptions,
    pub state: Mutex<SharedState>,
}

pub(crate) struct SharedState {
    pub layout: Layout,
    pub active_segment: SegmentDescriptor,
    pub active_source: EntrySource,
    pub synced_position: LogPosition,
    /// Covers the log up to `synced_position`.
    pub log_parities: LogParities,
    pub failure: Option<StorageError>,
}

impl SharedState {
    /// Returns true if the inactive log file holds records that no snapshot has.
    pub fn needs_checkpoint(&self) -> bool {
        let active_file = self.active_segment.is_in_second_file;
        let oldest = self.layout.segments.first();
        oldest.is_some_and(|segment| segment.descriptor.is_in_second_file != active_file)
    }
}

impl Shared {
    pub fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        lock_mutex(&self.state)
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
