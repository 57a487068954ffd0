//! A native cell type: the operations of `kv`, plus an event, a send and a timer for each `append`.
//!
//! Every effect leaves its ID in a list in the state, so the final states show whether each effect
//! happened exactly once and in order.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::mpsc::Sender;

use bytes::Bytes;
use cellswarm_types::codec::{decode, encode};
use cellswarm_types::{
    CellName, CellSend, Effects, EmittedEvent, Engine, ErrorCode, Invocation,
    MAX_EFFECT_PAYLOAD_BYTES, MessageKind, RunOutcome, RunStatus, StateMiss, Table, TimerSchedule,
    TimerSetting,
};
use serde::Deserialize;
use serde_json::json;

use crate::EngineParameters;
use crate::deferred_replies::{defer_operation, restore_operation};
use crate::failing_timers::{DOSE_METHOD, FailingTimers, add_dose, check_doses};
use crate::random::Random;
use crate::relay::{SWITCH_METHOD, switch_relay_on};
use crate::rows::{change_rows, find_evicted_keys};
use crate::time_check::{CLOCK_TYPE, TimeCheck, run_clock_method};

const EMITTED_KEY: &str = "list-emitted";
/// Starts the key of the IDs of the sends to one destination whose `onReply` has run.
const CONFIRMED_PREFIX: &str = "confirmed:";
/// The probability that a node learns a further revision of the catalog before a run.
const DEPLOYMENT_PROBABILITY: f64 = 0.02;
const FIRED_KEY: &str = "list-fired";
/// The fraction of states, requests and replies that get new padding.
const PADDING_PROBABILITY: f64 = 0.1;

/// What a process shares with its engine, which the runtime owns.
#[derive(Default)]
pub(crate) struct EngineState {
    pub run_count: Cell<u32>,
    pub is_unusable: Cell<bool>,
}

pub(crate) struct NativeEngine {
    pub state: Rc<EngineState>,
    pub parameters: EngineParameters,
    pub random: Random,
    pub time_check: TimeCheck,
    pub failing_timers: FailingTimers,
    pub catalog_revision: u64,
    /// Receives the run ID and outcome of each deferred run.
    pub deferred_outcomes: Sender<(u64, RunOutcome)>,
}

#[derive(Deserialize)]
struct Arguments {
    key: String,
    amount: Option<u64>,
    value: Option<u64>,
    expected: Option<u64>,
    /// The revision of the catalog that introduces the method.
    #[serde(default)]
    revision: u64,
}

#[derive(Deserialize)]
struct CallbackArguments {
    destination: CellName,
    payload: Arguments,
    reply: serde_json::Value,
}

impl Engine for NativeEngine {
    fn get_catalog_revision(&self) -> u64 {
        self.catalog_revision
    }

    fn run_handler(&mut self, mut invocation: Invocation) -> RunStatus {
        if let Some(keys) = find_evicted_keys(&invocation, self.parameters.row_count) {
            let miss = StateMiss { keys, random_seed: invocation.random_seed };
            let is_deferred = self.random.draw_bool(self.parameters.deferral_probability);
            return self.finish_run(invocation.run_id, RunOutcome::from_miss(1, miss), is_deferred);
        }
        let fired_timer = self.time_check.check_invocation(&mut invocation);
        let reply_id = restore_operation(&mut invocation);
        if self.state.is_unusable.get() {
            return RunStatus::NotReady;
        }
        self.state.run_count.update(|count| count + 1);
        if self.catalog_revision < invocation.min_catalog_revision {
            self.catalog_revision = invocation.min_catalog_revision;
            return RunStatus::NotReady;
        }
        self.catalog_revision += u64::from(self.random.draw_bool(DEPLOYMENT_PROBABILITY));
        let is_deferred = self.random.draw_bool(self.parameters.deferral_probability);
        let result = match self.random.draw_bool(self.parameters.refusal_probability) {
            true if is_deferred => {
                Err(ErrorCode::Unavailable.with_message("injected engine failure"))
            }
            true => return RunStatus::NotReady,
            false if invocation.method == "fail" => {
                Err(ErrorCode::HandlerError.with_message("failed"))
            }
            false if invocation.method == DOSE_METHOD => {
                self.failing_timers.run_step(&mut self.random, &invocation)
            }
            false if invocation.method == SWITCH_METHOD => Ok(switch_relay_on(&mut self.random)),
            false if invocation.method == "confirm" => Ok(confirm_send(&invocation)),
            false if invocation.method == "record" && !self.has_method(&invocation) => {
                Err(ErrorCode::UnknownMethod.with_message("the catalog is stale"))
            }
            false if self.must_defer_reply(&invocation) => {
                Ok(defer_operation(&mut self.random, &invocation))
            }
            false => {
                Ok(run_clock_method(&invocation)
                    .unwrap_or_else(|| self.compute_effects(&invocation)))
            }
        };
        let result = result.map(|mut effects| {
            effects.deferred_replies.extend(reply_id.map(|id| (id, effects.reply.clone())));
            self.time_check.stamp_effects(&invocation, fired_timer, effects)
        });
        let has_read_time = invocation.cell.type_name() == CLOCK_TYPE;
        let outcome = RunOutcome { has_read_time, ..RunOutcome::new(1, result) };
        self.finish_run(invocation.run_id, outcome, is_deferred)
    }
}

impl NativeEngine {
    fn finish_run(&self, run_id: u64, outcome: RunOutcome, is_deferred: bool) -> RunStatus {
        if !is_deferred {
            return RunStatus::Finished(outcome);
        }
        self.deferred_outcomes.send((run_id, outcome)).expect("the process owns the receiver");
        RunStatus::Deferred
    }

    fn must_defer_reply(&mut self, invocation: &Invocation) -> bool {
        self.parameters.defers_replies
            && invocation.message.kind == MessageKind::Call
            && !invocation.is_read_only
            && invocation.cell.type_name() != CLOCK_TYPE
            && self.random.draw_bool(0.5)
    }

    fn has_method(&self, invocation: &Invocation) -> bool {
        let arguments = serde_json::from_slice::<Arguments>(&invocation.payload);
        arguments.is_ok_and(|arguments| arguments.revision <= self.catalog_revision)
    }

    fn generate_bytes(&mut self, byte_count: usize) -> Bytes {
        let mut bytes = vec![0; byte_count];
        self.random.fill_bytes(&mut bytes);
        bytes.into()
    }

    fn compute_effects(&mut self, invocation: &Invocation) -> Effects {
        let Invocation { cell, method, payload, state, is_read_only, .. } = invocation;
        let arguments: Arguments = serde_json::from_slice(payload).expect("payloads arrive intact");
        let mut numbers = read_numbers(state, &arguments.key);
        let reply = apply_operation(method, &arguments, &mut numbers).to_string().into_bytes();
        let padding_bytes = self.parameters.padding_bytes;
        let max_reply_padding =
            if method == "record" { MAX_EFFECT_PAYLOAD_BYTES / 2 } else { usize::MAX };
        let mut effects = Effects {
            reply: pad_json(&mut self.random, reply, padding_bytes.min(max_reply_padding)),
            ..Effects::default()
        };
        if *is_read_only {
            return effects;
        }
        effects.writes.push((arguments.key.into(), Some(encode(&numbers).into())));
        if state.is_empty() || self.random.draw_bool(PADDING_PROBABILITY) {
            effects.writes.push(("padding".into(), Some(self.generate_bytes(padding_bytes))));
        }
        if let (true, byte_count @ 1..) = (state.is_empty(), self.parameters.initial_state_bytes) {
            effects.writes.push(("initial".into(), Some(self.generate_bytes(byte_count))));
        }
        if let byte_count @ 1.. = self.parameters.rewritten_bytes {
            effects.writes.push(("rewritten".into(), Some(self.generate_bytes(byte_count))));
        }
        if let row_count @ 1.. = self.parameters.row_count {
            change_rows(&mut self.random, invocation, row_count, &mut effects);
        }
        if let ("append", Some(id), Some(delay)) =
            (method.as_str(), arguments.value, self.parameters.timer_delay)
            && self.parameters.effect_cell.is_none_or(|name| name == cell.as_str())
        {
            let emitted_ids = [list_emitted_ids(state), vec![id]].concat();
            effects.writes.push((EMITTED_KEY.into(), Some(encode(&emitted_ids).into())));
            effects.sends.push(create_send(cell, id, self.catalog_revision));
            add_dose(&mut effects, id);
            add_outputs(&mut effects, id, delay.as_millis() as u64);
        }
        effects
    }
}

/// A counter or register is stored as a list of at most one number. Returns the reply.
fn apply_operation(
    method: &str,
    arguments: &Arguments,
    numbers: &mut Vec<u64>,
) -> serde_json::Value {
    let current = numbers.first().copied();
    let is_swapped = current == arguments.expected;
    let value = match method {
        "append" | "record" => {
            numbers.extend(arguments.value);
            return json!({ "length": numbers.len() });
        }
        "get" if arguments.key.starts_with("list") && current.is_some() => {
            return json!({ "value": numbers });
        }
        "add" => arguments.amount.map(|amount| amount + current.unwrap_or(0)),
        "put" | "delete" => arguments.value,
        "cas" if is_swapped => arguments.value,
        _ => current,
    };
    *numbers = Vec::from_iter(value);
    json!({ "value": value, "swapped": is_swapped })
}

fn add_outputs(effects: &mut Effects, id: u64, delay_ms: u64) {
    let create_payload = |key: &str| Bytes::from(json!({ "key": key, "value": id }).to_string());
    effects.events.push(EmittedEvent::new("appended", encode(&id).into()));
    let timer =
        TimerSetting::new("record", create_payload(FIRED_KEY), TimerSchedule::Delay { delay_ms });
    effects.timers.push((id.to_string(), Some(timer)));
}

fn has_callback(id: u64) -> bool {
    id.is_multiple_of(3)
}

fn create_send(source: &CellName, id: u64, revision: u64) -> CellSend {
    let payload = json!({ "key": source, "value": id, "revision": revision }).to_string();
    let send = CellSend::new(get_destination(id), "record", payload.into());
    CellSend { on_reply: has_callback(id).then(|| "confirm".into()), ..send }
}

fn confirm_send(Invocation { payload, state, .. }: &Invocation) -> Effects {
    let CallbackArguments { destination, payload, reply } =
        serde_json::from_slice(payload).expect("the argument of a callback is JSON");
    let index = list_sent_ids(state, &destination).iter().position(|&id| Some(id) == payload.value);
    // A stale host may get an empty reply, so only the committed list can show a violation.
    let is_reply_correct = index.is_some_and(|index| reply["length"] == index + 1);
    let key = format!("{CONFIRMED_PREFIX}{destination}");
    let mut ids = read_numbers(state, &key);
    ids.push(payload.value.filter(|_| is_reply_correct).unwrap_or(u64::MAX));
    Effects { writes: vec![(key.into(), Some(encode(&ids).into()))], ..Effects::default() }
}

/// Sometimes appends `padding_bytes` of whitespace to `json`.
pub(crate) fn pad_json(random: &mut Random, mut json: Vec<u8>, padding_bytes: usize) -> Bytes {
    if random.draw_bool(PADDING_PROBABILITY) {
        json.resize(json.len() + padding_bytes, b' ');
    }
    json.into()
}

pub(crate) fn create_cell_name(instance: impl ToString) -> CellName {
    CellName::new("kv", &instance.to_string()).expect("the instance name is valid")
}

/// One destination also has clients; the other is created by its first send.
fn get_destination(id: u64) -> CellName {
    create_cell_name(if id.is_multiple_of(2) { "0" } else { "sink" })
}

fn read_numbers(state: &Table, key: &str) -> Vec<u64> {
    state
        .get(key.as_bytes())
        .map_or(Vec::new(), |entry| decode(entry).expect("state entries stay intact"))
}

/// Returns the IDs of the effects that `state` has committed, in commit order.
pub(crate) fn list_emitted_ids(state: &Table) -> Vec<u64> {
    read_numbers(state, EMITTED_KEY)
}

pub(crate) fn list_destinations() -> [CellName; 2] {
    [0, 1].map(get_destination)
}

pub(crate) fn list_sent_ids(state: &Table, destination: &CellName) -> Vec<u64> {
    let parity = u64::from(*destination != get_destination(0));
    list_emitted_ids(state).into_iter().filter(|id| id % 2 == parity).collect()
}

pub(crate) fn list_received_ids(state: &Table, source: &CellName) -> Vec<u64> {
    read_numbers(state, source.as_str())
}

/// Asserts that each timer fired once, and that each send arrived once and in order.
pub(crate) fn check_effects(states: &BTreeMap<CellName, Table>) {
    for (source, state) in states {
        let mut emitted_ids = list_emitted_ids(state);
        for destination in list_destinations() {
            let received_ids = states
                .get(&destination)
                .map_or(Vec::new(), |state| list_received_ids(state, source));
            let mut sent_ids = list_sent_ids(state, &destination);
            assert_eq!(
                received_ids, sent_ids,
                "sends: {destination} did not receive what {source} committed"
            );
            sent_ids.retain(|&id| has_callback(id));
            let confirmed_ids = read_numbers(state, &format!("{CONFIRMED_PREFIX}{destination}"));
            assert_eq!(
                confirmed_ids, sent_ids,
                "sends: {source} did not run each callback once with its reply"
            );
        }
        check_doses(source, state, &emitted_ids);
        let mut fired_ids = read_numbers(state, FIRED_KEY);
        fired_ids.sort_unstable();
        emitted_ids.sort_unstable();
        assert_eq!(fired_ids, emitted_ids, "timers: {source} did not fire each timer once");
    }
}
