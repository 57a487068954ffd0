//! The targets that this node's members and placement rules give the cells.

use std::borrow::Cow;
use std::sync::Arc;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellError, CellName, ErrorCode, ReplicaId, ReplicaSet};

use super::Membership;
use crate::{PlacementRules, Scope};

impl Membership {
    pub fn get_placement_rules(&self) -> &Arc<PlacementRules> {
        self.table.get_rules()
    }

    /// Adopts the `rules` of the catalog's `catalog_revision`, unless a later one has been adopted.
    pub fn set_placement_rules(&mut self, rules: Arc<PlacementRules>, catalog_revision: u64) {
        if catalog_revision >= self.rule_catalog_revision {
            self.rule_catalog_revision = catalog_revision;
            self.table.set_rules(rules);
            self.raise_domain_replica_count();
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
        self.select_move_target(cell, &[])
    }

    /// The same for an existing `cell`, whose config has `members`.
    pub fn select_move_target(&self, cell: &CellName, members: &[ReplicaId]) -> ReplicaSet {
        match self.select_scope(cell, members) {
            Some(scope) => self.table.get_rule_placement().select_in_scope(
                self.get_placement(),
                &scope,
                cell.id(),
            ),
            None => self.select_replicas(cell.id()),
        }
    }

    /// The record of a node expires with its zone label, so the cell of an unknown node keeps the zone
    /// that has a majority of its `members`.
    fn select_scope<'a>(
        &'a self,
        cell: &'a CellName,
        members: &[ReplicaId],
    ) -> Option<Scope<Cow<'a, str>>> {
        let scope = self.table.get_rules().select_scope(cell)?;
        if matches!(scope, Scope::Zone(_))
            || self.table.get_rule_placement().has_scope(&scope)
            || is_mutation_active("expiry_leaves_zone")
        {
            return Some(scope);
        }
        let zones =
            members.iter().filter_map(|&member| self.get_member(member)?.profile.zone.as_ref());
        let has_majority = |zone: &&String| {
            2 * zones.clone().filter(|other| other == zone).count() > members.len()
        };
        Some(zones.clone().find(has_majority).map_or(scope, |zone| Scope::Zone(zone.into())))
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
        let scope = self.select_scope(cell, members);
        let zone = scope.and_then(|scope| self.table.get_rule_placement().find_zone(&scope));
        let placement = zone.map_or(self.get_placement(), |(_, placement)| placement);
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
