//! Requires every cell to answer while a minority of nodes stays faulty. Ending all faults at once
//! would hide a cell that waits for a node that it does not need.

use std::time::Duration;

use cellswarm_checker::{Command, Limits, NodeIndex, Operation};

use super::{Fault, FaultSchedule};
use crate::engine::create_cell_name;
use crate::{LinkState, NetworkParameters};

/// The time that a cell may take after arbitrary faults.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The faults that affect only one node and its links.
const NODE_FAULTS: [Fault; 6] = [
    Fault::Crash,
    Fault::Pause,
    Fault::Isolation,
    Fault::OneWayPartition,
    Fault::DiskError,
    Fault::DiskStall,
];

impl FaultSchedule<'_> {
    /// Ends the faults of the safety phase, except on a minority. Once every cell has answered,
    /// fails as many further nodes as a majority survives, and requires the 5 s failover.
    pub(super) fn check_availability(&mut self) {
        let tolerated_count =
            self.simulation.parameters.replica_count / 2 - self.damaged_nodes.len();
        let faulty_count = self.random.draw_index(tolerated_count + 1);
        let mut faulty_nodes = self.random.draw_subset(self.simulation.list_nodes(), faulty_count);
        tracing::info!(time = self.simulation.now.0, ?faulty_nodes, "availability phase");
        self.simulation.network.parameters = NetworkParameters::default();
        self.simulation.end_faults_among(&self.simulation.list_other_nodes(&faulty_nodes));
        self.simulation.run_for(RETRY_DELAY);
        self.require_answers(&faulty_nodes, RECOVERY_TIMEOUT);
        for _ in faulty_count..tolerated_count {
            let (node, fault) = (self.draw_target_node(), self.random.draw_element(&NODE_FAULTS));
            self.inject_fault(fault, node);
            if self.random.draw_bool(0.5) {
                // One remaining link turns a partition into a partial one.
                let link_ends = [node, self.random.draw_index(self.simulation.nodes.len())];
                self.simulation.set_links(&link_ends, &link_ends, LinkState::Open);
            }
            faulty_nodes.push(node);
            self.require_answers(&faulty_nodes, Limits::default().max_failover_time);
        }
    }

    fn require_answers(&mut self, faulty_nodes: &[NodeIndex], timeout: Duration) {
        let mut ingresses = self.simulation.list_other_nodes(faulty_nodes);
        // A node that has just joined refuses requests until it has the genesis record.
        ingresses.retain(|&node| {
            self.simulation.nodes[node]
                .process
                .as_ref()
                .is_some_and(|process| process.is_initialized)
        });
        for cell in (0..self.simulation.parameters.load.cell_count).map(create_cell_name) {
            let ingress = self.random.draw_element(&ingresses);
            let deadline = self.simulation.now + timeout;
            loop {
                let message_index = self
                    .simulation
                    .add_message(Command::new(&cell, "probes", Operation::Add(1)), false);
                let outcome = self.simulation.execute_message(ingress, message_index);
                assert!(
                    self.simulation.now < deadline,
                    "availability: {cell} did not answer within {timeout:?} through node {ingress}, \
                     with faulty nodes {faulty_nodes:?}: {outcome:?}"
                );
                if outcome.is_acknowledged() {
                    break;
                }
                self.simulation.run_for(RETRY_DELAY);
            }
        }
    }
}
