//! Evicts members from placement after the grace period, and deletes them after the retention.
//!
//! # Invariants
//!
//! - The grace period runs only while the local node reaches a majority of the members in
//!   placement. An isolated node, the small side of a partition and the first nodes to boot after
//!   a power loss therefore keep their placement. Nor do they delete a member in placement, unless
//!   a peer has: that would make them a majority.
//! - The age of a record is measured in swarm time, which travels with it. A stale table thus
//!   cannot reintroduce a member that the other nodes have deleted.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use cellswarm_types::{ReplicaId, SwarmTime, Timestamp};

use super::Membership;
use crate::{Liveness, Member};

/// How long, beyond the grace period, the record of a member that is not alive is kept: 7 days.
pub(super) const RETENTION_MS: u64 = 7 * 24 * 3600 * 1000;
/// Lets a node with an old snapshot learn which members are alive before it deletes any.
const MIN_DELETION_DELAY: Duration = Duration::from_secs(10);
/// After a longer suspension of the process, its records of live members count as stale.
const MAX_SUSPENSION: Duration = Duration::from_secs(3600);
const MAX_DELETED_ADDRESSES: usize = 32;

#[derive(Default)]
pub(super) struct ExpiryState {
    /// The addresses of the last deleted members, newest first, through which a partition that
    /// outlasts the retention heals.
    pub deleted_addresses: VecDeque<SocketAddr>,
    last_minority_time: Timestamp,
    /// The swarm time of the last call of `expire_members`.
    last_check_time: SwarmTime,
}

impl Membership {
    pub(super) fn is_expired(&self, member: &Member) -> bool {
        let age_ms = self.swarm_time.saturating_sub(member.liveness_time);
        !member.is_alive()
            && Duration::from_millis(age_ms.saturating_sub(RETENTION_MS))
                > self.settings.grace_period
    }

    /// True for a message that waited in a socket buffer through a long suspension.
    pub(super) fn is_stale(&self, send_time: SwarmTime) -> bool {
        Duration::from_millis(self.swarm_time.saturating_sub(send_time)) > MAX_SUSPENSION
    }

    pub(super) fn handle_elapsed_time(&mut self, elapsed: Duration) {
        if elapsed > MAX_SUSPENSION {
            for peer in self.list_live_peers() {
                self.set_liveness(peer, Liveness::Unconfirmed, self.expiry.last_check_time);
            }
        }
    }

    pub(super) fn expire_members(&mut self) {
        self.expiry.last_check_time = self.swarm_time;
        self.evict_members();
        self.delete_expired_members();
    }

    pub(super) fn has_live_majority(&self) -> bool {
        self.count_down_members() < self.table.get_live_replicas().len()
    }

    /// Counts the members in placement that are not alive.
    pub(super) fn count_down_members(&self) -> usize {
        self.find_down_replicas(|member, _| member.is_in_placement()).len()
    }

    fn evict_members(&mut self) {
        if !self.has_live_majority() {
            self.expiry.last_minority_time = self.now;
        }
        if self.probes.is_isolated(self.now) {
            return;
        }
        let replicas = self.find_down_replicas(|member, down_time| {
            let grace_start = down_time.max(self.expiry.last_minority_time);
            member.liveness != Liveness::Evicted
                && self.now - grace_start > self.settings.grace_period
        });
        for replica in replicas {
            self.set_liveness(replica, Liveness::Evicted, self.swarm_time);
        }
    }

    fn delete_expired_members(&mut self) {
        let has_live_majority = self.has_live_majority();
        let replicas = self.find_down_replicas(|member, down_time| {
            self.is_expired(member)
                && self.now - down_time > MIN_DELETION_DELAY
                && (has_live_majority || !member.is_in_placement())
        });
        self.delete_members(replicas);
    }

    /// Deletes the expired records if the table with `peer_digest` lacks exactly those. Otherwise a
    /// node that missed the deletion of most members would never regain a majority.
    pub(super) fn adopt_deletions(&mut self, peer_digest: u32) {
        let members = self.table.list_down_members().map(|(member, _)| member);
        let expired_members = members.filter(|member| self.is_expired(member));
        let remaining_digest = expired_members
            .fold(self.table.compute_digest(), |digest, member| digest ^ member.compute_digest());
        if remaining_digest == peer_digest {
            self.delete_members(self.find_down_replicas(|member, _| self.is_expired(member)));
        }
    }

    fn delete_members(&mut self, replicas: Vec<ReplicaId>) {
        for replica in replicas {
            if let Some(member) = self.table.get_member(replica) {
                let addresses = &mut self.expiry.deleted_addresses;
                addresses.retain(|&address| address != member.profile.node_address);
                addresses.push_front(member.profile.node_address);
                addresses.truncate(MAX_DELETED_ADDRESSES);
            }
            self.table.delete_member(replica);
        }
    }

    fn find_down_replicas(&self, predicate: impl Fn(&Member, Timestamp) -> bool) -> Vec<ReplicaId> {
        let members =
            self.table.list_down_members().filter(|&(member, time)| predicate(member, time));
        members.map(|(member, _)| member.profile.replica).collect()
    }
}
