//! What the transport reports to its caller: events, errors and statistics.

use std::net::SocketAddr;

use cellswarm_types::ReplicaId;
use cellswarm_types::version::{MIN_CLUSTER_VERSION, get_max_cluster_version};
use serde::Serialize;

use crate::wire::MAX_MESSAGE_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// A session with `peer` is ready. Simultaneous handshakes can report this twice.
    Established { peer: ReplicaId, address: SocketAddr },
    /// `peer` is `None` if the remote node has not been identified.
    HandshakeFailed { peer: Option<ReplicaId>, address: SocketAddr, error: HandshakeError },
}

/// `WrongKey` and `IncompatibleVersion` cannot be authenticated, and close no session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandshakeError {
    #[error("the remote node uses a different swarm key; give every node the same key file")]
    WrongKey,
    #[error(
        "the remote node uses wire version {remote_version} and this node supports \
         {MIN_CLUSTER_VERSION} to {}; install the later release on both, and see `cellswarm upgrade status`",
        get_max_cluster_version()
    )]
    IncompatibleVersion { remote_version: u16 },
    #[error("the address belongs to replica {actual}")]
    WrongReplica { actual: ReplicaId },
    #[error("the address belongs to this node, or to a copy of its data directory")]
    OwnAddress,
    #[error("this node refused the remote node's handshake payload")]
    PayloadRefused,
    #[error("no response; check that the remote node is running and its UDP port is reachable")]
    TimedOut,
}

/// The message was not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("message of {message_bytes} bytes is above the limit of {MAX_MESSAGE_BYTES}")]
    TooLarge { message_bytes: usize },
    #[error("no address is known for replica {peer}")]
    UnknownPeer { peer: ReplicaId },
    #[error("the send queue for replica {peer} is full; retry later")]
    QueueFull { peer: ReplicaId },
}

/// Counters since the start, followed by gauges. Byte counts exclude IP and UDP headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Statistics {
    pub sent_packets: u64,
    pub sent_bytes: u64,
    pub received_packets: u64,
    pub received_bytes: u64,
    /// The packets that peers sent before a received one, and that had not arrived by then.
    pub skipped_packets: u64,
    /// Messages that `send_message` accepted.
    pub sent_messages: u64,
    pub received_messages: u64,
    /// Messages for which `send_message` returned an error.
    pub refused_messages: u64,
    /// Unfragmented messages that expired in the queue, or whose handshake failed.
    pub dropped_messages: u64,
    pub retransmitted_fragments: u64,
    pub abandoned_transfers: u64,
    /// How often the MTU of a path has been lowered.
    pub mtu_reductions: u64,
    pub established_sessions: u64,
    /// All `HandshakeFailed` events, including those of the next two counters.
    pub failed_handshakes: u64,
    pub wrong_key_handshakes: u64,
    pub incompatible_version_handshakes: u64,
    /// Datagrams that are malformed, fail authentication or name no session.
    pub invalid_packets: u64,
    /// Authentic packets that are duplicates or older than the replay window.
    pub replayed_packets: u64,

    pub peer_count: u64,
    /// Bytes of fragmented messages that are queued or unacknowledged.
    pub transfer_bytes: u64,
    pub reassembly_bytes: u64,
}
