//! Converts the records of a replica ID to the current format.
//!
//! # Invariant
//!
//! A conversion only adds files, which earlier releases ignore. The caller completes it by replacing
//! the identity file, and only then removes the old files. After a power loss at any point, the
//! directory therefore is whole in one of the two formats.

use std::sync::Arc;

use cellswarm_types::{CellId, ReplicaId, StoredCell};

use super::{LegacyManifest, LegacyStore};
use crate::cell_state::CellState;
use crate::directory::Directory;
use crate::entry::EntryScanner;
use crate::file_name::Format;
use crate::maintenance::Maintenance;
use crate::memtable::Memtable;
use crate::operation::{Operation, decode_operations};
use crate::recovery::{Recovery, open_durable_logs, read_or_repair};
use crate::{OpenMode, StorageError, StorageResult, StoreOptions};

/// The entries of a cell in a footer, in two header tables and in a header block, at most.
const OVERHEAD_BYTES_PER_CELL: u64 = 512;
/// The free space that the converted store needs to run, in log files.
const SPARE_LOG_COUNT: u64 = 4;

/// Writes the data files and the empty log of the converted store, but not its manifest.
pub(crate) fn convert_replica(
    directory: &Directory,
    options: &StoreOptions,
    replica: ReplicaId,
) -> StorageResult<Recovery> {
    let remove_converted_files =
        || directory.remove_files(|name| Format::Current.parse_replica(name) == Some(replica));
    // These remain of an interrupted conversion.
    remove_converted_files()?;
    let is_known_corrupt = options.mode == OpenMode::RepairOrRetire;
    let (manifest, store) = read_or_repair(directory, replica, is_known_corrupt, |manifest| {
        open_durable_logs(directory, &manifest)?;
        let mut store = LegacyStore::scan_files(directory, &manifest)?;
        store.corruption.take().map_or(Ok((manifest, store)), Err)
    })?;
    require_free_space(directory, options, replica, &store)?;
    tracing::info!(cell_count = store.cells.len(), "converting the data directory");
    let result = write_converted_files(directory, options, manifest, &store);
    // A full disk must not stay full.
    result.inspect_err(|_| drop(remove_converted_files()))
}

/// The files of an interrupted conversion count as free space.
pub(crate) fn require_free_space(
    directory: &Directory,
    options: &StoreOptions,
    replica: ReplicaId,
    store: &LegacyStore,
) -> StorageResult<()> {
    let locations = store.cells.values().flat_map(|entries| &entries.locations);
    let required_bytes = locations.map(|(_, location)| u64::from(location.length)).sum::<u64>()
        + OVERHEAD_BYTES_PER_CELL * store.cells.len() as u64
        + SPARE_LOG_COUNT * options.log_bytes;
    let mut available_bytes = directory.get_available_bytes()?;
    for name in directory.list_files()? {
        if Format::Current.parse_replica(&name) == Some(replica) {
            available_bytes += directory.open_file(&name)?.get_length()?;
        }
    }
    if available_bytes >= required_bytes {
        return Ok(());
    }
    let path = directory.get_path();
    Err(StorageError::NoSpaceForConversion { path, required_bytes, available_bytes })
}

fn write_converted_files(
    directory: &Directory,
    options: &StoreOptions,
    LegacyManifest { replica, page_bytes, boots, .. }: LegacyManifest,
    store: &LegacyStore,
) -> StorageResult<Recovery> {
    let mut recovery =
        Recovery::create_empty(directory, replica, page_bytes, boots, store.end_position)?;
    // No base is rewritten for its age, which would take more space.
    let options = StoreOptions { max_checkpoint_count: usize::MAX, ..options.clone() };
    let (shared, mut memtable) = recovery.take_shared_state(directory, &options);
    let mut maintenance = Maintenance::new(shared.clone(), recovery.manifest.clone());
    let snapshots = store.sources[..store.snapshot_count].iter().cloned();
    let mut scanners = snapshots.map(EntryScanner::new).collect::<StorageResult<Vec<_>>>()?;
    let mut cells = store.list_cells().peekable();
    while let Some(cell) = cells.next() {
        add_cell(&mut memtable, cell, &store.read_operations_with(&mut scanners, cell)?);
        if memtable.count_bytes() >= options.get_memtable_bytes() || cells.peek().is_none() {
            shared.lock_state().closed_memtable = Some(Arc::new(std::mem::take(&mut memtable)));
            maintenance.run_unpublished_jobs()?;
        }
    }
    recovery.catalog = std::mem::take(&mut shared.lock_state().catalog);
    recovery.read_cells()?;
    Ok(recovery)
}

/// Adds the state that results from `operations`. A damaged value stays damaged, under its header.
fn add_cell(memtable: &mut Memtable, cell: CellId, operations: &[u8]) {
    let mut add_operation = |operation: Operation| {
        let mut encoded = Vec::new();
        operation.encode(&mut encoded);
        memtable.add_operation(cell, &encoded);
    };
    let mut stored: Option<StoredCell> = None;
    decode_operations(operations).for_each(|operation| operation.apply_to_header(&mut stored));
    let header_operation = Operation::from_stored_cell(stored.expect("a cell starts with a base"));
    match CellState::from_operations(&[operations], &mut || {}) {
        CellState::Intact(header, value) => {
            add_operation(Operation::Replace { header, value: &value.encode() })
        }
        CellState::Absent => add_operation(header_operation),
        CellState::Damaged(last_valid, _) => {
            add_operation(header_operation);
            add_operation(Operation::Damaged {
                id: last_valid.id,
                value: &last_valid.value.encode(),
            });
        }
    }
}
