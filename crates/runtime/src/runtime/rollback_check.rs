//! Asks a node's witnesses whether its disk was rolled back, and spreads their evidence.
//!
//! The *witnesses* of a node are the members whose replica IDs are nearest to its own. They include
//! those that probe it. Each node keeps asking its witnesses for their observations, so the evidence
//! outlives the node that collected it.
//!
//! # Invariant
//!
//! After a start under an existing replica ID, a node neither votes nor hosts until every witness
//! has answered or has missed many requests. Otherwise it could form a majority with replicas that
//! lack its lost writes, before the one peer that knows of them has answered.
//!
//! [`crate::quorum_check`] extends that wait in the cells whose other replicas are known to lag.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellswarm_membership::{Liveness, Member, Membership, Mode};
use cellswarm_types::{Engine, Priority, ReplicaId, Timestamp};
use rand::seq::IndexedRandom;

use super::Runtime;
use crate::message::{EvidenceEntry, RuntimeMessage};

/// The observations of this many replicas fit into one datagram.
const MAX_WITNESS_COUNT: usize = 32;
const CHECK_ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// The check counts rounds instead of time, so that a pause of this node does not shorten it.
/// Their 2.4 s leave time for a takeover within the 5 s of a failover.
const MAX_ROUND_COUNT: u32 = 12;
const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct RollbackCheck {
    answered: BTreeSet<ReplicaId>,
    /// For each witness that a peer has named. A rolled-back member table can lack some of them.
    round_limits: BTreeMap<ReplicaId, u32>,
    round_count: u32,
    next_round_time: Timestamp,
}

/// Returns how many rounds to wait for a witness that has `liveness` at a peer. The time for which
/// that peer has already missed the witness is not waited again.
fn get_round_limit(liveness: Liveness) -> u32 {
    match liveness {
        Liveness::Alive => MAX_ROUND_COUNT,
        Liveness::Down => 5,
        Liveness::Unconfirmed | Liveness::Evicted => 1,
    }
}

/// Returns the members nearest to `replica` on the ring of replica IDs, evicted ones last. Up to half
/// are the nearest of its zone, which are the only ones that answer while that is cut off.
fn list_witnesses(membership: &Membership, replica: ReplicaId) -> Vec<&Member> {
    let mut members: Vec<_> = membership.list_members().collect();
    members.retain(|member| member.mode != Mode::Removed && member.profile.replica != replica);
    if members.len() > MAX_WITNESS_COUNT {
        let get_rank = |member: &&Member| {
            let distance = member.profile.replica.0.wrapping_sub(replica.0);
            (member.liveness == Liveness::Evicted, distance.min(distance.wrapping_neg()))
        };
        let mut zone_count = 0;
        if let Some(zone) = membership.get_member(replica).and_then(|own| own.profile.zone.as_ref())
        {
            let is_outside = |member: &Member| member.profile.zone.as_ref() != Some(zone);
            let inside_count = members.iter().filter(|member| !is_outside(member)).count();
            zone_count = inside_count.min(MAX_WITNESS_COUNT / 2);
            members.select_nth_unstable_by_key(zone_count, |member| {
                (is_outside(member), get_rank(member))
            });
        }
        members[zone_count..].select_nth_unstable_by_key(MAX_WITNESS_COUNT - zone_count, get_rank);
        members.truncate(MAX_WITNESS_COUNT);
    }
    members
}

impl<E: Engine> Runtime<E> {
    /// Returns the time of the next round of requests.
    pub(super) fn advance_rollback_check(&mut self) -> Timestamp {
        let now = self.context.local.now;
        if now >= self.rollback_check.next_round_time {
            // A node that starts before its switch must keep waiting.
            let has_live_peer = !self.context.membership.list_live_peers().is_empty();
            let (witnesses, interval) = if self.try_finish_rollback_check() {
                (Vec::from_iter(self.choose_live_witness()), EXCHANGE_INTERVAL)
            } else {
                self.rollback_check.round_count += u32::from(has_live_peer);
                let witnesses = self.list_silent_witnesses().into_iter().map(|(peer, _)| peer);
                (witnesses.chain(self.choose_verified_peer()).collect(), CHECK_ROUND_INTERVAL)
            };
            self.rollback_check.next_round_time = now + interval;
            let mut peers = self.advance_quorum_check(interval * u32::from(has_live_peer));
            peers.retain(|peer| !witnesses.contains(peer));
            let message = RuntimeMessage::EvidenceRequest.encode();
            for peer in witnesses.into_iter().chain(peers) {
                self.context.send_to_peer(peer, Priority::Control, 0, &message);
            }
        }
        self.rollback_check.next_round_time
    }

    /// Returns the holders for which a cell waits.
    fn advance_quorum_check(&mut self, interval: Duration) -> BTreeSet<ReplicaId> {
        let (local, check) = (&self.context.local, &mut self.context.quorum_check);
        let had_waiting_cells = check.has_waiting_cells();
        // A retired replica ID never returns, and its node keeps the evidence.
        let returned_peers = local.witnesses.list_verified_peers().flat_map(|peer| {
            let member = self.context.membership.get_member(peer);
            member.into_iter().flat_map(|member| &member.retired_replicas).copied().chain([peer])
        });
        let holders = check.advance(local.now, interval, returned_peers, || {
            let witnesses = list_witnesses(&self.context.membership, self.context.replica);
            witnesses.iter().map(|member| member.profile.replica).collect()
        });
        if had_waiting_cells {
            self.record_absent_peers();
        }
        holders
    }

    /// Until the check ends, the list of the previous boot stays stored, for a further restart.
    pub(super) fn record_absent_peers(&mut self) {
        if self.context.local.is_disk_verified {
            let members = self.context.membership.list_members();
            let absent =
                members.filter(|member| !member.is_alive() && member.mode != Mode::Removed);
            let down_peers = absent.map(|member| member.profile.replica).collect();
            let replicas = self.context.quorum_check.merge_absent_peers(down_peers);
            self.context.local.witnesses.set_absent_peers(replicas);
        }
    }

    pub(super) fn send_evidence(&mut self, peer: ReplicaId) {
        let table = &self.context.local.witnesses;
        let create_entry = |replica, observation, liveness| {
            let [direct, _] = table.get_observations(replica);
            EvidenceEntry { replica, observation, is_direct: direct == Some(observation), liveness }
        };
        let get_latest = |member: &Member| {
            let replica = member.profile.replica;
            Some(create_entry(replica, table.get_latest_observation(replica)?, member.liveness))
        };
        let own_observations = table.get_observations(peer).into_iter().flatten();
        let of_peer = own_observations.map(|own| create_entry(peer, own, Liveness::Alive));
        let of_witnesses = list_witnesses(&self.context.membership, peer).into_iter();
        let observations = of_peer.chain(of_witnesses.filter_map(get_latest)).collect();
        let message = RuntimeMessage::Evidence(observations).encode();
        self.context.send_to_peer(peer, Priority::Control, 0, &message);
    }

    pub(super) fn handle_evidence(&mut self, peer: ReplicaId, entries: Vec<EvidenceEntry>) {
        let (local, check) = (&mut self.context.local, &mut self.rollback_check);
        for EvidenceEntry { replica, observation, is_direct, liveness } in entries {
            if replica != self.context.replica {
                if is_direct {
                    let quorum_check = &mut self.context.quorum_check;
                    quorum_check.record_direct_observation(local.now, peer, replica, observation);
                }
                local.witnesses.record_relayed_observation(replica, observation);
                if !local.is_disk_verified {
                    let limit = check.round_limits.entry(replica).or_default();
                    *limit = get_round_limit(liveness).max(*limit);
                }
            } else if !local.check_observation(peer, observation) {
                return;
            }
        }
        if !local.is_disk_verified {
            check.answered.insert(peer);
            self.try_finish_rollback_check();
        }
    }

    /// Returns true if the check has ended, now or earlier.
    fn try_finish_rollback_check(&mut self) -> bool {
        if self.context.local.is_disk_verified {
            return true;
        }
        let witnesses = self.list_silent_witnesses();
        let silent_count = witnesses.iter().filter(|(_, is_evicted)| !is_evicted).count();
        let RollbackCheck { answered, round_limits, round_count, .. } = &self.rollback_check;
        let is_complete = self.context.has_member_table
            && silent_count == 0
            && (witnesses.is_empty() || !answered.is_empty());
        let get_limit = |(replica, _): &(ReplicaId, bool)| {
            round_limits.get(replica).copied().unwrap_or_else(|| {
                let is_alive = self.context.membership.get_peer_status(*replica).is_alive();
                get_round_limit(if is_alive { Liveness::Alive } else { Liveness::Down })
            })
        };
        let limit = witnesses.iter().map(get_limit).max().filter(|_| self.has_verified_answer());
        if !is_complete && *round_count < limit.unwrap_or(MAX_ROUND_COUNT) {
            return false;
        }
        if silent_count > 0 {
            tracing::warn!(silent_count, "ended the rollback check without some witnesses");
        }
        self.rollback_check = RollbackCheck::default();
        self.context.local.is_disk_verified = true;
        self.context.publish_watermark();
        self.announce_watermark();
        self.record_absent_peers();
        true
    }

    /// Tells the peers that wait for the end of the check. Any packet would do, so this needs no answer.
    fn announce_watermark(&mut self) {
        let local = &self.context.local;
        let Some(swarm_id) = local.swarm_id.filter(|_| local.is_initialized) else { return };
        let message = RuntimeMessage::SwarmAnnouncement { swarm_id, is_reply: true }.encode();
        for peer in local.witnesses.list_connected_peers() {
            self.context.send_to_peer(peer, Priority::Control, 0, &message);
        }
    }

    /// A peer that has not ended its own check may not have waited for anyone yet.
    fn has_verified_answer(&self) -> bool {
        let is_verified = |&peer: &ReplicaId| !self.context.local.witnesses.is_verifying_disk(peer);
        self.context.has_member_table && self.rollback_check.answered.iter().any(is_verified)
    }

    /// Returns a peer that can tell which witnesses are missing, if no witness has done so. In a large
    /// swarm, the first nodes after a blackout are rarely witnesses of each other.
    fn choose_verified_peer(&mut self) -> Option<ReplicaId> {
        if self.rollback_check.round_count == 0 || self.has_verified_answer() {
            return None;
        }
        let mut peers = self.context.membership.list_live_peers();
        peers.retain(|&peer| !self.context.local.witnesses.is_verifying_disk(peer));
        peers.choose(&mut self.rng).copied()
    }

    /// Returns each witness that has not answered, and whether it is evicted.
    fn list_silent_witnesses(&self) -> Vec<(ReplicaId, bool)> {
        let (membership, check) = (&self.context.membership, &self.rollback_check);
        let known = list_witnesses(membership, self.context.replica)
            .into_iter()
            .map(|member| (member.profile.replica, member.liveness == Liveness::Evicted));
        let is_unknown = |&&replica: &&ReplicaId| {
            membership.get_member(replica).is_none() && !membership.is_removed(replica)
        };
        let unknown = check.round_limits.keys().filter(is_unknown);
        let witnesses = known.chain(unknown.map(|&replica| (replica, false)));
        witnesses.filter(|(replica, _)| !check.answered.contains(replica)).collect()
    }

    fn choose_live_witness(&mut self) -> Option<ReplicaId> {
        let mut witnesses = list_witnesses(&self.context.membership, self.context.replica);
        witnesses.retain(|member| member.is_alive());
        witnesses.choose(&mut self.rng).map(|member| member.profile.replica)
    }
}
