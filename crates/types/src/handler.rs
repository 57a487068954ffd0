//! The boundary between the protocol and the engine that runs cells' code.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::history::SeriesChange;
use crate::{
    CalendarTime, Cause, CellError, CellName, ContentId, Deferral, DeploymentNumber, ErrorCode,
    KeyRange, MessageContext, ReplyId, SwarmTime, Table,
};

/// The size limit of a message payload and of a reply.
pub const MAX_PAYLOAD_BYTES: usize = 512 << 10;
/// The size limit of the payload of one event, send or timer. The engine enforces it.
pub const MAX_EFFECT_PAYLOAD_BYTES: usize = 8 << 10;
/// The limit on each of events, sends, timer changes, samples and log lines per run. The engine enforces it.
pub const MAX_EFFECTS_PER_RUN: usize = 256;

/// Runs handlers. A run has no side effects, so the protocol may repeat or discard it.
pub trait Engine {
    fn run_handler(&mut self, invocation: Invocation) -> RunStatus;

    /// Judges by the latest run of the deployment of `cell`.
    fn get_run_cost(&self, _cell: &CellName) -> RunCost {
        RunCost::High
    }

    /// Announces the probable next arguments of [`Self::run_handler`], which the engine may execute
    /// together. A wrong forecast costs time, but changes no outcome.
    ///
    /// The invocations of one cell are consecutive. All have its present state, and stand for runs on
    /// the state that the previous one leaves.
    fn prepare_runs(&mut self, _invocations: Vec<Invocation>) {}

    /// Counts the outcomes of [`Self::prepare_runs`] that no run has taken yet.
    fn count_prepared_runs(&self) -> usize {
        0
    }

    /// Returns the deployment that `cell` runs on this node, or 0 if it knows none.
    fn get_deployment(&self, _cell: &CellName) -> DeploymentNumber {
        0
    }

    /// Returns a revision of the catalog that has every deployment that this node knows.
    fn get_catalog_revision(&self) -> u64;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunCost {
    /// Also if it is unknown.
    High,
    /// A fraction of a millisecond.
    Low,
    /// Low, and lower still with [`Engine::prepare_runs`].
    Batchable,
}

/// The number by which a type's code names the format of its state. It is 0 until one is declared.
pub type StateVersion = u32;
/// The [`Invocation::state_deployment`] of state that other code has written in another swarm.
pub const FOREIGN_DEPLOYMENT: DeploymentNumber = DeploymentNumber::MAX;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invocation {
    /// Identifies a deferred run when its outcome arrives.
    pub run_id: u64,
    pub cell: CellName,
    pub method: String,
    pub payload: Bytes,
    pub message: MessageContext,
    /// Pages of it may be evicted. A run that needs one ends with [`RunOutcome::from_miss`].
    pub state: Table,
    /// If true, a write or any other effect is a `handler_error`.
    pub is_read_only: bool,
    /// The engine runs its latest deployment for the cell, provided that it is at least this one.
    pub min_deployment: DeploymentNumber,
    /// That deployment must also be at least the type's deployment in this revision of the catalog.
    pub min_catalog_revision: u64,
    /// The deployment that last wrote `state`, or 0. If it is earlier than the one that runs, the
    /// engine first runs the type's migration hook, in the same transaction.
    pub state_deployment: DeploymentNumber,
    pub state_version: StateVersion,
    /// Paces the engine's quotas. Handlers read `calendar`.
    pub time: SwarmTime,
    pub calendar: CalendarTime,
    pub random_seed: u64,
    /// True for the run of a timer, a send or a send's callback. It precedes waiting calls.
    pub is_committed_work: bool,
    /// If set, the engine ends the run with `overloaded` instead of keeping it in a queue for longer.
    pub max_queue_delay: Option<std::time::Duration>,
}

impl Invocation {
    /// Returns a call that may write, on empty state, for any deployment.
    pub fn new(cell: CellName, method: impl Into<String>, payload: Bytes) -> Self {
        Self {
            run_id: 0,
            cell,
            method: method.into(),
            payload,
            message: MessageContext::default(),
            state: Table::default(),
            is_read_only: false,
            min_deployment: 0,
            min_catalog_revision: 0,
            state_deployment: 0,
            state_version: 0,
            time: 0,
            calendar: CalendarTime::default(),
            random_seed: 0,
            is_committed_work: false,
            max_queue_delay: None,
        }
    }

    /// Returns the deployment that wrote the state, if it is earlier than `deployment`, or 0 if it
    /// was one of another swarm.
    pub fn get_migration_source(&self, deployment: DeploymentNumber) -> Option<DeploymentNumber> {
        match self.state_deployment {
            FOREIGN_DEPLOYMENT => Some(0),
            number => (1..deployment).contains(&number).then_some(number),
        }
    }
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "it is only returned, and nearly always `Finished`")]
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
    /// True if the handler may have read `Invocation::calendar`, which must then be stored. An error
    /// or a log line can show the time too.
    pub has_read_time: bool,
    /// True if the method has started as a read-only one. Its only effect is then its reply.
    pub is_read_only: bool,
    /// If present, `result` is `unavailable`, and the run must be repeated with more of its state.
    pub miss: Option<Box<StateMiss>>,
    /// That of the run's message, or of the chain that the run has started. Its effects inherit it.
    pub cause: Option<Arc<Cause>>,
}

/// A run has needed keys of an evicted page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateMiss {
    pub keys: KeyRange,
    /// The repetition needs the same seed. Otherwise random choices would favor the keys in memory.
    pub random_seed: u64,
}

impl StateMiss {
    pub fn create_error() -> CellError {
        ErrorCode::Unavailable.with_message("a page of the cell's state is not in memory")
    }
}

impl RunOutcome {
    pub fn from_miss(deployment: DeploymentNumber, miss: StateMiss) -> Self {
        Self { miss: Some(miss.into()), ..Self::new(deployment, Err(StateMiss::create_error())) }
    }

    /// Returns the outcome of a run that has neither logged nor read the time.
    pub fn new(deployment: DeploymentNumber, result: Result<Effects, CellError>) -> Self {
        Self {
            deployment,
            result,
            log_lines: Vec::new(),
            has_read_time: false,
            is_read_only: false,
            miss: None,
            cause: None,
        }
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        /// The structure, names and allocator overhead of a write, event, send, timer or log line.
        const ITEM_BYTES: usize = 160;
        let effect_bytes = self.result.as_ref().map_or(0, |effects| {
            let get_length = |bytes: &Option<Bytes>| bytes.as_ref().map_or(0, Bytes::len);
            let settings = effects.timers.iter().map(|(_, setting)| setting.as_ref());
            let lengths = (effects.writes.iter().map(|(key, value)| key.len() + get_length(value)))
                .chain(
                    effects
                        .events
                        .iter()
                        .map(|event| event.payload.len() + get_length(&event.fallback)),
                )
                .chain(effects.range_writes.iter().map(|write| write.key.len() + write.data.len()))
                .chain(effects.sends.iter().map(|send| send.payload.len()))
                .chain(effects.series_changes.iter().map(|_| 0))
                .chain(effects.deferred_replies.iter().map(|(_, reply)| reply.len()))
                .chain(settings.map(|setting| setting.map_or(0, |setting| setting.payload.len())));
            lengths.fold(effects.reply.len(), |sum, length| sum + ITEM_BYTES + length)
        });
        self.log_lines
            .iter()
            .fold(size_of::<Self>() + effect_bytes, |sum, line| sum + ITEM_BYTES + line.len())
    }
}

/// Everything that a successful run asks to commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effects {
    pub reply: Bytes,
    pub writes: Vec<KeyState>,
    /// Edits of large values whose keys are not in `writes`.
    pub range_writes: Vec<RangeWrite>,
    /// The ID by which the engine recognizes the state after all writes.
    pub state_id: Option<ContentId>,
    /// Replaces the stored version.
    pub state_version: Option<StateVersion>,
    pub events: Vec<EmittedEvent>,
    pub sends: Vec<CellSend>,
    /// Pairs of timer name and new setting, applied in order. `None` cancels the timer.
    pub timers: Vec<(String, Option<TimerSetting>)>,
    /// Applied in order.
    pub series_changes: Vec<SeriesChange>,
    /// If present, a later run answers the call, and `reply` is not used.
    pub deferral: Option<Deferral>,
    /// The replies to earlier calls.
    pub deferred_replies: Vec<(ReplyId, Bytes)>,
}

impl Effects {
    /// `state` must be that of the run.
    pub fn apply_writes(&self, state: &mut Table) {
        self.writes.iter().for_each(|(key, value)| drop(state.set(key, value.clone())));
        self.range_writes.iter().for_each(|write| write.apply_to_table(state));
        self.state_id.inspect(|&id| state.set_content_id(id));
    }
}

/// Overwrites a part of an existing value, without changing its length.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeWrite {
    pub key: Vec<u8>,
    pub offset: usize,
    pub data: Vec<u8>,
}

impl RangeWrite {
    pub fn apply_to_table(&self, table: &mut Table) {
        self.apply_to_value(table.get_mut(&self.key).expect("the run has edited this value"));
    }

    pub fn apply_to_value(&self, value: &mut [u8]) {
        value[self.offset..][..self.data.len()].copy_from_slice(&self.data);
    }
}

/// A key and its value. `None` means absent.
pub type KeyState = (Bytes, Option<Bytes>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EmittedEvent {
    pub name: String,
    pub payload: Bytes,
    /// False for a one-shot command, which is never replayed as a current value.
    pub is_retained: bool,
    /// The event is never delivered later than this after its run.
    pub expires_in_ms: Option<u64>,
    /// The payload that becomes current when the event expires or its cell is deleted. Only a
    /// retained event has one.
    pub fallback: Option<Bytes>,
}

impl EmittedEvent {
    /// Returns a retained event without an expiry.
    pub fn new(name: impl Into<String>, payload: Bytes) -> Self {
        Self { name: name.into(), payload, is_retained: true, expires_in_ms: None, fallback: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellSend {
    pub destination: CellName,
    pub method: String,
    pub payload: Bytes,
    /// The method of the source that receives the destination's reply.
    pub on_reply: Option<String>,
    /// The method of the source that runs if the send had no effect.
    pub on_error: Option<String>,
    /// The send may be dropped if it is undelivered this long after its run.
    pub expires_in_ms: Option<u64>,
}

impl CellSend {
    /// Returns a send without callbacks or an expiry.
    pub fn new(destination: CellName, method: impl Into<String>, payload: Bytes) -> Self {
        let method = method.into();
        Self { destination, method, payload, on_reply: None, on_error: None, expires_in_ms: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerSetting {
    pub method: String,
    pub payload: Bytes,
    pub schedule: TimerSchedule,
    /// True if a failed firing is safe to repeat late and out of order, so it is never parked.
    pub retries_always: bool,
}

impl TimerSetting {
    pub fn new(method: impl Into<String>, payload: Bytes, schedule: TimerSchedule) -> Self {
        Self { method: method.into(), payload, schedule, retries_always: false }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimerSchedule {
    /// Fires once, after `delay_ms`.
    Delay { delay_ms: u64 },
    /// Fires after `delay_ms`, and then every `period_ms`.
    Period { delay_ms: u64, period_ms: u64 },
    /// Fires once, when calendar time reaches `unix_ms`.
    At { unix_ms: u64 },
    /// Fires at each local time of the site that matches `expression`.
    Cron { expression: String },
}

/// Removes what devices and shells append to a text payload: the NUL of a C string, and line breaks.
pub fn trim_terminators(text: &str) -> &str {
    text.trim_end_matches(['\0', '\r', '\n'])
}
