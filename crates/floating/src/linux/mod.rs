//! Applies an election's decisions to the Linux kernel and the LAN.
//!
//! It needs `CAP_NET_ADMIN` to assign addresses, and `CAP_NET_RAW` to send ARP and tickle ACKs.

mod interface;
mod netlink;
mod packets;
mod send_queues;

use std::io;
use std::net::Ipv4Addr;
use std::os::fd::RawFd;

use interface::{Interface, list_interfaces};
use netlink::AddressTable;
use nix::libc;
use packets::PacketSender;
use parking_lot::Mutex;

use crate::{NetworkChanges, Subnet};

/// Its methods can block, because the kernel serializes all network configuration.
pub struct HostNetwork {
    address_table: Mutex<AddressTable>,
    packet_sender: PacketSender,
    /// As of the last call of [`Self::list_subnets`].
    interfaces: Mutex<Vec<Interface>>,
}

impl HostNetwork {
    /// Changes nothing. Fails with `PermissionDenied` if the process lacks a capability.
    pub fn open() -> io::Result<Self> {
        Ok(Self {
            address_table: AddressTable::open()?.into(),
            packet_sender: PacketSender::open()?,
            interfaces: Mutex::default(),
        })
    }

    /// Returns the subnets of the interfaces that use ARP and have a link.
    pub fn list_subnets(&self) -> Vec<Subnet> {
        let interfaces = list_interfaces();
        let running = interfaces.iter().filter(|interface| interface.is_running);
        let subnets = running.map(|interface| interface.subnet).collect();
        *self.interfaces.lock() = interfaces;
        subnets
    }

    /// Fails if it cannot assign an address. Other errors need no handling: an address that is not
    /// removed expires, and packets are sent several times.
    pub fn apply_changes(&self, changes: &NetworkChanges) -> io::Result<()> {
        let mut address_table = self.address_table.lock();
        for (interface, address) in self.find_interfaces(&changes.released) {
            _ = address_table.remove_address(interface.get_index(), address);
        }
        for (interface, address) in self.find_interfaces(&changes.assigned) {
            address_table.assign_address(interface.get_index(), address)?;
        }
        for (interface, address) in self.find_interfaces(&changes.announced) {
            _ = self.packet_sender.send_arp_request(&interface, address, address);
        }
        for connection in &changes.tickled {
            _ = self.packet_sender.send_tickle_ack(connection);
        }
        Ok(())
    }

    /// True if a TCP connection from one of `addresses`, even a closed one, has yet to deliver data.
    pub fn has_unacknowledged_data(&self, addresses: &[Ipv4Addr]) -> bool {
        send_queues::list_sending_addresses().any(|address| addresses.contains(&address))
    }

    /// Returns one of `addresses` that another machine uses, with that machine's MAC address.
    pub fn find_conflict(&self, addresses: &[Ipv4Addr]) -> io::Result<Option<(Ipv4Addr, [u8; 6])>> {
        self.packet_sender.probe_addresses(&self.find_interfaces(addresses))
    }

    fn find_interfaces(&self, addresses: &[Ipv4Addr]) -> Vec<(Interface, Ipv4Addr)> {
        let interfaces = self.interfaces.lock();
        let find_interface = |&address| {
            let candidates =
                interfaces.iter().filter(|interface| interface.subnet.can_hold(address));
            Some((*candidates.min_by_key(|interface| !interface.is_running)?, address))
        };
        addresses.iter().filter_map(find_interface).collect()
    }
}

/// Aborts the connection of `socket` without closing the descriptor (`AF_UNSPEC` in connect(2)).
pub(crate) fn reset_connection(socket: RawFd) {
    let address = libc::sockaddr { sa_family: libc::AF_UNSPEC as _, sa_data: [0; 14] };
    // SAFETY: the pointer and length describe `address`, which the kernel only reads.
    unsafe { libc::connect(socket, &address, size_of_val(&address) as _) };
}
