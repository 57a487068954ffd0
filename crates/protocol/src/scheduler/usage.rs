//! Estimates how much service each cell or sender has had recently, in constant memory.

use std::time::Duration;

use cellswarm_types::Timestamp;

const INDEX_BITS: u32 = 15;
const HALF_LIFE: Duration = Duration::from_secs(2);
/// A key is above its share from this fraction of the typical usage on.
const SHARE_DIVISOR: u64 = 2;
/// A key with at most this usage, about one message per second, is always within its share.
const MIN_SHARE: u32 = 4;
const MAX_DOMINANT_KEYS: u64 = 8;

/// A count-min sketch with four counters per key. A collision can only raise an estimate.
#[derive(Default)]
pub struct UsageTracker {
    /// Empty until the first use.
    counters: Vec<u16>,
    usage_sum: u64,
    /// The sum of the squares of the keys' usage.
    square_sum: u64,
    decay_time: Timestamp,
}

fn compute_indexes(key: u64) -> [usize; 4] {
    let hash = key.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    [0, 1, 2, 3].map(|row| (hash << (row * INDEX_BITS) >> (u64::BITS - INDEX_BITS)) as usize)
}

impl UsageTracker {
    pub fn get_usage(&self, key: u64) -> u32 {
        let counters =
            compute_indexes(key).map(|index| self.counters.get(index).copied().unwrap_or(0));
        counters.into_iter().fold(u16::MAX, u16::min).into()
    }

    pub fn record_usage(&mut self, key: u64, cost: u32) {
        self.counters.resize(1 << INDEX_BITS, 0);
        let previous = self.get_usage(key);
        let usage = u16::try_from(previous + cost).unwrap_or(u16::MAX);
        for index in compute_indexes(key) {
            self.counters[index] = self.counters[index].max(usage);
        }
        self.usage_sum += u64::from(usage) - u64::from(previous);
        self.square_sum += u64::from(usage).pow(2) - u64::from(previous).pow(2);
    }

    /// True if `key` has so much of all usage that limiting it alone reduces the load.
    pub fn is_dominant(&self, key: u64) -> bool {
        u64::from(self.get_usage(key)) * MAX_DOMINANT_KEYS >= self.usage_sum
    }

    /// Compares `key` with the mean usage weighted by usage, which many quiet keys do not lower.
    pub fn is_above_share(&self, key: u64) -> bool {
        let usage = self.get_usage(key);
        usage > MIN_SHARE && u64::from(usage) * SHARE_DIVISOR * self.usage_sum >= self.square_sum
    }

    /// Halves all usage and returns true, once per half-life.
    pub fn decay_usage(&mut self, now: Timestamp) -> bool {
        if now < self.decay_time || self.usage_sum == 0 {
            return false;
        }
        self.decay_time = now + HALF_LIFE;
        self.counters.iter_mut().for_each(|counter| *counter /= 2);
        (self.usage_sum, self.square_sum) = (self.usage_sum / 2, self.square_sum / 4);
        true
    }
}
