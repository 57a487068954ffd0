//! Unit tests of a cell type with `cargo test`, with no cluster and no Wasm toolchain.
//!
//! Transactions and size limits are the node's own code. Fuel, memory and stack limits do not apply.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_handler_api::limits::DEFAULT_MAX_STATE_BYTES;
use cellswarm_handler_api::{ManualClock, ManualOutbox, ManualReplies, Transaction};
pub use cellswarm_types::history::Bucket;
pub use cellswarm_types::{CalendarTime, CellError, ErrorCode, RunKind};
use cellswarm_types::{
    Cause, CellName, DeploymentNumber, Effects, Invocation, MessageContext, MessageKind, Table,
};

use crate::export::{CellType, Method};
use crate::{Decode, Encode, Value, host};

/// A committed message to another cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SentMessage {
    pub destination: String,
    pub method: String,
    pub payload: Value,
}

/// One cell with a manual clock that starts at 0, unverified and in UTC.
///
/// Replies and payloads are returned as JSON values; one that is not JSON appears as a string.
pub struct TestCell {
    cell_type: &'static CellType,
    name: CellName,
    deployment: DeploymentNumber,
    state_deployment: DeploymentNumber,
    state_version: u32,
    state: Table,
    clock: ManualClock,
    outbox: ManualOutbox,
    replies: ManualReplies,
    run_count: u64,
    events: Vec<(String, Value)>,
    sends: Vec<SentMessage>,
    log_lines: Vec<String>,
}

impl TestCell {
    /// Creates an empty cell. Panics unless `name` has the form `TYPE/NAME`.
    pub fn new(cell_type: &'static CellType, name: &str) -> Self {
        Self {
            cell_type,
            name: name.parse().unwrap_or_else(|error| panic!("{error}")),
            deployment: 1,
            state_deployment: 0,
            state_version: 0,
            state: Table::default(),
            clock: ManualClock::default(),
            outbox: ManualOutbox::default(),
            replies: ManualReplies::default(),
            run_count: 0,
            events: Vec::new(),
            sends: Vec::new(),
            log_lines: Vec::new(),
        }
    }

    /// Runs `method`, and commits its effects if it succeeds. A deferred reply is null here.
    pub fn call(
        &mut self,
        method: &str,
        payload: &(impl Encode + ?Sized),
    ) -> Result<Value, CellError> {
        self.call_as("test", method, payload)
    }

    /// Like [`Self::call`], with a token named `caller`.
    pub fn call_as(
        &mut self,
        caller: &str,
        method: &str,
        payload: &(impl Encode + ?Sized),
    ) -> Result<Value, CellError> {
        let message = self.clock.describe_call(caller, (self.name.as_str(), self.run_count));
        self.execute_run(method, &payload.encode(), RunKind::Call, message)
    }

    /// Runs `method` for a send of the cell `source`. Panics unless that has the form `TYPE/NAME`.
    pub fn receive_send(
        &mut self,
        source: &str,
        method: &str,
        payload: &(impl Encode + ?Sized),
    ) -> Result<Value, CellError> {
        let source = Some(source.parse().unwrap_or_else(|error| panic!("{error}")));
        let message = MessageContext { kind: MessageKind::Send, source, cause: None };
        self.execute_run(method, &payload.encode(), RunKind::Send, message)
    }

    /// Runs `method`, which may be private, as the callback of a send.
    pub fn run_callback(
        &mut self,
        method: &str,
        payload: &(impl Encode + ?Sized),
    ) -> Result<Value, CellError> {
        let message = MessageContext { kind: MessageKind::Callback, ..MessageContext::default() };
        self.execute_run(method, &payload.encode(), RunKind::Callback, message)
    }

    fn execute_run(
        &mut self,
        method: &str,
        payload: &[u8],
        kind: RunKind,
        message: MessageContext,
    ) -> Result<Value, CellError> {
        let definition = self.cell_type.methods.iter().find(|candidate| candidate.name == method);
        let is_read_only = definition.is_some_and(|definition| definition.is_read_only);
        self.run_count += 1;
        let invocation = Invocation {
            run_id: self.run_count,
            state: self.state.clone(),
            is_read_only,
            min_deployment: self.deployment,
            state_deployment: self.state_deployment,
            state_version: self.state_version,
            calendar: self.clock.calendar().clone(),
            random_seed: self.run_count,
            message,
            ..Invocation::new(self.name.clone(), method, payload.to_vec().into())
        };
        let names = self.cell_type.methods.iter().map(|method| method.name.into()).collect();
        let transaction =
            Transaction::new(invocation, self.deployment, names, DEFAULT_MAX_STATE_BYTES);
        let outcome = host::run_transaction(transaction, || self.run_method(definition, payload));
        self.log_lines.extend(outcome.log_lines);
        let effects = outcome.result?;
        let reply =
            effects.deferral.map_or_else(|| convert_to_value(&effects.reply), |_| Value::Null);
        if !is_read_only {
            self.replies.check_capacity(&effects, self.clock.get_elapsed_ms())?;
            self.clock.check_series_changes(&effects.series_changes)?;
            self.outbox.add_sends(
                &self.clock.read_elapsed_time(),
                &self.name,
                (method, kind),
                &effects,
            )?;
            self.replies.apply_effects(method, &effects, self.clock.get_elapsed_ms());
            self.commit_effects(effects, outcome.cause);
        }
        Ok(reply)
    }

    /// Advances the clock and fires the timers that become due, in order. Stops at the first error.
    pub fn advance_time(&mut self, duration: Duration) -> Result<(), CellError> {
        let end_ms = self.clock.calendar().unix_ms + duration.as_millis() as u64;
        while let Some((timer, kind, message)) = self.clock.advance_to_next_timer(end_ms) {
            self.execute_run(&timer.method, &timer.payload, kind, message)?;
        }
        Ok(())
    }

    /// Sets calendar time and the site's time zone. Remaining delays do not change.
    pub fn set_calendar(&mut self, calendar: CalendarTime) {
        self.clock.set_calendar(calendar);
    }

    /// Deploys `cell_type` over the current state, so that the next call runs its migration hook.
    pub fn upgrade_type(&mut self, cell_type: &'static CellType) {
        self.cell_type = cell_type;
        self.deployment += 1;
    }

    pub fn get_state(&self, key: impl AsRef<[u8]>) -> Option<Value> {
        self.state.get(key.as_ref()).map(convert_to_value)
    }

    /// Stores `value` as if the current deployment had written it.
    pub fn put_state(&mut self, key: impl AsRef<[u8]>, value: &(impl Encode + ?Sized)) {
        self.state.set(key.as_ref(), Some(value.encode().into_owned().into()));
        self.state_deployment = self.deployment;
        self.state_version = self.cell_type.state_version.unwrap_or(self.state_version);
    }

    /// Returns the time until the timer `name` fires, or `None` if it is not set.
    pub fn get_timer_delay(&self, name: &str) -> Option<Duration> {
        self.clock.get_timer_delay_ms(name).map(Duration::from_millis)
    }

    /// Returns the payload that a device would receive if it subscribed to the event `name` now.
    /// After the event's expiry or the cell's deletion, that is its fallback.
    pub fn get_current_value(&self, name: &str) -> Option<Value> {
        self.clock.get_current_value(name).map(|payload| convert_to_value(payload))
    }

    /// Returns what `cell history` would for the last `duration`: the start of each interval in Unix
    /// milliseconds, and the summary of its samples.
    pub fn get_history(&self, series: &str, duration: Duration) -> Vec<(u64, Bucket)> {
        self.clock.read_history(series, duration.as_millis().try_into().ok())
    }

    /// Does what `cell delete --force` does: clears the state, timers and series, and applies fallbacks.
    pub fn delete_cell(&mut self) {
        (self.state, self.state_deployment, self.state_version) = Default::default();
        self.clock.apply_deletion();
        self.replies.expire_replies(u64::MAX);
    }

    /// Removes and returns the name and payload of each committed event.
    pub fn take_events(&mut self) -> Vec<(String, Value)> {
        take(&mut self.events)
    }

    /// Sends count toward the limits of the outbox until they are taken.
    pub fn take_sends(&mut self) -> Vec<SentMessage> {
        self.outbox.clear_sends();
        take(&mut self.sends)
    }

    /// Removes and returns the method and the outcome of each deferred call that has ended.
    pub fn take_replies(&mut self) -> Vec<(String, Result<Value, CellError>)> {
        let outcomes = self.replies.take_outcomes(self.clock.get_elapsed_ms()).into_iter();
        outcomes
            .map(|(method, result)| (method, result.map(|reply| convert_to_value(&reply))))
            .collect()
    }

    pub fn take_log_lines(&mut self) -> Vec<String> {
        take(&mut self.log_lines)
    }

    fn run_method(&self, method: Option<&Method>, payload: &[u8]) {
        let (method, source) = host::call_host(|transaction| {
            let method = method.ok_or_else(|| transaction.create_unknown_method_error())?;
            if method.is_private {
                transaction.check_private_access()?;
            }
            Ok((method, transaction.get_migration_source()))
        });
        if let Some((hook, source)) = self.cell_type.migration_hook.zip(source) {
            host::run_entry_point(|| hook(source, self.state_version));
        }
        host::call_host(|transaction| {
            transaction.declare_state_version(self.cell_type.state_version.unwrap_or(0));
            transaction.begin_method(method.is_read_only);
            Ok(())
        });
        host::run_entry_point(|| (method.handler)(payload));
    }

    fn commit_effects(&mut self, effects: Effects, cause: Option<Arc<Cause>>) {
        self.state_deployment = self.deployment;
        self.state_version = effects.state_version.unwrap_or(self.state_version);
        effects.apply_writes(&mut self.state);
        self.clock.apply_series_changes(&effects.series_changes);
        for event in effects.events {
            self.events.push((event.name.clone(), convert_to_value(&event.payload)));
            self.clock.record_event(event);
        }
        self.sends.extend(effects.sends.into_iter().map(|send| SentMessage {
            destination: send.destination.to_string(),
            method: send.method,
            payload: convert_to_value(&send.payload),
        }));
        for (name, setting) in effects.timers {
            self.clock.set_timer(name, setting, cause.clone());
        }
    }
}

fn convert_to_value(bytes: &[u8]) -> Value {
    Value::decode(bytes).unwrap_or_else(|_| String::from_utf8_lossy(bytes).into())
}
