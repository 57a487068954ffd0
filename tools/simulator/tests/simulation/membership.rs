//! Nodes that are replaced, restart repeatedly or share a name.

use cellswarm_membership::{MembershipError, Mode};
use cellswarm_simulator::{Crash, Parameters, Simulation};
use cellswarm_types::ValueStatus;

use crate::script::*;

#[test]
fn write_survives_the_replacement_of_every_node_with_a_crash_at_each_step() {
    let (mut simulation, members) =
        start_swarm_with::<5>(Parameters { node_count: 5, ..Parameters::default() });
    let cell = get_scripted_cell();
    isolate_nodes(&mut simulation, &members[..3]);
    append_element(&mut simulation, members[0], 2);
    simulation.heal_network();
    let find_sealed_node = |simulation: &Simulation| {
        simulation.list_nodes().into_iter().find(|&node| {
            simulation
                .get_replica(node, &cell)
                .is_some_and(|replica| matches!(replica.header.status, ValueStatus::Sealed { .. }))
        })
    };
    for (step, old_node) in (0..).zip(members) {
        simulation.add_node(|_| {});
        simulation.set_mode(old_node, Mode::Decommissioning);
        simulation.run_until(30 * SECOND, |simulation| find_sealed_node(simulation).is_some());
        let host = find_sealed_node(&simulation).expect("the host proposes a seal");
        simulation.run_for(step * SECOND / 100);
        simulation.crash_node(host, Crash::PowerLoss);
        simulation.run_for(2 * SECOND);
        simulation.run_liveness_phase();
        simulation.destroy_node(old_node);
        simulation.start_load();
    }
    let new_node = simulation.add_node(|profile| profile.weight = 1);
    simulation.run_for(5 * SECOND);
    assert_eq!(read_list(&mut simulation, new_node), Some(vec![1, 2]));
    assert!(simulation.list_members(&cell).iter().all(|node| !members.contains(node)));
    simulation.verify_run();
}

#[test]
fn member_tables_stay_bounded_through_1000_restarts_with_new_addresses() {
    let parameters = Parameters { node_count: 4, replica_count: 3, ..Parameters::default() };
    let (mut simulation, [node, observer, _]) = start_swarm_with(parameters);
    for restart_count in 1..=1000 {
        simulation.crash_node(node, Crash::Kill);
        simulation.change_address(node, restart_count);
        simulation.start_node(node);
        simulation.run_for(SECOND / 25);
        assert_eq!(simulation.get_membership(observer).list_members().count(), 4);
    }
    assert_eq!(simulation.verify_run().reconfiguration_count, 0);
}

#[test]
fn second_node_with_the_same_name_exits_with_an_error() {
    let (mut simulation, _) = start_swarm();
    let duplicate = simulation.add_node(|profile| profile.name = "node-0".into());
    simulation.run_for(10 * SECOND);
    let errors = simulation.take_exit_errors();
    assert!(
        matches!(errors[..], [(node, MembershipError::DuplicateName { .. })] if node == duplicate),
        "{errors:?}"
    );
    simulation.destroy_node(duplicate);
    assert_eq!(simulation.verify_run().reconfiguration_count, 0);
}

#[test]
fn lost_voters_are_replaced_at_once_and_valid_configs_move_slowly() {
    let parameters =
        Parameters { node_count: 18, grace_period: 5 * SECOND, ..Parameters::default() };
    let (mut simulation, [lost_node, ingress, ..]) = start_swarm_with::<5>(parameters);
    let cells: Vec<_> = (0..200).map(|index| create_cell_name(&format!("moved-{index}"))).collect();
    let call_cells = |simulation: &mut Simulation, ingress, sequence| {
        for cell in &cells {
            let mut request =
                create_sensor_request(sequence, "add", r#"{"key":"sensor","amount":1}"#);
            request.cell = cell.clone();
            simulation.execute_request(ingress, request).unwrap();
        }
    };
    let count_cells_off_target = |simulation: &Simulation| {
        let is_off_target = |cell: &&_| {
            let replica = simulation.get_replica(simulation.list_members(cell)[0], cell);
            replica.is_none_or(|replica| !replica.is_on_target)
        };
        cells.iter().filter(is_off_target).count()
    };
    call_cells(&mut simulation, ingress, 1);
    simulation.destroy_node(lost_node);
    let new_node = simulation.add_node(|_| {});
    simulation.run_for(25 * SECOND);
    assert!(cells.iter().all(|cell| !simulation.list_members(cell).contains(&lost_node)));
    assert!(count_cells_off_target(&simulation) > 20);
    // The new node has no routes.
    call_cells(&mut simulation, new_node, 2);
    simulation.run_for(90 * SECOND);
    assert_eq!(count_cells_off_target(&simulation), 0);
    simulation.verify_run();
}

/// Twelve nodes have no neighbors, so the cells start where a release without them put them.
#[test]
fn cells_fail_over_through_a_new_ingress_while_they_move_to_neighbors() {
    for (seed, delay_seconds) in (0..).zip([1, 3, 20, 35]) {
        let parameters =
            Parameters { seed, node_count: 12, power_domain_count: 6, ..Parameters::default() };
        let mut simulation = Simulation::new(parameters);
        let cells: Vec<_> =
            (0..100).map(|index| create_cell_name(&format!("moved-{index}"))).collect();
        require_failover(&mut simulation, 0, &cells);
        (0..18).for_each(|_| _ = simulation.add_node(|_| {}));
        simulation.run_for(delay_seconds * SECOND);
        (0..30).step_by(6).for_each(|node| simulation.crash_node(node, Crash::PowerLoss));
        require_failover(&mut simulation, 29, &cells);
        simulation.verify_run();
    }
}
