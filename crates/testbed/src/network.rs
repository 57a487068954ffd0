//! A user-space UDP proxy that cuts, delays, duplicates and drops traffic between nodes.
//!
//! Each node advertises a proxy socket in place of its own. A datagram from A to B's proxy socket is
//! forwarded to B from A's proxy socket, so no node ever learns an address that bypasses the proxy.
//! Client connections do not cross it.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use cellswarm_checker::NodeIndex;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::net::UdpSocket;
use tokio::task::JoinHandle;

const MAX_DATAGRAM_BYTES: usize = 1 << 16;
const MAX_HELD_COUNT: usize = 10_000;

/// The conditions of one direction of one link. The default is a healthy link.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkConditions {
    pub loss_probability: f64,
    pub duplicate_probability: f64,
    pub delay: Duration,
    /// The limit of a random additional delay, which reorders datagrams.
    pub jitter: Duration,
    /// If true, datagrams are queued until [`Network::release_held_datagrams`].
    pub is_held: bool,
}

impl LinkConditions {
    pub const CUT: Self = Self {
        loss_probability: 1.0,
        duplicate_probability: 0.0,
        delay: Duration::ZERO,
        jitter: Duration::ZERO,
        is_held: false,
    };
    const HELD: Self = Self { loss_probability: 0.0, is_held: true, ..Self::CUT };
    const LOSSY: Self = Self {
        loss_probability: 0.1,
        duplicate_probability: 0.2,
        delay: Duration::from_millis(10),
        jitter: Duration::from_millis(40),
        is_held: false,
    };
}

/// A pattern of link conditions between three groups of nodes.
#[derive(Clone, Copy, Debug)]
pub enum NetworkFault {
    /// The first group is cut off from the other two.
    TwoWayPartition,
    ThreeWayPartition,
    /// The first two groups are cut off from each other, but both reach the third.
    PartialPartition,
    /// The first group can receive but not send.
    OutboundCut,
    /// The first group can send but not receive.
    InboundCut,
    /// What the first group sends is held.
    HeldDatagrams,
    /// All links lose, duplicate, delay and reorder datagrams.
    LossyLinks,
}

impl NetworkFault {
    pub const ALL: [Self; 7] = [
        Self::TwoWayPartition,
        Self::ThreeWayPartition,
        Self::PartialPartition,
        Self::OutboundCut,
        Self::InboundCut,
        Self::HeldDatagrams,
        Self::LossyLinks,
    ];
}

struct Endpoint {
    listen_address: SocketAddr,
    proxy_socket: Arc<UdpSocket>,
    receive_task: JoinHandle<()>,
}

impl Drop for Endpoint {
    fn drop(&mut self) {
        self.receive_task.abort();
    }
}

struct Datagram {
    socket: Arc<UdpSocket>,
    destination: SocketAddr,
    payload: Vec<u8>,
}

impl Datagram {
    /// A failure to send is packet loss, which nodes must tolerate.
    fn send_payload(self) {
        let _ = self.socket.try_send_to(&self.payload, self.destination);
    }
}

struct NetworkState {
    endpoints: BTreeMap<NodeIndex, Endpoint>,
    links: HashMap<(NodeIndex, NodeIndex), LinkConditions>,
    held_datagrams: Vec<Datagram>,
    random: StdRng,
}

#[derive(Clone)]
pub struct Network(Arc<Mutex<NetworkState>>);

impl Network {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(NetworkState {
            endpoints: BTreeMap::new(),
            links: HashMap::new(),
            held_datagrams: Vec::new(),
            random: StdRng::seed_from_u64(seed),
        })))
    }

    /// Returns a new address for `node` to advertise. Its previous one stops working.
    pub(crate) async fn attach_node(
        &self,
        node: NodeIndex,
        listen_address: SocketAddr,
    ) -> io::Result<SocketAddr> {
        let proxy_socket = Arc::new(UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?);
        let proxy_address = proxy_socket.local_addr()?;
        let (state, socket) = (Arc::downgrade(&self.0), proxy_socket.clone());
        let receive_task = tokio::spawn(async move {
            let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
            while let Ok((length, source_address)) = socket.recv_from(&mut buffer).await
                && let Some(state) = state.upgrade()
            {
                state.lock().forward_datagram(source_address, node, &buffer[..length]);
            }
        });
        self.0
            .lock()
            .endpoints
            .insert(node, Endpoint { listen_address, proxy_socket, receive_task });
        Ok(proxy_address)
    }

    pub(crate) fn list_proxy_addresses(&self) -> Vec<SocketAddr> {
        self.0
            .lock()
            .endpoints
            .values()
            .flat_map(|endpoint| endpoint.proxy_socket.local_addr())
            .collect()
    }

    /// Applies `conditions` to the traffic from `sources` to `destinations`, in that direction only.
    pub fn set_links(
        &self,
        sources: &[NodeIndex],
        destinations: &[NodeIndex],
        conditions: LinkConditions,
    ) {
        let links = &mut self.0.lock().links;
        for &source in sources {
            links.extend(
                destinations.iter().map(|&destination| ((source, destination), conditions)),
            );
        }
    }

    /// Cuts the links between `left` and `right` in both directions.
    fn cut_links(&self, left: &[NodeIndex], right: &[NodeIndex]) {
        self.set_links(left, right, LinkConditions::CUT);
        self.set_links(right, left, LinkConditions::CUT);
    }

    /// Replaces all conditions, atomically, with a partition between `group` and all other nodes.
    pub fn isolate_group(&self, group: &[NodeIndex]) {
        let NetworkState { endpoints, links, .. } = &mut *self.0.lock();
        links.clear();
        for &other in endpoints.keys().filter(|node| !group.contains(node)) {
            let pairs = group.iter().flat_map(|&member| [(member, other), (other, member)]);
            links.extend(pairs.map(|pair| (pair, LinkConditions::CUT)));
        }
    }

    pub fn inject_fault(&self, fault: NetworkFault, groups: [&[NodeIndex]; 3]) {
        let [first, second, third] = groups;
        let (others, all) = (&[second, third].concat(), &groups.concat());
        match fault {
            NetworkFault::TwoWayPartition => self.cut_links(first, others),
            NetworkFault::ThreeWayPartition => {
                self.cut_links(first, others);
                self.cut_links(second, third);
            }
            NetworkFault::PartialPartition => self.cut_links(first, second),
            NetworkFault::OutboundCut => self.set_links(first, others, LinkConditions::CUT),
            NetworkFault::InboundCut => self.set_links(others, first, LinkConditions::CUT),
            NetworkFault::HeldDatagrams => self.set_links(first, others, LinkConditions::HELD),
            NetworkFault::LossyLinks => self.set_links(all, all, LinkConditions::LOSSY),
        }
    }

    /// Makes every link healthy.
    pub fn heal_links(&self) {
        self.0.lock().links.clear();
    }

    /// Delivers the datagrams that held links have queued, and returns their number.
    pub async fn release_held_datagrams(&self) -> usize {
        let datagrams = std::mem::take(&mut self.0.lock().held_datagrams);
        let datagram_count = datagrams.len();
        // Pacing keeps the receivers' socket buffers from overflowing.
        let mut interval = tokio::time::interval(Duration::from_micros(200));
        for datagram in datagrams {
            interval.tick().await;
            datagram.send_payload();
        }
        datagram_count
    }
}

impl NetworkState {
    fn forward_datagram(
        &mut self,
        source_address: SocketAddr,
        destination: NodeIndex,
        payload: &[u8],
    ) {
        let Some((&source, endpoint)) =
            self.endpoints.iter().find(|(_, endpoint)| endpoint.listen_address == source_address)
        else {
            return;
        };
        let conditions = self.links.get(&(source, destination)).copied().unwrap_or_default();
        if self.random.random_bool(conditions.loss_probability) {
            return;
        }
        for _ in 0..=u8::from(self.random.random_bool(conditions.duplicate_probability)) {
            let datagram = Datagram {
                socket: endpoint.proxy_socket.clone(),
                destination: self.endpoints[&destination].listen_address,
                payload: payload.to_vec(),
            };
            let delay = conditions.delay + conditions.jitter.mul_f64(self.random.random());
            if conditions.is_held {
                self.held_datagrams.push(datagram);
                self.held_datagrams.truncate(MAX_HELD_COUNT);
            } else if delay.is_zero() {
                datagram.send_payload();
            } else {
                tokio::spawn(async move {
                    tokio::time::sleep(delay).await;
                    datagram.send_payload();
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn attach_socket(network: &Network, node: NodeIndex) -> (UdpSocket, SocketAddr) {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let address = network.attach_node(node, socket.local_addr().unwrap()).await.unwrap();
        (socket, address)
    }

    #[tokio::test]
    async fn applies_conditions_to_one_direction() {
        let network = Network::new(0);
        let (sender, sender_address) = attach_socket(&network, 0).await;
        let (receiver, receiver_address) = attach_socket(&network, 1).await;
        let healthy = LinkConditions::default();
        let duplicating = LinkConditions { duplicate_probability: 1.0, ..healthy };
        let delayed = LinkConditions { delay: Duration::from_millis(200), ..healthy };
        network.set_links(&[1], &[0], LinkConditions::CUT);
        sender.send_to(b"a", receiver_address).await.unwrap();
        assert_eq!(receiver.recv_from(&mut [0]).await.unwrap(), (1, sender_address));

        for (conditions, payload) in [
            (LinkConditions::CUT, b"b"),
            (LinkConditions::HELD, b"c"),
            (delayed, b"d"),
            (duplicating, b"e"),
        ] {
            network.set_links(&[0], &[1], conditions);
            network.0.lock().forward_datagram(sender.local_addr().unwrap(), 1, payload);
        }
        let mut received = [0; 4];
        for byte in received[..3].chunks_mut(1) {
            receiver.recv(byte).await.unwrap();
        }
        assert_eq!(network.release_held_datagrams().await, 1);
        receiver.recv(&mut received[3..]).await.unwrap();
        assert_eq!(&received, b"eedc");
    }
}
