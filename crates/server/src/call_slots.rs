//! Divides the HTTP calls in progress among cells.
//!
//! # Invariant
//!
//! Calls use at most half of the node's connections, and one cell at most half of those. Otherwise
//! the calls to a cell without a majority, which each wait for their timeout, would use them all.

use std::time::Duration;

use cellswarm_node::is_under_memory_pressure;
use cellswarm_protocol::{SharedPool, create_overload_error};
use cellswarm_types::memory::{BYTES_PER_HTTP_CALL, HTTP_CALL_BYTES};
use cellswarm_types::{CellError, CellId};
use parking_lot::Mutex;

/// A cell that holds its share of the slots is slow or unavailable.
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub struct CallSlots(Mutex<SharedPool>);

/// Dropping it frees the slot.
pub struct CallSlot<'a> {
    slots: &'a CallSlots,
    cell: CellId,
}

impl CallSlots {
    pub fn new(max_connections: usize) -> Self {
        let slot_count = max_connections.div_ceil(2).min(HTTP_CALL_BYTES / BYTES_PER_HTTP_CALL);
        Self(SharedPool::new(slot_count).into())
    }

    pub fn acquire_slot(&self, cell: CellId) -> Result<CallSlot<'_>, CellError> {
        if self.0.lock().try_take_amount(cell, 1, is_under_memory_pressure()) {
            Ok(CallSlot { slots: self, cell })
        } else {
            Err(create_overload_error(RETRY_DELAY))
        }
    }
}

impl Drop for CallSlot<'_> {
    fn drop(&mut self) {
        self.slots.0.lock().release_amount(self.cell, 1);
    }
}
