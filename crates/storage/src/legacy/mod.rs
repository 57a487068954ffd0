//! Reads the files of format versions 1 to 5, to convert them or as those of a retired replica ID.
//!
//! They are a log with one record in each entry, and snapshots with one entry per cell in ascending
//! order. Each payload is a postcard list of [`LogRecord`]s of one cell.
//!
//! # Invariant
//!
//! No update is applied after a gap in which another update of the same cell may be lost.

mod conversion;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use cellswarm_types::{CellId, LogPosition, LogRecord, ReplicaId};
use serde::{Deserialize, Serialize};

pub(crate) use self::conversion::{convert_replica, require_free_space};
use crate::directory::Directory;
use crate::entry::{EntryLocation, EntryScanner, EntrySource};
use crate::file_name::Format;
use crate::manifest::{FileList, Manifest};
use crate::operation::Operation;
use crate::segment::{LogVisitor, ReplayedLog, Segment};
use crate::{StorageError, StorageResult};

const ALL_CELLS: RangeInclusive<CellId> = CellId(0)..=CellId(u64::MAX);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotDescriptor {
    number: u64,
    length: u64,
}

impl FileList for Vec<SnapshotDescriptor> {
    const FORMAT: Format = Format::Legacy;
}

pub(crate) type LegacyManifest = Manifest<Vec<SnapshotDescriptor>>;

#[derive(Default)]
struct CellEntries {
    /// From the last base on, each with its index in `sources`.
    locations: Vec<(u32, EntryLocation)>,
    /// False if an update after these may be lost.
    is_complete: bool,
}

#[derive(Default)]
pub(crate) struct LegacyStore {
    /// The snapshots, and then the segments.
    sources: Vec<EntrySource>,
    snapshot_count: usize,
    cells: BTreeMap<CellId, CellEntries>,
    end_position: LogPosition,
    /// The first damage that the scan has found.
    corruption: Option<StorageError>,
}

impl LegacyStore {
    /// Verifies and indexes every entry. Damage is no error.
    pub fn scan_files(directory: &Directory, manifest: &LegacyManifest) -> StorageResult<Self> {
        let mut store = Self::default();
        for &descriptor in &manifest.files {
            store.scan_snapshot(directory, manifest.replica, descriptor)?;
        }
        store.snapshot_count = store.sources.len();
        let log = ReplayedLog::read_entries(directory, manifest, &mut store)?;
        store.end_position = log.next_segment.start_position;
        Ok(store)
    }

    pub fn list_cells(&self) -> impl Iterator<Item = CellId> {
        self.cells.keys().copied()
    }

    /// Returns the encoded operations of `cell`.
    pub fn read_operations(&self, cell: CellId) -> StorageResult<Vec<u8>> {
        self.read_operations_with(&mut [], cell)
    }

    /// Reads the first sources through `scanners`, whose read-ahead serves the following cells.
    fn read_operations_with(
        &self,
        scanners: &mut [EntryScanner],
        cell: CellId,
    ) -> StorageResult<Vec<u8>> {
        let mut operations = Vec::new();
        for &(index, location) in
            self.cells.get(&cell).iter().flat_map(|entries| &entries.locations)
        {
            let source = &self.sources[index as usize];
            let records: Vec<LogRecord> = match scanners.get_mut(index as usize) {
                Some(scanner) => {
                    let entry = scanner.read_entry(location.offset, location.index)?;
                    entry.ok_or_else(|| source.create_checksum_error(location.offset))?;
                    source.file.decode_payload(scanner.get_payload(location))?
                }
                None => source.file.decode_payload(&source.read_payload(location)?)?,
            };
            records
                .iter()
                .for_each(|record| Operation::from_record(record).1.encode(&mut operations));
        }
        Ok(operations)
    }

    fn scan_snapshot(
        &mut self,
        directory: &Directory,
        replica: ReplicaId,
        SnapshotDescriptor { number, length }: SnapshotDescriptor,
    ) -> StorageResult<()> {
        let name = Format::Legacy.get_data_name(replica, number);
        let create_error = |cells: &RangeInclusive<CellId>| {
            let detail = format!("the entries of cells {cells:?} are damaged or missing");
            directory.create_corruption_error(&name, detail)
        };
        let Some(file) = directory.open_optional_file(&name)? else {
            self.record_loss(ALL_CELLS, create_error(&ALL_CELLS));
            return Ok(());
        };
        let source = EntrySource::new(file, &("snapshot", replica, number));
        let mut scanner = EntryScanner::new(source.clone())?;
        self.sources.push(source);
        let (mut offset, mut index, mut next_cell, mut has_gap) = (0, 0, CellId(0), false);
        while offset < length {
            if let Some(location) = scanner.read_entry(offset, index)? {
                let cell = self.add_entry(location, scanner.get_payload(location))?;
                if std::mem::take(&mut has_gap) && cell > next_cell {
                    let cells = next_cell..=CellId(cell.0 - 1);
                    self.record_loss(cells.clone(), create_error(&cells));
                }
                next_cell = CellId(cell.0.saturating_add(1));
            } else {
                has_gap = true;
            }
            let Some(location) = scanner.read_location(offset, index)? else { break };
            (offset, index) = (location.get_end_offset(), index + 1);
        }
        if has_gap {
            let cells = next_cell..=*ALL_CELLS.end();
            self.record_loss(cells.clone(), create_error(&cells));
        }
        Ok(())
    }

    /// Indexes an entry of the last source, and returns its cell.
    fn add_entry(&mut self, location: EntryLocation, payload: &[u8]) -> StorageResult<CellId> {
        let source_index = self.sources.len() - 1;
        // A list starts with its length.
        let (_, record): (usize, LogRecord) =
            self.sources[source_index].file.decode_payload(payload)?;
        let (cell, _) = Operation::from_record(&record);
        if !matches!(record, LogRecord::Update { .. }) {
            self.cells.insert(cell, CellEntries { locations: Vec::new(), is_complete: true });
        }
        if let Some(entries) = self.cells.get_mut(&cell).filter(|entries| entries.is_complete) {
            entries.locations.push((source_index as u32, location));
        }
        Ok(cell)
    }

    fn record_loss(&mut self, cells: RangeInclusive<CellId>, error: StorageError) {
        self.cells.range_mut(cells).for_each(|(_, entries)| entries.is_complete = false);
        self.corruption.get_or_insert(error);
    }
}

impl LogVisitor for LegacyStore {
    fn visit_entry(
        &mut self,
        segment: &Segment,
        location: EntryLocation,
        payload: &[u8],
    ) -> StorageResult<u64> {
        if segment.entry_count == 0 {
            self.sources.push(segment.source.clone());
        }
        self.add_entry(location, payload).map(|_| 1)
    }

    fn visit_gap(&mut self, error: StorageError) -> StorageResult<()> {
        self.record_loss(ALL_CELLS, error);
        Ok(())
    }
}
