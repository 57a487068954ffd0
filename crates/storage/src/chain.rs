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
    /// The records after `locations` that exist only in memory.
    pub unsynced_records: Vec<LogRecord>,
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

    pub fn has_base(&self) -> bool {
        self.parts.first().is_some_and(|part| part.starts_with_base)
    }

    /// Returns the length of each entry, oldest first.
    pub fn list_entry_lengths(&self) -> impl Iterator<Item = u64> {
        self.parts.iter().flat_map(|part| &part.locations).map(|location| location.length.into())
    }

    pub fn read_records(
        self,
        mut visit: impl FnMut(LogRecord) -> Result<(), DecodeError>,
    ) -> StorageResult<()> {
        for ChainPart { source, locations, unsynced_records, .. } in self.parts {
            let mut visit =
                |record| visit(record).map_err(|error| source.file.create_corruption_error(error));
            source.read_entries(&locations, |records: RecordList| {
                records.into_iter().try_for_each(&mut visit)
            })?;
            unsynced_records.into_iter().try_for_each(visit)?;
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
