//! The wire format of gossip.

use std::net::SocketAddr;

use cellswarm_types::{Priority, ReplicaId, SwarmTime, codec};
use serde::{Deserialize, Serialize};

use crate::{Incarnation, Member};

/// The size limit of every message except an anti-entropy response.
pub const MAX_GOSSIP_BYTES: usize = 1280;
/// The space for updates that remains after the largest possible header.
pub(super) const MAX_UPDATE_BYTES: usize = MAX_GOSSIP_BYTES - 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    /// A member, or the sender of the message just handled, which may not be a member.
    Replica(ReplicaId),
    /// Whichever node listens at this address.
    Address(SocketAddr),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transmit {
    pub destination: Destination,
    pub priority: Priority,
    pub message: Vec<u8>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Message {
    pub swarm_time: SwarmTime,
    pub catalog_version: u64,
    pub body: Body,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Body {
    /// `requester` is set if the sender relays an `IndirectPing`, and is echoed in the `Ack`.
    Ping {
        requester: Option<ReplicaId>,
    },
    Ack {
        requester: Option<ReplicaId>,
        table_digest: u32,
        uptime_ms: u64,
    },
    /// Asks the receiver to ping `target`. It also sends its own `Ack`.
    IndirectPing {
        target: ReplicaId,
    },
    IndirectAck {
        target: ReplicaId,
    },
    /// Recent changes, which the receiver forwards if they are new to it.
    Broadcast(Vec<Update>),
    /// The sender's own record, and its record of the receiver. Answered by `Records`.
    Join {
        sender: Box<Member>,
        receiver: Option<Box<Member>>,
    },
    /// The sender's little-endian bucket digests. Answered by `Records`.
    SyncRequest(Vec<[u8; 4]>),
    /// Table contents of any age.
    Records(Vec<Update>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Update {
    Record(Box<Member>),
    /// A short form, so that the failure of a whole power domain fits one packet.
    Down {
        replica: ReplicaId,
        incarnation: Incarnation,
    },
    Removal(ReplicaId),
    /// A short form for a restart or a refutation, which all members make after a partition. It
    /// applies only if the receiver's record, made alive in `incarnation`, has `digest`.
    Alive {
        replica: ReplicaId,
        incarnation: Incarnation,
        digest: [u8; 4],
    },
}

impl From<&Member> for Update {
    fn from(member: &Member) -> Self {
        Self::Record(Box::new(member.clone()))
    }
}

/// Returns the longest prefix of `updates` whose encoding fits `max_bytes`.
pub(super) fn take_updates(updates: impl Iterator<Item = Update>, max_bytes: usize) -> Vec<Update> {
    let mut encoding = Vec::new();
    let prefix = updates.take_while(|update| {
        codec::encode_into(update, &mut encoding);
        encoding.len() <= max_bytes
    });
    prefix.collect()
}
