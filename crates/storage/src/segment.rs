//! A log segment: consecutive records that one boot wrote to one log file, and their index.

use std::sync::Arc;

use cellswarm_types::{CellId, LogPosition, LogRecord, ReplicaId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::StorageResult;
use crate::chain::{ChainPart, RecordList, get_cell, is_base};
use crate::directory::DataFile;
use crate::entry::{EntryLocation, EntryScanner, EntrySource};

/// The log alternates between two files, which are overwritten in place.
pub(crate) type LogFiles = [Arc<DataFile>; 2];

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SegmentDescriptor {
    pub boot_count: u64,
    pub is_in_second_file: bool,
    pub start_offset: u64,
    /// The position before the segment's first record.
    pub start_position: LogPosition,
}

#[derive(Clone, Copy)]
struct IndexEntry {
    offset: u32,
    length: u32,
    /// The index of the same cell's previous entry, or one of the two constants below.
    previous: u32,
}

const BASE_ENTRY: u32 = u32::MAX;
const FIRST_UPDATE: u32 = u32::MAX - 1;

pub(crate) struct Segment {
    pub descriptor: SegmentDescriptor,
    pub source: EntrySource,
    entries: Vec<IndexEntry>,
    last_entry_by_cell: FxHashMap<CellId, u32>,
}

impl Segment {
    pub fn new(replica: ReplicaId, descriptor: SegmentDescriptor, files: &LogFiles) -> Self {
        Self::new_in_file(replica, descriptor, &files[usize::from(descriptor.is_in_second_file)])
    }

    pub fn new_in_file(
        replica: ReplicaId,
        descriptor: SegmentDescriptor,
        file: &Arc<DataFile>,
    ) -> Self {
        let source = EntrySource::new(file.clone(), &("log", replica, descriptor));
        Self { descriptor, source, entries: Vec::new(), last_entry_by_cell: FxHashMap::default() }
    }

    /// Indexes and visits the records on disk, up to `end_position` or the first invalid entry.
    pub fn scan_records(
        &mut self,
        end_position: LogPosition,
        page_bytes: u64,
        mut visit: impl FnMut(LogRecord),
    ) -> StorageResult<()> {
        let mut scanner = EntryScanner::new(self.source.clone())?;
        while self.get_end_position() < end_position {
            let (offset, index) = (self.get_end_offset(), self.get_entry_count());
            let entry = scanner.read_padded_entry::<RecordList>(offset, index, page_bytes)?;
            let Some((location, mut records)) = entry else { break };
            let Some(record) = records.pop() else { break };
            self.add_entry(&record, location.offset, location.length);
            visit(record);
        }
        Ok(())
    }

    pub fn add_entry(&mut self, record: &LogRecord, offset: u64, length: u32) {
        let previous = self.last_entry_by_cell.insert(get_cell(record), self.entries.len() as u32);
        let previous = if is_base(record) { BASE_ENTRY } else { previous.unwrap_or(FIRST_UPDATE) };
        let offset = offset.try_into().expect("checkpoints keep a log file below 4 GiB");
        self.entries.push(IndexEntry { offset, length, previous });
    }

    pub fn get_entry_count(&self) -> u32 {
        self.entries.len() as u32
    }

    pub fn get_location(&self, index: u32) -> EntryLocation {
        let IndexEntry { offset, length, .. } = self.entries[index as usize];
        EntryLocation { offset: offset.into(), length, index }
    }

    pub fn get_end_position(&self) -> LogPosition {
        self.descriptor.start_position + self.entries.len() as u64
    }

    pub fn get_end_offset(&self) -> u64 {
        let last = self.get_entry_count().checked_sub(1).map(|index| self.get_location(index));
        last.map_or(self.descriptor.start_offset, |location| location.get_end_offset())
    }

    /// Returns the segment that continues this one in the other file. Recovery derives it too, so
    /// a switch of files needs no manifest write.
    pub fn get_successor(&self) -> SegmentDescriptor {
        SegmentDescriptor {
            boot_count: self.descriptor.boot_count,
            is_in_second_file: !self.descriptor.is_in_second_file,
            start_offset: 0,
            start_position: self.get_end_position(),
        }
    }

    pub fn list_cells(&self) -> impl Iterator<Item = CellId> {
        self.last_entry_by_cell.keys().copied()
    }

    pub fn find_entries(&self, cell: CellId) -> Option<ChainPart> {
        let mut index = *self.last_entry_by_cell.get(&cell)?;
        let mut locations = Vec::new();
        while index < FIRST_UPDATE {
            locations.push(self.get_location(index));
            index = self.entries[index as usize].previous;
        }
        locations.reverse();
        Some(ChainPart {
            source: self.source.clone(),
            locations,
            unsynced_records: Vec::new(),
            starts_with_base: index == BASE_ENTRY,
        })
    }
}
