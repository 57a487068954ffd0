//! Partitions of every shape.

use std::time::Duration;

use cellswarm_checker::{Command, Operation, QuorumLoss};
use cellswarm_membership::Liveness;
use cellswarm_simulator::{LinkState, Parameters, Simulation};
use cellswarm_types::{CellName, ErrorCode};

use crate::script::*;

#[test]
pub fn isolated_host_answers_nothing_from_local_state() {
    let (mut simulation, [host, ..]) = start_swarm();
    let cell = get_scripted_cell();
    let duplicate = create_sensor_request(1, "add", r#"{"key":"sensor","amount":1}"#);
    simulation.execute_request(host, duplicate.clone()).unwrap();
    // The host gives the cell up during each request, so it gets the cell back in between.
    let failing_swap =
        create_sensor_request(2, "cas", r#"{"key":"sensor","expected":7,"value":8}"#);
    for request in [duplicate, failing_swap, create_sensor_request(3, "fail", "")] {
        wait_until_hosted_by(&mut simulation, host);
        simulation.run_for(SECOND);
        isolate_nodes(&mut simulation, &[host]);
        let start_time = simulation.now();
        send_operation(&mut simulation, host, Operation::Get);
        let result = simulation.execute_request(host, request);
        assert_eq!(
            result.map_err(|error| error.code),
            Err(ErrorCode::Unavailable),
            "the isolated host answered"
        );
        let loss = QuorumLoss {
            cell: cell.clone(),
            ingresses: vec![host],
            interval: start_time..simulation.now(),
        };
        simulation.get_history_mut().quorum_losses.push(loss);
        simulation.heal_network();
    }
    simulation.verify_run();
}

/// Both sides get enough new members for a full target, and for evicting the other side.
#[test]
fn both_sides_of_a_partition_create_at_most_one_cell() {
    let parameters = Parameters {
        node_count: 4,
        replica_count: 3,
        grace_period: SECOND,
        ..Parameters::default()
    };
    let (mut simulation, _) = start_swarm_with::<3>(parameters);
    let directory_members = simulation.list_members(&CellName::new_directory(0));
    let mut side = simulation.list_other_nodes(&directory_members);
    side.extend([(); 4].map(|()| simulation.add_node(|_| {})));
    isolate_nodes(&mut simulation, &side);
    simulation.run_for(30 * SECOND);
    let ingresses = [side[1], directory_members[0]];
    let member_counts =
        ingresses.map(|node| simulation.get_membership(node).list_placement_members().len());
    assert_eq!(member_counts, [5, 3]);
    for cell in [create_cell_name("new"), get_scripted_cell()] {
        let command = Command::new(&cell, "counter", Operation::Add(1));
        let outcomes =
            ingresses.map(|node| execute_command(&mut simulation, node, command.clone()));
        assert!(
            outcomes[0] == UNAVAILABLE && outcomes[1].is_acknowledged(),
            "{cell} answered {outcomes:?}"
        );
    }
    simulation.verify_run();
}

/// `partition` gets the replicas of a cell that takes 2,000 messages/s, and may let time pass.
fn check_hot_cell_recovery(max_ballot_count: u64, partition: fn(&mut Simulation, &[usize])) {
    let mut parameters = Parameters::default();
    parameters.engine.timer_delay = None;
    parameters.load.cell_count = 1;
    parameters.load.max_pending_per_node = 256;
    parameters.load.mean_message_interval = Duration::from_micros(500);
    let (mut simulation, _) = start_swarm_with::<5>(parameters);
    let cell = create_cell_name("0");
    let members = simulation.list_members(&cell);
    let get_round = |simulation: &Simulation| {
        simulation.get_replica(members[0], &cell).unwrap().header.promised.round
    };
    let first_round = get_round(&simulation);

    partition(&mut simulation, &members);
    simulation.run_for(3 * SECOND);
    simulation.heal_network();
    simulation.run_for(4 * SECOND);
    for _ in 0..6 {
        let interval = run_interval(&mut simulation, SECOND);
        let message_rate = count_acknowledgements(&simulation, &interval);
        assert!(message_rate >= 1800, "{message_rate} messages/s in {interval:?}");
    }
    simulation.run_liveness_phase();
    let ballot_count = get_round(&simulation) - first_round;
    assert!(ballot_count <= max_ballot_count, "the cell used {ballot_count} ballots");
    simulation.verify_run();
}

#[test]
fn hot_cell_recovers_from_a_two_way_partition() {
    check_hot_cell_recovery(4, |simulation, members| isolate_nodes(simulation, &members[..2]));
}

#[test]
fn hot_cell_recovers_from_a_three_way_partition() {
    check_hot_cell_recovery(4, |simulation, members| {
        simulation.set_partition(&members[..2], LinkState::Dropping);
        simulation.set_partition(&members[2..4], LinkState::Dropping);
    });
}

#[test]
fn hot_cell_recovers_from_a_one_way_partition() {
    check_hot_cell_recovery(4, |simulation, members| {
        simulation.set_links(&simulation.list_nodes(), &members[..1], LinkState::Dropping);
    });
}

#[test]
fn hot_cell_recovers_from_a_partial_partition() {
    check_hot_cell_recovery(4, |simulation, members| {
        simulation.set_links(&members[..2], &members[3..], LinkState::Dropping);
        simulation.set_links(&members[3..], &members[..2], LinkState::Dropping);
    });
}

#[test]
fn hot_cell_recovers_from_a_flapping_partition() {
    check_hot_cell_recovery(12, |simulation, members| {
        for &member in members {
            isolate_nodes(simulation, &[member]);
            simulation.run_for(SECOND / 2);
            simulation.heal_network();
            simulation.run_for(SECOND / 4);
        }
    });
}

#[test]
fn partition_that_outlasts_every_membership_timeout_heals() {
    let (mut simulation, [host, _, majority_node, ..]) = start_swarm();
    let replica = simulation.get_membership(host).get_local_member().profile.replica;
    let get_liveness = |simulation: &Simulation| {
        simulation.get_membership(majority_node).get_member(replica).map(|member| member.liveness)
    };
    isolate_nodes(&mut simulation, &[host]);
    for (jump_minutes, expected) in
        [(0, Some(Liveness::Down)), (30, Some(Liveness::Evicted)), (14 * 24 * 60, None)]
    {
        for node in simulation.list_nodes() {
            simulation.skew_clock(node, Duration::from_mins(jump_minutes), 100);
        }
        simulation.run_for(20 * SECOND);
        assert_eq!(get_liveness(&simulation), expected);
    }
    append_element(&mut simulation, majority_node, 2);
    simulation.run_liveness_phase();
    assert_eq!(read_list(&mut simulation, host), Some(vec![1, 2]));
    simulation.verify_run();
}

/// Each cell is called through every node of the side that has its majority, and each of those
/// nodes also holds calls to the other side's cells.
fn require_answers_on_both_sides(seed: u64) {
    let mut parameters =
        Parameters { seed, node_count: 15, directory_count: 4, ..Parameters::default() };
    parameters.load.cell_count = 20;
    let (mut simulation, members) = start_swarm_with::<5>(parameters);
    let mut cells = Vec::from_iter((0..24).map(|index| create_cell_name(&format!("idle-{index}"))));
    let create_write = |cell: &CellName| Command::new(cell, "counter", Operation::Add(1));
    for cell in &cells {
        assert!(execute_command(&mut simulation, 0, create_write(cell)).is_acknowledged());
    }
    cells.push(get_scripted_cell());
    let replicas = Vec::from_iter(cells.iter().map(|cell| simulation.list_members(cell)));
    // The smaller side has the majority of the scripted cell, with or without its host.
    let mut side = members[seed as usize % 3..][..3].to_vec();
    side.extend(simulation.list_other_nodes(&members).into_iter().take(seed as usize % 4));
    isolate_nodes(&mut simulation, &side);
    for _ in 0..2 {
        let mut expected_messages = Vec::new();
        for ingress in simulation.list_nodes() {
            for (cell, replicas) in cells.iter().zip(&replicas) {
                let message = simulation.add_message(create_write(cell), false);
                simulation.send_message(ingress, message);
                let is_reachable = |node: &&usize| side.contains(node) == side.contains(&ingress);
                if replicas.iter().filter(is_reachable).count() >= 3 {
                    expected_messages.push((ingress, message));
                }
            }
        }
        simulation.run_for(6 * SECOND);
        for (ingress, index) in expected_messages {
            let message = &simulation.get_history().messages[index];
            let (cell, outcome) = (&message.command.cell, &message.attempts[0].outcome);
            assert!(outcome.is_acknowledged(), "seed {seed}: {cell} via {ingress}: {outcome:?}");
        }
    }
    simulation.verify_run();
}

#[test]
fn cell_answers_through_every_node_on_the_side_of_its_majority() {
    (0..4).for_each(require_answers_on_both_sides);
}
