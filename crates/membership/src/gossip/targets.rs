//! The targets that this node's members and placement rules give the cells.

use std::sync::Arc;

use cellswarm_types::{CellError, CellName, ErrorCode, ReplicaId, ReplicaSet};

use super::Membership;
use crate::{Placement, PlacementRules};

impl Membership {
    pub fn get_placement_rules(&self) -> &Arc<PlacementRules> {
        self.table.get_rules()
    }

    /// Adopts the `rules` of the catalog's `catalog_revision`, unless a later one has been adopted.
    pub fn set_placement_rules(&mut self, rules: Arc<PlacementRules>, catalog_revision: u64) {
        if catalog_revision >= self.rule_catalog_revision {
            self.rule_catalog_revision = catalog_revision;
            self.table.set_rules(rules);
        }
    }

    /// True if this node's rules are those of the catalog's `revision`, or later ones.
    pub fn has_rules_of_revision(&self, revision: u64) -> bool {
        revision <= self.rule_catalog_revision
    }

    /// True if the placement has last changed because of the rules, and not of a member.
    pub fn has_new_rules(&self) -> bool {
        let versions = self.table.get_versions();
        versions.rules == Some(versions.placement)
    }

    /// Returns the target of `cell` in order of host preference.
    pub fn select_target(&self, cell: &CellName) -> ReplicaSet {
        match self.table.get_rules().select_scope(cell) {
            Some(scope) => self.table.get_rule_placement().select_in_scope(
                self.get_placement(),
                &scope,
                cell.id(),
            ),
            None => self.select_replicas(cell.id()),
        }
    }

    fn find_zone(&self, cell: &CellName) -> Option<&(String, Placement)> {
        let scope = self.table.get_rules().select_scope(cell)?;
        self.table.get_rule_placement().find_zone(&scope)
    }

    /// Returns the zone in which the rules keep `cell`, or `None` if it is placed site-wide.
    pub fn get_cell_zone(&self, cell: &CellName) -> Option<&str> {
        self.find_zone(cell).map(|(label, _)| label.as_str())
    }

    /// See [`Placement::count_misplaced_members`]. A member outside the zone of `cell` is misplaced.
    pub fn count_misplaced_members(
        &self,
        cell: &CellName,
        members: &[ReplicaId],
        target: &[ReplicaId],
    ) -> usize {
        // The target of a node rule can exceed a cap.
        if members.iter().all(|member| target.contains(member)) {
            return 0;
        }
        let placement =
            self.find_zone(cell).map_or(self.get_placement(), |(_, placement)| placement);
        placement.count_misplaced_members(members, target)
    }

    /// Fails if the rule of `cell` gives it a zone or a node that does not exist.
    pub fn check_cell_scope(&self, cell: &CellName) -> Result<(), CellError> {
        let Some((rule, scope)) = self.table.get_rules().find_scope(cell) else { return Ok(()) };
        if self.table.get_rule_placement().has_scope(&scope) {
            return Ok(());
        }
        let (rule, kind, text) = (rule.get_name(), scope.get_kind(), scope.get_text());
        Err(ErrorCode::InvalidRequest.with_message(format!(
            "cell {cell} cannot be created: placement rule {rule} gives it the unknown {kind} \"{text}\"; \
             correct the name, or see `cellswarm members` and `cellswarm placement list`"
        )))
    }

    /// Returns the most replicas of one cell that a target has in one power domain.
    pub fn get_max_replicas_per_power_domain(&self) -> usize {
        let zones = match self.table.get_rules().is_empty() {
            true => &[][..],
            false => self.table.get_rule_placement().list_zones(),
        };
        let placements = zones.iter().map(|(_, placement)| placement).chain([self.get_placement()]);
        placements
            .map(|placement| placement.get_fault_tolerance().power.max_replicas_per_domain)
            .max()
            .unwrap_or(0)
    }
}
