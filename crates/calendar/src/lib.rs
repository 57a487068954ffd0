//! Cron schedules in a site's time zone, and calendar times as text. This crate reads no clock.
//!
//! # Invariant
//!
//! A schedule advances in local time. Daylight saving, another zone and an operator's correction are
//! all jumps of that time: skipped occurrences fire once, late, and repeated ones do not fire again.
//! The exceptions are a long step back, and an expression that matches every hour: it has no time of
//! day to repeat, so it continues through a change of the zone's offset.

mod expression;
mod local_time;
mod text;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CALENDAR_TOLERANCE_MS, CalendarTime, MAX_ROUTINE_STEP_MS, UnixTime};
use expression::Expression;
pub use expression::validate_cron;
pub use local_time::LocalTime;
use local_time::find_first_instance_end;
use serde::{Deserialize, Serialize};
pub use text::{format_unix_time, parse_duration_ms, parse_past_time};

/// One time that matches a cron expression. Occurrences that a jump skips share `unix_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Occurrence {
    pub unix_ms: UnixTime,
    pub local_time: LocalTime,
}

/// The stored progress of one cron timer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CronSchedule {
    pub expression: String,
    /// The first occurrence that has not fired.
    pub next: Occurrence,
    pub basis: ScheduleBasis,
    last_fired: Option<LocalTime>,
}

/// The calendar time from which a schedule's next occurrence was computed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleBasis {
    pub unix_ms: UnixTime,
    pub zone: Box<str>,
}

impl ScheduleBasis {
    fn new(time: &CalendarTime) -> Self {
        Self { unix_ms: time.unix_ms, zone: (*time.zone).into() }
    }

    /// True if the zone has changed or time was stepped back: [`CronSchedule::reschedule`] is due.
    pub fn is_obsolete(&self, now: &CalendarTime) -> bool {
        *self.zone != *now.zone || now.unix_ms.saturating_add(CALENDAR_TOLERANCE_MS) < self.unix_ms
    }
}

impl CronSchedule {
    /// An `expression` that [`validate_cron`] refuses is never due.
    pub fn new(expression: String, now: &CalendarTime) -> Self {
        let local_now = LocalTime::from_unix_time(now.unix_ms, &now.zone);
        let next = Expression::new(&expression).find_occurrence(local_now, &now.zone, now.unix_ms);
        Self { expression, next, basis: ScheduleBasis::new(now), last_fired: None }
    }

    /// Keeps the progress of the schedule that this one replaces, so that a time does not fire twice.
    /// With `keeps_due_firing`, a time that is due and has not fired stays due.
    pub fn inherit_progress(
        &mut self,
        mut previous: Self,
        now: &CalendarTime,
        keeps_due_firing: bool,
    ) {
        if previous.expression != self.expression {
            return;
        }
        if previous.basis.is_obsolete(now) {
            previous.reschedule(now, false);
        }
        if keeps_due_firing && previous.next.unix_ms <= now.unix_ms {
            *self = previous;
        } else if previous.last_fired.is_some() {
            (self.next, self.last_fired) = (self.next.max(previous.next), previous.last_fired);
        }
    }

    /// Returns the latest occurrence at or before `now` that has not fired.
    pub fn find_last_due(&self, now: UnixTime) -> Option<Occurrence> {
        if now < self.next.unix_ms {
            return None;
        }
        let (expression, zone) = (Expression::new(&self.expression), &self.basis.zone);
        let latest = expression.find_latest(LocalTime::from_unix_time(now, zone));
        let latest = latest.and_then(|time| {
            let second_instance = time.resolve_occurrence(zone, UnixTime::MAX);
            let is_due = (self.next.unix_ms..=now).contains(&second_instance.unix_ms);
            if is_due && expression.matches_every_hour() {
                return Some(second_instance);
            }
            (time > self.next.local_time).then(|| time.resolve_occurrence(zone, self.next.unix_ms))
        });
        // The search in local time misses the later minutes of an hour that now repeats.
        let earlier = find_first_instance_end(now, zone).and_then(|time| self.find_last_due(time));
        Some(latest.max(earlier).unwrap_or(self.next))
    }

    /// Records one firing for `next` and every other occurrence that is due.
    pub fn advance(&mut self, now: UnixTime) {
        let fired = self.find_last_due(now).unwrap_or(self.next).local_time;
        self.next = Expression::new(&self.expression).find_occurrence(fired, &self.basis.zone, now);
        (self.basis.unix_ms, self.last_fired) = (now, Some(fired));
    }

    /// Adapts the schedule to the zone of `now`, and to a step back to `now`. `is_long_step` says that
    /// the step exceeded [`MAX_ROUTINE_STEP_MS`], which the basis shows only if it is recent.
    pub fn reschedule(&mut self, now: &CalendarTime, is_long_step: bool) {
        let expression = Expression::new(&self.expression);
        let local_now = LocalTime::from_unix_time(now.unix_ms, &now.zone);
        let is_new_zone = *self.basis.zone != *now.zone;
        if is_long_step
            || self.basis.unix_ms.saturating_sub(now.unix_ms) > MAX_ROUTINE_STEP_MS
            || is_mutation_active("repeat_calendar_timer")
        {
            self.last_fired = None;
        }
        if is_new_zone && expression.matches_every_hour() {
            let convert_time = |time| LocalTime::from_unix_time(time, &now.zone);
            let fired_time =
                self.last_fired.map(|time| time.resolve_occurrence(&self.basis.zone, 0).unix_ms);
            self.last_fired = fired_time.map(convert_time);
            if self.next.unix_ms <= now.unix_ms {
                self.next.local_time = convert_time(self.next.unix_ms);
            } else {
                let start_time = now.unix_ms.max(fired_time.unwrap_or(0));
                self.next = expression.find_occurrence(local_now, &now.zone, start_time);
            }
        } else if is_new_zone {
            let next = expression.find_next(self.last_fired.unwrap_or(local_now).max(local_now));
            self.next = next.min(self.next.local_time).resolve_occurrence(&now.zone, now.unix_ms);
        } else if self.last_fired.is_none() {
            self.next =
                self.next.min(expression.find_occurrence(local_now, &now.zone, now.unix_ms));
        }
        self.basis = ScheduleBasis::new(now);
    }
}

/// Returns the first time after `after` at which a timer that was set long before would fire.
pub fn find_next_cron_time(expression: &str, zone: &str, after: UnixTime) -> Option<UnixTime> {
    let expression = Expression::new(expression);
    let mut local_time = LocalTime::from_unix_time(after, zone);
    if expression.matches_every_hour() {
        let unix_ms = expression.find_occurrence(local_time, zone, after).unix_ms;
        return (unix_ms < UnixTime::MAX).then_some(unix_ms);
    }
    loop {
        local_time = expression.find_next(local_time);
        match local_time.resolve_occurrence(zone, 0).unix_ms {
            UnixTime::MAX => return None,
            unix_ms if unix_ms > after => return Some(unix_ms),
            _ => {}
        }
    }
}
