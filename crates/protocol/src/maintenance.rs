//! Visits every replica in turn, and paces the background work that the visits find.

use std::cmp::Reverse;
use std::time::Duration;

use cellswarm_types::flow_control::MAINTENANCE_INTERVAL;
use cellswarm_types::{CellId, PeerStatus, Timestamp};
use rustc_hash::FxHashSet;

use crate::context::Context;
use crate::move_pacer::{MovePacer, PACED_MOVE_PRIORITY};
use crate::packing::PackedSweep;
use crate::replica::{MaintenanceBudget, Replica};
use crate::replica_table::{MAX_PREFETCHED_CELLS, PrefetchDepth, ReplicaTable};
use crate::subscription::Subscriptions;
use crate::takeover::Takeovers;

const TICKS_PER_PASS: usize = 5;
const MAX_VISITS_PER_TICK: usize = 1000;
/// Each visit has several cache misses, so a large table is visited more slowly while few of its
/// replicas need anything.
const IDLE_VISITS_PER_TICK: usize = 200;
const IDLE_TICKS_PER_PASS: usize = 50;
/// A tick is idle if fewer than one in this many visits finds work.
const IDLE_VISITS_PER_FINDING: usize = 50;
const ACTIONS_PER_TICK: usize = 48;
const DRAINING_ACTIONS_PER_TICK: usize = 256;
/// Keeps the searches during a partition independent of the number of replicas.
const SEARCHING_VISITS_PER_TICK: usize = 8;
const MAX_CONCURRENT_REPAIRS: usize = 32;
/// An overloaded node still makes slow progress, so that no load can prevent repair.
const OVERLOADED_CONCURRENT_REPAIRS: usize = 2;
/// Every host repairs toward a node that returns, so the hosts share this number of starts per
/// tick, and of unfinished repairs per lagging node. See journal/congestion.md.
const SWARM_REPAIR_STARTS_PER_TICK: usize = 256;
/// With neighbors, a node gets repairs from fewer hosts than this, however large the swarm is.
const MAX_NEIGHBOR_HOSTS: usize = 32;
/// A repair that takes longer stops counting against the concurrency limit.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(2);
/// Cells move only after the placement has been unchanged for this long, so that several joins or
/// a partly gossiped change cause one move.
const PLACEMENT_SETTLING_TIME: Duration = Duration::from_secs(1);
/// A move that only improves a valid config waits until repairs are likely to have ended.
const OPTIONAL_MOVE_SETTLING_TIME: Duration = Duration::from_secs(30);
/// With values of 16 KB, such moves take at most 3% of a 10 Mbit/s link.
const OPTIONAL_MOVE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Maintenance {
    next_tick_at: Timestamp,
    takeovers: Takeovers,
    packed_sweep: PackedSweep,
    unvisited: Vec<CellId>,
    was_last_tick_idle: bool,
    is_repair_turn: bool,
    /// The repairs that the current pass has found, with their counts of current members.
    found_repairs: Vec<(usize, CellId)>,
    /// The unstarted repairs of the previous pass, the most endangered cell last.
    queued_repairs: Vec<(usize, CellId)>,
    running_repairs: Vec<(CellId, Timestamp)>,
    /// The placement version and the time at which it was first seen.
    placement: Option<(u64, Timestamp)>,
    next_optional_move_at: Timestamp,
    move_pacer: MovePacer,
}

impl Maintenance {
    /// Runs a tick if one is due, and returns the time of the next.
    pub fn advance(
        &mut self,
        context: &mut Context,
        replicas: &mut ReplicaTable,
        subscriptions: &Subscriptions,
    ) -> Timestamp {
        if self.next_tick_at <= context.now {
            if self.next_tick_at == Timestamp::default() {
                self.takeovers.record_failed_peer(context.local_replica(), context.now);
            }
            self.next_tick_at = context.now + MAINTENANCE_INTERVAL;
            measure_paths(context);
            let is_congested = context.node.scheduler.load.was_recently_congested(context.now)
                || context.node.peers.is_congested();
            let is_slower = context.environment.is_slower_than_peers();
            let utilization = context.environment.get_utilization();
            context.node.balancer.record_load(context.now, is_congested, is_slower, utilization);
            if self.unvisited.is_empty() {
                replicas.release_memory(context);
                self.start_pass(context, replicas);
                balance_hosts(context, replicas);
            }
            self.probe_silent_peers(context);
            context.node.failure_reports.remove_expired(context.now);
            // Visits and repairs take turns at the background budget.
            self.is_repair_turn = !self.is_repair_turn;
            if self.is_repair_turn {
                self.start_repairs(context, replicas);
            }
            self.visit_replicas(context, replicas, subscriptions);
            replicas.wake_timer_hosts(context);
            self.takeovers.queue_cells(context, replicas);
            if context.environment.is_disk_healthy() {
                self.packed_sweep.run_tick(context, replicas, &mut self.takeovers);
            }
            if !self.is_repair_turn {
                self.start_repairs(context, replicas);
            }
        }
        self.takeovers.start_campaigns(context, replicas);
        self.next_tick_at
    }

    /// Continues each series of pings, also after the request that started it has gone elsewhere.
    fn probe_silent_peers(&mut self, context: &mut Context) {
        for peer in context.node.peers.list_silent_peers(context.now) {
            if context.node.peers.detect_loss(peer, context.now) {
                self.takeovers.record_failed_peer(peer, context.now);
            } else if context.is_alive(peer) {
                context.probe_peer(peer);
            }
        }
    }

    fn start_pass(&mut self, context: &mut Context, replicas: &ReplicaTable) {
        self.unvisited = replicas.list_cells();
        self.move_pacer.start_pass(context.node.statistics.count_messages());
        self.queued_repairs = std::mem::take(&mut self.found_repairs);
        // The random tie-break keeps repairs that cannot finish from always going first.
        self.queued_repairs.sort_by_cached_key(|&(current_count, _)| {
            (Reverse(current_count), context.draw_random())
        });
        context.node.statistics.pending_repair_count = self.queued_repairs.len() as u64;
        context.node.peers.remove_expired(context.now);
    }

    fn visit_replicas(
        &mut self,
        context: &mut Context,
        replicas: &mut ReplicaTable,
        subscriptions: &Subscriptions,
    ) {
        let action_count =
            if context.is_draining() { DRAINING_ACTIONS_PER_TICK } else { ACTIONS_PER_TICK };
        let replica_count = replicas.iter().len();
        let mut visit_count = replica_count.div_ceil(TICKS_PER_PASS).clamp(1, MAX_VISITS_PER_TICK);
        if self.was_last_tick_idle {
            visit_count =
                visit_count.min(IDLE_VISITS_PER_TICK.max(replica_count / IDLE_TICKS_PER_PASS));
        }
        let search_interval = visit_count.div_ceil(SEARCHING_VISITS_PER_TICK) as u64;
        let allows_optional_move = self.next_optional_move_at <= context.now
            && self.placement.is_some_and(|(version, time)| {
                version == context.environment.get_placement_version()
                    && context.now - time >= OPTIONAL_MOVE_SETTLING_TIME
            });
        let mut budget = MaintenanceBudget { action_count, search_interval, allows_optional_move };
        let mut finding_count = 0;
        for visit_index in 0..visit_count {
            if visit_index.is_multiple_of(MAX_PREFETCHED_CELLS) {
                let cells = self.unvisited.iter().rev().take(visit_count - visit_index);
                replicas.prefetch_cells(cells.copied(), PrefetchDepth::Followers);
            }
            let Some(cell) = self.unvisited.pop_if(|_| budget.action_count > 0) else { break };
            // In a pass that outlasts the interval of host checks, each visit would start one, and a
            // candidate cannot be packed.
            if replicas.get(cell).is_some_and(Replica::awaits_repeated_host_check)
                && replicas.try_pack_replica(context, cell)
            {
                finding_count += 1;
                continue;
            }
            let mut may_become_dormant = false;
            replicas.update(context, cell, |replica, context| {
                if replica.needs_takeover(context) {
                    let host = replica.record.header().promised.proposer;
                    return self.takeovers.record_failed_peer(host, context.now);
                }
                replica.run_maintenance(context, &mut budget);
                let repair_priority = replica.get_repair_priority(context);
                self.found_repairs.extend(repair_priority.map(|priority| (priority, cell)));
                finding_count +=
                    usize::from(repair_priority.is_some() || replica.awaits_host_check());
                // A subscriber reads a cell whose host has released it, which would wake it again.
                may_become_dormant = replica.advance_dormancy(context)
                    && (replica.get_host().is_none() || !subscriptions.has_cell_subscriber(cell));
            });
            if may_become_dormant {
                replicas.make_replica_dormant(context, cell);
            } else {
                finding_count += usize::from(replicas.try_pack_replica(context, cell));
            }
        }
        finding_count += action_count - budget.action_count;
        self.was_last_tick_idle = finding_count * IDLE_VISITS_PER_FINDING < visit_count;
        if allows_optional_move && !budget.allows_optional_move {
            self.next_optional_move_at = context.now + OPTIONAL_MOVE_INTERVAL;
        }
    }

    /// Counts the running repairs of other cells that wait for the same member as `cell`.
    fn count_competing_repairs(
        &self,
        context: &Context,
        replicas: &ReplicaTable,
        cell: CellId,
    ) -> usize {
        let find_member = |cell| replicas.get(cell)?.find_lagging_member(context);
        let Some(member) = find_member(cell) else { return 0 };
        let others = self.running_repairs.iter().filter(|&&(other, _)| other != cell);
        others.filter(|&&(other, _)| find_member(other) == Some(member)).count()
    }

    fn start_repairs(&mut self, context: &mut Context, replicas: &mut ReplicaTable) {
        let (now, version) = (context.now, context.environment.get_placement_version());
        self.placement.take_if(|(seen_version, _)| *seen_version != version);
        let may_move =
            now - self.placement.get_or_insert((version, now)).1 >= PLACEMENT_SETTLING_TIME;
        let is_repairing = |replicas: &ReplicaTable, context: &Context, cell| {
            replicas.get(cell).is_some_and(|replica| replica.is_repairing(context))
        };
        self.running_repairs.retain(|&(cell, started_at)| {
            now - started_at < REPAIR_TIMEOUT && is_repairing(replicas, context, cell)
        });
        let limit = if context.is_overloaded() {
            OVERLOADED_CONCURRENT_REPAIRS
        } else {
            MAX_CONCURRENT_REPAIRS
        };
        if self.queued_repairs.is_empty() || !context.environment.is_disk_healthy() {
            return;
        }
        let mut host_count = context.environment.list_live_peers().len() + 1;
        if host_count > MAX_NEIGHBOR_HOSTS && has_few_hosts(replicas) {
            host_count = MAX_NEIGHBOR_HOSTS;
        }
        let start_count = SWARM_REPAIR_STARTS_PER_TICK.div_ceil(host_count);
        let limit = limit.min(self.running_repairs.len() + start_count);
        while let Some((priority, cell)) =
            self.queued_repairs.pop_if(|_| self.running_repairs.len() < limit)
        {
            if self.count_competing_repairs(context, replicas, cell) >= start_count {
                continue;
            }
            let is_paced = priority == PACED_MOVE_PRIORITY;
            if (is_paced && !self.move_pacer.may_start_step(now))
                || !context.start_background_work()
            {
                return self.queued_repairs.push((priority, cell));
            }
            replicas
                .update(context, cell, |replica, context| replica.start_repair(context, may_move));
            if is_repairing(replicas, context, cell)
                && self.running_repairs.iter().all(|repair| repair.0 != cell)
            {
                self.running_repairs.push((cell, now));
                if let Some(replica) = replicas.get(cell).filter(|_| is_paced) {
                    self.move_pacer.record_step(
                        now,
                        replica.count_recent_messages(),
                        context.get_commit_duration(),
                    );
                }
            }
        }
    }
}

fn measure_paths(context: &mut Context) {
    let Context { environment, node, now, .. } = context;
    let delays = environment.list_delayed_paths();
    node.peers.set_path_delays(delays, environment.count_measured_paths(), |peer| {
        environment.get_peer_status(peer) == PeerStatus::Degraded
    });
    node.background_budget.adjust_rate(*now, !node.peers.get_shared_delay().is_zero());
}

/// True if a sample of `replicas` shows that this node shares its cells with few hosts.
fn has_few_hosts(replicas: &ReplicaTable) -> bool {
    let sample = replicas.iter().take(2 * MAX_NEIGHBOR_HOSTS);
    let max_count = sample.len() / 2;
    FxHashSet::from_iter(sample.map(|replica| replica.record.header().promised.proposer)).len()
        < max_count
}

fn balance_hosts(context: &mut Context, replicas: &mut ReplicaTable) {
    if context.is_degraded(context.local_replica()) {
        context.node.balancer.forget_capacity();
    }
    let message_count = context.node.statistics.count_messages();
    for (rate, cell) in context.node.balancer.start_pass(context.now, message_count) {
        replicas.update(context, cell, |replica, context| replica.hand_over_cell(context, rate));
    }
}
