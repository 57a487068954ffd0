//! Authenticated, encrypted and prioritized messages between nodes, over UDP datagrams.
//!
//! # Invariants
//!
//! - A message is delivered at most once, only to the `ReplicaId` that it was sent to, and only
//!   after both nodes have accepted each other's handshake payload. Messages are unordered.
//! - Every queue is bounded, and the work per packet does not grow with the number of peers.
//! - Apart from [`SwarmKey::generate`], this crate reads no clock or OS entropy and performs no
//!   I/O, so the same seed and inputs produce the same datagrams.
//!
//! [`Transport`] documents the calling order.

mod congestion;
mod event;
#[cfg(test)]
mod golden;
mod key;
mod message_queue;
mod mtu;
mod noise;
mod pacer;
mod path;
mod peer;
mod quota;
mod reassembly;
mod scheduler;
mod sequence_window;
mod session;
mod transfer;
mod transport;
pub mod wire;

use cellswarm_types::Priority;

pub use event::{Event, HandshakeError, SendError, Statistics};
pub use key::{InvalidSwarmKey, SwarmKey};
pub use transport::{HandshakePolicy, Received, Transport};
pub use wire::{
    MAX_DATAGRAM_BYTES, MAX_HANDSHAKE_PAYLOAD_BYTES, MAX_MESSAGE_BYTES, MAX_UNFRAGMENTED_BYTES,
    MIN_DATAGRAM_BYTES,
};

const PRIORITY_COUNT: usize = 4;
/// Highest first. Per-priority arrays are indexed by `priority as usize`.
const PRIORITIES: [Priority; PRIORITY_COUNT] =
    [Priority::Probe, Priority::Control, Priority::Live, Priority::Background];
