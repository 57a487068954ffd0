//! What a host keeps in memory of a cell's timers, so that their value can stay on disk.

use std::time::Duration;

use cellswarm_calendar::ScheduleBasis;
use cellswarm_types::{ClockInstant, ClockReading, DeploymentNumber, Section, Timestamp, Value};
use smallvec::SmallVec;

use super::list_timers;
use super::timer::{Delay, DueTime, TimerKind};
use crate::cell::restoration::is_suspended;
use crate::cell::{MetadataKey, get_metadata};

const POSTPONEMENT: Duration = Duration::from_millis(100);
/// A minute's wait for a host lengthens such a delay by under 2%.
const MIN_DEFERRABLE_DELAY_MS: u64 = 3_600_000;

#[derive(Default)]
pub(crate) struct TimerQueue {
    /// The earliest due time on each timeline and on the calendar. News of an outage, or a step of
    /// calendar time, can make any of them the first.
    due_times: SmallVec<[DueTime; 1]>,
    /// The latest start of a delay on each timeline. An outage can leave it ahead of that timeline.
    latest_starts: SmallVec<[ClockInstant; 1]>,
    /// The latest basis of the cron timers of each zone.
    cron_bases: Vec<ScheduleBasis>,
    cron_era: u64,
    /// The earliest deployment under which a timer that awaits a retry has failed.
    failed_deployment: Option<DeploymentNumber>,
    postponed_until: Timestamp,
    pub failing_count: u32,
    pub parked_count: u32,
    /// True if a timer has failed, or is a one-shot one without a long delay, such as a pump's `stop`.
    pub has_urgent_timer: bool,
}

/// Returns the earlier of two due times, or `None` if they are on different clocks.
fn select_earlier(left: DueTime, right: DueTime) -> Option<DueTime> {
    let ordering = match (left, right) {
        (DueTime::At(left), DueTime::At(right)) => left.cmp(&right),
        (DueTime::After(left), DueTime::After(right)) => left
            .start
            .add_ms(left.duration_ms)
            .compare_on_timeline(right.start.add_ms(right.duration_ms))?,
        _ => return None,
    };
    Some(if ordering.is_le() { left } else { right })
}

impl TimerQueue {
    /// Returns `None` if `value` has no timers, or they are suspended.
    pub fn from_value(value: &Value) -> Option<Box<Self>> {
        if value[Section::Timers].is_empty() || is_suspended(value) {
            return None;
        }
        let mut timer_queue = Box::<Self>::default();
        timer_queue.cron_era = get_metadata(value, MetadataKey::CronEra);
        for (_, timer) in list_timers(value) {
            timer.list_due_times().for_each(|due_time| timer_queue.add_due_time(due_time));
            let is_deferrable = match timer.kind {
                TimerKind::Delay(delay) => delay.duration_ms >= MIN_DEFERRABLE_DELAY_MS,
                _ => !timer.is_one_shot(),
            };
            timer_queue.has_urgent_timer |= !is_deferrable || timer.failure.is_some();
            if let TimerKind::Cron(schedule) = timer.kind {
                timer_queue.add_cron_basis(schedule.basis);
            }
            match timer.failure {
                Some(failure) if failure.retry_delay.is_some() => {
                    timer_queue.failing_count += 1;
                    let earliest = timer_queue.failed_deployment.get_or_insert(failure.deployment);
                    *earliest = failure.deployment.min(*earliest);
                }
                Some(_) => timer_queue.parked_count += 1,
                None => {}
            }
        }
        Some(timer_queue)
    }

    /// Returns the time until the cell needs `start_due_timer`, or `None` if every timer is parked.
    pub fn get_delay(
        &self,
        clock: &ClockReading,
        get_deployment: impl FnOnce() -> DeploymentNumber,
    ) -> Option<Duration> {
        let get_remaining_ms = |&due_time: &DueTime| match due_time {
            DueTime::After(delay) if clock.rebase_instant(delay.start).is_some() => 0,
            _ => due_time.get_remaining_ms(clock),
        };
        let is_new_era = clock.get_calendar_era() > self.cron_era;
        let is_outdated =
            self.cron_bases.iter().any(|basis| is_new_era || basis.is_obsolete(&clock.calendar))
                || self.latest_starts.iter().any(|&start| clock.is_ahead_of_timeline(start))
                || self.failed_deployment.is_some_and(|failed| failed < get_deployment());
        let delay_ms =
            if is_outdated { 0 } else { self.due_times.iter().map(get_remaining_ms).min()? };
        Some(Duration::from_millis(delay_ms).max(self.postponed_until - clock.now))
    }

    /// True if a timer has been due for longer than `duration`.
    pub fn has_overdue_timer(&self, clock: &ClockReading, duration: Duration) -> bool {
        let overdue_times = self.due_times.iter().filter_map(|time| time.get_overdue_ms(clock));
        overdue_times.max().is_some_and(|overdue_ms| Duration::from_millis(overdue_ms) > duration)
    }

    /// Prevents a busy loop when the cell's calendar time, which can be ahead of its host's, leaves
    /// `start_due_timer` nothing to do.
    pub fn postpone(&mut self, now: Timestamp) {
        self.postponed_until = now + POSTPONEMENT;
    }

    fn add_due_time(&mut self, due_time: DueTime) {
        let DueTime::After(delay) = due_time else { return self.merge_due_time(due_time) };
        for start in [delay.start, delay.get_latest_start()] {
            self.merge_due_time(DueTime::After(Delay::from_start(start, delay.duration_ms)));
        }
        self.merge_latest_start(delay.get_latest_start());
    }

    fn merge_latest_start(&mut self, start: ClockInstant) {
        for known in &mut self.latest_starts {
            if let Some(ordering) = start.compare_on_timeline(*known) {
                *known = if ordering.is_gt() { start } else { *known };
                return;
            }
        }
        self.latest_starts.push(start);
    }

    fn merge_due_time(&mut self, due_time: DueTime) {
        for known in &mut self.due_times {
            if let Some(earlier) = select_earlier(*known, due_time) {
                *known = earlier;
                return;
            }
        }
        self.due_times.push(due_time);
    }

    fn add_cron_basis(&mut self, basis: ScheduleBasis) {
        match self.cron_bases.iter_mut().find(|known| known.zone == basis.zone) {
            Some(known) => known.unix_ms = known.unix_ms.max(basis.unix_ms),
            None => self.cron_bases.push(basis),
        }
    }
}
