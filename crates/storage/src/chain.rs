//! The entries that determine one cell's state: a base, and the updates after it.
//!
//! A base is an entry that starts with `Replace` or `Tombstone`, and so obsoletes all earlier ones.
//! The payload of each entry is a list of records of one cell.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cellswarm_types::{
    Ballot, CellId, Config, LastValidValue, LoadedValue, LogRecord, RecordHeader, RecordUpdate,
    StoredCell, UnverifiedValue, Value,
};
use smallvec::SmallVec;

use crate::StorageResult;
use crate::entry::{EntryLocation, EntrySource};

/// Copying a gap of this length costs about as much as another system call.
const MAX_GAP_BYTES: u64 = 2 << 10;
/// Reading a gap of this length from a card takes about as long as another request.
const MAX_PREFETCH_GAP_BYTES: u64 = 16 << 10;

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
pub(crate) enum CellState<V = Value> {
    Absent,
    Record(Box<RecordHeader>, V),
    /// The entries are intact, but their deltas do not produce the value that the host had.
    Damaged,
    Tombstone(Config),
}

impl CellState<UnverifiedValue> {
    fn apply_record(&mut self, record: LogRecord) {
        match record {
            LogRecord::Replace { header, value } => {
                let value = Value::decode(&value).map(UnverifiedValue::new);
                *self = value.map_or(Self::Damaged, |value| Self::Record(header, value));
            }
            LogRecord::Tombstone { config, .. } => *self = Self::Tombstone(config),
            LogRecord::Update { update, .. } => {
                let Self::Record(header, value) = self else { return };
                header.apply_update(&update);
                if let RecordUpdate::Accept { delta, .. } = update
                    && value.apply_delta(&delta).is_err()
                {
                    log_damaged_value(header);
                    *self = Self::Damaged;
                }
            }
        }
    }

    fn verify_checksum(self) -> CellState {
        match self {
            Self::Absent => CellState::Absent,
            Self::Record(header, value) => match value.verify_checksum() {
                Ok(value) => CellState::Record(header, value),
                Err(_) => {
                    log_damaged_value(&header);
                    CellState::Damaged
                }
            },
            Self::Damaged => CellState::Damaged,
            Self::Tombstone(config) => CellState::Tombstone(config),
        }
    }
}

fn log_damaged_value(header: &RecordHeader) {
    let (cell, version) = (header.name.as_str(), header.accepted.version);
    tracing::error!(cell, version, "the stored value differs from its host's, and needs repair");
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

    pub fn read_records(self, mut visit: impl FnMut(LogRecord)) -> StorageResult<()> {
        for ChainPart { source, locations, unsynced_records, .. } in self.parts {
            source.read_entries(&locations, MAX_GAP_BYTES, |records: RecordList| {
                records.into_iter().for_each(&mut visit);
                Ok(())
            })?;
            unsynced_records.into_iter().for_each(&mut visit);
        }
        Ok(())
    }

    pub fn read_state(self) -> StorageResult<CellState> {
        self.fold_records(|| {})
    }

    /// Like [`Self::read_state`], and calls `report_progress` after each record.
    pub fn fold_records(self, mut report_progress: impl FnMut()) -> StorageResult<CellState> {
        let mut state = CellState::Absent;
        self.read_records(|record| {
            state.apply_record(record);
            report_progress();
        })?;
        Ok(state.verify_checksum())
    }

    /// Like [`Self::read_value`], but also finds the last valid state of a damaged value.
    pub fn load_value(&self, report_progress: impl FnMut()) -> StorageResult<LoadedValue> {
        if let CellState::Record(_, value) = self.clone().fold_records(report_progress)? {
            return Ok(Ok(value));
        }
        let (mut state, mut last_valid) = (CellState::Absent, Box::<LastValidValue>::default());
        self.clone().read_records(|record| {
            if matches!(record, LogRecord::Update { update: RecordUpdate::EnterNextEpoch, .. }) {
                last_valid.id.ballot = Ballot::ZERO;
            }
            state.apply_record(record);
            if let CellState::Record(header, value) = &state {
                match value.clone().verify_checksum() {
                    Ok(value) => *last_valid = LastValidValue { id: header.accepted, value },
                    Err(_) => state = CellState::Damaged,
                }
            }
        })?;
        Ok(Err(last_valid))
    }

    pub fn read_value(self) -> StorageResult<Option<Value>> {
        let CellState::Record(_, value) = self.read_state()? else { return Ok(None) };
        Ok(Some(value))
    }
}

/// Does the work of [`Chain::read_state`] in steps.
pub(crate) struct IncrementalFold {
    state: CellState<UnverifiedValue>,
    /// The entries that are not applied yet, oldest first.
    parts: VecDeque<ChainPart>,
}

impl IncrementalFold {
    pub fn new(chain: Chain) -> Self {
        Self { state: CellState::Absent, parts: chain.parts.into() }
    }

    /// Applies entries until they reach `byte_count`. Returns the state after the last one.
    pub fn apply_entries(
        &mut self,
        byte_count: u64,
        mut report_progress: impl FnMut(),
    ) -> StorageResult<Option<CellState>> {
        let Some(mut part) = self.parts.pop_front() else {
            return Ok(Some(
                std::mem::replace(&mut self.state, CellState::Absent).verify_checksum(),
            ));
        };
        let mut total_bytes = 0;
        let end_index = part.locations.iter().position(|location| {
            let is_excess = total_bytes >= byte_count.max(1);
            total_bytes += u64::from(location.length);
            is_excess
        });
        if let Some(index) = end_index {
            let locations = part.locations.split_off(index);
            let unsynced_records = std::mem::take(&mut part.unsynced_records);
            self.parts.push_front(ChainPart { locations, unsynced_records, ..part.clone() });
        }
        Chain { parts: vec![part] }.read_records(|record| {
            self.state.apply_record(record);
            report_progress();
        })?;
        Ok(None)
    }
}

/// Reads the entries of `chains` into memory, with one pass over each file. A busy cell has an entry
/// in each commit, so reading the cells one by one would take hundreds of reads for each.
///
/// After an error, the remaining entries stay on disk.
pub(crate) fn prefetch_entries<'a>(
    chains: impl Iterator<Item = &'a mut Chain>,
    mut report_progress: impl FnMut(),
) -> StorageResult<()> {
    let mut remaining_parts = Vec::from_iter(chains.flat_map(|chain| &mut chain.parts));
    while let Some(source) = remaining_parts.first().map(|part| part.source.clone()) {
        let mut parts = Vec::from_iter(remaining_parts.extract_if(.., |part| {
            Arc::ptr_eq(&part.source.file, &source.file) && part.source.salt == source.salt
        }));
        let mut entries = Vec::new();
        for (index, part) in parts.iter().enumerate() {
            entries.extend(part.locations.iter().map(|&location| (location, index)));
        }
        entries.sort_unstable_by_key(|(location, _)| location.offset);
        let (locations, indexes): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
        let (mut records, mut entry_count) = (vec![Vec::new(); parts.len()], 0);
        source.read_entries(&locations, MAX_PREFETCH_GAP_BYTES, |list: RecordList| {
            records[indexes[entry_count]].extend(list);
            entry_count += 1;
            report_progress();
            Ok(())
        })?;
        for (part, records) in parts.iter_mut().zip(records) {
            part.unsynced_records.splice(..0, records);
            part.locations.clear();
        }
    }
    Ok(())
}
