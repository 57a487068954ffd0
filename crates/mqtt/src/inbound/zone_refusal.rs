//! Refuses the MQTT 5 publishes that a cut-off zone cannot run, because they would fill their client's
//! window until the heal, and stop its publishes to the zone's own cells.
//!
//! # Invariant
//!
//! A call to a cell of this node's zone is never refused. MQTT 3.1.1 has no failure code, and the
//! failure of a QoS 2 publish needs the session's record, so both keep waiting.

use cellswarm_types::CellName;
use rmqtt_codec::types::QoS;

use super::{CALL_TIMEOUT, MAX_BLOCKING_TIME, PublishQueue, RouteState};
use crate::connection::ConnectionContext;

impl PublishQueue {
    /// The first publish waits for [`CALL_TIMEOUT`], and later ones for [`MAX_BLOCKING_TIME`].
    pub(super) fn refuse_remote_publishes(&mut self, connection: &ConnectionContext) {
        if self.stalled_count == 0
            || !connection.packets.is_version_5()
            || connection.now < self.refusal_time
        {
            return;
        }
        self.refusal_time = connection.now + MAX_BLOCKING_TIME / 4;
        let control = &connection.session.server.control;
        if !control.node().is_zone_cut_off() {
            self.has_refused_publish = false;
            return;
        }
        let zone = control.node().get_zone();
        let is_remote = |cell: &CellName| control.placement.get_cell_zone(cell) != zone;
        for index in 0..self.pending.len() {
            let pending = &self.pending[index];
            let has_timed_out = pending.arrival_time + CALL_TIMEOUT <= connection.now;
            if !pending.is_stalled
                || pending.publish.qos != QoS::AtLeastOnce
                || !(has_timed_out || self.has_refused_publish)
            {
                continue;
            }
            for sequence in pending.sequences.clone() {
                let Some(reason) = self.calls.abandon_call(sequence, has_timed_out, is_remote)
                else {
                    continue;
                };
                self.has_refused_publish = true;
                self.handle_outcome(&connection.session, sequence, Err(reason));
                // No confirmation of the routes can arrive.
                if let state @ RouteState::Suspect(_) = &mut self.pending[index].route_state {
                    *state = RouteState::Accepted;
                }
            }
        }
    }
}
