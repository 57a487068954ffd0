//! Divides a limited resource among cells, so that none can take all of it.

use std::collections::hash_map::Entry;

use cellswarm_types::memory::{COMMITTED_REQUEST_BYTES, NEW_REQUEST_BYTES, reduce_client_limit};
use cellswarm_types::{CellId, Request, WorkClass, fits_share};
use rustc_hash::FxHashMap;

/// An amount needs this multiple of itself to be free. So any number of cells with large requests
/// leave room for many small ones.
const FREE_SPACE_PER_AMOUNT: usize = 4;

pub struct SharedPool {
    capacity: usize,
    used: usize,
    held_by_cell: FxHashMap<CellId, usize>,
    /// One amount that would not fit even a half-empty pool. It is held beside the capacity, so it
    /// neither starves nor blocks the others.
    oversized: Option<(CellId, usize)>,
}

impl SharedPool {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, used: 0, held_by_cell: FxHashMap::default(), oversized: None }
    }

    /// Returns false, with nothing changed, if `amount` exceeds what is left of the share of `cell`.
    pub fn try_take_amount(
        &mut self,
        cell: CellId,
        amount: usize,
        is_under_pressure: bool,
    ) -> bool {
        let capacity = reduce_client_limit(self.capacity, is_under_pressure);
        let entry = self.held_by_cell.entry(cell);
        let held = if let Entry::Occupied(held) = &entry { *held.get() } else { 0 };
        let required = amount.saturating_mul(FREE_SPACE_PER_AMOUNT);
        if fits_share(held, required, capacity.saturating_sub(self.used)) {
            *entry.or_default() += amount;
            self.used += amount;
        } else if required > capacity / 2 && self.oversized.is_none() {
            self.oversized = Some((cell, amount));
        } else {
            return false;
        }
        true
    }

    /// True if `cell` holds over three quarters of its share of an otherwise empty pool, or as much
    /// of what other cells leave.
    pub fn is_near_share(&self, cell: CellId, is_under_pressure: bool) -> bool {
        let free = reduce_client_limit(self.capacity, is_under_pressure).saturating_sub(self.used);
        self.held_by_cell.get(&cell).is_some_and(|&held| held > (held + free) / 8 * 3)
    }

    pub fn is_half_full(&self, is_under_pressure: bool) -> bool {
        2 * self.used > reduce_client_limit(self.capacity, is_under_pressure)
    }

    pub fn release_amount(&mut self, cell: CellId, amount: usize) {
        if self.oversized.take_if(|oversized| *oversized == (cell, amount)).is_some() {
            return;
        }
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
    pub fn count_new_bytes(&self) -> usize {
        self.new.used
    }

    pub fn is_committed_pool_half_full(&self) -> bool {
        self.committed.is_half_full(false)
    }

    /// Takes `byte_count` for `request`. The last quarter of a cell's share is not for publishes that have
    /// a predecessor. Their connections would refill it at once, and a refused one would never get in.
    pub fn try_take_bytes(
        &mut self,
        request: &Request,
        class: WorkClass,
        byte_count: usize,
        is_under_pressure: bool,
    ) -> bool {
        let (cell, is_new, pool) =
            (request.cell.id(), class == WorkClass::New, self.get_pool(class));
        let is_reduced = is_under_pressure && is_new;
        let is_successor = is_new
            && request.get_stream_position().is_some_and(|position| position.predecessor.is_some());
        !(is_successor && pool.is_near_share(cell, is_reduced))
            && pool.try_take_amount(cell, byte_count, is_reduced)
    }

    pub fn get_pool(&mut self, class: WorkClass) -> &mut SharedPool {
        if class <= WorkClass::Committed { &mut self.committed } else { &mut self.new }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_amounts_of_many_cells_leave_room_for_small_ones() {
        for is_under_pressure in [false, true] {
            for large_bytes in [8000, 60_512, 64 << 10, 513 << 10, 7 << 20] {
                let mut pool = SharedPool::new(NEW_REQUEST_BYTES);
                let mut take_amount =
                    |index, amount| pool.try_take_amount(CellId(index), amount, is_under_pressure);
                let large_count =
                    (1..).take_while(|&index| take_amount(index, large_bytes)).count();
                let small_count = (0..).take_while(|_| take_amount(0, 600)).count();
                assert!(large_count > 0);
                assert!(
                    small_count * 600 >= large_bytes.min(64 << 10),
                    "{large_bytes}: {small_count}"
                );

                (1..=large_count)
                    .for_each(|index| pool.release_amount(CellId(index as u64), large_bytes));
                pool.release_amount(CellId(0), small_count * 600);
                assert_eq!((pool.used, pool.oversized), (0, None));
            }
        }
    }
}
