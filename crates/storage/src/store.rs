//! The synchronous, deterministic interface of a data directory. It has no threads and no clock.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use cellswarm_types::{CellId, LogPosition, LogRecord, ReplicaId, StoredCell, Value};

use crate::directory::Directory;
use crate::identity::open_replica;
use crate::log_writer::{FULL_PPM, LogWriter};
use crate::maintenance::Maintenance;
use crate::recovery::Recovery;
use crate::segment::Segment;
use crate::shared::{Shared, SharedState};
use crate::{
    BootHistory, FileSystem, NamedFiles, Origin, StorageError, StorageResult, StorageStatistics,
    StoreOptions,
};

/// What [`Store::open`] found. All of it is durable.
#[derive(Debug)]
pub struct Recovered {
    pub replica: ReplicaId,
    pub origin: Origin,
    pub boots: BootHistory,
    pub position: LogPosition,
    pub cells: BTreeMap<CellId, StoredCell>,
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
    named_files: NamedFiles,
}

impl Store {
    /// Verifies every record, and starts a boot. An empty or corrupt directory gets a new replica ID.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        options: StoreOptions,
    ) -> StorageResult<(Self, Recovered)> {
        let directory = Directory::new(file_system, options.page_bytes);
        let (identity, recovery, origin) = open_replica(&directory, &options)?;
        let Recovery { manifest, log_files, layout, cells, next_segment } = recovery;
        let recovered = Recovered {
            replica: identity.replica,
            origin,
            boots: manifest.boots.clone(),
            position: manifest.synced_position,
            cells,
            retired_replicas: identity.retired,
        };
        let segment = Segment::new(recovered.replica, next_segment, &log_files);
        let state = Mutex::new(SharedState {
            layout,
            active_segment: next_segment,
            active_source: segment.source.clone(),
            synced_position: recovered.position,
            log_parities: manifest.log_parities.clone(),
            failure: None,
        });
        let named_files = NamedFiles::new(directory.clone());
        let options = StoreOptions { page_bytes: manifest.page_bytes, ..options };
        let shared = Arc::new(Shared { directory, replica: recovered.replica, options, state });
        let writer = LogWriter::new(shared.clone(), log_files, segment);
        let maintenance = Maintenance::new(shared.clone(), manifest);
        Ok((Self { shared, writer, maintenance, named_files }, recovered))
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
    /// has a tombstone, or has deltas that fail to apply or fail their checksum.
    pub fn load_value(&self, cell: CellId) -> StorageResult<Option<Value>> {
        self.shared.record_failure(self.writer.find_chain(cell).read_value())
    }

    pub fn needs_maintenance(&self) -> bool {
        self.maintenance.has_work()
    }

    /// Advances a checkpoint or merge, if one is due, by about `step_bytes` or one value. Returns the
    /// cells whose deltas it could not fold. Their records stay as they are.
    pub fn run_maintenance_step(&mut self) -> StorageResult<Vec<CellId>> {
        let log_fill = self.writer.get_fill_ppm() as f64 / FULL_PPM as f64;
        self.maintenance.run_step(log_fill, &mut |_| true)
    }

    /// Records the synced position if it changed, so that recovery treats damage below it as
    /// corruption instead of a torn tail.
    pub fn record_synced_position(&mut self) -> StorageResult<()> {
        self.maintenance.record_synced_position()
    }

    /// Verifies that no file is missing, and the next `step_bytes` of stored entries, cyclically.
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
