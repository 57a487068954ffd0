//! Bounds the stored callbacks of a cell.
//!
//! # Invariant
//!
//! A callback whose handler has failed delays no send. It stays until it succeeds, is cancelled, or is
//! the oldest in a full table, and its removal from that table is reported. No outcome displaces a
//! callback that only waits for the outbox.
//!
//! Releases up to 0.5.0 dropped no callback. So those of their sends are *legacy* callbacks, which
//! stay outside the table, and keep the limits of those releases.

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellId, CellName, ErrorCode, Section, Value};
use serde_json::json;

use super::{
    CALLBACK_PREFIX, OutboxKey, format_callback_name, format_callback_prefix, is_refusal_argument,
};
use crate::cell::timers::{Timer, decode_stored_timer};
use crate::cell::{MetadataKey, Outbox, decode_entry};

const FIRST_SEQUENCE_KEY: [u8; 1] = [MetadataKey::FirstTableCallback as u8];
const MAX_TABLE_BYTES: usize = 1 << 20;
/// From this size of callbacks that will run without a deployment, outcomes stay in the outbox.
const MAX_PENDING_BYTES: usize = 128 << 10;
/// From this size of them, which only refused sends reach, they run before any other job.
const MAX_BACKLOG_BYTES: usize = 2 * MAX_PENDING_BYTES;
/// From this size of callbacks that have not failed, the outcomes of all destinations stay there,
const MAX_WAITING_BYTES: usize = 768 << 10;
/// except, up to this size, those of a destination for which these callbacks may wait.
const MAX_BLOCKER_WAITING_BYTES: usize = 896 << 10;
/// A destination at the limit of callbacks has at least this size of stored sends.
const MIN_BLOCKER_BYTES: usize = 64 << 10;
/// From this size of failed legacy callbacks, the legacy outcomes of their destinations wait,
const MAX_LEGACY_DESTINATION_BYTES: usize = 768 << 10;
/// and from this size all legacy outcomes.
const MAX_LEGACY_BYTES: usize = 1216 << 10;
/// A callback counts as at least this size, which bounds their number and so the rate of retries.
const MIN_CALLBACK_BYTES: usize = 512;

struct StoredCallback<'a> {
    name: &'a [u8],
    timer: Timer,
    method: &'a str,
    argument: &'a [u8],
    is_legacy: bool,
}

fn count_callback_bytes(argument: &[u8]) -> usize {
    argument.len().max(MIN_CALLBACK_BYTES)
}

fn sum_callback_bytes<'a>(callbacks: impl Iterator<Item = &'a StoredCallback<'a>>) -> usize {
    callbacks.map(|callback| count_callback_bytes(callback.argument)).sum()
}

/// True if a callback with `argument`, whose run has failed with `error`, only waits for a destination
/// that completes sends. The `onError` of a refused send may repeat it without end, so it never does.
pub(in crate::cell) fn is_waiting_for_outbox(error: &str, argument: &[u8]) -> bool {
    error.starts_with(ErrorCode::OutboxFull.as_str()) && !is_refusal_argument(argument)
}

impl StoredCallback<'_> {
    fn is_waiting(&self) -> bool {
        let failure = self.timer.failure.as_ref();
        failure.is_some_and(|failure| is_waiting_for_outbox(&failure.error, self.argument))
    }

    fn has_failed(&self) -> bool {
        self.timer.failure.is_some() && !self.is_waiting()
    }
}

fn get_first_table_sequence(value: &Value) -> u64 {
    value[Section::Metadata].get(&FIRST_SEQUENCE_KEY).map_or(u64::MAX, decode_entry)
}

/// Returns the callbacks in the order of their sends, or none if they cannot reach `byte_count`.
fn list_callbacks_above(value: &Value, byte_count: usize) -> Vec<StoredCallback<'_>> {
    let timers = &value[Section::Timers];
    if timers.byte_count() + timers.len() * MIN_CALLBACK_BYTES < byte_count {
        return Vec::new();
    }
    let first_name = format_callback_name(get_first_table_sequence(value));
    let decode_callback = |(name, entry)| {
        let (timer, call) = decode_stored_timer(entry);
        let is_legacy = name < first_name.as_bytes();
        StoredCallback { name, timer, method: call.method, argument: call.payload, is_legacy }
    };
    timers.scan_prefix(CALLBACK_PREFIX.as_bytes()).map(decode_callback).collect()
}

/// True if another timer or a request must not run yet, because the callbacks of its refused sends could
/// displace those that have not run.
pub(in crate::cell) fn has_callback_backlog(value: &Value) -> bool {
    let callbacks = list_callbacks_above(value, MAX_BACKLOG_BYTES);
    let new_callbacks = callbacks.iter().filter(|callback| callback.timer.is_new_callback());
    sum_callback_bytes(new_callbacks) >= MAX_BACKLOG_BYTES
}

impl Outbox<'_, '_> {
    /// False if the outcome of the send `sequence` to `destination` must wait for earlier callbacks.
    pub(super) fn has_callback_capacity(&self, sequence: u64, destination: &CellName) -> bool {
        let callbacks = list_callbacks_above(self.cell.value, MAX_PENDING_BYTES);
        if sum_callback_bytes(callbacks.iter()) < MAX_PENDING_BYTES {
            return true;
        }
        let prefix = format_callback_prefix(destination);
        let has_destination =
            |callback: &StoredCallback| callback.argument.starts_with(prefix.as_bytes());
        let (failed, pending): (Vec<_>, Vec<_>) =
            callbacks.into_iter().partition(StoredCallback::has_failed);
        if sequence < get_first_table_sequence(self.cell.value) {
            let legacy = failed.iter().filter(|callback| callback.is_legacy);
            let max_bytes = match legacy.clone().any(has_destination) {
                true => MAX_LEGACY_DESTINATION_BYTES,
                false => MAX_LEGACY_BYTES,
            };
            if sum_callback_bytes(legacy) >= max_bytes {
                return false;
            }
        }
        // The outcomes of other destinations may free the capacity for which a callback waits.
        let is_held_back = match sum_callback_bytes(pending.iter()) {
            _ if is_mutation_active("ignore_waiting_callbacks") => false,
            MAX_BLOCKER_WAITING_BYTES.. => true,
            MAX_WAITING_BYTES.. if !self.may_block_callbacks(destination.id()) => true,
            _ => pending.iter().any(|callback| callback.is_waiting() && has_destination(callback)),
        };
        let new_callbacks = pending.iter().filter(|callback| callback.timer.failure.is_none());
        !is_held_back && sum_callback_bytes(new_callbacks) < MAX_PENDING_BYTES
    }

    /// Records that the callbacks of the send `sequence`, and of all later ones, belong to the table.
    pub(super) fn start_callback_table(&mut self, sequence: u64) {
        if sequence < get_first_table_sequence(self.cell.value) {
            self.cell.put_encoded(Section::Metadata, &FIRST_SEQUENCE_KEY, &sequence);
        }
    }

    fn may_block_callbacks(&self, destination: CellId) -> bool {
        let entries = self.cell.value[Section::Outbox].iter();
        let entries = entries.filter(|(key, _)| OutboxKey::decode(key).destination == destination);
        entries.map(|(_, entry)| entry.len()).sum::<usize>() >= MIN_BLOCKER_BYTES
    }

    /// Drops callbacks until that of the send `sequence`, with `argument`, fits: the oldest failed ones
    /// first. A table beyond the limit only stops growing.
    pub(super) fn reserve_callback_capacity(&mut self, sequence: u64, argument: &[u8]) {
        if sequence < get_first_table_sequence(self.cell.value)
            || is_mutation_active("omit_callback_limit")
        {
            return;
        }
        let new_bytes = count_callback_bytes(argument);
        let mut callbacks =
            list_callbacks_above(self.cell.value, MAX_TABLE_BYTES.saturating_sub(new_bytes));
        callbacks.retain(|callback| !callback.is_legacy);
        let total_bytes = sum_callback_bytes(callbacks.iter()) + new_bytes;
        let mut excess_bytes = total_bytes.saturating_sub(MAX_TABLE_BYTES).min(new_bytes);
        let mut dropped_callbacks = Vec::new();
        while excess_bytes > 0 && !callbacks.is_empty() {
            let index = callbacks.iter().position(StoredCallback::has_failed).unwrap_or(0);
            let callback = callbacks.remove(index);
            excess_bytes = excess_bytes.saturating_sub(count_callback_bytes(callback.argument));
            let name = String::from_utf8_lossy(callback.name).into_owned();
            dropped_callbacks.push((name, callback.method.to_owned()));
        }
        for (name, method) in dropped_callbacks {
            self.cell.set(Section::Timers, name.as_bytes(), None);
            let error = ErrorCode::StateTooLarge.with_message(format!(
                "callback {name} was dropped before it succeeded, because cell {} stores at most \
                 {MAX_TABLE_BYTES} bytes of callbacks; deploy a fix for its method {method}",
                self.cell.name
            ));
            self.record_send_error(None, &method, &error);
            self.cell
                .events()
                .report_failure("callback_dropped", &json!({"timer": name, "method": method}));
        }
    }
}
