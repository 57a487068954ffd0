//! Spreads a checkpoint over the time in which the next log file fills. Unpaced, it would take a
//! board's whole CPU for seconds. See journal/checkpoint-pacing.md.

use std::time::{Duration, Instant};

use crate::maintenance::Progress;

/// A checkpoint is due to finish when the next log file is this full.
const FINAL_FILL_FRACTION: f64 = 0.8;
/// A checkpoint that is ahead of that schedule works for this long between two pauses.
const WORK_SLICE: Duration = Duration::from_micros(300);
const MIN_PAUSE: Duration = Duration::from_millis(20);
const MAX_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct CheckpointPacer {
    slice_start_time: Instant,
}

impl CheckpointPacer {
    pub fn new() -> Self {
        Self { slice_start_time: Instant::now() }
    }

    /// Sleeps if a pause is due. `log_fill` is a fraction of 1.
    pub fn pause_if_ahead(&mut self, progress: Progress, log_fill: f64) {
        if let Some(pause) = compute_pause(self.slice_start_time.elapsed(), progress, log_fill) {
            std::thread::sleep(pause);
            self.slice_start_time = Instant::now();
        }
    }
}

/// The pause grows with `work_duration`, so that commits get a slow device half of the time.
fn compute_pause(work_duration: Duration, progress: Progress, log_fill: f64) -> Option<Duration> {
    let is_ahead = match progress {
        Progress::Checkpoint { fraction } => fraction * FINAL_FILL_FRACTION >= log_fill,
        Progress::Merge { is_behind } => !is_behind,
    };
    (work_duration >= WORK_SLICE && is_ahead).then(|| work_duration.clamp(MIN_PAUSE, MAX_PAUSE))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the duration of a checkpoint with 1 s of work, and its longest time without a pause.
    fn simulate_checkpoint(fill_duration: Duration) -> (Duration, Duration) {
        let entry_duration = Duration::from_micros(10);
        let [mut elapsed, mut slice, mut max_slice] = [Duration::ZERO; 3];
        for index in 1..=100_000 {
            (elapsed, slice) = (elapsed + entry_duration, slice + entry_duration);
            max_slice = max_slice.max(slice);
            let log_fill = elapsed.div_duration_f64(fill_duration);
            let progress = Progress::Checkpoint { fraction: f64::from(index) / 1e5 };
            if let Some(pause) = compute_pause(slice, progress, log_fill) {
                (elapsed, slice) = (elapsed + pause, Duration::ZERO);
            }
        }
        (elapsed, max_slice)
    }

    #[test]
    fn finishes_in_short_slices_before_the_next_checkpoint_is_due() {
        for fill_duration in [30, 3000].map(Duration::from_secs) {
            let (duration, max_slice) = simulate_checkpoint(fill_duration);
            assert!(duration < fill_duration.min(Duration::from_secs(70)), "{duration:?}");
            assert!(max_slice < Duration::from_millis(1), "{max_slice:?}");
        }
    }

    #[test]
    fn does_not_pause_while_the_log_grows_faster() {
        assert_eq!(simulate_checkpoint(Duration::from_secs(1)).0, Duration::from_secs(1));
    }
}
