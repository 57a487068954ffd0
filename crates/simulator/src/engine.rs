//! A native cell type: the operations of `kv`, plus an event, a send and a timer for each `append`.
//!
//! Every effect leaves its ID in a list in the state, so the final states show whether each effect
//! happened exactly once and in order.

use std::collections::BTreeMap;
use std::sync::mpsc::Sender;

use bytes::Bytes;
use cellswarm_types::codec::{decode, encode};
use cellswarm_types::{
    CellName, CellSend, Effects, EmittedEvent, Engine, ErrorCode, Invocation, RunOutcome,
    RunStatus, Table, TimerSchedule, TimerSetting,
};
use serde::Deserialize;
use serde_json::json;

use crate::EngineParameters;
use crate::random::Random;

const EMITTED_KEY: &str = "list-emitted";
const FIRED_KEY: &str = "list-fired";
/// The fraction of states, requests and replies that get new padding.
const PADDING_PROBABILITY: f64 = 0.1;

pub(crate) struct NativeEngine {
    pub parameters: EngineParameters,
    pub random: Random,
    /// Receives the run ID and outcome of each deferred run.
    pub deferred_outcomes: Sender<(u64, RunOutcome)>,
}

#[derive(Deserialize)]
struct Arguments {
    key: String,
    amount: Option<u64>,
    value: Option<u64>,
    expected: Option<u64>,
}

impl Engine for NativeEngine {
    fn run_handler(&mut self, invocation: Invocation) -> RunStatus {
        let is_deferred = self.random.draw_bool(self.parameters.deferral_probability);
        let result = match self.random.draw_bool(self.parameters.refusal_probability) {
            true if is_deferred => {
                Err(ErrorCode::Unavailable.with_message("injected engine failure"))
            }
            true => return RunStatus::NotReady,
            false if invocation.method == "fail" => {
                Err(ErrorCode::HandlerError.with_message("failed"))
            }
            false => Ok(self.compute_effects(&invocation)),
        };
        let outcome = RunOutcome { deployment: 1, result, log_lines: Vec::new() };
        if !is_deferred {
            return RunStatus::Finished(outcome);
        }
        self.deferred_outcomes
            .send((invocation.run_id, outcome))
            .expect("the process owns the receiver");
        RunStatus::Deferred
    }
}

impl NativeEngine {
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
        let mut effects = Effects {
            reply: pad_json(&mut self.random, reply, padding_bytes),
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
        if let ("append", Some(id), Some(delay)) =
            (method.as_str(), arguments.value, self.parameters.timer_delay)
        {
            let emitted_ids = [list_emitted_ids(state), vec![id]].concat();
            effects.writes.push((EMITTED_KEY.into(), Some(encode(&emitted_ids).into())));
            add_outputs(&mut effects, cell, id, delay.as_millis() as u64);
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

fn add_outputs(effects: &mut Effects, source: &CellName, id: u64, delay_ms: u64) {
    let create_payload = |key: &str| Bytes::from(json!({ "key": key, "value": id }).to_string());
    effects.events.push(EmittedEvent::new("appended", encode(&id).into()));
    effects.sends.push(CellSend::new(
        get_destination(id),
        "record",
        create_payload(source.as_str()),
    ));
    let timer =
        TimerSetting::new("record", create_payload(FIRED_KEY), TimerSchedule::Delay { delay_ms });
    effects.timers.push((id.to_string(), Some(timer)));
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

/// Asserts that each timer fired once, and that each send arrived once and in order.
pub(crate) fn check_effects(states: &BTreeMap<CellName, Table>) {
    for (source, state) in states {
        let mut emitted_ids = list_emitted_ids(state);
        for destination in [0, 1].map(get_destination) {
            let received_ids = states
                .get(&destination)
                .map_or(Vec::new(), |state| read_numbers(state, source.as_str()));
            let mut sent_ids = emitted_ids.clone();
            sent_ids.retain(|&id| get_destination(id) == destination);
            assert_eq!(
                received_ids, sent_ids,
                "sends: {destination} did not receive what {source} committed"
            );
        }
        let mut fired_ids = read_numbers(state, FIRED_KEY);
        fired_ids.sort_unstable();
        emitted_ids.sort_unstable();
        assert_eq!(fired_ids, emitted_ids, "timers: {source} did not fire each timer once");
    }
}
