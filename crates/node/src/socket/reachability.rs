//! Classifies destinations by how likely their packets are to wait for address resolution.
//!
//! The kernel charges a packet to its socket's send buffer until the packet leaves the interface,
//! including the 3 s for which it waits for an ARP reply that never comes. Each class therefore has
//! its own socket, so that powered-off neighbours cannot block traffic to live peers.

use std::net::SocketAddr;
use std::time::Duration;

use cellswarm_types::Timestamp;
use rustc_hash::FxHashMap;

/// Linux keeps using a neighbour entry for at least 8 s after the neighbour's last response.
const RESPONSIVE_DURATION: Duration = Duration::from_secs(5);
/// Bounds the share of the `Idle` socket's buffer that one unreachable address can occupy.
const MAX_IDLE_PACKET_COUNT: u32 = 6;
const MAX_ADDRESS_COUNT: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reachability {
    /// A datagram arrived from the address within [`RESPONSIVE_DURATION`].
    Responsive,
    Idle,
    /// The address has not answered [`MAX_IDLE_PACKET_COUNT`] packets.
    Unresponsive,
}

#[derive(Default)]
struct AddressState {
    responsive_until: Timestamp,
    unanswered_count: u32,
}

#[derive(Default)]
pub struct ReachabilityTable {
    addresses: FxHashMap<SocketAddr, AddressState>,
}

impl ReachabilityTable {
    pub fn record_receipt(&mut self, now: Timestamp, source: SocketAddr) {
        *self.get_state(source) =
            AddressState { responsive_until: now + RESPONSIVE_DURATION, unanswered_count: 0 };
    }

    /// Counts one packet to `destination` and returns its class.
    pub fn classify_packet(&mut self, now: Timestamp, destination: SocketAddr) -> Reachability {
        let state = self.get_state(destination);
        if now < state.responsive_until {
            Reachability::Responsive
        } else if state.unanswered_count < MAX_IDLE_PACKET_COUNT {
            state.unanswered_count += 1;
            Reachability::Idle
        } else {
            Reachability::Unresponsive
        }
    }

    fn get_state(&mut self, address: SocketAddr) -> &mut AddressState {
        if self.addresses.len() >= MAX_ADDRESS_COUNT {
            self.addresses.clear();
        }
        self.addresses.entry(address).or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn demotes_an_address_until_it_answers() {
        let mut table = ReachabilityTable::default();
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        table.record_receipt(Timestamp(0), address);
        assert_eq!(table.classify_packet(Timestamp(1), address), Reachability::Responsive);

        let now = Timestamp(0) + RESPONSIVE_DURATION;
        for _ in 0..MAX_IDLE_PACKET_COUNT {
            assert_eq!(table.classify_packet(now, address), Reachability::Idle);
        }
        assert_eq!(table.classify_packet(now, address), Reachability::Unresponsive);

        table.record_receipt(now, address);
        assert_eq!(table.classify_packet(now, address), Reachability::Responsive);
    }
}
