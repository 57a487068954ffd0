//! Moves the log lines of read-only runs to the node's log. Storing them in the cell would turn each
//! such run into a replicated write.

use std::time::{Duration, Instant};

use cellswarm_types::{Invocation, RunOutcome};
use parking_lot::Mutex;

/// Bounds the writes to the board's flash.
const MAX_LINES_PER_INTERVAL: usize = 100;
const INTERVAL: Duration = Duration::from_secs(60);

pub(crate) fn divert_read_only_lines(invocation: &Invocation, outcome: &mut RunOutcome) {
    /// The start of the current interval, and the number of lines since.
    static USAGE: Mutex<Option<(Instant, usize)>> = Mutex::new(None);
    if !invocation.is_read_only || outcome.log_lines.is_empty() {
        return;
    }
    let mut usage = USAGE.lock();
    usage.take_if(|(start_time, _)| start_time.elapsed() > INTERVAL);
    let (_, line_count) = usage.get_or_insert_with(|| (Instant::now(), 0));
    for line in outcome.log_lines.drain(..) {
        if *line_count < MAX_LINES_PER_INTERVAL {
            let (cell, method) = (invocation.cell.as_str(), &invocation.method);
            tracing::info!(cell, method, line, "log line of a read-only method");
        } else if *line_count == MAX_LINES_PER_INTERVAL {
            tracing::warn!("dropping the log lines of read-only methods for up to {INTERVAL:?}");
        }
        *line_count += 1;
    }
}
