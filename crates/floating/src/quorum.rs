//! Tracks whether this node reaches a majority of the members.
//!
//! To a node that is cut off, every other node seems to have failed. It must check its own
//! connectivity first, or it would take all addresses from the healthy nodes.

use std::time::Instant;

use cellswarm_types::ReplicaId;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::Candidate;
use crate::timing::MAX_EVIDENCE_AGE;

const MAX_SAMPLE_LENGTH: usize = 32;

/// Succeeds when `required_count` of `peers` have answered a default [`crate::Probe`].
#[derive(Clone, Debug)]
pub struct QuorumCheck {
    pub peers: Vec<ReplicaId>,
    pub required_count: usize,
}

impl QuorumCheck {
    /// Samples the live peers. The share of them that answers estimates the reachable members.
    pub(crate) fn new(candidates: &[Candidate], local_name: &str, random: &mut impl Rng) -> Self {
        let live_peers = candidates.iter().filter(|peer| peer.is_alive && peer.name != local_name);
        let live_peers: Vec<_> = live_peers.map(|peer| peer.replica).collect();
        let peers: Vec<_> = live_peers.sample(random, MAX_SAMPLE_LENGTH).copied().collect();
        let required_count =
            (candidates.len() / 2 * peers.len().max(1)).div_ceil(live_peers.len().max(1));
        Self { peers, required_count }
    }
}

#[derive(Default)]
pub(crate) struct QuorumState {
    /// The start of the running check.
    pub check_time: Option<Instant>,
    /// The start of the last successful check.
    pub success_time: Option<Instant>,
    /// When this node last learned that a peer had become unreachable.
    pub peer_loss_time: Option<Instant>,
}

impl QuorumState {
    pub fn is_confirmed(&self) -> bool {
        self.success_time
            .is_some_and(|time| self.peer_loss_time.is_none_or(|loss_time| time >= loss_time))
    }

    pub fn is_recently_confirmed(&self, now: Instant) -> bool {
        self.is_confirmed() && self.success_time.is_some_and(|time| now - time < MAX_EVIDENCE_AGE)
    }
}
