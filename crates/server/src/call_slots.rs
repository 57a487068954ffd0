//! Divides the HTTP calls in progress among cells.
//!
//! # Invariant
//!
//! Calls use at most half of the node's connections, and one cell at most half of those. So do all
//! cells without a majority together. Their calls each wait for their timeout, and would use them all.

use std::time::Duration;

use cellswarm_control::Deadline;
use cellswarm_node::{NodeHandle, is_under_memory_pressure};
use cellswarm_protocol::{SharedPool, create_no_majority_error, create_overload_error};
use cellswarm_types::memory::{BYTES_PER_HTTP_CALL, HTTP_CALL_BYTES};
use cellswarm_types::{CellError, CellId, CellResult, Request};
use parking_lot::Mutex;

/// A cell that holds its share of the slots is slow or unavailable.
const RETRY_DELAY: Duration = Duration::from_millis(200);
const MAJORITY_CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub struct CallSlots(Mutex<SharedPool>);

/// Dropping it frees the slot.
struct CallSlot<'a> {
    slots: &'a CallSlots,
    cell: CellId,
}

impl CallSlots {
    pub fn new(max_connections: usize) -> Self {
        let slot_count = max_connections.div_ceil(2).min(HTTP_CALL_BYTES / BYTES_PER_HTTP_CALL);
        Self(SharedPool::new(slot_count).into())
    }

    /// Submits `request`, and holds a slot while it waits for the result.
    pub async fn submit_call(
        &self,
        node: &NodeHandle,
        request: Request,
        deadline: Deadline,
    ) -> CellResult {
        let cell = request.cell.id();
        self.require_majority_if_half_full(node, cell).await?;
        let _slot = self.acquire_slot(node, cell).await?;
        // The node detects a lost majority only after it has given many such calls a slot.
        let wait_for_majority_loss = async {
            loop {
                tokio::time::sleep(MAJORITY_CHECK_INTERVAL).await;
                self.require_majority_if_half_full(node, cell).await?;
            }
        };
        tokio::select! {
            biased;
            result = node.submit(request, deadline.get_remaining_time()) => result,
            result = wait_for_majority_loss => result,
        }
    }

    async fn require_majority_if_half_full(
        &self,
        node: &NodeHandle,
        cell: CellId,
    ) -> Result<(), CellError> {
        let is_half_full = self.0.lock().is_half_full(is_under_memory_pressure());
        if is_half_full && node.lacks_majority(cell).await? {
            return Err(create_no_majority_error());
        }
        Ok(())
    }

    async fn acquire_slot(
        &self,
        node: &NodeHandle,
        cell: CellId,
    ) -> Result<CallSlot<'_>, CellError> {
        if self.0.lock().try_take_amount(cell, 1, is_under_memory_pressure()) {
            Ok(CallSlot { slots: self, cell })
        } else if node.lacks_majority(cell).await? {
            Err(create_no_majority_error())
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
