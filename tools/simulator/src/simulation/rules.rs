//! Placement rules. The simulator has no catalog, so a schedule decides when each node learns them.

use std::sync::Arc;

use cellswarm_checker::NodeIndex;
use cellswarm_membership::{PlacementRule, PlacementRules, Scope};

use super::Simulation;

impl Simulation {
    /// Replaces the catalog's rules, each a cell pattern and a scope. No node knows them yet.
    pub fn commit_rules(&mut self, rules: &[(&str, Scope<&str>)]) {
        tracing::info!(time = self.now.0, ?rules);
        let rules = rules.iter().enumerate().map(|(index, &(pattern, scope))| {
            PlacementRule::new(&format!("rule-{index}"), pattern, scope).expect("the rule is valid")
        });
        self.rules = Arc::new(PlacementRules::new(self.rules.get_revision() + 1, rules.collect()));
    }

    /// Gives `nodes` the committed rules. Each keeps them until its disk is replaced.
    pub fn announce_rules(&mut self, nodes: &[NodeIndex]) {
        for &node in nodes {
            self.nodes[node].rules = self.rules.clone();
            self.nodes[node].apply_rules();
        }
    }

    /// Commits `rules`, and gives them to every node.
    pub fn set_rules(&mut self, rules: &[(&str, Scope<&str>)]) {
        self.commit_rules(rules);
        self.announce_rules(&self.list_nodes());
    }

    /// Returns the nodes of `zone-{zone_index}`.
    pub fn list_zone_nodes(&self, zone_index: usize) -> Vec<NodeIndex> {
        (zone_index..self.nodes.len()).step_by(self.parameters.zone_count).collect()
    }
}
