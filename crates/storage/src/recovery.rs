//! Reads and verifies the headers and the log of one replica ID, and starts its next boot. It reads
//! no value outside the log.

use std::sync::{Arc, Mutex};

use cellswarm_types::ReplicaId;
use cellswarm_types::mutation::is_mutation_active;

use crate::catalog::Catalog;
use crate::data_file::StoredFile;
use crate::directory::Directory;
use crate::entry::EntryLocation;
use crate::file_name::{Format, get_corruption_marker_name};
use crate::headers::StoredCells;
use crate::manifest::{FileList, Manifest};
use crate::memtable::Memtable;
use crate::operation::{Operation, decode_cell};
use crate::parity::LogParity;
use crate::segment::{LogFiles, LogVisitor, ReplayedLog, Segment, SegmentDescriptor};
use crate::shared::{Shared, SharedState};
use crate::{BootHistory, StorageError, StorageResult, StoreOptions};

pub(crate) struct Recovery {
    pub manifest: Manifest,
    pub log_files: LogFiles,
    pub log: ReplayedLog,
    pub catalog: Catalog,
    /// Indexed like `log_files`.
    memtables: [Memtable; 2],
    pub cells: StoredCells,
}

/// Passes each cell and encoded operation of a log entry to `visit`, and returns their number.
pub(crate) fn split_log_entry(
    segment: &Segment,
    mut payload: &[u8],
    mut visit: impl FnMut(cellswarm_types::CellId, &[u8]),
) -> StorageResult<u64> {
    let convert_error = |error| segment.source.file.create_corruption_error(error);
    let mut record_count = 0;
    while !payload.is_empty() {
        let cell = decode_cell(&mut payload).map_err(convert_error)?;
        let start = payload;
        Operation::decode(&mut payload).map_err(convert_error)?;
        visit(cell, &start[..start.len() - payload.len()]);
        record_count += 1;
    }
    Ok(record_count)
}

impl LogVisitor for [Memtable; 2] {
    fn visit_entry(
        &mut self,
        segment: &Segment,
        _: EntryLocation,
        payload: &[u8],
    ) -> StorageResult<u64> {
        let memtable = &mut self[usize::from(segment.descriptor.is_in_second_file)];
        split_log_entry(segment, payload, |cell, operation| memtable.add_operation(cell, operation))
    }

    fn visit_gap(&mut self, error: StorageError) -> StorageResult<()> {
        report_corruption(error)
    }
}

/// Opens both log files, and ensures that reads of them return only durable bytes.
pub(crate) fn open_durable_logs<F: FileList>(
    directory: &Directory,
    manifest: &Manifest<F>,
) -> StorageResult<LogFiles> {
    let open_log = |is_second| {
        let file = directory.open_file(&F::FORMAT.get_log_name(manifest.replica, is_second))?;
        file.sync_and_evict_cache().map(|()| file)
    };
    Ok([open_log(false)?, open_log(true)?])
}

/// Calls `read` with the manifest of `replica`. If the records are corrupt, rewrites one damaged page
/// of each log file and calls it again. `is_known_corrupt` skips the first call.
pub(crate) fn read_or_repair<F: FileList, T>(
    directory: &Directory,
    replica: ReplicaId,
    is_known_corrupt: bool,
    read: impl Fn(Manifest<F>) -> StorageResult<T>,
) -> StorageResult<T> {
    let marker_name = get_corruption_marker_name(replica);
    let read_existing = || {
        if is_known_corrupt {
            return Err(
                directory.create_corruption_error("", "the running node found damaged records")
            );
        }
        if let Some(marker) = directory.open_optional_file(&marker_name)? {
            report_corruption(
                marker.create_corruption_error("an earlier run found damaged records"),
            )?;
        }
        read(Manifest::read_newest(directory, replica)?)
    };
    let corruption = match read_existing() {
        Err(error) if error.is_corruption() => error,
        result => return result,
    };
    let repair_existing = || {
        let (manifest, mut has_repaired) = (Manifest::<F>::read_newest(directory, replica)?, false);
        let files = open_durable_logs(directory, &manifest)?;
        for (file, parity) in files.iter().zip(&manifest.log_parities) {
            if let Some(offset) = parity.repair_file(file)? {
                let name = file.name();
                tracing::warn!(name, offset, "rebuilt a damaged log page; the disk may be failing");
                has_repaired = true;
            }
        }
        if !has_repaired {
            return Err(corruption.clone());
        }
        let records = read(manifest)?;
        directory.remove_file(&marker_name).map(|()| records)
    };
    match repair_existing() {
        Err(error) if error.is_corruption() || error.is_unreadable() => Err(corruption),
        result => result,
    }
}

impl Recovery {
    /// Creates the empty log of a replica ID that has stored `start_position` records so far.
    pub fn create_empty(
        directory: &Directory,
        replica: ReplicaId,
        page_bytes: u64,
        boots: BootHistory,
        start_position: cellswarm_types::LogPosition,
    ) -> StorageResult<Self> {
        let create_log =
            |is_second| directory.create_file(&Format::Current.get_log_name(replica, is_second));
        let next_segment = SegmentDescriptor { start_position, ..SegmentDescriptor::default() };
        Ok(Self {
            manifest: Manifest { replica, page_bytes, boots, ..Manifest::default() },
            log_files: [create_log(false)?, create_log(true)?],
            log: ReplayedLog { segments: Vec::new(), next_segment },
            catalog: Catalog::default(),
            memtables: Default::default(),
            cells: StoredCells::default(),
        })
    }

    /// Returns only durable records, and changes no file.
    pub fn read_existing(directory: &Directory, manifest: Manifest) -> StorageResult<Self> {
        let log_files = open_durable_logs(directory, &manifest)?;
        let mut memtables = <[Memtable; 2]>::default();
        let log = ReplayedLog::read_entries(directory, &manifest, &mut memtables)?;
        let mut catalog = Catalog::default();
        for &descriptor in &manifest.files {
            let file =
                StoredFile::open(directory, manifest.replica, descriptor, manifest.page_bytes)?;
            catalog.add_file(file.clone(), &file.read_footer()?);
        }
        catalog.assume_chunks_of_all_cells();
        let cells = StoredCells::default();
        let mut recovery = Self { manifest, log_files, log, catalog, memtables, cells };
        recovery.read_cells()?;
        recovery.compute_parities()?;
        Ok(recovery)
    }

    pub fn read_cells(&mut self) -> StorageResult<()> {
        let active_index = usize::from(self.log.next_segment.is_in_second_file);
        let memtables = [1 - active_index, active_index].map(|index| &self.memtables[index]);
        self.cells = StoredCells::read_all(&mut self.catalog, memtables)?;
        self.catalog.remove_unused_files();
        Ok(())
    }

    fn compute_parities(&mut self) -> StorageResult<()> {
        let (page_bytes, mut page_counts) = (self.manifest.page_bytes, [0; 2]);
        let next_segment = self.log.next_segment;
        let ends = self.log.segments.iter().map(|segment| (segment.descriptor, segment.end_offset));
        for (segment, offset) in ends.chain([(next_segment, next_segment.start_offset)]) {
            page_counts[usize::from(segment.is_in_second_file)] = offset.div_ceil(page_bytes);
        }
        for (index, file) in self.log_files.iter().enumerate() {
            self.manifest.log_parities[index] =
                LogParity::read_file(file, page_counts[index], page_bytes)?;
            file.evict_cache(0, 0);
        }
        Ok(())
    }

    /// Durably starts a boot with a segment of its own. That segment has a new salt, so entries
    /// that survived beyond a torn tail can never become part of the log.
    pub fn start_boot(&mut self, directory: &Directory, nonce: u32) -> StorageResult<()> {
        let (manifest, log) = (&mut self.manifest, &mut self.log);
        manifest.synced_position = log.next_segment.start_position;
        manifest.boots.start_boot(manifest.synced_position, nonce);
        log.next_segment.boot_count = manifest.boots.get_boot_count();
        let segments = log.segments.iter().map(|segment| segment.descriptor);
        manifest.segments = segments.chain([log.next_segment]).collect();
        manifest.files = self.catalog.list_descriptors();
        manifest.write_both_copies(directory)?;
        directory.sync_entries()?;
        manifest.remove_unlisted_files(directory)
    }

    /// Moves the catalog and the records out. Returns them with the active log file's memtable.
    pub fn take_shared_state(
        &mut self,
        directory: &Directory,
        options: &StoreOptions,
    ) -> (Arc<Shared>, Memtable) {
        let Manifest { replica, page_bytes, .. } = self.manifest;
        let active_index = usize::from(self.log.next_segment.is_in_second_file);
        let active_file = self.log_files[active_index].clone();
        let mut state = SharedState {
            catalog: std::mem::take(&mut self.catalog),
            removed_files: Vec::new(),
            closed_memtable: None,
            closed_segments: std::mem::take(&mut self.log.segments),
            active_segment: Segment::new(replica, self.log.next_segment, active_file),
            log_parities: self.manifest.log_parities.clone(),
            requested_folds: Default::default(),
            failure: None,
        };
        let closed_memtable = std::mem::take(&mut self.memtables[1 - active_index]);
        state.closed_memtable = state.needs_inactive_log().then(|| closed_memtable.into());
        let (directory, options) =
            (directory.clone(), StoreOptions { page_bytes, ..options.clone() });
        let (state, memory_level) = (Mutex::new(state), Default::default());
        let shared = Shared { directory, replica, options, state, memory_level };
        (Arc::new(shared), std::mem::take(&mut self.memtables[active_index]))
    }
}

fn report_corruption(error: StorageError) -> StorageResult<()> {
    if is_mutation_active("ignore_corruption") { Ok(()) } else { Err(error) }
}
