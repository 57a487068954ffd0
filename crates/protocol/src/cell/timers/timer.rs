//! One timer: when it is due, and what remains of it after a firing.

use std::sync::Arc;

use cellswarm_calendar::{CronSchedule, LocalTime};
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    Cause, ClockInstant, ClockReading, DeploymentNumber, TimerSchedule, UnixTime, Version,
};
use serde::{Deserialize, Serialize};

use super::footprint::RetryCondition;

/// A duration of real time that began at `start`.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Delay {
    pub start: ClockInstant,
    pub duration_ms: u64,
    /// An instant after an outage that left `start` ahead of its timeline. The delay counts from
    /// both, because only `start` includes the outage if its length becomes known.
    resumption: Option<ClockInstant>,
}

impl Delay {
    pub fn new(clock: &ClockReading, duration_ms: u64) -> Self {
        Self::from_start(clock.get_instant(), duration_ms)
    }

    pub fn from_start(start: ClockInstant, duration_ms: u64) -> Self {
        Self { start, duration_ms, resumption: None }
    }

    pub fn get_remaining_ms(self, clock: &ClockReading) -> u64 {
        clock.get_remaining_ms(self.select_start(clock), self.duration_ms)
    }

    pub(super) fn get_overdue_ms(self, clock: &ClockReading) -> Option<u64> {
        clock.get_min_elapsed_ms(self.select_start(clock)).checked_sub(self.duration_ms)
    }

    pub(super) fn get_latest_start(self) -> ClockInstant {
        self.resumption.unwrap_or(self.start)
    }

    /// Makes the delay also count on the current timeline. `past_instants` may be ahead of their
    /// timelines, and prove that those had advanced so far.
    pub(super) fn anchor_to_timeline(
        &mut self,
        clock: &ClockReading,
        past_instants: &[ClockInstant],
    ) {
        let (now, latest_start) = (clock.get_instant(), self.get_latest_start());
        if now.compare_on_timeline(latest_start).is_none() {
            let proven_times = past_instants.iter().map(|past| past.get_min_ms_since(latest_start));
            let elapsed_ms =
                proven_times.fold(clock.get_min_elapsed_ms(self.select_start(clock)), u64::max);
            self.resumption = Some(now.subtract_ms(elapsed_ms));
        }
    }

    /// Keeps what has elapsed, and makes the delay independent of later news of an earlier outage.
    pub(super) fn move_to_current_timeline(&mut self, clock: &ClockReading) {
        let elapsed_ms = clock.get_min_elapsed_ms(self.select_start(clock));
        *self = Self::from_start(clock.get_instant().subtract_ms(elapsed_ms), self.duration_ms);
    }

    /// Returns the instant that gives the greater lower bound of the elapsed time.
    fn select_start(self, clock: &ClockReading) -> ClockInstant {
        let get_elapsed_ms = |instant| clock.get_min_elapsed_ms(instant);
        self.resumption
            .filter(|&resumption| get_elapsed_ms(resumption) > get_elapsed_ms(self.start))
            .unwrap_or(self.start)
    }
}

/// The time of a firing, on one of the two clocks.
#[derive(Clone, Copy)]
pub(crate) enum DueTime {
    After(Delay),
    At(UnixTime),
}

impl DueTime {
    /// Returns `None` unless the time has come.
    pub fn get_overdue_ms(self, clock: &ClockReading) -> Option<u64> {
        match self {
            Self::After(delay) => delay.get_overdue_ms(clock),
            Self::At(unix_ms) => clock.calendar.unix_ms.checked_sub(unix_ms),
        }
    }

    pub fn get_remaining_ms(self, clock: &ClockReading) -> u64 {
        match self {
            Self::After(delay) => delay.get_remaining_ms(clock),
            Self::At(unix_ms) => unix_ms.saturating_sub(clock.calendar.unix_ms),
        }
    }
}

/// The variants are stored, so new ones go last.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum TimerKind {
    Delay(Delay),
    Period {
        delay: Delay,
        period_ms: u64,
    },
    At(UnixTime),
    Cron(Box<CronSchedule>),
    /// The `onReply` or `onError` of a send. Its delay is zero.
    Callback(Delay),
}

/// A firing whose handler has not succeeded yet.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct FailedFiring {
    /// `None` once the firing is parked.
    pub retry_delay: Option<Delay>,
    /// The consecutive failed runs of the timer.
    pub attempt_count: u32,
    /// Timers first run in the order of their due times, so this orders firings of either clock.
    pub first_attempt: Version,
    /// A later deployment ends `retry_delay`.
    pub deployment: DeploymentNumber,
    pub error: String,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Timer {
    pub kind: TimerKind,
    /// The version that set the timer. It orders timers with equal due times.
    pub version: Version,
    pub retries_always: bool,
    /// In a repeating timer, the next firing replaces it.
    pub failure: Option<Box<FailedFiring>>,
    /// Stored after the timer's call, and only if it is not the default.
    #[serde(skip)]
    pub retry_condition: RetryCondition,
    /// Stored last, if there is one.
    #[serde(skip)]
    pub cause: Option<Arc<Cause>>,
}

/// How long ago a timer was last due. The local time orders the times that one jump skipped.
pub(super) type Lateness = (u64, Option<LocalTime>);

impl TimerKind {
    pub(super) fn new(schedule: TimerSchedule, clock: &ClockReading) -> Self {
        match schedule {
            TimerSchedule::Delay { delay_ms } => Self::Delay(Delay::new(clock, delay_ms)),
            TimerSchedule::Period { delay_ms, period_ms } => {
                Self::Period { delay: Delay::new(clock, delay_ms), period_ms }
            }
            TimerSchedule::At { unix_ms } => Self::At(unix_ms),
            TimerSchedule::Cron { expression } => {
                Self::Cron(Box::new(CronSchedule::new(expression, &clock.calendar)))
            }
        }
    }

    pub(in crate::cell) fn into_schedule(self) -> TimerSchedule {
        match self {
            Self::Delay(delay) | Self::Callback(delay) => {
                TimerSchedule::Delay { delay_ms: delay.duration_ms }
            }
            Self::Period { delay, period_ms } => {
                TimerSchedule::Period { delay_ms: delay.duration_ms, period_ms }
            }
            Self::At(unix_ms) => TimerSchedule::At { unix_ms },
            Self::Cron(schedule) => TimerSchedule::Cron { expression: schedule.expression },
        }
    }
}

impl Timer {
    pub fn new(kind: TimerKind, version: Version, retries_always: bool) -> Self {
        Self {
            kind,
            version,
            retries_always,
            failure: None,
            retry_condition: Default::default(),
            cause: None,
        }
    }

    pub fn is_one_shot(&self) -> bool {
        !matches!(self.kind, TimerKind::Period { .. } | TimerKind::Cron(_))
    }

    pub(in crate::cell) fn is_new_callback(&self) -> bool {
        matches!(self.kind, TimerKind::Callback(_)) && self.failure.is_none()
    }

    /// Returns the time of the next first attempt, or `None` if a one-shot timer has had it.
    pub fn get_due_time(&self) -> Option<DueTime> {
        match self.kind {
            TimerKind::Period { delay, .. } => Some(DueTime::After(delay)),
            TimerKind::Cron(ref schedule) => Some(DueTime::At(schedule.next.unix_ms)),
            _ if self.failure.is_some() => None,
            TimerKind::Delay(delay) | TimerKind::Callback(delay) => Some(DueTime::After(delay)),
            TimerKind::At(unix_ms) => Some(DueTime::At(unix_ms)),
        }
    }

    /// Returns the times of the next first attempt and of the next retry.
    pub(super) fn list_due_times(&self) -> impl Iterator<Item = DueTime> {
        let retry_delay = self.failure.as_ref().and_then(|failure| failure.retry_delay);
        self.get_due_time().into_iter().chain(retry_delay.map(DueTime::After))
    }

    /// Returns `None` unless a first attempt is due.
    pub(super) fn get_lateness(&self, clock: &ClockReading) -> Option<Lateness> {
        let now = clock.calendar.unix_ms;
        let lateness_ms = match (&self.kind, self.get_due_time()?) {
            (TimerKind::Cron(schedule), _) => {
                let mut occurrence = schedule.find_last_due(now)?;
                if is_mutation_active("order_by_first_missed_time") {
                    occurrence = schedule.next;
                }
                return Some((now.saturating_sub(occurrence.unix_ms), Some(occurrence.local_time)));
            }
            (TimerKind::Period { delay, period_ms }, _) => {
                delay.get_overdue_ms(clock)? % period_ms.max(&1)
            }
            (_, due_time) => due_time.get_overdue_ms(clock)?,
        };
        Some((lateness_ms, None))
    }

    /// Moves a repeating timer past all of its due times, which thereby fire once.
    pub(super) fn advance(&mut self, clock: &ClockReading) {
        match &mut self.kind {
            TimerKind::Period { delay, period_ms } => {
                let overdue_ms = delay.get_overdue_ms(clock).unwrap_or(0);
                let skipped_ms = overdue_ms - overdue_ms % (*period_ms).max(1);
                // Both starts advance, so that periodic timers keep their relative phases when the
                // length of an outage becomes known.
                let advance_ms = delay.duration_ms.saturating_add(skipped_ms);
                let resumption =
                    delay.resumption.filter(|&start| start == delay.select_start(clock));
                *delay = Delay {
                    start: delay.start.add_ms(advance_ms),
                    duration_ms: *period_ms,
                    resumption: resumption.map(|start| start.add_ms(advance_ms)),
                };
                if clock.timelines.is_complete {
                    delay.anchor_to_timeline(clock, &[]);
                }
            }
            TimerKind::Cron(schedule) => schedule.advance(clock.calendar.unix_ms),
            TimerKind::Delay(_) | TimerKind::At(_) | TimerKind::Callback(_) => {}
        }
    }

    pub(super) fn map_instants(&mut self, convert: impl Fn(ClockInstant) -> ClockInstant) {
        for delay in self.list_delays_mut() {
            (delay.start, delay.resumption) =
                (convert(delay.start), delay.resumption.map(&convert));
        }
    }

    /// Makes each delay that is ahead of its timeline also count from now.
    pub(super) fn resume_delays(&mut self, clock: &ClockReading) {
        for delay in self.list_delays_mut() {
            if clock.is_ahead_of_timeline(delay.get_latest_start())
                && !is_mutation_active("skip_delay_resumption")
            {
                delay.resumption = Some(clock.get_instant());
            }
        }
    }

    /// True if each delay counts from a past instant of the current timeline.
    pub(super) fn is_on_current_timeline(&mut self, clock: &ClockReading) -> bool {
        self.list_delays_mut().map(|delay| delay.get_latest_start()).all(|start| {
            start.compare_on_timeline(clock.get_instant()).is_some()
                && !clock.is_ahead_of_timeline(start)
        })
    }

    fn list_delays_mut(&mut self) -> impl Iterator<Item = &mut Delay> {
        let own_delay = match &mut self.kind {
            TimerKind::Delay(delay)
            | TimerKind::Period { delay, .. }
            | TimerKind::Callback(delay) => Some(delay),
            TimerKind::At(_) | TimerKind::Cron(_) => None,
        };
        let retry_delay = self.failure.as_mut().and_then(|failure| failure.retry_delay.as_mut());
        own_delay.into_iter().chain(retry_delay)
    }
}
