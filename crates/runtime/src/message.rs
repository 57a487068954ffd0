//! Multiplexes the three users of the transport.
//!
//! A protocol message has no prefix: its first byte is a variant index below 128. The others start
//! with a tag of 128 or more.

use std::sync::Arc;

use cellswarm_membership::{Genesis, Liveness};
use cellswarm_types::{ReplicaId, codec};
use serde::{Deserialize, Serialize};

use crate::calls::CallMessage;
use crate::clock::ClockMessage;
use crate::health::HealthMessage;
use crate::witness::Observation;

pub(crate) const GOSSIP_TAG: u8 = 0xff;
pub(crate) const RUNTIME_TAG: u8 = 0xfe;
/// The sender's catalog version follows in 8 bytes, and then a protocol message or nothing.
pub(crate) const CATALOG_VERSION_TAG: u8 = 0xfd;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RuntimeMessage {
    /// The sender holds a durable genesis record, which it may not have held at the handshake.
    SwarmAnnouncement {
        swarm_id: u64,
        is_reply: bool,
    },
    GenesisRequest,
    Genesis(Arc<Genesis>),
    Call(CallMessage),
    Clock(ClockMessage),
    EvidenceRequest,
    /// The sender's latest observations of the receiver and of the receiver's witnesses.
    Evidence(Vec<EvidenceEntry>),
    Health(HealthMessage),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct EvidenceEntry {
    pub replica: ReplicaId,
    pub observation: Observation,
    /// False if another node relayed `observation` to the sender.
    pub is_direct: bool,
    /// In the sender's member table.
    pub liveness: Liveness,
}

impl RuntimeMessage {
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(RUNTIME_TAG, self))
    }
}
