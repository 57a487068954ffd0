//! Finds nodes with the same swarm key on the local IPv4 subnet. See journal/discovery.md.
//!
//! A beacon is a UDP broadcast of `HMAC-SHA-256 tag (32) | node address (postcard)`. It has no
//! version, so that nodes of different releases find each other and the handshake reports that.
//!
//! # Invariants
//!
//! - A beacon only causes a join attempt, which the handshake authenticates. A replayed one thus
//!   costs one handshake with an address that a holder of the key once had.
//! - In each round a node sends at most one beacon and makes at most one join attempt.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use cellswarm_membership::Member;
use cellswarm_transport::SwarmKey;
use cellswarm_types::codec;
use ring::hmac;
use socket2::{Domain, Socket, Type};
use tokio::net::UdpSocket;
use tokio::time::{Instant, timeout_at};

use crate::address::find_broadcast_ip;
use crate::{NodeConfig, NodeError, NodeHandle};

pub const DEFAULT_DISCOVERY_PORT: u16 = 7402;
const ROUND_DURATION: Duration = Duration::from_secs(1);
/// How many of the nodes that see each other alive send, and how many answer, in an average round.
const ACTIVE_NODE_COUNT: usize = 2;
const TAG_BYTES: usize = 32;
const MAX_BEACON_BYTES: usize = 64;

pub struct Discovery {
    socket: UdpSocket,
    port: u16,
}

impl Discovery {
    /// Returns `None` unless the node listens on 0.0.0.0 and has a discovery port.
    pub fn bind(config: &NodeConfig) -> Result<Option<Self>, NodeError> {
        let port = config.discovery_port;
        if port == 0 || config.listen_address.ip() != IpAddr::V4(Ipv4Addr::UNSPECIFIED) {
            return Ok(None);
        }
        let socket = bind_socket(port).map_err(|cause| NodeError::BindDiscovery { port, cause })?;
        Ok(Some(Self { socket, port }))
    }

    pub async fn run_rounds(self, node: NodeHandle) {
        loop {
            let members = node.shared.members.borrow().clone();
            let live_count = members.iter().filter(|member| member.is_alive()).count();
            let is_selected = || rand::random_range(0..live_count.max(1)) < ACTIVE_NODE_COUNT;
            // An evicted member sends beacons itself when it returns, because it misses the others.
            let is_missing = |member: &Member| !member.is_alive() && member.is_in_placement();
            let is_searching = live_count <= 1
                || node.shared.genesis.borrow().is_none()
                || members.iter().any(is_missing);
            if is_searching && is_selected() {
                self.send_beacon(&node, &members).await;
            }
            if let Some(address) = self.receive_beacons(&node, &members).await
                && is_selected()
            {
                node.queue_job(move |event_loop| {
                    event_loop.runtime.get_membership_mut().contact_address(address);
                });
            }
        }
    }

    async fn send_beacon(&self, node: &NodeHandle, members: &[Member]) {
        let replica = node.get_replica_id();
        let local = members.iter().find(|member| member.profile.replica == replica);
        let Some(address) = local.map(|member| member.profile.node_address) else { return };
        let key = node.shared.lock_state().key.clone();
        self.broadcast_address(&key, address).await;
    }

    pub async fn broadcast_address(&self, key: &SwarmKey, address: SocketAddr) {
        let Some(broadcast_ip) = find_broadcast_ip(address.ip()) else { return };
        let beacon = encode_beacon(key, address);
        if let Err(error) = self.socket.send_to(&beacon, (broadcast_ip, self.port)).await {
            tracing::debug!(%error, %broadcast_ip, "cannot send a discovery beacon");
        }
    }

    /// Listens for one round, and returns a random announced address that no live member has.
    async fn receive_beacons(&self, node: &NodeHandle, members: &[Member]) -> Option<SocketAddr> {
        let deadline = Instant::now() + ROUND_DURATION;
        let mut buffer = [0; MAX_BEACON_BYTES];
        let (mut candidate, mut candidate_count) = (None, 0);
        while Instant::now() < deadline {
            let Ok(Ok(length)) = timeout_at(deadline, self.socket.recv(&mut buffer)).await else {
                continue;
            };
            let state = node.shared.lock_state();
            let mut keys = std::iter::once(&state.key).chain(&state.other_keys);
            if let Some(address) = keys.find_map(|key| decode_beacon(key, &buffer[..length]))
                && !members.iter().any(|member| member.is_alive_at(address))
            {
                candidate_count += 1;
                if rand::random_ratio(1, candidate_count) {
                    candidate = Some(address);
                }
            }
        }
        candidate
    }
}

fn bind_socket(port: u16) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_broadcast(true)?;
    // Each of several nodes on one machine then receives every broadcast.
    socket.set_reuse_address(true)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)).into())?;
    UdpSocket::from_std(socket.into())
}

fn derive_beacon_key(key: &SwarmKey) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, &key.derive_secret("cellswarm discovery beacon"))
}

fn encode_beacon(key: &SwarmKey, address: SocketAddr) -> Vec<u8> {
    let body = codec::encode(&address);
    [hmac::sign(&derive_beacon_key(key), &body).as_ref(), &body].concat()
}

fn decode_beacon(key: &SwarmKey, beacon: &[u8]) -> Option<SocketAddr> {
    let (tag, body) = beacon.split_at_checked(TAG_BYTES)?;
    hmac::verify(&derive_beacon_key(key), body, tag).ok()?;
    codec::decode(body).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_an_unmodified_beacon_of_the_same_key() {
        let [key, other_key] = [[1; 32], [2; 32]].map(SwarmKey::from_bytes);
        let address = SocketAddr::from(([192, 0, 2, 1], 7400));
        let beacon = encode_beacon(&key, address);
        assert_eq!(decode_beacon(&key, &beacon), Some(address));
        assert_eq!(decode_beacon(&other_key, &beacon), None);
        for index in 0..beacon.len() {
            let mut modified = beacon.clone();
            modified[index] ^= 1;
            assert_eq!(decode_beacon(&key, &modified), None);
            assert_eq!(decode_beacon(&key, &beacon[..index]), None);
        }
    }
}
