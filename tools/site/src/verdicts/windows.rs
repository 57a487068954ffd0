//! Checks that a load is held in every window, wherever the window starts.

use std::ops::Range;

use super::{MAX_LATE_PERCENT, Verdict, list_exempt_periods, subtract_periods};
use crate::lateness::WINDOW_SECONDS;
use crate::results::{Interval, Results};

/// Sums a load's intervals in `window` outside the exempt periods, and returns their duration too.
pub fn sum_checked_intervals(
    results: &Results,
    load_index: usize,
    window: Range<f64>,
) -> (Interval, f64) {
    let periods = subtract_periods(window, list_exempt_periods(&results.scenario));
    periods.iter().fold(Default::default(), |(sum, seconds), period| {
        (sum + results.sum_intervals(load_index, period), seconds + period.end - period.start)
    })
}

/// A window starts at every second. One that is mostly exempt is skipped, because its few messages
/// are also part of the next ones. Returns `None` if no window remains.
pub(super) fn check_windows(results: &Results, load_index: usize) -> Option<Verdict> {
    let load = &results.scenario.loads[load_index];
    let period = results.scenario.get_load_period(load);
    let start_times = (0..).map(|index| period.start + f64::from(index));
    let windows: Vec<_> = start_times
        .take_while(|start| start + WINDOW_SECONDS <= period.end)
        .map(|start| {
            (start, sum_checked_intervals(results, load_index, start..start + WINDOW_SECONDS))
        })
        .filter(|(_, (_, seconds))| *seconds >= WINDOW_SECONDS / 2.0)
        .map(|(start, (sum, _))| (start, sum.get_late_percent()))
        .collect();
    let (worst_start, worst_percent) =
        windows.iter().max_by(|left, right| left.1.abs().total_cmp(&right.1.abs()))?;
    let held_count = windows.iter().filter(|(_, percent)| *percent <= MAX_LATE_PERCENT).count();
    let details = format!(
        "{}: {held_count} of {} windows of {WINDOW_SECONDS} s were held; the worst, from \
         {worst_start} s, had {worst_percent:.2}% late",
        load.name,
        windows.len()
    );
    Some(Verdict { check: "every window held", has_passed: held_count == windows.len(), details })
}
