//! Runs the elections of many nodes against each other in simulated time, without gossip.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use cellswarm_floating::timing::{HANDOVER_TIMEOUT, HOLD_DOWN_DURATION, PROBE_TIMEOUT};
use cellswarm_floating::{Candidate, ConnectionRegistry, Election, Pool, QuorumCheck, Subnet};
use cellswarm_types::ReplicaId;

const STEP: Duration = Duration::from_millis(50);
const STRIP_COUNT: usize = 6;
const NODE_COUNT: usize = 60;
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 200);
const SUBNET: Subnet = Subnet {
    interface_address: Ipv4Addr::new(198, 18, 0, 1),
    netmask: Ipv4Addr::new(255, 255, 255, 0),
};

struct Node {
    election: Election,
    connections: ConnectionRegistry,
    /// Nodes reach each other if their sides are equal. `None` is a node without power.
    side: Option<usize>,
    /// The due time of each timeout, with its peer, or `None` for a quorum check.
    timeouts: Vec<(Instant, Option<ReplicaId>)>,
    cut_off_count: usize,
    probe_count: usize,
}

impl Node {
    fn new(now: Instant, index: usize, pool: &Pool, candidates: &[Candidate]) -> Self {
        let (name, connections) = (candidates[index].name.clone(), ConnectionRegistry::default());
        let mut election = Election::new(now, name, connections.clone(), index as u64);
        election.set_configuration(now, pool.clone(), candidates.into());
        election.set_subnets(vec![SUBNET]);
        Self {
            election,
            connections,
            side: Some(0),
            timeouts: Vec::new(),
            cut_off_count: 0,
            probe_count: 0,
        }
    }
}

struct Site {
    now: Instant,
    nodes: Vec<Node>,
    candidates: Vec<Candidate>,
    pool: Pool,
    tickled_ports: Vec<u16>,
}

impl Site {
    fn start() -> Self {
        Self::start_with_zones(|_| None)
    }

    /// `get_zone` takes the index of a node or of an address. Every second address has no zone.
    fn start_with_zones(get_zone: fn(usize) -> Option<String>) -> Self {
        let now = Instant::now();
        let create_address = |index: u8| {
            let zone = get_zone(index.into()).filter(|_| index.is_multiple_of(2));
            (Ipv4Addr::new(198, 18, 0, 200 + index), zone)
        };
        let pool: Pool = (0..40).map(create_address).collect();
        let create_candidate = |index: usize| Candidate {
            replica: ReplicaId(index as u64),
            name: format!("node-{index}"),
            power: Some((index % STRIP_COUNT).to_string()),
            rack: None,
            zone: get_zone(index),
            is_alive: true,
            is_degraded: false,
        };
        let candidates: Vec<_> = (0..NODE_COUNT).map(create_candidate).collect();
        let nodes =
            (0..NODE_COUNT).map(|index| Node::new(now, index, &pool, &candidates)).collect();
        let mut site = Self { now, nodes, candidates, pool, tickled_ports: Vec::new() };
        site.run_for(HOLD_DOWN_DURATION + Duration::from_secs(1));
        site
    }

    fn restart_node(&mut self, index: usize) {
        self.nodes[index] = Node::new(self.now, index, &self.pool, &self.candidates);
    }

    fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.now += STEP;
            (0..NODE_COUNT).for_each(|index| self.advance_node(index));
        }
    }

    fn advance_node(&mut self, index: usize) {
        let (now, node) = (self.now, &mut self.nodes[index]);
        let side @ Some(_) = node.side else { return };
        for (_, peer) in node.timeouts.extract_if(.., |&mut (time, _)| time <= now) {
            match peer {
                Some(peer) => node.election.handle_probe_result(now, peer, None),
                None => node.election.handle_quorum_result(now, false),
            }
        }
        let output = node.election.advance(now);
        node.cut_off_count += usize::from(output.is_cut_off);
        self.tickled_ports
            .extend(output.changes.tickled.iter().map(|connection| connection.client.port()));
        node.probe_count += output.probes.len();
        for (peer, probe) in output.probes {
            let callee = &mut self.nodes[peer.0 as usize];
            if callee.side == side {
                let reply = callee.election.handle_probe(now, probe);
                self.nodes[index].election.handle_probe_result(now, peer, Some(reply));
            } else {
                self.nodes[index].timeouts.push((now + PROBE_TIMEOUT, Some(peer)));
            }
        }
        if !output.quorum_checks.is_empty() {
            let is_successful = |check: &QuorumCheck| {
                let replies =
                    check.peers.iter().filter(|peer| self.nodes[peer.0 as usize].side == side);
                replies.count() >= check.required_count
            };
            if output.quorum_checks.iter().any(is_successful) {
                self.nodes[index].election.handle_quorum_result(now, true);
            } else {
                self.nodes[index].timeouts.push((now + PROBE_TIMEOUT, None));
            }
        }
    }

    /// Returns the holder of each address, and panics unless exactly one running node holds it.
    #[track_caller]
    fn expect_single_holders(&self) -> Vec<usize> {
        let mut holders = Vec::new();
        for address in self.pool.keys() {
            let is_holder = |node: &Node| {
                node.side.is_some() && node.election.list_held_addresses().contains(address)
            };
            let indexes: Vec<_> =
                (0..NODE_COUNT).filter(|&index| is_holder(&self.nodes[index])).collect();
            assert_eq!(indexes.len(), 1, "{address} is held by {indexes:?}");
            holders.push(indexes[0]);
        }
        holders
    }

    fn count_probes(&self) -> usize {
        self.nodes.iter().map(|node| node.probe_count).sum()
    }

    fn set_degraded(&mut self, index: usize, is_degraded: bool) {
        self.candidates[index].is_degraded = is_degraded;
        for node in &mut self.nodes {
            node.election.set_configuration(self.now, self.pool.clone(), self.candidates.clone());
        }
    }

    /// Tells each node which others are on its side.
    fn gossip_liveness(&mut self) {
        let sides = Vec::from_iter(self.nodes.iter().map(|node| node.side));
        for node in &mut self.nodes {
            let mut candidates = self.candidates.clone();
            candidates
                .iter_mut()
                .zip(&sides)
                .for_each(|(peer, side)| peer.is_alive = *side == node.side);
            node.election.set_configuration(self.now, self.pool.clone(), candidates);
        }
    }

    fn set_strip_side(&mut self, strip: usize, side: Option<usize>) {
        self.nodes.iter_mut().skip(strip).step_by(STRIP_COUNT).for_each(|node| node.side = side);
    }
}

#[test]
fn moves_only_the_addresses_of_a_failed_strip_and_returns_them() {
    let mut site = Site::start();
    let original = site.expect_single_holders();
    for strip in 0..STRIP_COUNT {
        site.set_strip_side(strip, None);
        site.run_for(Duration::from_millis(1100));
        for (&before, after) in original.iter().zip(site.expect_single_holders()) {
            assert_eq!(before != after, before % STRIP_COUNT == strip);
        }
        site.run_for(Duration::from_secs(2));
        site.set_strip_side(strip, Some(0));
        site.run_for(HOLD_DOWN_DURATION + Duration::from_secs(1));
        assert_eq!(site.expect_single_holders(), original);
    }
}

#[test]
fn a_minority_releases_its_addresses_and_acquires_none() {
    let mut site = Site::start();
    let original = site.expect_single_holders();
    let count_minority_addresses = |site: &Site| -> usize {
        let minority = site.nodes.iter().filter(|node| node.side == Some(1));
        minority.map(|node| node.election.list_held_addresses().len()).sum()
    };
    site.set_strip_side(0, Some(1));
    let mut previous_count = count_minority_addresses(&site);
    assert!(previous_count > 0);
    for _ in 0..400 {
        site.run_for(STEP);
        let count = count_minority_addresses(&site);
        assert!(count <= previous_count);
        previous_count = count;
    }
    assert_eq!(previous_count, 0);
    for (index, node) in site.nodes.iter().enumerate() {
        let has_released = node.side == Some(1) && original.contains(&index);
        assert_eq!(node.cut_off_count, usize::from(has_released), "node {index}");
    }
    site.expect_single_holders();
    site.set_strip_side(0, Some(0));
    site.run_for(HOLD_DOWN_DURATION + Duration::from_secs(2));
    assert_eq!(site.expect_single_holders(), original);
}

#[test]
fn a_leaving_node_keeps_each_address_until_a_standby_holds_it() {
    let mut site = Site::start();
    let holder = site.expect_single_holders()[0];
    site.nodes[holder].election.set_leaving(site.now, true);
    for _ in 0..12 {
        site.run_for(STEP);
        let held = site.nodes.iter().flat_map(|node| node.election.list_held_addresses());
        assert_eq!(BTreeSet::from_iter(held).len(), site.pool.len());
    }
    assert!(!site.expect_single_holders().contains(&holder));
    assert_eq!(site.nodes[holder].cut_off_count, 0);
}

#[test]
fn a_leaving_node_without_a_standby_releases_its_addresses_at_the_timeout() {
    let mut site = Site::start();
    site.nodes.iter_mut().for_each(|node| node.election.set_leaving(site.now, true));
    site.run_for(HANDOVER_TIMEOUT);
    assert!(site.nodes.iter().all(|node| node.election.list_held_addresses().is_empty()));
}

#[test]
fn the_only_capable_node_holds_every_address() {
    let mut site = Site::start();
    site.nodes[1..].iter_mut().for_each(|node| node.election.set_subnets(Vec::new()));
    site.run_for(Duration::from_secs(130));
    assert_eq!(site.expect_single_holders(), vec![0; site.pool.len()]);
}

#[test]
fn a_degraded_node_hands_its_addresses_over_until_it_recovers() {
    let mut site = Site::start();
    let original = site.expect_single_holders();
    let (holder, client) = (original[0], ([198, 18, 0, 9], 7).into());
    let server = (FIRST_ADDRESS, 1883).into();
    let _socket = site.nodes[holder].connections.track_socket(-1, server, client);
    site.run_for(Duration::from_secs(1));
    site.set_degraded(holder, true);
    site.run_for(HANDOVER_TIMEOUT);
    for (&before, after) in original.iter().zip(site.expect_single_holders()) {
        assert_eq!(before != after, before == holder);
    }
    assert!(site.tickled_ports.contains(&7));
    site.set_degraded(holder, false);
    site.run_for(HANDOVER_TIMEOUT);
    assert_eq!(site.expect_single_holders(), original);
}

#[test]
fn a_degraded_holder_keeps_its_address_with_few_probes_until_a_standby_has_the_verdict() {
    let mut site = Site::start();
    let original = site.expect_single_holders();
    let node = &mut site.nodes[original[0]];
    site.candidates[original[0]].is_degraded = true;
    node.election.set_configuration(
        site.now,
        site.pool.clone().into_iter().take(1).collect(),
        site.candidates.clone(),
    );
    node.probe_count = 0;
    site.run_for(Duration::from_secs(2));
    site.pool.retain(|&address, _| address == FIRST_ADDRESS);
    assert_eq!(site.expect_single_holders(), original[..1]);
    let probe_count = site.nodes[original[0]].probe_count;
    assert!(probe_count < NODE_COUNT, "{probe_count} probes");
}

#[test]
fn a_degraded_node_holds_the_addresses_that_no_healthy_node_can() {
    let mut site = Site::start();
    site.nodes[2..].iter_mut().for_each(|node| node.election.set_subnets(Vec::new()));
    site.run_for(Duration::from_secs(130));
    let original = site.expect_single_holders();
    site.set_degraded(0, true);
    site.run_for(HANDOVER_TIMEOUT);
    assert_eq!(site.expect_single_holders(), vec![1; site.pool.len()]);
    site.set_degraded(1, true);
    site.run_for(2 * HANDOVER_TIMEOUT);
    assert_eq!(site.expect_single_holders(), original);
    site.set_degraded(1, false);
    site.run_for(HANDOVER_TIMEOUT);
    site.nodes[1].side = None;
    site.run_for(HANDOVER_TIMEOUT);
    assert_eq!(site.expect_single_holders(), vec![0; site.pool.len()]);
}

#[test]
fn tickles_every_open_connection_and_few_closed_ones() {
    let mut site = Site::start();
    let (address, holder) = (FIRST_ADDRESS, site.expect_single_holders()[0]);
    let registry = site.nodes[holder].connections.clone();
    let open_connection =
        |port| registry.track_socket(-1, (address, 1883).into(), ([198, 18, 0, 9], port).into());
    let _open_sockets: Vec<_> = (0..200).map(open_connection).collect();
    for first_port in (1000..3000).step_by(20) {
        let _short_lived_sockets: Vec<_> =
            (first_port..first_port + 20).map(open_connection).collect();
        site.run_for(4 * STEP);
    }
    site.run_for(Duration::from_secs(1));
    site.nodes[holder].side = None;
    site.run_for(Duration::from_millis(1100));
    site.tickled_ports.sort_unstable();
    site.tickled_ports.dedup();
    assert!(site.tickled_ports.starts_with(&Vec::from_iter(0..200)));
    assert!(site.tickled_ports.len() < 500, "{} ports", site.tickled_ports.len());
}

#[test]
fn tickles_the_connections_of_a_holder_that_fails_as_the_preferred_node_returns() {
    for step_count in 1..20 {
        let mut site = Site::start();
        let (address, preferred_node) = (FIRST_ADDRESS, site.expect_single_holders()[0]);
        site.nodes[preferred_node].side = None;
        site.run_for(Duration::from_secs(2));
        let holder = site.expect_single_holders()[0];
        let client = ([198, 18, 0, 9], 7).into();
        let _socket =
            site.nodes[holder].connections.track_socket(-1, (address, 1883).into(), client);
        site.nodes[preferred_node].side = Some(0);
        site.nodes[preferred_node].election.start_hold_down(site.now);
        site.run_for(HOLD_DOWN_DURATION - STEP * step_count);
        site.nodes[holder].side = None;
        site.run_for(Duration::from_secs(3));
        assert!(site.tickled_ports.contains(&7), "step_count={step_count}");
    }
}

#[test]
fn tickles_the_connections_of_a_holder_that_restarts_while_no_majority_exists() {
    for quorum_delay in [Duration::ZERO, 2 * HOLD_DOWN_DURATION] {
        let mut site = Site::start();
        let (address, holder) = (FIRST_ADDRESS, site.expect_single_holders()[0]);
        site.nodes[holder].side = None;
        site.run_for(Duration::from_secs(2));
        let standby = site.expect_single_holders()[0];
        site.nodes[holder].side = Some(0);
        site.run_for(3 * HOLD_DOWN_DURATION);
        let client = ([198, 18, 0, 9], 7).into();
        let _socket =
            site.nodes[holder].connections.track_socket(-1, (address, 1883).into(), client);
        site.run_for(Duration::from_secs(1));

        site.nodes.iter_mut().for_each(|node| node.side = None);
        site.nodes[standby].side = Some(0);
        site.run_for(Duration::from_secs(8));
        site.restart_node(holder);
        site.run_for(Duration::from_secs(1) + quorum_delay);
        (0..NODE_COUNT)
            .filter(|index| ![holder, standby].contains(index))
            .for_each(|index| site.restart_node(index));
        site.run_for(3 * HOLD_DOWN_DURATION);
        assert!(site.tickled_ports.contains(&7), "quorum_delay={quorum_delay:?}");
    }
}

#[test]
fn an_address_costs_under_twenty_probes_a_second() {
    let mut site = Site::start();
    let initial_count = site.count_probes();
    site.run_for(Duration::from_secs(10));
    let probe_count = site.count_probes() - initial_count;
    assert!(probe_count < 10 * 20 * site.pool.len(), "{probe_count} probes");
}

#[test]
fn each_cut_off_zone_keeps_its_addresses_and_replaces_a_failed_holder() {
    const ZONE_COUNT: usize = 5;
    let mut site = Site::start_with_zones(|index| Some((index % ZONE_COUNT).to_string()));
    let original = site.expect_single_holders();
    let list_holders = |site: &Site, address| {
        let is_holder = |&index: &usize| {
            let node = &site.nodes[index];
            node.side.is_some() && node.election.list_held_addresses().contains(address)
        };
        Vec::from_iter((0..NODE_COUNT).filter(is_holder))
    };
    (0..NODE_COUNT).for_each(|index| site.nodes[index].side = Some(index % ZONE_COUNT));
    site.run_for(Duration::from_secs(5));
    site.gossip_liveness();
    site.run_for(Duration::from_secs(5));
    let pool = site.pool.clone();
    for (index, (address, zone)) in pool.iter().enumerate() {
        let holders = list_holders(&site, address);
        if zone.is_some() {
            assert_eq!(holders, [original[index]]);
            assert_eq!(holders[0] % ZONE_COUNT, index % ZONE_COUNT);
        } else {
            let zones = BTreeSet::from_iter(holders.iter().map(|holder| holder % ZONE_COUNT));
            assert_eq!((zones.len(), holders.len()), (ZONE_COUNT, ZONE_COUNT), "{address}");
        }
    }
    assert!(site.nodes.iter().all(|node| node.cut_off_count == 0));

    // The holder is now cut off from its zone too.
    let (address, holder) = (pool.keys().next().unwrap(), original[0]);
    site.nodes[holder].side = Some(ZONE_COUNT);
    site.run_for(Duration::from_secs(3));
    let holders = list_holders(&site, address);
    assert!(holders.len() == 1 && holders[0] != holder && holders[0] % ZONE_COUNT == 0);

    site.nodes.iter_mut().for_each(|node| node.side = Some(0));
    site.gossip_liveness();
    site.run_for(HOLD_DOWN_DURATION + Duration::from_secs(2));
    assert_eq!(site.expect_single_holders(), original);
}
