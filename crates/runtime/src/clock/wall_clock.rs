//! Decides whether the local wall clock deserves a vote, and measures outages with it.
//!
//! # Invariant
//!
//! A clock that may have stopped during an outage has no vote until something sets it. Boards that
//! restart at their last saved time agree with each other, so a majority would not expose them.

use std::collections::BTreeMap;
use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{ClockBounds, TimelineId, Timestamp, UnixTime, convert_to_us};
use serde::{Deserialize, Serialize};

use super::timelines::TimelineTable;
use super::votes::Vote;

/// 2025-01-01T00:00:00Z, which precedes every release.
const MIN_PLAUSIBLE_TIME: UnixTime = 1_735_689_600_000;
/// A smaller step of the wall clock goes unnoticed, so each measurement allows for one.
const STEP_TOLERANCE_US: i64 = 500_000;

/// What the operating system shows about the origin of the wall clock's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WallClockOrigin {
    /// NTP has set it, or it agrees with a real-time clock.
    Synchronized,
    /// It is not synchronized, and this system sets it to a saved time when it boots.
    Restored,
    Unknown,
}

/// One boot of the operating system, which can span many starts of the node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SystemBoot {
    pub id: u128,
    pub uptime: Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WallClockSample {
    pub unix_ms: UnixTime,
    pub origin: WallClockOrigin,
    pub boot: Option<SystemBoot>,
}

impl WallClockSample {
    /// Returns `None` if the system may have rebooted since `earlier`.
    fn get_uptime_since(&self, earlier: &Self) -> Option<Duration> {
        let (boot, earlier_boot) = self.boot.zip(earlier.boot)?;
        boot.uptime.checked_sub(earlier_boot.uptime).filter(|_| boot.id == earlier_boot.id)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct WallClock {
    sample: Option<WallClockSample>,
    /// `None` while `sample` is from an earlier start of the node.
    #[serde(skip)]
    sample_time: Option<Timestamp>,
    is_trusted: bool,
    /// The last trusted reading, plus the time that has certainly passed since.
    min_unix_us: i64,
    /// The bounds of each timeline at a trusted reading of this clock, and that reading.
    anchors: BTreeMap<TimelineId, (ClockBounds, i64)>,
}

impl WallClock {
    /// `calendar_us` is the verified calendar time, if there is one.
    pub fn record_sample(
        &mut self,
        time: Timestamp,
        sample: WallClockSample,
        is_time_source: bool,
        calendar_us: Option<i64>,
    ) {
        use WallClockOrigin::{Restored, Synchronized};
        let unix_us = convert_to_us(sample.unix_ms);
        let previous = self.sample.replace(sample);
        let elapsed = match self.sample_time.replace(time) {
            Some(previous_time) => Some(time - previous_time),
            None => previous.and_then(|previous| sample.get_uptime_since(&previous)),
        };
        let elapsed_us = elapsed.map(|elapsed| elapsed.as_micros() as i64);
        let add_elapsed = |time_us| {
            ClockBounds::from_exact(time_us).add_elapsed(elapsed_us.unwrap_or(0), elapsed_us)
        };
        self.min_unix_us = add_elapsed(self.min_unix_us).min_us;
        let has_lost_time = unix_us < self.min_unix_us - STEP_TOLERANCE_US;
        let has_stepped_forward = previous
            .and_then(|previous| add_elapsed(convert_to_us(previous.unix_ms)).max_us)
            .is_some_and(|expected_us| unix_us - STEP_TOLERANCE_US > expected_us);

        let has_evidence = match previous {
            None => sample.origin != Restored,
            Some(_) if elapsed.is_none() => {
                sample.origin == Synchronized || is_time_source && sample.origin != Restored
            }
            Some(_) => self.is_trusted || has_stepped_forward && sample.origin != Restored,
        };
        let has_synchronized = sample.origin == Synchronized
            && previous.is_some_and(|previous| previous.origin != Synchronized);
        let is_confirmed = calendar_us
            .is_some_and(|calendar_us| calendar_us.abs_diff(unix_us) <= STEP_TOLERANCE_US as u64);
        let is_trusted = sample.unix_ms >= MIN_PLAUSIBLE_TIME
            && (has_evidence && !has_lost_time
                || has_synchronized
                || is_confirmed
                || is_mutation_active("trust_restored_wall_clock"));

        // Two trusted readings that contradict each other measure nothing.
        if is_trusted && has_lost_time || self.is_trusted && has_stepped_forward {
            self.anchors.clear();
        }
        self.is_trusted = is_trusted;
        if is_trusted {
            self.min_unix_us = unix_us;
        }
    }

    pub fn is_trusted(&self) -> bool {
        self.is_trusted && self.sample_time.is_some()
    }

    /// Prepares the measurement of an outage that begins after `now`.
    pub fn update_anchors(&mut self, now: Timestamp, table: &TimelineTable) {
        self.anchors.retain(|&id, _| table.get_bounds(id).is_some());
        if let Some(unix_us) = self.get_trusted_time_us(now) {
            let bounded = table.list_used_timelines().filter(|entry| entry.bounds.max_us.is_some());
            self.anchors.extend(bounded.map(|timeline| (timeline.id, (timeline.bounds, unix_us))));
        }
    }

    pub fn create_vote(&self, now: Timestamp, table: &TimelineTable) -> Option<Vote> {
        let unix_us = self.get_trusted_time_us(now)?;
        let unbounded = table.list_used_timelines().filter(|entry| entry.bounds.max_us.is_none());
        let timelines = unbounded.filter_map(|timeline| {
            let (bounds, anchor_us) = self.anchors.get(&timeline.id)?;
            let elapsed_us = unix_us - anchor_us;
            let max_us = elapsed_us.saturating_add(STEP_TOLERANCE_US);
            Some((timeline.id, bounds.add_elapsed(elapsed_us - STEP_TOLERANCE_US, Some(max_us))))
        });
        Some(Vote { unix_time: ClockBounds::from_exact(unix_us), timelines: timelines.collect() })
    }

    fn get_trusted_time_us(&self, now: Timestamp) -> Option<i64> {
        let (sample, time) = self.sample.zip(self.sample_time).filter(|_| self.is_trusted)?;
        Some(convert_to_us(sample.unix_ms).saturating_add(now.0 as i64 - time.0 as i64))
    }
}

#[cfg(test)]
mod tests {
    use WallClockOrigin::{Restored, Synchronized, Unknown};

    use super::*;

    /// The boot ID, the uptime and the wall clock in seconds, and the origin.
    type Start = (u128, u64, i64, WallClockOrigin);

    /// Returns whether the clock is trusted after each of these starts of a node.
    fn list_verdicts<const COUNT: usize>(starts: [Start; COUNT]) -> [bool; COUNT] {
        let mut clock = WallClock::default();
        starts.map(|(id, uptime_seconds, wall_seconds, origin)| {
            let boot = Some(SystemBoot { id, uptime: Duration::from_secs(uptime_seconds) });
            let unix_ms = MIN_PLAUSIBLE_TIME.saturating_add_signed(wall_seconds * 1000);
            clock.sample_time = None;
            clock.record_sample(
                Timestamp(0),
                WallClockSample { unix_ms, origin, boot },
                false,
                None,
            );
            clock.is_trusted()
        })
    }

    #[test]
    fn trusts_a_clock_that_ran_through_a_restart_of_the_node() {
        let starts = [(1, 0, 0, Unknown), (1, 60, 60, Unknown), (1, 120, 61, Unknown)];
        assert_eq!(list_verdicts(starts), [true, true, false]);
    }

    #[test]
    fn needs_synchronization_after_a_reboot() {
        let starts = [
            (1, 0, 0, Restored),
            (1, 9, 99, Synchronized),
            (2, 5, 999, Unknown),
            (3, 5, 9999, Synchronized),
        ];
        assert_eq!(list_verdicts(starts), [false, true, false, true]);
    }

    #[test]
    fn trusts_a_step_only_if_it_makes_up_for_the_lost_time() {
        let starts =
            [(1, 0, 0, Unknown), (1, 60, -1, Unknown), (1, 61, 30, Unknown), (1, 62, 62, Unknown)];
        assert_eq!(list_verdicts(starts), [true, false, false, true]);
    }
}
