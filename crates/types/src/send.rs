//! What a send's source and destination exchange.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{CellError, CellId, CellName, ClockInstant, ErrorCode, Version};

/// Identifies a backup: the swarm time of its start. 0 means none.
pub type BackupNumber = u64;

/// The part of a send that its source stores, and that is the same in every attempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendContent {
    pub method: String,
    pub payload: Bytes,
    /// The destination waits until its node has the types of this revision of the catalog.
    pub catalog_revision: u64,
    /// The moment of the source's run, and the send's lifetime in milliseconds.
    pub expiry: Option<(ClockInstant, u64)>,
    pub needs_reply: bool,
    /// True for a send from disk format 1 or 2, which a destination recorded as a client's message.
    pub has_client_id: bool,
}

/// One attempt to deliver a send.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendAttempt {
    pub source: CellName,
    pub sequence: u64,
    /// A sequence of `source` that must have an outcome first.
    pub predecessor: Option<u64>,
    pub progress: SourceProgress,
    /// 0, or a version of the destination in which this send had no outcome yet.
    pub since: Version,
    pub content: SendContent,
}

/// The state of a source's sends to one destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceProgress {
    /// The source has committed the removal of each such send with a lower sequence.
    pub first_pending_sequence: u64,
    /// The latest backup for which the source has taken its snapshot.
    pub backup: BackupNumber,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendReceipt {
    pub status: SendStatus,
    /// The latest backup for which the destination has taken its snapshot.
    pub backup: BackupNumber,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SendStatus {
    /// The committed outcome. An error means no effect. The reply is empty without `needs_reply`.
    Finished(Result<Bytes, CellError>),
    /// The destination has no capacity now.
    Deferred {
        /// `None` if the cause is not a full outbox.
        cause: Option<DeferralCause>,
    },
    /// The destination has no entry of the source, and has evicted entries that follow `since`.
    NeedsSince,
}

pub fn create_send_expiry_error() -> CellError {
    ErrorCode::Expired
        .with_message("the send was not delivered within expiresInMs, and had no effect")
}

/// Why the run of a send does not fit the outbox of its destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeferralCause {
    /// The cell that must first complete sends from that outbox.
    pub blocker: CellId,
    /// True if the run would fit the limit of a cycle.
    pub has_headroom: bool,
    /// Present if `blocker` defers those sends in turn.
    pub probe: Option<WaitProbe>,
}

/// Names one of the deferred sends for which a send waits, directly or through other cells.
/// The derived `Ord` follows field order, and the greatest probe is passed on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WaitProbe {
    /// Exceeds the rank of each probe that `source` had seen for this destination.
    pub rank: u64,
    pub source: CellId,
    pub sequence: u64,
    /// From the [`DeferralCause`] of that send.
    pub has_headroom: bool,
}
