//! The identity of a message, by which a cell recognizes its retries.

use serde::{Deserialize, Serialize};

use crate::{SenderId, Version};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageId {
    pub sender: SenderId,
    pub sequence: u64,
    /// For a short-lived client: a committed version that it saw before the first attempt.
    pub since: Option<Version>,
    /// If set, the sender will never retry a sequence below `sequence - retry_window` on this
    /// cell, so the cell drops its record of them. It may differ between attempts.
    pub retry_window: Option<u64>,
    pub kind: SenderKind,
}

impl MessageId {
    /// Returns the ID of a plain sender: a client with its own counter.
    pub fn new(sender: SenderId, sequence: u64) -> Self {
        Self { sender, sequence, since: None, retry_window: None, kind: SenderKind::Client }
    }

    /// Ignores the fields that may differ between attempts.
    pub fn is_same_message(&self, other: &Self) -> bool {
        (self.sender, self.sequence) == (other.sender, other.sequence)
            && std::mem::discriminant(&self.kind) == std::mem::discriminant(&other.kind)
    }
}

/// Each kind has its own space of [`SenderId`]s, and no client protocol can select the kind.
///
/// `issued_at_s` is the swarm time, in seconds, at or before the message's first attempt, and never
/// rises on a retry. A cell that evicts a sender refuses every unknown message that was issued no
/// later than that sender's last one. So a wrong clock can cause a refusal, but no second effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SenderKind {
    Client,
    /// An ingress, for a request that had no ID.
    Node {
        issued_at_s: u64,
    },
    /// An MQTT connection. The message waits for the outcome of the sequence `predecessor`, which
    /// may differ between attempts.
    Connection {
        issued_at_s: u64,
        predecessor: Option<u64>,
    },
    /// A persistent MQTT session. It may retry at any time, so it is not evicted for being idle.
    Session {
        issued_at_s: u64,
    },
}

impl SenderKind {
    pub fn issued_at_s(self) -> Option<u64> {
        match self {
            Self::Client => None,
            Self::Node { issued_at_s }
            | Self::Connection { issued_at_s, .. }
            | Self::Session { issued_at_s } => Some(issued_at_s),
        }
    }
}
