//! Computes the boards on which the nodes of a scenario place each cell.

use anyhow::Result;
use cellswarm_client::CellName;
use cellswarm_client::api::DEFAULT_REPLICA_COUNT;
use cellswarm_membership::{
    Availability, Placement, PlacementRule, PlacementRules, RulePlacement, ZoneMember,
};

use crate::scenario::Scenario;

pub struct BoardPlacement {
    site: Placement,
    zones: RulePlacement,
    rules: PlacementRules,
}

impl BoardPlacement {
    pub fn new(scenario: &Scenario) -> Result<Self> {
        let members =
            Vec::from_iter((0..scenario.board_count).map(|index| scenario.describe_board(index)));
        let zone_members =
            Vec::from_iter(members.iter().enumerate().map(|(index, member)| ZoneMember {
                member: member.clone(),
                zone: scenario.get_zone_label(index),
                availability: Availability::InPlacement,
            }));
        let rules = scenario.placement.iter().map(|(name, rule)| {
            PlacementRule::from_fields(name, &rule.cell, rule.zone.as_deref(), rule.node.as_deref())
        });
        Ok(Self {
            site: Placement::new(&members, DEFAULT_REPLICA_COUNT),
            zones: RulePlacement::new(&zone_members, DEFAULT_REPLICA_COUNT),
            rules: PlacementRules::new(1, rules.collect::<Result<_, _>>()?),
        })
    }

    pub fn list_replica_boards(&self, cell: &CellName) -> Vec<usize> {
        let replicas = self.zones.select_replicas(&self.site, &self.rules, cell);
        replicas.iter().map(|replica| replica.0 as usize).collect()
    }
}
