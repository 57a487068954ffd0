//! Hosts that die, pause or move.

use cellswarm_checker::{NodeIndex, Operation, Promise};
use cellswarm_membership::Mode;
use cellswarm_simulator::{Crash, LinkState, Parameters};
use cellswarm_types::ValueStatus;

use crate::script::*;

const POWER_DOMAIN_COUNT: usize = 5;

fn check_failover(is_failing: fn(NodeIndex, NodeIndex) -> bool, crash: Crash) {
    let parameters = Parameters {
        node_count: 15,
        power_domain_count: POWER_DOMAIN_COUNT,
        ..Parameters::default()
    };
    let (mut simulation, [host, survivor, ..]) = start_swarm_with::<5>(parameters);
    // The first four cells are under load, and the others become idle.
    let mut cells: Vec<_> = (0..30).map(|index| create_cell_name(&index.to_string())).collect();
    cells.push(get_scripted_cell());
    require_failover(&mut simulation, survivor, &cells);
    for node in simulation.list_nodes().into_iter().filter(|&node| is_failing(node, host)) {
        simulation.crash_node(node, crash);
    }
    require_failover(&mut simulation, survivor, &cells);
    assert_eq!(simulation.verify_run().report.failover_times.len(), 2 * cells.len());
}

#[test]
fn cells_of_a_killed_host_answer_within_5_seconds() {
    check_failover(|node, host| node == host, Crash::Kill);
}

#[test]
fn cells_of_a_lost_power_domain_answer_within_5_seconds() {
    check_failover(
        |node, host| node.abs_diff(host).is_multiple_of(POWER_DOMAIN_COUNT),
        Crash::PowerLoss,
    );
}

#[test]
fn resumed_host_answers_nothing_stale() {
    let (mut simulation, members) = start_swarm();
    let hosts = [members[0], simulation.list_members(&create_cell_name("0"))[0]];
    let ingress = simulation.list_other_nodes(&hosts)[0];
    hosts.iter().for_each(|&host| simulation.set_paused(host, true));
    send_operation(&mut simulation, hosts[0], Operation::Append(3));
    require_failover(&mut simulation, ingress, &[get_scripted_cell(), create_cell_name("0")]);
    append_element(&mut simulation, ingress, 2);
    send_operation(&mut simulation, hosts[0], Operation::Get);
    simulation.run_for(25 * SECOND);
    simulation.end_faults();
    simulation.run_for(5 * SECOND);
    assert_eq!(read_list(&mut simulation, hosts[0]), Some(vec![1, 2, 3]));
    assert!(simulation.verify_run().report[Promise::Events].checked_count > 0);
}

#[test]
fn returning_host_does_not_reuse_its_cached_state() {
    let (mut simulation, [first_host, second_host, ..]) = start_swarm();
    simulation.set_mode(first_host, Mode::Draining);
    wait_until_hosted_by(&mut simulation, second_host);
    simulation.set_mode(first_host, Mode::Active);
    append_element(&mut simulation, second_host, 2);
    simulation.crash_node(second_host, Crash::Kill);
    assert_eq!(read_list(&mut simulation, first_host), Some(vec![1, 2]));
    wait_until_hosted_by(&mut simulation, first_host);
    append_element(&mut simulation, first_host, 3);
    simulation.verify_run();
}

#[test]
fn late_accepts_of_a_deposed_host_are_refused() {
    let (mut simulation, [old_host, new_host, ..]) = start_swarm();
    simulation.set_partition(&[old_host], LinkState::Buffering);
    (10..15)
        .for_each(|element| send_operation(&mut simulation, old_host, Operation::Append(element)));
    simulation.run_for(SECOND / 20);
    simulation.crash_node(old_host, Crash::Kill);
    append_element(&mut simulation, new_host, 2);
    simulation.heal_network();
    simulation.run_for(SECOND);
    simulation.crash_node(new_host, Crash::Kill);
    simulation.start_node(old_host);
    assert_eq!(read_list(&mut simulation, old_host), Some(vec![1, 2]));
    simulation.verify_run();
}

#[test]
fn every_majority_agrees_with_the_first_read_of_a_partial_write() {
    for (absent_ranks, expected) in [([1, 2, 3, 4], vec![1]), ([4, 1, 2, 3], vec![1, 2])] {
        let (mut simulation, members) = start_swarm();
        isolate_nodes(&mut simulation, &members[..2]);
        send_operation(&mut simulation, members[0], Operation::Append(2));
        simulation.run_for(SECOND / 2);
        simulation.crash_node(members[0], Crash::Kill);
        for absent_rank in absent_ranks {
            isolate_nodes(&mut simulation, &[members[absent_rank]]);
            let ingress = members[if absent_rank == 1 { 2 } else { 1 }];
            assert_eq!(read_list(&mut simulation, ingress).as_ref(), Some(&expected));
        }
        simulation.verify_run();
    }
}

#[test]
fn timer_fires_without_a_message_after_a_failover_or_a_site_restart() {
    for is_site_restart in [false, true] {
        let (mut simulation, [host, survivor, ..]) = start_swarm();
        append_element(&mut simulation, host, 2);
        simulation.crash_node(host, Crash::PowerLoss);
        for node in simulation.list_nodes().into_iter().filter(|_| is_site_restart) {
            simulation.crash_node(node, Crash::PowerLoss);
            simulation.start_node(node);
        }
        simulation.run_for(15 * SECOND);
        let replica = simulation.get_replica(survivor, &get_scripted_cell()).unwrap();
        assert_eq!(replica.header.status, ValueStatus::Idle);
        simulation.verify_run();
    }
}
