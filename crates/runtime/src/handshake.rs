//! The runtime's part of each handshake: swarm identity, the rollback check and the swarm clock.
//!
//! # Invariant
//!
//! A node checks each peer's observation of it before it sends that peer any message. Otherwise a
//! replica whose disk was rolled back could vote as if it had never accepted a committed write.

use cellswarm_storage::{BootHistory, BootId};
use cellswarm_transport::HandshakePolicy;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{LogPosition, ReplicaId, SwarmTime, Timestamp, codec};
use serde::{Deserialize, Serialize};

use crate::StopReason;
use crate::clock::{CalendarState, NodeClock};
use crate::witness::{Observation, WitnessTable};

#[derive(Serialize, Deserialize)]
struct HandshakePayload {
    /// Present if the sender holds a durable genesis record.
    swarm_id: Option<u64>,
    swarm_time: SwarmTime,
    /// A host thus knows the calendar time of a majority before it runs a handler.
    calendar: CalendarState,
    boot_id: BootId,
    /// The sender's latest direct and relayed observations of the receiver.
    observations: [Option<Observation>; 2],
}

/// The state of the node that handshakes read and change.
pub(crate) struct LocalState {
    pub now: Timestamp,
    pub clock: NodeClock,
    pub boots: BootHistory,
    pub synced_position: LogPosition,
    /// Set by the first swarm that the node meets, so that a new node never connects two swarms.
    pub swarm_id: Option<u64>,
    pub is_initialized: bool,
    pub witnesses: WitnessTable,
    /// False until the rollback check of this start has ended.
    pub is_disk_verified: bool,
    pub stop_reason: Option<StopReason>,
}

impl LocalState {
    pub fn get_swarm_time(&self) -> SwarmTime {
        self.clock.swarm_time.get_time(self.now)
    }

    pub fn raise_swarm_time(&mut self, time: SwarmTime) {
        self.clock.swarm_time.raise_time(self.now, time);
    }

    /// Returns false, and stops the node, if `observation` from `witness` proves a rollback.
    pub fn check_observation(&mut self, witness: ReplicaId, observation: Observation) -> bool {
        let Observation { boot_id, position } = observation;
        let is_rolled_back = self.boots.is_rolled_back(boot_id, position, self.synced_position)
            && !is_mutation_active("skip_rollback_check");
        if is_rolled_back {
            if self.is_disk_verified && self.stop_reason.is_none() {
                tracing::error!(
                    %witness,
                    "the disk was rolled back, and the witness answered only after the rollback \
                     check; cells that answered meanwhile may lack acknowledged writes"
                );
            }
            self.stop_reason = Some(StopReason::RolledBack { witness });
        }
        !is_rolled_back
    }

    /// Adopts `swarm_id` if the node has none. Returns false if it has another.
    pub fn adopt_swarm_id(&mut self, swarm_id: u64) -> bool {
        *self.swarm_id.get_or_insert(swarm_id) == swarm_id
    }
}

impl HandshakePolicy for LocalState {
    fn build_payload(&mut self, peer: ReplicaId) -> Vec<u8> {
        codec::encode(&HandshakePayload {
            swarm_id: self.swarm_id.filter(|_| self.is_initialized),
            swarm_time: self.get_swarm_time(),
            calendar: self.clock.get_calendar_state(self.now),
            boot_id: self.boots.get_boot_id(),
            observations: self.witnesses.get_observations(peer),
        })
    }

    fn verify_payload(&mut self, peer: ReplicaId, payload: &[u8]) -> bool {
        let Ok(payload) = codec::decode::<HandshakePayload>(payload) else { return false };
        if payload.swarm_id.is_some_and(|swarm_id| !self.adopt_swarm_id(swarm_id)) {
            return false;
        }
        let mut observations = payload.observations.into_iter().flatten();
        if !observations.all(|observation| self.check_observation(peer, observation)) {
            return false;
        }
        self.raise_swarm_time(payload.swarm_time);
        self.clock.merge_calendar(self.now, payload.calendar);
        self.witnesses.record_handshake(peer, payload.boot_id, payload.swarm_id);
        true
    }
}
