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
    /// The sender's latest observation of the receiver.
    observation: Option<Observation>,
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
    pub stop_reason: Option<StopReason>,
}

impl LocalState {
    pub fn get_swarm_time(&self) -> SwarmTime {
        self.clock.swarm_time.get_time(self.now)
    }

    pub fn raise_swarm_time(&mut self, time: SwarmTime) {
        self.clock.swarm_time.raise_time(self.now, time);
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
            observation: self.witnesses.get_observation(peer),
        })
    }

    fn verify_payload(&mut self, peer: ReplicaId, payload: &[u8]) -> bool {
        let Ok(payload) = codec::decode::<HandshakePayload>(payload) else { return false };
        if payload.swarm_id.is_some_and(|swarm_id| !self.adopt_swarm_id(swarm_id)) {
            return false;
        }
        if let Some(Observation { boot_id, position }) = payload.observation
            && self.boots.is_rolled_back(boot_id, position, self.synced_position)
            && !is_mutation_active("skip_rollback_check")
        {
            self.stop_reason = Some(StopReason::RolledBack { witness: peer });
            return false;
        }
        self.raise_swarm_time(payload.swarm_time);
        self.clock.merge_calendar(self.now, payload.calendar);
        self.witnesses.record_handshake(peer, payload.boot_id, payload.swarm_id);
        true
    }
}
