//! Histories that keep and that break the safety promises.

use cellswarm_checker::Operation::{Add, Append, CompareAndSwap, Get, Put};
use cellswarm_checker::Promise::{Durable, Linearizable, Once};
use cellswarm_checker::{Outcome, Reply, Success, Value};
use cellswarm_types::ErrorCode;

use crate::builder::*;

#[test]
fn rejects_stale_read_with_any_version() {
    for stale_version in 1..=3 {
        let history = create_history([
            (Put(1), 0..1, create_scalar(1, 1)),
            (Put(2), 2..3, create_scalar(2, 2)),
            (Get, 4..5, create_scalar(stale_version, 1)),
            (Get, 6..7, create_scalar(3, 2)),
        ]);
        assert_violations(&history, &[Linearizable]);
    }
}

#[test]
fn accepts_either_order_of_concurrent_writes() {
    for final_value in [1, 2] {
        let history = create_history([
            (Put(1), 0..3, create_scalar(1, 1)),
            (Put(2), 1..2, create_scalar(1, 2)),
            (Get, 4..5, create_scalar(1, final_value)),
        ]);
        assert_violations(&history, &[]);
    }
}

#[test]
fn rejects_two_swaps_of_one_value() {
    let [first, second] = [1, 2].map(|value| {
        let reply = Reply::Swap { is_swapped: true, value: Some(value) };
        (CompareAndSwap { expected: None, value }, 0..1, create_success(value, reply))
    });
    let history = create_history([first, second, (Get, 2..3, create_scalar(2, 2))]);
    assert_violations(&history, &[Linearizable]);
}

#[test]
fn accepts_chain_of_indeterminate_writes() {
    let history = create_history([
        (Put(1), 0..1, UNAVAILABLE),
        (CompareAndSwap { expected: Some(1), value: 2 }, 0..1, UNAVAILABLE),
        (Get, 2..3, create_scalar(0, None)),
        (Get, 4..5, create_scalar(2, 2)),
    ]);
    assert_violations(&history, &[]);
}

#[test]
fn rejects_indeterminate_write_that_disappears() {
    let history = create_history([
        (Put(1), 0..1, UNAVAILABLE),
        (Get, 2..3, create_scalar(1, 1)),
        (Get, 4..5, create_scalar(1, None)),
    ]);
    assert_violations(&history, &[Linearizable]);
}

#[test]
fn rejects_effect_before_call() {
    for (write, read) in [
        (Put(1), create_scalar(1, 1)),
        (Add(1), create_scalar(1, 1)),
        (Append(1), create_list(1, &[1])),
    ] {
        let history = create_history([(Get, 0..1, read), (write, 2..3, UNAVAILABLE)]);
        assert_violations(&history, &[Linearizable]);
    }
}

#[test]
fn rejects_lost_write() {
    let appended = create_success(1, Reply::Length(1));
    for (write, outcome) in
        [(Put(1), create_scalar(1, 1)), (Add(1), create_scalar(1, 1)), (Append(1), appended)]
    {
        let history = create_history([(write, 0..1, outcome), (Get, 2..3, create_scalar(1, None))]);
        assert_violations(&history, &[Durable, Linearizable]);
    }
}

#[test]
fn rejects_lost_write_that_was_already_applied() {
    let write = (Add(1), 0..1, Outcome::Error(ErrorCode::AlreadyApplied));
    assert_violations(&create_history([write, (Get, 2..3, create_scalar(1, None))]), &[Durable]);
}

#[test]
fn rejects_history_without_final_read() {
    assert_violations(&create_history([(Add(1), 0..1, create_scalar(1, 1))]), &[Durable]);
}

#[test]
fn rejects_second_effect() {
    for (write, read) in [(Add(1), create_scalar(2, 2)), (Append(7), create_list(2, &[7, 7]))] {
        let history = create_history([(write, 0..1, UNAVAILABLE), (Get, 2..3, read)]);
        assert_violations(&history, &[Linearizable, Once]);
    }
}

#[test]
fn rejects_effect_of_overloaded_attempt() {
    for (write, read) in [(Add(1), create_scalar(1, 1)), (Append(7), create_list(1, &[7]))] {
        let write = (write, 0..1, Outcome::Error(ErrorCode::Overloaded));
        assert_violations(&create_history([write, (Get, 2..3, read)]), &[Linearizable, Once]);
    }
}

#[test]
fn requires_same_reply_marked_as_duplicate() {
    for (value, is_duplicate, expected) in
        [(1, true, &[][..]), (2, true, &[Once]), (1, false, &[Once])]
    {
        let mut history =
            create_history([(Add(1), 0..1, create_scalar(1, 1)), (Get, 4..5, create_scalar(1, 1))]);
        let reply = Reply::Value(Value::Scalar(Some(value)));
        let outcome = Outcome::Success(Success { reply, version: 1, is_duplicate });
        history.messages[0].attempts.push(create_attempt(2..3, outcome));
        assert_violations(&history, expected);
    }
}
