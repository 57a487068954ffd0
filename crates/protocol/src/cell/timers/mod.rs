//! Durable timers: sets, cancels and describes them. See journal/timers.md.
//!
//! # Invariant
//!
//! A firing commits together with the removal or rescheduling of its timer, so it takes effect once
//! on whichever host runs it.

mod clock_changes;
mod encoding;
mod firing;
mod footprint;
mod order_check;
mod queue;
pub(super) mod timer;

use std::collections::BTreeMap;

use bytes::Bytes;
use cellswarm_calendar::validate_cron;
use cellswarm_types::{
    CellError, ErrorCode, Section, TimerDescription, TimerSchedule, TimerSetting,
};
use encoding::{TimerCall, encode_timer};
pub(crate) use encoding::{decode_stored_timer, decode_timer, list_timers};
pub(crate) use firing::Firing;
pub(crate) use footprint::RetryCondition;
pub(crate) use queue::TimerQueue;
pub(crate) use timer::{Delay, Timer, TimerKind};

use super::CellEditor;

const MAX_TIMERS: usize = 256;
const MAX_TIMER_BYTES: usize = 128 << 10;
/// Starts the name of a callback. A handler cannot use it, and the limits do not count such timers.
const CALLBACK_PREFIX: &[u8] = b"$";

/// The timers of a cell, and the callbacks of its sends.
pub(crate) struct TimerTable<'t, 'a> {
    pub(super) cell: &'t mut CellEditor<'a>,
}

impl TimerTable<'_, '_> {
    pub(super) fn check_timer_changes(
        &self,
        changes: &[(String, Option<TimerSetting>)],
    ) -> Result<(), CellError> {
        if changes.iter().all(|(_, setting)| setting.is_none()) {
            return Ok(());
        }
        let stored = self.cell.value[Section::Timers]
            .iter()
            .filter(|(name, _)| !name.starts_with(CALLBACK_PREFIX));
        let mut sizes: BTreeMap<_, _> = stored
            .map(|(name, entry)| (name, decode_stored_timer(entry).1.payload.len()))
            .collect();
        let previous_byte_count: usize = sizes.values().sum();
        for (name, setting) in changes {
            let Some(setting) = setting else {
                sizes.remove(name.as_bytes());
                continue;
            };
            if let TimerSchedule::Cron { expression } = &setting.schedule {
                validate_cron(expression)
                    .map_err(|message| ErrorCode::HandlerError.with_message(message))?;
            }
            sizes.insert(name.as_bytes(), setting.payload.len());
        }
        let (count, byte_count) = (sizes.len(), sizes.values().sum::<usize>());
        if count > MAX_TIMERS || byte_count > MAX_TIMER_BYTES.max(previous_byte_count) {
            return Err(ErrorCode::StateTooLarge.with_message(format!(
                "cell {} would have {count} timers of {byte_count} bytes, above the limit of \
                 {MAX_TIMERS} timers or {MAX_TIMER_BYTES} bytes; nothing was changed",
                self.cell.name
            )));
        }
        Ok(())
    }

    /// Applies only the last of a run's `changes` for each name, so that a cancellation before it does
    /// not discard a cron timer's last firing. `condition` is from that run.
    pub(super) fn apply_timer_changes(
        &mut self,
        changes: Vec<(String, Option<TimerSetting>)>,
        condition: Option<&RetryCondition>,
    ) {
        let mut last_changes = BTreeMap::new();
        for (name, setting) in changes {
            let (last_setting, was_cancelled) = last_changes.entry(name).or_insert((None, false));
            *was_cancelled |= setting.is_none();
            *last_setting = setting;
        }
        for (name, (setting, was_cancelled)) in last_changes {
            self.set_timer(&name, setting, condition, was_cancelled);
        }
    }

    fn set_timer(
        &mut self,
        name: &str,
        setting: Option<TimerSetting>,
        condition: Option<&RetryCondition>,
        was_cancelled: bool,
    ) {
        self.cell.events().migrate_values_of_timer(name);
        let Some(TimerSetting { method, payload, schedule, retries_always }) = setting else {
            return self.cell.set(Section::Timers, name.as_bytes(), None);
        };
        let mut kind = TimerKind::new(schedule, &self.cell.clock);
        if let TimerKind::Cron(schedule) = &mut kind
            && let Some((Timer { kind: TimerKind::Cron(previous), .. }, previous_call)) =
                self.cell.value[Section::Timers].get(name.as_bytes()).map(decode_stored_timer)
        {
            let keeps_due_firing = !was_cancelled && previous_call.method == method;
            schedule.inherit_progress(*previous, &self.cell.clock.calendar, keeps_due_firing);
        }
        let mut timer = self.create_timer(kind, retries_always);
        if let Some(condition) = condition.filter(|_| timer.is_one_shot() && !retries_always) {
            timer.retry_condition = condition.clone();
        }
        self.store_timer(name, &timer, TimerCall { method: &method, payload: &payload });
    }

    /// Makes `method` run once, as soon as it succeeds. `name` must start with `$`.
    pub fn schedule_callback(&mut self, name: &str, method: String, payload: Bytes) {
        debug_assert!(name.as_bytes().starts_with(CALLBACK_PREFIX));
        let kind = TimerKind::Callback(Delay::new(&self.cell.clock, 0));
        let timer = self.create_timer(kind, true);
        self.store_timer(name, &timer, TimerCall { method: &method, payload: &payload });
    }

    /// Makes the failed firing of timer `name` due now, even if it is parked.
    pub(super) fn retry_timer(&mut self, name: &str) -> Result<(), CellError> {
        if self.get_timer(name)?.failure.is_none() {
            return Err(ErrorCode::Conflict.with_message(format!(
                "timer \"{name}\" of cell {} has no failed firing to retry",
                self.cell.name
            )));
        }
        let retry_delay = Some(Delay::new(&self.cell.clock, 0));
        self.update_timers(|other_name, timer| {
            if let Some(failure) = timer.failure.as_mut().filter(|_| other_name == name) {
                failure.retry_delay = retry_delay;
                timer.retry_condition.clear_later_runs();
            }
        });
        Ok(())
    }

    pub(super) fn cancel_timer(&mut self, name: &str) -> Result<(), CellError> {
        self.get_timer(name)?;
        self.set_timer(name, None, None, true);
        Ok(())
    }

    /// Keeps the callbacks that have had no attempt, like those of the sends that are still pending.
    pub(super) fn clear_timers(&mut self) {
        for (name, entry) in self.cell.value[Section::Timers].clone().iter() {
            if !decode_stored_timer(entry).0.is_new_callback() {
                self.cell.set(Section::Timers, name, None);
            }
        }
    }

    pub(super) fn describe_timers(&self) -> Vec<TimerDescription> {
        let describe_timer = |(name, entry)| {
            let (timer, call) = decode_stored_timer(entry);
            let failure = timer.failure.as_deref();
            TimerDescription {
                name: String::from_utf8_lossy(name).into_owned(),
                method: call.method.to_owned(),
                due_in_ms: timer
                    .list_due_times()
                    .map(|time| time.get_remaining_ms(&self.cell.clock))
                    .min(),
                attempt_count: failure.map_or(0, |failure| failure.attempt_count),
                is_parked: failure.is_some_and(|failure| failure.retry_delay.is_none()),
                error: failure.map(|failure| failure.error.clone()),
                schedule: timer.kind.into_schedule(),
            }
        };
        self.cell.value[Section::Timers].iter().map(describe_timer).collect()
    }

    pub(super) fn get_timer(&self, name: &str) -> Result<Timer, CellError> {
        let entry = self.cell.value[Section::Timers].get(name.as_bytes()).ok_or_else(|| {
            ErrorCode::NotFound
                .with_message(format!("cell {} has no timer \"{name:.80}\"", self.cell.name))
        })?;
        Ok(decode_stored_timer(entry).0)
    }

    fn create_timer(&self, kind: TimerKind, retries_always: bool) -> Timer {
        Timer {
            cause: self.cell.cause.clone(),
            ..Timer::new(kind, self.cell.new_version, retries_always)
        }
    }

    fn store_timer(&mut self, name: &str, timer: &Timer, call: TimerCall) {
        self.cell.set(Section::Timers, name.as_bytes(), Some(encode_timer(timer, call)));
    }

    /// Passes each timer and its name to `update`, and stores those that it changes.
    fn update_timers(&mut self, mut update: impl FnMut(&str, &mut Timer)) {
        for (name, entry) in self.cell.value[Section::Timers].clone().iter() {
            let (name, (original, call)) =
                (String::from_utf8_lossy(name), decode_stored_timer(entry));
            let mut timer = original.clone();
            update(&name, &mut timer);
            if timer != original {
                self.store_timer(&name, &timer, call);
            }
        }
    }
}
