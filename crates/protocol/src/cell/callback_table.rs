//! Bounds the stored callbacks of a cell.
//!
//! # Invariant
//!
//! A callback whose handler has failed delays no send. It stays until it succeeds, is cancelled, or is
//! the oldest in a full table, and its removal from that table is reported.

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellName, ErrorCode, Section};
use serde_json::json;

use super::Transaction;
use super::outbox::{CALLBACK_PREFIX, format_callback_prefix, is_refusal_argument};
use super::timers::{Timer, decode_stored_timer};

const MAX_TABLE_BYTES: usize = 1 << 20;
/// From this size of callbacks that will run without a deployment, outcomes stay in the outbox.
const MAX_PENDING_BYTES: usize = 128 << 10;
/// A callback counts as at least this size, which bounds their number and so the rate of retries.
const MIN_CALLBACK_BYTES: usize = 512;

struct StoredCallback<'a> {
    name: &'a [u8],
    timer: Timer,
    method: &'a str,
    argument: &'a [u8],
}

fn count_callback_bytes(argument: &[u8]) -> usize {
    argument.len().max(MIN_CALLBACK_BYTES)
}

fn sum_callback_bytes<'a>(callbacks: impl Iterator<Item = &'a StoredCallback<'a>>) -> usize {
    callbacks.map(|callback| count_callback_bytes(callback.argument)).sum()
}

/// True if a callback with `argument`, whose run has failed with `error`, only waits for a destination
/// that completes sends. The `onError` of a refused send may repeat it without end, so it never does.
pub(super) fn is_waiting_for_outbox(error: &str, argument: &[u8]) -> bool {
    error.starts_with(ErrorCode::OutboxFull.as_str()) && !is_refusal_argument(argument)
}

impl StoredCallback<'_> {
    fn is_waiting(&self) -> bool {
        let failure = self.timer.failure.as_ref();
        failure.is_some_and(|failure| is_waiting_for_outbox(&failure.error, self.argument))
    }
}

impl Transaction<'_> {
    /// False if the outcome of a send to `destination` must wait until earlier callbacks have run.
    pub(super) fn has_callback_capacity(&self, destination: &CellName) -> bool {
        let callbacks = self.list_callbacks_above(MAX_PENDING_BYTES);
        if sum_callback_bytes(callbacks.iter()) < MAX_PENDING_BYTES {
            return true;
        }
        // The outcomes of other destinations may free the capacity for which a callback waits.
        let prefix = format_callback_prefix(destination);
        let is_held_back = callbacks.iter().any(|callback| {
            callback.argument.starts_with(prefix.as_bytes())
                && callback.is_waiting()
                && !is_mutation_active("ignore_waiting_callbacks")
        });
        let new_callbacks = callbacks.iter().filter(|callback| callback.timer.failure.is_none());
        !is_held_back && sum_callback_bytes(new_callbacks) < MAX_PENDING_BYTES
    }

    /// Drops callbacks until a further one with `argument` fits: the oldest failed ones first. A table
    /// that an earlier release has filled beyond the limit only stops growing.
    pub(super) fn reserve_callback_capacity(&mut self, argument: &[u8]) {
        if is_mutation_active("omit_callback_limit") {
            return;
        }
        let new_bytes = count_callback_bytes(argument);
        let mut callbacks = self.list_callbacks_above(MAX_TABLE_BYTES.saturating_sub(new_bytes));
        let total_bytes = sum_callback_bytes(callbacks.iter()) + new_bytes;
        let mut excess_bytes = total_bytes.saturating_sub(MAX_TABLE_BYTES).min(new_bytes);
        let mut dropped_callbacks = Vec::new();
        while excess_bytes > 0 && !callbacks.is_empty() {
            let has_failed = |callback: &StoredCallback| {
                callback.timer.failure.is_some() && !callback.is_waiting()
            };
            let callback = callbacks.remove(callbacks.iter().position(has_failed).unwrap_or(0));
            excess_bytes = excess_bytes.saturating_sub(count_callback_bytes(callback.argument));
            let name = String::from_utf8_lossy(callback.name).into_owned();
            dropped_callbacks.push((name, callback.method.to_owned()));
        }
        for (name, method) in dropped_callbacks {
            self.set(Section::Timers, name.as_bytes(), None);
            let error = ErrorCode::StateTooLarge.with_message(format!(
                "callback {name} was dropped before it succeeded, because cell {} stores at most \
                 {MAX_TABLE_BYTES} bytes of callbacks; deploy a fix for its method {method}",
                self.name
            ));
            self.record_send_error(None, &method, &error);
            self.report_failure("callback_dropped", &json!({"timer": name, "method": method}));
        }
    }

    /// Returns the callbacks in the order of their sends, or none if they cannot reach `byte_count`.
    fn list_callbacks_above(&self, byte_count: usize) -> Vec<StoredCallback<'_>> {
        let timers = &self.value[Section::Timers];
        if timers.byte_count() + timers.len() * MIN_CALLBACK_BYTES < byte_count {
            return Vec::new();
        }
        let decode_callback = |(name, entry)| {
            let (timer, call) = decode_stored_timer(entry);
            StoredCallback { name, timer, method: call.method, argument: call.payload }
        };
        timers.scan_prefix(CALLBACK_PREFIX.as_bytes()).map(decode_callback).collect()
    }
}
