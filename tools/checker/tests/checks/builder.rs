//! Constructors for histories of one key. Times are in milliseconds.

use std::ops::Range;

use cellswarm_checker::*;
use cellswarm_types::{CellName, ErrorCode, Timestamp};

pub fn get_cell() -> CellName {
    "kv/test".parse().unwrap()
}

pub fn to_timestamp(milliseconds: u64) -> Timestamp {
    Timestamp(milliseconds * 1000)
}

pub fn create_attempt(interval: Range<u64>, outcome: Outcome) -> Attempt {
    Attempt {
        ingress: Some(0),
        start_time: to_timestamp(interval.start),
        deadline: to_timestamp(interval.start + 5000),
        end_time: to_timestamp(interval.end),
        outcome,
    }
}

pub fn create_message(operation: Operation, interval: Range<u64>, outcome: Outcome) -> Message {
    let command = Command::new(&get_cell(), "key", operation);
    Message { command, id: None, attempts: vec![create_attempt(interval, outcome)] }
}

pub fn create_success(version: u64, reply: Reply) -> Outcome {
    Outcome::Success(Success { reply, version, is_duplicate: false })
}

pub fn create_scalar(version: u64, value: impl Into<Option<u64>>) -> Outcome {
    create_success(version, Reply::Value(Value::Scalar(value.into())))
}

pub fn create_list(version: u64, elements: &[u64]) -> Outcome {
    create_success(version, Reply::Value(Value::List(elements.to_vec())))
}

pub const UNAVAILABLE: Outcome = Outcome::Error(ErrorCode::Unavailable);

pub fn create_history(rows: impl IntoIterator<Item = (Operation, Range<u64>, Outcome)>) -> History {
    let messages = rows
        .into_iter()
        .map(|(operation, interval, outcome)| create_message(operation, interval, outcome));
    History { messages: messages.collect(), ..History::default() }
}

#[track_caller]
pub fn assert_violations(history: &History, expected: &[Promise]) {
    let report = check_history(history, &Limits::default());
    assert_eq!(report.list_violated_promises(), expected, "{report}");
}
