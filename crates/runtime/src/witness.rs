//! What this node has observed of each peer: its swarm, and how far it had synced its log.
//!
//! # Invariant
//!
//! An observation pairs a watermark with the boot that sent it. The transport closes the sessions of
//! a peer's other boots when it accepts a handshake, so a delayed packet is never attributed to
//! another boot. Otherwise a healthy peer could be made to retire. See journal/rollback-witness.md.

use cellswarm_storage::BootId;
use cellswarm_types::{LogPosition, ReplicaId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// A replica had synced `position` during `boot_id`. The greater observation is the later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Observation {
    pub boot_id: BootId,
    pub position: LogPosition,
}

#[derive(Default)]
struct PeerRecord {
    /// From the last handshake since this node started.
    session_boot_id: Option<BootId>,
    swarm_id: Option<u64>,
    observation: Option<Observation>,
}

pub(crate) struct WitnessTable {
    peers: FxHashMap<ReplicaId, PeerRecord>,
    has_new_boot: bool,
}

impl WitnessTable {
    pub fn new(observations: Vec<(ReplicaId, Observation)>) -> Self {
        let records = observations.into_iter().map(|(peer, observation)| {
            (peer, PeerRecord { observation: Some(observation), ..PeerRecord::default() })
        });
        Self { peers: records.collect(), has_new_boot: false }
    }

    /// Leaves the observation unchanged, because `peer` may not have checked it yet.
    pub fn record_handshake(&mut self, peer: ReplicaId, boot_id: BootId, swarm_id: Option<u64>) {
        let record = self.peers.entry(peer).or_default();
        (record.session_boot_id, record.swarm_id) = (Some(boot_id), swarm_id);
    }

    pub fn record_swarm_id(&mut self, peer: ReplicaId, swarm_id: u64) {
        self.peers.entry(peer).or_default().swarm_id = Some(swarm_id);
    }

    /// Records the watermark of a packet, and returns the swarm ID of `peer` if it has stated one.
    pub fn record_packet(&mut self, peer: ReplicaId, position: LogPosition) -> Option<u64> {
        let record = self.peers.get_mut(&peer)?;
        let observation = Observation { boot_id: record.session_boot_id?, position };
        self.has_new_boot |=
            record.observation.is_none_or(|known| known.boot_id < observation.boot_id);
        record.observation = record.observation.max(Some(observation));
        record.swarm_id
    }

    /// Returns true if a new boot of a peer has been observed since the previous call.
    pub fn take_new_boot(&mut self) -> bool {
        std::mem::take(&mut self.has_new_boot)
    }

    pub fn get_observation(&self, peer: ReplicaId) -> Option<Observation> {
        self.peers.get(&peer)?.observation
    }

    pub fn list_observations(&self) -> Vec<(ReplicaId, Observation)> {
        self.peers.iter().filter_map(|(&peer, record)| Some((peer, record.observation?))).collect()
    }

    pub fn list_peers(&self) -> Vec<ReplicaId> {
        self.peers.keys().copied().collect()
    }

    /// The caller also closes the sessions of `peer`.
    pub fn remove_peer(&mut self, peer: ReplicaId) {
        self.peers.remove(&peer);
    }
}
