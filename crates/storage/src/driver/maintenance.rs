//! The maintenance thread: paces checkpoints and folds, records the synced position and scrubs.

use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use super::Context;
use super::pacer::{MaintenancePacer, compute_urgency};
use crate::lock_mutex;
use crate::log_writer::FULL_PPM;
use crate::maintenance::Maintenance;

const POSITION_INTERVAL: Duration = Duration::from_secs(1);
/// With the default step, a scrub of 160 MB takes under two hours.
const SCRUB_INTERVAL: Duration = Duration::from_secs(10);

pub(super) fn run_maintenance(context: &Context, mut maintenance: Maintenance) {
    let mut position_deadline = Instant::now() + POSITION_INTERVAL;
    let mut scrub_deadline = Instant::now() + SCRUB_INTERVAL;
    let mut pacer = MaintenancePacer::new();
    while !context.is_log_closed.load(Ordering::Acquire) {
        let now = Instant::now();
        if now >= position_deadline {
            context.signal_failure(maintenance.record_synced_position());
            position_deadline = Instant::now() + POSITION_INTERVAL;
        } else if now >= scrub_deadline {
            context.signal_failure(maintenance.run_scrub_step());
            scrub_deadline = now + SCRUB_INTERVAL;
        } else if maintenance.has_work() {
            let has_urgent_fold = maintenance.has_urgent_fold();
            let get_urgency = || {
                let log_fill =
                    context.log_fill_ppm.load(Ordering::Relaxed) as f64 / FULL_PPM as f64;
                let is_closed = context.is_log_closed.load(Ordering::Acquire);
                let load_count = *lock_mutex(&context.pending_load_count);
                if is_closed { 1.0 } else { compute_urgency(log_fill, has_urgent_fold, load_count) }
            };
            let events = maintenance.run_step(&mut || pacer.pause_if_due(get_urgency));
            for event in context.signal_failure(events).unwrap_or_default() {
                context.emit_event(event);
            }
        } else {
            thread::park_timeout(position_deadline - now);
            pacer = MaintenancePacer::new();
        }
    }
    if let Err(error) = maintenance.record_synced_position() {
        tracing::warn!(%error, "cannot record the final synced position");
    }
}
