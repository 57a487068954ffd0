//! Decides whether and when each datagram arrives.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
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

/// A degradation of one node's link, in both directions. The default is a healthy link.
#[derive(Clone, Debug, Default)]
pub struct LinkFault {
    pub loss_probability: f64,
    /// Each datagram draws its own delay.
    pub delay: Range<Duration>,
    pub bits_per_second: Option<u64>,
    /// A datagram with a longer UDP payload is dropped without an error.
    pub max_datagram_bytes: Option<usize>,
}

/// The link that a group of nodes shares for its traffic with all others. Each direction has its
/// own tail-drop queue.
#[derive(Clone, Copy, Debug)]
pub struct Uplink {
    pub bits_per_second: u64,
    pub max_queue_delay: Duration,
}

/// Counts both directions of all uplinks.
#[derive(Clone, Copy, Debug, Default)]
pub struct UplinkStatistics {
    pub offered_datagram_count: u64,
    pub dropped_datagram_count: u64,
    /// Includes the headers, and excludes the dropped datagrams.
    pub carried_bytes: u64,
}

/// The elements between the sender's link and the receiver's, in the order of traversal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Hop {
    SenderFault,
    SenderUplink,
    ReceiverUplink,
    ReceiverFault,
}

const HOPS: [Hop; 4] =
    [Hop::SenderFault, Hop::SenderUplink, Hop::ReceiverUplink, Hop::ReceiverFault];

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

fn compute_transmission_time(datagram: &Datagram, bits_per_second: u64) -> Duration {
    let bit_count = 8 * (datagram.bytes.len() as u64 + HEADER_BYTES);
    Duration::from_micros(bit_count * 1_000_000 / bits_per_second)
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
    pub link_faults: BTreeMap<NodeIndex, LinkFault>,
    pub uplink_statistics: UplinkStatistics,
    /// Each node behind an uplink, with the first node of its group.
    uplinks: BTreeMap<NodeIndex, (NodeIndex, Uplink)>,
    /// When the queue of each hop is empty, by the hop's node or the first node of its group.
    hop_free_times: BTreeMap<(Hop, NodeIndex), Timestamp>,
    /// The datagrams that a hop delays, with the index of the next hop, by time and then by ID.
    in_transit: BTreeMap<(Timestamp, u64), (usize, Datagram)>,
    last_transit_id: u64,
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
            link_faults: BTreeMap::new(),
            uplink_statistics: UplinkStatistics::default(),
            uplinks: BTreeMap::new(),
            hop_free_times: BTreeMap::new(),
            in_transit: BTreeMap::new(),
            last_transit_id: 0,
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

    pub fn set_uplink(&mut self, nodes: &[NodeIndex], uplink: Uplink) {
        self.uplinks.extend(nodes.iter().map(|&node| (node, (nodes[0], uplink))));
    }

    /// Returns when `forward_next_datagram` is due.
    pub fn get_next_time(&self) -> Option<Timestamp> {
        self.in_transit.first_key_value().map(|(&(time, _), _)| time)
    }

    pub fn forward_next_datagram(&mut self) {
        if let Some(((time, _), (hop_index, datagram))) = self.in_transit.pop_first() {
            self.forward_datagram(time, hop_index, datagram);
        }
    }

    fn get_transmission_time(&self, datagram: &Datagram) -> Duration {
        compute_transmission_time(datagram, self.parameters.link_bits_per_second)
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
            Some(LinkState::Open) | None => self.forward_datagram(time, 0, datagram),
        }
    }

    /// Passes `datagram` through the hops from `first_hop_index` on, until one delays or drops it.
    fn forward_datagram(&mut self, time: Timestamp, first_hop_index: usize, datagram: Datagram) {
        for (index, &hop) in HOPS.iter().enumerate().skip(first_hop_index) {
            let Some(end_time) = self.traverse_hop(time, hop, &datagram) else { return };
            if end_time > time {
                self.last_transit_id += 1;
                self.in_transit.insert((end_time, self.last_transit_id), (index + 1, datagram));
                return;
            }
        }
        let Some(time) = self.reserve_receiver_link(time, &datagram) else { return };
        let is_delayed = self.random.draw_bool(self.parameters.long_delay_probability);
        let max_latency = if is_delayed { MAX_LONG_DELAY } else { self.parameters.max_latency };
        self.arrivals.push((time + MIN_LATENCY + self.random.draw_duration(max_latency), datagram));
    }

    /// Returns when `datagram` leaves `hop`, or `None` if it is dropped there.
    fn traverse_hop(
        &mut self,
        time: Timestamp,
        hop: Hop,
        datagram: &Datagram,
    ) -> Option<Timestamp> {
        let mut ends = [datagram.source, datagram.destination].map(get_node_index);
        if hop >= Hop::ReceiverUplink {
            ends.reverse();
        }
        if matches!(hop, Hop::SenderFault | Hop::ReceiverFault) {
            return self.apply_link_fault(time, (hop, ends[0]), datagram);
        }
        let [near, far] = ends.map(|node| self.uplinks.get(&node).copied());
        let Some((group, uplink)) = near.filter(|near| far.is_none_or(|far| far.0 != near.0))
        else {
            return Some(time);
        };
        let end_time = self.enqueue_datagram(time, (hop, group), uplink, datagram);
        let statistics = &mut self.uplink_statistics;
        statistics.offered_datagram_count += 1;
        match end_time {
            Some(_) => statistics.carried_bytes += datagram.bytes.len() as u64 + HEADER_BYTES,
            None => statistics.dropped_datagram_count += 1,
        }
        end_time
    }

    fn apply_link_fault(
        &mut self,
        time: Timestamp,
        queue: (Hop, NodeIndex),
        datagram: &Datagram,
    ) -> Option<Timestamp> {
        let Some(fault) = self.link_faults.get(&queue.1).cloned() else { return Some(time) };
        if fault.max_datagram_bytes.is_some_and(|max_bytes| datagram.bytes.len() > max_bytes)
            || self.random.draw_bool(fault.loss_probability)
        {
            return None;
        }
        let end_time = match fault.bits_per_second {
            Some(bits_per_second) => {
                let link = Uplink { bits_per_second, max_queue_delay: MAX_SWITCH_QUEUE_DELAY };
                self.enqueue_datagram(time, queue, link, datagram)?
            }
            None => time,
        };
        let Range { start, end } = fault.delay;
        Some(end_time + start + self.random.draw_duration(end.saturating_sub(start)))
    }

    /// Returns when `link` has transmitted `datagram`, or `None` if its `queue` is full.
    fn enqueue_datagram(
        &mut self,
        time: Timestamp,
        queue: (Hop, NodeIndex),
        link: Uplink,
        datagram: &Datagram,
    ) -> Option<Timestamp> {
        let free_time = self.hop_free_times.entry(queue).or_default();
        (*free_time - time <= link.max_queue_delay).then(|| {
            *free_time =
                time.max(*free_time) + compute_transmission_time(datagram, link.bits_per_second);
            *free_time
        })
    }
}
