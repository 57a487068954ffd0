//! The runtime's part of each handshake: swarm identity, versions, the rollback check and the swarm clock.
//!
//! # Invariant
//!
//! A node checks each peer's observation of it before it sends that peer any message. Otherwise a
//! replica whose disk was rolled back could vote as if it had never accepted a committed write.

use cellswarm_storage::{BootHistory, BootId};
use cellswarm_transport::HandshakePolicy;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::version::Versions;
use cellswarm_types::{LogPosition, ReplicaId, SwarmTime, Timestamp, codec};
use serde::{Deserialize, Serialize};

use crate::StopReason;
use crate::clock::{CalendarState, NodeClock};
use crate::versions::{Refusal, VersionOffer, VersionState};
use crate::witness::{Observation, WitnessTable};

/// Is the same in every cluster version, because it carries the check of the versions.
#[derive(Serialize, Deserialize)]
pub(crate) struct PayloadHeader {
    /// Present if the sender holds a durable genesis record.
    pub swarm_id: Option<u64>,
    versions: VersionOffer,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HandshakePayload {
    header: PayloadHeader,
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
    pub versions: VersionState,
    /// Why the latest payload was refused.
    pub refusal: Refusal,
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

    fn verify_header(&mut self, peer: ReplicaId, header: &PayloadHeader) -> Result<(), Refusal> {
        let mut offer = header.versions;
        match header.swarm_id {
            Some(swarm_id) if !self.adopt_swarm_id(swarm_id) => return Err(Refusal::OtherSwarm),
            Some(_) => {}
            // The peer may have its versions from another swarm.
            None => offer.stored = Versions::INITIAL,
        }
        self.versions.verify_offer(peer, offer)
    }

    /// Adopts `swarm_id` if the node has none. Returns false if it has another.
    pub fn adopt_swarm_id(&mut self, swarm_id: u64) -> bool {
        *self.swarm_id.get_or_insert(swarm_id) == swarm_id
    }
}

impl HandshakePolicy for LocalState {
    fn build_payload(&mut self, peer: ReplicaId) -> Vec<u8> {
        codec::encode(&HandshakePayload {
            header: PayloadHeader {
                swarm_id: self.swarm_id.filter(|_| self.is_initialized),
                versions: self.versions.create_offer(),
            },
            swarm_time: self.get_swarm_time(),
            calendar: self.clock.get_calendar_state(self.now),
            boot_id: self.boots.get_boot_id(),
            observations: self.witnesses.get_observations(peer),
        })
    }

    fn verify_payload(&mut self, peer: ReplicaId, payload: &[u8]) -> bool {
        let Ok(header) = codec::decode::<PayloadHeader>(payload) else { return false };
        if let Err(refusal) = self.verify_header(peer, &header) {
            self.refusal = refusal;
            return false;
        }
        let Ok(payload) = codec::decode::<HandshakePayload>(payload) else { return false };
        let mut observations = payload.observations.into_iter().flatten();
        if !observations.all(|observation| self.check_observation(peer, observation)) {
            return false;
        }
        self.raise_swarm_time(payload.swarm_time);
        self.clock.merge_calendar(self.now, payload.calendar);
        self.witnesses.record_handshake(peer, payload.boot_id, header.swarm_id);
        true
    }
}
