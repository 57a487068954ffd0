//! Decides which received records replace stored ones.
//!
//! # Invariant
//!
//! Within one incarnation, only a recent broadcast or a local probe turns a live member `Down`.
//! Another node's table may date from a partition; adopting its verdicts when the partition heals
//! would mark the local side down and evict it from placement.

use cellswarm_types::{ReplicaId, SwarmTime};

use super::Membership;
use super::message::{Body, Destination, Update};
use crate::{Incarnation, Liveness, Member, Mode, Profile};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    /// A change of the last few seconds, which is forwarded if it is new.
    Broadcast,
    /// Table contents of unknown age.
    Table,
}

impl Membership {
    /// Refuses `replica` permanently on every node and takes it out of placement. It may be a
    /// retired or unknown ID. Its name stays available to a node with a new data directory.
    pub fn remove_member(&mut self, replica: ReplicaId) {
        self.merge_removal(replica, Source::Broadcast);
    }

    pub(super) fn merge_updates(&mut self, updates: Vec<Update>, source: Source) {
        for update in updates {
            match update {
                Update::Record(member) => self.merge_member(*member, source),
                Update::Down { replica, incarnation } => {
                    self.merge_down(replica, incarnation, source)
                }
                Update::Alive { replica, incarnation, digest } => {
                    self.merge_alive(replica, incarnation, digest, source)
                }
                Update::Removal(replica) => self.merge_removal(replica, source),
            }
        }
    }

    pub(super) fn merge_member(&mut self, mut member: Member, source: Source) {
        let replica = member.profile.replica;
        if !member.is_valid() {
            return;
        }
        if member.mode == Mode::Removed || self.table.is_removed(replica) {
            self.merge_removal(replica, source);
            member = self.to_removed_member(&member);
        }
        if replica == self.get_local_replica() {
            return self.refute_record(&member);
        }
        if member.profile.name == self.settings.profile.name {
            return self.handle_name_conflict(member);
        }
        if !self.is_new_record(&member) || !self.arbitrate_name(&member) {
            return;
        }
        if source == Source::Table && self.is_disputed(&member) {
            // If the member is alive, it refutes the record; otherwise the probe fails.
            if self.start_probe(replica) {
                self.send_to_peer(replica, Body::Records(vec![(&member).into()]));
            }
            return;
        }
        self.probes.cancel_probe(replica);
        if source == Source::Broadcast {
            self.broadcast_member(member);
        } else {
            self.table.put_member(self.now, member);
        }
    }

    fn is_new_record(&self, member: &Member) -> bool {
        match self.get_member(member.profile.replica) {
            Some(stored) => member.is_newer_than(stored),
            // A node that starts within a minority needs the members that this minority keeps.
            None => {
                !self.is_expired(member) || (member.is_in_placement() && !self.has_synchronized())
            }
        }
    }

    /// Returns false if another replica ID keeps the name of `claimant`.
    fn arbitrate_name(&mut self, claimant: &Member) -> bool {
        let Profile { name, replica, node_address, .. } = &claimant.profile;
        let holder =
            self.get_member_by_name(name).filter(|holder| holder.profile.replica != *replica);
        let Some(holder) = holder else { return true };
        if claimant.name_generation != holder.name_generation {
            return claimant.name_generation > holder.name_generation;
        }
        if claimant.is_alive() {
            // The claimant probes the holder, then fails or claims a higher generation.
            self.send_message(
                Destination::Address(*node_address),
                Body::Records(vec![holder.into()]),
            );
            return false;
        }
        // Between two nodes that are down, the replica ID decides, so that tables converge.
        !holder.is_alive() && *replica > holder.profile.replica
    }

    /// True if `member` reports the failure of an incarnation that is alive in the local table.
    fn is_disputed(&self, member: &Member) -> bool {
        let is_contradiction =
            |stored: &Member| stored.is_alive() && stored.incarnation == member.incarnation;
        !member.is_alive() && self.get_member(member.profile.replica).is_some_and(is_contradiction)
    }

    fn merge_down(&mut self, replica: ReplicaId, incarnation: Incarnation, source: Source) {
        if let Some(stored) = self.get_member(replica)
            && (incarnation, Liveness::Down) > (stored.incarnation, stored.liveness)
        {
            let member = stored.with_liveness(Liveness::Down, self.swarm_time);
            self.merge_member(Member { incarnation, ..member }, source);
        }
    }

    fn merge_alive(
        &mut self,
        replica: ReplicaId,
        incarnation: Incarnation,
        digest: [u8; 4],
        source: Source,
    ) {
        if let Some(stored) = self.get_member(replica)
            && (incarnation, Liveness::Alive) > (stored.incarnation, stored.liveness)
            && let member = stored.with_live_incarnation(incarnation)
            && member.compute_digest().to_le_bytes() == digest
        {
            self.merge_member(member, source);
        }
    }

    pub(super) fn merge_removal(&mut self, replica: ReplicaId, source: Source) {
        if !self.table.add_removal(replica) {
            return;
        }
        self.probes.cancel_probe(replica);
        if let Some(member) = self.get_member(replica) {
            self.table.put_member(self.now, self.to_removed_member(member));
        }
        if source == Source::Broadcast {
            self.broadcasts.add_subject(replica);
        }
        if replica == self.get_local_replica() {
            self.handle_local_removal();
        }
    }

    fn to_removed_member(&self, member: &Member) -> Member {
        let time = if member.is_alive() { self.swarm_time } else { member.liveness_time };
        Member { mode: Mode::Removed, ..member.with_liveness(Liveness::Evicted, time) }
    }

    /// Tells a removed node of its removal. Responses get no answer, which prevents a loop.
    pub(super) fn refuse_removed_sender(&mut self, sender: ReplicaId, body: &Body) {
        if matches!(body, Body::Join { .. } | Body::Ping { .. }) {
            self.send_to_peer(sender, Body::Records(vec![Update::Removal(sender)]));
        }
    }

    pub(super) fn set_liveness(&mut self, replica: ReplicaId, liveness: Liveness, time: SwarmTime) {
        if let Some(member) = self.get_member(replica) {
            self.table.put_member(self.now, member.with_liveness(liveness, time));
        }
    }
}
