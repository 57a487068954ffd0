//! Limits the stored callbacks of a cell. One that fails stays until it succeeds or is cancelled.
//!
//! # Invariant
//!
//! Failed callbacks first stop new sends with their own destination and method, and then the outcomes
//! of such sends. The rest of the capacity is reserved for other destinations, and then other methods.

use cellswarm_types::{CellError, CellName, CellSend, ErrorCode, Section};

use super::Transaction;
use super::outbox::{CALLBACK_PREFIX, format_callback_prefix};
use super::outbox_quota::RunKind;
use super::timers::decode_stored_timer;

/// The limit on the callbacks that have not run yet. They only wait for the handler.
const MAX_NEW_BYTES: usize = 128 << 10;
/// From this size of failed callbacks, a call cannot add a send whose callback has failed before.
const FAILED_BYTES_QUOTA: usize = 256 << 10;
/// A callback counts as at least this size, which bounds their number and so the rate of retries.
const MIN_CALLBACK_BYTES: usize = 512;

/// What the failed callbacks have in common with a further one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum FailureMatch {
    #[default]
    Nothing,
    Method,
    MethodAndDestination,
}

impl FailureMatch {
    /// Returns the size of failed callbacks from which the further one is not stored.
    fn get_max_failed_bytes(self) -> usize {
        match self {
            Self::Nothing => 1216 << 10,
            Self::Method => 960 << 10,
            Self::MethodAndDestination => 768 << 10,
        }
    }
}

#[derive(Default)]
struct CallbackUsage<'a> {
    new_bytes: usize,
    failed_bytes: usize,
    /// The method and argument of each failed callback.
    failed_calls: Vec<(&'a str, &'a [u8])>,
}

impl CallbackUsage<'_> {
    fn match_failures(&self, destination: &CellName, method: &str) -> FailureMatch {
        let prefix = format_callback_prefix(destination);
        let calls = self.failed_calls.iter().filter(|call| call.0 == method);
        let matches = calls.map(|(_, argument)| match argument.starts_with(prefix.as_bytes()) {
            true => FailureMatch::MethodAndDestination,
            false => FailureMatch::Method,
        });
        matches.max().unwrap_or_default()
    }
}

impl Transaction<'_> {
    /// True if a callback of `method` for a send to `destination` may be stored now.
    pub(super) fn has_callback_capacity(&self, destination: &CellName, method: &str) -> bool {
        let usage = self.measure_callbacks();
        usage.new_bytes < MAX_NEW_BYTES
            && (usage.failed_bytes < FAILED_BYTES_QUOTA
                || usage.failed_bytes
                    < usage.match_failures(destination, method).get_max_failed_bytes())
    }

    /// Fails if one of `sends` has a callback that keeps failing, and would wait for capacity. The
    /// sends of a timer or a publish wait in the outbox instead.
    pub(super) fn check_failed_callbacks(
        &self,
        sends: &[CellSend],
        kind: RunKind,
    ) -> Result<(), CellError> {
        let kind = if kind == RunKind::Response { RunKind::Send } else { kind };
        if !matches!(kind, RunKind::Call | RunKind::Send)
            || sends.iter().all(|send| send.on_reply.is_none() && send.on_error.is_none())
        {
            return Ok(());
        }
        let usage = self.measure_callbacks();
        if usage.failed_bytes < FAILED_BYTES_QUOTA {
            return Ok(());
        }
        for CellSend { destination, on_reply, on_error, .. } in sends {
            for method in on_reply.iter().chain(on_error) {
                let max_bytes = match usage.match_failures(destination, method) {
                    FailureMatch::MethodAndDestination => {
                        FAILED_BYTES_QUOTA * kind.get_quota_percentage() / 100
                    }
                    other => other.get_max_failed_bytes(),
                };
                if usage.failed_bytes >= max_bytes {
                    return Err(ErrorCode::OutboxFull.with_message(format!(
                        "cell {} has {} failed callbacks of {} bytes, at or above the limit of {max_bytes} \
                         bytes for a send to {destination} with the callback {method}; nothing was \
                         changed; deploy a fix, or cancel their timers",
                        self.name,
                        usage.failed_calls.len(),
                        usage.failed_bytes
                    )));
                }
            }
        }
        Ok(())
    }

    /// Returns no usage if the timers are too few to reach any limit.
    fn measure_callbacks(&self) -> CallbackUsage<'_> {
        let (timers, mut usage) = (&self.value[Section::Timers], CallbackUsage::default());
        if timers.byte_count() < MAX_NEW_BYTES && timers.len() * MIN_CALLBACK_BYTES < MAX_NEW_BYTES
        {
            return usage;
        }
        for (_, entry) in timers.scan_prefix(CALLBACK_PREFIX.as_bytes()) {
            let (timer, call) = decode_stored_timer(entry);
            if timer.failure.is_some() {
                usage.failed_bytes += entry.len().max(MIN_CALLBACK_BYTES);
                usage.failed_calls.push((call.method, call.payload));
            } else {
                usage.new_bytes += entry.len().max(MIN_CALLBACK_BYTES);
            }
        }
        usage
    }
}
