//! The clock, the timers, the current values and the series of one cell in a unit test.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cellswarm_calendar::find_next_cron_time;
use cellswarm_types::history::{self, Bucket, HistoryRange, SeriesChange};
use cellswarm_types::{
    CalendarTime, Cause, CauseId, CellError, ClockReading, EmittedEvent, MessageContext,
    MessageKind, RunKind, Table, TimerSchedule, TimerSetting, Timestamp, UnixTime,
};

#[derive(Clone, Default)]
pub struct ManualClock {
    calendar: CalendarTime,
    /// The due time in Unix milliseconds and the setting of each timer.
    timers: BTreeMap<String, (u64, TimerSetting)>,
    /// The sum of all advances. Unlike calendar time, it cannot be set.
    elapsed_ms: u64,
    /// The last event of each name, and `elapsed_ms` at its run.
    last_events: BTreeMap<String, (u64, EmittedEvent)>,
    history: Table,
    timer_causes: BTreeMap<String, Option<Arc<Cause>>>,
}

impl ManualClock {
    pub fn calendar(&self) -> &CalendarTime {
        &self.calendar
    }

    pub fn get_elapsed_ms(&self) -> u64 {
        self.elapsed_ms
    }

    /// Returns a reading that measures the advances of this clock.
    pub fn read_elapsed_time(&self) -> ClockReading {
        ClockReading::from_timestamp(Timestamp(self.elapsed_ms.saturating_mul(1000)))
    }

    /// Changes calendar time without changing the remaining delays.
    pub fn set_calendar(&mut self, calendar: CalendarTime) {
        let previous_ms = std::mem::replace(&mut self.calendar, calendar).unix_ms;
        let CalendarTime { unix_ms, zone, .. } = &self.calendar;
        for (due_ms, setting) in self.timers.values_mut() {
            *due_ms = match &setting.schedule {
                TimerSchedule::At { .. } => *due_ms,
                TimerSchedule::Cron { expression } => {
                    find_next_cron_time(expression, zone, previous_ms).unwrap_or(u64::MAX)
                }
                _ => unix_ms + due_ms.saturating_sub(previous_ms),
            };
        }
    }

    /// Returns the context of a call that arrives now. `identity` must differ between calls.
    pub fn describe_call(&self, caller: &str, identity: (&str, u64)) -> MessageContext {
        let (id, received_at) = (CauseId::from_identity(&identity), self.calendar.unix_ms);
        let cause = Arc::new(Cause { id, caller: Some(caller.to_owned()), received_at });
        MessageContext::from_call(Some(&cause), received_at)
    }

    /// `None` cancels the timer.
    pub fn set_timer(
        &mut self,
        name: String,
        setting: Option<TimerSetting>,
        cause: Option<Arc<Cause>>,
    ) {
        self.timer_causes.insert(name.clone(), cause);
        self.timers.remove(&name);
        let Some(setting) = setting else { return };
        let CalendarTime { unix_ms, zone, .. } = &self.calendar;
        let due_ms = match &setting.schedule {
            TimerSchedule::Delay { delay_ms } | TimerSchedule::Period { delay_ms, .. } => {
                unix_ms + delay_ms
            }
            TimerSchedule::At { unix_ms } => *unix_ms,
            TimerSchedule::Cron { expression } => {
                find_next_cron_time(expression, zone, *unix_ms).unwrap_or(u64::MAX)
            }
        };
        self.timers.insert(name, (due_ms, setting));
    }

    pub fn get_timer_delay_ms(&self, name: &str) -> Option<u64> {
        self.timers.get(name).map(|(due_ms, _)| due_ms.saturating_sub(self.calendar.unix_ms))
    }

    pub fn record_event(&mut self, event: EmittedEvent) {
        self.last_events.insert(event.name.clone(), (self.elapsed_ms, event));
    }

    /// Returns the payload that a device would receive if it subscribed to the event `name` now.
    pub fn get_current_value(&self, name: &str) -> Option<&Bytes> {
        let (emitted_ms, event) = self.last_events.get(name)?;
        match event.expires_in_ms {
            Some(lifetime_ms) if self.elapsed_ms - emitted_ms >= lifetime_ms => {
                event.fallback.as_ref()
            }
            _ => event.is_retained.then_some(&event.payload),
        }
    }

    pub fn check_series_changes(&self, changes: &[SeriesChange]) -> Result<(), CellError> {
        history::check_series_changes(&self.history, changes)
    }

    pub fn apply_series_changes(&mut self, changes: &[SeriesChange]) {
        history::apply_series_changes(&mut self.history, changes, &self.calendar);
    }

    /// Returns the intervals of the last `duration_ms`, by default of all time.
    pub fn read_history(&self, series: &str, duration_ms: Option<u64>) -> Vec<(UnixTime, Bucket)> {
        let now = self.calendar.unix_ms;
        let since = now.saturating_sub(duration_ms.unwrap_or(now));
        let range = HistoryRange { series: series.into(), since, until: None, min_interval_ms: 0 };
        history::read_samples(&self.history, &range, now).buckets
    }

    /// Removes all timers and series, and replaces each current value with its fallback.
    pub fn apply_deletion(&mut self) {
        self.history = Table::default();
        self.timers.clear();
        for (name, (_, event)) in std::mem::take(&mut self.last_events) {
            self.record_event(EmittedEvent { name, expires_in_ms: Some(0), ..event });
        }
    }

    /// Advances to the first timer that is due by `end_ms`, removes or reschedules it, and returns
    /// its setting. If there is none, advances to `end_ms`.
    pub fn advance_to_next_timer(
        &mut self,
        end_ms: u64,
    ) -> Option<(TimerSetting, RunKind, MessageContext)> {
        let due_timers = self.timers.iter().filter(|(_, (due_ms, _))| *due_ms <= end_ms);
        let Some((name, (due_ms, setting))) = due_timers.min_by_key(|(_, (due_ms, _))| *due_ms)
        else {
            self.advance_to_time(end_ms);
            return None;
        };
        let (name, setting) = (name.clone(), setting.clone());
        self.advance_to_time(*due_ms);
        let next_schedule = match setting.schedule {
            TimerSchedule::Delay { .. } | TimerSchedule::At { .. } => None,
            TimerSchedule::Period { period_ms, .. } => {
                Some(TimerSchedule::Period { delay_ms: period_ms, period_ms })
            }
            TimerSchedule::Cron { .. } => Some(setting.schedule.clone()),
        };
        let kind =
            if next_schedule.is_some() { RunKind::RepeatingTimer } else { RunKind::OneShotTimer };
        let cause = self.timer_causes.remove(&name).flatten();
        let next_setting =
            next_schedule.map(|schedule| TimerSetting { schedule, ..setting.clone() });
        self.set_timer(name, next_setting, cause.clone());
        Some((setting, kind, MessageContext { kind: MessageKind::Timer, source: None, cause }))
    }

    fn advance_to_time(&mut self, unix_ms: u64) {
        let step_ms = unix_ms.saturating_sub(self.calendar.unix_ms);
        self.calendar.unix_ms += step_ms;
        self.elapsed_ms = self.elapsed_ms.saturating_add(step_ms);
    }
}
