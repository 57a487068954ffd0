//! What a host and its node exchange about a send to an HTTP endpoint.

use bytes::Bytes;

use crate::{CauseId, CellError, CellId, CellName, Expiry};

/// The only method of a sink.
pub const SINK_METHOD: &str = "post";

/// Identifies a stored send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SinkSendId {
    pub source: CellId,
    pub sequence: u64,
    pub destination: CellId,
}

#[derive(Clone, Debug)]
pub struct SinkAttempt {
    pub id: SinkSendId,
    pub destination: CellName,
    pub payload: Bytes,
    /// The same in each attempt, on every host and after a restore.
    pub idempotency_key: u128,
    /// The catalog had this revision when the handler ran.
    pub catalog_revision: u64,
    pub expiry: Option<Expiry>,
    pub cause_id: Option<CauseId>,
    /// True if the endpoint has failed an earlier attempt of this host.
    pub is_retry: bool,
}

#[derive(Clone, Debug)]
pub enum SinkOutcome {
    /// The node has no capacity now, or cannot read the catalog.
    Deferred,
    /// The attempt may be repeated.
    Failed { may_have_arrived: bool },
    /// The reply, or an error after which this attempt had no effect.
    Finished(Result<Bytes, CellError>),
}
