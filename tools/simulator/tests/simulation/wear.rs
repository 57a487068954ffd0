//! What idle nodes write.

use std::sync::Arc;

use cellswarm_simulator::{LinkState, Parameters, Simulation};
use cellswarm_storage::NamedFiles;
use cellswarm_types::MAX_TIMELINE_COUNT;

use crate::script::SECOND;

#[test]
fn full_table_of_timelines_causes_no_writes() {
    const DURATION_SECONDS: usize = 150;
    let mut simulation = Simulation::new(Parameters { node_count: 64, ..Parameters::default() });
    simulation.run_for(10 * SECOND);
    // Each isolated node uses its own timeline.
    let nodes = simulation.list_nodes();
    nodes.iter().for_each(|&node| simulation.set_partition(&[node], LinkState::Dropping));
    simulation.run_for(40 * SECOND);
    simulation.heal_network();
    simulation.run_for(90 * SECOND);
    assert_eq!(simulation.read_clock(0).timelines.bounds.len(), MAX_TIMELINE_COUNT);

    let mut contents = [const { Vec::new() }; 8];
    for _ in 0..DURATION_SECONDS {
        simulation.run_for(SECOND);
        for (node, contents) in contents.iter_mut().enumerate() {
            let files = NamedFiles::from_file_system(Arc::new(simulation.clone_disk(node)));
            contents.push(files.read_file("observations").unwrap());
        }
    }
    let write_counts = contents.map(|contents| contents.chunk_by(PartialEq::eq).count() - 1);
    // The periodic write has a mean interval of 30 s.
    assert!(write_counts.iter().all(|&count| count <= DURATION_SECONDS / 10), "{write_counts:?}");
}
