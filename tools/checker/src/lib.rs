//! Checks a recorded client [`History`] against each promise and returns a [`Report`].
//!
//! This crate performs no I/O, reads no clock and starts no thread, so the simulator and the
//! testbeds for real processes share it. Time and memory are near linear in the history's length.
//!
//! A driver takes commands from a [`Workload`], records each [`Message`] with all its attempts,
//! records the faults that it injected, sends [`Workload::list_final_reads`] after the last fault
//! has ended, and calls [`check_history`].

mod availability;
mod durability;
mod events;
mod history;
mod key_history;
mod kv;
mod linearizability;
mod model;
mod once;
mod report;
mod workload;

pub use events::{Delivery, EventHistory};
pub use history::*;
pub use kv::{Command, Operation, Reply, Value};
pub use report::{Promise, Report, Verdict};
pub use workload::Workload;

/// Returns a verdict for each promise.
pub fn check_history(history: &History, limits: &Limits) -> Report {
    let mut report = Report::default();
    let messages_by_cell = key_history::group_by_cell(&history.messages);
    for messages in messages_by_cell.values() {
        linearizability::check_version_order(messages, &mut report[Promise::Linearizable]);
        for key in key_history::group_by_key(messages) {
            durability::check_key(&key, &mut report[Promise::Durable]);
            linearizability::check_key(&key, &mut report[Promise::Linearizable]);
            once::check_key(&key, &mut report[Promise::Once]);
        }
    }
    availability::check_responses(history, limits, &mut report[Promise::NoDivergence]);
    let get_messages = |cell| messages_by_cell.get(cell).map_or(&[][..], Vec::as_slice);
    for loss in &history.quorum_losses {
        let verdict = &mut report[Promise::NoDivergence];
        availability::check_quorum_loss(loss, get_messages(&loss.cell), verdict);
    }
    for failure in &history.host_failures {
        let (messages, verdict) = (get_messages(&failure.cell), &mut report[Promise::Failover]);
        let failover_time = availability::check_failover(failure, messages, limits, verdict);
        report.failover_times.extend(failover_time);
    }
    report.failover_times.sort_unstable();
    for events in &history.events {
        events::check_events(events, &mut report[Promise::Events]);
    }
    report
}
