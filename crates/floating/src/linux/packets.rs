//! Sends ARP announcements and probes (RFC 5227), and tickle ACKs.

use std::io::{self, Read};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use etherparse::{ArpEthIpv4Packet, ArpOperation, ArpPacket, Ethernet2Header, PacketBuilder};
use nix::libc::{ETH_P_ARP, IPPROTO_RAW};
use nix::sys::socket::{MsgFlags, sendto};
use socket2::{Domain, Socket, Type};

use super::interface::Interface;
use crate::Connection;

const BROADCAST_MAC: [u8; 6] = [0xff; 6];
const TIME_TO_LIVE: u8 = 64;
const ARP_PROBE_COUNT: usize = 3;
const ARP_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Packets to clients whose MAC address is not resolved yet occupy the socket's buffer.
const TICKLE_BUFFER_BYTES: usize = 1 << 20;

pub(super) struct PacketSender {
    /// Neither socket receives packets.
    ethernet_socket: Socket,
    ip_socket: Socket,
}

impl PacketSender {
    pub fn open() -> io::Result<Self> {
        let socket_type = Type::RAW.nonblocking();
        let ip_socket = Socket::new(Domain::IPV4, socket_type, Some(IPPROTO_RAW.into()))?;
        ip_socket.set_send_buffer_size(TICKLE_BUFFER_BYTES)?;
        Ok(Self { ethernet_socket: Socket::new(Domain::PACKET, socket_type, None)?, ip_socket })
    }

    /// It is an announcement if `sender` is `target`, and a probe if `sender` is unspecified.
    pub fn send_arp_request(
        &self,
        interface: &Interface,
        sender: Ipv4Addr,
        target: Ipv4Addr,
    ) -> io::Result<()> {
        let sender_mac = interface.link.addr().unwrap_or_default();
        let request = ArpEthIpv4Packet {
            operation: ArpOperation::REQUEST,
            sender_mac,
            sender_ipv4: sender.octets(),
            target_mac: [0; 6],
            target_ipv4: target.octets(),
        };
        let mut frame = Vec::new();
        let builder = PacketBuilder::ethernet2(sender_mac, BROADCAST_MAC).arp(request.into());
        builder.write(&mut frame).map_err(io::Error::other)?;
        sendto(self.ethernet_socket.as_raw_fd(), &frame, &interface.link, MsgFlags::empty())?;
        Ok(())
    }

    pub fn send_tickle_ack(&self, &Connection { server, client }: &Connection) -> io::Result<()> {
        let builder = PacketBuilder::ipv4(server.ip().octets(), client.ip().octets(), TIME_TO_LIVE);
        let mut packet = Vec::new();
        let builder = builder.tcp(server.port(), client.port(), 0, u16::MAX).ack(0);
        builder.write(&mut packet, &[]).map_err(io::Error::other)?;
        self.ip_socket.send_to(&packet, &SocketAddrV4::new(*client.ip(), 0).into()).map(drop)
    }

    /// Returns the first of the addresses in `targets` for which a machine answers, and its MAC.
    pub fn probe_addresses(
        &self,
        targets: &[(Interface, Ipv4Addr)],
    ) -> io::Result<Option<(Ipv4Addr, [u8; 6])>> {
        let protocol = i32::from((ETH_P_ARP as u16).to_be());
        let mut receiver = Socket::new(Domain::PACKET, Type::RAW, Some(protocol.into()))?;
        receiver.set_read_timeout(Some(ARP_PROBE_INTERVAL / 4))?;
        let mut frame = [0; 64];
        for _ in 0..ARP_PROBE_COUNT {
            for (interface, address) in targets {
                _ = self.send_arp_request(interface, Ipv4Addr::UNSPECIFIED, *address);
            }
            let deadline = Instant::now() + ARP_PROBE_INTERVAL;
            while Instant::now() < deadline {
                if let Ok(length) = receiver.read(&mut frame)
                    && let Some(packet) = parse_arp_frame(&frame[..length])
                    && targets.iter().any(|&(_, address)| address == packet.sender_ipv4_addr())
                {
                    return Ok(Some((packet.sender_ipv4_addr(), packet.sender_mac)));
                }
            }
        }
        Ok(None)
    }
}

fn parse_arp_frame(frame: &[u8]) -> Option<ArpEthIpv4Packet> {
    ArpPacket::from_slice(frame.get(Ethernet2Header::LEN..)?).ok()?.try_eth_ipv4().ok()
}
