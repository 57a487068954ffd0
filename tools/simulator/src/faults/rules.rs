//! Changes the placement rules during a safety phase. Each node learns a change at its own time.

use cellswarm_checker::NodeIndex;
use cellswarm_membership::Scope;

use super::FaultSchedule;
use crate::engine::create_cell_name;

impl FaultSchedule<'_> {
    pub(super) fn change_rules(&mut self) {
        let parameters = &self.simulation.parameters;
        let zone = format!("zone-{}", self.random.draw_index(parameters.zone_count));
        let node = format!("node-{}", self.random.draw_index(parameters.node_count));
        let busiest_cell = create_cell_name(0);
        let pattern = self.random.draw_element(&["*/*", "kv/*", busiest_cell.as_str()]);
        let scopes =
            [Some(Scope::Zone(&*zone)), Some(Scope::Zone(&zone)), Some(Scope::Node(&node)), None];
        let scope = self.random.draw_element(&scopes);
        self.simulation.commit_rules(scope.map(|scope| (pattern, scope)).as_slice());
        for node in self.simulation.list_nodes() {
            match self.random.draw_index(4) {
                // This node learns the rules when the faults end.
                0 => {}
                1 => self.schedule_recovery(move |simulation| simulation.announce_rules(&[node])),
                _ => self.simulation.announce_rules(&[node]),
            }
        }
    }

    /// False if `node` is one of the last `min_count` members of its zone. A zone without members
    /// refuses new cells, and one without spare members keeps a destroyed member in its targets.
    pub(super) fn can_leave_zone(&self, node: NodeIndex, min_count: usize) -> bool {
        node.checked_rem(self.simulation.parameters.zone_count).is_none_or(|zone_index| {
            let nodes = self.simulation.list_zone_nodes(zone_index).into_iter();
            let destroyed_count =
                nodes.clone().filter(|&node| self.simulation.nodes[node].is_destroyed).count();
            let min_count = if destroyed_count > 0 {
                self.simulation.parameters.replica_count
            } else {
                min_count
            };
            nodes.filter(|node| !self.departed_nodes.contains(node)).count() > min_count
        })
    }
}
