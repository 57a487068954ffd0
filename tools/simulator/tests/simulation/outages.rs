//! A site at its usual load, in which most cells have no majority for a while.

use cellswarm_checker::{Command, NodeIndex, Operation};
use cellswarm_simulator::{CpuCosts, Crash, LinkState, Parameters, Simulation};
use cellswarm_types::CellName;

use crate::script::*;

const NODE_COUNT: usize = 24;
const STRIP_COUNT: usize = 6;
const CELL_COUNT: usize = 100 * NODE_COUNT;
/// Messages per second and node.
const USUAL_RATE: u32 = 33;

/// Returns a swarm under load, and its cells. Like MQTT devices, the clients wait for 10 s.
fn create_site() -> (Simulation, Vec<CellName>) {
    let mut parameters = Parameters {
        node_count: NODE_COUNT,
        power_domain_count: STRIP_COUNT,
        directory_count: 32,
        log_bytes: 4 << 20,
        cpu_costs: CpuCosts::BOARD,
        ..Parameters::default()
    };
    parameters.engine.timer_delay = None;
    parameters.load.cell_count = CELL_COUNT;
    parameters.load.max_pending_per_node = usize::MAX;
    parameters.load.mean_message_interval = SECOND / (USUAL_RATE * NODE_COUNT as u32);
    (parameters.load.timeout, parameters.load.hedge_probability) = (10 * SECOND, 0.0);
    let mut simulation = Simulation::new(parameters);
    let cells = Vec::from_iter((0..CELL_COUNT).map(|index| create_cell_name(&index.to_string())));
    for (index, cell) in cells.iter().enumerate() {
        let message =
            simulation.add_message(Command::new(cell, "counter", Operation::Add(1)), false);
        simulation.send_message(index % NODE_COUNT, message);
        simulation.run_for(SECOND / 1000);
    }
    simulation.start_load();
    simulation.run_for(SECOND);
    (simulation, cells)
}

fn list_strip_nodes(strips: &[usize]) -> Vec<NodeIndex> {
    (0..NODE_COUNT).filter(|node| strips.contains(&(node % STRIP_COUNT))).collect()
}

/// Runs for `seconds`, and returns the messages that each of `nodes` has sent to peers per second.
fn measure_message_rate(simulation: &mut Simulation, nodes: &[NodeIndex], seconds: u32) -> u64 {
    let count_messages = |simulation: &Simulation| -> u64 {
        nodes.iter().map(|&node| simulation.get_statistics(node).transport.sent_messages).sum()
    };
    let initial_count = count_messages(simulation);
    simulation.run_for(seconds * SECOND);
    let rate =
        (count_messages(simulation) - initial_count) / u64::from(seconds) / nodes.len() as u64;
    println!("{rate} messages per second and node");
    rate
}

/// Requires every tenth of `cells` to answer within 5 s, through `ingresses` in turn.
fn start_probes(simulation: &mut Simulation, ingresses: &[NodeIndex], cells: &[CellName]) {
    for (cells, &ingress) in cells.chunks(10).zip(ingresses.iter().cycle()) {
        start_failover_probes(simulation, ingress, &cells[..1]);
    }
}

#[test]
fn fault_32_partition_costs_fewer_messages_than_service_and_heals() {
    let (mut simulation, cells) = create_site();
    let nodes = simulation.list_nodes();
    let usual_rate = measure_message_rate(&mut simulation, &nodes, 1);
    for strips in [[0, 1], [2, 3]] {
        simulation.set_partition(&list_strip_nodes(&strips), LinkState::Dropping);
    }
    measure_message_rate(&mut simulation, &nodes, 5);
    let partition_rate = measure_message_rate(&mut simulation, &nodes, 10);
    simulation.heal_network();
    start_probes(&mut simulation, &nodes, &cells);
    measure_message_rate(&mut simulation, &nodes, 5);
    let interval = run_interval(&mut simulation, SECOND);
    assert_p99_latency(&simulation, &interval);
    println!("{}", simulation.verify_run().report);
    assert!(partition_rate < usual_rate);
}

/// A node with a full backlog answers `unavailable` at once, before it can hear from a replica that
/// has just started. `probes` has the ingress and the latest message index of each probe.
fn repeat_unavailable_probes(simulation: &mut Simulation, probes: &mut [(NodeIndex, usize)]) {
    for (ingress, index) in probes {
        let message = &simulation.get_history().messages[*index];
        if message.attempts.last().is_some_and(|attempt| attempt.outcome == UNAVAILABLE) {
            *index = simulation.add_message(message.command.clone(), false);
            simulation.send_message(*ingress, *index);
        }
    }
}

/// The clients of all nodes use those that have returned.
#[test]
fn fault_32_nodes_return_one_by_one_and_a_strip_fails() {
    let (mut simulation, cells) = create_site();
    let nodes = simulation.list_nodes();
    let usual_rate = measure_message_rate(&mut simulation, &nodes, 1);
    let mut waiting_cells = Vec::from_iter(
        cells.iter().step_by(20).map(|cell| (cell.clone(), simulation.list_members(cell))),
    );
    nodes.iter().for_each(|&node| simulation.crash_node(node, Crash::PowerLoss));
    let (mut outage_rate, mut probes) = (0, Vec::new());
    for node in 0..NODE_COUNT {
        simulation.start_node(node);
        // The clients pick among all nodes, and drop the messages for those that are down.
        let rate = USUAL_RATE as usize * NODE_COUNT * NODE_COUNT / (node + 1);
        simulation.set_message_interval(SECOND / rate as u32);
        let has_majority =
            |members: &[NodeIndex]| members.iter().filter(|&&member| member <= node).count() >= 3;
        for (index, (cell, _)) in
            waiting_cells.extract_if(.., |(_, members)| has_majority(members)).enumerate()
        {
            probes.push((index % (node + 1), simulation.get_history().messages.len()));
            start_failover_probes(&mut simulation, index % (node + 1), &[cell]);
        }
        if node == 1 {
            outage_rate = measure_message_rate(&mut simulation, &nodes[..2], 3);
        }
        simulation.run_for(SECOND / 2);
        repeat_unavailable_probes(&mut simulation, &mut probes);
    }
    let strip = list_strip_nodes(&[0]);
    strip.iter().for_each(|&node| simulation.crash_node(node, Crash::PowerLoss));
    let survivors = simulation.list_other_nodes(&strip);
    start_probes(&mut simulation, &survivors, &cells);
    measure_message_rate(&mut simulation, &survivors, 5);
    println!("{}", simulation.verify_run().report);
    // Each of the two nodes had 12 times its usual clients.
    assert!(outage_rate < 2 * usual_rate);
}
