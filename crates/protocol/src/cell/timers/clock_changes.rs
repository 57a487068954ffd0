//! Carries timers over a change of timeline, time zone or swarm.

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{ClockInstant, Section, SwarmTime, Value};

use super::encoding::{decode_stored_timer, encode_timer, list_timers};
use super::{Timer, TimerKind};
use crate::cell::{MetadataKey, TimerTable};

/// A timer of disk format 1 or 2 starts at swarm time 0, so `swarm_time` of its delay has elapsed.
fn convert_format_2_start(start: ClockInstant, swarm_time: SwarmTime) -> ClockInstant {
    let is_format_2 = start == ClockInstant::from_swarm_time(0);
    if is_format_2 { ClockInstant::from_elapsed_ms(swarm_time) } else { start }
}

impl TimerTable<'_, '_> {
    /// Moves delays off obsolete timelines, and applies a new zone or a step back to cron timers.
    /// Returns true if a timer has a failed firing.
    pub(super) fn adapt_timers_to_clock(&mut self) -> bool {
        let (clock, swarm_time) = (self.cell.clock.clone(), self.cell.time);
        let era = clock.get_calendar_era();
        let is_new_era = era > self.cell.get_metadata(MetadataKey::CronEra);
        let is_calendar_current = self.cell.host_unix_ms.is_some();
        if is_new_era && is_calendar_current {
            self.cell.set_metadata(MetadataKey::CronEra, era);
        }
        let (mut has_failure, mut is_adapted) = (false, true);
        self.update_timers(|_, timer| {
            timer.map_instants(|start| convert_format_2_start(start, swarm_time));
            timer.map_instants(|start| clock.rebase_instant(start).unwrap_or(start));
            has_failure |= timer.failure.is_some();
            is_adapted &=
                !matches!(timer.kind, TimerKind::Cron(_)) && timer.is_on_current_timeline(&clock);
        });
        // Each further pass decodes every timer.
        if is_adapted {
            return has_failure;
        }
        self.anchor_delays();
        let mut has_cron_timer = false;
        self.update_timers(|_, timer| {
            timer.resume_delays(&clock);
            has_cron_timer |= matches!(timer.kind, TimerKind::Cron(_));
            if let TimerKind::Cron(schedule) = &mut timer.kind
                && is_calendar_current
                && (is_new_era || schedule.basis.is_obsolete(&clock.calendar))
            {
                schedule.reschedule(&clock.calendar, is_new_era);
            }
        });
        if has_cron_timer {
            self.cell.store_calendar_epoch();
        }
        has_failure
    }

    /// Keeps the delays and periods on one timeline, and in their order. An outage of unknown length sets
    /// that timeline back, and all of them must then lose the same progress as the latest.
    pub fn anchor_delays(&mut self) {
        let (clock, now) = (self.cell.clock.clone(), self.cell.clock.get_instant());
        let starts = list_timers(self.cell.value).filter_map(|(_, timer)| match timer.kind {
            TimerKind::Delay(delay) | TimerKind::Period { delay, .. } => {
                Some(delay.get_latest_start())
            }
            _ => None,
        });
        let mut starts: Vec<_> =
            starts.filter(|start| start.compare_on_timeline(now).is_none()).collect();
        if starts.is_empty() || is_mutation_active("skip_delay_resumption") {
            return;
        }
        starts.retain(|&start| clock.is_ahead_of_timeline(start));
        if clock.timelines.is_complete || !starts.is_empty() {
            self.update_timers(|_, timer| {
                if let TimerKind::Delay(delay) | TimerKind::Period { delay, .. } = &mut timer.kind {
                    delay.anchor_to_timeline(&clock, &starts);
                }
            });
        }
    }

    /// Follows a firing of `fired`. If it began a period after an outage of unknown length, a later
    /// measurement must not shorten that period. The periods of a cell keep their relative phases, so
    /// all of them stop counting the outage together, and only if no longer one still has to count it.
    pub(super) fn exclude_outage_from_periods(&mut self, fired: &mut Timer) {
        let clock = self.cell.clock.clone();
        let get_affected_period_ms = |kind: &TimerKind| match *kind {
            TimerKind::Period { delay, period_ms } => {
                clock.has_unknown_outage_since(delay.start).then_some(period_ms)
            }
            _ => None,
        };
        let fired_period_ms = get_affected_period_ms(&fired.kind);
        if fired_period_ms.is_none()
            || !clock.timelines.is_complete
            || list_timers(self.cell.value)
                .any(|(_, timer)| get_affected_period_ms(&timer.kind) > fired_period_ms)
        {
            return;
        }
        let move_period = |timer: &mut Timer| {
            if get_affected_period_ms(&timer.kind).is_some()
                && let TimerKind::Period { delay, .. } = &mut timer.kind
            {
                delay.move_to_current_timeline(&clock);
            }
        };
        move_period(fired);
        self.update_timers(|_, timer| move_period(timer));
    }

    /// Stops the delays in `value`, a copy for a backup, at what has elapsed of them.
    pub fn detach_value(&self, value: &mut Value) {
        for (name, entry) in value[Section::Timers].clone().iter() {
            let (mut timer, call) = decode_stored_timer(entry);
            timer.map_instants(|start| {
                self.cell.clock.detach_instant(convert_format_2_start(start, self.cell.time))
            });
            value[Section::Timers].set(name, Some(encode_timer(&timer, call)));
        }
    }

    /// Continues each delay that [`Self::adapt_imported_timers`] has stopped.
    pub fn resume_timers(&mut self) {
        let clock = self.cell.clock.clone();
        self.update_timers(|_, timer| {
            timer.map_instants(|start| clock.rebase_instant(start).unwrap_or(start));
        });
    }

    /// Stops each delay. `source_time` is a swarm time that the backup's swarm had reached.
    pub fn adapt_imported_timers(&mut self, source_time: SwarmTime) {
        let clock = self.cell.clock.clone();
        self.cell.set_metadata(MetadataKey::CronEra, clock.get_calendar_era());
        self.update_timers(|_, timer| {
            timer.map_instants(|start| convert_format_2_start(start, source_time));
            timer.map_instants(|start| clock.detach_instant(start));
            if let Some(failure) = &mut timer.failure {
                failure.deployment = 0;
            }
        });
    }
}
