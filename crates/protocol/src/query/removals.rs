//! The replicas that a node has removed lately.
//!
//! The nodes scan at different times. A cell that moves can be absent from its new members at their
//! scans, and from its old members at theirs. Those then report it from this log.

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_types::{CellName, RecordHeader, ReplicaId, Timestamp, ValueStatus};
use serde::{Deserialize, Serialize};

const MAX_LOGGED_REMOVALS: usize = 1024;

#[derive(Serialize, Deserialize)]
pub struct RemovedReplica {
    pub name: CellName,
    /// The proposer of the highest ballot that the replica had promised.
    pub proposer: ReplicaId,
    pub age: Duration,
}

#[derive(Default, Serialize, Deserialize)]
pub struct RecentRemovals {
    /// Newest first.
    pub replicas: Vec<RemovedReplica>,
    /// `replicas` may lack the removals of at least this age.
    pub covered_age: Duration,
}

#[derive(Default)]
pub(crate) struct RemovalLog {
    /// Newest first.
    entries: VecDeque<(Timestamp, CellName, ReplicaId)>,
    /// The time of the last dropped entry, or of the node's start.
    start_time: Timestamp,
}

impl RemovalLog {
    pub fn record_removal(&mut self, now: Timestamp, header: &RecordHeader) {
        if header.status != ValueStatus::Dormant && !header.name.is_system() {
            self.add_entry(now, header.name.clone(), header.promised.proposer);
        }
    }

    fn add_entry(&mut self, now: Timestamp, name: CellName, proposer: ReplicaId) {
        if self.entries.len() == MAX_LOGGED_REMOVALS
            && let Some((time, ..)) = self.entries.pop_back()
        {
            self.start_time = time;
        }
        self.entries.push_front((now, name, proposer));
    }

    pub fn list_removals(&self, now: Timestamp, max_age: Duration) -> RecentRemovals {
        let entries = self.entries.iter().take_while(|(time, ..)| now - *time < max_age);
        let replicas = entries.map(|(time, name, proposer)| RemovedReplica {
            name: name.clone(),
            proposer: *proposer,
            age: now - *time,
        });
        let covered_age = max_age.min(now - self.start_time);
        RecentRemovals { replicas: replicas.collect(), covered_age }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn covered_age_ends_at_the_last_dropped_entry() {
        let (mut log, now) = (RemovalLog::default(), Timestamp(2000));
        let summarize = |log: &RemovalLog, max_age| {
            let removals = log.list_removals(now, Duration::from_micros(max_age));
            (removals.replicas.len(), removals.covered_age.as_micros())
        };
        assert_eq!(summarize(&log, 5000), (0, 2000));
        for time in 1..=2000 {
            log.add_entry(Timestamp(time), "bed/a".parse().unwrap(), ReplicaId(1));
        }
        assert_eq!(summarize(&log, 10), (10, 10));
        assert_eq!(summarize(&log, 5000), (MAX_LOGGED_REMOVALS, MAX_LOGGED_REMOVALS as u128));
    }
}
