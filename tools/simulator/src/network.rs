//! Decides whether and when each datagram arrives.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use cellswarm_checker::NodeIndex;
use cellswarm_types::Timestamp;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::NetworkParameters;
use crate::random::Random;

const MIN_LATENCY: Duration = Duration::from_micros(50);
pub(crate) const MAX_LONG_DELAY: Duration = Duration::from_secs(3);
/// The Ethernet, IP and UDP overhead of a datagram.
const HEADER_BYTES: u64 = 66;
/// The switch drops a datagram that would wait longer for its receiver's link.
const MAX_SWITCH_QUEUE_DELAY: Duration = Duration::from_millis(100);
const FIRST_PORT: u16 = 7000;

/// The state of one direction between two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkState {
    Open,
    Dropping,
    /// Datagrams arrive once the link is open again.
    Buffering,
}

#[derive(Clone)]
pub(crate) struct Datagram {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub bytes: Vec<u8>,
}

/// Returns the address of `node` after `change_count` changes. No socket ever uses it.
pub(crate) fn create_address(node: NodeIndex, change_count: u32) -> SocketAddr {
    let host = Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + change_count);
    (host, FIRST_PORT + node as u16).into()
}

pub(crate) fn get_node_index(address: SocketAddr) -> NodeIndex {
    (address.port() - FIRST_PORT).into()
}

pub(crate) struct Network {
    pub parameters: NetworkParameters,
    /// Datagrams with their arrival times, which the caller moves to the destinations.
    pub arrivals: Vec<(Timestamp, Datagram)>,
    pub datagram_count: u64,
    /// A hash of the content and time of every datagram so far.
    pub digest: u64,
    random: Random,
    links: BTreeMap<(NodeIndex, NodeIndex), LinkState>,
    buffered: Vec<Datagram>,
    /// When the switch has delivered everything that it holds for each node.
    receiver_free_times: BTreeMap<NodeIndex, Timestamp>,
}

impl Network {
    pub fn new(random: Random) -> Self {
        Self {
            parameters: NetworkParameters::default(),
            arrivals: Vec::new(),
            datagram_count: 0,
            digest: 0,
            random,
            links: BTreeMap::new(),
            buffered: Vec::new(),
            receiver_free_times: BTreeMap::new(),
        }
    }

    /// Transmits `datagram` from `start_time` on, and returns when the sender's link is free again.
    pub fn send_datagram(&mut self, start_time: Timestamp, datagram: Datagram) -> Timestamp {
        self.datagram_count += 1;
        self.digest = xxh3_64_with_seed(&datagram.bytes, self.digest ^ start_time.0);
        let end_time = start_time + self.get_transmission_time(&datagram);
        if self.random.draw_bool(self.parameters.duplication_probability) {
            self.route_datagram(end_time, datagram.clone());
        }
        if !self.random.draw_bool(self.parameters.loss_probability) {
            self.route_datagram(end_time, datagram);
        }
        end_time
    }

    pub fn set_links(
        &mut self,
        now: Timestamp,
        sources: &[NodeIndex],
        destinations: &[NodeIndex],
        state: LinkState,
    ) {
        for &source in sources {
            self.links
                .extend(destinations.iter().map(|&destination| ((source, destination), state)));
        }
        for datagram in std::mem::take(&mut self.buffered) {
            self.route_datagram(now, datagram);
        }
    }

    fn get_transmission_time(&self, datagram: &Datagram) -> Duration {
        let bit_count = 8 * (datagram.bytes.len() as u64 + HEADER_BYTES);
        Duration::from_micros(bit_count * 1_000_000 / self.parameters.link_bits_per_second)
    }

    /// Returns when `datagram`, which reaches the switch at `time`, leaves it, or `None` if the
    /// queue is full. An idle link adds no delay.
    fn reserve_receiver_link(&mut self, time: Timestamp, datagram: &Datagram) -> Option<Timestamp> {
        let transmission_time = self.get_transmission_time(datagram);
        let receiver = get_node_index(datagram.destination);
        let free_time = self.receiver_free_times.entry(receiver).or_default();
        let end_time = time.max(*free_time + transmission_time);
        (end_time - time <= MAX_SWITCH_QUEUE_DELAY).then(|| {
            *free_time = end_time;
            end_time
        })
    }

    fn route_datagram(&mut self, time: Timestamp, datagram: Datagram) {
        let link = (get_node_index(datagram.source), get_node_index(datagram.destination));
        match self.links.get(&link) {
            Some(LinkState::Dropping) => {}
            Some(LinkState::Buffering) => self.buffered.push(datagram),
            Some(LinkState::Open) | None => {
                let Some(time) = self.reserve_receiver_link(time, &datagram) else { return };
                let is_delayed = self.random.draw_bool(self.parameters.long_delay_probability);
                let max_latency =
                    if is_delayed { MAX_LONG_DELAY } else { self.parameters.max_latency };
                self.arrivals
                    .push((time + MIN_LATENCY + self.random.draw_duration(max_latency), datagram));
            }
        }
    }
}
