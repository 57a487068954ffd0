//! Gives a cell a *spare* block of packet IDs while the session's record is unavailable.
//!
//! # Invariant
//!
//! The connection's zone assigns each spare block at most once in a session, and the record assigns none.
//! So a spare block belongs to its consumer, although nothing else names its cell.

use std::ops::Range;
use std::time::Duration;

use cellswarm_types::Timestamp;
use cellswarm_types::mutation::is_mutation_active;

use crate::packet_ids::get_spare_block_index;
use crate::queue::{Entry, Queue, Stage};
use crate::{Delivery, Environment, RecordStatus, STALL_TIMEOUT};

/// A command that delays no value and has no expiry waits this long for the zone: the limit of a failover.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the size of a consumer. It permits a block of the record, and one for each abandoned exchange of MQTT 3.1.1.
const MAX_PREVIOUS_BLOCK_COUNT: usize = 17;

#[derive(Default)]
pub(crate) struct SpareBlocks {
    /// The blocks that the zone has assigned to this connection, and that no consumer has yet.
    numbers: Range<u16>,
    /// The start of the request in flight.
    request_time: Option<Timestamp>,
    /// The number of queues that have lacked a block in this call of `advance`.
    missing_count: u16,
    /// True if the zone has no further block. Only the record can give it more.
    is_exhausted: bool,
}

impl Delivery {
    /// Takes the result of [`Environment::request_spare_blocks`].
    pub fn handle_spare_blocks(&mut self, numbers: Range<u16>) {
        self.spare_blocks =
            SpareBlocks { is_exhausted: numbers.is_empty(), numbers, ..Default::default() };
    }

    /// Without the record, replaces a missing or depleted block of `queue`. Returns true if that is
    /// worth waiting for.
    pub(crate) fn await_spare_block(
        &mut self,
        environment: &mut impl Environment,
        queue: &mut Queue,
    ) -> bool {
        if !self.settings.has_zone
            || self.spare_blocks.is_exhausted
            || environment.get_record_status() == RecordStatus::Available
            || self.has_usable_block(queue)
            || queue.state.previous_blocks.len() >= MAX_PREVIOUS_BLOCK_COUNT
            || is_mutation_active("ignore_spare_blocks")
        {
            return false;
        }
        if queue.list_open_ids().next().is_none() {
            if let Some(number) = self.spare_blocks.numbers.next() {
                self.replace_block(environment, queue, get_spare_block_index(number));
                return false;
            }
            self.spare_blocks.missing_count = self.spare_blocks.missing_count.saturating_add(1);
        }
        let is_urgent = |entry: &Entry| {
            entry.stage == Stage::Queued
                && (!entry.message.is_command() || entry.message.expiry_time.is_some())
        };
        let timeout = match self.has_capacity() && !queue.entries.iter().any(is_urgent) {
            true => REQUEST_TIMEOUT,
            false => STALL_TIMEOUT,
        };
        let now = environment.get_time();
        let deadline = self.spare_blocks.request_time.unwrap_or(now) + timeout;
        if now < deadline {
            environment.request_wake(deadline.min(now + STALL_TIMEOUT));
        }
        now < deadline
    }

    /// Asks the zone for the blocks that the queues lack, unless a request is in flight.
    pub(crate) fn request_spare_blocks(&mut self, environment: &mut impl Environment) {
        let spare = &mut self.spare_blocks;
        let count = std::mem::take(&mut spare.missing_count);
        if count > 0 && spare.request_time.is_none() {
            spare.request_time = Some(environment.get_time());
            environment.request_spare_blocks(count);
        } else if spare.is_exhausted && environment.get_record_status() == RecordStatus::Available {
            spare.is_exhausted = false;
        }
    }
}
