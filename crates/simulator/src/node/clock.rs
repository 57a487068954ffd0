//! A process's monotonic clock, which starts at zero and runs at its own rate.

use std::time::Duration;

use cellswarm_types::Timestamp;

pub(crate) struct Clock {
    /// The simulation time at which this clock read `local_base`.
    simulation_base: Timestamp,
    local_base: Timestamp,
    rate_percent: u64,
}

impl Clock {
    pub fn new(now: Timestamp) -> Self {
        Self { simulation_base: now, local_base: Timestamp(0), rate_percent: 100 }
    }

    pub fn to_local_time(&self, time: Timestamp) -> Timestamp {
        Timestamp(self.local_base.0 + (time.0 - self.simulation_base.0) * self.rate_percent / 100)
    }

    /// Returns the first simulation time at which this clock reads at least `local_time`.
    pub fn to_simulation_time(&self, local_time: Timestamp) -> Timestamp {
        let local_microseconds = local_time.0.saturating_sub(self.local_base.0);
        Timestamp(self.simulation_base.0 + (local_microseconds * 100).div_ceil(self.rate_percent))
    }

    pub fn apply_skew(&mut self, now: Timestamp, jump: Duration, rate_percent: u64) {
        *self =
            Self { simulation_base: now, local_base: self.to_local_time(now) + jump, rate_percent };
    }
}
