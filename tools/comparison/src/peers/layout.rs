//! Assigns a peer's replication groups to nodes and ports, with the leaders spread evenly.

use std::net::{IpAddr, SocketAddr};

use super::Peer;

const REPLICA_COUNT: usize = 5;
const PORTS_PER_MEMBER: usize = 4;

pub struct Group {
    pub index: usize,
    /// The leader is first.
    pub members: Vec<Member>,
    /// On the leader's node.
    pub owner_address: SocketAddr,
}

#[derive(PartialEq, Eq)]
pub struct Member {
    pub node_index: usize,
    /// Unique per server process.
    pub name: String,
    pub client_address: SocketAddr,
    pub peer_address: SocketAddr,
    pub mqtt_address: SocketAddr,
}

/// Uses at most `4 * 5 * group_count` or `4 * addresses.len()` ports, from `first_port` on.
pub fn assign_groups(
    peer: Peer,
    group_count: usize,
    addresses: &[IpAddr],
    first_port: u16,
) -> Vec<Group> {
    let get_address = |node_index: usize, port_index: usize| {
        SocketAddr::new(addresses[node_index], first_port + port_index as u16)
    };
    let create_group = |index: usize| {
        let leader_index = index * addresses.len() / group_count;
        let create_member = |rank: usize| {
            let node_index = (leader_index + rank) % addresses.len();
            // An etcd process serves one group; a NATS process serves all groups of its node.
            let process_index = match peer {
                Peer::Etcd => index * REPLICA_COUNT + rank,
                Peer::Nats => node_index,
            };
            Member {
                node_index,
                name: format!("server-{process_index}"),
                client_address: get_address(node_index, process_index * PORTS_PER_MEMBER),
                peer_address: get_address(node_index, process_index * PORTS_PER_MEMBER + 1),
                mqtt_address: get_address(node_index, process_index * PORTS_PER_MEMBER + 3),
            }
        };
        Group {
            index,
            members: (0..REPLICA_COUNT).map(create_member).collect(),
            owner_address: get_address(leader_index, index * PORTS_PER_MEMBER + 2),
        }
    };
    (0..group_count).map(create_group).collect()
}
