//! The messages between a node and its script processes: length-prefixed postcard frames over the
//! child's standard input and output.
//!
//! The node owns the transaction of a run. It sends a frame with a batch of [`RunTask`]s, and the
//! child sends frames of [`HostCall`]s. The last call of a frame is a query, which the node answers,
//! or else it ends a run and the batch. The child may end the batch after any of its runs.
//!
//! Each frame of the child ends with its CPU time since the previous one: microseconds, as a `u32`.

use std::borrow::Cow;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::codec::serialize_bytes;
use cellswarm_types::{
    CellError, CellSend, ContentId, DeploymentNumber, EmittedEvent, MessageContext, TimerSetting,
};
use serde::{Deserialize, Serialize};

use crate::ModuleDescription;
pub use crate::description::create_module_error;

/// The hidden subcommand that starts a script process.
pub const WORKER_SUBCOMMAND: &str = "script-worker";
/// Starts a script that consists of several files.
pub const BUNDLE_HEADER: &str = "// cellswarm bundle 1\n";
/// The limit on compiling a script and on running its top-level code.
pub const LOAD_CPU_TIME: Duration = Duration::from_secs(3);
pub const MAX_PREFETCHED_KEYS: usize = 32;
pub const HEADER_BYTES: usize = size_of::<u32>();
/// A buffer shrinks to this capacity after a larger frame.
pub const RETAINED_BUFFER_BYTES: usize = 128 << 10;

/// Bytes that are encoded with one copy.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Slice<'a>(#[serde(serialize_with = "serialize_bytes")] pub &'a [u8]);

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "it is nearly always `Run`, and never stored")]
pub enum Task<'a> {
    /// The response is one frame with a `Result<CompiledScript, CellError>`.
    Compile {
        source: &'a str,
    },
    Run(RunTask<'a>),
}

#[derive(Serialize, Deserialize)]
pub struct RunTask<'a> {
    /// Identifies the code within the node's process. The child caches scripts by it.
    pub script_id: u64,
    pub cell: &'a str,
    pub method: &'a str,
    pub payload: Slice<'a>,
    pub message: Cow<'a, MessageContext>,
    pub migration_source: Option<DeploymentNumber>,
    pub state_version: u32,
    pub unix_ms: u64,
    pub is_time_verified: bool,
    pub zone: &'a str,
    pub random_seed: u64,
    /// `None` selects the state that the previous run of the batch has left.
    pub state: Option<StateExcerpt<'a>>,
    /// The ID of the state after the run, if the run writes and succeeds.
    pub next_state_id: ContentId,
    pub limits: RunLimits,
    /// If true, the child waits for the result of each call, so that an error has its stack.
    pub is_synchronous: bool,
}

/// The entries that the run will probably read.
#[derive(Serialize, Deserialize)]
pub struct StateExcerpt<'a> {
    pub id: ContentId,
    /// `None` means that the key is absent.
    #[serde(borrow)]
    pub entries: Vec<(Slice<'a>, Option<Slice<'a>>)>,
    /// True if every other key is absent.
    pub is_complete: bool,
    /// After this many other queries, one [`Query::State`] is cheaper than more of them.
    pub max_query_count: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RunLimits {
    pub cpu_time: Duration,
    pub memory_bytes: usize,
    /// The limit on the loaded scripts. The one that runs is always kept.
    pub cache_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub enum HostCall<'a> {
    /// Has no answer. The answer to the next query reports its error.
    Command(#[serde(borrow)] Command<'a>),
    Query(Query<'a>),
    Finish {
        result: Result<(), Failure>,
        /// The first keys that the run read. Empty if it needed no [`Query::Value`].
        read_keys: Vec<&'a str>,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Command<'a> {
    DeclareStateVersion(u32),
    BeginMethod { is_read_only: bool },
    PutValue { key: &'a str, value: Slice<'a> },
    WriteRange { key: &'a str, offset: usize, data: Slice<'a> },
    DeleteValue { key: &'a str },
    EmitEvent(EmittedEvent),
    SendMessage(CellSend),
    SetTimer(&'a str, TimerSetting),
    CancelTimer(&'a str),
    ChangeSeries(&'a str, Option<f64>),
    ReadTime,
    StartTracking,
    WriteLog(&'a str),
    SetReply(Slice<'a>),
    DeferReply { lifetime_ms: Option<u64> },
    GiveReply { id: &'a str, reply: Bytes },
    RejectUnknownMethod,
}

impl Command<'_> {
    pub fn writes_state(&self) -> bool {
        matches!(self, Self::PutValue { .. } | Self::WriteRange { .. } | Self::DeleteValue { .. })
    }
}

/// The answer is a `Result` of `CellError` and the type that each variant names.
#[derive(Serialize, Deserialize)]
pub enum Query<'a> {
    /// `()`
    Status,
    /// [`CompiledScript::code`]
    Code,
    /// `Option<Bytes>`
    Value { key: &'a str, offset: usize, length: usize },
    /// `Option<usize>`
    Length { key: &'a str },
    /// `Vec<Bytes>`
    Keys { prefix: &'a str },
    /// `Vec<(Bytes, Option<Bytes>)>`
    State,
}

#[derive(Serialize, Deserialize)]
pub struct Failure {
    pub error: CellError,
    /// True if the run exceeded its [`RunLimits`].
    pub is_exhausted: bool,
}

impl From<CellError> for Failure {
    fn from(error: CellError) -> Self {
        Self { error, is_exhausted: false }
    }
}

#[derive(Serialize, Deserialize)]
pub struct CompiledScript {
    /// Opaque to the node, and valid only for the executable that produced it.
    pub code: Bytes,
    pub description: ModuleDescription,
}

/// Replaces the contents of `frame` with a header.
pub fn start_frame(frame: &mut Vec<u8>) {
    frame.clear();
    frame.shrink_to(RETAINED_BUFFER_BYTES);
    frame.extend([0; HEADER_BYTES]);
}

/// Writes the length of its body into the header of `frame`.
pub fn finish_frame(frame: &mut [u8]) {
    let length = (frame.len() - HEADER_BYTES) as u32;
    frame[..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
}

pub fn describe_cpu_limit(limit: Duration) -> String {
    format!("exceeded the CPU time limit of {limit:?}; check it for an infinite loop")
}

/// Returns the answer to [`Query::Value`] for `value`.
pub fn get_range(value: &[u8], offset: usize, length: usize) -> &[u8] {
    let tail = value.get(offset..).unwrap_or_default();
    &tail[..length.min(tail.len())]
}
