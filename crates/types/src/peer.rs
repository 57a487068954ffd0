//! What the protocol knows about other nodes and the links to them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The order in which queued messages use a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// Tests whether a peer is alive. Congestion control never delays it, so its sender must limit it.
    Probe,
    /// Gossip, elections and votes: small, and sent before other traffic.
    Control,
    /// Traffic that a client is waiting for.
    Live,
    /// Repair, catch-up, code distribution and backup: paced below the other classes.
    Background,
}

/// What the transport has recently measured on the path to a peer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PathStatistics {
    /// Between the two sockets, so without the wait for either CPU.
    pub round_trip: Duration,
    /// Of the packets to the peer.
    pub loss_ratio: f32,
    pub max_datagram_bytes: usize,
}

/// What congestion adds to a round trip to a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PathDelay {
    /// In the queues of the network.
    pub network: Duration,
    /// In the queues of both nodes, while the path is overloaded. Probes bypass them.
    pub backlog: Duration,
}

/// The gossiped state of a replica ID. It decides what to try, never what is true.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerStatus {
    /// Alive for long enough to be given its cells back.
    Stable,
    /// Alive, but it started or returned within the last few seconds.
    Starting,
    /// Alive and voting, but it hands its cells to other hosts.
    Draining,
    /// Alive and voting, but much slower than its peers, so they take over its cells.
    Degraded,
    /// Suspected or confirmed down.
    Down,
    /// Not a member: retired, removed, or not yet gossiped.
    Unknown,
}

impl PeerStatus {
    pub fn is_alive(self) -> bool {
        matches!(self, Self::Stable | Self::Starting | Self::Draining | Self::Degraded)
    }
}

/// The delay in which a degraded board exceeds its peers. An earlier one can cause the later ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DegradationCause {
    Pauses,
    SlowCpu,
    SlowLink,
    PacketLoss,
    SlowDisk,
}

impl DegradationCause {
    pub const ALL: [Self; 5] =
        [Self::Pauses, Self::SlowCpu, Self::SlowLink, Self::PacketLoss, Self::SlowDisk];

    /// Returns the name that the API, the metrics and the log use.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Pauses => "pauses",
            Self::SlowCpu => "slow_cpu",
            Self::SlowLink => "slow_link",
            Self::PacketLoss => "packet_loss",
            Self::SlowDisk => "slow_disk",
        }
    }
}
