//! A latency histogram that is small enough to send between nodes.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The upper bound of each bucket. The last bucket also holds all higher values.
const BOUNDS_MS: [u64; 24] = [
    1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128, 180, 250, 375, 500, 750, 1000, 1500, 2250,
    3375, 5000,
];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyHistogram([u64; BOUNDS_MS.len()]);

impl LatencyHistogram {
    pub fn record_latency(&mut self, latency: Duration) {
        let index = BOUNDS_MS.partition_point(|&bound| Duration::from_millis(bound) < latency);
        self.0[index.min(BOUNDS_MS.len() - 1)] += 1;
    }

    /// Returns the upper bound of the bucket that holds `quantile`, or `None` without samples.
    pub fn get_quantile_ms(&self, quantile: f64) -> Option<u64> {
        let rank = ((self.0.iter().sum::<u64>() as f64 * quantile).ceil() as u64).max(1);
        let mut cumulative_count = 0;
        let index = self.0.iter().position(|count| {
            cumulative_count += count;
            cumulative_count >= rank
        })?;
        Some(BOUNDS_MS[index])
    }
}

impl Add for LatencyHistogram {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index].saturating_add(other.0[index])))
    }
}

impl Sub for LatencyHistogram {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index].saturating_sub(earlier.0[index])))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_round_up_to_a_bucket_bound() {
        let mut histogram = LatencyHistogram::default();
        assert_eq!(histogram.get_quantile_ms(0.5), None);
        (1..=100)
            .for_each(|milliseconds| histogram.record_latency(Duration::from_millis(milliseconds)));
        assert_eq!(
            [0.48, 0.5, 0.99].map(|quantile| histogram.get_quantile_ms(quantile)),
            [Some(48), Some(64), Some(128)]
        );
    }
}
