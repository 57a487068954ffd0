//! Counts, in short steps, the most replicas that a stored cell has in the node's power domain.
//! Nothing is counted while the placement is unchanged and the cells fit it.

use std::time::Duration;

use cellswarm_types::{CellId, Engine, ReplicaId, Timestamp};

use super::Runtime;
use crate::context::Context;

/// Also the delay after a start, in which gossip brings the other members' labels.
const COUNT_INTERVAL: Duration = Duration::from_secs(10);
const STEP_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct DomainReplicaCounter {
    next_step_time: Timestamp,
    /// As of the start of the latest scan.
    placement_version: Option<u64>,
    scan: Option<DomainScan>,
}

struct DomainScan {
    /// Sorted.
    domain_members: Vec<ReplicaId>,
    next_cell: CellId,
    max_count: usize,
}

impl DomainReplicaCounter {
    pub fn new(now: Timestamp) -> Self {
        Self { next_step_time: now + COUNT_INTERVAL, placement_version: None, scan: None }
    }
}

impl<E: Engine> Runtime<E> {
    /// Returns the time of the next step of a scan. The timers of gossip suffice to start one.
    pub(super) fn advance_domain_replica_count(&mut self) -> Option<Timestamp> {
        let counter = &mut self.domain_replicas;
        if self.context.local.now >= counter.next_step_time {
            counter.next_step_time = self.context.local.now + COUNT_INTERVAL;
            self.run_domain_scan_step();
        }
        self.domain_replicas.scan.as_ref().map(|_| self.domain_replicas.next_step_time)
    }

    fn run_domain_scan_step(&mut self) {
        let (Context { local, membership, .. }, counter) =
            (&mut self.context, &mut self.domain_replicas);
        let Some(protocol) = &self.protocol else { return };
        let version = Some(membership.get_placement_version());
        if std::mem::replace(&mut counter.placement_version, version) != version
            || (counter.scan.is_none() && membership.has_excess_domain_replicas())
        {
            let domain_members = membership.list_power_domain_members();
            counter.scan = Some(DomainScan { domain_members, next_cell: CellId(0), max_count: 0 });
        }
        let Some(mut scan) = counter.scan.take() else { return };
        if scan.domain_members.len() <= 1 {
            return membership.set_domain_replica_count(1);
        }
        let (replicas, next_cell) = protocol.scan_replicas(scan.next_cell);
        for replica in replicas.iter().filter(|replica| !replica.name.is_system()) {
            let is_in_domain =
                |member: &&ReplicaId| scan.domain_members.binary_search(member).is_ok();
            scan.max_count =
                scan.max_count.max(replica.members.iter().filter(is_in_domain).count());
        }
        match next_cell {
            Some(next_cell) => {
                counter.scan = Some(DomainScan { next_cell, ..scan });
                counter.next_step_time = local.now + STEP_INTERVAL;
            }
            None => membership.set_domain_replica_count(scan.max_count),
        }
    }
}
