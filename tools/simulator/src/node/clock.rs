//! A process's monotonic clock, which starts at zero and runs at its own rate.

use std::time::Duration;

use cellswarm_types::Timestamp;

use crate::random::Random;

/// The largest rate error of a working oscillator.
pub(crate) const MAX_DRIFT_PPM: u64 = 50;
const MILLION: u64 = 1_000_000;

pub(crate) struct Clock {
    /// The simulation time at which this clock read `local_base`.
    simulation_base: Timestamp,
    local_base: Timestamp,
    rate_ppm: u64,
}

impl Clock {
    pub fn new(now: Timestamp, random: &mut Random) -> Self {
        let rate_ppm =
            MILLION - MAX_DRIFT_PPM + random.draw_index(2 * MAX_DRIFT_PPM as usize) as u64;
        Self { simulation_base: now, local_base: Timestamp(0), rate_ppm }
    }

    pub fn to_local_time(&self, time: Timestamp) -> Timestamp {
        let elapsed_microseconds = time.0.saturating_sub(self.simulation_base.0);
        Timestamp(self.local_base.0 + elapsed_microseconds * self.rate_ppm / MILLION)
    }

    /// Returns the first simulation time at which this clock reads at least `local_time`.
    pub fn to_simulation_time(&self, local_time: Timestamp) -> Timestamp {
        let local_microseconds = local_time.0.saturating_sub(self.local_base.0);
        Timestamp(self.simulation_base.0 + (local_microseconds * MILLION).div_ceil(self.rate_ppm))
    }

    pub fn apply_skew(&mut self, now: Timestamp, jump: Duration, rate_percent: u64) {
        *self = Self {
            simulation_base: now,
            local_base: self.to_local_time(now) + jump,
            rate_ppm: rate_percent * MILLION / 100,
        };
    }
}
