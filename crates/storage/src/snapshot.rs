//! A snapshot: an immutable file with one entry per cell in `CellId` order, and its index.
//!
//! An entry holds either the cell's whole state, or its updates since the previous snapshots.

use std::ops::RangeInclusive;
use std::sync::Arc;

use cellswarm_types::{CellId, LogRecord, ReplicaId};
use serde::{Deserialize, Serialize};

use crate::StorageResult;
use crate::chain::{ChainPart, RecordList, get_cell, is_base};
use crate::directory::DataFile;
use crate::entry::{EntryLocation, EntryScanner, EntrySource};

/// Two interpolations among 10,000 hashes are nearly always this close.
const SEARCH_RADIUS: usize = 16;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotDescriptor {
    pub number: u64,
    pub length: u64,
}

/// The index is three parallel arrays, which need no padding: 17 bytes per cell.
pub(crate) struct Snapshot {
    pub number: u64,
    pub source: EntrySource,
    cells: Vec<CellId>,
    end_offsets: Vec<u64>,
    base_flags: Vec<bool>,
}

impl Snapshot {
    pub fn new(replica: ReplicaId, number: u64, file: Arc<DataFile>) -> Self {
        let source = EntrySource::new(file, &("snapshot", replica, number));
        Self { number, source, cells: Vec::new(), end_offsets: Vec::new(), base_flags: Vec::new() }
    }

    /// Indexes the first `length` bytes on disk and visits their records. Returns the ranges of
    /// cells whose entries may be lost, which is empty if the file is intact.
    pub fn scan_records(
        &mut self,
        length: u64,
        mut visit: impl FnMut(LogRecord),
    ) -> StorageResult<Vec<RangeInclusive<CellId>>> {
        let mut scanner = EntryScanner::new(self.source.clone())?;
        let mut lost_ranges = Vec::new();
        let mut first_lost_cell = None;
        while self.get_length() < length {
            let (offset, index) = (self.get_length(), self.get_entry_count());
            let entry = scanner.read_entry::<RecordList>(offset, index)?;
            if let Some((location, records)) = entry.filter(|(_, records)| !records.is_empty()) {
                let cell = get_cell(&records[0]);
                let last_lost_cell = CellId(cell.0.saturating_sub(1));
                lost_ranges.extend(first_lost_cell.take().map(|first| first..=last_lost_cell));
                self.add_entry(cell, location.length, is_base(&records[0]));
                records.into_iter().for_each(&mut visit);
            } else {
                // A placeholder inside the lost range keeps the indexes of later entries right.
                let cell = CellId(self.cells.last().map_or(0, |cell| cell.0.saturating_add(1)));
                let cell = *first_lost_cell.get_or_insert(cell);
                let Some(location) = scanner.read_location(offset, index)? else { break };
                self.add_entry(cell, location.length, false);
            }
        }
        lost_ranges.extend(first_lost_cell.map(|first| first..=CellId(u64::MAX)));
        self.shrink_index();
        Ok(lost_ranges)
    }

    pub fn add_entry(&mut self, cell: CellId, length: u32, is_base: bool) {
        self.cells.push(cell);
        self.end_offsets.push(self.get_length() + u64::from(length));
        self.base_flags.push(is_base);
    }

    pub fn shrink_index(&mut self) {
        self.cells.shrink_to_fit();
        self.end_offsets.shrink_to_fit();
        self.base_flags.shrink_to_fit();
    }

    pub fn get_length(&self) -> u64 {
        self.end_offsets.last().copied().unwrap_or(0)
    }

    pub fn get_descriptor(&self) -> SnapshotDescriptor {
        SnapshotDescriptor { number: self.number, length: self.get_length() }
    }

    pub fn get_entry_count(&self) -> u32 {
        self.cells.len() as u32
    }

    pub fn get_location(&self, index: u32) -> EntryLocation {
        let offset = index.checked_sub(1).map_or(0, |previous| self.end_offsets[previous as usize]);
        EntryLocation { offset, length: (self.end_offsets[index as usize] - offset) as u32, index }
    }

    pub fn list_cells(&self) -> impl Iterator<Item = CellId> {
        self.cells.iter().copied()
    }

    /// Cell IDs are hashes, so interpolation needs far fewer cache misses than a binary search.
    fn find_index(&self, cell: CellId) -> Option<usize> {
        let count = self.cells.len();
        let interpolate = |cell: CellId| (((cell.0 >> 32) * count as u64) >> 32) as usize;
        let estimate = interpolate(cell);
        let estimate = (2 * estimate).saturating_sub(interpolate(*self.cells.get(estimate)?));
        let end = count.min(estimate + SEARCH_RADIUS);
        let start = end.saturating_sub(2 * SEARCH_RADIUS);
        let is_near = (self.cells[start]..=self.cells[end - 1]).contains(&cell);
        let (start, end) = if is_near { (start, end) } else { (0, count) };
        Some(start + self.cells[start..end].binary_search(&cell).ok()?)
    }

    pub fn find_entries(&self, cell: CellId) -> Option<ChainPart> {
        let index = self.find_index(cell)?;
        Some(ChainPart {
            source: self.source.clone(),
            locations: vec![self.get_location(index as u32)],
            unsynced_records: Vec::new(),
            starts_with_base: self.base_flags[index],
        })
    }
}
