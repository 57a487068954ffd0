//! Remembers the cells of the publishes that were acknowledged before an earlier one.
//!
//! # Invariant
//!
//! A publish that gains a route while it waits never calls a cell after a later publish has.

use std::collections::BTreeMap;

use cellswarm_types::CellId;

const MAX_CELL_COUNT: usize = 1024;

#[derive(Default)]
pub struct CallOrder {
    /// The arrival index of the latest publish that has called each cell.
    latest_indexes: BTreeMap<CellId, u64>,
    /// The highest index that was evicted. It applies to every cell.
    evicted_index: u64,
}

impl CallOrder {
    pub fn record_call(&mut self, cell: CellId, arrival_index: u64) {
        let latest_index = self.latest_indexes.entry(cell).or_default();
        *latest_index = arrival_index.max(*latest_index);
        if self.latest_indexes.len() > MAX_CELL_COUNT {
            let indexes = std::mem::take(&mut self.latest_indexes).into_values();
            self.evicted_index = indexes.fold(self.evicted_index, u64::max);
        }
    }

    /// True if a publish after `arrival_index` may have called `cell`.
    pub fn has_later_call(&self, cell: CellId, arrival_index: u64) -> bool {
        self.evicted_index > arrival_index || self.latest_indexes.get(&cell) > Some(&arrival_index)
    }
}
