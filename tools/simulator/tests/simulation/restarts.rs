//! How soon cells answer while nodes are in the rollback check that follows a restart.

use std::time::Duration;

use cellswarm_checker::{NodeIndex, Operation};
use cellswarm_simulator::{Crash, LinkFault, LinkState, Parameters, Simulation};

use crate::script::*;

fn create_parameters(node_count: usize) -> Parameters {
    Parameters { seed: read_seed(), node_count, ..Parameters::default() }
}

/// Returns the time until a write to the scripted cell through `ingress` has been acknowledged.
fn measure_write(simulation: &mut Simulation, ingress: NodeIndex) -> Duration {
    let start_time = simulation.now();
    let command = create_list_command(&get_scripted_cell(), Operation::Append(2));
    execute_command(simulation, ingress, command);
    simulation.now() - start_time
}

/// Restarts `node`, and fails a node outside `members`, for which its rollback check then waits.
fn restart_beside_failed_witness(
    simulation: &mut Simulation,
    node: NodeIndex,
    members: &[NodeIndex],
) {
    simulation.crash_node(simulation.list_other_nodes(members)[0], Crash::PowerLoss);
    simulation.crash_node(node, Crash::PowerLoss);
    simulation.start_node(node);
}

/// The round trips of 60 ms are those of busy boards. They lengthen the timeout of a claim query.
#[test]
fn cell_does_not_wait_for_the_rollback_check_of_its_host() {
    let (mut simulation, members) = start_swarm_with::<5>(create_parameters(7));
    for node in simulation.list_nodes() {
        let delay = Duration::from_millis(15)..Duration::from_millis(16);
        simulation.set_link_fault(node, LinkFault { delay, ..LinkFault::default() });
    }
    simulation.run_for(5 * SECOND);
    restart_beside_failed_witness(&mut simulation, members[0], &members);
    simulation.run_for(SECOND / 2);
    let duration = measure_write(&mut simulation, members[1]);
    assert!(duration < SECOND * 3 / 4, "the write took {duration:?}");
    assert!(!simulation.is_disk_verified(members[0]));
    simulation.verify_run();
}

/// Most of the later nodes have neither of the first two among their 32 witnesses.
#[test]
fn node_does_not_repeat_the_wait_of_an_earlier_one_after_a_blackout() {
    const NODE_COUNT: usize = 100;
    let mut simulation = Simulation::new(create_parameters(NODE_COUNT));
    simulation.run_for(30 * SECOND);
    (0..NODE_COUNT).for_each(|node| simulation.crash_node(node, Crash::PowerLoss));
    (0..2).for_each(|node| simulation.start_node(node));
    assert!(simulation.run_until(30 * SECOND, |simulation| simulation.is_disk_verified(1)));
    for node in 2..12 {
        simulation.start_node(node);
        assert!(simulation.run_until(30 * SECOND, |simulation| {
            !simulation.get_membership(node).list_live_peers().is_empty()
        }));
        let is_verified =
            simulation.run_until(SECOND * 3 / 2, |simulation| simulation.is_disk_verified(node));
        assert!(is_verified, "node {node} still waits for its witnesses");
        simulation.crash_node(node, Crash::PowerLoss);
        simulation.run_for(5 * SECOND);
    }
}

/// The peers that answer are no witnesses, so they may lack the evidence of a rollback.
#[test]
fn node_waits_for_silent_witnesses_that_other_peers_find_alive() {
    const WITNESS_COUNT: usize = 32;
    let mut simulation = Simulation::new(create_parameters(WITNESS_COUNT + 16));
    simulation.run_for(30 * SECOND);
    let get_replica_id =
        |node| simulation.get_membership(node).get_local_member().profile.replica.0;
    let mut witnesses = simulation.list_other_nodes(&[0]);
    witnesses.sort_by_key(|&node| {
        let distance = get_replica_id(node).wrapping_sub(get_replica_id(0));
        distance.min(distance.wrapping_neg())
    });
    witnesses.truncate(WITNESS_COUNT);
    simulation.crash_node(0, Crash::PowerLoss);
    simulation.set_links(&[0], &witnesses, LinkState::Dropping);
    simulation.start_node(0);
    assert!(simulation.run_until(30 * SECOND, |simulation| {
        !simulation.get_membership(0).list_live_peers().is_empty()
    }));
    let is_verified = |simulation: &Simulation| simulation.is_disk_verified(0);
    assert!(!simulation.run_until(2 * SECOND, is_verified), "the check took under 2 s");
    assert!(simulation.run_until(SECOND, is_verified), "the check takes over 3 s");
}

/// Nothing shows that the failed witness has no evidence, so the check takes its whole 2.4 s. With the
/// start and the election on a board, that exceeds the 3 s that a blackout may take.
#[test]
#[should_panic(expected = "known issue: the rollback check delays the cell")]
fn known_issue_returning_majority_waits_for_a_witness_that_has_just_failed() {
    let (mut simulation, members) = start_swarm_with::<5>(create_parameters(7));
    members[..3].iter().for_each(|&node| simulation.crash_node(node, Crash::PowerLoss));
    simulation.run_for(10 * SECOND);
    restart_beside_failed_witness(&mut simulation, members[2], &members);
    let duration = measure_write(&mut simulation, members[3]);
    assert!(duration < 5 * SECOND, "the write took {duration:?}");
    assert!(duration < 2 * SECOND, "known issue: the rollback check delays the cell");
}
