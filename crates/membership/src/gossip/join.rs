//! Contacts nodes that are not known as alive: for the first join, after a restart, and to heal a
//! partition. The attempts never stop, so a partition of any duration heals.
//!
//! A `Join` and its response show each node the other's record of it, so that both can refute.

use std::net::SocketAddr;
use std::time::Duration;

use cellswarm_types::{ReplicaId, Timestamp};
use rand::RngExt;

use super::message::{Body, MAX_UPDATE_BYTES, Update, take_updates};
use super::{Destination, Membership, Source};
use crate::Member;

/// How many join addresses, and how many other candidates, a node without peers tries at a time.
const INITIAL_CONTACT_COUNT: usize = 3;
/// A response names a few peers instead of the whole table, which spreads the load of a mass join.
const RESPONSE_PEER_COUNT: usize = 4;
/// Each member that returns needs only one `Join`, and gets them from many nodes.
const REPORTED_JOIN_INTERVAL: Duration = Duration::from_millis(100);
const REPORTED_JOIN_BURST: u32 = 8;

impl Membership {
    /// Replaces the join addresses of the settings, for example after resolving host names.
    pub fn set_join_addresses(&mut self, addresses: Vec<SocketAddr>) {
        self.settings.join_addresses = addresses;
    }

    /// Makes one attempt to join the node at `address`, unless a live member has that address.
    pub fn contact_address(&mut self, address: SocketAddr) {
        if self.is_running() {
            self.join_address(address, None);
        }
    }

    /// Reports an authentic packet from `peer`. If it counts as down, it is asked to refute that.
    pub fn report_packet(&mut self, now: Timestamp, peer: ReplicaId) {
        let max_debt = REPORTED_JOIN_INTERVAL * REPORTED_JOIN_BURST;
        if self.table.is_down(peer)
            && self.is_running()
            && !self.table.is_removed(peer)
            && self.join_budget.try_charge_cost(now, REPORTED_JOIN_INTERVAL, max_debt)
        {
            self.send_join(Destination::Replica(peer), Some(peer));
        }
    }

    pub(super) fn contact_unreachable_nodes(&mut self) {
        let join_count = self.settings.join_addresses.len();
        let other_count =
            self.expiry.deleted_addresses.len() + self.table.list_down_members().len();
        let live_count = self.table.get_live_replicas().len();
        if live_count > 1 {
            // All live nodes together contact each candidate at most about once per call.
            let index = self.rng.random_range(0..live_count.max(join_count + other_count));
            return self.contact_candidate(index);
        }
        for (start, count) in [(0, join_count), (join_count, other_count)] {
            for index in
                rand::seq::index::sample(&mut self.rng, count, count.min(INITIAL_CONTACT_COUNT))
            {
                self.contact_candidate(start + index);
            }
        }
    }

    /// `index` counts join addresses, then deleted members, then members that are down.
    fn contact_candidate(&mut self, index: usize) {
        let addresses = self.settings.join_addresses.iter().chain(&self.expiry.deleted_addresses);
        let down_profiles = self.table.list_down_members().map(|(member, _)| &member.profile);
        let candidate = addresses
            .map(|&address| (address, None))
            .chain(down_profiles.map(|profile| (profile.node_address, Some(profile.replica))))
            .nth(index);
        if let Some((address, replica)) = candidate {
            self.join_address(address, replica);
        }
    }

    /// `replica` is the member that last had `address`.
    fn join_address(&mut self, address: SocketAddr, replica: Option<ReplicaId>) {
        if !self.table.list_members().any(|member| member.is_alive_at(address)) {
            // By address, because the node there may have a new replica ID and an empty table.
            self.send_join(Destination::Address(address), replica);
        }
    }

    /// Sends the local record, and the stored record of `receiver` if there is one.
    pub(super) fn send_join(&mut self, destination: Destination, receiver: Option<ReplicaId>) {
        let sender = Box::new(self.get_local_member().clone());
        let receiver = receiver.and_then(|replica| self.get_member(replica)).cloned().map(Box::new);
        self.send_message(destination, Body::Join { sender, receiver });
    }

    pub(super) fn handle_join(
        &mut self,
        from: ReplicaId,
        sender: Member,
        receiver: Option<Box<Member>>,
    ) {
        let sender_name = sender.profile.name.clone();
        let peers = self.sample_peers(RESPONSE_PEER_COUNT);
        self.merge_member(sender, Source::Broadcast);
        if let Some(receiver) = receiver {
            self.merge_member(*receiver, Source::Table);
        }
        let members = [self.get_member_by_name(&sender_name), Some(self.get_local_member())]
            .into_iter()
            .chain(peers.into_iter().map(|peer| self.get_member(peer)));
        let updates = take_updates(members.flatten().map(Update::from), MAX_UPDATE_BYTES);
        self.send_to_peer(from, Body::Records(updates));
    }
}
