//! Migrates the current values of disk format 3.
//!
//! In that format, a stored value was not current while a one-shot timer of its run had failed or
//! might be overdue. Such a value can be the "on" of an interrupted dose, so it ends here for good.

use cellswarm_types::codec::decode;
use cellswarm_types::{ClockInstant, Event, Format3Event, Section};

use super::Transaction;
use super::timers::{Delay, Timer, TimerKind, list_timers};

impl Transaction<'_> {
    /// Ends each value of format 3 that is not current by its rule, and converts the others.
    pub(super) fn migrate_current_values(&mut self) {
        for (event, emitted_at) in self.list_format_3_values() {
            let has_late_timer = list_timers(self.value).any(|(_, timer)| {
                timer.version == event.token.version
                    && self.get_min_remaining_ms(&timer, emitted_at).unwrap_or(0) == 0
            });
            if has_late_timer {
                self.end_current_value(&event.name);
            } else {
                self.supersede_current_value(&event);
            }
        }
    }

    /// Must precede a run or a change of the timer `name`. A timer that is merely due ends no value.
    pub(super) fn migrate_values_of_timer(&mut self, name: &str) {
        for (event, emitted_at) in self.list_format_3_values() {
            if let Ok(timer) = self.get_timer(name)
                && timer.version == event.token.version
                && self.get_min_remaining_ms(&timer, emitted_at).is_none()
            {
                self.end_current_value(&event.name);
            }
        }
    }

    /// Returns each value with the instant of its run.
    fn list_format_3_values(&self) -> Vec<(Event, ClockInstant)> {
        self.value[Section::LatestEvents]
            .iter()
            .filter(|(_, entry)| Event::is_legacy_entry(entry))
            .filter_map(|(_, entry)| decode::<(Format3Event, ClockInstant)>(entry).ok())
            .map(|(event, emitted_at)| (event.into(), emitted_at))
            .collect()
    }

    /// Returns the lower bound of the time until `timer` is late, or `None` if it has failed or an
    /// outage of unknown length has followed `set_at`. Only a handler's one-shot timer can be late.
    fn get_min_remaining_ms(&self, timer: &Timer, set_at: ClockInstant) -> Option<u64> {
        let clock = &self.clock;
        match timer.kind {
            TimerKind::Period { .. } | TimerKind::Cron(_) | TimerKind::Callback(_) => {
                Some(u64::MAX)
            }
            _ if timer.failure.is_some() => None,
            TimerKind::Delay(Delay { start, duration_ms, .. }) => {
                Some(duration_ms.saturating_sub(clock.get_max_elapsed_ms(start)?))
            }
            // Verified calendar time measures every outage.
            TimerKind::At(unix_ms) => (clock.calendar.is_verified
                || !clock.has_unknown_outage_since(set_at))
            .then(|| unix_ms.saturating_sub(clock.calendar.unix_ms)),
        }
    }
}
