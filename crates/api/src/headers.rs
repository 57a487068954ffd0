//! The names of the API's own headers, in lower case.

/// Request: the sender's name. With [`SEQUENCE`] it forms the message ID.
pub const SENDER: &str = "cell-sender";
/// Request: the sender's number for this message.
pub const SEQUENCE: &str = "cell-sequence";
/// Request: a version of the cell that a short-lived sender saw before its first attempt.
pub const SINCE: &str = "cell-since";
/// Request: the sender never retries a sequence more than this far below the current one.
pub const RETRY_WINDOW: &str = "cell-retry-window";
/// Request: `true` puts a call, or those of an upgraded connection, in the audit log.
pub const AUDIT: &str = "cell-audit";
/// Request: the timeout in milliseconds.
pub const TIMEOUT_MS: &str = "cell-timeout-ms";
/// Response: the version that a write created or that a read saw.
pub const VERSION: &str = "cell-version";
/// Response: the name of the node that ran the handler.
pub const HOST: &str = "cell-host";
/// Response: `true` on the stored outcome of an earlier attempt.
pub const DUPLICATE: &str = "cell-duplicate";
/// Response to a tracked call, request to a sink, and MQTT 5 user property of an event: the cause ID.
pub const CAUSE_ID: &str = "cell-cause-id";
/// Response of a stream or of `/healthz`: the node's monotonic time in milliseconds.
pub const NODE_TIME_MS: &str = "cell-node-time-ms";

pub const DEFAULT_TIMEOUT_MS: u64 = 5_000;
pub const MAX_TIMEOUT_MS: u64 = 600_000;
