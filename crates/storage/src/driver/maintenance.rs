//! The maintenance thread: paces checkpoints, records the synced position and scrubs.

use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use super::pacer::CheckpointPacer;
use super::{Context, StorageEvent};
use crate::log_writer::FULL_PPM;
use crate::maintenance::Maintenance;

const POSITION_INTERVAL: Duration = Duration::from_secs(1);
/// With the default step, a scrub of 160 MB takes under two hours.
const SCRUB_INTERVAL: Duration = Duration::from_secs(10);

pub(super) fn run_maintenance(context: &Context, mut maintenance: Maintenance) {
    let mut position_deadline = Instant::now() + POSITION_INTERVAL;
    let mut scrub_deadline = Instant::now() + SCRUB_INTERVAL;
    let mut pacer = CheckpointPacer::new();
    while !context.is_log_closed.load(Ordering::Acquire) {
        let now = Instant::now();
        if now >= position_deadline {
            context.signal_failure(maintenance.record_synced_position());
            position_deadline = Instant::now() + POSITION_INTERVAL;
        } else if maintenance.has_work() {
            let get_log_fill =
                || context.log_fill_ppm.load(Ordering::Relaxed) as f64 / FULL_PPM as f64;
            let mut report_progress = |progress| {
                if context.is_log_closed.load(Ordering::Acquire) {
                    return false;
                }
                pacer.pause_if_ahead(progress, get_log_fill());
                Instant::now() < position_deadline
            };
            for cell in context
                .signal_failure(maintenance.run_step(get_log_fill(), &mut report_progress))
                .unwrap_or_default()
            {
                context.emit_event(StorageEvent::ValueDamaged { cell });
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
