//! What the protocol knows about other nodes and the links to them.

use serde::{Deserialize, Serialize};

/// The order in which queued messages use a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// Probes, gossip and votes: small, and never delayed by other traffic.
    Control,
    /// Traffic that a client is waiting for.
    Live,
    /// Repair, catch-up, code distribution and backup: paced below the other classes.
    Background,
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
    /// Suspected or confirmed down.
    Down,
    /// Not a member: retired, removed, or not yet gossiped.
    Unknown,
}

impl PeerStatus {
    pub fn is_alive(self) -> bool {
        matches!(self, Self::Stable | Self::Starting | Self::Draining)
    }
}
