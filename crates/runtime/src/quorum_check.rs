//! Decides in which cells a restarted node waits for another replica before it votes.
//!
//! # Invariant
//!
//! Replicas that were absent at the end of this node's previous boot lack its last writes. If they
//! form a majority with this node, that majority meets the write quorum only in this node's disk,
//! which may have lost those writes. The node does not vote in such a cell until another replica of
//! the write quorum has returned, or until a timeout.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellswarm_storage::StoredCells;
use cellswarm_types::{ReplicaId, ReplicaSet, StoredCell, Timestamp};

use crate::witness::{Observation, WitnessTable};

/// Lets a cell return although the other holders of its last writes never do.
const MAX_HOLDER_TIMEOUT: Duration = Duration::from_secs(30);
/// A shorter grace period gives the holders up earlier, but not before this time, and not while a
/// witness outside the cell, which may have evidence, is silent too.
const MIN_HOLDER_TIMEOUT: Duration = Duration::from_secs(10);
/// A holder may have lost its evidence in the same power loss. This delay lets the absent replicas
/// notice its return, so that their election includes its value.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct QuorumCheck {
    /// The members that were not alive at the end of the previous boot. Empty after the timeouts.
    absent_peers: BTreeSet<ReplicaId>,
    /// For the stored cells that still wait, the other replicas of their write quorum.
    holder_sets: BTreeSet<ReplicaSet>,
    /// The latest observation of each peer, as stored by the previous boot.
    stored_observations: BTreeMap<ReplicaId, Observation>,
    /// The time from which no cell waits for a peer.
    confirmation_times: BTreeMap<ReplicaId, Timestamp>,
    /// The witnesses that were alive at the end of the previous boot, and have not returned.
    silent_witnesses: Vec<ReplicaId>,
    grace_period: Duration,
    elapsed_time: Duration,
}

impl QuorumCheck {
    pub fn new(
        local_replica: ReplicaId,
        absent_peers: Vec<ReplicaId>,
        cells: &StoredCells,
        witnesses: &WitnessTable,
        grace_period: Duration,
    ) -> Self {
        if absent_peers.is_empty() {
            return Self::default();
        }
        let get_observation = |peer| Some((peer, witnesses.get_latest_observation(peer)?));
        let peers = witnesses.list_peers().into_iter();
        let mut check = Self {
            absent_peers: BTreeSet::from_iter(absent_peers),
            stored_observations: peers.filter_map(get_observation).collect(),
            grace_period,
            ..Self::default()
        };
        for (_, cell) in cells.iter() {
            if let StoredCell::Record(header) = cell
                && check.has_lagging_majority(&header.config.members)
            {
                let mut holders = header.config.members.clone();
                holders.retain(|peer| *peer != local_replica && !check.absent_peers.contains(peer));
                check.holder_sets.insert(holders);
            }
        }
        check
    }

    /// True if the local replica must not vote yet in a cell with `members`.
    pub fn awaits_holder(&self, members: &[ReplicaId], now: Timestamp) -> bool {
        self.has_lagging_majority(members)
            && (self.elapsed_time <= self.grace_period.max(MIN_HOLDER_TIMEOUT)
                || self.silent_witnesses.iter().any(|witness| !members.contains(witness)))
            && !members.iter().any(|&peer| self.is_confirmed(peer, now))
    }

    /// True if the absent `members` and the local replica are a majority, and the rest were one too.
    fn has_lagging_majority(&self, members: &[ReplicaId]) -> bool {
        let absent_count = members.iter().filter(|peer| self.absent_peers.contains(peer)).count();
        absent_count > 0 && members.len() == 2 * absent_count + 1
    }

    fn is_confirmed(&self, peer: ReplicaId, now: Timestamp) -> bool {
        self.confirmation_times.get(&peer).is_some_and(|&time| time <= now)
    }

    fn confirm_peer(&mut self, peer: ReplicaId, now: Timestamp) {
        if !self.absent_peers.contains(&peer) {
            self.confirmation_times.entry(peer).or_insert(now + CONFIRMATION_DELAY);
        }
    }

    /// Counts `interval` toward the timeouts, and returns the holders for which a cell waits.
    pub fn advance(
        &mut self,
        now: Timestamp,
        interval: Duration,
        returned_peers: impl Iterator<Item = ReplicaId>,
        list_witnesses: impl FnOnce() -> Vec<ReplicaId>,
    ) -> BTreeSet<ReplicaId> {
        if self.absent_peers.is_empty() || self.elapsed_time >= MAX_HOLDER_TIMEOUT {
            *self = Self::default();
            return BTreeSet::new();
        }
        self.elapsed_time += interval;
        for peer in returned_peers {
            self.confirm_peer(peer, now);
        }
        let has_returned = |peer| self.confirmation_times.contains_key(&peer);
        self.silent_witnesses = list_witnesses();
        self.silent_witnesses
            .retain(|&peer| !has_returned(peer) && !self.absent_peers.contains(&peer));
        self.holder_sets.retain(|holders| !holders.iter().copied().any(has_returned));
        self.holder_sets.iter().flatten().copied().collect()
    }

    pub fn has_waiting_cells(&self) -> bool {
        !self.holder_sets.is_empty()
    }

    /// An absent `observer` that has since met `peer` has also fetched the evidence of `peer`.
    pub fn record_direct_observation(
        &mut self,
        now: Timestamp,
        observer: ReplicaId,
        peer: ReplicaId,
        observation: Observation,
    ) {
        if self.absent_peers.contains(&observer)
            && self.stored_observations.get(&peer).is_some_and(|&stored| stored < observation)
        {
            self.confirm_peer(peer, now);
        }
    }

    /// Returns the absent peers to store, such that a further restart repeats each unfinished wait.
    pub fn merge_absent_peers(&self, mut down_peers: BTreeSet<ReplicaId>) -> Vec<ReplicaId> {
        if self.has_waiting_cells() {
            down_peers
                .retain(|peer| !self.holder_sets.iter().any(|holders| holders.contains(peer)));
            down_peers.extend(&self.absent_peers);
        }
        Vec::from_iter(down_peers)
    }
}
