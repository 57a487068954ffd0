//! The memory budget of a node with its child processes. Every node-wide limit in bytes is here.
//!
//! Four parts are fixed. The rest is shared by compiled code, script processes, connections and
//! buffers. Each buffer has a limit that holds its largest item, so together they exceed
//! the shared part. The node therefore measures its memory, and above [`PRESSURE_BYTES`] it divides
//! the limits that clients can fill by [`PRESSURE_DIVISOR`]. See docs/flow-control.md.

use crate::MAX_PAYLOAD_BYTES;

const MIB: usize = 1 << 20;

pub const NODE_BYTES: usize = 64 * MIB;

/// The pages of the executable and libraries that are in use.
pub const EXECUTABLE_BYTES: usize = 16 * MIB;
/// Stacks, the member table, sessions, the route cache and the store's buffers.
const BASE_BYTES: usize = 4 * MIB;
pub const REPLICA_TABLE_BYTES: usize = 8 * MIB;
/// The default of `--cache-mib`.
pub const VALUE_CACHE_BYTES: usize = 8 * MIB;
const SHARED_BYTES: usize = 22 * MIB;
/// For the growth between two measurements, and for the reduced limits.
const RESERVE_BYTES: usize = 6 * MIB;

/// The anonymous memory from which a node with default settings is under pressure.
pub const PRESSURE_BYTES: usize =
    BASE_BYTES + REPLICA_TABLE_BYTES + VALUE_CACHE_BYTES + SHARED_BYTES;
pub const PRESSURE_DIVISOR: usize = 8;

/// A packed replica with a name of 25 bytes, and its entry in the store's index.
pub const BYTES_PER_REPLICA: usize = 100;
/// Up to this many replicas are never packed. One takes 0.5 KB, or 1.4 KB as a host.
pub const AWAKE_REPLICA_COUNT: usize = 2048;
/// The replicas and tombstones that fit into [`NODE_BYTES`]. Those that exceed [`REPLICA_TABLE_BYTES`]
/// take their memory from the value cache. 100,000 with timers count as up to this many.
pub const MAX_REPLICA_COUNT: u64 = 145_000;
/// A larger cache leaves room for fewer, but not for fewer than a board of the largest swarm has.
pub const MIN_REPLICA_COUNT: u64 = 13_000;
/// The part of [`REPLICA_TABLE_BYTES`] for awake replicas.
pub const AWAKE_REPLICA_BYTES: usize = 5 * MIB;
/// The buffers and the task of an HTTP connection with a call in progress.
pub const BYTES_PER_HTTP_CALL: usize = 24 << 10;
pub const BYTES_PER_MQTT_CONNECTION: usize = 4 << 10;
/// What TLS adds to a connection.
pub const BYTES_PER_TLS_SESSION: usize = 8 << 10;
/// All client connections: 2,560 devices with TLS, or about 1,200 HTTP clients without it.
pub const CONNECTION_BYTES: usize = 32 * MIB;
/// A higher `--max-connections` raises [`CONNECTION_BYTES`] to this much for each.
pub const MEAN_BYTES_PER_CONNECTION: usize = CONNECTION_BYTES / 2560;

// The limits that clients can fill.

/// Request bodies. Unread responses have as much again. It exceeds the export of the largest cell.
pub const CLIENT_BUFFER_BYTES: usize = 8 * MIB;
pub const HTTP_CALL_BYTES: usize = 18 * MIB;
/// MQTT publishes that wait for cells which do not answer.
pub const STALLED_PUBLISH_BYTES: usize = 4 * MIB;
/// Clients' requests. A node has this much as an ingress, and again as a host.
pub const NEW_REQUEST_BYTES: usize = 4 * MIB;

// The limits of admitted work, which follows the admission of requests.

/// Sends and requests to system cells, as an ingress and again as a host.
pub const COMMITTED_REQUEST_BYTES: usize = MIB;
/// Replies that wait for their commit or confirmation.
pub const WITHHELD_REPLY_BYTES: usize = 2 * MIB;
/// Values that queued requests wait for may exceed the cache by this much. Beyond it they are
/// evicted and loaded again, because a backlog can cover thousands of cells.
pub const BACKLOG_VALUE_BYTES: usize = 2 * MIB;
/// The load thread and the engine's workers wait while this much of their output is queued for the
/// event loop.
pub const LOADED_VALUE_BYTES: usize = MIB;
/// Events that a host has not sent, and again those that subscribers have not taken.
pub const QUEUED_EVENT_BYTES: usize = 4 * MIB;
/// The position of each pattern subscription in each of its cells, and the names of those cells.
pub const PATTERN_BYTES: usize = 12 * MIB;
/// With more log records waiting for a sync, the disk counts as stalled.
pub const UNSYNCED_LOG_BYTES: usize = 8 * MIB;
/// Multi-packet messages in one direction.
pub const TRANSFER_BYTES: usize = 7 * MIB;

const CLIENT_LIMIT_BYTES: usize =
    2 * CLIENT_BUFFER_BYTES + HTTP_CALL_BYTES + STALLED_PUBLISH_BYTES + 2 * NEW_REQUEST_BYTES;

const _: () = {
    assert!(EXECUTABLE_BYTES + PRESSURE_BYTES + RESERVE_BYTES == NODE_BYTES);
    assert!(CLIENT_LIMIT_BYTES / PRESSURE_DIVISOR <= RESERVE_BYTES);
    assert!(NEW_REQUEST_BYTES / PRESSURE_DIVISOR >= MAX_PAYLOAD_BYTES);
    // No single kind of client traffic causes pressure.
    assert!(2 * CLIENT_BUFFER_BYTES < SHARED_BYTES && HTTP_CALL_BYTES < SHARED_BYTES);
    // Committed work is never shed, so it must fit beside the reduced limits.
    assert!(
        2 * (COMMITTED_REQUEST_BYTES + QUEUED_EVENT_BYTES)
            + WITHHELD_REPLY_BYTES
            + BACKLOG_VALUE_BYTES
            + LOADED_VALUE_BYTES
            <= SHARED_BYTES
    );
    // A swarm of 1,000 boards holds 2 million cells, with a quarter to spare for uneven placement.
    assert!(
        (REPLICA_TABLE_BYTES - AWAKE_REPLICA_BYTES) / BYTES_PER_REPLICA
            >= MIN_REPLICA_COUNT as usize
    );
};

/// What a node's driver has measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemoryState {
    pub is_under_pressure: bool,
    /// The replicas and tombstones that fit on this machine. `None` is unlimited.
    pub max_replica_count: Option<u64>,
}

/// Returns the part of a client's `limit` that applies.
pub const fn reduce_client_limit(limit: usize, is_under_pressure: bool) -> usize {
    if is_under_pressure { limit / PRESSURE_DIVISOR } else { limit }
}
