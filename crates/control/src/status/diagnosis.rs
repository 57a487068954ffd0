//! The checks behind `cellswarm doctor`: each names a problem in a status, and its remedy.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use cellswarm_api::Severity::{Error, Warning};
use cellswarm_api::{Finding, NodeHealth, NodeStatus, Severity, SwarmStatus};
use cellswarm_types::DegradationCause;

/// Above the slowest fsync of a working SD card.
const MAX_COMMIT_MS: f64 = 60.0;
const MAX_CAPACITY_PERCENT: u64 = 80;
const MAX_CLOCK_SKEW_MS: u64 = 5000;
const MAX_LISTED_NODES: usize = 8;

struct Diagnosis<'a> {
    status: &'a SwarmStatus,
    findings: Vec<Finding>,
}

pub(super) fn diagnose_swarm(status: &SwarmStatus) -> Vec<Finding> {
    let mut diagnosis = Diagnosis { status, findings: Vec::new() };
    diagnosis.check_cells();
    diagnosis.check_timers();
    diagnosis.check_sends();
    diagnosis.check_nodes();
    diagnosis.check_degradations();
    diagnosis.check_topology();
    diagnosis.check_labels();
    diagnosis.check_clocks();
    diagnosis.check_versions();
    diagnosis.check_network();
    diagnosis.findings.sort_by_key(|finding| finding.severity);
    diagnosis.findings
}

fn match_health(predicate: impl Fn(&NodeHealth) -> bool) -> impl Fn(&NodeStatus) -> bool {
    move |node| node.health.as_ref().is_some_and(&predicate)
}

/// Returns the labels that have the same words and numbers as one with more nodes.
fn find_spelling_variants(node_counts: BTreeMap<&str, usize>) -> Vec<&str> {
    let mut labels = Vec::from_iter(node_counts.keys().copied());
    labels.sort_by_key(|label| Reverse(node_counts[label]));
    let mut seen_words = BTreeSet::new();
    labels.retain(|label| !seen_words.insert(split_words(label)));
    labels
}

fn split_words(label: &str) -> Vec<String> {
    let characters = Vec::from_iter(label.to_lowercase().chars());
    let classify = |character: &char| (character.is_alphabetic(), character.is_numeric());
    let runs = characters.chunk_by(|left, right| classify(left) == classify(right));
    runs.filter(|run| run[0].is_alphanumeric()).map(String::from_iter).collect()
}

impl<'a> Diagnosis<'a> {
    fn check_cells(&mut self) {
        let cells = &self.status.cells;
        if cells.unavailable > 0 {
            self.add_finding(
                Error,
                "unavailable_cells",
                format!("{} cells have no live majority", cells.unavailable),
                "Restart or reconnect the nodes that are down. If their disks are lost, run `cellswarm recover`.",
            );
        }
        if cells.at_risk > 0 {
            self.add_finding(
                Warning,
                "cells_at_risk",
                format!(
                    "{} cells become unavailable if one more of their replicas fails",
                    cells.at_risk
                ),
                "Stop no further node until the others are back or repair has finished.",
            );
        }
    }

    fn check_timers(&mut self) {
        let SwarmStatus { failing_timer_count, parked_timer_count, .. } = *self.status;
        if failing_timer_count > 0 {
            self.add_finding(
                Error,
                "failing_timers",
                format!("Timers that have failed and are being retried: {failing_timer_count}"),
                "Run `cellswarm errors`. Deploying a fix, or a rollback, retries them at once.",
            );
        }
        if parked_timer_count > 0 {
            self.add_finding(
                Error,
                "parked_timers",
                format!("Timers that have failed and are parked: {parked_timer_count}"),
                "Run `cellswarm errors`, then `cellswarm timer retry` or `timer cancel` for each.",
            );
        }
    }

    fn check_sends(&mut self) {
        if !self.status.deadlocked_cells.is_empty() {
            self.add_finding(
                Error,
                "deadlocked_sends",
                "Cells in a cycle have full outboxes, and fail sends to end their deadlock".into(),
                "See `deadlocked_cells` in `cellswarm status --json`. Deploy code that sends no more than it receives.",
            );
        }
    }

    fn check_nodes(&mut self) {
        self.add_node_finding(
            (Warning, "unreachable_nodes"),
            |node| node.health.is_none() && node.member.degradation.is_none(),
            "Down or not answering",
            "Check their power and network. Their replicas move by themselves after the grace period.",
        );
        self.add_node_finding(
(Warning, "unfinished_maintenance"),
|node| matches!(node.member.status.as_str(), "draining" | "decommissioning"),
"Draining or decommissioning",
"Finish with `cellswarm decommission`, or return them to service with `cellswarm drain --undo`.",
);
        self.add_node_finding(
            (Error, "disk_fault"),
            match_health(|health| health.disk_fault.is_some()),
            "Not voting because the disk is stalled, full or failed",
            "Free space on the card or replace it. A node with an empty card refills itself.",
        );
        self.add_node_finding(
            (Warning, "slow_disk"),
            |node| {
                node.member.degradation.is_none()
                    && match_health(|health| health.commit_ms > MAX_COMMIT_MS)(node)
            },
            &format!("Commits take more than {MAX_COMMIT_MS} ms on average"),
            "Stop other programs that write to the card, or replace it with a high-endurance one.",
        );
        self.add_node_finding(
            (Warning, "replica_capacity"),
            match_health(|health| health.replica_capacity_percent >= MAX_CAPACITY_PERCENT),
            &format!("Holding at least {MAX_CAPACITY_PERCENT}% of the replicas that fit in memory"),
            "Add nodes, or raise --memory-mib. A full node refuses new cells.",
        );
        self.add_node_finding(
            (Warning, "memory_pressure"),
            match_health(|health| health.is_under_memory_pressure),
            "Near the memory budget, and accepting fewer requests at a time",
            "Spread the clients over more nodes, or reduce their concurrency and payloads.",
        );
        self.add_node_finding(
            (Warning, "overloaded_nodes"),
            match_health(|health| health.is_overloaded),
            "Refusing requests",
            "Reduce the traffic of the hottest cells in `cellswarm status`, or add nodes.",
        );
    }

    fn check_degradations(&mut self) {
        for cause in DegradationCause::ALL {
            let (problem, remedy) = match cause {
                DegradationCause::Pauses => (
                    "repeated pauses of the process",
                    "Look for swapping, a failing power supply, or another program with a higher priority.",
                ),
                DegradationCause::SlowCpu => (
                    "a slow CPU",
                    "Stop other programs on these boards, and check their CPU limits.",
                ),
                DegradationCause::SlowLink => (
                    "a slow or late link",
                    "Check the cable, the negotiated speed, and other traffic of these boards.",
                ),
                DegradationCause::PacketLoss => {
                    ("packet loss", "Check the cable, the switch port and the MTU of these boards.")
                }
                DegradationCause::SlowDisk => (
                    "a slow or stalling disk",
                    "Stop other programs that write to the card, or replace it.",
                ),
            };
            self.add_node_finding(
                (Warning, "degraded_nodes"),
                |node| node.member.degradation.as_deref() == Some(cause.get_name()),
                &format!("Degraded by {problem}, and hosting no cells"),
                &format!("{remedy} Their cells return by themselves."),
            );
        }
    }

    fn check_topology(&mut self) {
        let SwarmStatus { replica_count, tolerated_failures, .. } = *self.status;
        for (code, domain, flag, tolerated_count) in [
            ("power_topology", "power domain", "--power", tolerated_failures.power_domains),
            ("rack_topology", "rack", "--rack", tolerated_failures.racks),
        ] {
            if tolerated_count == 0 {
                self.add_finding(
                    Warning,
                    code,
                    format!("The loss of one {domain} can make cells unavailable"),
                    &format!("Spread the nodes over at least 3 {domain}s, ideally one per replica, and label each with {flag}."),
                );
            }
        }
        let domain_sizes = self.count_nodes_by(|node| &node.member.power);
        if let (Some(smallest), Some(largest)) =
            (domain_sizes.values().min(), domain_sizes.values().max())
            && *largest > 3 * smallest
        {
            self.add_finding(
                Warning,
                "uneven_domains",
                format!("Power domains have {smallest} to {largest} nodes, so those in small ones store more replicas"),
                "Move nodes from the largest power domains to the smallest.",
            );
        }
        if self.status.nodes.iter().filter(|node| node.member.status != "evicted").count()
            <= replica_count
        {
            self.add_finding(
                Warning,
                "no_spare_node",
                format!("With {replica_count} replicas of each cell, no node is left to replace a failed one"),
                "Add a node.",
            );
        }
    }

    fn check_labels(&mut self) {
        self.add_node_finding(
            (Warning, "missing_labels"),
            |node| node.member.power.is_empty() || node.member.rack.is_empty(),
            "No power or rack label",
            "Set --power and --rack, and restart these nodes. Replicas then move by themselves.",
        );
        let power_variants = find_spelling_variants(self.count_nodes_by(|node| &node.member.power));
        let rack_variants = find_spelling_variants(self.count_nodes_by(|node| &node.member.rack));
        self.add_node_finding(
            (Warning, "similar_labels"),
            |node| {
                power_variants.contains(&node.member.power.as_str())
                    || rack_variants.contains(&node.member.rack.as_str())
            },
            "A label differs from another only in punctuation",
            "Each spelling counts as its own failure domain. Use one, and restart these nodes.",
        );
    }

    fn check_clocks(&mut self) {
        let time = &self.status.time;
        let is_missing =
            |name: &&String| self.status.nodes.iter().all(|node| node.member.name != **name);
        let missing_sources = Vec::from_iter(time.time_sources.iter().filter(is_missing).cloned());
        if !missing_sources.is_empty() {
            self.add_finding(
                Warning,
                "missing_time_sources",
                format!("Time sources that are not members: {}", missing_sources.join(", ")),
                "Start these nodes, or choose others with `cellswarm time sources`.",
            );
        }
        if !time.is_verified {
            return self.add_finding(
                Warning,
                "unverified_time",
                format!("Calendar time is {}, but nothing has verified it", time.local_time),
                "Run `cellswarm time set` on a computer whose clock is right. Until then, calendar timers may run at the wrong time.",
            );
        }
        self.add_node_finding(
            (Warning, "clock_skew"),
            match_health(|health| health.clock_offset_ms.unsigned_abs() > MAX_CLOCK_SKEW_MS),
            &format!("Wall clock more than {MAX_CLOCK_SKEW_MS} ms from calendar time"),
            "If `cellswarm time` is wrong, run `cellswarm time set`. Otherwise give these nodes NTP or an RTC, so that they can measure an outage.",
        );
    }

    fn check_versions(&mut self) {
        let versions = self.count_nodes_by(|node| &node.software_version);
        let Some((common_version, _)) = versions.into_iter().max_by_key(|&(_, count)| count) else {
            return;
        };
        self.add_node_finding(
            (Warning, "version_skew"),
            |node| node.software_version != common_version,
            &format!("Not running version {common_version}, as most nodes do"),
            "Install one release everywhere, restart the nodes with `cellswarm reboot`, and see `cellswarm upgrade status`.",
        );
    }

    fn check_network(&mut self) {
        let addresses = &self.status.floating_addresses;
        let unheld: Vec<_> = addresses.iter().filter(|address| address.nodes.is_empty()).collect();
        if let Some(example) = unheld.first() {
            self.add_finding(
                Error,
                "unheld_addresses",
                format!("No node holds {} of the floating addresses, such as {}", unheld.len(), example.address),
                "If this lasts for more than a few seconds, check that a live node is in their subnet.",
            );
        }
        self.add_node_finding(
            (Warning, "floating_address_fault"),
            match_health(|health| {
                !addresses.is_empty() && health.network.floating_address_fault.is_some()
            }),
            "Unable to hold floating addresses",
            "Listen on 0.0.0.0 with CAP_NET_ADMIN and CAP_NET_RAW, as the packaged service does.",
        );
        self.add_node_finding(
            (Warning, "mqtt_disabled"),
            match_health(|health| health.network.is_mqtt_disabled),
            "Serving no MQTT and no floating address, because port 1883 was in use",
            "Stop the program that uses the port, or set --mqtt. Then restart these nodes.",
        );
        self.add_node_finding(
            (Warning, "direct_devices"),
            match_health(|health| health.network.direct_device_count > 0),
            "MQTT devices use the node's own address, and get no command if it fails",
            "Run `cellswarm address add FIRST-LAST`, and give each device one of those addresses.",
        );
        let swarm_address_count = (self.status.nodes.len() + addresses.len()) as u32;
        self.add_node_finding(
            (Warning, "neighbor_table"),
            match_health(|NodeHealth { network, .. }| {
                // The margin is for the devices that arrive from a failed node.
                let required_size = 2 * network.neighbor_count.max(swarm_address_count);
                network.neighbor_table_limit.is_some_and(|limit| limit < required_size)
            }),
            "The site needs over half of the kernel's neighbor table, which drops packets when full",
            "Install the package's 60-cellswarm.conf in /etc/sysctl.d, and run `sysctl --system`.",
        );
    }

    fn count_nodes_by(&self, get_key: fn(&NodeStatus) -> &str) -> BTreeMap<&'a str, usize> {
        let mut counts = BTreeMap::new();
        for key in self.status.nodes.iter().map(get_key).filter(|key| !key.is_empty()) {
            *counts.entry(key).or_default() += 1;
        }
        counts
    }

    /// Adds a finding that lists the nodes for which `has_problem` holds, if there are any.
    fn add_node_finding(
        &mut self,
        (severity, code): (Severity, &str),
        has_problem: impl Fn(&NodeStatus) -> bool,
        problem: &str,
        remedy: &str,
    ) {
        let nodes = self.status.nodes.iter().filter(|node| has_problem(node));
        let names: Vec<&str> = nodes.map(|node| node.member.name.as_str()).collect();
        let list = match names.len() {
            0 => return,
            1..=MAX_LISTED_NODES => names.join(", "),
            count => format!(
                "{} and {} more",
                names[..MAX_LISTED_NODES].join(", "),
                count - MAX_LISTED_NODES
            ),
        };
        self.add_finding(severity, code, format!("{problem}: {list}"), remedy);
    }

    fn add_finding(&mut self, severity: Severity, code: &str, message: String, remedy: &str) {
        self.findings.push(Finding { severity, code: code.into(), message, remedy: remedy.into() });
    }
}

#[cfg(test)]
mod tests {
    use cellswarm_api::{MemberInfo, ToleratedFailures};

    use super::*;

    fn diagnose_changed_swarm(change: fn(&mut SwarmStatus)) -> Vec<String> {
        let nodes = (0..12).map(|index| {
            let label = (index % 6).to_string();
            let member = MemberInfo {
                name: index.to_string(),
                power: label.clone(),
                rack: label,
                ..MemberInfo::default()
            };
            NodeStatus { member, software_version: "1".into(), health: Some(NodeHealth::default()) }
        });
        let tolerated_failures = ToleratedFailures { nodes: 2, power_domains: 2, racks: 2 };
        let mut status = SwarmStatus {
            replica_count: 5,
            nodes: nodes.collect(),
            tolerated_failures,
            ..SwarmStatus::default()
        };
        status.time.is_verified = true;
        change(&mut status);
        diagnose_swarm(&status).into_iter().map(|finding| finding.code).collect()
    }

    fn add_floating_address(status: &mut SwarmStatus, nodes: Vec<String>) {
        let address = [192, 0, 2, 1].into();
        status.floating_addresses.push(cellswarm_api::FloatingAddress {
            address,
            zone: None,
            nodes,
            connection_count: 0,
        });
    }

    fn get_health(status: &mut SwarmStatus) -> &mut NodeHealth {
        status.nodes[0].health.as_mut().unwrap()
    }

    #[test]
    fn healthy_swarm_has_no_finding() {
        assert!(diagnose_changed_swarm(|_| {}).is_empty());
    }

    #[test]
    fn each_problem_has_its_own_finding() {
        let assert_finding =
            |code: &str, change| assert_eq!(diagnose_changed_swarm(change), [code]);
        assert_finding("unavailable_cells", |status| status.cells.unavailable = 1);
        assert_finding("cells_at_risk", |status| status.cells.at_risk = 1);
        assert_finding("unreachable_nodes", |status| status.nodes[0].health = None);
        assert_finding("disk_fault", |status| get_health(status).disk_fault = Some("full".into()));
        assert_finding("slow_disk", |status| get_health(status).commit_ms = 80.0);
        assert_finding("degraded_nodes", |status| {
            status.nodes[0].member.degradation = Some("packet_loss".into());
            status.nodes[0].health = None;
        });
        assert_finding("replica_capacity", |status| {
            get_health(status).replica_capacity_percent = 80
        });
        assert_finding("memory_pressure", |status| {
            get_health(status).is_under_memory_pressure = true
        });
        assert_finding("overloaded_nodes", |status| get_health(status).is_overloaded = true);
        assert_finding("unverified_time", |status| status.time.is_verified = false);
        assert_finding("clock_skew", |status| get_health(status).clock_offset_ms = -6000);
        assert_finding("version_skew", |status| status.nodes[0].software_version = "2".into());
        assert_finding("power_topology", |status| status.tolerated_failures.power_domains = 0);
        assert_finding("rack_topology", |status| status.tolerated_failures.racks = 0);
        assert_finding("missing_labels", |status| status.nodes[0].member.rack.clear());
        assert_finding("unfinished_maintenance", |status| {
            status.nodes[0].member.status = "draining".into()
        });
        assert_finding("similar_labels", |status| {
            status.nodes[0].member.rack = "rack-1".into();
            status.nodes[6].member.rack = "Rack1".into();
        });
        assert_finding("direct_devices", |status| {
            get_health(status).network.direct_device_count = 1
        });
        assert_finding("neighbor_table", |status| {
            let network = &mut get_health(status).network;
            (network.neighbor_count, network.neighbor_table_limit) = (513, Some(1024));
        });
        assert_finding("unheld_addresses", |status| add_floating_address(status, Vec::new()));
        assert_finding("floating_address_fault", |status| {
            add_floating_address(status, vec!["1".into()]);
            get_health(status).network.floating_address_fault = Some("no capability".into());
        });
        assert_finding("no_spare_node", |status| status.nodes.truncate(5));
        assert_finding("uneven_domains", |status| {
            status.nodes[..4].iter_mut().for_each(|node| node.member.power = "0".into())
        });
    }
}
