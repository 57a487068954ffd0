//! One run of a handler: its input, its view of the state and the effects that it has requested.
//!
//! # Invariant
//!
//! Effects leave only through [`Transaction::finish`] with a successful result. A binding must
//! fail the run at the first error of any method, so that a handler cannot commit partial effects.

use std::sync::Arc;

use bytes::Bytes;
use cellswarm_types::history::SeriesChange;
use cellswarm_types::{
    CellError, CellName, CellSend, DEFAULT_REPLY_LIFETIME_MS, Deferral, DeploymentNumber, Effects,
    EmittedEvent, ErrorCode, Invocation, MAX_EFFECTS_PER_RUN, MAX_PAYLOAD_BYTES,
    MAX_REPLY_LIFETIME_MS, MessageKind, ReplyId, RunOutcome, SINK_METHOD, SINK_PREFIX, StateMiss,
    StateVersion, TimerSchedule, TimerSetting, validate_identifier,
};

use crate::limits::{
    MAX_DURATION_MS, MAX_TOTAL_EFFECT_BYTES, MAX_UNIX_MS, MIN_TIMER_PERIOD_MS,
    check_effect_payload, check_limit, truncate_text,
};
use crate::local_time::encode_local_time;
use crate::message::encode_message;
use crate::random::RandomSequence;
use crate::state::{KeyList, StateOverlay};

/// Calling order: `new`; the migration hook, if [`Self::get_migration_source`] returns a
/// deployment; [`Self::declare_state_version`], with 0 if the code has none; [`Self::begin_method`]; the method; [`Self::finish`].
pub struct Transaction {
    invocation: Invocation,
    deployment: DeploymentNumber,
    method_names: Arc<[String]>,
    state: StateOverlay,
    effects: Effects,
    effect_bytes: usize,
    log_lines: Vec<String>,
    random: RandomSequence,
    is_read_only: bool,
    has_read_time: bool,
}

impl Transaction {
    /// `method_names` lists the methods of `deployment`.
    pub fn new(
        mut invocation: Invocation,
        deployment: DeploymentNumber,
        method_names: Arc<[String]>,
        max_state_bytes: usize,
    ) -> Self {
        Self {
            state: StateOverlay::new(std::mem::take(&mut invocation.state), max_state_bytes),
            random: RandomSequence::new(invocation.random_seed),
            invocation,
            deployment,
            method_names,
            effects: Effects::default(),
            effect_bytes: 0,
            log_lines: Vec::new(),
            is_read_only: false,
            has_read_time: false,
        }
    }

    pub fn cell(&self) -> &CellName {
        &self.invocation.cell
    }

    pub fn payload(&self) -> &Bytes {
        &self.invocation.payload
    }

    /// Returns the deployment that wrote the state, if it is earlier than the one that runs.
    pub fn get_migration_source(&self) -> Option<DeploymentNumber> {
        self.invocation.get_migration_source(self.deployment)
    }

    pub fn get_state_version(&self) -> StateVersion {
        self.invocation.state_version
    }

    /// Stores the `version` of the running code. A lower one is stored only if the run changes the
    /// state. Otherwise a rollback and the next upgrade would convert the same state twice.
    pub fn declare_state_version(&mut self, version: StateVersion) {
        self.effects.state_version = Some(version).filter(|&own| own != self.get_state_version());
    }

    /// Ends the migration phase, in which even a read-only run may write.
    pub fn begin_method(&mut self, is_declared_read_only: bool) {
        self.is_read_only = self.invocation.is_read_only || is_declared_read_only;
    }

    /// Must precede the run of a private method.
    pub fn check_private_access(&self) -> Result<(), CellError> {
        let Invocation { message, cell, method, .. } = &self.invocation;
        message.check_private_access(cell.as_str(), method)
    }

    /// Returns the run's message as a JSON object.
    pub fn read_message(&mut self) -> String {
        self.start_tracking();
        let Invocation { message, cell, random_seed, calendar, .. } = &mut self.invocation;
        encode_message(message, cell.as_str(), *random_seed, calendar.unix_ms)
    }

    /// Starts a chain with this run, unless its message has a cause.
    pub fn start_tracking(&mut self) {
        let Invocation { message, cell, random_seed, calendar, .. } = &mut self.invocation;
        self.has_read_time |= message.cause.is_none();
        message.get_or_create_cause(cell.as_str(), *random_seed, calendar.unix_ms);
    }

    pub fn get_value(&self, key: &[u8]) -> Result<Option<&[u8]>, CellError> {
        self.state.get(key)
    }

    pub fn list_keys<'a>(&'a self, prefix: &'a [u8]) -> Result<KeyList<'a>, CellError> {
        self.state.list_keys(prefix)
    }

    pub fn put_value(&mut self, key: &[u8], value: &[u8]) -> Result<(), CellError> {
        self.check_writable("write state")?;
        self.state.put(key, value)
    }

    /// Overwrites or extends the value at `key`. `offset` must not exceed its length.
    pub fn write_range(&mut self, key: &[u8], offset: usize, data: &[u8]) -> Result<(), CellError> {
        self.check_writable("write state")?;
        self.state.write_range(key, offset, data)
    }

    pub fn delete_value(&mut self, key: &[u8]) -> Result<(), CellError> {
        self.check_writable("delete state")?;
        self.state.delete(key)
    }

    pub fn emit_event(&mut self, event: EmittedEvent) -> Result<(), CellError> {
        self.check_writable("emit an event")?;
        check_identifier("event name", &event.name)?;
        check_duration("the expiry of event", &event.name, event.expires_in_ms.unwrap_or(0), 0)?;
        check_limit("the event count", self.effects.events.len() + 1, MAX_EFFECTS_PER_RUN)?;
        self.reserve_payload(&event.payload)?;
        if let Some(fallback) = &event.fallback {
            if !event.is_retained {
                return Err(ErrorCode::HandlerError.with_message(format!(
                    "event {} has a fallback and retain: false, but a one-shot command is never a \
                     current value; remove one of the options",
                    event.name
                )));
            }
            self.reserve_payload(fallback)?;
        }
        self.effects.events.push(event);
        Ok(())
    }

    pub fn send_message(&mut self, send: CellSend) -> Result<(), CellError> {
        self.check_writable("send a message")?;
        check_identifier("method name", &send.method)?;
        if send.destination.is_sink() && send.method != SINK_METHOD {
            return Err(ErrorCode::HandlerError.with_message(format!(
                "{} has no method \"{}\"; a sink has only \"{SINK_METHOD}\"",
                send.destination, send.method
            )));
        }
        for callback in send.on_reply.iter().chain(&send.on_error) {
            self.check_method_exists("the send to", send.destination.as_str(), callback)?;
        }
        let expires_in_ms = send.expires_in_ms.unwrap_or(0);
        check_duration("the expiry of the send to", send.destination.as_str(), expires_in_ms, 0)?;
        check_limit("the send count", self.effects.sends.len() + 1, MAX_EFFECTS_PER_RUN)?;
        self.reserve_payload(&send.payload)?;
        self.effects.sends.push(send);
        Ok(())
    }

    pub fn set_timer(&mut self, name: &str, setting: TimerSetting) -> Result<(), CellError> {
        self.check_timer_change(name)?;
        self.check_method_exists("timer", name, &setting.method)?;
        check_schedule(name, &setting.schedule)?;
        self.reserve_payload(&setting.payload)?;
        self.effects.timers.push((name.to_owned(), Some(setting)));
        Ok(())
    }

    pub fn cancel_timer(&mut self, name: &str) -> Result<(), CellError> {
        self.check_timer_change(name)?;
        self.effects.timers.push((name.to_owned(), None));
        Ok(())
    }

    /// Adds `sample` to the series `name`. `None` deletes the series.
    pub fn change_series(&mut self, name: &str, sample: Option<f64>) -> Result<(), CellError> {
        self.check_writable("change a series")?;
        check_identifier("series name", name)?;
        if let Some(sample) = sample.filter(|sample| !sample.is_finite()) {
            let message = format!("the sample of series {name} is {sample}; it must be finite");
            return Err(ErrorCode::HandlerError.with_message(message));
        }
        let changes = &mut self.effects.series_changes;
        check_limit("the sample count", changes.len() + 1, MAX_EFFECTS_PER_RUN)?;
        changes.push(SeriesChange::new(name, sample));
        Ok(())
    }

    /// Returns calendar time in Unix milliseconds. It is constant during a run.
    pub fn read_time(&mut self) -> u64 {
        self.has_read_time = true;
        self.invocation.calendar.unix_ms
    }

    pub fn is_time_verified(&self) -> bool {
        self.invocation.calendar.is_verified
    }

    /// Returns the fields of [`Self::read_time`] in the site's time zone, as a JSON object.
    pub fn read_local_time(&mut self) -> Result<String, CellError> {
        self.has_read_time = true;
        encode_local_time(&self.invocation.calendar)
    }

    /// Returns the next number of the sequence that the invocation's seed determines.
    pub fn generate_random(&mut self) -> u64 {
        self.random.generate_number()
    }

    /// Never fails a run: long lines are truncated, and lines above the limit are dropped.
    pub fn write_log(&mut self, line: &str) {
        if self.log_lines.len() + 1 < MAX_EFFECTS_PER_RUN {
            self.log_lines.push(truncate_text(line).to_owned());
        } else if self.log_lines.len() < MAX_EFFECTS_PER_RUN {
            self.log_lines.push(format!("log truncated at {MAX_EFFECTS_PER_RUN} lines per run"));
        }
    }

    pub fn set_reply(&mut self, reply: &[u8]) -> Result<(), CellError> {
        check_limit("the reply length in bytes", reply.len(), MAX_PAYLOAD_BYTES)?;
        self.effects.reply = Bytes::copy_from_slice(reply);
        Ok(())
    }

    /// Leaves the reply of this call to a later run, which passes the result to [`Self::give_reply`].
    pub fn defer_reply(&mut self, lifetime_ms: Option<u64>) -> Result<ReplyId, CellError> {
        self.check_writable("defer its reply")?;
        let Invocation { message, cell, method, random_seed, calendar, .. } = &self.invocation;
        if message.kind != MessageKind::Call {
            return Err(ErrorCode::HandlerError.with_message(format!(
                "method {method} cannot defer its reply, because it runs for a send, a timer or a \
                 callback; only a call can, so check the kind of the cell's message"
            )));
        }
        let lifetime_ms = lifetime_ms.unwrap_or(DEFAULT_REPLY_LIFETIME_MS);
        if !(1..=MAX_REPLY_LIFETIME_MS).contains(&lifetime_ms) {
            return Err(ErrorCode::HandlerError.with_message(format!(
                "the expiry of a deferred reply is {lifetime_ms} ms; it must be 1 to {MAX_REPLY_LIFETIME_MS}"
            )));
        }
        let id = ReplyId::from_run(cell.as_str(), *random_seed, calendar.unix_ms);
        self.effects.deferral = Some(Deferral { id, lifetime_ms });
        Ok(id)
    }

    /// Answers the call whose [`ReplyId`] has the text `id`, if that is still pending.
    pub fn give_reply(&mut self, id: &str, reply: Bytes) -> Result<(), CellError> {
        self.check_writable("give a deferred reply")?;
        let id = id.parse().map_err(convert_to_handler_error)?;
        let count = self.effects.deferred_replies.len() + 1;
        check_limit("the count of deferred replies", count, MAX_EFFECTS_PER_RUN)?;
        self.reserve_payload(&reply)?;
        self.effects.deferred_replies.push((id, reply));
        Ok(())
    }

    /// Returns the error for a type that does not define the invoked method.
    pub fn create_unknown_method_error(&self) -> CellError {
        ErrorCode::UnknownMethod.with_message(format!(
            "deployment {} of type {} has no method \"{}\"",
            self.deployment,
            self.cell().type_name(),
            self.invocation.method
        ))
    }

    /// True for a read-only invocation or method, which discards the effects of the migration hook.
    pub fn discards_writes(&self) -> bool {
        self.invocation.is_read_only || self.is_read_only
    }

    /// True if the run has needed an evicted page. Its outcome is then a miss, whatever its result.
    pub fn has_missed_state(&self) -> bool {
        self.state.get_missed_keys().is_some()
    }

    pub fn finish(self, result: Result<(), CellError>) -> RunOutcome {
        self.finish_in_batch(result, false).0
    }

    /// Replaces the invocation's state with the one that the previous run of a batch has left.
    pub fn inherit_state(&mut self, state: StateOverlay) {
        self.state = state;
    }

    /// Like [`Self::finish`]. With `has_successor`, also returns the state after the run's outcome is
    /// applied, unless writes had to be discarded.
    pub fn finish_in_batch(
        mut self,
        result: Result<(), CellError>,
        has_successor: bool,
    ) -> (RunOutcome, Option<StateOverlay>) {
        if let Some(keys) = self.state.get_missed_keys() {
            let miss = StateMiss { keys: keys.clone(), random_seed: self.invocation.random_seed };
            return (RunOutcome::from_miss(self.deployment, miss), None);
        }
        let result = match result {
            Ok(()) if self.discards_writes() => {
                Ok(Effects { reply: self.effects.reply, ..Effects::default() })
            }
            Ok(()) => {
                self.effects.state_version.take_if(|&mut own| {
                    own < self.invocation.state_version && !self.state.has_writes()
                });
                self.state.take_writes(&mut self.effects, has_successor);
                let Effects { reply, deferral, deferred_replies, .. } = &mut self.effects;
                // A run that answers its own call has not deferred it.
                if let Some(Deferral { id, .. }) = *deferral
                    && let Some((_, own)) = deferred_replies.iter().find(|(other, _)| *other == id)
                {
                    (*reply, *deferral) = (own.clone(), None);
                }
                Ok(self.effects)
            }
            Err(error) => Err(error.code.with_message(truncate_text(&error.message))),
        };
        let outcome = RunOutcome {
            deployment: self.deployment,
            result,
            log_lines: self.log_lines,
            has_read_time: self.has_read_time,
            is_read_only: self.is_read_only,
            miss: None,
            cause: self.invocation.message.cause,
        };
        (outcome, (has_successor && !self.state.has_writes()).then_some(self.state))
    }

    fn check_writable(&self, operation: &str) -> Result<(), CellError> {
        if !self.is_read_only {
            return Ok(());
        }
        let method = &self.invocation.method;
        Err(ErrorCode::HandlerError
            .with_message(format!("method {method} is read-only and cannot {operation}")))
    }

    fn check_timer_change(&self, name: &str) -> Result<(), CellError> {
        self.check_writable("change a timer")?;
        check_identifier("timer name", name)?;
        check_limit("the timer change count", self.effects.timers.len() + 1, MAX_EFFECTS_PER_RUN)
    }

    fn check_method_exists(&self, kind: &str, name: &str, method: &str) -> Result<(), CellError> {
        if self.method_names.iter().any(|candidate| candidate == method) {
            return Ok(());
        }
        Err(ErrorCode::HandlerError.with_message(format!(
            "{kind} {name} would call the unknown method \"{method:.80}\"; type {} has: {}",
            self.cell().type_name(),
            self.method_names.join(", ")
        )))
    }

    fn reserve_payload(&mut self, payload: &[u8]) -> Result<(), CellError> {
        check_effect_payload(payload)?;
        self.effect_bytes += payload.len();
        let quantity =
            "the total payload length in bytes of events, sends, timers and deferred replies";
        check_limit(quantity, self.effect_bytes, MAX_TOTAL_EFFECT_BYTES)
    }
}

/// Parses the `TYPE/NAME` of a send.
pub fn parse_destination(text: &str) -> Result<CellName, CellError> {
    let sink = text.strip_prefix(SINK_PREFIX).map(CellName::new_sink);
    sink.unwrap_or_else(|| text.parse()).map_err(convert_to_handler_error)
}

/// An invalid name is the handler's fault, not the client's.
fn convert_to_handler_error(error: CellError) -> CellError {
    ErrorCode::HandlerError.with_message(error.message)
}

fn check_identifier(kind: &str, text: &str) -> Result<(), CellError> {
    validate_identifier(kind, text).map_err(convert_to_handler_error)
}

fn check_schedule(timer: &str, schedule: &TimerSchedule) -> Result<(), CellError> {
    let result = match *schedule {
        TimerSchedule::Delay { delay_ms } => {
            return check_duration("the delay of timer", timer, delay_ms, 0);
        }
        TimerSchedule::Period { delay_ms, period_ms } => {
            check_duration("the period of timer", timer, period_ms, MIN_TIMER_PERIOD_MS)?;
            return check_duration("the delay of timer", timer, delay_ms, 0);
        }
        TimerSchedule::At { unix_ms: ..=MAX_UNIX_MS } => Ok(()),
        TimerSchedule::At { unix_ms } => Err(format!("{unix_ms} Unix ms is after the year 8999")),
        TimerSchedule::Cron { ref expression } => cellswarm_calendar::validate_cron(expression),
    };
    result.map_err(|cause| ErrorCode::HandlerError.with_message(format!("timer {timer}: {cause}")))
}

fn check_duration(quantity: &str, name: &str, value_ms: u64, min_ms: u64) -> Result<(), CellError> {
    if (min_ms..=MAX_DURATION_MS).contains(&value_ms) {
        return Ok(());
    }
    Err(ErrorCode::HandlerError.with_message(format!(
        "{quantity} {name} is {value_ms} ms; it must be {min_ms} to {MAX_DURATION_MS}"
    )))
}
