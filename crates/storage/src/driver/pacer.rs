//! Spreads maintenance over time. Unpaced, a job would take a board's whole CPU or card until it
//! ends. See journal/checkpoint-pacing.md.

use std::time::{Duration, Instant};

/// While a checkpoint is due, the pauses shrink as the next log file fills, and end at this fill.
const FINAL_FILL_FRACTION: f64 = 0.8;
/// A job works for this long between two pauses.
const WORK_SLICE: Duration = Duration::from_micros(700);
const MIN_PAUSE: Duration = Duration::from_millis(20);
const MAX_PAUSE: Duration = Duration::from_millis(100);
/// Loads or a repair wait for an urgent fold.
const URGENT_FOLD_URGENCY: f64 = 0.9;
/// This many waiting loads indicate a takeover, which needs the spare CPU for a few seconds.
const MIN_BURST_LOAD_COUNT: usize = 2;
/// Such loads lengthen the pauses fivefold, until the next log file has this fill.
const MAX_YIELDING_FILL_FRACTION: f64 = 0.6;
const YIELDING_URGENCY: f64 = -4.0;

pub(super) struct MaintenancePacer {
    slice_start_time: Instant,
}

impl MaintenancePacer {
    pub fn new() -> Self {
        Self { slice_start_time: Instant::now() }
    }

    /// Sleeps if a pause is due. `get_urgency` returns the result of [`compute_urgency`].
    pub fn pause_if_due(&mut self, get_urgency: impl FnOnce() -> f64) {
        let work_duration = self.slice_start_time.elapsed();
        if work_duration >= WORK_SLICE {
            std::thread::sleep(compute_pause(work_duration, get_urgency()));
            self.slice_start_time = Instant::now();
        }
    }
}

/// Returns the fraction of each pause to skip, which is negative for a longer pause.
/// `log_fill` is 0 unless a checkpoint is due.
pub(super) fn compute_urgency(log_fill: f64, has_urgent_fold: bool, load_count: usize) -> f64 {
    if load_count >= MIN_BURST_LOAD_COUNT
        && !has_urgent_fold
        && log_fill < MAX_YIELDING_FILL_FRACTION
    {
        return YIELDING_URGENCY;
    }
    (log_fill / FINAL_FILL_FRACTION)
        .clamp(if has_urgent_fold { URGENT_FOLD_URGENCY } else { 0.0 }, 1.0)
}

/// The pause grows with `work_duration`, so that commits get a slow device half of the time.
fn compute_pause(work_duration: Duration, urgency: f64) -> Duration {
    work_duration.clamp(MIN_PAUSE, MAX_PAUSE).mul_f64(1.0 - urgency)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the duration of a checkpoint with `work_duration` of work, and its shortest pause.
    fn simulate_checkpoint(
        work_duration: Duration,
        fill_duration: Duration,
    ) -> (Duration, Duration) {
        let (mut elapsed, mut pause) = (Duration::ZERO, Duration::ZERO);
        for _ in 0..work_duration.div_duration_f64(WORK_SLICE) as u32 {
            let urgency = compute_urgency(elapsed.div_duration_f64(fill_duration), false, 0);
            pause = compute_pause(WORK_SLICE, urgency);
            elapsed += WORK_SLICE + pause;
        }
        (elapsed, pause)
    }

    #[test]
    fn finishes_in_short_slices_before_the_next_checkpoint_is_due() {
        for fill_duration in [30, 3000].map(Duration::from_secs) {
            let (duration, min_pause) = simulate_checkpoint(Duration::from_secs(1), fill_duration);
            assert!(duration < fill_duration.min(Duration::from_secs(70)), "{duration:?}");
            assert!(min_pause >= 5 * WORK_SLICE, "{min_pause:?}");
        }
    }

    #[test]
    fn stops_pausing_before_the_log_is_full() {
        assert_eq!(compute_pause(WORK_SLICE, compute_urgency(0.8, false, 32)), Duration::ZERO);
    }
}
