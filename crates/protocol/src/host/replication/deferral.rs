//! Lets the `Accept`s that a commit does not need wait for those of other cells.
//!
//! Below saturation, most CPU time goes to the wake-ups and the sync that each packet causes. With
//! slow disks or links a commit gains from taking the fastest votes, so nothing is deferred there.
//! See journal/event-loop.md.
//!
//! # Invariant
//!
//! Every `Accept` leaves within [`MAX_DEFERRAL`], so a loss or failure delays a commit by no more.

use std::time::Duration;

use cellswarm_types::ReplicaId;

use super::Replication;
use crate::record::Record;

pub(super) const MAX_DEFERRAL: Duration = Duration::from_millis(5);

impl Replication {
    /// Returns how long an `Accept` for `replica` may wait. A host prefers the replica IDs that follow
    /// its own, so its cells choose the same peers, and different hosts choose different ones.
    pub(super) fn get_max_delay(&self, record: &Record, replica: ReplicaId) -> Duration {
        let get_distance = |replica: ReplicaId| replica.0.wrapping_sub(self.ballot.proposer.0);
        let preferred_voters = self.followers.iter().filter(|follower| {
            follower.is_streaming() && get_distance(follower.replica) < get_distance(replica)
        });
        if self.is_commit_fast && preferred_voters.count() >= record.config().quorum_size() {
            MAX_DEFERRAL
        } else {
            Duration::ZERO
        }
    }
}
