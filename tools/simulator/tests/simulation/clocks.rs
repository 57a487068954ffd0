//! The bounds on elapsed time, in situations that the random seeds are too small or too short for.

use std::time::Duration;

use cellswarm_simulator::{Crash, LinkState, Parameters, Simulation};
use cellswarm_types::codec::decode;
use cellswarm_types::{
    CalendarTime, ClockInstant, CurrentValues, EventPosition, EventStream, LocatedBatch,
    MAX_TIMELINE_COUNT, Operation, Request, Timestamp,
};

use crate::script::{SECOND, isolate_nodes};

/// Asserts that every node bounds the time since `start` correctly, and within `max_width_ms`.
#[track_caller]
fn assert_bounds(
    simulation: &Simulation,
    (start, start_time): (ClockInstant, Timestamp),
    max_width_ms: u64,
) {
    let elapsed_ms = (simulation.now() - start_time).as_millis() as u64;
    let oscillator_error_ms = elapsed_ms / 20_000 + 1;
    let widths = simulation.list_nodes().into_iter().map(|node| {
        let clock = simulation.read_clock(node);
        let (min_ms, max_ms) =
            (clock.get_min_elapsed_ms(start), clock.get_max_elapsed_ms(start).unwrap());
        assert!(
            min_ms <= elapsed_ms + oscillator_error_ms,
            "node {node}: {min_ms} > {elapsed_ms} ms"
        );
        assert!(
            max_ms + oscillator_error_ms >= elapsed_ms,
            "node {node}: {max_ms} < {elapsed_ms} ms"
        );
        assert!(clock.calendar.is_verified, "node {node}");
        max_ms - min_ms
    });
    let width_ms = widths.max().unwrap();
    let timeline_count = simulation.read_clock(0).timelines.bounds.len();
    println!("{elapsed_ms} ms are known within {width_ms} ms, with {timeline_count} timelines");
    assert!(width_ms <= max_width_ms);
}

fn take_instant(simulation: &Simulation, node: usize) -> (ClockInstant, Timestamp) {
    (simulation.read_clock(node).get_instant(), simulation.now())
}

#[test]
fn large_site_measures_an_outage() {
    let mut simulation = Simulation::new(Parameters { node_count: 100, ..Parameters::default() });
    simulation.run_for(20 * SECOND);
    let start = take_instant(&simulation, 7);
    simulation.run_for(SECOND);
    assert_bounds(&simulation, start, 50);
    simulation
        .list_nodes()
        .into_iter()
        .for_each(|node| simulation.crash_node(node, Crash::PowerLoss));
    simulation.run_for(600 * SECOND);
    simulation.end_faults();
    simulation.run_for(15 * SECOND);
    assert_bounds(&simulation, start, 2000);
}

#[test]
fn drift_during_a_long_partition_does_not_affect_a_new_delay() {
    let mut simulation = Simulation::new(Parameters { node_count: 5, ..Parameters::default() });
    simulation.run_for(10 * SECOND);
    isolate_nodes(&mut simulation, &[0, 1]);
    simulation.run_for(3600 * SECOND);
    let starts = [0, 4].map(|node| take_instant(&simulation, node));
    simulation.heal_network();
    simulation.run_for(60 * SECOND);
    starts.into_iter().for_each(|start| assert_bounds(&simulation, start, 50));
}

#[test]
fn network_outage_of_a_large_site_keeps_an_earlier_timeline() {
    let mut simulation = Simulation::new(Parameters { node_count: 48, ..Parameters::default() });
    simulation.run_for(20 * SECOND);
    let start = take_instant(&simulation, 7);
    let nodes = simulation.list_nodes();
    for batch in nodes.chunks(12) {
        batch.iter().for_each(|&node| simulation.crash_node(node, Crash::Kill));
        simulation.end_faults();
        simulation.run_for(40 * SECOND);
    }
    for _ in 0..2 {
        nodes.iter().for_each(|&node| simulation.set_partition(&[node], LinkState::Dropping));
        simulation.run_for(45 * SECOND);
        simulation.heal_network();
        simulation.run_for(30 * SECOND);
        assert_bounds(&simulation, start, 500);
    }
}

#[test]
fn rebased_delay_outlasts_the_table_of_timelines() {
    let mut simulation = Simulation::new(Parameters { node_count: 5, ..Parameters::default() });
    simulation.run_for(10 * SECOND);
    let (mut start, start_time) = take_instant(&simulation, 0);
    let original_start = start;
    for _ in 0..2 * MAX_TIMELINE_COUNT {
        simulation
            .list_nodes()
            .into_iter()
            .for_each(|node| simulation.crash_node(node, Crash::Kill));
        simulation.end_faults();
        simulation.run_for(20 * SECOND);
        start = simulation.read_clock(0).rebase_instant(start).unwrap_or(start);
    }
    assert!(simulation.read_clock(0).has_unknown_outage_since(original_start));
    // Wall clocks measure each outage to within 0.5 s on either side.
    assert_bounds(&simulation, (start, start_time), 1000 * 2 * MAX_TIMELINE_COUNT as u64);
}

#[test]
#[should_panic(expected = "known issue: the expiry ended early")]
fn known_issue_expiry_ends_early_once_its_timeline_has_left_the_table() {
    let mut simulation = Simulation::new(Parameters { node_count: 5, ..Parameters::default() });
    let execute_operation = |simulation: &mut Simulation, operation| {
        let request = Request::new("kv/lights".parse().unwrap(), operation);
        simulation.execute_request(0, request).unwrap()
    };
    let read_current_value = |simulation: &mut Simulation| {
        let (stream, start) = (EventStream::Events, EventPosition::Now);
        let read = Operation::ReadEvents { stream, start, current_values: CurrentValues::Always };
        let page: LocatedBatch = execute_operation(simulation, read).decode_body().unwrap();
        page.batch.current_values.unwrap().remove(0)
    };
    simulation.run_for(10 * SECOND);
    // The method draws its lifetime at random.
    loop {
        let (method, payload) = ("switch_relay_on".into(), Default::default());
        let call = Operation::Call { method, payload, is_read_only: false, min_deployment: 0 };
        execute_operation(&mut simulation, call);
        let expiry = read_current_value(&mut simulation).expiry;
        if expiry.is_some_and(|expiry| expiry.lifetime_ms == 600_000) {
            break;
        }
    }
    for restart_count in 1..=MAX_TIMELINE_COUNT + 8 {
        for node in simulation.list_nodes() {
            simulation.crash_node(node, Crash::Kill);
        }
        simulation.end_faults();
        simulation.run_for(10 * SECOND);
        if restart_count == 8 {
            assert_eq!(read_current_value(&mut simulation).payload, "on");
        }
    }
    let payload = read_current_value(&mut simulation).payload;
    assert_eq!(payload, "on", "known issue: the expiry ended early");
}

/// Returns the calendar time that a handler of the cell `clock/0` reads.
fn read_cell_time_ms(simulation: &mut Simulation, ingress: usize, is_read_only: bool) -> u64 {
    let (method, payload) = ("get".into(), Default::default());
    let operation = Operation::Call { method, payload, is_read_only, min_deployment: 0 };
    let request = Request::new("clock/0".parse().unwrap(), operation);
    let response = simulation.execute_request(ingress, request).unwrap();
    decode::<CalendarTime>(&response.body).unwrap().unix_ms
}

#[test]
fn calendar_time_is_monotonic_across_outages_shorter_than_their_measurement_error() {
    for seed in 0..100 {
        let mut simulation = Simulation::new(Parameters {
            seed,
            node_count: 3,
            replica_count: 3,
            ..Parameters::default()
        });
        read_cell_time_ms(&mut simulation, 0, false);
        for uptime in [10 * SECOND, SECOND / 2, 3 * SECOND, Duration::ZERO] {
            simulation.run_for(uptime);
            let previous_ms = read_cell_time_ms(&mut simulation, 0, true);
            for node in simulation.list_nodes() {
                simulation.crash_node(node, Crash::PowerLoss);
            }
            simulation.end_faults();
            let unix_ms = read_cell_time_ms(&mut simulation, 0, true);
            assert!(
                unix_ms >= previous_ms,
                "seed {seed}, uptime {uptime:?}: read {unix_ms} after {previous_ms}"
            );
        }
    }
}

/// Returns a swarm of three nodes with verified time, and the host of `clock/0`.
fn start_clock_cell(seed: u64) -> (Simulation, usize) {
    let parameters = Parameters { seed, node_count: 3, replica_count: 3, ..Parameters::default() };
    let mut simulation = Simulation::new(parameters);
    read_cell_time_ms(&mut simulation, 0, false);
    simulation.run_for(10 * SECOND);
    let host = simulation.list_members(&"clock/0".parse().unwrap())[0];
    (simulation, host)
}

#[test]
pub fn calendar_time_is_monotonic_after_failover_to_a_lagging_host() {
    let cases = [(false, Duration::ZERO), (true, Duration::ZERO), (true, 3 * SECOND)];
    for (seed, (is_read_only, lease_age)) in (0..10).flat_map(|seed| cases.map(|case| (seed, case)))
    {
        let (mut simulation, host) = start_clock_cell(seed);
        // Peers with verified time do not adopt a lead of over 90 s.
        simulation.skew_clock(host, 600 * SECOND, 100);
        read_cell_time_ms(&mut simulation, host, is_read_only);
        simulation.run_for(lease_age);
        let previous_ms = read_cell_time_ms(&mut simulation, host, is_read_only);
        simulation.crash_node(host, Crash::PowerLoss);
        let ingress = simulation.list_other_nodes(&[host])[0];
        let unix_ms = read_cell_time_ms(&mut simulation, ingress, true);
        let node_ms = simulation.read_clock(ingress).calendar.unix_ms;
        // Within seconds, the peers follow a host that owns their timeline.
        assert!(
            node_ms < previous_ms || !lease_age.is_zero(),
            "seed {seed}: node time {node_ms} reached {previous_ms}"
        );
        assert!(
            unix_ms >= previous_ms,
            "seed {seed}: time went back from {previous_ms} to {unix_ms}"
        );
    }
}

#[test]
fn step_that_a_read_has_seen_survives_an_immediate_power_loss() {
    for seed in 0..10 {
        let (mut simulation, host) = start_clock_cell(seed);
        read_cell_time_ms(&mut simulation, host, true);
        simulation.skew_clock(host, 80 * SECOND, 100);
        let previous_ms = read_cell_time_ms(&mut simulation, host, true);
        (0..3).for_each(|node| simulation.crash_node(node, Crash::PowerLoss));
        let survivors = simulation.list_other_nodes(&[host]);
        survivors.iter().for_each(|&node| simulation.start_node(node));
        let unix_ms = read_cell_time_ms(&mut simulation, survivors[0], true);
        assert!(unix_ms >= previous_ms, "seed {seed}: read {unix_ms} after {previous_ms}");
    }
}

/// A cell's own lower bound does not order the times that different cells read.
#[test]
pub fn node_time_is_monotonic_across_an_outage_of_unknown_length() {
    for seed in 0..10 {
        let mut simulation =
            Simulation::new(Parameters { seed, node_count: 5, ..Parameters::default() });
        simulation.run_for(20 * SECOND);
        let previous_ms = simulation.read_clock(0).calendar.unix_ms;
        (0..5).for_each(|node| simulation.crash_node(node, Crash::PowerLoss));
        // The wall clocks of a minority measure nothing.
        (0..2).for_each(|node| simulation.start_node(node));
        simulation.run_for(2 * SECOND);
        let CalendarTime { unix_ms, is_verified, .. } = simulation.read_clock(0).calendar;
        assert!(!is_verified, "seed {seed}");
        assert!(
            unix_ms >= previous_ms,
            "seed {seed}: time went back from {previous_ms} to {unix_ms}"
        );
    }
}
