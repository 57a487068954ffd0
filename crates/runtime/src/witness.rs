//! What this node has observed of each peer: its swarm, and how far it had synced its log.
//!
//! # Invariant
//!
//! An observation pairs a watermark with the boot that sent it. The transport closes the sessions of
//! a peer's other boots when it accepts a handshake, so a delayed packet is never attributed to
//! another boot. Otherwise a healthy peer could be made to retire. See journal/rollback-witness.md.
//!
//! A boot is observed only once it has passed its rollback check. Otherwise the observation of a
//! rolled-back boot could replace the one that proves the rollback.

use cellswarm_storage::BootId;
use cellswarm_types::{LogPosition, ReplicaId, codec};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// A replica had synced `position` during `boot_id`. The greater observation is the later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Observation {
    pub boot_id: BootId,
    pub position: LogPosition,
}

/// The start of an evidence file. The absent peers follow it, except in files of earlier builds.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredEvidence {
    /// Counts the successful writes.
    pub sequence: u64,
    pub direct: Vec<(ReplicaId, Observation)>,
    pub relayed: Vec<(ReplicaId, Observation)>,
    /// The members that were not alive at the write.
    #[serde(skip)]
    pub absent_peers: Vec<ReplicaId>,
}

/// Returns the watermark of a node that has passed its rollback check. Until then it is zero.
pub(crate) fn encode_watermark(position: LogPosition) -> u64 {
    position + 1
}

#[derive(Default)]
struct PeerRecord {
    /// From the last handshake since this node started.
    session_boot_id: Option<BootId>,
    swarm_id: Option<u64>,
    is_verifying_disk: bool,
    observation: Option<Observation>,
    /// The latest observation from other nodes. It never replaces this node's own.
    relayed_observation: Option<Observation>,
}

/// Returns true if `observation` is later than `known`, which it then replaces.
fn raise_observation(known: &mut Option<Observation>, observation: Observation) -> bool {
    let is_later = *known < Some(observation);
    *known = (*known).max(Some(observation));
    is_later
}

pub(crate) struct WitnessTable {
    peers: FxHashMap<ReplicaId, PeerRecord>,
    absent_peers: Vec<ReplicaId>,
    has_new_evidence: bool,
}

impl WitnessTable {
    pub fn new(observations: Vec<(ReplicaId, Observation)>, evidence: StoredEvidence) -> Self {
        let mut peers = FxHashMap::<_, PeerRecord>::default();
        for (peer, observation) in observations.into_iter().chain(evidence.direct) {
            raise_observation(&mut peers.entry(peer).or_default().observation, observation);
        }
        for (peer, observation) in evidence.relayed {
            peers.entry(peer).or_default().relayed_observation = Some(observation);
        }
        Self { peers, absent_peers: evidence.absent_peers, has_new_evidence: false }
    }

    /// Leaves the observation unchanged, because `peer` may not have checked it yet.
    pub fn record_handshake(&mut self, peer: ReplicaId, boot_id: BootId, swarm_id: Option<u64>) {
        let record = self.peers.entry(peer).or_default();
        record.is_verifying_disk = record.observation.is_none_or(|known| known.boot_id != boot_id);
        (record.session_boot_id, record.swarm_id) = (Some(boot_id), swarm_id);
    }

    pub fn record_swarm_id(&mut self, peer: ReplicaId, swarm_id: u64) {
        self.peers.entry(peer).or_default().swarm_id = Some(swarm_id);
    }

    /// Records the watermark of a packet, and returns the swarm ID of `peer` if it has stated one.
    pub fn record_packet(&mut self, peer: ReplicaId, watermark: u64) -> Option<u64> {
        let record = self.peers.get_mut(&peer)?;
        let boot_id = record.session_boot_id?;
        if let Some(position) = watermark.checked_sub(1) {
            let observation = Observation { boot_id, position };
            record.is_verifying_disk = false;
            self.has_new_evidence |= raise_observation(&mut record.observation, observation);
        }
        record.swarm_id
    }

    /// True if the boot of the last handshake with `peer` has sent no watermark.
    pub fn is_verifying_disk(&self, peer: ReplicaId) -> bool {
        self.peers.get(&peer).is_some_and(|record| record.is_verifying_disk)
    }

    pub fn record_relayed_observation(&mut self, peer: ReplicaId, observation: Observation) {
        let record = self.peers.entry(peer).or_default();
        if record.observation != Some(observation) {
            self.has_new_evidence |=
                raise_observation(&mut record.relayed_observation, observation);
        }
    }

    pub fn set_absent_peers(&mut self, absent_peers: Vec<ReplicaId>) {
        self.has_new_evidence |= absent_peers != self.absent_peers;
        self.absent_peers = absent_peers;
    }

    /// Returns true if the content of the evidence file has changed since the previous call.
    pub fn take_new_evidence(&mut self) -> bool {
        std::mem::take(&mut self.has_new_evidence)
    }

    /// Returns the direct and the relayed observation of `peer`.
    pub fn get_observations(&self, peer: ReplicaId) -> [Option<Observation>; 2] {
        let record = self.peers.get(&peer);
        record.map_or([None; 2], |record| [record.observation, record.relayed_observation])
    }

    pub fn get_latest_observation(&self, peer: ReplicaId) -> Option<Observation> {
        self.get_observations(peer).into_iter().flatten().max()
    }

    /// Returns the peers that have had a handshake with this boot, and have passed their own check.
    pub fn list_verified_peers(&self) -> impl Iterator<Item = ReplicaId> {
        let is_verified =
            |record: &PeerRecord| record.session_boot_id.is_some() && !record.is_verifying_disk;
        self.peers.iter().filter(move |(_, record)| is_verified(record)).map(|(&peer, _)| peer)
    }

    /// Returns the peers that have had a handshake with this boot.
    pub fn list_connected_peers(&self) -> Vec<ReplicaId> {
        let peers = self.peers.iter().filter(|(_, record)| record.session_boot_id.is_some());
        peers.map(|(&peer, _)| peer).collect()
    }

    pub fn encode_evidence(&self, sequence: u64) -> Vec<u8> {
        let records = self.peers.iter();
        let relayed =
            records.filter_map(|(&peer, record)| Some((peer, record.relayed_observation?)));
        let (direct, relayed) = (self.list_observations(), relayed.collect());
        let evidence = StoredEvidence { sequence, direct, relayed, absent_peers: Vec::new() };
        codec::encode(&(evidence, &self.absent_peers))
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
