//! Requests to cells, as an ingress node accepts them, and their responses.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{
    BackupNumber, Cause, CauseId, CellError, CellId, CellName, Config, ConsumerRequest,
    CurrentValues, DeploymentNumber, ErrorCode, ErrorRecord, Event, EventPosition, EventStream,
    Expiry, KeyState, MessageId, ReplicaId, SendAttempt, SwarmTime, TimerDescription, Version,
    codec,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub cell: CellName,
    /// If `None` on a write, the ingress assigns an ID. Reads ignore it.
    pub message_id: Option<MessageId>,
    /// A second ID, for a message that can arrive again under another `message_id`. If the cell has
    /// an outcome for it, that becomes the outcome of `message_id` too, without `sequence` details.
    pub original_id: Option<Box<MessageId>>,
    pub extension: Option<Box<RequestExtension>>,
    pub operation: Operation,
}

/// What most requests lack. One byte encodes the absence of all of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestExtension {
    /// After it, a `Call` that has no outcome yet fails with `expired`.
    expiry: Option<Expiry>,
    /// Of a tracked `Call` or `Send`.
    cause: Option<Arc<Cause>>,
}

impl Request {
    /// Returns a request without a message ID.
    pub fn new(cell: CellName, operation: Operation) -> Self {
        Self { cell, message_id: None, original_id: None, extension: None, operation }
    }

    pub fn get_expiry(&self) -> Option<Expiry> {
        self.extension.as_ref()?.expiry
    }

    pub fn set_expiry(&mut self, expiry: Expiry) {
        self.extension.get_or_insert_default().expiry = Some(expiry);
    }

    pub fn get_cause(&self) -> Option<&Arc<Cause>> {
        self.extension.as_ref()?.cause.as_ref()
    }

    pub fn get_cause_id(&self) -> Option<CauseId> {
        self.get_cause().map(|cause| cause.id)
    }

    pub fn set_cause(&mut self, cause: Arc<Cause>) {
        self.extension.get_or_insert_default().cause = Some(cause);
    }
}

/// One call in this many is traced.
pub const TRACE_SAMPLING_INTERVAL: u64 = 256;

/// Returns an ID if the call is traced. Its sender and every node compute the same one, so no
/// message carries it.
pub fn compute_trace_id(cell: crate::CellId, payload: &[u8]) -> Option<u64> {
    let hash = xxhash_rust::xxh3::xxh3_64_with_seed(payload, cell.0);
    hash.is_multiple_of(TRACE_SAMPLING_INTERVAL).then_some(hash / TRACE_SAMPLING_INTERVAL)
}

/// Every operation is linearizable. On a cell that does not exist, a read-only `Call` sees empty
/// state, the operations for which [`Operation::creates_cell`] holds create it, and the others
/// return `unknown_cell`. "Returns" names the type for [`Response::decode_body`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Runs a handler. The response body is its reply.
    Call { method: String, payload: Bytes, is_read_only: bool, min_deployment: DeploymentNumber },
    /// Reads only the version and host. The response body is empty.
    GetVersion,
    /// Returns [`CellDescription`].
    Inspect,
    /// Returns [`StatePage`]: the state entries with `prefix` and a key above `after`, until they
    /// reach `max_bytes`, and at least one.
    Scan { prefix: Bytes, after: Option<Bytes>, max_bytes: u32 },
    /// Applies `writes` to the state if all `conditions` hold; otherwise fails with `conflict`.
    /// System cells, which have no code, are built on this and `Scan`.
    Transact { conditions: Vec<KeyState>, writes: Vec<KeyState> },
    /// Clears state, timers, events, series and errors. Versions, deduplication and committed sends carry
    /// on. Unless `is_forced`, a pending one-shot timer or send is a `conflict`.
    Delete { is_forced: bool },
    /// Makes the failed firing of a timer due now, even if it is parked.
    RetryTimer { name: String },
    /// Removes a timer.
    CancelTimer { name: String },
    /// Returns [`crate::LocatedBatch`]: the stored events from `start` on.
    ReadEvents { stream: EventStream, start: EventPosition, current_values: CurrentValues },
    /// Delivers another cell's send. Returns [`crate::SendReceipt`].
    Send(Box<SendAttempt>),
    /// Returns [`crate::SourceProgress`] of the cell's sends to `destination`.
    GetSourceProgress { destination: CellId },
    /// The response body is the encoded [`crate::Value`] of the cell's snapshot for `backup`. The
    /// cell takes it now, unless a send has made it do so earlier, and keeps it for a retry.
    Export { backup: BackupNumber },
    /// Drops the cell's snapshot for `backup`.
    ReleaseSnapshot { backup: BackupNumber },
    /// Stores `value` with its timers and sends suspended. Does nothing if it is repeated, and
    /// otherwise fails with `conflict` unless the cell is empty.
    Import { value: Bytes, settings: Box<ImportSettings> },
    /// On a directory cell: inserts `name` if absent, then acts as `Lookup`.
    Register { name: CellName, config: Config },
    /// On a directory cell: returns how `name` was created. If it is absent and `reads_time` is true,
    /// returns the calendar time for a read-only call of it.
    Lookup { name: CellName, reads_time: bool },
    /// On a directory cell: returns `Vec<CellName>`, at most `limit`, in order of ID after `after`.
    ListCells { after: Option<CellId>, limit: u32 },
    /// Moves the version into at least `generation`. A directory cell creates cells in its own generation.
    RaiseGeneration { generation: u64 },
    /// Starts the timers and sends that a restore has suspended.
    Resume,
    /// Reads, claims or updates one of the cell's consumers. Returns [`crate::ConsumerReply`].
    AccessConsumer(Box<ConsumerRequest>),
    /// Replaces the state with that of a backup, and adds its earlier samples. Everything else carries on.
    RestoreState(Box<StateRestoration>),
    /// Returns `Vec<String>`: the names of the cell's series.
    ListSeries,
    /// Returns [`crate::history::HistorySamples`], or fails with `not_found`.
    ReadHistory(Box<crate::history::HistoryRange>),
    /// Removes the deduplication entries of these plain senders. Returns their highest sequence as
    /// `u64`, or fails with `not_found` if none has an entry.
    ResetSenders { senders: Vec<crate::SenderId> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateRestoration {
    /// An encoded [`crate::Value`], of which only the state and the series are read.
    pub state: Bytes,
    pub state_deployment: DeploymentNumber,
    pub state_version: crate::StateVersion,
    /// The cell runs no earlier deployment afterwards.
    pub deployment: DeploymentNumber,
    /// Otherwise a pending one-shot timer or send is a `conflict`.
    pub is_forced: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportSettings {
    /// The generation into which the cell's version moves.
    pub generation: u64,
    /// The numbers of the type's restored code in the backup and in this swarm.
    pub source_deployment: DeploymentNumber,
    pub deployment: DeploymentNumber,
    /// A revision of this swarm's catalog that has every restored type.
    pub catalog_revision: u64,
    /// A time that the clock of the backup's swarm had reached.
    pub source_time: SwarmTime,
}

impl Operation {
    pub fn creates_cell(&self) -> bool {
        matches!(
            self,
            Self::Call { is_read_only: false, .. }
                | Self::Transact { .. }
                | Self::Import { .. }
                | Self::RestoreState(_)
                | Self::Send(_)
        )
    }

    /// True for the writes that are not idempotent.
    pub fn needs_message_id(&self) -> bool {
        matches!(
            self,
            Self::Call { is_read_only: false, .. }
                | Self::Transact { .. }
                | Self::RestoreState(_)
                | Self::Delete { .. }
                | Self::RetryTimer { .. }
                | Self::CancelTimer { .. }
                | Self::ResetSenders { .. }
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "EncodedResponse")]
pub struct Response {
    /// For a write or its duplicate, the version that it created. For a read, the version that it
    /// saw, which is 0 if the cell does not exist.
    pub version: Version,
    pub host: ReplicaId,
    pub is_duplicate: bool,
    /// The argument of [`CauseId::add_resets`] for a tracked call. It is 0 for any other request.
    pub reset_count: u16,
    pub body: Bytes,
}

/// The version, the host, the flags and the body.
type EncodedResponse = (Version, ReplicaId, u32, Bytes);

impl From<EncodedResponse> for Response {
    fn from((version, host, flags, body): EncodedResponse) -> Self {
        Self { version, host, is_duplicate: flags & 1 != 0, reset_count: (flags >> 1) as u16, body }
    }
}

impl Serialize for Response {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.version, self.host, self.encode_flags(), &self.body).serialize(serializer)
    }
}

impl Response {
    /// Packs `is_duplicate` and `reset_count`, so that the latter usually takes no byte.
    pub fn encode_flags(&self) -> u32 {
        u32::from(self.reset_count) << 1 | u32::from(self.is_duplicate)
    }

    pub fn decode_body<T: DeserializeOwned>(&self) -> Result<T, CellError> {
        codec::decode(&self.body).map_err(|error| {
            ErrorCode::Unavailable.with_message(format!("response of host {}: {error}", self.host))
        })
    }
}

pub type CellResult = Result<Response, CellError>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatePage {
    pub entries: Vec<(Bytes, Bytes)>,
    pub has_more: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellDescription {
    pub config: Config,
    pub ballot_round: u64,
    pub deployment: DeploymentNumber,
    pub key_count: u64,
    pub state_bytes: u64,
    pub sender_count: u64,
    pub sender_bytes: u64,
    pub outbox_count: u64,
    pub is_deleted: bool,
    /// In token order, each after its [`Event::get_remaining_lifetime`].
    pub current_values: Vec<(Option<Duration>, Event)>,
    pub timers: Vec<TimerDescription>,
    /// The most recent first.
    pub errors: Vec<ErrorRecord>,
}
