//! Readings of the two clocks: bounds on elapsed real time, and calendar time.
//!
//! A *timeline* is the monotonic clock of one start of one node. Every node keeps bounds on what
//! each recent timeline reads now, or would read if it still ran. A [`ClockInstant`] is a point on a
//! timeline. See journal/swarm-clock.md.
//!
//! # Invariant
//!
//! The real time since an instant is within the bounds that a [`ClockReading`] returns. News of an
//! outage changes only the bounds of earlier timelines, so it cannot shorten a later delay.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{SwarmTime, Timestamp};

/// Milliseconds since 1970-01-01T00:00:00Z.
pub type UnixTime = u64;

/// The assumed limit on the rate difference of two monotonic clocks, in parts per million.
pub const MAX_CLOCK_DRIFT_PPM: i64 = 200;
/// The site's time zone until an operator sets one.
pub const DEFAULT_TIME_ZONE: &str = "UTC";
/// Clocks that differ by at most this much agree on calendar time.
pub const CALENDAR_TOLERANCE_MS: u64 = 2000;
/// A larger step of verified time must be forced. A larger step back starts a new era.
pub const MAX_ROUTINE_STEP_MS: u64 = 3 * 3_600_000;
/// The *era* is the most significant part of a calendar epoch. Cron timers forget the firings of
/// earlier eras.
pub const CALENDAR_EPOCHS_PER_ERA: u64 = 1 << 20;
/// The number of timelines that a node keeps. Delays are rebased from the older half.
pub const MAX_TIMELINE_COUNT: usize = 32;
/// A delay is rebased once the bounds of its timeline are one to two times this far apart.
const REBASE_WIDTH_US: i64 = 4_000_000;
/// Covers the usual skew of swarm time, and the width of another node's bounds.
const MIN_ORDERING_MARGIN: Duration = Duration::from_millis(25);
/// Wider bounds result from a partition, and must not delay a subscription without limit.
const MAX_ORDERING_MARGIN: Duration = Duration::from_millis(400);

/// The swarm's best knowledge of UTC.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CalendarTime {
    pub unix_ms: UnixTime,
    /// False until an operator or wall clocks confirm `unix_ms`, and after an unmeasured outage.
    pub is_verified: bool,
    /// The IANA name of the site's time zone.
    pub zone: Arc<str>,
}

impl CalendarTime {
    /// Adopts `unix_ms` from another node. It counts as verified only if this reading confirms it.
    pub fn replace_time(&mut self, unix_ms: UnixTime) {
        // The other half of the tolerance is for this reading's own error.
        self.is_verified &= unix_ms.abs_diff(self.unix_ms) <= CALENDAR_TOLERANCE_MS / 2;
        self.unix_ms = unix_ms;
    }
}

impl Default for CalendarTime {
    fn default() -> Self {
        static ZONE: LazyLock<Arc<str>> = LazyLock::new(|| DEFAULT_TIME_ZONE.into());
        Self { unix_ms: 0, is_verified: false, zone: ZONE.clone() }
    }
}

/// Chosen at random, from [`Self::FIRST_RANDOM`] on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TimelineId(pub u32);

impl TimelineId {
    /// Reads at least the [`SwarmTime`].
    const SWARM_TIME: Self = Self(0);
    /// Reads at least zero, in every swarm.
    const DETACHED: Self = Self(1);
    pub const FIRST_RANDOM: Self = Self(2);
}

/// Bounds on the reading of a clock at one moment, in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockBounds {
    pub min_us: i64,
    /// `None` after an outage of unknown length.
    pub max_us: Option<i64>,
}

impl ClockBounds {
    pub fn from_exact(time_us: i64) -> Self {
        Self { min_us: time_us, max_us: Some(time_us) }
    }

    pub fn get_width_us(self) -> Option<i64> {
        Some(self.max_us?.saturating_sub(self.min_us))
    }

    pub fn get_midpoint_us(self) -> Option<i64> {
        Some(self.min_us.midpoint(self.max_us?))
    }

    /// Returns the bounds after another clock has advanced by `min_us` to `max_us`.
    pub fn add_elapsed(self, min_us: i64, max_us: Option<i64>) -> Self {
        let get_drift = |elapsed_us: i64| elapsed_us / (1_000_000 / MAX_CLOCK_DRIFT_PPM);
        Self {
            min_us: self.min_us.saturating_add(min_us - get_drift(min_us)),
            max_us: self.max_us.zip(max_us).map(|(bound_us, elapsed_us)| {
                bound_us.saturating_add(elapsed_us).saturating_add(get_drift(elapsed_us))
            }),
        }
    }
}

/// A past moment, in a form that can be stored and sent to any node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClockInstant {
    timeline: TimelineId,
    /// The upper bound of the timeline's reading at that moment.
    max_us: i64,
    /// The distance to the lower bound, if there is one.
    width_us: Option<i64>,
}

impl ClockInstant {
    /// Converts a time that disk formats 1 and 2 stored. An outage of unknown length follows it.
    /// A due time of those formats is a delay of that many milliseconds from time 0.
    pub fn from_swarm_time(time: SwarmTime) -> Self {
        Self { timeline: TimelineId::SWARM_TIME, max_us: convert_to_us(time), width_us: None }
    }

    /// Returns an instant that `elapsed_ms` and an outage of unknown length have followed.
    pub fn from_elapsed_ms(elapsed_ms: u64) -> Self {
        Self { timeline: TimelineId::DETACHED, max_us: -convert_to_us(elapsed_ms), width_us: None }
    }

    pub fn get_timeline(self) -> TimelineId {
        self.timeline
    }

    /// Returns `None` for instants on different timelines.
    pub fn compare_on_timeline(self, other: Self) -> Option<std::cmp::Ordering> {
        (self.timeline == other.timeline).then(|| self.max_us.cmp(&other.max_us))
    }

    /// Returns a later instant. `duration_ms` must have elapsed already.
    pub fn add_ms(self, duration_ms: u64) -> Self {
        Self { max_us: self.max_us.saturating_add(convert_to_us(duration_ms)), ..self }
    }

    pub fn subtract_ms(self, duration_ms: u64) -> Self {
        Self { max_us: self.max_us.saturating_sub(convert_to_us(duration_ms)), ..self }
    }

    /// Returns a lower bound of the time from `earlier` to this instant, which is 0 if none is known.
    pub fn get_min_ms_since(self, earlier: Self) -> u64 {
        let width_us = self.width_us.filter(|_| self.timeline == earlier.timeline);
        let distance_us = self.max_us.saturating_sub(earlier.max_us);
        width_us.map_or(0, |width_us| distance_us.saturating_sub(width_us).max(0) as u64 / 1000)
    }
}

/// One node's bounds on the timelines that it knows.
#[derive(Clone, Debug)]
pub struct TimelineSnapshot {
    /// The local time at which the bounds held.
    pub timestamp: Timestamp,
    /// Not empty. The first is the timeline of new instants, and has an upper bound. The others
    /// follow from the most recently used.
    pub bounds: Vec<(TimelineId, ClockBounds)>,
    /// False while the node may still learn missing timelines from its peers.
    pub is_complete: bool,
}

/// Both clocks at one moment on one node. Cloning it does not allocate.
#[derive(Clone, Debug)]
pub struct ClockReading {
    pub calendar: CalendarTime,
    /// Changes when an operator sets calendar time, which otherwise never decreases.
    pub calendar_epoch: u64,
    pub swarm_time: SwarmTime,
    pub now: Timestamp,
    pub timelines: Arc<TimelineSnapshot>,
}

impl ClockReading {
    /// Returns the reading of an exact, verified clock that started in 1970. For tests.
    pub fn from_timestamp(now: Timestamp) -> Self {
        let bounds = vec![(TimelineId::FIRST_RANDOM, ClockBounds::from_exact(now.0 as i64))];
        let unix_ms = now.0 / 1000;
        Self {
            calendar: CalendarTime { unix_ms, is_verified: true, ..CalendarTime::default() },
            calendar_epoch: 0,
            swarm_time: unix_ms,
            now,
            timelines: Arc::new(TimelineSnapshot { timestamp: now, bounds, is_complete: true }),
        }
    }

    /// Returns the reading after `duration` on the local monotonic clock.
    pub fn add_duration(mut self, duration: Duration) -> Self {
        self.now = self.now + duration;
        self.swarm_time += duration.as_millis() as u64;
        self.calendar.unix_ms += duration.as_millis() as u64;
        self
    }

    pub fn get_calendar_era(&self) -> u64 {
        self.calendar_epoch / CALENDAR_EPOCHS_PER_ERA
    }

    /// Returns the moment of this reading.
    pub fn get_instant(&self) -> ClockInstant {
        let (timeline, bounds) = self.timelines.bounds[0];
        let bounds = self.extrapolate_bounds(bounds);
        let max_us = bounds.max_us.expect("the first timeline of a snapshot has an upper bound");
        ClockInstant { timeline, max_us, width_us: bounds.get_width_us() }
    }

    /// Returns how far a moment on this node must be from one on another for the clocks to order them.
    /// Both instants and the reading that compares them each add the width of their bounds.
    pub fn get_ordering_margin(&self) -> Duration {
        let width_us = self.get_instant().width_us.unwrap_or_default().unsigned_abs();
        (MIN_ORDERING_MARGIN + 3 * Duration::from_micros(width_us)).min(MAX_ORDERING_MARGIN)
    }

    /// Returns the lower bound of the real time since `start`. Timers use it.
    pub fn get_min_elapsed_ms(&self, start: ClockInstant) -> u64 {
        self.get_elapsed(start).min_us as u64 / 1000
    }

    /// Returns the upper bound of the real time since `start`, or `None` after an outage of unknown
    /// length. A later reading may know that length.
    pub fn get_max_elapsed_ms(&self, start: ClockInstant) -> Option<u64> {
        self.get_elapsed(start).max_us.map(|max_us| (max_us as u64).div_ceil(1000))
    }

    /// Returns 0 once `delay_ms` of real time has certainly passed since `start`.
    pub fn get_remaining_ms(&self, start: ClockInstant, delay_ms: u64) -> u64 {
        delay_ms.saturating_sub(self.get_min_elapsed_ms(start))
    }

    /// Returns true if `lifetime_ms` of real time may have passed since `start`.
    pub fn has_expired(&self, start: ClockInstant, lifetime_ms: u64) -> bool {
        self.get_max_elapsed_ms(start).is_none_or(|elapsed_ms| elapsed_ms >= lifetime_ms)
    }

    pub fn has_unknown_outage_since(&self, start: ClockInstant) -> bool {
        self.get_max_elapsed_ms(start).is_none()
    }

    /// True if the timeline of `start` has resumed from a reading that was stored before `start`.
    /// The lower bound of the time since `start` then stays zero until the timeline reaches it again.
    pub fn is_ahead_of_timeline(&self, start: ClockInstant) -> bool {
        self.find_bounds(start.timeline)
            .is_some_and(|bounds| bounds.max_us.is_none() && bounds.min_us < start.max_us)
    }

    /// Returns the form of `start` for a backup: a restore is an outage of unknown length.
    pub fn detach_instant(&self, start: ClockInstant) -> ClockInstant {
        ClockInstant::from_elapsed_ms(self.get_min_elapsed_ms(start))
    }

    /// Returns the same moment on the current timeline, if the timeline of `start` is unknown or
    /// obsolete. The owner of a pending delay must store the result, or the delay may never end.
    pub fn rebase_instant(&self, start: ClockInstant) -> Option<ClockInstant> {
        let TimelineSnapshot { bounds, is_complete, .. } = &*self.timelines;
        let is_obsolete = match bounds.iter().position(|&(id, _)| id == start.timeline) {
            None => *is_complete || start.timeline < TimelineId::FIRST_RANDOM,
            // Only a faulty monotonic clock creates an instant in the future.
            Some(index)
                if self.extrapolate_bounds(bounds[index].1).max_us.is_some_and(|max_us| {
                    start.max_us.saturating_sub(max_us) > REBASE_WIDTH_US
                }) =>
            {
                true
            }
            Some(0) => false,
            Some(index) => {
                // The limit depends on `start`, so that the cells of a site do not all write at once.
                let limit_us = REBASE_WIDTH_US + start.max_us.rem_euclid(REBASE_WIDTH_US);
                index >= MAX_TIMELINE_COUNT / 2 || bounds[index].1.get_width_us() > Some(limit_us)
            }
        };
        is_obsolete.then(|| {
            let (now, elapsed) = (self.get_instant(), self.get_elapsed(start));
            let widths = now.width_us.zip(elapsed.get_width_us());
            ClockInstant {
                timeline: now.timeline,
                max_us: now.max_us.saturating_sub(elapsed.min_us),
                width_us: widths.map(|(first_us, second_us)| first_us.saturating_add(second_us)),
            }
        })
    }

    /// Neither bound of the result is negative.
    fn get_elapsed(&self, start: ClockInstant) -> ClockBounds {
        let Some(now) = self.find_bounds(start.timeline) else {
            return ClockBounds { min_us: 0, max_us: None };
        };
        let subtract_start = |time_us: i64| time_us.saturating_sub(start.max_us).max(0);
        let max_us = now.max_us.zip(start.width_us);
        ClockBounds {
            min_us: subtract_start(now.min_us),
            max_us: max_us
                .map(|(max_us, width_us)| subtract_start(max_us.saturating_add(width_us))),
        }
    }

    fn find_bounds(&self, timeline: TimelineId) -> Option<ClockBounds> {
        let min_us = match timeline {
            TimelineId::SWARM_TIME => convert_to_us(self.swarm_time),
            TimelineId::DETACHED => 0,
            _ => {
                let entry = self.timelines.bounds.iter().find(|&&(id, _)| id == timeline);
                return entry.map(|&(_, bounds)| self.extrapolate_bounds(bounds));
            }
        };
        Some(ClockBounds { min_us, max_us: None })
    }

    fn extrapolate_bounds(&self, bounds: ClockBounds) -> ClockBounds {
        let elapsed_us = self.now.0.saturating_sub(self.timelines.timestamp.0) as i64;
        bounds.add_elapsed(elapsed_us, Some(elapsed_us))
    }
}

/// Converts milliseconds to microseconds, and saturates.
pub fn convert_to_us(duration_ms: u64) -> i64 {
    i64::try_from(duration_ms).unwrap_or(i64::MAX).saturating_mul(1000)
}
