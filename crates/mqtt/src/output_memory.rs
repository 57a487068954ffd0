//! Charges what a connection holds for its client to the memory budget of the client's token.

use std::time::Duration;

use cellswarm_control::Reservation;
use rmqtt_codec::v5::DisconnectReasonCode;
use tokio::time::Instant;

use crate::connection::ConnectionContext;
use crate::outbound::Outbound;
use crate::wire::CloseReason;

/// This much needs none of the budget, so slow readers cannot block a relay's commands.
const UNRESERVED_BYTES: usize = 4 << 10;
/// A client that takes none of its output for this long must leave [`MIN_FREE_BYTES`] to others.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(10);
/// Holds the current values and the stored events of any one cell.
pub const MIN_FREE_BYTES: usize = 512 << 10;

pub struct OutputMemory {
    reservation: Reservation,
    /// While output waits: its size, and when it counts as blocked unless that size changes.
    blocked_deadline: Option<(usize, Instant)>,
}

impl OutputMemory {
    pub fn new(connection: &ConnectionContext) -> Self {
        let budget = &connection.session.credential.memory.responses;
        Self { reservation: budget.create_reservation(UNRESERVED_BYTES), blocked_deadline: None }
    }

    /// Call it at the end of each poll, so that no task yields with memory that is not charged.
    pub fn charge_output(
        &mut self,
        connection: &mut ConnectionContext,
        outbound: Option<&Outbound>,
    ) -> Result<(), CloseReason> {
        let byte_count = connection.packets.count_unsent_bytes()
            + connection.record.count_bytes()
            + outbound.map_or(0, Outbound::count_bytes);
        let is_waiting = byte_count > UNRESERVED_BYTES
            && (!connection.packets.has_write_capacity()
                || outbound.is_some_and(Outbound::has_backlog));
        self.blocked_deadline.take_if(|(previous_count, _)| *previous_count != byte_count);
        let mut has_capacity = true;
        if is_waiting {
            let next_deadline = connection.now + BLOCKED_TIMEOUT;
            let (_, deadline) = self.blocked_deadline.get_or_insert((byte_count, next_deadline));
            if *deadline <= connection.now {
                has_capacity = self.reservation.try_resize(byte_count + MIN_FREE_BYTES);
                *deadline = next_deadline;
            }
            connection.request_wake(*deadline);
        }
        if has_capacity && self.reservation.try_resize(byte_count) {
            return Ok(());
        }
        let message = "this token's memory for undelivered events is in use; reconnect later";
        Err(CloseReason::new(DisconnectReasonCode::ServerBusy, message))
    }
}
