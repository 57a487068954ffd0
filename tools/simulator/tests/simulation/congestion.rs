//! Many nodes that send to one, so that the queue in front of its link is the bottleneck.

use cellswarm_checker::{Command, Operation};
use cellswarm_simulator::{Parameters, Simulation};

use crate::script::*;

/// Node 0 is a member of most cells, and its link needs over 10 s for their first states.
#[test]
fn cells_stay_available_after_bulk_creation_on_a_heavy_node() {
    const NODE_COUNT: usize = 60;
    const CELL_COUNT: usize = 900;
    let mut parameters = Parameters {
        node_count: NODE_COUNT,
        first_node_weight: 3000,
        directory_count: 16,
        log_bytes: 1 << 20,
        ..Parameters::default()
    };
    parameters.engine.initial_state_bytes = 16 << 10;
    let mut simulation = Simulation::new(parameters);
    let mut send_to_every_cell = |operation: Operation| {
        let start_time = simulation.now();
        for index in 0..CELL_COUNT {
            let cell = create_cell_name(&format!("new-{index}"));
            let command = Command::new(&cell, "counter", operation);
            let message_index = simulation.add_message(command, false);
            simulation.send_message(1 + index % (NODE_COUNT - 1), message_index);
            simulation.run_for(SECOND / 300);
        }
        simulation.run_for(3 * SECOND);
        start_time..simulation.now()
    };
    let creation = send_to_every_cell(Operation::Add(1));
    let second_writes = send_to_every_cell(Operation::Add(1));
    simulation.run_liveness_phase();

    let created_count = count_acknowledgements(&simulation, &creation);
    assert_p99_latency(&simulation, &second_writes);
    assert!(created_count * 10 > CELL_COUNT * 9, "{created_count} cells were created in time");
    simulation.verify_run();
}
