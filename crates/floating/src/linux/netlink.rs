//! Assigns addresses to interfaces.
//!
//! # Invariant
//!
//! Each address has a short lifetime, so it stops answering when its process is killed or paused.
//! Its prefix is /32, so it adds no route and is never the source of the node's own traffic.

use std::io;
use std::net::Ipv4Addr;

use netlink_packet_core::{
    Emitable, NLM_F_ACK, NLM_F_CREATE, NLM_F_REPLACE, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_route::address::{AddressAttribute, AddressCacheInfo, AddressMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use netlink_sys::{Socket, SocketAddr};
use nix::libc::NETLINK_ROUTE;

use crate::ADDRESS_LABEL;
use crate::timing::ADDRESS_LIFETIME;

pub(super) struct AddressTable(Socket);

fn create_message(interface_index: u32, address: Ipv4Addr) -> AddressMessage {
    let mut message = AddressMessage::default();
    message.header.family = AddressFamily::Inet;
    message.header.prefix_len = 32;
    message.header.index = interface_index;
    message.attributes = vec![
        AddressAttribute::Local(address.into()),
        AddressAttribute::Address(address.into()),
        AddressAttribute::Label(ADDRESS_LABEL.into()),
    ];
    message
}

impl AddressTable {
    pub fn open() -> io::Result<Self> {
        let mut table = Self(Socket::new(NETLINK_ROUTE)?);
        table.0.connect(&SocketAddr::new(0, 0))?;
        // No interface has the index 0, and the kernel checks the capability first.
        match table.remove_address(0, Ipv4Addr::UNSPECIFIED) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Err(error),
            _ => Ok(table),
        }
    }

    /// Adds `address`, or restarts its lifetime.
    pub fn assign_address(&mut self, interface_index: u32, address: Ipv4Addr) -> io::Result<()> {
        let mut lifetimes = AddressCacheInfo::default();
        lifetimes.ifa_valid = ADDRESS_LIFETIME.as_secs() as u32;
        lifetimes.ifa_preferred = lifetimes.ifa_valid;
        let mut message = create_message(interface_index, address);
        message.attributes.push(AddressAttribute::CacheInfo(lifetimes));
        self.send_request(RouteNetlinkMessage::NewAddress(message), NLM_F_CREATE | NLM_F_REPLACE)
    }

    pub fn remove_address(&mut self, interface_index: u32, address: Ipv4Addr) -> io::Result<()> {
        self.send_request(
            RouteNetlinkMessage::DelAddress(create_message(interface_index, address)),
            0,
        )
    }

    fn send_request(&mut self, message: RouteNetlinkMessage, flags: u16) -> io::Result<()> {
        let mut request = NetlinkMessage::from(message);
        request.header.flags = NLM_F_REQUEST | NLM_F_ACK | flags;
        let mut buffer = Vec::new();
        request.emit(&mut buffer).map_err(io::Error::other)?;
        self.0.send(&buffer, 0)?;
        let (reply, _) = self.0.recv_from_full()?;
        match NetlinkMessage::<RouteNetlinkMessage>::deserialize(&reply)
            .map_err(io::Error::other)?
            .payload
        {
            NetlinkPayload::Error(error) if !error.is_ack() => Err(error.to_io()),
            _ => Ok(()),
        }
    }
}
