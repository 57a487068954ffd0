//! Compares the goodput under overload with the capacity that was measured before the run.

use super::Verdict;
use crate::faults::{list_down_boards, resolve_faults};
use crate::loads::CAPACITY;
use crate::results::Results;

/// Of the running boards' part of the capacity. It has no allowance for the cost of refusals.
const MIN_CAPACITY_PERCENT: f64 = 80.0;

pub(super) fn check_goodput(results: &Results, load_index: usize) -> Verdict {
    let scenario = &results.scenario;
    let capacity = results.loads[load_index].statistics.get(CAPACITY).copied().unwrap_or(f64::NAN);
    let faults = resolve_faults(scenario).unwrap_or_default();
    let period = scenario.get_load_period(&scenario.loads[load_index]);
    let seconds = (0..(period.end - period.start) as u32).map(|index| {
        let time = period.start + f64::from(index);
        let down_count = list_down_boards(&faults, time + 0.5).len();
        let running_share = 1.0 - down_count as f64 / scenario.board_count as f64;
        let goodput = results.sum_all_loads(&(time..time + 1.0)).completed_count;
        (100.0 * goodput / (capacity * running_share), goodput, time)
    });
    let (percent, goodput, time) =
        seconds.min_by(|left, right| left.0.total_cmp(&right.0)).unwrap_or_default();
    let details = format!(
        "the capacity was {capacity:.0} messages/s; the worst second, at {time} s, had \
         {goodput:.0}, or {percent:.0}% of the running boards' part"
    );
    let has_passed = percent.is_finite() && percent >= MIN_CAPACITY_PERCENT;
    Verdict { check: "goodput", has_passed, details }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::results::{INTERVAL_SECONDS, Interval, LoadResult};
    use crate::scenario::Scenario;

    /// A tenth of the boards fail at 6 s.
    const PATH: &str =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/overload-strip-loss.toml");

    #[test]
    fn requires_a_share_of_the_running_boards_capacity_in_each_second() {
        for (capacity, second, goodput, expected) in [
            (Some(1000.0), 6, 730.0, true),
            (Some(1000.0), 6, 710.0, false),
            (Some(1000.0), 5, 730.0, false),
            (Some(0.0), 6, 730.0, false),
            (None, 6, 730.0, false),
        ] {
            let mut goodputs = [810.0; 14];
            goodputs[second] = goodput;
            let intervals = goodputs.map(|goodput| {
                [Interval { completed_count: goodput * INTERVAL_SECONDS, ..Interval::default() }; 4]
            });
            let statistics = capacity.iter().map(|&rate| (CAPACITY.to_owned(), rate)).collect();
            let load = LoadResult { intervals: intervals.concat(), statistics };
            let results = Results {
                scenario: Scenario::load(&[PATH], &[]).unwrap(),
                loads: vec![LoadResult::default(), load],
                ..Results::default()
            };
            let verdict = check_goodput(&results, 1);
            assert_eq!(verdict.has_passed, expected, "{}", verdict.details);
        }
    }
}
