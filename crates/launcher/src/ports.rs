//! Reserves loopback ports that stay available while their node is down.
//!
//! The ports are outside the ephemeral range, so no outgoing connection takes them. A node uses TCP
//! ports `n` and `n + 1` and UDP port `n + 1`. The launcher keeps UDP port `n` bound, which excludes
//! every other launcher from the pair.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::{Range, RangeInclusive};

use anyhow::{Context, Result};

const PORT_RANGE: Range<u16> = 12_000..32_000;
const MAX_CANDIDATE_COUNT: usize = 1000;
const EPHEMERAL_RANGE_PATH: &str = "/proc/sys/net/ipv4/ip_local_port_range";

pub(crate) struct PortReservation {
    pub first_port: u16,
    _lock_socket: UdpSocket,
}

impl PortReservation {
    /// Reserves the pair at `preferred_port` if it is free, else a random one.
    pub fn acquire(preferred_port: Option<u16>) -> Result<Self> {
        preferred_port
            .into_iter()
            .chain(list_candidate_ports(read_ephemeral_range()))
            .find_map(Self::try_acquire)
            .with_context(|| format!("cannot bind a loopback port in the range {PORT_RANGE:?}"))
    }

    fn try_acquire(first_port: u16) -> Option<Self> {
        let _lock_socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, first_port)).ok()?;
        let reservation = Self { first_port, _lock_socket };
        TcpListener::bind(reservation.http_address()).ok()?;
        TcpListener::bind(reservation.mqtt_address()).ok()?;
        UdpSocket::bind(reservation.listen_address()).ok()?;
        Some(reservation)
    }

    pub fn http_address(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.first_port).into()
    }

    pub fn mqtt_address(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.first_port | 1).into()
    }

    pub fn listen_address(&self) -> SocketAddr {
        self.mqtt_address()
    }
}

/// Returns `None` on other systems than Linux, whose default ranges are above [`PORT_RANGE`].
fn read_ephemeral_range() -> Option<RangeInclusive<u16>> {
    let text = std::fs::read_to_string(EPHEMERAL_RANGE_PATH).ok()?;
    let mut ports = text.split_whitespace().flat_map(str::parse);
    Some(ports.next()?..=ports.next()?)
}

/// Returns random even ports. Those whose pair overlaps `ephemeral_range` come last.
fn list_candidate_ports(ephemeral_range: Option<RangeInclusive<u16>>) -> Vec<u16> {
    let is_ephemeral = |port| ephemeral_range.as_ref().is_some_and(|range| range.contains(&port));
    let random_ports = std::iter::repeat_with(|| rand::random_range(PORT_RANGE) & !1);
    let mut ports: Vec<u16> = random_ports.take(MAX_CANDIDATE_COUNT).collect();
    ports.sort_by_key(|&port| is_ephemeral(port) || is_ephemeral(port | 1));
    ports
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefers_ports_outside_a_low_ephemeral_range() {
        let ports = list_candidate_ports(Some(16_384..=32_767));
        assert!(ports[..50].iter().all(|&port| port < 16_384));
    }

    #[test]
    fn does_not_reserve_a_pair_twice() {
        let first = PortReservation::acquire(None).unwrap();
        let second = PortReservation::acquire(Some(first.first_port)).unwrap();
        assert_ne!(first.first_port, second.first_port);
    }
}
