//! The network interfaces that can carry a floating address.

use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::libc::ARPHRD_ETHER;
use nix::net::if_::InterfaceFlags;
use nix::sys::socket::LinkAddr;

use crate::Subnet;

/// One IPv4 subnet of an interface.
#[derive(Clone, Copy)]
pub(super) struct Interface {
    pub link: LinkAddr,
    pub subnet: Subnet,
    pub is_running: bool,
}

impl Interface {
    pub fn get_index(&self) -> u32 {
        self.link.ifindex() as u32
    }
}

pub(super) fn list_interfaces() -> Vec<Interface> {
    let entries: Vec<_> = getifaddrs().into_iter().flatten().collect();
    let convert_entry = |entry: &InterfaceAddress| {
        let subnet = Subnet {
            interface_address: entry.address?.as_sockaddr_in()?.ip(),
            netmask: entry.netmask?.as_sockaddr_in()?.ip(),
        };
        // An alias has a name such as "eth0:1".
        let name = entry.interface_name.split(':').next()?;
        let mut siblings = entries.iter().filter(|sibling| sibling.interface_name == name);
        let link = siblings.find_map(|sibling| sibling.address?.as_link_addr().copied())?;
        let uses_arp =
            link.hatype() == ARPHRD_ETHER && !entry.flags.contains(InterfaceFlags::IFF_NOARP);
        let is_running = entry.flags.contains(InterfaceFlags::IFF_RUNNING);
        uses_arp.then_some(Interface { link, subnet, is_running })
    };
    entries.iter().filter_map(convert_entry).collect()
}
