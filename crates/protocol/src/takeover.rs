//! Takes over the cells of failed peers, whether or not a request waits for them. After a restart, the
//! node counts as such a peer for its own cells with urgent timers or sends.
//!
//! # Invariant
//!
//! No load signal delays a takeover. Otherwise overload would suppress the failover of exactly the
//! cells whose requests it refuses. Only a node with too many replicas to wake them all paces it.

use std::cmp::Reverse;
use std::time::Duration;

use cellswarm_types::memory::MIN_REPLICA_COUNT;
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
/// Each election wakes its voters for a few seconds. Once this many more replicas are awake than before
/// the failure, a large node paces its takeovers. See journal/packed-replicas.md.
const MAX_WOKEN_REPLICAS: usize = 4096;
const PACED_TAKEOVERS_PER_TICK: usize = 16;
/// The other members give a paced successor this much more time for each cell beyond that number.
const PACED_DELAY_PER_CELL: Duration = Duration::from_millis(1);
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
    /// The number of awake replicas in the last tick without a failover.
    usual_awake_count: usize,
    /// The most cells without a host that a scan of this failover has found.
    max_hostless_count: usize,
    /// The paced takeovers that have started in this tick.
    paced_start_count: usize,
}

/// False if all replicas of the node fit in memory while they are awake.
fn is_large_node(replicas: &ReplicaTable) -> bool {
    (replicas.iter().len() + replicas.get_packed_table().count_replicas()) as u64
        > MIN_REPLICA_COUNT
}

impl Takeovers {
    pub fn record_failed_peer(&mut self, peer: ReplicaId, now: Timestamp) {
        self.has_new_failure |= !self.failure_times.contains_key(&peer);
        self.failure_times.entry(peer).or_insert(now);
    }

    /// Queues the failed peers' cells for which it is this node's turn, those with urgent timers or
    /// sends first. Takes time linear in the number of replicas while there are such peers.
    /// Call it in each tick of maintenance.
    pub fn queue_cells(&mut self, context: &Context, replicas: &ReplicaTable) {
        self.paced_start_count = 0;
        if self.failure_times.is_empty() || self.scanned_at.is_none() {
            (self.usual_awake_count, self.max_hostless_count) = (replicas.iter().len(), 0);
        }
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
        let (mut due_cells, mut hostless_count) = (Vec::new(), 0);
        // The first scan precedes every rank delay, so its count is known in time.
        let paced_count = self.max_hostless_count.saturating_sub(MAX_WOKEN_REPLICAS);
        let paced_delay = PACED_DELAY_PER_CELL * paced_count as u32;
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
            hostless_count += 1;
            let rank = replica.count_preferred_members(context);
            let can_wait = header.status != ValueStatus::PendingWork;
            let rank_delay = if can_wait { RANK_DELAY + paced_delay } else { RANK_DELAY };
            if context.now - failure_time >= rank_delay * rank {
                due_cells.push((can_wait, rank, header.status.is_idle(), replica.record.cell));
            }
        }
        if is_large_node(replicas) {
            self.max_hostless_count = self.max_hostless_count.max(hostless_count);
        }
        due_cells.sort_unstable_by_key(|&key| Reverse(key));
        self.queued_cells = due_cells.into_iter().map(|(.., cell)| cell).collect();
    }

    pub fn start_campaigns(&mut self, context: &mut Context, replicas: &mut ReplicaTable) {
        let is_running =
            |replicas: &ReplicaTable, cell| replicas.get(cell).is_some_and(Replica::is_activating);
        self.running_cells.retain(|&cell| is_running(replicas, cell));
        let max_awake_count = self.usual_awake_count + MAX_WOKEN_REPLICAS;
        let is_paced = |replicas: &ReplicaTable| {
            replicas.iter().len() >= max_awake_count && is_large_node(replicas)
        };
        while self.running_cells.len() < MAX_CONCURRENT_TAKEOVERS
            && !(is_paced(replicas) && self.paced_start_count >= PACED_TAKEOVERS_PER_TICK)
            && let Some(cell) = self.queued_cells.pop()
        {
            self.paced_start_count += usize::from(is_paced(replicas));
            replicas.update(context, cell, Replica::start_takeover);
            self.running_cells.extend(is_running(replicas, cell).then_some(cell));
        }
    }
}
