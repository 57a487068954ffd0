//! Keeps the publishes to a cell that does not answer from blocking those to other cells.

use tokio::time::Instant;

use super::pending_publish::RouteState;
use super::window::MIN_WINDOW_BYTES;
use super::{MAX_STALLED_PUBLISHES, MIN_ACTIVE_PUBLISHES, PublishQueue};
use crate::connection::ConnectionContext;
use crate::route_table::RESERVED_TOPIC_PREFIX;

impl PublishQueue {
    pub(super) fn schedule_stall_check(&mut self, time: Instant) {
        self.next_stall_time = Some(self.next_stall_time.map_or(time, |other| other.min(time)));
    }

    /// Takes the stalled publishes out of the limits of the active ones, so that they do not block
    /// the publishes to other cells. Beyond their own limit, MQTT 5 permits refusing them.
    pub(super) fn mark_stalled_publishes(&mut self, connection: &ConnectionContext) {
        for index in 0..self.pending.len() {
            let pending = &mut self.pending[index];
            let stall_time = pending.stall_time;
            if pending.is_stalled {
                continue;
            } else if connection.now < stall_time {
                self.schedule_stall_check(stall_time);
                continue;
            }
            if pending.open_call_count > 0
                && matches!(pending.route_state, RouteState::Accepted)
                && !pending.publish.topic.starts_with(RESERVED_TOPIC_PREFIX)
            {
                pending.route_state = RouteState::Suspect(None);
                self.route_check.request_confirmation(pending.arrival_time);
            }
            if self.stalled_count < MAX_STALLED_PUBLISHES
                && self.stalled_reservation.try_resize(self.stalled_bytes + pending.byte_count)
            {
                pending.is_stalled = true;
                self.active_bytes -= pending.byte_count;
                self.stalled_count += 1;
                self.stalled_bytes += pending.byte_count;
            } else if pending.is_expendable() {
                pending.accept_routes(&connection.session);
            } else {
                let sequences = pending.sequences.clone();
                self.schedule_stall_check(stall_time);
                if connection.packets.is_version_5()
                    && (self.pending.len() - self.stalled_count > MIN_ACTIVE_PUBLISHES / 2
                        || self.active_bytes > MIN_WINDOW_BYTES / 2)
                {
                    for (sequence, outcome) in self.calls.cancel_unavailable_calls(sequences) {
                        self.handle_outcome(&connection.session, sequence, outcome);
                    }
                }
            }
        }
    }
}
