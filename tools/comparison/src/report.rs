//! Formats results, and computes the ratio to the better peer.

use std::fmt::{self, Display};

use crate::measurement::{Run, Step};
use crate::system::System;
use crate::usage::Cost;

/// Of an even number of values, it returns the mean of the middle two.
pub fn compute_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    Some(values.get(values.len() / 2)?.midpoint(values[(values.len() - 1) / 2]))
}

/// Compares the median of the first cellswarm system with the best median of the peers.
/// `runs` has the runs of each of `systems`.
pub fn compare_systems(systems: &[System], runs: &[Vec<Run>], is_time: bool) -> Option<f64> {
    let list_medians = |is_peer: bool| {
        let selected =
            systems.iter().zip(runs).filter(move |(system, _)| system.is_peer() == is_peer);
        selected.filter_map(|(_, runs)| compute_median(runs.iter().map(|run| run.result)))
    };
    compute_ratio(list_medians(false).next()?, list_medians(true), is_time)
}

/// Returns a ratio that is above 1 if `own_result` is better than every one of `peer_results`.
fn compute_ratio(
    own_result: f64,
    peer_results: impl Iterator<Item = f64>,
    is_time: bool,
) -> Option<f64> {
    let ratios =
        peer_results.map(|peer| if is_time { peer / own_result } else { own_result / peer });
    ratios.reduce(f64::min).map(|ratio| (ratio * 100.0).floor() / 100.0)
}

impl Display for Run {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.worst_failover_ms {
            Some(worst_ms) => write!(formatter, "{:.0} ms (worst {worst_ms:.0})", self.result),
            None => write!(formatter, "{:.0}/s", self.result),
        }
    }
}

impl Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Cost { cpu_us, wire_bytes, packets, max_sent_bytes, max_received_bytes, .. } =
            self.cost_per_message;
        write!(
            formatter,
            "{:7.0}/s {}, {:7.0}/s answered, p50 {:5.1} ms, p99 {:5.1} ms, {:3.0} MiB; per message \
             {cpu_us:.1} us, {wire_bytes:.0} wire bytes, {packets:.2} packets; \
             busiest link {max_sent_bytes:.0} out, {max_received_bytes:.0} in",
            self.offered_rate,
            if self.is_held { "held" } else { "late" },
            self.summary.throughput,
            self.summary.p50_ms.unwrap_or(f64::INFINITY),
            self.summary.p99_ms.unwrap_or(f64::INFINITY),
            self.resident_mib,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compares_with_the_better_peer() {
        assert_eq!(compute_ratio(600.0, [100.0, 300.0].into_iter(), false), Some(2.0));
        assert_eq!(compute_ratio(400.0, [5000.0, 1000.0].into_iter(), true), Some(2.5));
        assert_eq!(compute_ratio(100.0, [50.0, 400.0].into_iter(), false), Some(0.25));
    }

    #[test]
    fn computes_the_median_of_any_count() {
        assert_eq!(compute_median([].into_iter()), None);
        assert_eq!(compute_median([9.0, 1.0, 2.0].into_iter()), Some(2.0));
        assert_eq!(compute_median([9.0, 1.0, 2.0, 4.0].into_iter()), Some(3.0));
    }
}
