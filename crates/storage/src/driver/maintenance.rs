//! The maintenance thread: paces checkpoints, records the synced position and scrubs.

use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use super::{Context, StorageEvent};
use crate::maintenance::Maintenance;

const POSITION_INTERVAL: Duration = Duration::from_secs(1);
/// With the default step, a scrub of 160 MB takes under two hours.
const SCRUB_INTERVAL: Duration = Duration::from_secs(10);
const MAX_STEP_PAUSE: Duration = Duration::from_millis(100);
/// A hot cell's deltas are folded at this multiple of the rate at which the log grows. Unpaced, the
/// fold would take a board's whole CPU for seconds. See journal/hot-cell.md.
const FOLD_RATE_FACTOR: u64 = 3;
const MAX_FOLD_PAUSE: Duration = Duration::from_millis(40);
const FOLD_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) fn run_maintenance(context: &Context, mut maintenance: Maintenance) {
    let mut position_deadline = Instant::now() + POSITION_INTERVAL;
    let mut scrub_deadline = Instant::now() + SCRUB_INTERVAL;
    let mut fold_position = None;
    while !context.is_log_closed.load(Ordering::Acquire) {
        let now = Instant::now();
        if now >= position_deadline {
            context.signal_failure(maintenance.record_synced_position());
            position_deadline = Instant::now() + POSITION_INTERVAL;
        } else if maintenance.has_work() {
            for cell in context.signal_failure(maintenance.run_step()).unwrap_or_default() {
                context.emit_event(StorageEvent::ValueDamaged { cell });
            }
            let is_urgent = context.is_checkpoint_urgent.load(Ordering::Relaxed);
            fold_position = maintenance.get_fold_step_bytes().map(|step_bytes| {
                let log_bytes = context.active_log_bytes.load(Ordering::Relaxed);
                fold_position.unwrap_or(log_bytes).min(log_bytes) + step_bytes / FOLD_RATE_FACTOR
            });
            if let Some(byte_count) = fold_position.filter(|_| !is_urgent) {
                wait_for_log_growth(context, byte_count);
            } else if !is_urgent {
                // Commits get the device for at least half of the time.
                thread::sleep(now.elapsed().min(MAX_STEP_PAUSE));
            }
        } else if now >= scrub_deadline {
            context.signal_failure(maintenance.run_scrub_step());
            scrub_deadline = now + SCRUB_INTERVAL;
        } else {
            thread::park_timeout(position_deadline - now);
        }
    }
    if let Err(error) = maintenance.record_synced_position() {
        tracing::warn!(%error, "cannot record the final synced position");
    }
}

/// Returns when the active log has `byte_count` bytes, or after [`MAX_FOLD_PAUSE`].
fn wait_for_log_growth(context: &Context, byte_count: u64) {
    let deadline = Instant::now() + MAX_FOLD_PAUSE;
    while context.active_log_bytes.load(Ordering::Relaxed) < byte_count && Instant::now() < deadline
    {
        thread::sleep(FOLD_POLL_INTERVAL);
    }
}
