//! Durable timers. A firing commits together with the removal or rescheduling of its timer, so it
//! takes effect once on whichever host runs it.

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellError, ErrorCode, Invocation, RunOutcome, Section, SwarmTime, Timer, TimerSchedule,
    TimerSetting, Value,
};
use serde_json::json;

use super::outbox_quota::RunKind;
use super::restoration::is_suspended;
use super::{Transaction, decode_entry};

const MAX_TIMERS: usize = 256;
const MAX_TIMER_BYTES: usize = 128 << 10;
/// The delay before a firing that found the outbox full is repeated.
const FULL_OUTBOX_RETRY_MS: u64 = 1000;

pub(crate) type NamedTimer = (String, Timer);

pub(super) fn list_timers(value: &Value) -> impl Iterator<Item = NamedTimer> {
    let entries = value[Section::Timers].iter();
    entries.map(|(name, entry)| (String::from_utf8_lossy(name).into_owned(), decode_entry(entry)))
}

pub(crate) fn find_next_timer(value: &Value) -> Option<NamedTimer> {
    list_timers(value).min_by_key(|(_, timer)| timer.due_time).filter(|_| !is_suspended(value))
}

pub(crate) fn get_next_due_time(value: &Value) -> Option<SwarmTime> {
    // `due_time` is the first field of the encoding, so the rest need not be decoded.
    value[Section::Timers]
        .iter()
        .map(|(_, entry)| decode_entry(entry))
        .min()
        .filter(|_| !is_suspended(value))
}

impl Transaction<'_> {
    pub(super) fn check_timer_capacity(
        &self,
        changes: &[(String, Option<TimerSetting>)],
    ) -> Result<(), CellError> {
        let timers = &self.value[Section::Timers];
        let (mut count, mut byte_count) = (timers.len(), timers.byte_count());
        for (index, (name, setting)) in changes.iter().enumerate() {
            if changes[index + 1..].iter().any(|(later_name, _)| later_name == name) {
                continue;
            }
            let stored = timers.get(name.as_bytes());
            count = count + usize::from(setting.is_some()) - usize::from(stored.is_some());
            byte_count += setting.as_ref().map_or(0, |setting| setting.payload.len());
            byte_count -= stored.map_or(0, |entry| entry.len());
        }
        if changes.iter().any(|(_, setting)| setting.is_some())
            && (count > MAX_TIMERS || byte_count > MAX_TIMER_BYTES)
        {
            return Err(ErrorCode::StateTooLarge.with_message(format!(
                "cell {} would have {count} timers of {byte_count} bytes, above the limit of \
                 {MAX_TIMERS} timers or {MAX_TIMER_BYTES} bytes; nothing was changed",
                self.name
            )));
        }
        Ok(())
    }

    pub(super) fn set_timer(&mut self, name: &str, setting: Option<TimerSetting>) {
        let timer = setting.and_then(|TimerSetting { method, payload, schedule, .. }| {
            let (delay_ms, period_ms) = match schedule {
                TimerSchedule::Delay { delay_ms } => (delay_ms, None),
                TimerSchedule::Period { delay_ms, period_ms } => (delay_ms, Some(period_ms)),
                TimerSchedule::At { .. } | TimerSchedule::Cron { .. } => return None,
            };
            Some(Timer { due_time: self.time.saturating_add(delay_ms), period_ms, method, payload })
        });
        self.store_timer(name, timer);
    }

    pub(super) fn schedule_callback(&mut self, name: &str, method: String, payload: bytes::Bytes) {
        self.store_timer(name, Some(Timer { due_time: 0, period_ms: None, method, payload }));
    }

    /// Gives the timers of `value`, which is exported, the time from which their delays continue.
    pub(super) fn detach_value(&self, value: &mut Value) {
        let time = cellswarm_types::codec::encode(&self.time);
        if !value[Section::Timers].is_empty() {
            value[Section::Metadata].set(&[super::MetadataKey::Time as u8], Some(time.into()));
        }
    }

    /// Gives each timer the delay that remained at `source_time` on the clock of its backup.
    pub(super) fn adapt_imported_timers(&mut self, source_time: SwarmTime) {
        for (name, timer) in list_timers(self.value).collect::<Vec<_>>() {
            let due_time = self.time.saturating_add(timer.due_time.saturating_sub(source_time));
            self.store_timer(&name, Some(Timer { due_time, ..timer }));
        }
    }

    pub fn start_timer(&self, timer: &Timer) -> Invocation {
        let invocation = self.create_invocation(&timer.method, &timer.payload, false, 0);
        Invocation { is_committed_work: true, ..invocation }
    }

    pub fn finish_timer(&mut self, (name, timer): NamedTimer, outcome: RunOutcome) {
        // Periods that passed while the cell had no host are skipped.
        let next_due_time = timer.period_ms.map(|period_ms| {
            let lateness_ms = self.time.saturating_sub(timer.due_time) % period_ms.max(1);
            (self.time - lateness_ms).saturating_add(period_ms)
        });
        // This precedes the handler's own changes, which may set or cancel the same timer.
        if !is_mutation_active("keep_fired_timer") {
            self.store_timer(
                &name,
                next_due_time.map(|due_time| Timer { due_time, ..timer.clone() }),
            );
        }
        match self.apply_outcome(outcome, RunKind::Timer, false) {
            Ok(_) => {}
            Err(error) if error.code == ErrorCode::OutboxFull => {
                self.store_timer(
                    &name,
                    Some(Timer { due_time: self.time + FULL_OUTBOX_RETRY_MS, ..timer }),
                );
            }
            Err(CellError { code, message, .. }) => self.report_failure(
                "timer_failed",
                &json!({"timer": name, "method": timer.method, "error": code, "message": message}),
            ),
        }
    }

    fn store_timer(&mut self, name: &str, timer: Option<Timer>) {
        match timer {
            Some(timer) => self.put_encoded(Section::Timers, name.as_bytes(), &timer),
            None => self.set(Section::Timers, name.as_bytes(), None),
        }
    }
}
