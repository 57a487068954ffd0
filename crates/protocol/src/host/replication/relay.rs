//! Sends large deltas to half of the followers, which each pass them on to another one.
//!
//! The host's link limits a hot cell and a large write, and this halves its bytes. The host and its
//! relays are a majority, so a commit needs no additional hop. See journal/relay.md.
//!
//! # Invariant
//!
//! Every follower votes directly to the host, and a pair ends with any direct retransmission. A
//! target waits for as long as the transfer to a responsive relay is pending, even a deferred one.

use smallvec::SmallVec;

use super::Replication;
use crate::context::Context;
use crate::record::ReplicaRecord;

/// A smaller delta shares a packet with those of other cells.
const MIN_RELAYED_BYTES: usize = 700;

impl Replication {
    /// Chooses the pairs for a proposal of `delta_bytes`.
    pub(super) fn update_relays(
        &mut self,
        context: &Context,
        record: &ReplicaRecord,
        delta_bytes: usize,
    ) {
        if delta_bytes < MIN_RELAYED_BYTES {
            // A direct `Accept` would overtake a relayed one that is still on its way.
            let settled =
                self.followers.iter_mut().filter(|follower| follower.waiting_since.is_none());
            return settled.for_each(|follower| follower.relay_rank = None);
        }
        let is_eligible = |&rank: &usize| {
            let follower = &self.followers[rank];
            follower.replica != self.ballot.proposer
                && follower.relay_rank.is_none()
                && self.find_relay_target(rank).is_none()
                && follower.sent == self.proposed
                && self.is_current(follower.replica)
                && context.is_alive(follower.replica)
                && !context.is_degraded(follower.replica)
                && !context.is_transferring(follower.replica, record.cell, true)
        };
        let ranks: SmallVec<[usize; 7]> = (0..self.followers.len()).filter(is_eligible).collect();
        let (relays, targets) = ranks.split_at(ranks.len().div_ceil(2));
        for (&relay, &target) in relays.iter().zip(targets) {
            self.followers[target].relay_rank = Some(relay as u8);
        }
    }

    /// Ends the pairs in which a member has stalled, or expects another base than its partner.
    pub(super) fn remove_broken_relays(&mut self, context: &Context) {
        for rank in 0..self.followers.len() {
            let Some(relay_rank) = self.followers[rank].relay_rank else { continue };
            let [relay, target] = [relay_rank.into(), rank].map(|rank| &self.followers[rank]);
            let is_intact = relay.sent == target.sent
                && relay.is_streaming()
                && target.is_streaming()
                && context.is_alive(relay.replica)
                && !context.is_degraded(relay.replica);
            self.followers[rank].relay_rank.take_if(|_| !is_intact);
        }
    }

    /// Returns the rank of the follower to which the one at `rank` passes its `Accept`s.
    pub(super) fn find_relay_target(&self, rank: usize) -> Option<usize> {
        self.followers.iter().position(|follower| follower.relay_rank == Some(rank as u8))
    }
}
