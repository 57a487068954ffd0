//! Limits on resources that all peers share.

use cellswarm_types::memory::TRANSFER_BYTES;
use cellswarm_types::{Charge, Priority, Quota};

use crate::PRIORITY_COUNT;

/// Returns the part of `limit` that a queue with `backlog` may fill, so that the long queues of
/// unreachable peers leave capacity for all other peers.
pub fn reduce_limit(limit: usize, backlog: usize) -> usize {
    if backlog == 0 { limit } else { (limit * 2 / 3).saturating_sub(backlog) }
}

/// The limit of shared memory by priority, so that a lower priority cannot exhaust it.
const SHARED_BYTE_LIMITS: [usize; PRIORITY_COUNT] =
    [TRANSFER_BYTES, TRANSFER_BYTES, TRANSFER_BYTES / 7 * 6, TRANSFER_BYTES / 7 * 3];
const MIN_OVERSIZED_BYTES: usize = 1 << 20;

/// The memory of fragmented messages in one direction: a shared part and one oversized message.
#[derive(Default)]
pub struct TransferMemory {
    shared: Quota,
    oversized: Quota,
}

impl TransferMemory {
    pub fn try_reserve(
        &self,
        message_bytes: usize,
        backlog_bytes: usize,
        priority: Priority,
    ) -> Option<Charge> {
        if message_bytes >= MIN_OVERSIZED_BYTES && self.oversized.get_usage() == 0 {
            return Some(self.oversized.charge_amount(message_bytes));
        }
        let limit = reduce_limit(SHARED_BYTE_LIMITS[priority as usize], backlog_bytes);
        self.shared.try_charge_amount(message_bytes, limit)
    }

    pub fn get_usage(&self) -> usize {
        self.shared.get_usage() + self.oversized.get_usage()
    }
}
