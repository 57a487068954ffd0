//! The synchronous, deterministic interface of a data directory. It has no threads and no clock.

use std::sync::{Arc, Mutex};

use cellswarm_types::{CellId, LoadedValue, LogPosition, LogRecord, PageRead, ReplicaId, Value};

use crate::directory::Directory;
use crate::identity::open_replica;
use crate::log_writer::LogWriter;
use crate::maintenance::Maintenance;
use crate::reader::{Chain, Reader, read_pages};
use crate::shared::Shared;
use crate::{
    BootHistory, FileSystem, NamedFiles, Origin, StorageError, StorageEvent, StorageResult,
    StorageStatistics, StoreOptions, StoredCells, lock_mutex,
};

/// What [`Store::open`] found. All of it is durable.
#[derive(Debug)]
pub struct Recovered {
    pub replica: ReplicaId,
    pub origin: Origin,
    pub boots: BootHistory,
    pub position: LogPosition,
    pub cells: StoredCells,
    /// The cells whose values were found damaged before this start, and may not be repaired yet.
    pub damaged_cells: Vec<CellId>,
    /// The earlier replica IDs whose files are kept for [`crate::RetiredStore`], newest first.
    pub retired_replicas: Vec<ReplicaId>,
}

/// The caller appends records and calls [`Self::sync_log`] when its [`crate::SyncPolicy`] says so.
/// In between it calls [`Self::run_maintenance_step`] while [`Self::needs_maintenance`],
/// [`Self::record_synced_position`] once a second, and [`Self::run_scrub_step`] occasionally.
///
/// After any error the store has failed: appends and loads still work, but everything else returns
/// that error until [`Self::resume`] succeeds. After corruption it never does; open the directory
/// again, which repairs the log or retires the replica ID.
pub struct Store {
    pub(crate) shared: Arc<Shared>,
    pub(crate) writer: LogWriter,
    pub(crate) maintenance: Maintenance,
    reader: Mutex<Reader>,
    named_files: NamedFiles,
}

impl Store {
    /// Verifies the headers and the log, and starts a boot. An empty or corrupt directory gets a new replica ID.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        options: StoreOptions,
    ) -> StorageResult<(Self, Recovered)> {
        let directory = Directory::new(file_system, options.page_bytes);
        let (identity, mut recovery, origin) = open_replica(&directory, &options)?;
        let (shared, memtable) = recovery.take_shared_state(&directory, &options);
        let recovered = Recovered {
            replica: identity.replica,
            origin,
            boots: recovery.manifest.boots.clone(),
            position: recovery.manifest.synced_position,
            cells: recovery.cells,
            damaged_cells: shared.lock_state().catalog.damaged_cells.iter().copied().collect(),
            retired_replicas: identity.retired,
        };
        let writer = LogWriter::new(shared.clone(), recovery.log_files, memtable);
        let maintenance = Maintenance::new(shared.clone(), recovery.manifest);
        let (reader, named_files) = (Mutex::default(), NamedFiles::new(directory));
        Ok((Self { shared, writer, maintenance, reader, named_files }, recovered))
    }

    /// Buffers `record` and returns its position, which is the previous one plus 1. No I/O.
    pub fn append_record(&mut self, record: &LogRecord) -> LogPosition {
        self.writer.append_record(record)
    }

    /// Makes every appended record durable with one sync, and returns the synced position.
    pub fn sync_log(&mut self) -> StorageResult<LogPosition> {
        self.writer.sync_log()
    }

    pub fn get_unsynced_bytes(&self) -> u64 {
        self.writer.get_unsynced_bytes()
    }

    /// Returns the value as of every appended record, synced or not, or `None` if `cell` is absent,
    /// has a tombstone, or has a damaged value.
    pub fn load_value(&self, cell: CellId) -> StorageResult<Option<Value>> {
        self.load_last_valid_value(cell).map(Result::ok)
    }

    /// Like [`Self::load_value`], and returns what a damaged value held before its damage.
    pub fn load_last_valid_value(&self, cell: CellId) -> StorageResult<LoadedValue> {
        self.load_chain(&self.writer.find_chain(cell))
    }

    /// Performs a [`crate::Command::LoadPatchBase`].
    pub fn load_patch_base(&self, cell: CellId) -> StorageResult<LoadedValue> {
        self.load_chain(&self.writer.find_chain(cell).into_patch_base(&self.shared.options))
    }

    fn load_chain(&self, chain: &Chain) -> StorageResult<LoadedValue> {
        let state = lock_mutex(&self.reader).load_state(&self.shared, chain, &mut || {});
        Ok(self.shared.record_failure(state)?.into_loaded_value())
    }

    /// Performs a [`crate::Command::ReadPages`].
    pub fn read_pages(&self, read: PageRead) -> Option<Vec<u8>> {
        read_pages(&self.shared, read)
    }

    /// Performs a [`crate::Command::RequestFold`].
    pub fn request_fold(&self, cell: CellId) {
        self.shared.request_fold(cell);
    }

    pub fn needs_maintenance(&self) -> bool {
        self.maintenance.has_work()
    }

    /// Advances a checkpoint, fold or merge of headers, if one is due, by about `step_bytes` or one
    /// value. Returns what a finished one has found.
    pub fn run_maintenance_step(&mut self) -> StorageResult<Vec<StorageEvent>> {
        self.maintenance.run_step(&mut || {})
    }

    /// Records the synced position if it changed, so that recovery treats damage below it as
    /// corruption instead of a torn tail.
    pub fn record_synced_position(&mut self) -> StorageResult<()> {
        self.maintenance.record_synced_position()
    }

    /// Verifies that no file is missing, and the next `step_bytes` of stored entries, cyclically.
    /// Damage to a value is no error: a later maintenance step reports its cell.
    pub fn run_scrub_step(&mut self) -> StorageResult<()> {
        self.maintenance.run_scrub_step()
    }

    pub fn get_failure(&self) -> Option<StorageError> {
        self.shared.get_failure()
    }

    /// Ends an I/O failure if the disk works again: rewrites all unsynced records from memory,
    /// syncs them and returns the synced position.
    pub fn resume(&mut self) -> StorageResult<LogPosition> {
        self.writer.resume()
    }

    pub fn get_named_files(&self) -> NamedFiles {
        self.named_files.clone()
    }

    pub fn get_statistics(&self) -> StorageStatistics {
        *self.shared.directory.lock_statistics()
    }
}
