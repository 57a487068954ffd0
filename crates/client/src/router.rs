//! Selects the node for each attempt: the first responsive one of the cell's last host and its
//! target, else any responsive node. So a failed host's calls go to the replica that takes over.
//!
//! A member that is not among the configured URLs is a last resort until a probe reaches it, so
//! unreachable member addresses, as behind a NAT, add no latency to calls.

use std::sync::Arc;
use std::time::Duration;

use cellswarm_api::{DEFAULT_REPLICA_COUNT, MemberInfo};
use cellswarm_membership::{Placement, PlacementMember};
use cellswarm_types::{CellId, ReplicaId};
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::http::HttpClient;
use crate::node::Node;
use crate::{ClientConfig, ClientError, HostId, Protocol};

/// The minimum age of the member list before a host that is not in it causes a refresh.
const UNKNOWN_HOST_REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// The same for a host that answers through other nodes only: its address may have changed.
const UNREACHABLE_HOST_REFRESH_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct Router {
    http: HttpClient,
    protocol: Protocol,
    host_capacity: usize,
    configured_nodes: Vec<Arc<Node>>,
    table: Mutex<RoutingTable>,
}

#[derive(Default)]
struct RoutingTable {
    /// The configured nodes and the members.
    nodes: Vec<Arc<Node>>,
    members: FxHashMap<HostId, Arc<Node>>,
    hosts: FxHashMap<CellId, Arc<Node>>,
    /// Only a hint: it may be outdated, and it assumes the default replica count.
    placement: Placement,
    last_refresh_time: Option<Instant>,
}

impl Router {
    pub fn new(config: &ClientConfig) -> Result<Self, ClientError> {
        if config.urls.is_empty() {
            return Err(ClientError::InvalidArgument("at least one node URL is required".into()));
        }
        let http = HttpClient::new(config)?;
        let mut nodes = Vec::new();
        for url in &config.urls {
            let node = Node::new(http.create_endpoint(url)?, config.protocol);
            node.health.mark_responsive();
            nodes.push(node);
        }
        Ok(Self {
            http,
            protocol: config.protocol,
            host_capacity: config.cell_cache_capacity,
            configured_nodes: nodes.clone(),
            table: RoutingTable { nodes, ..RoutingTable::default() }.into(),
        })
    }

    /// Returns a node for which `is_eligible` holds. If none of them is responsive, prefers the
    /// configured nodes.
    pub fn select_node(
        &self,
        cell: Option<CellId>,
        is_eligible: impl Fn(&Arc<Node>) -> bool,
    ) -> Option<Arc<Node>> {
        let table = self.table.lock();
        let is_usable = |node: &&Arc<Node>| is_eligible(node) && node.check_health();
        cell.and_then(|cell| table.find_host(cell, is_usable))
            .or_else(|| table.nodes.choose(&mut rand::rng()).filter(is_usable))
            .or_else(|| {
                choose_node(&table.nodes, |node| {
                    is_eligible(node) && node.health.get_silence_start_time().is_some()
                })
            })
            .or_else(|| choose_node(&self.configured_nodes, &is_eligible))
            .or_else(|| choose_node(&table.nodes, &is_eligible))
            .cloned()
    }

    /// After a failure of the host, returns the replica that takes over.
    pub fn get_responsive_host(&self, cell: CellId) -> Option<Arc<Node>> {
        self.table.lock().find_host(cell, |node| node.check_health()).cloned()
    }

    /// Caches `host` for `cell`. Returns true if the caller must refresh the member list.
    pub fn record_host(&self, cell: CellId, host: &HostId) -> bool {
        let table = &mut *self.table.lock();
        let Some(node) = table.members.get(host) else {
            table.hosts.remove(&cell);
            return table.try_start_refresh(UNKNOWN_HOST_REFRESH_INTERVAL);
        };
        table.hosts.insert(cell, node.clone());
        if table.hosts.len() > self.host_capacity {
            table.hosts.retain(|_, _| rand::random());
        }
        !node.check_health() && table.try_start_refresh(UNREACHABLE_HOST_REFRESH_INTERVAL)
    }

    /// Replaces the member list. A node whose URL is unchanged keeps its connection.
    pub fn set_members(&self, members: &[MemberInfo]) {
        let placed_members = Vec::from_iter(members.iter().filter_map(parse_placement_member));
        let placement = Placement::new(&placed_members, DEFAULT_REPLICA_COUNT);
        let table = &mut *self.table.lock();
        table.placement = placement;
        let index_by_url = |nodes: &[Arc<Node>]| -> FxHashMap<_, _> {
            nodes.iter().map(|node| (node.endpoint.url.clone(), node.clone())).collect()
        };
        let previous_nodes = index_by_url(&table.nodes);
        let mut nodes = index_by_url(&self.configured_nodes);
        table.members.clear();
        for member in members {
            let Some((replica, node)) = self.parse_member(member) else { continue };
            let node = previous_nodes.get(&node.endpoint.url).cloned().unwrap_or(node);
            table.members.insert(HostId::Name(member.name.clone()), node.clone());
            table.members.insert(HostId::Replica(replica), node.clone());
            nodes.insert(node.endpoint.url.clone(), node);
        }
        table.nodes = nodes.into_values().collect();
        table.last_refresh_time = Some(Instant::now());
    }

    /// Members are addressed with the scheme of the first configured URL.
    pub fn close_connections(&self) {
        let table = self.table.lock();
        let nodes = self.configured_nodes.iter().chain(&table.nodes).chain(table.members.values());
        nodes.for_each(|node| node.close_connection());
    }

    fn parse_member(&self, member: &MemberInfo) -> Option<(ReplicaId, Arc<Node>)> {
        let replica = parse_replica_id(member)?;
        let (scheme, _) = self.configured_nodes[0].endpoint.url.split_once("://")?;
        let url = format!("{scheme}://{}", member.http_address.as_ref()?);
        Some((replica, Node::new(self.http.create_endpoint(&url).ok()?, self.protocol)))
    }
}

fn parse_replica_id(member: &MemberInfo) -> Option<ReplicaId> {
    u64::from_str_radix(&member.replica_id, 16).ok().map(ReplicaId)
}

/// Returns `None` for a member that the nodes leave out of their placement.
fn parse_placement_member(member: &MemberInfo) -> Option<PlacementMember> {
    let parse_label = |label: &String| (!label.is_empty()).then(|| label.clone());
    matches!(member.status.as_str(), "alive" | "down" | "draining").then_some(PlacementMember {
        name: member.name.clone(),
        replica: parse_replica_id(member)?,
        power: parse_label(&member.power),
        rack: parse_label(&member.rack),
        weight: member.weight,
    })
}

fn choose_node(
    nodes: &[Arc<Node>],
    is_eligible: impl Fn(&Arc<Node>) -> bool,
) -> Option<&Arc<Node>> {
    nodes.iter().filter(|node| is_eligible(node)).choose(&mut rand::rng())
}

impl RoutingTable {
    /// Returns the first node of the last host and the target of `cell` for which `is_usable` holds.
    fn find_host(
        &self,
        cell: CellId,
        is_usable: impl Fn(&&Arc<Node>) -> bool,
    ) -> Option<&Arc<Node>> {
        let get_member = |replica| self.members.get(&HostId::Replica(replica));
        self.hosts.get(&cell).filter(&is_usable).or_else(|| {
            self.placement.select_replicas(cell).into_iter().filter_map(get_member).find(is_usable)
        })
    }

    fn try_start_refresh(&mut self, interval: Duration) -> bool {
        let is_due = self.last_refresh_time.is_none_or(|time| time.elapsed() >= interval);
        if is_due {
            self.last_refresh_time = Some(Instant::now());
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefers_the_last_host_and_then_the_target_in_order() {
        let members = Vec::from_iter((1..=20).map(|index| MemberInfo {
            degradation: None,
            name: format!("node-{index}"),
            status: "alive".to_owned(),
            power: format!("strip-{}", index / 2),
            rack: String::new(),
            zone: String::new(),
            weight: 100,
            replica_id: ReplicaId(index).to_string(),
            address: String::new(),
            http_address: Some(format!("127.0.0.1:{index}")),
        }));
        let format_url = |replica: ReplicaId| format!("http://127.0.0.1:{}", replica.0);
        let urls = (1..=20).map(ReplicaId).map(format_url);
        let router = Router::new(&ClientConfig::new(urls, "token")).unwrap();
        router.set_members(&members);
        let placed_members = Vec::from_iter(members.iter().filter_map(parse_placement_member));
        let cell = CellId(7);
        let target = Placement::new(&placed_members, 5).select_replicas(cell);
        router.record_host(cell, &HostId::Replica(target[3]));
        for rank in [3, 0, 1, 2, 4] {
            let node = router.select_node(Some(cell), |_| true).unwrap();
            assert_eq!(node.endpoint.url, format_url(target[rank]));
            assert!(router.get_responsive_host(cell).is_some_and(|host| Arc::ptr_eq(&host, &node)));
            node.health.mark_unresponsive();
        }
        let node = router.select_node(Some(cell), |_| true).unwrap();
        assert!(node.health.get_silence_start_time().is_some());
    }
}
