//! Moves busy cells off a node that is congested or slower than its peers, and keeps them from
//! returning until it has capacity.
//!
//! While its congestion lasts, the node invites other members to host its busiest cells. It
//! remembers the message rate at which the congestion ended, and accepts an invitation only while
//! it stays well below that rate. If its CPU was the limit, that rate rises again while it has spare
//! CPU. Only such a node takes cells that are not its own.
//!
//! A cell leaves only once its messages during the congestion have cost as much as its move will. So
//! moves never add more work than the congestion has already had. See journal/host-balancing.md.
//!
//! # Invariant
//!
//! A cell moves only by an invitation from its host that the receiver accepts, so no two nodes
//! compete for it, and a swarm in which every node is congested moves nothing.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use cellswarm_types::flow_control::MAINTENANCE_INTERVAL;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellId, RateBucket, ReplicaId, Timestamp};
use rustc_hash::FxHashMap;

/// Messages per second.
pub(crate) type MessageRate = u32;

/// A busier cell moves only to get away from another such cell, because a hand-over leaves its
/// successor a backlog.
pub(crate) const MAX_HANDOVER_RATE: MessageRate = 500;
/// Up to this many cells with a backlog can share a host and still count as hot.
const MAX_SHARING_HOT_CELLS: MessageRate = 16;
/// An election and a load of the value, and both again for the return, in messages of equal CPU time.
const MOVE_COST: u8 = 10;
/// Longer than the congestion that the environment reports after a single burst or pause.
const MIN_CONGESTION_DURATION: Duration = Duration::from_millis(1500);
/// Below this rate, hosting is not the cause of a node's congestion, unless its CPU is slower than others.
const MIN_CONGESTION_RATE: MessageRate = 200;
const MIN_SLOWER_RATE: MessageRate = 10;
/// The gap below 100 is the hysteresis that prevents oscillation.
const USABLE_CAPACITY_PERCENT: MessageRate = 85;
/// Below this utilization a node has spare CPU. A node is slower than its peers only from 0.7 on.
const SPARE_UTILIZATION: f32 = 0.6;
/// A limited node's rate grows up to this utilization. The lower value allows for its delayed measurement.
const GROWTH_UTILIZATION: f32 = 0.5;
/// In each pass, a limited node's rate grows by this multiple of its distance from that utilization.
const GROWTH_PER_SPARE_UTILIZATION: f32 = 0.125;
/// A lower rate grows as this one does.
const MIN_GROWING_RATE: MessageRate = 100;
/// After a lasting congestion, a node takes only its own cells for this long. Otherwise the nodes of
/// an overloaded swarm would exchange cells in each gap of their congestion.
const RECOVERY_DURATION: Duration = Duration::from_secs(10);
/// The cause of a low capacity, such as another process, may be gone after this long.
const CAPACITY_LIFETIME: Duration = Duration::from_secs(300);
/// A capacity is forgotten once the node's traffic has been halved for this long.
const LOW_TRAFFIC_DURATION: Duration = Duration::from_secs(5);
/// An idle node still gets this many register messages, such as the invitations that it declines.
const MAX_IDLE_RATE: MessageRate = 20;
/// The share of the hosted rate to hand over in the first pass. It grows by half with each congested pass.
const INITIAL_HANDOVER_PERCENT: MessageRate = 3;
/// The same for a node whose peers are known to be faster.
const SLOWER_HANDOVER_PERCENT: MessageRate = 10;
const MAX_HANDOVERS_PER_PASS: usize = 128;
/// The time between two returns of quiet cells to a better host is this multiple of the node's utilization,
const RETURN_INTERVAL_AT_FULL_UTILIZATION: Duration = Duration::from_millis(400);
/// and at most this. The receiver loads each value, and gets such cells from six hosts at once.
const MAX_RETURN_INTERVAL: Duration = Duration::from_millis(60);
/// A member that declines an invitation gets no other for this long.
const INVITATION_PAUSE: Duration = Duration::from_secs(3);
/// Outlasts a dip in the rate of a hot cell.
const DEDICATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A hot cell that has kept the node above this utilization, or 40% of a board's quota, for this long
/// gets the node to itself. During a peak, the hand-overs would take the CPU time that the cell lacks.
const EARLY_DEDICATION_UTILIZATION: f32 = 0.08;
const EARLY_DEDICATION_DELAY: Duration = Duration::from_secs(10);
const MAX_EARLY_HANDOVERS_PER_PASS: usize = 5;

/// The state of a node at the end of its last congestion.
#[derive(Clone, Copy, Default)]
struct Capacity {
    /// The rate up to which the node accepts cells.
    usable_rate: MessageRate,
    /// True if the CPU was the limit. Unlike that of a link, its spare capacity can be measured.
    is_cpu_bound: bool,
    register_rate: MessageRate,
    measured_at: Timestamp,
    high_traffic_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct HostBalancer {
    pass_started_at: Timestamp,
    pass_duration: Duration,
    /// The node's message count at the start of the maintenance pass.
    message_count: u64,
    /// The rate in the last pass.
    hosted_rate: MessageRate,
    /// The recent peak of `hosted_rate`, plus the rates of the invitations accepted since. Otherwise
    /// each pass that is quiet by chance would let cells return.
    reserved_rate: MessageRate,
    /// The register messages of this pass, which include the traffic as a follower.
    register_message_count: u64,
    congested_since: Option<Timestamp>,
    /// The last time at which `congested_since` was set.
    congested_at: Option<Timestamp>,
    /// True if the node has been slower than its peers during this congestion.
    is_slower: bool,
    /// True if the node has had no spare CPU at some time during this congestion.
    is_cpu_bound: bool,
    utilization: f32,
    /// The last time at which that was at least [`GROWTH_UTILIZATION`].
    busy_at: Timestamp,
    /// False if `congested_since` is set only because the node is slower.
    is_congested: bool,
    /// The rate to hand over in this pass. It outlasts a short gap in the congestion.
    handover_rate: MessageRate,
    capacity: Option<Capacity>,
    /// The hot cells that this pass has visited.
    hot_cells: Vec<(MessageRate, CellId)>,
    /// Until then, the node counts as the host of a hot cell, and takes no other.
    hosts_hot_cell_until: Timestamp,
    /// Until then, the node hosts only hot cells. A congestion or a lasting load starts it, and those
    /// cells extend it.
    dedicated_until: Option<Timestamp>,
    /// Since when hot cells have kept the node above [`EARLY_DEDICATION_UTILIZATION`].
    hot_load_since: Option<Timestamp>,
    busiest_cells: BinaryHeap<Reverse<(MessageRate, CellId)>>,
    declined_at: FxHashMap<ReplicaId, Timestamp>,
    quiet_returns: RateBucket,
}

impl HostBalancer {
    pub fn record_register_message(&mut self) {
        self.register_message_count += 1;
    }

    /// A node that `is_slower` than its peers counts as congested, so that it sheds cells before it is.
    pub fn record_load(
        &mut self,
        now: Timestamp,
        is_congested: bool,
        is_slower: bool,
        utilization: f32,
    ) {
        self.is_congested = is_congested;
        self.is_slower = is_slower || (self.is_slower && is_congested);
        self.congested_since =
            (is_congested || is_slower).then(|| self.congested_since.unwrap_or(now));
        self.congested_at = self.congested_since.map(|_| now).or(self.congested_at);
        self.congested_at.take_if(|time| now - *time >= RECOVERY_DURATION);
        self.utilization = utilization;
        if utilization >= GROWTH_UTILIZATION {
            self.busy_at = now;
        }
        self.is_cpu_bound =
            self.congested_since.is_some() && (self.is_cpu_bound || !self.has_spare_cpu());
    }

    /// Takes the node's total `message_count`, and returns the cells to hand over in the new pass.
    pub fn start_pass(&mut self, now: Timestamp, message_count: u64) -> Vec<(MessageRate, CellId)> {
        self.pass_duration = now - self.pass_started_at;
        self.hosted_rate = self.compute_rate(message_count - self.message_count);
        self.reserved_rate =
            self.hosted_rate.max(self.reserved_rate - self.reserved_rate.div_ceil(16));
        (self.pass_started_at, self.message_count) = (now, message_count);
        self.declined_at.retain(|_, time| now - *time < INVITATION_PAUSE);
        self.update_capacity(now);
        self.dedicated_until.take_if(|time| *time <= now);
        let hot_cells = std::mem::take(&mut self.hot_cells);
        let hot_rates = hot_cells.iter().map(|&(rate, _)| rate);
        let hot_rate =
            hot_rates.filter(|&rate| rate > MAX_HANDOVER_RATE).fold(0, MessageRate::saturating_add);
        if hot_rate > 0 {
            self.hosts_hot_cell_until = now + DEDICATION_TIMEOUT;
        }
        let is_mostly_hot = hot_rate > self.hosted_rate / 4 * 3;
        self.hot_load_since = (is_mostly_hot && self.utilization > EARLY_DEDICATION_UTILIZATION)
            .then(|| self.hot_load_since.unwrap_or(now));
        if is_mostly_hot && (self.congested_since.is_some() || self.dedicated_until.is_some())
            || self.hot_load_since.is_some_and(|time| now - time >= EARLY_DEDICATION_DELAY)
        {
            self.dedicated_until = Some(now + DEDICATION_TIMEOUT);
        }

        let mut remaining_rate =
            self.dedicated_until.map_or(self.handover_rate, |_| MessageRate::MAX);
        let mut cells = self.select_hot_cells(now, hot_cells);
        for Reverse((rate, cell)) in std::mem::take(&mut self.busiest_cells).into_sorted_vec() {
            cells.extend((remaining_rate > 0).then_some((rate, cell)));
            remaining_rate = remaining_rate.saturating_sub(rate.max(1));
        }
        if self.congested_at.is_none() {
            cells.truncate(MAX_EARLY_HANDOVERS_PER_PASS);
        }
        cells
    }

    /// Converts a number of messages in one pass.
    pub fn compute_rate(&self, message_count: u64) -> MessageRate {
        (message_count * 1000 / (self.pass_duration.as_millis() as u64).max(1)) as MessageRate
    }

    /// Notes a hosted cell that is too busy for [`Self::record_movable_cell`]. A saturated host serves
    /// less than it is offered, so a cell with a large share of its `rate` also counts as hot.
    pub fn record_busy_cell(&mut self, cell: CellId, rate: MessageRate) {
        if rate > MAX_HANDOVER_RATE.min(self.hosted_rate / MAX_SHARING_HOT_CELLS) {
            self.hot_cells.push((rate, cell));
        }
    }

    /// Adds a cell's `message_count` of the last pass to its `congested_count`. That count outlasts a gap in
    /// the congestion. Before one it covers about four passes, because its detection takes that long.
    pub fn count_congested_messages(&self, congested_count: u8, message_count: u64) -> u8 {
        let message_count = u8::try_from(message_count).unwrap_or(u8::MAX);
        match (self.congested_since, self.congested_at) {
            (Some(_), _) => congested_count.saturating_add(message_count),
            (None, Some(_)) => congested_count,
            (None, None) => {
                (congested_count - congested_count.div_ceil(4)).saturating_add(message_count)
            }
        }
    }

    /// Notes a hosted cell that another member could take. `congested_count` is the result of
    /// [`Self::count_congested_messages`].
    pub fn record_movable_cell(&mut self, cell: CellId, rate: MessageRate, congested_count: u8) {
        let exceeds_move_cost =
            congested_count >= MOVE_COST || is_mutation_active("ignore_move_cost");
        if (self.congested_since.is_some() && exceeds_move_cost) || self.dedicated_until.is_some() {
            self.busiest_cells.push(Reverse((rate, cell)));
            if self.busiest_cells.len() > MAX_HANDOVERS_PER_PASS {
                self.busiest_cells.pop();
            }
        }
    }

    /// Returns true if a cell may be offered to a member of better rank now. `congested_count` is the
    /// result of [`Self::count_congested_messages`]. A cell that does not repay its move waits for its turn.
    pub fn try_start_return(&mut self, now: Timestamp, congested_count: u8) -> bool {
        let interval = RETURN_INTERVAL_AT_FULL_UTILIZATION.mul_f32(self.utilization.max(0.0));
        let interval = interval.min(MAX_RETURN_INTERVAL);
        congested_count >= MOVE_COST
            || self.quiet_returns.try_charge_cost(now, interval, 2 * MAINTENANCE_INTERVAL)
    }

    /// Returns true, and counts `rate` as hosted, if this node can take a cell with that rate.
    /// `is_preferred` means that this node is the cell's first member.
    pub fn reserve_capacity(&mut self, rate: MessageRate, is_preferred: bool) -> bool {
        // A cell that had no message in one pass may have one in the next.
        let new_rate = self.reserved_rate.saturating_add(rate.max(1));
        let is_hot = rate > MAX_HANDOVER_RATE;
        let limit = match (self.congested_since, self.capacity) {
            _ if self.dedicated_until.is_some() => 0,
            _ if is_hot && self.pass_started_at < self.hosts_hot_cell_until => 0,
            _ if !is_hot && !is_preferred && !self.has_spare_cpu() => 0,
            (None, None) => MessageRate::MAX,
            (None, Some(capacity))
                if !is_preferred
                    && self.pass_started_at - capacity.measured_at < RECOVERY_DURATION =>
            {
                0
            }
            // Spare CPU must last as long as a congestion must, or cells would return in each quiet second.
            (None, Some(capacity))
                if capacity.is_cpu_bound
                    && self.pass_started_at - self.busy_at < MIN_CONGESTION_DURATION =>
            {
                0
            }
            (None, Some(capacity)) => capacity.usable_rate,
            (Some(_), None) if is_preferred => self.get_min_congestion_rate(),
            (Some(_), _) => 0,
        };
        if new_rate <= limit {
            self.reserved_rate = new_rate;
            if is_hot {
                self.hosts_hot_cell_until = self.pass_started_at + DEDICATION_TIMEOUT;
            }
        }
        new_rate <= limit
    }

    /// True while the node hosts only hot cells.
    pub fn is_dedicated(&self) -> bool {
        self.dedicated_until.is_some()
    }

    /// Discards what the node has measured while it was degraded.
    pub fn forget_capacity(&mut self) {
        (self.capacity, self.handover_rate, self.dedicated_until) = (None, 0, None);
    }

    pub fn record_decline(&mut self, peer: ReplicaId, now: Timestamp) {
        self.declined_at.insert(peer, now);
    }

    pub fn has_declined(&self, peer: ReplicaId) -> bool {
        self.declined_at.contains_key(&peer)
    }

    /// Returns all `hot_cells` but the busiest, while this node is congested. No member accepts two above
    /// [`MAX_HANDOVER_RATE`], so those move at most once, and need not wait for the congestion to last.
    fn select_hot_cells(
        &self,
        now: Timestamp,
        mut hot_cells: Vec<(MessageRate, CellId)>,
    ) -> Vec<(MessageRate, CellId)> {
        hot_cells.sort_unstable();
        hot_cells.pop();
        hot_cells.retain(|&(rate, _)| {
            self.congested_since.is_some_and(|time| {
                rate > MAX_HANDOVER_RATE || now - time >= MIN_CONGESTION_DURATION
            })
        });
        hot_cells
    }

    fn has_spare_cpu(&self) -> bool {
        self.utilization < SPARE_UTILIZATION
    }

    fn get_min_congestion_rate(&self) -> MessageRate {
        if self.is_slower { MIN_SLOWER_RATE } else { MIN_CONGESTION_RATE }
    }

    /// A CPU's speed changes with other processes and with its temperature. If capacities only fell,
    /// every node would soon have one, and a congested node could hand over nothing.
    fn follow_spare_cpu(&mut self) {
        if let Some(capacity) = self.capacity.as_mut().filter(|capacity| capacity.is_cpu_bound) {
            capacity.usable_rate = if self.utilization < GROWTH_UTILIZATION {
                let factor = (GROWTH_UTILIZATION - self.utilization) * GROWTH_PER_SPARE_UTILIZATION;
                let growth = self.reserved_rate.max(MIN_GROWING_RATE) as f32 * factor;
                capacity.usable_rate.saturating_add(growth as MessageRate)
            } else {
                capacity.usable_rate.min(self.reserved_rate)
            };
        }
    }

    fn update_capacity(&mut self, now: Timestamp) {
        let register_rate = self.compute_rate(self.register_message_count);
        self.register_message_count = 0;
        // The comparison with the peers already spans two seconds.
        let has_lasted = |time| {
            self.is_slower || self.handover_rate > 0 || now - time >= MIN_CONGESTION_DURATION
        };
        if self.congested_since.is_some_and(has_lasted)
            && (self.hosted_rate >= self.get_min_congestion_rate() || self.capacity.is_some())
        {
            let max_rate = self.hosted_rate.max(self.get_min_congestion_rate());
            let percent =
                if self.is_slower { SLOWER_HANDOVER_PERCENT } else { INITIAL_HANDOVER_PERCENT };
            let min_rate = max_rate.saturating_mul(percent) / 100;
            let grown_rate = self.handover_rate.saturating_mul(3) / 2;
            self.handover_rate =
                if self.is_congested { grown_rate.clamp(min_rate, max_rate) } else { min_rate };
            // A slower node is still near saturation, so the rate that it now hands over does not count.
            let excess_rate = if self.is_slower { self.handover_rate } else { 0 };
            let hosted_rate = self.hosted_rate.saturating_sub(excess_rate);
            self.capacity = Some(Capacity {
                usable_rate: hosted_rate.saturating_mul(USABLE_CAPACITY_PERCENT) / 100,
                is_cpu_bound: self.is_cpu_bound,
                register_rate,
                measured_at: now,
                high_traffic_at: now,
            });
        } else {
            self.handover_rate /= 2;
            self.follow_spare_cpu();
        }
        self.capacity.take_if(|capacity| {
            if register_rate > MAX_IDLE_RATE.max(capacity.register_rate / 2) {
                capacity.high_traffic_at = now;
            }
            now - capacity.measured_at >= CAPACITY_LIFETIME
                || now - capacity.high_traffic_at >= LOW_TRAFFIC_DURATION
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recently_congested_node_takes_only_its_own_cells() {
        let capacity = Capacity { usable_rate: 900, ..Capacity::default() };
        let mut balancer = HostBalancer { capacity: Some(capacity), ..HostBalancer::default() };
        assert!(balancer.reserve_capacity(1, true) && !balancer.reserve_capacity(1, false));
        balancer.pass_started_at = capacity.measured_at + RECOVERY_DURATION;
        assert!(balancer.reserve_capacity(1, false));
    }

    #[test]
    fn congestion_moves_all_hot_cells_but_the_busiest_and_no_member_takes_two() {
        let (mut host, start_time) = (HostBalancer::default(), Timestamp::default());
        let hot_cells = [(900, CellId(1)), (3000, CellId(2)), (400, CellId(3))];
        let mut start_pass = |time, is_congested| {
            host.record_load(time, is_congested, false, 1.0);
            hot_cells.into_iter().for_each(|(rate, cell)| host.record_busy_cell(cell, rate));
            host.start_pass(time, 0)
        };
        assert_eq!(start_pass(start_time, false), []);
        assert_eq!(start_pass(start_time, true), [hot_cells[0]]);
        assert_eq!(start_pass(start_time + MIN_CONGESTION_DURATION / 2, true), [hot_cells[0]]);
        let cells = start_pass(start_time + MIN_CONGESTION_DURATION, true);
        assert_eq!(cells, [hot_cells[2], hot_cells[0]]);
        let mut member = HostBalancer::default();
        assert!(member.reserve_capacity(800, false) && !member.reserve_capacity(900, false));
    }

    #[test]
    fn lasting_hot_cell_of_a_busy_node_displaces_a_few_cells_per_pass() {
        for (utilization, expected_count) in [(0.05, 0), (0.15, MAX_EARLY_HANDOVERS_PER_PASS)] {
            let mut host = HostBalancer::default();
            let counts = Vec::from_iter((1..=12).map(|seconds| {
                let now = Timestamp::default() + Duration::from_secs(seconds);
                host.record_load(now, false, false, utilization);
                host.record_busy_cell(CellId(0), 1200);
                (1..50).for_each(|id| host.record_movable_cell(CellId(id), 2, 1));
                host.start_pass(now, seconds * 1300).len()
            }));
            assert_eq!((&counts[..11], counts[11]), (&[0; 11][..], expected_count));
        }
    }

    #[test]
    fn declined_invitations_do_not_keep_an_idle_node_limited() {
        let capacity = Capacity::default();
        let mut balancer = HostBalancer { capacity: Some(capacity), ..HostBalancer::default() };
        assert!(!balancer.reserve_capacity(0, true));
        for seconds in 1..=LOW_TRAFFIC_DURATION.as_secs() {
            balancer.record_register_message();
            balancer.start_pass(capacity.measured_at + Duration::from_secs(seconds), 0);
        }
        assert!(balancer.reserve_capacity(0, true));
    }
}
