//! The boundary between the protocol and the engine that runs cells' code.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{CellError, CellName, DeploymentNumber, SwarmTime, Table};

/// The size limit of a message payload and of a reply.
pub const MAX_PAYLOAD_BYTES: usize = 512 << 10;
/// The size limit of the payload of one event, send or timer. The engine enforces it.
pub const MAX_EFFECT_PAYLOAD_BYTES: usize = 8 << 10;
/// The limit on each of events, sends, timer changes and log lines per run. The engine enforces it.
pub const MAX_EFFECTS_PER_RUN: usize = 256;

/// Runs handlers. A run has no side effects, so the protocol may repeat or discard it.
pub trait Engine {
    fn run_handler(&mut self, invocation: Invocation) -> RunStatus;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invocation {
    /// Identifies a deferred run when its outcome arrives.
    pub run_id: u64,
    pub cell: CellName,
    pub method: String,
    pub payload: Bytes,
    pub state: Table,
    /// If true, a write or any other effect is a `handler_error`.
    pub is_read_only: bool,
    /// The engine runs its latest deployment of the type, provided that it is at least this one.
    pub min_deployment: DeploymentNumber,
    /// The deployment that last wrote `state`, or 0. If it is earlier than the one that runs, the
    /// engine first runs the type's migration hook, in the same transaction.
    pub state_deployment: DeploymentNumber,
    pub time: SwarmTime,
    pub random_seed: u64,
}

#[derive(Debug)]
pub enum RunStatus {
    Finished(RunOutcome),
    /// The run continues outside the caller's thread. Exactly one outcome follows.
    Deferred,
    /// The code is not on this node yet, or the engine is at capacity. The caller retries shortly.
    NotReady,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunOutcome {
    pub deployment: DeploymentNumber,
    /// The error is `unknown_method`, `handler_error`, `handler_trapped`, `state_too_large` or
    /// `unknown_type`; or `unavailable` if the node could not run the handler.
    pub result: Result<Effects, CellError>,
    pub log_lines: Vec<String>,
}

/// Everything that a successful run asks to commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effects {
    pub reply: Bytes,
    pub writes: Vec<KeyState>,
    /// Pairs of event name and payload.
    pub events: Vec<(String, Bytes)>,
    pub sends: Vec<CellSend>,
    /// Pairs of timer name and new setting, applied in order. `None` cancels the timer.
    pub timers: Vec<(String, Option<TimerSetting>)>,
    /// True if the handler read `Invocation::time`, which must then be stored.
    pub has_read_time: bool,
}

/// A key and its value. `None` means absent.
pub type KeyState = (Bytes, Option<Bytes>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellSend {
    pub destination: CellName,
    pub method: String,
    pub payload: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerSetting {
    pub method: String,
    pub payload: Bytes,
    pub delay_ms: u64,
    /// `None` for a one-shot timer.
    pub period_ms: Option<u64>,
}
