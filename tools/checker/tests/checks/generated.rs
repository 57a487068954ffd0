//! Long concurrent histories from a reference implementation of `kv` that uses the JSON payloads.

use std::collections::BTreeMap;

use cellswarm_checker::{Command, History, Message, Outcome, Promise, Workload};
use cellswarm_types::{ReplicaId, Response};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::builder::*;

#[derive(Default)]
struct ReferenceCell {
    state: BTreeMap<String, Value>,
    version: u64,
}

impl ReferenceCell {
    fn execute_command(&mut self, command: &Command) -> Outcome {
        let payload: Value = serde_json::from_slice(&command.encode_payload()).unwrap();
        let stored = self.state.entry(payload["key"].to_string()).or_default();
        let is_swapped = *stored == payload["expected"];
        match (command.get_method(), stored.as_array_mut()) {
            ("append", Some(elements)) => elements.push(payload["value"].clone()),
            ("append", None) => *stored = json!([payload["value"]]),
            ("add", _) => {
                *stored = json!(stored.as_u64().unwrap_or(0) + payload["amount"].as_u64().unwrap())
            }
            ("put" | "delete", _) => *stored = payload["value"].clone(),
            ("cas", _) if is_swapped => *stored = payload["value"].clone(),
            _ => {}
        }
        let length = stored.as_array().map(Vec::len);
        let body =
            json!({ "value": stored, "swapped": is_swapped, "length": length }).to_string().into();
        let response = Response {
            version: self.version,
            host: ReplicaId(1),
            is_duplicate: false,
            reset_count: 0,
            body,
        };
        Outcome::from_result(command, &Ok(response))
    }
}

/// One command takes effect per millisecond, about 100 are concurrent, and 4% get no reply.
/// The state, but not the version, is lost after `state_loss_index` commands.
fn generate_history(seed: u64, command_count: u64, state_loss_index: Option<u64>) -> History {
    let (mut random, mut workload) = (StdRng::seed_from_u64(seed), Workload::new(seed + 1));
    let (mut cell, mut history) = (ReferenceCell::default(), History::default());
    for index in 0..command_count {
        if state_loss_index == Some(index) {
            cell.state.clear();
        }
        cell.version += u64::from(random.random_ratio(1, 10));
        let command = workload.generate_command(&get_cell());
        let outcome = random.random_ratio(98, 100).then(|| cell.execute_command(&command));
        let outcome = outcome.filter(|_| random.random_ratio(98, 100)).unwrap_or(UNAVAILABLE);
        let interval =
            index.saturating_sub(random.random_range(0..100))..index + random.random_range(0..100);
        history.messages.push(Message {
            command,
            id: None,
            attempts: vec![create_attempt(interval, outcome)],
        });
    }
    for command in Workload::list_final_reads(&history.messages) {
        let attempt = create_attempt(
            command_count + 100..command_count + 101,
            cell.execute_command(&command),
        );
        history.messages.push(Message { command, id: None, attempts: vec![attempt] });
    }
    history
}

#[test]
fn accepts_short_histories() {
    for seed in 0..100 {
        assert_violations(&generate_history(seed, 500, None), &[]);
    }
}

#[test]
fn accepts_long_history_of_one_cell() {
    assert_violations(&generate_history(0, 500_000, None), &[]);
}

#[test]
fn rejects_state_loss_in_long_history() {
    let history = generate_history(0, 20_000, Some(15_080));
    assert_violations(&history, &[Promise::Durable, Promise::Linearizable]);
}
