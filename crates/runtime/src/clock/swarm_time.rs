//! This node's estimate of [`SwarmTime`], which ages and orders records.
//!
//! # Invariant
//!
//! The clock never decreases while the node runs, and never gains on the fastest monotonic clock in
//! the swarm. Every value that is sent or persisted is rounded down and is not extrapolated, so
//! neither an exchange nor a restart can add time. See journal/swarm-clock.md.

use cellswarm_types::{SwarmTime, Timestamp};

#[derive(Debug)]
pub(crate) struct SwarmClock {
    base_time: SwarmTime,
    /// The local time at which the swarm time was `base_time`.
    base_timestamp: Timestamp,
}

impl SwarmClock {
    pub fn new(now: Timestamp, persisted_time: SwarmTime) -> Self {
        Self { base_time: persisted_time, base_timestamp: now }
    }

    pub fn get_time(&self, now: Timestamp) -> SwarmTime {
        self.base_time.saturating_add((now - self.base_timestamp).as_millis() as u64)
    }

    /// Adopts `time` if it is ahead of this clock.
    pub fn raise_time(&mut self, now: Timestamp, time: SwarmTime) {
        if time > self.get_time(now) {
            *self = Self::new(now, time);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adopts_only_later_times() {
        let mut clock = SwarmClock::new(Timestamp(0), 1_000);
        clock.raise_time(Timestamp(5_000), 900);
        assert_eq!(clock.get_time(Timestamp(5_000)), 1_005);
        clock.raise_time(Timestamp(5_000), 2_000);
        assert_eq!(clock.get_time(Timestamp(8_000)), 2_003);
    }

    #[test]
    fn exchanges_and_restarts_do_not_gain_on_real_time() {
        let mut clocks = [0, 333, 999].map(|start| SwarmClock::new(Timestamp(start), 0));
        let mut now = Timestamp(999);
        for step in 0..100_000 {
            now.0 += 137;
            let time = clocks[step % 3].get_time(now);
            clocks[(step + 1) % 3].raise_time(now, time);
            clocks[2] = SwarmClock::new(now, clocks[2].get_time(now));
        }
        let highest_time = clocks.iter().map(|clock| clock.get_time(now)).max();
        assert_eq!(highest_time, Some(now.0 / 1_000));
    }
}
