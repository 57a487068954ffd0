//! Subscribers of cells that no request touches.

use cellswarm_checker::Operation;
use cellswarm_simulator::{Crash, LinkState, Parameters, Simulation};

use crate::script::*;

#[test]
fn last_event_of_a_failed_host_arrives_within_5_seconds_in_a_quiet_swarm() {
    const EVENT_ID: u64 = 1_000_001;
    let mut lost_push_count = 0;
    for seed in 0..4 {
        let mut parameters = Parameters { seed, node_count: 30, ..Parameters::default() };
        parameters.load.subscriber_count = 1;
        let (mut simulation, cell) = (Simulation::new(parameters), create_cell_name("0"));
        execute_command(
            &mut simulation,
            0,
            create_list_command(&cell, Operation::Append(1_000_000)),
        );
        simulation.start_load();
        simulation.run_liveness_phase();
        simulation.run_for(10 * SECOND);

        let members = simulation.list_members(&cell);
        simulation.set_links(
            &members[..1],
            &simulation.list_other_nodes(&members),
            LinkState::Dropping,
        );
        let command = create_list_command(&cell, Operation::Append(EVENT_ID));
        assert!(execute_command(&mut simulation, members[0], command).is_acknowledged());
        simulation.crash_node(members[0], Crash::PowerLoss);
        let has_arrived = |simulation: &Simulation| simulation.has_delivered_event(&cell, EVENT_ID);
        let crash_time = simulation.now();
        assert!(simulation.run_until(5 * SECOND, has_arrived), "seed {seed}");
        println!("seed {seed}: {:?}", simulation.now() - crash_time);
        lost_push_count += usize::from(simulation.now() - crash_time > SECOND / 10);
    }
    assert!(lost_push_count > 0, "every subscriber was on a replica of its cell");
}
