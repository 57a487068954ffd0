//! The cells of one test file: the native side of `TestCell`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cellswarm_engine::testing::EngineDriver;
use cellswarm_engine::{Method, ModuleDescription, inspect_module};
use cellswarm_handler_api::{ManualClock, ManualOutbox, ManualReplies, get_utc_offset_ms};
use cellswarm_types::history::Bucket;
use cellswarm_types::{
    CalendarTime, Cause, CellName, DeploymentNumber, Effects, Invocation, MessageContext,
    MessageKind, RunKind, Table,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::bundler::read_module;

/// 2030-01-01T00:00:00Z.
const START_UNIX_MS: u64 = 1_893_456_000_000;
/// Ends a test whose timer sets itself again without a delay.
const MAX_FIRING_COUNT: usize = 200_000;

#[derive(Deserialize)]
pub enum Request {
    CreateCell { path: String, name: String },
    UpgradeType { index: usize, path: String },
    ApplyOperation { index: usize, operation: Operation },
}

#[derive(Deserialize)]
#[serde(rename_all_fields = "camelCase", deny_unknown_fields)]
pub enum Operation {
    /// `payload` has no element if it was omitted.
    Call {
        method: String,
        payload: Vec<Value>,
        sender: Sender,
    },
    AdvanceTime(u64),
    SetTime {
        unix_ms: u64,
        time_zone: Option<String>,
        is_verified: Option<bool>,
    },
    GetTimerDelay(String),
    GetCurrentValue(String),
    GetHistory(String, Option<u64>),
    DeleteCell,
    RemoveSend(u64),
    ClearSends,
    TakeReplies,
    GetState(String),
    PutState(String, Value),
}

#[derive(Deserialize)]
pub enum Sender {
    /// With the name of the token.
    Call(String),
    Send(CellName, Option<Arc<Cause>>),
    Callback(Option<Arc<Cause>>),
}

#[derive(Default, Serialize)]
struct Response {
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<Value>,
    error: Option<String>,
    events: Vec<Value>,
    /// Each with its sequence in the outbox, and its cause.
    sends: Vec<(u64, Value, Option<Arc<Cause>>)>,
    log_lines: Vec<String>,
}

/// The path of a module and its deployment number.
type DeploymentKey = (String, DeploymentNumber);

struct Deployment {
    driver: EngineDriver,
    module: Bytes,
    methods: Vec<Method>,
    state_version: Option<u32>,
}

impl Deployment {
    fn find_method(&self, name: &str) -> Option<&Method> {
        self.methods.iter().find(|method| method.name == name)
    }
}

pub struct TestCells {
    /// The directory of the test file.
    directory: PathBuf,
    deployments: BTreeMap<DeploymentKey, Deployment>,
    cells: Vec<TestCell>,
}

impl TestCells {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, deployments: BTreeMap::new(), cells: Vec::new() }
    }

    pub fn execute_request(&mut self, request: Request) -> Result<Value> {
        match request {
            Request::CreateCell { path, name } => {
                let (name, deployment) = (name.parse()?, self.deploy_module((path, 1))?);
                let mut clock = ManualClock::default();
                clock.set_calendar(CalendarTime {
                    unix_ms: START_UNIX_MS,
                    is_verified: true,
                    ..Default::default()
                });
                let (state, state_deployment, state_version) = Default::default();
                self.cells.push(TestCell {
                    name,
                    deployment,
                    state,
                    state_deployment,
                    state_version,
                    clock,
                    outbox: ManualOutbox::default(),
                    replies: ManualReplies::default(),
                    run_count: 0,
                });
                Ok(json!(self.cells.len() - 1))
            }
            Request::UpgradeType { index, path } => {
                let number = self.cells[index].deployment.1 + 1;
                self.cells[index].deployment = self.deploy_module((path, number))?;
                Ok(Value::Null)
            }
            Request::ApplyOperation { index, operation } => {
                let (cell, mut response) = (&mut self.cells[index], Response::default());
                let deployment =
                    self.deployments.get_mut(&cell.deployment).expect("it is never removed");
                match cell.apply_operation(deployment, operation, &mut response) {
                    Ok(value) => response.value = value,
                    Err(error) => response.error = Some(format!("{error:#}")),
                }
                Ok(json!(response))
            }
        }
    }

    fn deploy_module(&mut self, key: DeploymentKey) -> Result<DeploymentKey> {
        if !self.deployments.contains_key(&key) {
            let describe_failure = || format!("cannot load {}", key.0);
            let module =
                read_module(&self.directory.join(&key.0)).with_context(describe_failure)?;
            let ModuleDescription { methods, state_version, .. } =
                inspect_module(&module).with_context(describe_failure)?;
            let driver = EngineDriver::new(&module);
            self.deployments.insert(
                key.clone(),
                Deployment { driver, module: module.into(), methods, state_version },
            );
        }
        Ok(key)
    }
}

struct TestCell {
    name: CellName,
    deployment: DeploymentKey,
    state: Table,
    state_deployment: DeploymentNumber,
    state_version: u32,
    clock: ManualClock,
    outbox: ManualOutbox,
    replies: ManualReplies,
    run_count: u64,
}

impl TestCell {
    fn apply_operation(
        &mut self,
        deployment: &mut Deployment,
        operation: Operation,
        response: &mut Response,
    ) -> Result<Option<Value>> {
        match operation {
            Operation::Call { method, mut payload, sender } => {
                let message = self.describe_message(sender);
                let payload = payload.pop().map(|value| value.to_string()).unwrap_or_default();
                return self.run_method(deployment, &method, payload.into(), message, response);
            }
            Operation::AdvanceTime(duration_ms) => {
                let (end_ms, mut firing_count) =
                    (self.clock.calendar().unix_ms.saturating_add(duration_ms), 0);
                while let Some((timer, kind, message)) = self.clock.advance_to_next_timer(end_ms) {
                    firing_count += 1;
                    ensure!(
                        firing_count <= MAX_FIRING_COUNT,
                        "over {MAX_FIRING_COUNT} timers fired in one step"
                    );
                    self.run_method(
                        deployment,
                        &timer.method,
                        timer.payload,
                        (kind, message),
                        response,
                    )?;
                }
            }
            Operation::SetTime { unix_ms, time_zone, is_verified } => {
                let zone = time_zone.map_or_else(|| self.clock.calendar().zone.clone(), Into::into);
                get_utc_offset_ms(0, &zone)?;
                self.clock.set_calendar(CalendarTime {
                    unix_ms,
                    is_verified: is_verified.unwrap_or(true),
                    zone,
                });
            }
            Operation::GetTimerDelay(name) => {
                return Ok(self.clock.get_timer_delay_ms(&name).map(Value::from));
            }
            Operation::GetCurrentValue(name) => {
                return Ok(self
                    .clock
                    .get_current_value(&name)
                    .map(|payload| decode_json_or_text(payload)));
            }
            Operation::GetHistory(series, duration_ms) => {
                let convert_bucket = |(time_ms, Bucket { minimum, mean, maximum, count, .. })| json!({"timeMs": time_ms, "minimum": minimum, "mean": mean, "maximum": maximum, "count": count});
                let buckets = self.clock.read_history(&series, duration_ms);
                return Ok(Some(buckets.into_iter().map(convert_bucket).collect()));
            }
            Operation::DeleteCell => {
                (self.state, self.state_deployment, self.state_version) = Default::default();
                self.clock.apply_deletion();
                self.replies.expire_replies(u64::MAX);
            }
            Operation::RemoveSend(sequence) => {
                self.outbox.remove_send(&self.clock.read_elapsed_time(), sequence)?
            }
            Operation::ClearSends => self.outbox.clear_sends(),
            Operation::TakeReplies => {
                let outcomes = self.replies.take_outcomes(self.clock.get_elapsed_ms()).into_iter();
                let records = outcomes.map(|(method, result)| match result {
                    Ok(reply) => json!({"method": method, "reply": decode_value(&reply)}),
                    Err(error) => json!({"method": method, "error": error.code}),
                });
                return Ok(Some(records.collect()));
            }
            Operation::GetState(key) => {
                return Ok(self.state.get(key.as_bytes()).and_then(decode_value));
            }
            Operation::PutState(key, value) => {
                self.state.set(key.as_bytes(), Some(value.to_string().into()));
                self.state_deployment = self.deployment.1;
                self.state_version = deployment.state_version.unwrap_or(self.state_version);
            }
        }
        Ok(None)
    }

    fn describe_message(&self, sender: Sender) -> (RunKind, MessageContext) {
        match sender {
            Sender::Call(caller) => {
                let identity = (self.name.as_str(), self.run_count);
                (RunKind::Call, self.clock.describe_call(&caller, identity))
            }
            Sender::Send(source, cause) => {
                let (kind, source) = (MessageKind::Send, Some(source));
                (RunKind::Send, MessageContext { kind, source, cause })
            }
            Sender::Callback(cause) => {
                let kind = MessageKind::Callback;
                (RunKind::Callback, MessageContext { kind, source: None, cause })
            }
        }
    }

    fn run_method(
        &mut self,
        deployment: &mut Deployment,
        method: &str,
        payload: Bytes,
        (kind, message): (RunKind, MessageContext),
        response: &mut Response,
    ) -> Result<Option<Value>> {
        let definition = deployment.find_method(method);
        let is_read_only = definition.is_some_and(|method| method.is_read_only);
        let is_tracked =
            kind != RunKind::Call || definition.is_some_and(|method| method.tracks_causes);
        let driver = &mut deployment.driver;
        driver.registry.install(
            self.name.type_name(),
            self.deployment.1,
            deployment.module.clone(),
        );
        self.run_count += 1;
        // The invocation is not marked as read-only, so that the outcome keeps its log lines.
        let outcome = driver.execute_invocation(Invocation {
            state: self.state.clone(),
            state_deployment: self.state_deployment,
            state_version: self.state_version,
            calendar: self.clock.calendar().clone(),
            random_seed: self.run_count,
            message: if is_tracked { message } else { MessageContext::default() },
            is_committed_work: kind != RunKind::Call,
            ..Invocation::new(self.name.clone(), method, payload)
        });
        response.log_lines.extend(outcome.log_lines);
        let effects = outcome.result?;
        let reply = decode_value(&effects.reply).filter(|_| effects.deferral.is_none());
        if !is_read_only {
            self.replies.check_capacity(&effects, self.clock.get_elapsed_ms())?;
            self.clock.check_series_changes(&effects.series_changes)?;
            let clock = self.clock.read_elapsed_time();
            let first_sequence =
                self.outbox.add_sends(&clock, &self.name, (method, kind), &effects)?;
            self.replies.apply_effects(method, &effects, self.clock.get_elapsed_ms());
            self.commit_effects(effects, outcome.cause, first_sequence, response);
        }
        Ok(reply)
    }

    fn commit_effects(
        &mut self,
        effects: Effects,
        cause: Option<Arc<Cause>>,
        first_sequence: u64,
        response: &mut Response,
    ) {
        self.state_deployment = self.deployment.1;
        self.state_version = effects.state_version.unwrap_or(self.state_version);
        effects.apply_writes(&mut self.state);
        self.clock.apply_series_changes(&effects.series_changes);
        for (name, setting) in effects.timers {
            self.clock.set_timer(name, setting, cause.clone());
        }
        response.events.extend(effects.events.iter().map(|event| {
            let retain = (!event.is_retained).then_some(false);
            let fields =
                json!({"name": event.name, "retain": retain, "expiresInMs": event.expires_in_ms});
            let mut record = create_record(fields, &event.payload);
            if let Some(fallback) = &event.fallback {
                record["fallback"] = decode_json_or_text(fallback);
            }
            record
        }));
        effects.events.into_iter().for_each(|event| self.clock.record_event(event));
        response.sends.extend((first_sequence..).zip(&effects.sends).map(|(sequence, send)| {
            let fields = json!({
                "destination": send.destination,
                "method": send.method,
                "onReply": send.on_reply,
                "onError": send.on_error,
                "expiresInMs": send.expires_in_ms,
            });
            (sequence, create_record(fields, &send.payload), cause.clone())
        }));
    }
}

/// Removes the absent options from the object `fields`, and adds `payload`.
fn create_record(mut fields: Value, payload: &[u8]) -> Value {
    if let Value::Object(fields) = &mut fields {
        fields.retain(|_, value| !value.is_null());
        fields.extend(decode_value(payload).map(|payload| ("payload".to_owned(), payload)));
    }
    fields
}

/// Returns `None` for no bytes.
fn decode_value(bytes: &[u8]) -> Option<Value> {
    (!bytes.is_empty()).then(|| decode_json_or_text(bytes))
}

fn decode_json_or_text(bytes: &[u8]) -> Value {
    serde_json::from_slice(bytes).unwrap_or_else(|_| String::from_utf8_lossy(bytes).into())
}
