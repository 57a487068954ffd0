//! Limits on resources that all peers share. Dropping a reservation releases it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use cellswarm_types::Priority;
use cellswarm_types::memory::TRANSFER_BYTES;

/// Used by one thread at a time; the counter is atomic only so that `Transport` is `Send`.
#[derive(Default)]
pub struct Quota(Arc<AtomicUsize>);

pub struct Reservation {
    usage: Arc<AtomicUsize>,
    amount: usize,
}

impl Quota {
    pub fn get_usage(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn reserve(&self, amount: usize) -> Reservation {
        self.0.fetch_add(amount, Relaxed);
        Reservation { usage: self.0.clone(), amount }
    }

    /// Returns `None` if the usage would exceed `limit`. A queue with a `backlog` gets a lower
    /// limit, so that the long queues of unreachable peers leave capacity for all other peers.
    pub fn try_reserve(&self, amount: usize, backlog: usize, limit: usize) -> Option<Reservation> {
        let limit = if backlog == 0 { limit } else { (limit * 2 / 3).saturating_sub(backlog) };
        (self.get_usage() + amount <= limit).then(|| self.reserve(amount))
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.usage.fetch_sub(self.amount, Relaxed);
    }
}

/// The limit of shared memory by priority, so that a lower priority cannot exhaust it.
const SHARED_BYTE_LIMITS: [usize; 3] =
    [TRANSFER_BYTES, TRANSFER_BYTES / 7 * 6, TRANSFER_BYTES / 7 * 3];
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
    ) -> Option<Reservation> {
        if message_bytes >= MIN_OVERSIZED_BYTES && self.oversized.get_usage() == 0 {
            return Some(self.oversized.reserve(message_bytes));
        }
        self.shared.try_reserve(message_bytes, backlog_bytes, SHARED_BYTE_LIMITS[priority as usize])
    }

    pub fn get_usage(&self) -> usize {
        self.shared.get_usage() + self.oversized.get_usage()
    }
}
