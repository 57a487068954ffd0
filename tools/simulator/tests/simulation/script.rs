//! The steps that scenarios share. They act on one list in a cell that the background load avoids.

use std::ops::Range;
use std::time::Duration;

use cellswarm_checker::{
    Attempt, Command, HostFailure, NodeIndex, Operation, Outcome, Reply, Value,
};
use cellswarm_simulator::{LinkState, Parameters, Simulation};
use cellswarm_types::{CellName, ErrorCode, MessageId, Request, SenderId, Timestamp};

pub const SECOND: Duration = Duration::from_secs(1);
pub const MAX_P99_LATENCY: Duration = Duration::from_millis(250);
pub const UNAVAILABLE: Outcome = Outcome::Error(ErrorCode::Unavailable);

/// Returns `CELLSWARM_SEED`, with which a scenario can be repeated on other schedules, or 0.
pub fn read_seed() -> u64 {
    std::env::var("CELLSWARM_SEED").map_or(0, |seed| seed.parse().unwrap())
}

pub fn create_cell_name(instance: &str) -> CellName {
    CellName::new("kv", instance).unwrap()
}

pub fn get_scripted_cell() -> CellName {
    create_cell_name("scripted")
}

pub fn create_list_command(cell: &CellName, operation: Operation) -> Command {
    Command::new(cell, "list-scripted", operation)
}

/// Returns a write to the scripted cell from a sender that the background load does not use.
pub fn create_sensor_request(sequence: u64, method: &str, payload: &'static str) -> Request {
    Request {
        cell: get_scripted_cell(),
        message_id: Some(MessageId::new(SenderId::from_name("sensor"), sequence)),
        original_id: None,
        extension: None,
        operation: cellswarm_types::Operation::Call {
            method: method.into(),
            payload: payload.into(),
            is_read_only: false,
            min_deployment: 0,
        },
    }
}

/// Returns a swarm under load whose scripted list is `[1]`, and that cell's replicas, host first.
pub fn start_swarm_with<const COUNT: usize>(
    parameters: Parameters,
) -> (Simulation, [NodeIndex; COUNT]) {
    let mut simulation = Simulation::new(parameters);
    append_element(&mut simulation, 0, 1);
    simulation.run_liveness_phase();
    simulation.start_load();
    simulation.run_for(SECOND);
    let members = simulation.list_members(&get_scripted_cell());
    (simulation, members.try_into().unwrap())
}

pub fn start_swarm() -> (Simulation, [NodeIndex; 5]) {
    start_swarm_with(Parameters::default())
}

pub fn execute_command(
    simulation: &mut Simulation,
    ingress: NodeIndex,
    command: Command,
) -> Outcome {
    let message_index = simulation.add_message(command, false);
    simulation.execute_message(ingress, message_index)
}

/// Sends `operation` on the scripted list once, without waiting for its outcome.
pub fn send_operation(simulation: &mut Simulation, ingress: NodeIndex, operation: Operation) {
    let message_index =
        simulation.add_message(create_list_command(&get_scripted_cell(), operation), false);
    simulation.send_message(ingress, message_index);
}

#[track_caller]
pub fn append_element(simulation: &mut Simulation, ingress: NodeIndex, element: u64) {
    let command = create_list_command(&get_scripted_cell(), Operation::Append(element));
    let outcome = execute_command(simulation, ingress, command);
    assert!(
        outcome.is_acknowledged(),
        "append of {element} through node {ingress} got {outcome:?}"
    );
}

/// Returns the scripted list, or `None` if its cell is unavailable.
pub fn read_list(simulation: &mut Simulation, ingress: NodeIndex) -> Option<Vec<u64>> {
    let outcome = execute_command(
        simulation,
        ingress,
        create_list_command(&get_scripted_cell(), Operation::Get),
    );
    match &outcome.as_success()?.reply {
        Reply::Value(Value::List(elements)) => Some(elements.clone()),
        _ => Some(Vec::new()),
    }
}

/// Replaces any earlier partition with one between `side` and the other nodes.
pub fn isolate_nodes(simulation: &mut Simulation, side: &[NodeIndex]) {
    simulation.heal_network();
    simulation.set_partition(side, LinkState::Dropping);
}

/// Writes to each of `cells`, and makes the checker require an answer within 5 s from now.
pub fn require_failover(simulation: &mut Simulation, ingress: NodeIndex, cells: &[CellName]) {
    start_failover_probes(simulation, ingress, cells);
    simulation.run_for(5 * SECOND);
}

/// Like [`require_failover`], but returns at once.
pub fn start_failover_probes(simulation: &mut Simulation, ingress: NodeIndex, cells: &[CellName]) {
    for cell in cells {
        let failure = HostFailure { cell: cell.clone(), time: simulation.now() };
        simulation.get_history_mut().host_failures.push(failure);
        let message_index =
            simulation.add_message(Command::new(cell, "counter", Operation::Add(1)), false);
        simulation.send_message(ingress, message_index);
    }
}

#[track_caller]
pub fn wait_until_hosted_by(simulation: &mut Simulation, node: NodeIndex) {
    let cell = get_scripted_cell();
    let is_host = |simulation: &Simulation| {
        simulation.get_replica(node, &cell).is_some_and(|replica| replica.is_host)
    };
    assert!(simulation.run_until(30 * SECOND, is_host), "node {node} did not become the host");
}

/// Runs for `duration`, and returns that interval.
pub fn run_interval(simulation: &mut Simulation, duration: Duration) -> Range<Timestamp> {
    let start_time = simulation.now();
    simulation.run_for(duration);
    start_time..simulation.now()
}

/// Returns the finished attempts that started in `interval`.
pub fn list_attempts<'a>(
    simulation: &'a Simulation,
    interval: &Range<Timestamp>,
) -> Vec<&'a Attempt> {
    let attempts = simulation.get_history().messages.iter().flat_map(|message| &message.attempts);
    attempts.filter(|attempt| interval.contains(&attempt.start_time)).collect()
}

/// Returns the number of messages that were first acknowledged in `interval`.
pub fn count_acknowledgements(simulation: &Simulation, interval: &Range<Timestamp>) -> usize {
    let times = simulation
        .get_history()
        .messages
        .iter()
        .filter_map(|message| message.get_acknowledgement_time());
    times.filter(|time| interval.contains(time)).count()
}

/// An error counts as late. An attempt whose own ingress crashed does not count.
#[track_caller]
pub fn assert_p99_latency(simulation: &Simulation, interval: &Range<Timestamp>) {
    let mut attempts = list_attempts(simulation, interval);
    attempts.retain(|attempt| attempt.outcome != Outcome::NoResponse);
    let attempt_count = attempts.len();
    attempts.retain(|attempt| {
        attempt.outcome.is_retryable() || attempt.end_time - attempt.start_time > MAX_P99_LATENCY
    });
    assert!(
        attempts.len() * 100 < attempt_count,
        "{} of {attempt_count} attempts were late",
        attempts.len()
    );
}
