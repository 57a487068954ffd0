//! Reads one state key of many hosted cells, past the value cache.
//!
//! A value or page that is not in memory is loaded for the read alone, and then dropped. So a query
//! evicts nothing, and holds only as many values as it has loads.

use std::collections::VecDeque;

use cellswarm_types::{CellId, CellName, KeyRange, LoadedValue, PageRead, Section, Table};

use super::{Reading, StateSelector};
use crate::context::Context;
use crate::replica_table::ReplicaTable;

/// Over all queries. The load of a live request waits behind at most this many.
const MAX_PENDING_LOADS: usize = 4;
/// A step ends after this many bytes of entries. Each cell counts as [`CELL_COST_BYTES`] more.
const STEP_BYTES: usize = 16 << 10;
const CELL_COST_BYTES: usize = 256;
/// A read that ends before it could start a cell gives up this many, so that paging advances.
const MAX_SKIPPED_CELLS: usize = 256;

/// A read starts no further cell once its matches reach either limit.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct ReadLimits {
    pub match_count: usize,
    pub match_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadProgress {
    /// The next step can follow at once.
    Ready,
    WaitingForDisk,
    Finished,
}

#[derive(Default)]
pub struct ReadResult {
    pub readings: Vec<Reading>,
    /// The cells that this node no longer hosts, or could not load.
    pub unread_cells: Vec<CellName>,
    /// If set, the read has not examined the cells after this one.
    pub last_cell: Option<CellId>,
}

struct StateRead {
    read_id: u64,
    selector: StateSelector,
    /// What remains of them.
    limits: ReadLimits,
    cells: VecDeque<CellName>,
    result: ReadResult,
}

impl StateRead {
    fn take_cell(&mut self) -> Option<CellName> {
        let name = self.cells.pop_front()?;
        self.result.last_cell = (!self.cells.is_empty()).then(|| name.id());
        Some(name)
    }

    fn has_more_work(&self) -> bool {
        !self.cells.is_empty() && self.limits.match_count > 0 && self.limits.match_bytes > 0
    }

    /// Returns the length of the entry, or `None` if its page is evicted from `state`.
    fn add_reading(&mut self, mut reading: Reading, state: &Table) -> Option<usize> {
        let entry = state.try_get(&self.selector.key).ok()?;
        reading.value = entry.and_then(|entry| self.selector.select_value(entry));
        if let Some(value) = &reading.value {
            let ReadLimits { match_count, match_bytes } = &mut self.limits;
            *match_count = match_count.saturating_sub(1);
            *match_bytes = match_bytes.saturating_sub(value.count_bytes());
        }
        self.result.readings.push(reading);
        Some(entry.map_or(0, <[u8]>::len))
    }
}

struct PendingLoad {
    load_id: u64,
    read_id: u64,
    reading: Reading,
    /// For a read of one page: a copy of the state that lacks it.
    partial_state: Option<(Table, PageRead)>,
}

#[derive(Default)]
pub(crate) struct StateReader {
    reads: Vec<StateRead>,
    /// A load stays here until it ends, even if its read has ended.
    loads: Vec<PendingLoad>,
}

impl StateReader {
    /// `cells` is in order of ID. The caller limits the number of reads, and must finish each one.
    pub fn start_read(
        &mut self,
        read_id: u64,
        selector: StateSelector,
        cells: Vec<CellName>,
        limits: ReadLimits,
    ) {
        let (cells, result) = (cells.into(), ReadResult::default());
        self.reads.push(StateRead { read_id, selector, limits, cells, result });
    }

    pub fn advance_read(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        read_id: u64,
    ) -> ReadProgress {
        let Some(read) = self.reads.iter_mut().find(|read| read.read_id == read_id) else {
            return ReadProgress::Finished;
        };
        let mut step_bytes = 0;
        while read.has_more_work() {
            if step_bytes >= STEP_BYTES {
                return ReadProgress::Ready;
            }
            step_bytes += CELL_COST_BYTES;
            let cell = read.cells[0].id();
            let replica = replicas.view_replica(cell);
            let replica = replica.filter(|replica| replica.record.header().name == read.cells[0]);
            let reading = replica.as_ref().and_then(|replica| replica.start_reading(context));
            let Some((replica, reading)) = replica.zip(reading) else {
                let name = read.take_cell();
                read.result.unread_cells.extend(name);
                continue;
            };
            let state = replica.record.get_partial_value().map(|value| &value[Section::State]);
            let keys = KeyRange::Key(read.selector.key.clone());
            let page_read = state.and_then(|state| state.plan_read(&keys));
            if let Some(state) = state.filter(|_| page_read.is_none()) {
                step_bytes += read.add_reading(reading, state).expect("the page is in memory");
            } else if self.loads.len() >= MAX_PENDING_LOADS
                || context.node.scheduler.value_loads.is_busy()
            {
                return ReadProgress::WaitingForDisk;
            } else {
                let load_id = context.allocate_id();
                match page_read {
                    Some(page_read) => context.environment.request_pages(load_id, page_read),
                    None => context.environment.request_value(cell, load_id),
                }
                let partial_state = state.cloned().zip(page_read);
                self.loads.push(PendingLoad { load_id, read_id, reading, partial_state });
            }
            read.take_cell();
        }
        match self.loads.iter().any(|load| load.read_id == read_id) {
            true => ReadProgress::WaitingForDisk,
            false => ReadProgress::Finished,
        }
    }

    /// Ends a read, even an unfinished one. Returns `None` if an earlier boot has started it.
    pub fn finish_read(&mut self, read_id: u64) -> Option<ReadResult> {
        let mut read = self.reads.extract_if(.., |read| read.read_id == read_id).next()?;
        if read.result.last_cell.is_none() {
            let skipped = Vec::from_iter((0..MAX_SKIPPED_CELLS).map_while(|_| read.take_cell()));
            read.result.unread_cells.extend(skipped);
        }
        let loads = self.loads.iter().filter(|load| load.read_id == read_id);
        read.result.unread_cells.extend(loads.map(|load| load.reading.name.clone()));
        Some(read.result)
    }

    /// Returns false if the load is not one of a query.
    pub fn handle_loaded_value(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        load_id: u64,
        value: &LoadedValue,
    ) -> bool {
        let Some(load) = self.take_load(load_id) else { return false };
        let state = value.as_ref().ok().map(|value| &value[Section::State]);
        self.finish_load(context, replicas, load, state);
        true
    }

    /// Returns false if the page read is not one of a query.
    pub fn handle_read_pages(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        load_id: u64,
        bytes: Option<&[u8]>,
    ) -> bool {
        let Some(mut load) = self.take_load(load_id) else { return false };
        let state = load.partial_state.take().and_then(|(mut state, page_read)| {
            state.restore_pages(page_read, bytes).is_ok().then_some(state)
        });
        self.finish_load(context, replicas, load, state.as_ref());
        true
    }

    fn take_load(&mut self, load_id: u64) -> Option<PendingLoad> {
        let index = self.loads.iter().position(|load| load.load_id == load_id)?;
        Some(self.loads.swap_remove(index))
    }

    fn finish_load(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        PendingLoad { read_id, reading, .. }: PendingLoad,
        state: Option<&Table>,
    ) {
        let Some(read) = self.reads.iter_mut().find(|read| read.read_id == read_id) else { return };
        let name = reading.name.clone();
        if state.and_then(|state| read.add_reading(reading, state)).is_none() {
            read.result.unread_cells.push(name);
        }
        self.advance_read(context, replicas, read_id);
    }
}
