//! Faults on nodes whose CPU is the bottleneck, with clients that never slow down.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use cellswarm_checker::{Command, NodeIndex, Operation, Outcome, Reply, Value};
use cellswarm_simulator::{CpuCosts, Crash, LinkState, Parameters, Simulation};
use cellswarm_types::{CellName, ErrorCode, Timestamp};

use crate::script::*;

const NODE_COUNT: usize = 10;
const BUSY_CELL_COUNT: usize = 400;
/// Messages per second. `measure_peak_goodput` checks that the swarm cannot answer more.
const CAPACITY: u32 = 3700;

/// Returns an idle swarm of five strips, in which the cells of the load and 40 quiet cells exist.
fn create_boards() -> (Simulation, Vec<CellName>) {
    let mut parameters = Parameters {
        node_count: NODE_COUNT,
        power_domain_count: 5,
        log_bytes: 4 << 20,
        cpu_costs: CpuCosts::BOARD,
        ..Parameters::default()
    };
    parameters.engine.effect_cell = Some("kv/scripted");
    parameters.load.cell_count = BUSY_CELL_COUNT;
    parameters.load.max_pending_per_node = usize::MAX;
    (parameters.load.max_attempt_count, parameters.load.hedge_probability) = (1, 0.0);
    let mut simulation = Simulation::new(parameters);
    let quiet_cells =
        Vec::from_iter((0..40).map(|index| create_cell_name(&format!("quiet-{index}"))));
    let busy_cells = (0..BUSY_CELL_COUNT).map(|index| create_cell_name(&index.to_string()));
    for cell in busy_cells.chain(quiet_cells.clone()) {
        execute_command(&mut simulation, 0, Command::new(&cell, "counter", Operation::Add(1)));
    }
    append_element(&mut simulation, 0, 1);
    simulation.run_liveness_phase();
    (simulation, quiet_cells)
}

/// Returns the acknowledgements per second.
fn measure_goodput(simulation: &mut Simulation) -> usize {
    let interval = run_interval(simulation, 2 * SECOND);

    count_acknowledgements(simulation, &interval) / 2
}

fn measure_peak_goodput(simulation: &mut Simulation) -> usize {
    simulation.start_load();
    simulation.set_message_interval(SECOND / (CAPACITY * 5 / 4));
    simulation.run_for(SECOND);
    let goodput = measure_goodput(simulation);
    assert!(goodput <= CAPACITY as usize, "the capacity has grown to {goodput} messages/s");
    goodput
}

/// Requires 80% of `peak` in each second of `interval`, less the share of the CPU that reading and
/// refusing the excess takes.
#[track_caller]
fn assert_goodput(
    simulation: &Simulation,
    interval: Range<Timestamp>,
    peak: usize,
    load_factor: u32,
) {
    let refusal_time = CpuCosts::BOARD.request * CAPACITY * (load_factor - 1) / NODE_COUNT as u32;
    let expected = 0.8 * peak as f64 * (1.0 - refusal_time.as_secs_f64());
    let seconds = 0..(interval.end - interval.start).as_secs() as u32;
    let goodputs = Vec::from_iter(seconds.map(|second| {
        let start_time = interval.start + second * SECOND;
        count_acknowledgements(simulation, &(start_time..start_time + SECOND))
    }));
    println!("{goodputs:?} messages/s, of a peak of {peak}");
    assert!(
        goodputs.iter().all(|&goodput| goodput as f64 >= expected),
        "expected at least {expected:.0} messages/s"
    );
}

fn read_key(simulation: &mut Simulation, ingress: NodeIndex, key: &str) -> Option<Reply> {
    let request = create_sensor_request(0, "get", "");
    let operation = cellswarm_types::Operation::Call {
        method: "get".into(),
        payload: format!(r#"{{"key":"{key}"}}"#).into(),
        is_read_only: true,
        min_deployment: 0,
    };
    let result =
        simulation.execute_request(ingress, cellswarm_types::Request { operation, ..request });
    let command = Command::new(&get_scripted_cell(), key, Operation::Get);
    Some(Outcome::from_result(&command, &result).as_success()?.reply.clone())
}

/// Element 6 sets a timer of 1 s, and sends with a callback to the busiest cell of the load.
fn assert_timer_and_send_go_on(simulation: &mut Simulation, ingress: NodeIndex) {
    append_element(simulation, ingress, 6);
    simulation.run_for(SECOND * 3 / 2);
    let fired_ids = read_key(simulation, ingress, "list-fired");
    assert_eq!(fired_ids, Some(Reply::Value(Value::List(vec![1, 6]))));
    let confirmed_id = read_key(simulation, ingress, "confirmed:kv/0");
    assert_eq!(confirmed_id, Some(Reply::Value(Value::Scalar(Some(6)))));
}

/// Like a client, sends another write to each cell whose last one was refused.
fn repeat_refused_probes(simulation: &mut Simulation, cells: &[CellName], is_heal: bool) {
    for cell in cells {
        let messages = &simulation.get_history().messages;
        let probe = messages.iter().rfind(|message| message.command.cell == *cell).unwrap();
        // A refusal is `unavailable` until the ingress has found that the majority is back.
        if probe.attempts.iter().any(|attempt| {
            attempt.outcome == Outcome::Error(ErrorCode::Overloaded)
                || is_heal && attempt.outcome == UNAVAILABLE && attempt.end_time < attempt.deadline
        }) {
            let message_index = simulation.add_message(probe.command.clone(), false);
            simulation.send_message(0, message_index);
        }
    }
}

/// Requires that within 5 s, each of `quiet_cells` answers and all `cell_count` cells have a host.
fn require_recovery(
    simulation: &mut Simulation,
    quiet_cells: &[CellName],
    cell_count: u64,
    is_heal: bool,
) {
    start_failover_probes(simulation, 0, quiet_cells);
    let mut hosted_cells = BTreeSet::new();
    for index in 1..=50 {
        if index % 10 == 0 {
            repeat_refused_probes(simulation, quiet_cells, is_heal);
        }
        simulation.run_for(SECOND / 10);
        hosted_cells.extend(simulation.list_hosted_cells());
    }
    let hosted_count = hosted_cells.len() as u64;
    assert!(hosted_count >= cell_count, "{hosted_count} of {cell_count} cells have a host");
}

fn lose_strip_during_overload(load_factor: u32) {
    let (mut simulation, quiet_cells) = create_boards();
    let cell_count = simulation.sum_statistic(|statistics| statistics.hosted_cell_count);
    let peak = measure_peak_goodput(&mut simulation);
    simulation.set_message_interval(SECOND / (CAPACITY * load_factor));
    let interval = run_interval(&mut simulation, 4 * SECOND);
    assert_goodput(&simulation, interval, peak, load_factor);

    for node in [1, 6] {
        simulation.crash_node(node, Crash::PowerLoss);
    }
    let fault_time = simulation.now();
    require_recovery(&mut simulation, &quiet_cells, cell_count, false);
    let interval = fault_time..run_interval(&mut simulation, 2 * SECOND).end;
    assert_goodput(&simulation, interval, peak * (NODE_COUNT - 2) / NODE_COUNT, load_factor);
    assert_timer_and_send_go_on(&mut simulation, 0);
    println!("{}", simulation.verify_run().report);
}

fn heal_partition_during_overload(load_factor: u32) {
    let (mut simulation, quiet_cells) = create_boards();
    let cell_count = simulation.sum_statistic(|statistics| statistics.hosted_cell_count);
    let peak = measure_peak_goodput(&mut simulation);
    simulation.set_message_interval(SECOND / (CAPACITY * load_factor));
    // No side has three of the five strips.
    simulation.set_partition(&[0, 5, 1, 6], LinkState::Dropping);
    simulation.set_partition(&[2, 7, 3, 8], LinkState::Dropping);
    simulation.run_for(6 * SECOND);
    simulation.heal_network();

    let heal_time = simulation.now();
    require_recovery(&mut simulation, &quiet_cells, cell_count, true);
    // Elections come first, and use most of the CPU until then.
    let interval = heal_time + 2 * SECOND..run_interval(&mut simulation, 2 * SECOND).end;
    assert_goodput(&simulation, interval, peak, load_factor);
    assert_timer_and_send_go_on(&mut simulation, 0);
    println!("{}", simulation.verify_run().report);
}

#[test]
fn fault_28_strip_fails_at_3_times_the_capacity() {
    lose_strip_during_overload(3);
}

#[test]
fn fault_28_strip_fails_at_10_times_the_capacity() {
    lose_strip_during_overload(10);
}

#[test]
fn fault_28_partition_heals_at_3_times_the_capacity() {
    heal_partition_during_overload(3);
}

#[test]
fn fault_28_partition_heals_at_10_times_the_capacity() {
    heal_partition_during_overload(10);
}

/// Sends 4,000 messages/s to the scripted cell through `ingresses`, and 100 to `quiet_cells`.
/// Asserts that the latter are on time, from the third second on.
fn assert_flood_is_isolated(
    simulation: &mut Simulation,
    ingresses: &[NodeIndex],
    quiet_cells: &[CellName],
) {
    let mut quiet_messages = Vec::new();
    for index in 0..32_000 {
        let is_quiet = index % 41 == 0;
        let cell = if is_quiet {
            &quiet_cells[index / 41 % quiet_cells.len()]
        } else {
            &get_scripted_cell()
        };
        let message =
            simulation.add_message(Command::new(cell, "counter", Operation::Add(1)), false);
        simulation.send_message(ingresses[index / 7 % ingresses.len()], message);
        quiet_messages.extend((is_quiet && index >= 8000).then_some(message));
        simulation.run_for(Duration::from_micros(250));
    }
    simulation.run_for(5 * SECOND);
    let attempts =
        quiet_messages.iter().map(|&index| &simulation.get_history().messages[index].attempts[0]);
    let late_attempts = Vec::from_iter(
        attempts
            .filter(|attempt| {
                !attempt.outcome.is_acknowledged()
                    || attempt.end_time - attempt.start_time > MAX_P99_LATENCY
            })
            .map(|attempt| attempt.end_time - attempt.start_time),
    );
    assert!(late_attempts.len() * 100 < quiet_messages.len(), "late answers: {late_attempts:?}");
}

#[test]
fn fault_29_flooded_cell_does_not_delay_other_cells() {
    let (mut simulation, quiet_cells) = create_boards();
    let (nodes, start_time) = (simulation.list_nodes(), simulation.now());
    assert_flood_is_isolated(&mut simulation, &nodes, &quiet_cells);
    let answer_count = count_acknowledgements(&simulation, &(start_time..simulation.now()));
    assert!(answer_count > 8 * (100 + 200), "the flooded cell is starved: {answer_count} answers");
    simulation.verify_run();
}

#[test]
fn fault_29_unavailable_cell_does_not_delay_other_cells() {
    let (mut simulation, mut quiet_cells) = create_boards();
    let failed_nodes = simulation.list_members(&get_scripted_cell()).split_off(2);
    quiet_cells.retain(|cell| {
        !failed_nodes.iter().all(|node| simulation.list_members(cell).contains(node))
    });
    failed_nodes.iter().for_each(|&node| simulation.crash_node(node, Crash::PowerLoss));
    let ingresses = simulation.list_other_nodes(&failed_nodes);
    assert_flood_is_isolated(&mut simulation, &ingresses, &quiet_cells);
    simulation.verify_run();
}

#[test]
fn fault_30_cells_leave_a_host_that_cannot_run_handlers() {
    let (mut simulation, [host, follower, ..]) = start_swarm();
    simulation.set_engine_usable(host, false);
    require_failover(&mut simulation, host, &[get_scripted_cell()]);
    assert!(!simulation.get_replica(host, &get_scripted_cell()).unwrap().is_host);
    assert_timer_and_send_go_on(&mut simulation, follower);
    simulation.set_engine_usable(host, true);
    simulation.run_for(20 * SECOND);
    wait_until_hosted_by(&mut simulation, host);
    simulation.verify_run();
}
