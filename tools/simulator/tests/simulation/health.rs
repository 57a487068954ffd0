//! Degraded boards: each kind as a host, a follower and a successor, and the cases in which no
//! board may count as degraded.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use cellswarm_checker::{Command, NodeIndex, Operation};
use cellswarm_simulator::{
    BoardFault, CpuCosts, Crash, Interruptions, LinkFault, Parameters, Simulation, Uplink,
};
use cellswarm_types::codec::encode;
use cellswarm_types::{CellName, DegradationCause, Request, TimerSchedule, Timestamp};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::script::*;

/// Messages per second and board.
const USUAL_RATE: usize = 33;
const HIGH_RATE: usize = 100;
const CELLS_PER_NODE: usize = 20;
const ONSET_DURATION: Duration = Duration::from_secs(5);

const fn to_duration(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Degradation {
    SlowCpu,
    SlowSyncs,
    StallingSyncs,
    ShortPauses,
    LongPauses,
    SlowLink,
    LateLink,
    LossyLink,
    VeryLossyLink,
    BlackHole,
    VerySlowCpu,
    VerySlowLink,
    VeryLateLink,
}

impl Degradation {
    fn apply_fault(self, simulation: &mut Simulation, node: NodeIndex) {
        let (mut board, mut link) = (BoardFault::default(), LinkFault::default());
        let interrupt = |duration_ms, period_ms| {
            Some(Interruptions {
                duration: to_duration(duration_ms),
                period: to_duration(period_ms),
            })
        };
        match self {
            Self::SlowCpu => board.cpu_slowdown = Some(8.0),
            Self::SlowSyncs => board.sync_delay = to_duration(825)..to_duration(1375),
            Self::StallingSyncs => board.disk_stalls = interrupt(2000, 3000),
            Self::ShortPauses => board.pauses = interrupt(300, 1000),
            Self::LongPauses => board.pauses = interrupt(700, 1000),
            Self::SlowLink => link.bits_per_second = Some(224_000),
            Self::LateLink => link.delay = to_duration(20)..to_duration(200),
            Self::LossyLink => link.loss_probability = 0.25,
            Self::VeryLossyLink => link.loss_probability = 0.4,
            Self::VerySlowCpu => board.cpu_slowdown = Some(30.0),
            Self::VerySlowLink => link.bits_per_second = Some(32_000),
            Self::VeryLateLink => link.delay = SECOND..to_duration(1500),
            Self::BlackHole => link.max_datagram_bytes = Some(600),
        }
        simulation.set_board_fault(node, board);
        simulation.set_link_fault(node, link);
    }

    fn list_causes(self) -> &'static [DegradationCause] {
        use DegradationCause::*;
        match self {
            Self::SlowCpu => &[SlowCpu],
            Self::VerySlowCpu => &[SlowCpu, Pauses],
            Self::SlowSyncs | Self::StallingSyncs => &[SlowDisk],
            Self::ShortPauses | Self::LongPauses => &[Pauses],
            Self::SlowLink | Self::LateLink | Self::VerySlowLink | Self::VeryLateLink => {
                &[SlowLink, PacketLoss]
            }
            Self::LossyLink | Self::VeryLossyLink | Self::BlackHole => &[PacketLoss],
        }
    }
}

/// A swarm of boards with an open-loop load, which avoids chosen ingresses.
struct Site {
    simulation: Simulation,
    cells: Vec<CellName>,
    ingresses: Vec<NodeIndex>,
    /// Messages per second.
    rate: usize,
    random: Xoshiro256PlusPlus,
    /// Each node that has been degraded, with the first time and cause.
    degraded_nodes: BTreeMap<NodeIndex, (Timestamp, DegradationCause)>,
}

fn create_parameters(node_count: usize) -> Parameters {
    let mut parameters = Parameters {
        seed: read_seed(),
        node_count,
        max_disk_latency: to_duration(40),
        log_bytes: 1 << 20,
        cpu_costs: CpuCosts::BOARD,
        ..Parameters::default()
    };
    parameters.engine.timer_delay = None;
    parameters
}

impl Site {
    fn new(parameters: Parameters, cell_count: usize, rate: usize) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(parameters.seed);
        let mut simulation = Simulation::new(parameters);
        let cells: Vec<_> =
            (0..cell_count).map(|index| create_cell_name(&format!("c{index}"))).collect();
        for cell in &cells {
            execute_command(&mut simulation, 0, Command::new(cell, "counter", Operation::Add(1)));
        }
        simulation.run_liveness_phase();
        let ingresses = simulation.list_nodes();
        let mut site =
            Self { simulation, cells, ingresses, rate, random, degraded_nodes: BTreeMap::new() };
        site.run_load(5 * SECOND);
        site
    }

    fn with_uniform_load(parameters: Parameters, rate_per_node: usize) -> Self {
        let node_count = parameters.node_count;
        Self::new(parameters, node_count * CELLS_PER_NODE, node_count * rate_per_node)
    }

    fn degrade_node(&mut self, node: NodeIndex, degradation: Degradation) {
        self.ingresses.retain(|&ingress| ingress != node);
        degradation.apply_fault(&mut self.simulation, node);
    }

    fn run_load(&mut self, duration: Duration) -> Range<Timestamp> {
        let interval = self.simulation.now()..self.simulation.now() + duration;
        while self.simulation.now() < interval.end {
            let mut gap = to_duration(100);
            if self.rate > 0 {
                let cell = &self.cells[self.random.random_range(0..self.cells.len())];
                let ingress = self.ingresses[self.random.random_range(0..self.ingresses.len())];
                let command = Command::new(cell, "counter", Operation::Add(1));
                let message_index = self.simulation.add_message(command, false);
                self.simulation.send_message(ingress, message_index);
                gap = self.random.random_range(Duration::ZERO..2 * SECOND / self.rate as u32);
            }
            self.simulation.run_for(gap);
            for (node, cause) in self.simulation.list_degradations() {
                self.degraded_nodes.entry(node).or_insert((self.simulation.now(), cause));
            }
        }
        interval
    }

    fn get_cause(&self, node: NodeIndex) -> Option<DegradationCause> {
        self.simulation.list_degradations().find(|entry| entry.0 == node).map(|entry| entry.1)
    }

    /// Excludes the cells that another node hosts too, which `node` may learn only later.
    fn count_hosted_cells(&self, node: NodeIndex) -> usize {
        let hosted_cells = self.simulation.list_hosted_cells();
        let is_only_host = |cell: &&CellName| {
            hosted_cells.iter().filter(|other| other == cell).count() == 1
                && self.simulation.get_replica(node, cell).is_some_and(|replica| replica.is_host)
        };
        hosted_cells.iter().filter(is_only_host).count()
    }

    fn count_activations(&self) -> u64 {
        self.simulation.sum_statistic(|statistics| statistics.activations_total)
    }

    fn count_activations_at(&self, node: NodeIndex) -> u64 {
        self.simulation.get_statistics(node).protocol.activations_total
    }

    /// Lets the calls of `interval` end, and requires that they succeed and that 99% are on time.
    #[track_caller]
    fn assert_load_held(&mut self, interval: &Range<Timestamp>) {
        self.assert_calls_succeed(interval);
        assert_p99_latency(&self.simulation, interval);
    }

    #[track_caller]
    fn assert_calls_succeed(&mut self, interval: &Range<Timestamp>) {
        let rate = std::mem::take(&mut self.rate);
        self.run_load(5 * SECOND);
        self.rate = rate;
        let mut attempts = list_attempts(&self.simulation, interval);
        attempts.retain(|attempt| !attempt.outcome.is_acknowledged());
        assert!(attempts.is_empty(), "{} calls failed, such as {:?}", attempts.len(), attempts[0]);
    }

    #[track_caller]
    fn finish_run(self, expected_degraded_nodes: &[NodeIndex]) {
        let degraded = &self.degraded_nodes;
        assert!(degraded.keys().eq(expected_degraded_nodes), "degraded nodes: {degraded:?}");
        self.simulation.verify_run();
    }
}

fn create_parameters_for(degradation: Degradation, node_count: usize) -> Parameters {
    let mut parameters = create_parameters(node_count);
    if degradation == Degradation::BlackHole {
        parameters.engine.padding_bytes = 2048;
    }
    parameters
}

fn check_host(degradation: Degradation, rate_per_node: usize) {
    let mut site = Site::with_uniform_load(create_parameters_for(degradation, 7), rate_per_node);
    site.degrade_node(3, degradation);
    site.run_load(ONSET_DURATION);
    assert_eq!(site.count_hosted_cells(3), 0, "{:?}", site.simulation.get_statistics(3).delays);
    let cause = site.get_cause(3).expect("the node is not degraded");
    assert!(degradation.list_causes().contains(&cause), "{cause:?}");
    let activation_count = site.count_activations_at(3);
    let interval = site.run_load(10 * SECOND);
    assert_eq!(site.count_activations_at(3), activation_count, "cells have returned");
    assert_eq!(site.count_hosted_cells(3), 0);
    site.assert_load_held(&interval);
    site.finish_run(&[3]);
}

fn check_follower_of_hot_cell(degradation: Degradation) {
    let mut parameters = create_parameters_for(degradation, 14);
    parameters.cpu_costs.handler_run = Duration::from_micros(100);
    parameters.engine.padding_bytes /= 2;
    let mut site = Site::new(parameters, 1, 600);
    let follower = site.simulation.list_members(&site.cells[0])[2];
    site.degrade_node(follower, degradation);
    site.run_load(ONSET_DURATION);
    let interval = site.run_load(5 * SECOND);
    site.assert_load_held(&interval);
    site.degraded_nodes.remove(&follower);
    site.finish_run(&[]);
}

fn check_successor(degradation: Degradation) {
    let mut site = Site::with_uniform_load(create_parameters_for(degradation, 7), USUAL_RATE);
    let [host, successor, ..] = site.simulation.list_members(&site.cells[0])[..] else { panic!() };
    site.degrade_node(successor, degradation);
    site.run_load(ONSET_DURATION);
    site.ingresses.retain(|&node| node != host);
    site.run_load(SECOND / 2);
    site.simulation.crash_node(host, Crash::PowerLoss);
    let interval = site.run_load(3 * SECOND);
    assert_eq!(site.count_hosted_cells(successor), 0);
    site.assert_calls_succeed(&interval);
    let attempts = list_attempts(&site.simulation, &interval);
    let worst = attempts.iter().map(|attempt| attempt.end_time - attempt.start_time).max().unwrap();
    assert!(worst < 2 * SECOND, "the worst call took {worst:?}");
    site.finish_run(&[successor]);
}

/// Counts the replicas of `cell` whose value has no timer. A takeover does not change that.
fn count_replicas_without_timer(simulation: &Simulation, cell: &CellName) -> usize {
    let replicas =
        simulation.list_nodes().into_iter().filter_map(|node| simulation.get_replica(node, cell));
    replicas.filter(|replica| replica.header.status.is_idle()).count()
}

fn check_cell_with_only_a_timer(degradation: Degradation) {
    const HEALTHY_DURATION: Duration = Duration::from_secs(5);
    for fault_duration in [ONSET_DURATION, 3 * ONSET_DURATION] {
        let mut site = Site::new(create_parameters(7), 0, 0);
        let cell = CellName::new("clock", "pump").unwrap();
        let set_timer = |simulation: &mut Simulation, schedule: Option<TimerSchedule>| {
            let operation = cellswarm_types::Operation::Call {
                method: "set".into(),
                payload: encode(&vec![("stop", schedule)]).into(),
                is_read_only: false,
                min_deployment: 0,
            };
            simulation.execute_request(0, Request::new(cell.clone(), operation)).unwrap();
        };
        set_timer(&mut site.simulation, None);
        let (delay, start_time) = (HEALTHY_DURATION + fault_duration, site.simulation.now());
        let delay_ms = delay.as_millis() as u64;
        set_timer(&mut site.simulation, Some(TimerSchedule::Delay { delay_ms }));
        let due_times = start_time + delay..site.simulation.now() + delay;
        let host = site.simulation.list_members(&cell)[0];
        site.simulation.run_for(start_time + HEALTHY_DURATION - site.simulation.now());
        site.degrade_node(host, degradation);
        site.simulation.run_for(due_times.start - site.simulation.now());
        assert_eq!(count_replicas_without_timer(&site.simulation, &cell), 0);
        site.simulation.run_for(due_times.end + MAX_P99_LATENCY - site.simulation.now());
        assert!(
            count_replicas_without_timer(&site.simulation, &cell) >= 3,
            "a timer that is due {fault_duration:?} after the onset is late"
        );
        // An idle CPU or disk delays nothing, and an idle link drops no large packet.
        use Degradation::*;
        if matches!(degradation, ShortPauses | LongPauses | LateLink | LossyLink | VeryLossyLink) {
            assert_eq!(site.count_hosted_cells(host), 0);
        }
        site.run_load(SECOND);
        site.degraded_nodes.remove(&host);
        site.finish_run(&[]);
    }
}

macro_rules! test_degradations {
    ($($name:ident: $degradation:ident),*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn host_loses_its_cells_at_the_usual_load() {
                check_host(Degradation::$degradation, USUAL_RATE);
            }

            #[test]
            fn host_loses_its_cells_at_a_high_load() {
                check_host(Degradation::$degradation, HIGH_RATE);
            }

            #[test]
            fn follower_does_not_delay_a_hot_cell() {
                check_follower_of_hot_cell(Degradation::$degradation);
            }

            #[test]
            fn successor_is_skipped() {
                check_successor(Degradation::$degradation);
            }

            #[test]
            fn timer_of_an_idle_cell_is_on_time() {
                check_cell_with_only_a_timer(Degradation::$degradation);
            }
        }
    )*};
}

test_degradations!(
    slow_cpu: SlowCpu,
    slow_syncs: SlowSyncs,
    stalling_syncs: StallingSyncs,
    short_pauses: ShortPauses,
    long_pauses: LongPauses,
    slow_link: SlowLink,
    late_link: LateLink,
    lossy_link: LossyLink,
    very_lossy_link: VeryLossyLink,
    very_slow_cpu: VerySlowCpu,
    very_slow_link: VerySlowLink,
    very_late_link: VeryLateLink
);

/// The transport finds the MTU, so the board stays healthy and keeps its cells.
mod black_hole {
    use super::*;

    fn check_load_held(rate_per_node: usize, crashes_other_node: bool) {
        let parameters = create_parameters_for(Degradation::BlackHole, 7);
        let mut site = Site::with_uniform_load(parameters, rate_per_node);
        site.degrade_node(3, Degradation::BlackHole);
        if crashes_other_node {
            site.ingresses.retain(|&node| node != 0);
            site.run_load(SECOND);
            site.simulation.crash_node(0, Crash::PowerLoss);
        }
        let onset = site.run_load(ONSET_DURATION);
        let interval = site.run_load(10 * SECOND);
        if rate_per_node == USUAL_RATE {
            site.assert_calls_succeed(&onset);
        }
        site.assert_load_held(&interval);
        site.finish_run(&[]);
    }

    #[test]
    fn host_is_on_time_at_the_usual_load() {
        check_load_held(USUAL_RATE, false);
    }

    #[test]
    fn host_is_on_time_at_a_high_load() {
        check_load_held(HIGH_RATE, false);
    }

    #[test]
    fn successor_is_on_time() {
        check_load_held(USUAL_RATE, true);
    }

    #[test]
    fn follower_does_not_delay_a_hot_cell() {
        check_follower_of_hot_cell(Degradation::BlackHole);
    }

    #[test]
    fn timer_of_an_idle_cell_is_on_time() {
        check_cell_with_only_a_timer(Degradation::BlackHole);
    }
}

#[test]
fn degraded_host_loses_a_hot_cell() {
    use Degradation::*;
    for degradation in [ShortPauses, SlowLink, LateLink, LossyLink] {
        let mut parameters = create_parameters(7);
        parameters.cpu_costs.handler_run = Duration::from_micros(100);
        let mut site = Site::new(parameters, 1, 600);
        let host = site.simulation.list_members(&site.cells[0])[0];
        site.degrade_node(host, degradation);
        site.run_load(ONSET_DURATION);
        assert_eq!(site.count_hosted_cells(host), 0, "{degradation:?}");
        let interval = site.run_load(3 * SECOND);
        site.assert_load_held(&interval);
        site.finish_run(&[host]);
    }
}

/// Returns the durations of the calls in the 10 s after the onset of a link delay at `nodes`.
fn measure_calls_after_link_delay(nodes: &[NodeIndex], delay: Range<Duration>) -> Vec<Duration> {
    let mut site = Site::with_uniform_load(create_parameters(7), USUAL_RATE);
    site.ingresses.retain(|&node| node != 2);
    for &node in nodes {
        let fault = LinkFault { delay: delay.clone(), ..LinkFault::default() };
        site.simulation.set_link_fault(node, fault);
    }
    site.run_load(ONSET_DURATION);
    let interval = site.run_load(10 * SECOND);
    site.run_load(5 * SECOND);
    let attempts = list_attempts(&site.simulation, &interval);
    let durations = attempts.iter().map(|attempt| attempt.end_time - attempt.start_time).collect();
    site.simulation.verify_run();
    durations
}

/// Each round trip grows by 80 ms. A call needs two of them, so the 2% that lose a packet are late.
#[test]
fn longer_route_is_no_congestion() {
    let nodes = Vec::from_iter(0..7);
    let durations = measure_calls_after_link_delay(&nodes, to_duration(20)..to_duration(21));
    let late_count = durations.iter().filter(|&&duration| duration > MAX_P99_LATENCY).count();
    let call_count = durations.len();
    assert!(late_count < call_count / 25, "{late_count} of {call_count} calls were late");
}

fn check_slow_disks(node_count: usize, slow_count: usize, sync_ms: u64) {
    let mut site = Site::with_uniform_load(create_parameters(node_count), USUAL_RATE);
    let activation_count = site.count_activations();
    for node in 0..slow_count {
        let sync_delay = to_duration(sync_ms * 3 / 4)..to_duration(sync_ms * 5 / 4);
        site.simulation.set_board_fault(node, BoardFault { sync_delay, ..BoardFault::default() });
    }
    site.run_load(ONSET_DURATION);
    let interval = site.run_load(10 * SECOND);
    site.assert_calls_succeed(&interval);
    assert_eq!(site.count_activations(), activation_count, "cells have moved");

    site.ingresses.pop();
    site.simulation.crash_node(node_count - 1, Crash::PowerLoss);
    site.run_load(15 * SECOND);
    let interval = site.run_load(3 * SECOND);
    site.assert_calls_succeed(&interval);
    site.finish_run(&[]);
}

#[test]
fn nobody_resigns_if_all_disks_are_slow() {
    check_slow_disks(7, 7, 750);
    check_slow_disks(7, 7, 1200);
}

#[test]
fn nobody_resigns_if_three_disks_of_five_are_slow() {
    check_slow_disks(5, 3, 1200);
}

#[test]
fn healthy_boards_are_never_degraded() {
    let mut site = Site::with_uniform_load(create_parameters(7), USUAL_RATE);
    let interval = site.run_load(60 * SECOND);
    site.assert_load_held(&interval);
    site.run_load(5 * SECOND);
    site.rate = 0;
    site.run_load(1800 * SECOND);
    site.finish_run(&[]);
}

#[test]
fn overloaded_boards_are_not_degraded() {
    let mut site = Site::with_uniform_load(create_parameters(7), HIGH_RATE);
    site.rate *= 8;
    site.run_load(8 * SECOND);
    site.rate /= 8;
    site.run_load(5 * SECOND);
    site.finish_run(&[]);
}

#[test]
fn host_of_a_flooded_cell_is_not_degraded() {
    let mut site = Site::with_uniform_load(create_parameters(7), USUAL_RATE);
    site.cells.extend(vec![site.cells[0].clone(); 10 * site.cells.len()]);
    site.rate *= 11;
    site.run_load(10 * SECOND);
    site.finish_run(&[]);
}

#[test]
fn busy_successors_are_not_degraded() {
    let mut site = Site::with_uniform_load(create_parameters(7), 160);
    for node in [5, 6] {
        site.ingresses.retain(|&ingress| ingress != node);
        site.simulation.crash_node(node, Crash::PowerLoss);
    }
    site.run_load(10 * SECOND);
    site.finish_run(&[]);
}

/// Floods the cells of one board, which then hands some of them to others.
fn flood_board(parameters: Parameters, rate: usize) {
    let mut site = Site::new(parameters, 700, 10);
    let simulation = &site.simulation;
    site.cells.retain(|cell| simulation.list_members(cell)[0] == 3);
    site.rate = rate;
    site.run_load(10 * SECOND);
    // A batch of over a second delays the errors of its own ingress, which `verify_run` would report.
    assert!(site.degraded_nodes.is_empty(), "degraded nodes: {:?}", site.degraded_nodes);
}

/// A probe and its answer wait for the end of a batch, which takes 100 ms or more.
#[test]
fn board_with_long_batches_is_not_degraded() {
    for (run_ms, rate) in [(5, 400), (10, 200), (20, 200)] {
        let mut parameters = create_parameters(7);
        parameters.cpu_costs.handler_run = to_duration(run_ms);
        flood_board(parameters, rate);
    }
}

#[test]
fn board_that_fills_its_link_is_not_degraded() {
    let mut parameters = create_parameters(7);
    parameters.engine.padding_bytes = 16 << 10;
    parameters.cpu_costs.handler_run = Duration::from_micros(100);
    flood_board(parameters, 300);
}

/// The successors of a strip load, fetch and copy its values while they serve twice their load.
#[test]
fn successors_that_repair_large_values_are_not_degraded() {
    let mut parameters = Parameters { grace_period: 3 * SECOND, ..create_parameters(14) };
    parameters.engine.initial_state_bytes = 32 << 10;
    let mut site = Site::with_uniform_load(parameters, 160);
    for node in [5, 12] {
        site.ingresses.retain(|&ingress| ingress != node);
        site.simulation.destroy_node(node);
    }
    site.run_load(15 * SECOND);
    site.finish_run(&[]);
}

#[test]
fn boards_beyond_a_full_uplink_are_not_degraded() {
    for side_count in [3, 7] {
        let mut site = Site::with_uniform_load(create_parameters(14), USUAL_RATE);
        let side: Vec<_> = (0..side_count).collect();
        let uplink = Uplink { bits_per_second: 300_000, max_queue_delay: to_duration(200) };
        site.simulation.set_uplink(&side, uplink);
        site.run_load(10 * SECOND);
        assert!(site.simulation.get_uplink_statistics().dropped_datagram_count > 100);
        site.simulation.set_uplink(&side, Uplink { bits_per_second: 100_000_000, ..uplink });
        site.run_load(3 * SECOND);
        site.finish_run(&[]);
    }
}

/// The board has the CPU for all of its cells, but little to spare.
#[test]
fn slower_board_sheds_some_cells_before_it_is_congested() {
    let mut site = Site::with_uniform_load(create_parameters(7), 70);
    let initial_count = site.count_hosted_cells(3);
    site.ingresses.retain(|&node| node != 3);
    site.simulation
        .set_board_fault(3, BoardFault { cpu_slowdown: Some(2.0), ..BoardFault::default() });
    let (activation_count, start_time) = (site.count_activations(), site.simulation.now());
    while site.count_hosted_cells(3) == initial_count {
        assert!(site.simulation.now() - start_time < ONSET_DURATION, "no cell has moved");
        site.run_load(to_duration(100));
        let statistics = site.simulation.get_statistics(3).protocol;
        assert!(!statistics.is_shedding_load, "congested at {:?}", statistics.queue_delay);
    }
    let end_time = site.run_load(25 * SECOND).end;
    let hosted_count = site.count_hosted_cells(3);
    assert!(hosted_count >= initial_count / 3, "{hosted_count} of {initial_count} cells remain");
    let move_count = (site.count_activations() - activation_count) as usize;
    assert_eq!(move_count, initial_count - hosted_count, "a cell has moved twice");
    site.assert_load_held(&(start_time..end_time));
    site.finish_run(&[]);
}

#[test]
fn slower_board_sheds_some_cells_without_oscillation() {
    let mut site = Site::with_uniform_load(create_parameters(7), HIGH_RATE);
    let initial_count = site.count_hosted_cells(3);
    site.ingresses.retain(|&node| node != 3);
    site.simulation
        .set_board_fault(3, BoardFault { cpu_slowdown: Some(2.0), ..BoardFault::default() });
    let activation_count = site.count_activations();
    site.run_load(ONSET_DURATION);
    let interval = site.run_load(25 * SECOND);
    let hosted_count = site.count_hosted_cells(3);
    assert!((1..initial_count).contains(&hosted_count), "{hosted_count} of {initial_count} cells");
    let move_count = (site.count_activations() - activation_count) as usize;
    assert_eq!(move_count, initial_count - hosted_count, "a cell has moved twice");
    site.assert_load_held(&interval);
    site.finish_run(&[]);
}

/// The board is not saturated, so its inputs wait for less than the threshold of `slow_cpu`.
#[test]
fn board_that_needs_four_times_as_long_for_its_work_loses_its_cells() {
    let mut site = Site::with_uniform_load(create_parameters(7), 25);
    site.ingresses.retain(|&node| node != 3);
    site.simulation
        .set_board_fault(3, BoardFault { cpu_slowdown: Some(4.5), ..BoardFault::default() });
    site.run_load(ONSET_DURATION);
    assert_eq!(site.get_cause(3), Some(DegradationCause::SlowCpu));
    assert_eq!(site.count_hosted_cells(3), 0);
    let interval = site.run_load(10 * SECOND);
    site.assert_load_held(&interval);
    site.finish_run(&[3]);
}

/// Each cell has a message in about 3 s, so its move would cost more than it saves.
#[test]
pub fn briefly_slower_board_keeps_its_rarely_used_cells() {
    let mut site = Site::new(create_parameters(7), 7 * 10 * CELLS_PER_NODE, 7 * 70);
    site.ingresses.retain(|&node| node != 3);
    let (activation_count, start_time) = (site.count_activations(), site.simulation.now());
    let fault = BoardFault { cpu_slowdown: Some(2.0), ..BoardFault::default() };
    site.simulation.set_board_fault(3, fault);
    site.run_load(6 * SECOND);
    site.simulation.set_board_fault(3, BoardFault::default());
    let end_time = site.run_load(4 * SECOND).end;
    let move_count = site.count_activations() - activation_count;
    assert_eq!(move_count, 0, "cells have moved");
    site.assert_load_held(&(start_time..end_time));
    site.finish_run(&[]);
}

/// Peers that are this busy would reach a board's quota with the cells of a degraded one.
#[test]
fn slower_board_among_busy_peers_is_not_degraded() {
    let mut site = Site::with_uniform_load(create_parameters(7), 36);
    site.ingresses.retain(|&node| node != 3);
    site.simulation
        .set_board_fault(3, BoardFault { cpu_slowdown: Some(4.5), ..BoardFault::default() });
    for _ in 0..10 {
        site.run_load(SECOND);
        assert_eq!(site.get_cause(3), None);
    }
    site.finish_run(&[]);
}

#[test]
fn board_with_a_slow_cpu_takes_back_only_the_cells_that_it_can_serve() {
    let mut site = Site::with_uniform_load(create_parameters(7), USUAL_RATE);
    let initial_count = site.count_hosted_cells(3);
    site.degrade_node(3, Degradation::SlowCpu);
    site.run_load(ONSET_DURATION);
    let interval = site.run_load(60 * SECOND);
    assert!(site.count_hosted_cells(3) < initial_count);
    assert_p99_latency(&site.simulation, &interval);
    site.finish_run(&[3]);
}

#[test]
fn outage_of_a_board_is_no_degradation() {
    let mut site = Site::with_uniform_load(create_parameters(7), USUAL_RATE);
    site.ingresses.retain(|&node| node != 3);
    for duration_ms in [800, 1500, 4000] {
        site.simulation.set_paused(3, true);
        site.run_load(to_duration(duration_ms));
        site.simulation.set_paused(3, false);
        site.run_load(3 * SECOND);
        isolate_nodes(&mut site.simulation, &[3]);
        site.run_load(to_duration(duration_ms));
        site.simulation.heal_network();
        site.run_load(3 * SECOND);
    }
    site.finish_run(&[]);
}

#[test]
fn cells_return_gradually_and_later_after_each_recurrence() {
    let mut site = Site::with_uniform_load(create_parameters(7), 10);
    let hosted_count = site.count_hosted_cells(3);
    let return_times = [(); 3].map(|()| {
        site.degrade_node(3, Degradation::VeryLossyLink);
        site.run_load(2 * ONSET_DURATION);
        site.simulation.end_faults();
        let hosted_counts: Vec<_> = (0..70)
            .map(|_| {
                site.run_load(SECOND);
                site.count_hosted_cells(3)
            })
            .collect();
        let first_index = hosted_counts.iter().position(|&count| count > 0).unwrap();
        assert!(hosted_counts[first_index + 2] < hosted_count * 2 / 3, "{hosted_counts:?}");
        assert_eq!(hosted_counts.last(), Some(&hosted_count));
        first_index
    });
    let [first, second, third] = return_times;
    assert!(
        (12..24).contains(&first) && (24..48).contains(&second) && third >= 48,
        "{return_times:?}"
    );
    site.finish_run(&[3]);
}

#[test]
fn replicas_of_at_most_one_board_in_twenty_are_replaced_after_the_grace_period() {
    let parameters = Parameters { grace_period: 15 * SECOND, ..create_parameters(21) };
    let mut site = Site::new(parameters, 60, 100);
    let count_replicas = |site: &Site| {
        [3, 4].map(|node| site.simulation.get_statistics(node).protocol.replica_count)
    };
    let replica_counts = count_replicas(&site);
    [3, 4].into_iter().for_each(|node| site.degrade_node(node, Degradation::SlowSyncs));
    site.run_load(15 * SECOND);
    assert_eq!(count_replicas(&site), replica_counts);
    site.run_load(25 * SECOND);
    assert!(matches!(count_replicas(&site), [0, (1..)]), "{:?}", count_replicas(&site));
    // Without replicas, only its own probes show that the disk is still slow.
    site.run_load(20 * SECOND);
    assert_eq!(site.get_cause(3), Some(DegradationCause::SlowDisk));
    site.finish_run(&[3, 4]);
}
