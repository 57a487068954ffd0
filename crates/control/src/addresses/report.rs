//! Reports how clients reach this node, and merges such reports into the list of addresses.

use cellswarm_api::{FloatingAddress, NodeNetwork, NodeStatus};

use crate::FloatingAddressService;

const NEIGHBOR_LIMIT_PATH: &str = "/proc/sys/net/ipv4/neigh/default/gc_thresh3";
const NEIGHBOR_TABLE_PATH: &str = "/proc/net/arp";

impl FloatingAddressService {
    pub(crate) fn describe_network(&self) -> NodeNetwork {
        let mut report = NodeNetwork::default();
        if let Some(service) = self.service.get() {
            let held_addresses = service.election.lock().list_held_addresses();
            report
                .floating_addresses
                .extend(held_addresses.into_iter().map(|address| (address, 0)));
            report.floating_address_fault = service.network.as_ref().err().cloned();
        }
        let Some(profile) = self.find_local_member().map(|member| member.profile) else {
            return report;
        };
        let mqtt_port = profile.mqtt_address.map(|address| address.port());
        report.is_mqtt_disabled = mqtt_port.is_none();
        for (server, count) in self.connections.count_connections() {
            if let Some(total) = report.floating_addresses.get_mut(server.ip()) {
                *total += count;
            } else if Some(server.port()) == mqtt_port {
                report.direct_device_count += count;
            }
        }
        if !profile.node_address.ip().is_loopback() {
            let read_text = |path| std::fs::read_to_string(path).unwrap_or_default();
            report.neighbor_table_limit = read_text(NEIGHBOR_LIMIT_PATH).trim().parse().ok();
            report.neighbor_count = read_text(NEIGHBOR_TABLE_PATH).lines().skip(1).count() as u32;
        }
        report
    }

    /// Returns the pool, with the holders and connections that `nodes` report.
    pub fn describe_floating_addresses(&self, nodes: &[NodeStatus]) -> Vec<FloatingAddress> {
        let pool = self.catalog.get_catalog().get_address_pool();
        let describe_address = |(address, zone)| FloatingAddress {
            address,
            zone,
            nodes: Vec::new(),
            connection_count: 0,
        };
        let mut addresses: Vec<_> = pool.into_iter().map(describe_address).collect();
        for node in nodes {
            for (address, count) in
                node.health.iter().flat_map(|health| &health.network.floating_addresses)
            {
                if let Ok(index) = addresses.binary_search_by_key(address, |other| other.address) {
                    addresses[index].nodes.push(node.member.name.clone());
                    addresses[index].connection_count += count;
                }
            }
        }
        addresses
    }
}
