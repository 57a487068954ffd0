//! Divides a limited resource among cells, so that none can take all of it.

use std::collections::hash_map::Entry;

use cellswarm_types::memory::{COMMITTED_REQUEST_BYTES, NEW_REQUEST_BYTES, reduce_ceiling};
use cellswarm_types::{CellId, WorkClass, fits_share};
use rustc_hash::FxHashMap;

/// The last amount taken may exceed the capacity, so a large request needs no more free space than
/// a small one, and cannot starve.
pub struct SharedPool {
    capacity: usize,
    used: usize,
    held_by_cell: FxHashMap<CellId, usize>,
}

impl SharedPool {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, used: 0, held_by_cell: FxHashMap::default() }
    }

    /// Returns false, with nothing changed, if `cell` already has its share.
    pub fn try_take_amount(
        &mut self,
        cell: CellId,
        amount: usize,
        is_under_pressure: bool,
    ) -> bool {
        let capacity = reduce_ceiling(self.capacity, is_under_pressure).max(1);
        let entry = self.held_by_cell.entry(cell);
        let held = if let Entry::Occupied(held) = &entry { *held.get() } else { 0 };
        let is_allowed = fits_share(held, 1, capacity.saturating_sub(self.used));
        if is_allowed {
            *entry.or_default() += amount;
            self.used += amount;
        }
        is_allowed
    }

    pub fn release_amount(&mut self, cell: CellId, amount: usize) {
        let Entry::Occupied(mut held) = self.held_by_cell.entry(cell) else {
            unreachable!("cell {cell} releases {amount} units and holds none");
        };
        *held.get_mut() -= amount;
        self.used -= amount;
        if *held.get() == 0 {
            held.remove();
        }
    }
}

/// The bytes of the requests that a node holds. Clients cannot use those for committed work.
pub(crate) struct RequestMemory {
    committed: SharedPool,
    new: SharedPool,
}

impl Default for RequestMemory {
    fn default() -> Self {
        let [committed, new] = [COMMITTED_REQUEST_BYTES, NEW_REQUEST_BYTES].map(SharedPool::new);
        Self { committed, new }
    }
}

impl RequestMemory {
    pub fn get_pool(&mut self, class: WorkClass) -> &mut SharedPool {
        if class <= WorkClass::Committed { &mut self.committed } else { &mut self.new }
    }
}
