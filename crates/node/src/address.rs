//! Resolves join addresses and chooses the address that the node advertises and keeps it current.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use nix::ifaddrs::getifaddrs;
use nix::net::if_::InterfaceFlags;

use crate::socket::convert_address;
use crate::{NodeConfig, NodeError, NodeHandle};

const MIN_RESOLUTION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RESOLUTION_INTERVAL: Duration = Duration::from_secs(60);
const ADDRESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct JoinAddresses {
    pub literal_addresses: Vec<SocketAddr>,
    host_names: Vec<String>,
}

impl JoinAddresses {
    pub fn parse(texts: &[String]) -> Result<Self, NodeError> {
        let is_host_name = |host: &str| {
            let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
            !host.is_empty() && host.bytes().all(is_allowed)
        };
        let mut addresses = Self::default();
        for text in texts.iter().map(|text| text.trim()).filter(|text| !text.is_empty()) {
            match (text.parse(), text.rsplit_once(':')) {
                (Ok(address), _) => addresses.literal_addresses.push(address),
                (_, Some((host, port))) if is_host_name(host) && port.parse::<u16>().is_ok() => {
                    addresses.host_names.push(text.into());
                }
                _ => return Err(NodeError::InvalidJoinAddress(text.into())),
            }
        }
        Ok(addresses)
    }

    /// Omits the names that do not resolve.
    pub async fn resolve_host_names(&self) -> Vec<SocketAddr> {
        let mut addresses = Vec::new();
        for host_name in &self.host_names {
            addresses.extend(tokio::net::lookup_host(host_name).await.into_iter().flatten());
        }
        addresses
    }

    /// Keeps the node's join addresses current. A name keeps its last addresses while DNS is down.
    pub async fn resolve_periodically(self, node: NodeHandle, local_address: SocketAddr) {
        let mut resolved_addresses = vec![Vec::new(); self.host_names.len()];
        let mut interval = MIN_RESOLUTION_INTERVAL;
        while !self.host_names.is_empty() {
            for (host_name, addresses) in self.host_names.iter().zip(&mut resolved_addresses) {
                let has_same_family =
                    |address: &SocketAddr| address.is_ipv4() == local_address.is_ipv4();
                match tokio::net::lookup_host(host_name).await {
                    Ok(found) => *addresses = found.filter(has_same_family).collect(),
                    Err(error) => tracing::warn!(%error, "cannot resolve join address {host_name}"),
                }
            }
            let addresses = [self.literal_addresses.clone(), resolved_addresses.concat()].concat();
            node.queue_job(|event_loop| {
                event_loop.runtime.get_membership_mut().set_join_addresses(addresses);
            });
            tokio::time::sleep(interval).await;
            interval = MAX_RESOLUTION_INTERVAL.min(2 * interval);
        }
    }
}

/// `local_address` is the bound address, which has a port even if the configured port is 0.
pub fn choose_advertised_address(
    config: &NodeConfig,
    local_address: SocketAddr,
    join_addresses: &JoinAddresses,
) -> Result<SocketAddr, NodeError> {
    let mut address = config.advertised_address.unwrap_or(local_address);
    if config.advertised_address.is_none() && address.ip().is_unspecified() {
        let destinations = join_addresses.literal_addresses.iter();
        let candidates = destinations
            .filter_map(|&destination| find_source_ip(local_address.ip(), destination))
            .chain(list_interface_ips().filter(|ip| ip.is_ipv4() == local_address.is_ipv4()));
        let is_link_local = |ip: &IpAddr| matches!(ip, IpAddr::V4(ip) if ip.is_link_local());
        let preferred_ip = candidates.min_by_key(|ip| (ip.is_loopback(), is_link_local(ip)));
        address.set_ip(preferred_ip.unwrap_or(local_address.ip()));
    }
    if address.ip().is_unspecified() || address.port() == 0 {
        return Err(NodeError::InvalidAdvertisedAddress(address));
    }
    Ok(address)
}

/// Announces each change of the detected address, such as after a new DHCP lease. A node that has
/// lost its network keeps its last address.
pub async fn follow_address_changes(
    config: NodeConfig,
    local_address: SocketAddr,
    join_addresses: JoinAddresses,
    node: NodeHandle,
) {
    if config.advertised_address.is_some() || !local_address.ip().is_unspecified() {
        return;
    }
    loop {
        if let Ok(address) = choose_advertised_address(&config, local_address, &join_addresses)
            && !address.ip().is_loopback()
        {
            let profile = config.create_profile(node.get_replica_id(), address);
            node.queue_job(move |event_loop| {
                let membership = event_loop.runtime.get_membership_mut();
                if membership.get_local_member().profile.node_address != address {
                    tracing::info!(%address, "the node's address has changed");
                    membership.set_addresses(&profile);
                }
            });
        }
        tokio::time::sleep(ADDRESS_CHECK_INTERVAL).await;
    }
}

/// Returns the broadcast address of the subnet in which an interface has `local_ip`.
pub fn find_broadcast_ip(local_ip: IpAddr) -> Option<Ipv4Addr> {
    getifaddrs().ok()?.find_map(|interface| {
        let ip = interface.address?.as_sockaddr_in()?.ip();
        let netmask = interface.netmask?.as_sockaddr_in()?.ip();
        (local_ip == ip && interface.flags.contains(InterfaceFlags::IFF_BROADCAST))
            .then(|| ip | !netmask)
    })
}

/// Connecting a UDP socket looks up the route and sends nothing.
fn find_source_ip(unspecified_ip: IpAddr, destination: SocketAddr) -> Option<IpAddr> {
    let socket = UdpSocket::bind((unspecified_ip, 0)).ok()?;
    socket.connect(destination).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

fn list_interface_ips() -> impl Iterator<Item = IpAddr> {
    let interfaces = getifaddrs().into_iter().flatten();
    interfaces
        .filter(|interface| interface.flags.contains(InterfaceFlags::IFF_RUNNING))
        .filter(|interface| interface.interface_name != cellswarm_floating::ADDRESS_LABEL)
        .filter_map(|interface| Some(convert_address(interface.address?)?.ip()))
        .filter(|ip| !matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local()))
}
