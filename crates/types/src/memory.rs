//! The memory budget of a node.

/// Clients' requests. A node has this much as an ingress, and again as a host.
pub const NEW_REQUEST_BYTES: usize = 4 << 20;
/// The same for sends and for requests to system cells.
pub const COMMITTED_REQUEST_BYTES: usize = 1 << 20;
/// Replies that wait for their commit or confirmation.
pub const WITHHELD_REPLY_BYTES: usize = 2 << 20;
