//! The probes between nodes, and what they have shown about one peer.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::connections::{Connection, ConnectionCursor, ConnectionMirror, ConnectionPage};
use crate::timing::MAX_EVIDENCE_AGE;

/// The IPv4 subnet of an Ethernet or Wi-Fi interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subnet {
    pub interface_address: Ipv4Addr,
    pub netmask: Ipv4Addr,
}

impl Subnet {
    /// Returns false for the interface's own address, and the network and broadcast addresses.
    pub fn can_hold(&self, address: Ipv4Addr) -> bool {
        let network = self.interface_address & self.netmask;
        address & self.netmask == network
            && ![self.interface_address, network, network | !self.netmask].contains(&address)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Probe {
    /// The caller's addresses. A callee that holds one too announces it again.
    pub(crate) held_addresses: Vec<Ipv4Addr>,
    /// A standby asks for the callee's connections from here.
    pub(crate) cursor: Option<ConnectionCursor>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProbeReply {
    pub(crate) held_addresses: Vec<Ipv4Addr>,
    /// The subnets in which the callee would hold an address now.
    pub(crate) subnets: Vec<Subnet>,
    pub(crate) connections: Option<ConnectionPage>,
}

/// What a peer does about one address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PeerRole {
    Holder,
    Eligible,
    /// It is silent, or cannot hold the address.
    Unavailable,
    Unknown,
}

#[derive(Default)]
pub(crate) struct PeerState {
    pub mirror: ConnectionMirror,
    probe_time: Option<Instant>,
    is_probe_pending: bool,
    /// The time of the last result, and the reply unless the probe timed out.
    result: Option<(Instant, Option<ProbeReply>)>,
}

impl PeerState {
    pub fn has_recent_result(&self, now: Instant) -> bool {
        self.result.as_ref().is_some_and(|&(time, _)| now - time < MAX_EVIDENCE_AGE)
    }

    pub fn has_recent_reply(&self, now: Instant) -> bool {
        self.has_recent_result(now) && !self.is_silent()
    }

    pub fn is_silent(&self) -> bool {
        matches!(self.result, Some((_, None)))
    }

    /// Returns the role at the last result, however old that is.
    pub fn get_role(&self, address: Ipv4Addr) -> PeerRole {
        match &self.result {
            None => PeerRole::Unknown,
            Some((_, Some(reply))) if reply.held_addresses.contains(&address) => PeerRole::Holder,
            Some((_, Some(reply)))
                if reply.subnets.iter().any(|subnet| subnet.can_hold(address)) =>
            {
                PeerRole::Eligible
            }
            Some(_) => PeerRole::Unavailable,
        }
    }

    /// Returns true, and expects a call of `record_result`, if a probe is due after `interval`.
    pub fn start_probe(&mut self, now: Instant, interval: Duration) -> bool {
        let is_due =
            !self.is_probe_pending && self.probe_time.is_none_or(|time| now - time >= interval);
        if is_due {
            (self.probe_time, self.is_probe_pending) = (Some(now), true);
        }
        is_due
    }

    pub fn get_probe_age(&self, now: Instant) -> Duration {
        now - self.probe_time.unwrap_or(now)
    }

    pub fn cancel_probe(&mut self) {
        (self.probe_time, self.is_probe_pending) = (None, false);
    }

    /// Returns the connections that a restart of the peer has orphaned.
    pub fn record_result(
        &mut self,
        now: Instant,
        mut reply: Option<ProbeReply>,
    ) -> Vec<Connection> {
        let page = reply.as_mut().and_then(|reply| reply.connections.take());
        (self.result, self.is_probe_pending) = (Some((now, reply)), false);
        page.map(|page| self.mirror.apply_page(page)).unwrap_or_default()
    }
}
