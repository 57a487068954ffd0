//! The entries that determine one cell's state: a base, and the updates after it.
//!
//! A base is an entry that starts with `Replace` or `Tombstone`, and so obsoletes all earlier ones.
//! The payload of each entry is a list of records of one cell.

use std::collections::BTreeMap;

use cellswarm_types::codec::DecodeError;
use cellswarm_types::{CellId, Config, LogRecord, RecordHeader, RecordUpdate, StoredCell, Value};
use smallvec::SmallVec;

use crate::StorageResult;
use crate::entry::{EntryLocation, EntrySource};

pub(crate) type RecordList = SmallVec<[LogRecord; 1]>;

pub(crate) fn get_cell(record: &LogRecord) -> CellId {
    match record {
        LogRecord::Update { cell, .. } | LogRecord::Tombstone { cell, .. } => *cell,
        LogRecord::Replace { header, .. } => header.name.id(),
    }
}

pub(crate) fn is_base(record: &LogRecord) -> bool {
    !matches!(record, LogRecord::Update { .. })
}

/// Applies `record` to the headers in `cells`, and ignores its value or delta.
pub(crate) fn apply_to_headers(cells: &mut BTreeMap<CellId, StoredCell>, record: LogRecord) {
    let cell = get_cell(&record);
    let stored = match record {
        LogRecord::Replace { header, .. } => StoredCell::Record(*header),
        LogRecord::Tombstone { config, .. } => StoredCell::Tombstone(config),
        LogRecord::Update { update, .. } => {
            if let Some(StoredCell::Record(header)) = cells.get_mut(&cell) {
                header.apply_update(&update);
            }
            return;
        }
    };
    cells.insert(cell, stored);
}

/// The result of applying a cell's records in order.
pub(crate) enum CellState {
    Absent,
    Record(Box<RecordHeader>, Value),
    Tombstone(Config),
}

impl CellState {
    fn apply_record(&mut self, record: LogRecord) -> Result<(), DecodeError> {
        match record {
            LogRecord::Replace { header, value } => {
                *self = Self::Record(header, Value::decode(&value)?);
            }
            LogRecord::Tombstone { config, .. } => *self = Self::Tombstone(config),
            LogRecord::Update { update, .. } => {
                let Self::Record(header, value) = self else { return Ok(()) };
                header.apply_update(&update);
                if let RecordUpdate::Accept { delta, .. } = update {
                    value.apply_delta(&delta)?;
                }
            }
        }
        Ok(())
    }
}

/// The entries of one cell in one log segment or snapshot, oldest first.
#[derive(Clone)]
pub(crate) struct ChainPart {
    pub source: EntrySource,
    pub locations: Vec<EntryLocation>,
    /// The records after `locations` that are in memory, because they are unsynced or prefetched.
    pub buffered_records: Vec<LogRecord>,
    pub starts_with_base: bool,
}

/// Holds its files open, which prevents their reuse, so it can be read later on any thread.
#[derive(Clone)]
pub(crate) struct Chain {
    /// Oldest first.
    parts: Vec<ChainPart>,
}

impl Chain {
    /// Consumes `newest_first` up to the first part that has a base.
    pub fn new(newest_first: impl Iterator<Item = ChainPart>) -> Self {
        let mut parts = Vec::new();
        for part in newest_first {
            let is_oldest = part.starts_with_base;
            parts.push(part);
            if is_oldest {
                break;
            }
        }
        parts.reverse();
        Self { parts }
    }

    /// Returns true if a base is followed by updates.
    pub fn is_foldable(&self) -> bool {
        let count_entries = |part: &ChainPart| part.locations.len() + part.buffered_records.len();
        self.parts.first().is_some_and(|part| part.starts_with_base)
            && self.parts.iter().map(count_entries).sum::<usize>() > 1
    }

    /// Returns the total length of the entries in `source`.
    pub fn count_bytes_in(&self, source: &EntrySource) -> u64 {
        let parts = self.parts.iter().filter(|part| part.source == *source);
        parts.flat_map(|part| &part.locations).map(|location| u64::from(location.length)).sum()
    }

    /// Reads the entries that `chains` have in `source` into memory, in one pass over the file.
    pub fn prefetch_entries<'a>(
        chains: impl Iterator<Item = &'a mut Self>,
        source: &EntrySource,
    ) -> StorageResult<()> {
        let parts = chains.flat_map(|chain| &mut chain.parts);
        let mut parts: Vec<_> = parts.filter(|part| part.source == *source).collect();
        let mut entries = Vec::new();
        for (part_index, part) in parts.iter_mut().enumerate() {
            let locations = std::mem::take(&mut part.locations);
            part.buffered_records.reserve_exact(locations.len());
            entries.extend(locations.into_iter().map(|location| (location, part_index)));
        }
        entries.sort_unstable_by_key(|(location, _)| location.index);
        let (locations, part_indexes): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
        source.read_entries(&locations, |index, records: RecordList| {
            parts[part_indexes[index]].buffered_records.extend(records);
            Ok(())
        })
    }

    /// Returns the length of each entry, oldest first.
    pub fn list_entry_lengths(&self) -> impl Iterator<Item = u64> {
        self.parts.iter().flat_map(|part| &part.locations).map(|location| location.length.into())
    }

    pub fn read_records(
        self,
        mut visit: impl FnMut(LogRecord) -> Result<(), DecodeError>,
    ) -> StorageResult<()> {
        for ChainPart { source, locations, buffered_records, .. } in self.parts {
            let mut visit =
                |record| visit(record).map_err(|error| source.file.create_corruption_error(error));
            source.read_entries(&locations, |_, records: RecordList| {
                records.into_iter().try_for_each(&mut visit)
            })?;
            buffered_records.into_iter().try_for_each(visit)?;
        }
        Ok(())
    }

    pub fn read_state(self) -> StorageResult<CellState> {
        let mut state = CellState::Absent;
        self.read_records(|record| state.apply_record(record))?;
        Ok(state)
    }

    pub fn read_value(self) -> StorageResult<Option<Value>> {
        let CellState::Record(_, value) = self.read_state()? else { return Ok(None) };
        Ok(Some(value))
    }
}
