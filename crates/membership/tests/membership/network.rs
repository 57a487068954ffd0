//! A seeded network of gossip nodes with lossy 10 Mbit/s links.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use cellswarm_membership::{
    Destination, MAX_GOSSIP_BYTES, Membership, Profile, Settings, Snapshot, Statistics, Transmit,
};
use cellswarm_types::{PeerStatus, ReplicaId, Timestamp};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxHashMap;

pub const SECOND: Duration = Duration::from_secs(1);
pub const GRACE_PERIOD: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Ethernet, IP, UDP and transport headers.
const PACKET_OVERHEAD_BYTES: usize = 80;
const TIME_PER_BYTE: Duration = Duration::from_nanos(800);
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);

pub struct Node {
    pub settings: Settings,
    /// `None` while the node is powered off.
    pub membership: Option<Membership>,
    pub snapshot: Option<Snapshot>,
    pub wire_byte_count: usize,
    /// Until this time the process is suspended, and its messages wait.
    pub resume_time: Timestamp,
    timer_time: Timestamp,
    uplink_idle_time: Timestamp,
    downlink_idle_time: Timestamp,
}

enum Event {
    Timer,
    /// The message reaches the receiver's link.
    Arrival(Packet),
    Delivery(Packet),
}

struct Packet {
    sender_index: usize,
    sender: ReplicaId,
    message: Vec<u8>,
}

pub struct Network {
    pub nodes: Vec<Node>,
    pub now: Timestamp,
    pub loss_probability: f64,
    /// Added to the simulated time to give the swarm time.
    pub swarm_time_offset: u64,
    /// Decides by sender index and receiver index whether a message passes.
    pub is_link_up: fn(usize, usize) -> bool,
    pub rng: Xoshiro256PlusPlus,
    indices_by_address: FxHashMap<SocketAddr, usize>,
    events: BTreeMap<(Timestamp, u64), (usize, Event)>,
    event_count: u64,
}

pub fn create_address(number: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 20_000 + number as u16))
}

impl Network {
    /// Starts `node_count` nodes at once. All join through node 0.
    pub fn new(node_count: usize, seed: u64) -> Self {
        let mut network = Self {
            nodes: Vec::new(),
            now: Timestamp(0),
            loss_probability: 0.01,
            swarm_time_offset: 1_800_000_000_000,
            is_link_up: |_, _| true,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            indices_by_address: FxHashMap::default(),
            events: BTreeMap::new(),
            event_count: 0,
        };
        for index in 0..node_count {
            network.add_node(&format!("node-{index}"));
        }
        network
    }

    /// Returns a network in which every node is `Stable` on every node.
    pub fn new_converged(node_count: usize, seed: u64) -> Self {
        let mut network = Self::new(node_count, seed);
        network.wait_until_converged(30 * SECOND);
        network.run_for(6 * SECOND);
        network
    }

    /// Starts a node with a new replica ID and address, and returns its index.
    pub fn add_node(&mut self, name: &str) -> usize {
        let index = self.nodes.len();
        let profile = Profile {
            power: Some(format!("strip-{}", index % 12)),
            rack: Some(format!("rack-{}", index / 15)),
            http_address: Some(create_address(10_000 + index)),
            mqtt_address: Some(create_address(20_000 + index)),
            ..Profile::new(name, ReplicaId(self.rng.random()), create_address(index))
        };
        let settings = Settings {
            join_addresses: vec![create_address(0)],
            grace_period: GRACE_PERIOD,
            ..Settings::new(profile, 0, 0)
        };
        self.nodes.push(Node {
            settings,
            membership: None,
            snapshot: None,
            wire_byte_count: 0,
            resume_time: self.now,
            timer_time: self.now,
            uplink_idle_time: self.now,
            downlink_idle_time: self.now,
        });
        self.start_node(index);
        index
    }

    pub fn start_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.settings.boot_count += 1;
        node.settings.seed = self.rng.random();
        node.membership =
            Some(Membership::new(self.now, node.settings.clone(), node.snapshot.clone()).unwrap());
        self.indices_by_address.insert(node.settings.profile.node_address, index);
        let timer_time = self.now + Duration::from_micros(self.rng.random_range(0..100_000));
        node.timer_time = timer_time;
        self.schedule_event(timer_time, index, Event::Timer);
    }

    /// Powers the node off without any announcement. Its snapshot is current.
    pub fn kill_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.snapshot = node.membership.take().map(|membership| membership.create_snapshot());
    }

    pub fn wipe_disk(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.snapshot = None;
        node.settings.boot_count = 0;
        node.settings.profile.replica = ReplicaId(self.rng.random());
    }

    pub fn get_replica(&self, index: usize) -> ReplicaId {
        self.nodes[index].settings.profile.replica
    }

    pub fn get_view(&self, index: usize) -> &Membership {
        self.nodes[index].membership.as_ref().unwrap()
    }

    /// Iterates over the running nodes that have no fatal error.
    pub fn list_views(&self) -> impl Iterator<Item = &Membership> {
        let views = self.nodes.iter().filter_map(|node| node.membership.as_ref());
        views.filter(|view| view.get_fatal_error().is_none())
    }

    pub fn list_placement_versions(&self) -> Vec<u64> {
        self.list_views().map(Membership::get_placement_version).collect()
    }

    pub fn sum_statistic(&self, get_counter: impl Fn(Statistics) -> u64) -> u64 {
        self.list_views().map(|view| get_counter(view.get_statistics())).sum()
    }

    /// Applies `input` to a running node, then runs its timers and sends its messages.
    pub fn apply_input(&mut self, index: usize, input: impl FnOnce(&mut Membership)) {
        self.step_node(index, None, input);
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end_time)
        {
            let ((time, _), (index, event)) = entry.remove_entry();
            self.now = time;
            self.handle_event(index, event);
        }
        self.now = end_time;
    }

    /// Runs until `condition` holds on every node, and returns the elapsed time.
    #[track_caller]
    pub fn wait_until(
        &mut self,
        timeout: Duration,
        condition: impl Fn(&Membership) -> bool,
    ) -> Duration {
        let start_time = self.now;
        while let Some(name) = self.find_violation(&condition) {
            assert!(
                self.now - start_time < timeout,
                "condition is false on {name} after {timeout:?}"
            );
            self.run_for(POLL_INTERVAL);
        }
        self.now - start_time
    }

    #[track_caller]
    pub fn wait_for_status(
        &mut self,
        timeout: Duration,
        index: usize,
        status: PeerStatus,
    ) -> Duration {
        let replica = self.get_replica(index);
        self.wait_until(timeout, |view| view.get_peer_status(replica) == status)
    }

    /// Waits until exactly the running nodes are alive in every table.
    #[track_caller]
    pub fn wait_until_converged(&mut self, timeout: Duration) -> Duration {
        let profiles: Vec<_> =
            self.list_views().map(|view| view.get_local_member().profile.clone()).collect();
        self.wait_until(timeout, |view| {
            view.list_live_peers().len() + 1 == profiles.len()
                && profiles.iter().all(|profile| {
                    view.get_member(profile.replica)
                        .is_some_and(|member| member.is_alive() && member.profile == *profile)
                })
        })
    }

    /// Runs for `duration`, and asserts `condition` on every node throughout.
    #[track_caller]
    pub fn assert_invariant(
        &mut self,
        duration: Duration,
        condition: impl Fn(&Membership) -> bool,
    ) {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.run_for(POLL_INTERVAL);
            assert_eq!(
                self.find_violation(&condition),
                None,
                "{:?} before the end",
                end_time - self.now
            );
        }
    }

    pub fn find_violation(&self, condition: &impl Fn(&Membership) -> bool) -> Option<String> {
        let view = self.list_views().find(|view| !condition(view))?;
        Some(view.get_local_member().profile.name.clone())
    }

    fn schedule_event(&mut self, time: Timestamp, index: usize, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), (index, event));
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        let (now, node) = (self.now, &mut self.nodes[index]);
        match event {
            Event::Arrival(packet) => {
                if let Some(time) = reserve_link(&mut node.downlink_idle_time, now, &packet.message)
                {
                    self.schedule_event(time, index, Event::Delivery(packet));
                }
            }
            _ if now < node.resume_time => {
                let resume_time = node.resume_time;
                self.schedule_event(resume_time, index, event);
            }
            Event::Timer if now >= node.timer_time => self.apply_input(index, |_| {}),
            Event::Timer => {}
            Event::Delivery(packet) => self.step_node(index, Some(&packet), |membership| {
                membership.handle_message(now, packet.sender, &packet.message).unwrap();
            }),
        }
    }

    fn step_node(
        &mut self,
        index: usize,
        received: Option<&Packet>,
        input: impl FnOnce(&mut Membership),
    ) {
        let Some(membership) = &mut self.nodes[index].membership else { return };
        membership.raise_swarm_time(self.swarm_time_offset + self.now.0 / 1000);
        input(membership);
        let timer_time = membership.advance(self.now);
        assert!(timer_time > self.now, "advance returned a time that is already due");
        let transmits: Vec<_> = std::iter::from_fn(|| membership.poll_transmit()).collect();
        if std::mem::replace(&mut self.nodes[index].timer_time, timer_time) != timer_time {
            self.schedule_event(timer_time, index, Event::Timer);
        }
        for Transmit { destination, message, .. } in transmits {
            if let Some(receiver_index) = self.resolve_destination(index, destination, received) {
                self.send_packet(
                    receiver_index,
                    Packet { sender_index: index, sender: self.get_replica(index), message },
                );
            }
        }
    }

    /// Like the transport, reaches a replica at its gossiped address or in reply to its message.
    fn resolve_destination(
        &self,
        index: usize,
        destination: Destination,
        received: Option<&Packet>,
    ) -> Option<usize> {
        let find_listener = |address| {
            let index = *self.indices_by_address.get(&address)?;
            (self.nodes[index].settings.profile.node_address == address).then_some(index)
        };
        match (destination, received) {
            (Destination::Address(address), _) => find_listener(address),
            (Destination::Replica(replica), Some(packet)) if packet.sender == replica => {
                Some(packet.sender_index)
            }
            (Destination::Replica(replica), _) => {
                find_listener(self.get_view(index).get_member(replica)?.profile.node_address)
                    .filter(|&receiver_index| self.get_replica(receiver_index) == replica)
            }
        }
    }

    fn send_packet(&mut self, receiver_index: usize, packet: Packet) {
        let node = &mut self.nodes[packet.sender_index];
        node.wire_byte_count += count_wire_bytes(&packet.message);
        let is_lost =
            packet.message.len() <= MAX_GOSSIP_BYTES && self.rng.random_bool(self.loss_probability);
        if let Some(time) = reserve_link(&mut node.uplink_idle_time, self.now, &packet.message)
            && !is_lost
            && (self.is_link_up)(packet.sender_index, receiver_index)
        {
            let latency = Duration::from_micros(self.rng.random_range(500..5000));
            self.schedule_event(time + latency, receiver_index, Event::Arrival(packet));
        }
    }
}

fn count_wire_bytes(message: &[u8]) -> usize {
    message.len() + PACKET_OVERHEAD_BYTES * message.len().div_ceil(MAX_GOSSIP_BYTES)
}

/// Returns when `message` has crossed the link, or `None` if a full queue drops it.
fn reserve_link(idle_time: &mut Timestamp, now: Timestamp, message: &[u8]) -> Option<Timestamp> {
    if *idle_time - now > MAX_QUEUE_DELAY && message.len() <= MAX_GOSSIP_BYTES {
        return None;
    }
    *idle_time = now.max(*idle_time) + TIME_PER_BYTE * count_wire_bytes(message) as u32;
    Some(*idle_time)
}
