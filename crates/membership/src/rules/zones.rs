//! Selects the target of a cell that has a [`Scope`].
//!
//! # Invariant
//!
//! Failures never move a target out of its zone: evicted members complete it, and a cell waits for
//! them. Only a zone with fewer members than replicas has followers elsewhere. A scope that names no
//! member gives the site-wide target, so that every existing cell is still repaired.

use std::collections::BTreeMap;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellId, CellName, ReplicaId, ReplicaSet};

use super::{PlacementRules, Scope};
use crate::{Liveness, Member, Mode, Placement, PlacementMember, normalize_label};

/// In the order in which members complete a zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Availability {
    InPlacement,
    /// Alive, but so degraded that other members replace it.
    Replaced,
    Evicted,
    /// Decommissioning or removed.
    Leaving,
}

impl Availability {
    pub(crate) fn from_member(member: &Member) -> Self {
        match member.mode {
            Mode::Decommissioning | Mode::Removed => Self::Leaving,
            _ if member.is_in_placement() => Self::InPlacement,
            _ if member.liveness == Liveness::Evicted => Self::Evicted,
            _ => Self::Replaced,
        }
    }
}

/// The fields of a member that the rules depend on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ZoneMember {
    pub member: PlacementMember,
    /// In lower case.
    pub zone: Option<String>,
    pub availability: Availability,
}

impl From<&Member> for ZoneMember {
    fn from(member: &Member) -> Self {
        Self {
            member: member.profile.to_placement_member(),
            zone: member.profile.zone.as_deref().map(normalize_label),
            availability: Availability::from_member(member),
        }
    }
}

/// Returns the zone that `rules` give `cell`, or `None` if they name none that has `members`.
pub fn find_cell_zone(
    rules: &PlacementRules,
    members: &[Member],
    cell: &CellName,
) -> Option<String> {
    let zone = normalize_label(&match rules.select_scope(cell)? {
        Scope::Zone(label) => label,
        Scope::Node(name) => {
            members.iter().find(|member| member.profile.name == name)?.profile.zone.as_ref()?.into()
        }
    });
    let mut members = members.iter().filter(|member| member.profile.zone.as_ref() == Some(&zone));
    members.any(|member| Availability::from_member(member) != Availability::Leaving).then_some(zone)
}

/// The placement function of each zone. Build it once and query it for many cells.
#[derive(Clone, Debug, Default)]
pub struct RulePlacement {
    /// Sorted by label. A zone whose members are all leaving is absent.
    zones: Vec<(String, Placement)>,
    /// By name: each member's replica ID, and the index of its zone.
    nodes: BTreeMap<String, (ReplicaId, Option<usize>)>,
    replica_count: usize,
}

/// A scope whose zone or node exists.
struct ResolvedScope<'a> {
    zone: Option<&'a (String, Placement)>,
    host: Option<ReplicaId>,
}

impl RulePlacement {
    pub fn new(members: &[ZoneMember], replica_count: usize) -> Self {
        let mut members_by_zone = BTreeMap::<_, Vec<_>>::new();
        let max_availability = match is_mutation_active("eviction_leaves_zone") {
            true => Availability::InPlacement,
            false => Availability::Evicted,
        };
        for member in members.iter().filter(|member| member.availability <= max_availability) {
            if let Some(zone) = &member.zone {
                members_by_zone.entry(zone).or_default().push(member);
            }
        }
        let zones = members_by_zone.into_iter().map(|(zone, mut members)| {
            members.sort_by_key(|member| (member.availability, &member.member.name));
            let count =
                members.partition_point(|member| member.availability == Availability::InPlacement);
            let members = members.iter().take(count.max(replica_count));
            let members = Vec::from_iter(members.map(|member| member.member.clone()));
            (zone.clone(), Placement::new(&members, replica_count))
        });
        let mut placement = Self { zones: zones.collect(), nodes: BTreeMap::new(), replica_count };
        for ZoneMember { member, zone, .. } in members {
            let zone_index = zone.as_ref().and_then(|zone| placement.find_zone_index(zone));
            placement.nodes.insert(member.name.clone(), (member.replica, zone_index));
        }
        placement
    }

    fn find_zone_index(&self, label: &str) -> Option<usize> {
        let search =
            |label: &str| self.zones.binary_search_by(|(other, _)| other.as_str().cmp(label)).ok();
        search(label).or_else(|| search(&label.to_lowercase()))
    }

    /// Returns each zone's label and placement, in order of label.
    pub fn list_zones(&self) -> &[(String, Placement)] {
        &self.zones
    }

    fn resolve_scope(&self, scope: &Scope<impl AsRef<str>>) -> Option<ResolvedScope<'_>> {
        let (host, zone_index) = match scope {
            Scope::Zone(label) => (None, Some(self.find_zone_index(label.as_ref())?)),
            Scope::Node(name) => {
                self.nodes.get(name.as_ref()).map(|&(host, index)| (Some(host), index))?
            }
        };
        Some(ResolvedScope { zone: zone_index.map(|index| &self.zones[index]), host })
    }

    pub(crate) fn has_scope(&self, scope: &Scope<impl AsRef<str>>) -> bool {
        self.resolve_scope(scope).is_some()
    }

    /// Returns the label and placement of the zone that holds the cells of `scope`.
    pub(crate) fn find_zone(&self, scope: &Scope<impl AsRef<str>>) -> Option<&(String, Placement)> {
        self.resolve_scope(scope)?.zone
    }

    /// Returns the target of `cell`. `site` is the placement of all members.
    pub fn select_replicas(
        &self,
        site: &Placement,
        rules: &PlacementRules,
        cell: &CellName,
    ) -> ReplicaSet {
        match rules.select_scope(cell) {
            Some(scope) => self.select_in_scope(site, &scope, cell.id()),
            None if cell.is_directory() => site.select_directory_replicas(cell.id()),
            None => site.select_replicas(cell.id()),
        }
    }

    pub(crate) fn select_in_scope(
        &self,
        site: &Placement,
        scope: &Scope<impl AsRef<str>>,
        cell: CellId,
    ) -> ReplicaSet {
        let Some(ResolvedScope { zone, host }) = self.resolve_scope(scope) else {
            return site.select_replicas(cell);
        };
        let placement = zone.map_or(site, |(_, placement)| placement);
        let mut target = host
            .and_then(|host| placement.select_replicas_with_host(cell, host))
            .unwrap_or_else(|| placement.select_replicas(cell));
        site.extend_target(cell, &mut target, self.replica_count);
        target
    }
}
