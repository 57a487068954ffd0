//! Tracks whether this node reaches a majority of the members, or of those of its zone.
//!
//! To a node that is cut off, every other node seems to have failed. It must check its own
//! connectivity first, or it would take all addresses from the healthy nodes.

use std::time::Instant;

use cellswarm_membership::compute_zone_majority;
use cellswarm_types::ReplicaId;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::Candidate;
use crate::ranking::find_zone;
use crate::timing::MAX_EVIDENCE_AGE;

const MAX_SAMPLE_LENGTH: usize = 32;

/// Succeeds when `required_count` of `peers` have answered a default [`crate::Probe`].
#[derive(Clone, Debug)]
pub struct QuorumCheck {
    pub peers: Vec<ReplicaId>,
    pub required_count: usize,
}

impl QuorumCheck {
    /// Returns a check of all members, and one of this node's zone if it has one.
    pub(crate) fn list_checks(
        candidates: &[Candidate],
        local_name: &str,
        random: &mut impl Rng,
    ) -> Vec<Self> {
        let site_check = Self::new(candidates.iter(), candidates.len() / 2, local_name, random);
        let zone_check = find_zone(candidates, local_name).map(|zone| {
            let members = candidates.iter().filter(|peer| peer.zone.as_ref() == Some(zone));
            let required_count = compute_zone_majority(members.clone().count()) - 1;
            Self::new(members, required_count, local_name, random)
        });
        [site_check].into_iter().chain(zone_check).collect()
    }

    /// Samples the live peers. The share of them that answers estimates the reachable `members`, of
    /// which it needs `required_count` besides this node.
    fn new<'a>(
        members: impl Iterator<Item = &'a Candidate>,
        required_count: usize,
        local_name: &str,
        random: &mut impl Rng,
    ) -> Self {
        let live_peers = members.filter(|peer| peer.is_alive && peer.name != local_name);
        let live_peers: Vec<_> = live_peers.map(|peer| peer.replica).collect();
        let peers: Vec<_> = live_peers.sample(random, MAX_SAMPLE_LENGTH).copied().collect();
        let required_count =
            (required_count * peers.len().max(1)).div_ceil(live_peers.len().max(1));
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
