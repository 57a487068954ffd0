//! What a packed host keeps of its replication.

use cellswarm_types::Timestamp;

use super::{MAX_CATCH_UP_RETRIES, Replication};
use crate::record::VoteSet;

impl Replication {
    /// Returns the members that lack the last value, unless a retransmission to one of them is due.
    pub fn list_lagging_ranks(&self) -> Option<VoteSet> {
        let mut ranks = VoteSet::default();
        for (rank, follower) in self.followers.iter().enumerate() {
            if follower.acknowledged != Some(self.proposed.version) {
                if !follower.needs_snapshot && follower.retry_count < MAX_CATCH_UP_RETRIES {
                    return None;
                }
                ranks.insert(rank);
            }
        }
        Some(ranks)
    }

    /// Declares the adopted value committed under this ballot. Maintenance catches up `lagging_ranks`.
    pub fn resume(&mut self, lagging_ranks: VoteSet) {
        self.committed = Some(self.proposed.version);
        for (rank, follower) in self.followers.iter_mut().enumerate() {
            if lagging_ranks.contains(rank) {
                follower.retry_count = MAX_CATCH_UP_RETRIES;
                follower.waiting_since = Some(Timestamp::default());
            } else {
                follower.acknowledged = self.committed;
            }
        }
    }
}
