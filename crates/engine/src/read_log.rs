//! Moves the log lines of read-only runs to the node's log. Storing them in the cell would turn each
//! such run into a replicated write.

use std::time::Duration;

use cellswarm_types::{Invocation, RateBucket, RunOutcome, Timestamp};
use parking_lot::Mutex;

/// 100 lines a minute, which bounds the writes to the board's flash.
const LINE_COST: Duration = Duration::from_millis(600);
const MAX_DEBT: Duration = Duration::from_secs(60);

pub(crate) fn divert_read_only_lines(invocation: &Invocation, outcome: &mut RunOutcome) {
    /// With the number of lines that were dropped since the last written one.
    static BUCKET: Mutex<Option<(RateBucket, u64)>> = Mutex::new(None);
    if !invocation.is_read_only || outcome.log_lines.is_empty() {
        return;
    }
    let mut guard = BUCKET.lock();
    let (bucket, dropped_count) = guard.get_or_insert_default();
    let (cell, method) = (invocation.cell.as_str(), &invocation.method);
    for line in outcome.log_lines.drain(..) {
        if bucket.try_charge_cost(Timestamp(1000 * invocation.time), LINE_COST, MAX_DEBT) {
            let dropped_count = std::mem::take(dropped_count);
            tracing::info!(cell, method, line, dropped_count, "log line of a read-only method");
        } else {
            *dropped_count += 1;
        }
    }
}
