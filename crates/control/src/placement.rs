//! Keeps the placement rules in the catalog.
//!
//! # Invariant
//!
//! All rules are one entry, so each change checks them together and no two overlap. Their revision
//! rises with each change, and never exceeds the revision of a catalog that has them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellswarm_api::{RuleChangeQuery, RuleDefinition, RuleList};
use cellswarm_membership::{
    Availability, MAX_RULE_COUNT, PlacementRule, PlacementRules, RulePlacement, ZoneMember,
    find_cell_zone,
};
use cellswarm_types::{CellError, CellName, ErrorCode};
use serde::{Deserialize, Serialize};

use crate::{CatalogEntries, CatalogStore, Deadline, Swarm};

const RULES_KEY: &str = "placement-rules";

type Definitions = BTreeMap<String, RuleDefinition>;

#[derive(Default, Serialize, Deserialize)]
struct StoredRules {
    revision: u64,
    rules: Definitions,
}

pub fn parse_placement_rule(
    name: &str,
    definition: &RuleDefinition,
) -> Result<PlacementRule, CellError> {
    let RuleDefinition { cell, zone, node } = definition;
    PlacementRule::from_fields(name, cell, zone.as_deref(), node.as_deref())
}

fn read_stored_rules(entries: &CatalogEntries) -> StoredRules {
    entries.get(RULES_KEY).unwrap_or_default()
}

pub(crate) fn load_placement_rules(entries: &CatalogEntries) -> PlacementRules {
    let StoredRules { revision, rules } = read_stored_rules(entries);
    let rules = rules.iter().flat_map(|(name, definition)| parse_placement_rule(name, definition));
    PlacementRules::new(revision, rules.collect())
}

/// Returns the zone of each member that `rule` can select. `None` stands for members without a zone.
pub(crate) fn list_selected_zones<'a>(
    rule: &PlacementRule,
    members: &'a [ZoneMember],
) -> BTreeSet<Option<&'a str>> {
    let members = members.iter().filter(|member| member.availability != Availability::Leaving);
    members
        .filter(|member| rule.can_select_member(member))
        .map(|member| member.zone.as_deref())
        .collect()
}

fn check_members(
    rule: &PlacementRule,
    members: &[ZoneMember],
    placement: &RulePlacement,
) -> Result<(), CellError> {
    let (name, selected_zones) = (rule.get_name(), list_selected_zones(rule, members));
    if selected_zones.is_empty() {
        return Err(ErrorCode::Conflict.with_message(format!(
            "placement rule {name} names an unknown {}, so it would refuse every new cell that it \
             matches; see `cellswarm members`, or use --force (?force=true)",
            rule.get_scope_kind()
        )));
    }
    let weak_zones = placement.list_zones().iter().filter(|(label, zone)| {
        selected_zones.contains(&Some(label))
            && zone.get_fault_tolerance().power.tolerated_failure_count == 0
    });
    let weak_labels = Vec::from_iter(weak_zones.map(|(label, _)| label.as_str()));
    if weak_labels.is_empty() {
        return Ok(());
    }
    Err(ErrorCode::Conflict.with_message(format!(
        "placement rule {name} would keep cells in zones that cannot survive the loss of one of their \
         power domains (strips): {:.400}; give each zone a node per replica in at least 3 power \
         domains, or use --force (?force=true)",
        weak_labels.join(", ")
    )))
}

/// Lists and edits the placement rules.
pub struct PlacementService {
    swarm: Swarm,
    catalog: Arc<CatalogStore>,
}

impl PlacementService {
    pub(crate) fn new(swarm: &Swarm, catalog: &Arc<CatalogStore>) -> Arc<Self> {
        Arc::new(Self { swarm: swarm.clone(), catalog: catalog.clone() })
    }

    /// Returns the zone in which this node's rules keep `cell`, or `None` if it is placed site-wide.
    pub fn get_cell_zone(&self, cell: &CellName) -> Option<String> {
        find_cell_zone(&self.catalog.get_catalog().placement_rules, &self.swarm.get_members(), cell)
    }

    pub(crate) fn list_zone_members(&self) -> Vec<ZoneMember> {
        self.swarm.get_members().iter().map(ZoneMember::from).collect()
    }

    pub async fn list_placement_rules(&self, deadline: Deadline) -> Result<RuleList, CellError> {
        Ok(RuleList {
            rules: read_stored_rules(&self.catalog.refresh_catalog(deadline).await?.entries).rules,
        })
    }

    /// Applies `edit` to the rules atomically, after checking each rule that it adds or changes.
    pub async fn edit_placement_rules<T>(
        &self,
        query: RuleChangeQuery,
        deadline: Deadline,
        edit: impl Fn(&mut Definitions) -> Result<T, CellError>,
    ) -> Result<T, CellError> {
        let edit_entries = |entries: &mut CatalogEntries| {
            let previous = read_stored_rules(entries).rules;
            let mut rules = previous.clone();
            let value = edit(&mut rules)?;
            if rules != previous {
                self.check_rules(&previous, &rules, query.force)?;
                entries.insert(
                    RULES_KEY,
                    &StoredRules { revision: entries.get_revision() + 1, rules },
                );
            }
            Ok(value)
        };
        if query.dry_run {
            return edit_entries(
                &mut self.catalog.refresh_catalog(deadline).await?.entries.clone(),
            );
        }
        Ok(self.catalog.update_catalog(deadline, edit_entries).await?.value)
    }

    fn check_rules(
        &self,
        previous: &Definitions,
        definitions: &Definitions,
        is_forced: bool,
    ) -> Result<(), CellError> {
        if definitions.len() > MAX_RULE_COUNT {
            return Err(ErrorCode::TooLarge.with_message(format!(
                "the swarm would have {} placement rules, above the limit of {MAX_RULE_COUNT}; one rule \
                 with a capture can serve every zone or node",
                definitions.len()
            )));
        }
        let (mut checked_rules, mut new_rules) = (Vec::new(), Vec::new());
        for (name, definition) in definitions {
            let list = if previous.get(name) == Some(definition) {
                &mut checked_rules
            } else {
                &mut new_rules
            };
            list.push(parse_placement_rule(name, definition)?);
        }
        let members = self.list_zone_members();
        let placement = RulePlacement::new(&members, self.swarm.get_genesis()?.replica_count);
        for rule in new_rules {
            for other in &checked_rules {
                if let Some(cell) = rule.find_common_cell(other) {
                    return Err(ErrorCode::Conflict.with_message(format!(
                        "placement rules {} and {} overlap: both match {cell}; narrow or remove one",
                        rule.get_name(),
                        other.get_name()
                    )));
                }
            }
            if !is_forced {
                check_members(&rule, &members, &placement)?;
            }
            checked_rules.push(rule);
        }
        Ok(())
    }
}
