//! What each zone survives, what its loss costs, and the findings about placement rules.

use std::collections::BTreeMap;

use cellswarm_api::{Finding, Severity, SwarmStatus, ToleratedFailures, ZoneLoss, ZoneStatus};
use cellswarm_membership::{FaultTolerance, Member, PlacementRules, RulePlacement, ZoneMember};
use cellswarm_types::{CellName, Config, ReplicaId};

use super::is_live_member;
use crate::placement::list_selected_zones;

/// By zone label.
pub(super) type ZoneLosses = BTreeMap<String, ZoneLoss>;

pub(super) struct ZoneLossCounter<'a> {
    rules: &'a PlacementRules,
    /// The zone of each live member.
    zones: BTreeMap<ReplicaId, Option<&'a String>>,
    pub losses: ZoneLosses,
}

impl<'a> ZoneLossCounter<'a> {
    pub fn new(rules: &'a PlacementRules, members: &'a [Member]) -> Self {
        let profiles =
            members.iter().filter(|member| is_live_member(member)).map(|member| &member.profile);
        let zones = profiles.map(|profile| (profile.replica, profile.zone.as_ref())).collect();
        Self { rules, zones, losses: ZoneLosses::new() }
    }

    pub fn add_cell(&mut self, name: &CellName, config: &Config) {
        let mut zones = Vec::from_iter(
            config.members.iter().filter_map(|member| self.zones.get(member).copied()),
        );
        let Some(spare_count) = zones.len().checked_sub(config.quorum_size()) else { return };
        zones.sort_unstable();
        let groups = zones.chunk_by(PartialEq::eq).filter(|group| group.len() > spare_count);
        for zone in groups.filter_map(|group| group[0]) {
            let loss = self.losses.entry(zone.clone()).or_default();
            *match self.rules.find_scope(name) {
                Some(_) => &mut loss.ruled_cells,
                None if name.is_system() => &mut loss.system_cells,
                None => &mut loss.site_wide_cells,
            } += 1;
        }
    }
}

pub(super) fn describe_tolerance(tolerance: FaultTolerance) -> ToleratedFailures {
    ToleratedFailures {
        nodes: tolerance.tolerated_node_failure_count,
        power_domains: tolerance.power.tolerated_failure_count,
        racks: tolerance.rack.tolerated_failure_count,
    }
}

/// Adds the zones to `status`, lowers its tolerated failures to those of each zone that a rule
/// selects, and returns the findings.
pub(super) fn describe_zones(
    status: &mut SwarmStatus,
    rules: &PlacementRules,
    members: &[ZoneMember],
    losses: &ZoneLosses,
) -> Vec<Finding> {
    let selections =
        rules.list_rules().iter().map(|rule| (rule.get_name(), list_selected_zones(rule, members)));
    let (selections, mut weak_zones) = (Vec::from_iter(selections), Vec::new());
    for (name, placement) in RulePlacement::new(members, status.replica_count).list_zones() {
        let rules = selections.iter().filter(|(_, zones)| zones.contains(&Some(name)));
        let zone = ZoneStatus {
            name: name.clone(),
            node_count: status.nodes.iter().filter(|node| node.member.zone == *name).count(),
            rules: rules.map(|&(rule, _)| rule.to_owned()).collect(),
            tolerated_failures: describe_tolerance(placement.get_fault_tolerance()),
            loss: losses.get(name).copied().unwrap_or_default(),
        };
        if !zone.rules.is_empty() {
            let (site, own) = (&mut status.tolerated_failures, zone.tolerated_failures);
            site.power_domains = site.power_domains.min(own.power_domains);
            site.racks = site.racks.min(own.racks);
            weak_zones.extend((own.power_domains == 0).then(|| name.clone()));
        }
        status.zones.push(zone);
    }
    let unused_rules = selections.iter().filter(|(_, zones)| zones.is_empty());
    let findings = [
        (
            "weak_zones",
            "Zones that have placement rules, and cannot survive the loss of one of their power domains",
            weak_zones,
            "Give each zone a node per replica, in at least 3 power domains.",
        ),
        (
            "unmatched_placement_rules",
            "Placement rules that name no member's zone or name, and so refuse new cells",
            unused_rules.map(|&(rule, _)| rule.to_owned()).collect(),
            "Set --zone on the nodes, or correct the rules with `cellswarm placement`.",
        ),
    ];
    let findings = findings.into_iter().filter(|(_, _, names, _)| !names.is_empty());
    Vec::from_iter(findings.map(|(code, problem, names, remedy)| Finding {
        severity: Severity::Warning,
        code: code.into(),
        message: format!("{problem}: {}", names.join(", ")),
        remedy: remedy.into(),
    }))
}
