//! A seeded simulation of nodes on one switch, shared by the tests and the benchmark.
//!
//! A node transmits only while its link is idle, as with a small socket buffer. The switch has one
//! bounded FIFO queue per destination.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use cellswarm_transport::{
    Event, HandshakePolicy, MAX_DATAGRAM_BYTES, SendError, Statistics, SwarmKey, Transport,
};
use cellswarm_types::{Priority, ReplicaId, Timestamp};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub const KEY: SwarmKey = SwarmKey::from_bytes([1; 32]);
pub const MILLISECOND: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
const ETHERNET_IP_UDP_BYTES: u64 = 42;
const MAX_SWITCH_QUEUE_DELAY: Duration = Duration::from_millis(120);

#[derive(Clone, Copy)]
pub struct Link {
    pub megabits_per_second: u64,
    pub delay: Duration,
    pub loss_rate: f64,
    pub duplication_rate: f64,
    /// The share of packets that are delayed by a further 10 ms.
    pub reordering_rate: f64,
    /// Longer datagrams are dropped.
    pub max_datagram_bytes: usize,
}

pub const LOSSLESS_LINK: Link = Link {
    megabits_per_second: 10,
    delay: Duration::from_micros(250),
    loss_rate: 0.0,
    duplication_rate: 0.0,
    reordering_rate: 0.0,
    max_datagram_bytes: MAX_DATAGRAM_BYTES,
};
pub const BOARD_LINK: Link = Link { loss_rate: 0.01, ..LOSSLESS_LINK };
pub const FAULTY_LINK: Link =
    Link { loss_rate: 0.1, duplication_rate: 0.1, reordering_rate: 0.1, ..LOSSLESS_LINK };

pub fn get_replica(index: usize) -> ReplicaId {
    ReplicaId(0xabcd_0000 + index as u64)
}

pub fn get_address(index: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 10_000 + index as u16))
}

/// Returns `length` bytes that start with `number` and differ between fragments.
fn build_message(number: u64, length: usize) -> Vec<u8> {
    (0..).flat_map(|word: u64| (number ^ word << 32).to_le_bytes()).take(length).collect()
}

/// Its payload is the recipient's ID.
#[derive(Default)]
pub struct RecordingPolicy {
    pub is_refusing: bool,
    pub verified_payloads: Vec<(ReplicaId, Vec<u8>)>,
}

impl HandshakePolicy for RecordingPolicy {
    fn build_payload(&mut self, peer: ReplicaId) -> Vec<u8> {
        peer.to_string().into_bytes()
    }

    fn verify_payload(&mut self, peer: ReplicaId, payload: &[u8]) -> bool {
        self.verified_payloads.push((peer, payload.to_vec()));
        !self.is_refusing
    }
}

pub struct Node {
    pub transport: Transport,
    pub address: SocketAddr,
    pub policy: RecordingPolicy,
    pub events: Vec<Event>,
    pub is_receiving: bool,
    /// Of the last authentic packet that the node received.
    pub last_watermark: Option<u64>,
    uplink_idle_at: Timestamp,
    downlink_idle_at: Timestamp,
}

struct SentMessage {
    source: usize,
    destination: usize,
    length: usize,
    sent_at: Timestamp,
    latency: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Packet {
    pub source: SocketAddr,
    pub destination: usize,
    pub bytes: Vec<u8>,
}

pub struct Network {
    pub now: Timestamp,
    pub link: Link,
    pub nodes: Vec<Node>,
    /// Every packet that was sent to an existing address, lost ones included.
    pub captured_packets: Vec<Packet>,
    rng: StdRng,
    in_flight: BTreeMap<Timestamp, Vec<Packet>>,
    messages: Vec<SentMessage>,
}

impl Network {
    /// Each node knows the address of every other node.
    pub fn new(node_count: usize, link: Link, seed: u64) -> Self {
        let mut network = Self {
            now: Timestamp(0),
            link,
            nodes: Vec::new(),
            captured_packets: Vec::new(),
            rng: StdRng::seed_from_u64(seed),
            in_flight: BTreeMap::new(),
            messages: Vec::new(),
        };
        network.nodes =
            (0..node_count).map(|index| network.create_node(index, node_count)).collect();
        network
    }

    pub fn create_node(&mut self, index: usize, node_count: usize) -> Node {
        let mut transport = Transport::new(get_replica(index), KEY, self.rng.random());
        for peer in 0..node_count {
            transport.set_peer_address(get_replica(peer), get_address(peer));
        }
        Node {
            transport,
            address: get_address(index),
            policy: RecordingPolicy::default(),
            events: Vec::new(),
            is_receiving: true,
            last_watermark: None,
            uplink_idle_at: self.now,
            downlink_idle_at: self.now,
        }
    }

    /// Returns the number of the message, which is also its transfer key.
    pub fn try_send_message(
        &mut self,
        source: usize,
        destination: usize,
        priority: Priority,
        length: usize,
    ) -> Result<u64, SendError> {
        let (number, sent_at) = (self.messages.len() as u64, self.now);
        let message = build_message(number, length);
        let transport = &mut self.nodes[source].transport;
        transport.send_message(sent_at, get_replica(destination), priority, number, &message)?;
        self.messages.push(SentMessage { source, destination, length, sent_at, latency: None });
        Ok(number)
    }

    pub fn send_live_message(&mut self, source: usize, destination: usize, length: usize) -> u64 {
        self.try_send_message(source, destination, Priority::Live, length).unwrap()
    }

    /// Returns `None` if the message has not been delivered.
    pub fn get_latency(&self, number: u64) -> Option<Duration> {
        self.messages[number as usize].latency
    }

    pub fn get_statistics(&self, index: usize) -> Statistics {
        self.nodes[index].transport.get_statistics()
    }

    /// Returns the latency of a message, or `None` if it is not delivered within a minute.
    pub fn wait_for_delivery(&mut self, number: u64) -> Option<Duration> {
        let deadline = self.now + 60 * SECOND;
        while self.get_latency(number).is_none() && self.now < deadline {
            self.run_step(deadline);
        }
        self.get_latency(number)
    }

    pub fn deliver_message(
        &mut self,
        source: usize,
        destination: usize,
        length: usize,
    ) -> Option<Duration> {
        let number = self.send_live_message(source, destination, length);
        self.wait_for_delivery(number)
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        while self.now < deadline {
            self.run_step(deadline);
        }
    }

    fn run_step(&mut self, deadline: Timestamp) {
        for index in 0..self.nodes.len() {
            self.nodes[index].transport.handle_timeout(self.now);
            self.transmit_packet(index);
        }
        let timeouts = self.nodes.iter().filter_map(|node| node.transport.get_next_timeout());
        let idle_times = self.nodes.iter().map(|node| node.uplink_idle_at);
        let next_time = (timeouts.chain(idle_times.filter(|&time| time > self.now)))
            .chain(self.in_flight.keys().next().copied())
            .fold(deadline, Timestamp::min);
        assert!(next_time > self.now, "an expired timer remains after handle_timeout");
        self.now = next_time;
        for packet in self.in_flight.remove(&next_time).unwrap_or_default() {
            self.deliver_packet(packet);
        }
        for node in &mut self.nodes {
            node.events.extend(std::iter::from_fn(|| node.transport.poll_event()));
        }
    }

    fn transmit_packet(&mut self, index: usize) -> Option<()> {
        let node = Some(&mut self.nodes[index]).filter(|node| node.uplink_idle_at <= self.now)?;
        let (source, mut bytes) = (node.address, Vec::new());
        let address = node.transport.poll_transmit(self.now, &mut bytes, &mut node.policy)?;
        assert!(bytes.len() <= MAX_DATAGRAM_BYTES);
        let bit_count = (bytes.len() as u64 + ETHERNET_IP_UDP_BYTES) * 8;
        let duration = Duration::from_micros(bit_count.div_ceil(self.link.megabits_per_second));
        node.uplink_idle_at = self.now + duration;
        let destination = self.nodes.iter().position(|node| node.address == address)?;
        let packet = Packet { source, destination, bytes };
        for _ in 0..=u8::from(self.rng.random_bool(self.link.duplication_rate)) {
            self.forward_packet(&packet, duration);
        }
        self.captured_packets.push(packet);
        Some(())
    }

    fn forward_packet(&mut self, packet: &Packet, duration: Duration) {
        let idle_at = &mut self.nodes[packet.destination].downlink_idle_at;
        if self.rng.random_bool(self.link.loss_rate)
            || packet.bytes.len() > self.link.max_datagram_bytes
            || *idle_at - self.now > MAX_SWITCH_QUEUE_DELAY
        {
            return;
        }
        *idle_at = self.now.max(*idle_at) + duration;
        let is_reordered = self.rng.random_bool(self.link.reordering_rate);
        let arrival = *idle_at + self.link.delay + 10 * MILLISECOND * u32::from(is_reordered);
        self.in_flight.entry(arrival).or_default().push(packet.clone());
    }

    /// Checks that each message is intact, between the right nodes, and delivered only once.
    pub fn deliver_packet(&mut self, Packet { source, destination, mut bytes }: Packet) {
        let Node { transport, policy, last_watermark, is_receiving: true, .. } =
            &mut self.nodes[destination]
        else {
            return;
        };
        let Some(received) =
            transport.handle_datagram(self.now, self.now, source, &mut bytes, policy)
        else {
            return;
        };
        *last_watermark = Some(received.watermark);
        let peer = received.peer;
        for message in received {
            let number = u64::from_le_bytes(*message.first_chunk().unwrap());
            let sent = &mut self.messages[number as usize];
            assert_eq!((peer, destination), (get_replica(sent.source), sent.destination));
            assert!(message == build_message(number, sent.length), "message {number} is corrupt");
            let previous_latency = sent.latency.replace(self.now - sent.sent_at);
            assert_eq!(previous_latency, None, "message {number} was delivered twice");
        }
    }
}
