//! The patterns of placement rules, and the targets that the rules give.

use cellswarm_membership::{
    Availability, Placement, PlacementRule, PlacementRules, RulePlacement, Scope, ZONE_CELL_KIND,
    ZoneMember,
};
use cellswarm_types::{CellName, Config, ReplicaId, codec};
use proptest::prelude::*;

use crate::placement::{count_max_per_domain, create_members};

fn create_rules(pattern: &str, scope: Scope<&str>) -> PlacementRules {
    PlacementRules::new(1, vec![PlacementRule::new("rule", pattern, scope).unwrap()])
}

fn find_zone(pattern: &str, zone: &str, cell: &str) -> Option<String> {
    let (rules, cell) = (create_rules(pattern, Scope::Zone(zone)), cell.parse().unwrap());
    rules.find_scope(&cell).map(|(_, scope)| scope.get_text().to_string())
}

#[test]
fn capture_ends_at_the_next_literal_character() {
    for (pattern, zone, cell, expected) in [
        ("bed/{room}_*", "{room}", "bed/zone-1_a_b", Some("zone-1")),
        ("bed/{room}_*", "{room}", "bed/zone-1_", Some("zone-1")),
        ("bed/{room}_*", "{room}", "bed/zone-1", None),
        ("bed/{room}_*", "{room}", "bed/_a_b", None),
        ("bed/{room}_*", "{room}", "beds/a_b", None),
        ("bed/{room}_x", "{room}", "bed/a_b_x", None),
        ("*/*.{room}", "room-{room}", "pump/a.b.c", Some("room-b.c")),
        ("{type}/{room}é*", "{room}-{type}", "pump/küche_é1", Some("küche_-pump")),
        ("bed/*", "fixed", "bed/a", Some("fixed")),
    ] {
        assert_eq!(find_zone(pattern, zone, cell).as_deref(), expected, "{pattern} {cell}");
    }
    assert!(
        create_rules("*/*", Scope::Zone("a")).find_scope(&CellName::new_directory(0)).is_none()
    );
}

#[test]
fn refuses_malformed_rules() {
    let long_pattern = format!("bed/{}", "a*".repeat(200));
    for pattern in [
        "",
        "bed",
        "bed/a/b",
        "$catalog/*",
        "bed/{a",
        "bed/a}",
        "bed/{}",
        "bed/{a}{b}",
        "bed/{a}*",
        "bed/*{a}",
        "bed/{a}_{a}",
        &long_pattern,
    ] {
        assert!(PlacementRule::new("rule", pattern, Scope::Zone("a")).is_err(), "{pattern}");
    }
    for zone in ["", "*", "{other}", "{room"] {
        assert!(PlacementRule::new("rule", "bed/{room}_*", Scope::Zone(zone)).is_err(), "{zone}");
    }
}

/// Every text over the patterns' alphabet and one other character, up to the length of a common name.
fn list_names() -> Vec<CellName> {
    let mut names = vec![String::new()];
    for index in 0..(3_usize.pow(6) - 1) / 2 {
        names.extend(['a', '_', 'x'].map(|character| format!("{}{character}", names[index])));
    }
    names.iter().filter_map(|name| CellName::new("t", name).ok()).collect()
}

proptest! {
    #[test]
    fn two_rules_overlap_exactly_if_a_name_matches_both(left in "[a_*c]{1,4}", right in "[a_*c]{1,4}") {
        let parse_rule = |text: &str| {
            let pattern = format!("t/{}", text.replacen('c', "{C}", 1).replace('c', "a"));
            PlacementRule::new("rule", &pattern, Scope::Zone("a")).ok()
        };
        let Some((left, right)) = parse_rule(&left).zip(parse_rule(&right)) else { return Ok(()) };
        let sets = [&left, &right].map(|rule| PlacementRules::new(1, vec![rule.clone()]));
        let matches_both = |name: &CellName| sets.iter().all(|rules| rules.find_scope(name).is_some());
        match left.find_common_cell(&right) {
            Some(name) => prop_assert!(matches_both(&name.parse().unwrap()), "{name}"),
            None => prop_assert_eq!(list_names().into_iter().find(matches_both), None),
        }
    }
}

struct Site {
    members: Vec<ZoneMember>,
}

impl Site {
    /// Zones of the given sizes, whose members take turns at six strips and racks.
    fn new(zone_sizes: &[usize]) -> Self {
        let zones = zone_sizes
            .iter()
            .enumerate()
            .flat_map(|(index, &size)| vec![format!("zone-{index}"); size]);
        let members = create_members(zone_sizes.iter().sum(), |index| (index % 6, index % 6));
        let members = std::iter::zip(members, zones).map(|(member, zone)| ZoneMember {
            member,
            zone: Some(zone),
            availability: Availability::InPlacement,
        });
        Self { members: members.collect() }
    }

    /// Returns the member indices of the targets of 200 cells, whose names start with `prefix`.
    fn list_targets(&self, rules: &PlacementRules, prefix: &str) -> Vec<Vec<u64>> {
        let placed =
            self.members.iter().filter(|member| member.availability == Availability::InPlacement);
        let placed = Vec::from_iter(placed.map(|member| member.member.clone()));
        let (site, zones) = (Placement::new(&placed, 5), RulePlacement::new(&self.members, 5));
        let all_members = Vec::from_iter(self.members.iter().map(|member| member.member.clone()));
        Vec::from_iter((0..200).map(|index| {
            let cell = match prefix.strip_prefix('$') {
                Some(zone) => CellName::new_system(ZONE_CELL_KIND, &format!("{zone}/{index}")),
                None => format!("bed/{prefix}_{index}").parse().unwrap(),
            };
            let target = zones.select_replicas(&site, rules, &cell);
            assert!(
                target.len() == 5 && count_max_per_domain(&all_members, &target)[0] <= 2,
                "{target:?}"
            );
            target.iter().map(|replica| replica.0).collect()
        }))
    }
}

#[test]
fn zone_rule_uses_every_member_of_the_zone_and_completes_a_small_one() {
    let (site, rules) =
        (Site::new(&[18, 6, 3]), create_rules("bed/{room}_*", Scope::Zone("{room}")));
    for (prefix, members) in [("zone-0", 0..18), ("ZONE-1", 18..24), ("$zone-1", 18..24)] {
        let targets = site.list_targets(&rules, prefix);
        assert!(targets.iter().flatten().all(|member| members.contains(member)));
        assert!(members.into_iter().all(|member| targets.iter().any(|target| target[0] == member)));
    }
    for target in site.list_targets(&rules, "zone-2") {
        assert!(target[..3].iter().all(|&member| member >= 24), "{target:?}");
    }
    assert_eq!(
        site.list_targets(&rules, "cellar"),
        site.list_targets(&PlacementRules::default(), "cellar")
    );
}

#[test]
fn only_a_leaving_member_is_replaced_from_another_zone() {
    let (mut site, rules) =
        (Site::new(&[5, 12]), create_rules("bed/{room}_*", Scope::Zone("{room}")));
    let targets = site.list_targets(&rules, "zone-0");
    for availability in [Availability::Evicted, Availability::Replaced] {
        site.members[..5].iter_mut().for_each(|member| member.availability = availability);
        assert_eq!(site.list_targets(&rules, "zone-0"), targets);
    }
    site.members[0].availability = Availability::Leaving;
    assert!(
        site.list_targets(&rules, "zone-0")
            .iter()
            .all(|target| !target.contains(&0) && target[4] >= 5)
    );
}

#[test]
fn node_rule_selects_the_host_and_few_followers_in_its_zone() {
    let (site, rules) =
        (Site::new(&[30, 6]), create_rules("bed/{board}_*", Scope::Node("{board}")));
    for host in 0..36 {
        let targets = site.list_targets(&rules, &format!("node-{host}"));
        assert!(targets.iter().all(|target| target[0] == host));
        let members = std::collections::BTreeSet::from_iter(targets.into_iter().flatten());
        assert!(
            members.len() <= 7 && members.iter().all(|&member| (member < 30) == (host < 30)),
            "{members:?}"
        );
    }
}

#[test]
fn config_without_a_revision_keeps_its_stored_encoding() {
    let config = Config::new(7, [ReplicaId(1), ReplicaId(2)].into_iter().collect());
    assert_eq!(codec::encode(&config), codec::encode(&(config.epoch, &config.members)));
    let configs = (Config { rule_revision: 300, ..config.clone() }, Config::default(), config);
    assert_eq!(codec::decode(&codec::encode(&configs)), Ok(configs));
}
