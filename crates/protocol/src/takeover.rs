//! Takes over the cells of failed peers, whether or not a request waits for them. After a restart, the
//! node counts as such a peer for its own cells with urgent timers or sends.
//!
//! # Invariant
//!
//! No load signal delays a takeover. Otherwise overload would suppress the failover of exactly the
//! cells whose requests it refuses.

use std::cmp::Reverse;
use std::time::Duration;

use cellswarm_types::{CellId, ReplicaId, Timestamp, ValueStatus};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::packing::PackedEntry;
use crate::replica::Replica;
use crate::replica_table::ReplicaTable;

/// Each live member of better rank gets this long to take over before the next one tries.
pub(crate) const RANK_DELAY: Duration = Duration::from_millis(700);
/// A cell with a waiting request campaigns at once, outside this limit.
const MAX_CONCURRENT_TAKEOVERS: usize = 192;
/// Keeps the scans for cells to take over below 3% of a board's CPU.
const SCAN_INTERVAL_PER_REPLICA: Duration = Duration::from_micros(70);
/// The same at 20%, for a scan that follows the failure of a further peer.
const URGENT_SCAN_INTERVAL_PER_REPLICA: Duration = Duration::from_micros(10);

/// A scan takes as long for this many packed replicas as for an awake one.
const PACKED_REPLICAS_PER_REPLICA: usize = 4;

#[derive(Default)]
pub(crate) struct Takeovers {
    /// When each peer was found to have failed. It stays while one of its cells needs a host.
    failure_times: FxHashMap<ReplicaId, Timestamp>,
    /// The most urgent cell is last.
    queued_cells: Vec<CellId>,
    running_cells: Vec<CellId>,
    scanned_at: Option<Timestamp>,
    /// True if a peer has failed since the last scan. Its timers must not wait for `queued_cells`.
    has_new_failure: bool,
}

impl Takeovers {
    pub fn record_failed_peer(&mut self, peer: ReplicaId, now: Timestamp) {
        self.has_new_failure |= !self.failure_times.contains_key(&peer);
        self.failure_times.entry(peer).or_insert(now);
    }

    /// Queues the failed peers' cells for which it is this node's turn, those with urgent timers or
    /// sends first. Takes time linear in the number of replicas while there are such peers.
    pub fn queue_cells(&mut self, context: &Context, replicas: &ReplicaTable) {
        let interval = if self.has_new_failure {
            URGENT_SCAN_INTERVAL_PER_REPLICA
        } else {
            SCAN_INTERVAL_PER_REPLICA
        };
        let replica_count = replicas.iter().len()
            + replicas.get_packed_table().count_replicas() / PACKED_REPLICAS_PER_REPLICA;
        if self.failure_times.is_empty()
            || !(self.queued_cells.is_empty() || self.has_new_failure)
            || self
                .scanned_at
                .is_some_and(|time| context.now - time < interval * replica_count as u32)
        {
            return;
        }
        (self.scanned_at, self.has_new_failure) = (Some(context.now), false);
        let failure_times = std::mem::take(&mut self.failure_times);
        let mut due_cells = Vec::new();
        let has_failed_host = |PackedEntry { replica, .. }: &PackedEntry| {
            let host = replica.promised.proposer;
            failure_times.contains_key(&host)
                && (host != context.local_replica() || replica.status == ValueStatus::PendingWork)
        };
        for replica in replicas.view_replicas(has_failed_host) {
            let header = replica.record.header();
            let host = header.promised.proposer;
            let Some(&failure_time) = failure_times.get(&host) else { continue };
            let needs_takeover = replica.needs_takeover(context);
            // After a blackout, the cell's majority may still be booting.
            if needs_takeover || replica.needs_resumption(context) {
                self.failure_times.insert(host, failure_time);
            }
            if !needs_takeover {
                continue;
            }
            let rank = replica.count_preferred_members(context);
            if context.now - failure_time >= RANK_DELAY * rank {
                let can_wait = header.status != ValueStatus::PendingWork;
                due_cells.push((can_wait, rank, header.status.is_idle(), replica.record.cell));
            }
        }
        due_cells.sort_unstable_by_key(|&key| Reverse(key));
        self.queued_cells = due_cells.into_iter().map(|(.., cell)| cell).collect();
    }

    pub fn start_campaigns(&mut self, context: &mut Context, replicas: &mut ReplicaTable) {
        let is_running =
            |replicas: &ReplicaTable, cell| replicas.get(cell).is_some_and(Replica::is_activating);
        self.running_cells.retain(|&cell| is_running(replicas, cell));
        while self.running_cells.len() < MAX_CONCURRENT_TAKEOVERS
            && let Some(cell) = self.queued_cells.pop()
        {
            replicas.update(context, cell, Replica::start_takeover);
            self.running_cells.extend(is_running(replicas, cell).then_some(cell));
        }
    }
}
