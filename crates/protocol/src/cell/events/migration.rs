//! Migrates the current values of disk format 3.
//!
//! In that format, a stored value was not current while a one-shot timer of its run had failed. Such
//! a value can be the "on" of a dose that could not stop, so it stays withheld until that timer succeeds.

use cellswarm_types::codec::decode;
use cellswarm_types::{ClockInstant, EmittedEvent, Event, Format3Event, Section, Version};

use crate::cell::EventStore;
use crate::cell::timers::{Timer, TimerKind, list_timers};

/// Returns `None` for an entry of another format.
fn decode_format_3_value(entry: &[u8]) -> Option<Event> {
    let entry = Some(entry).filter(|entry| Event::is_legacy_entry(entry))?;
    decode::<(Format3Event, ClockInstant)>(entry).ok().map(|(event, _)| event.into())
}

/// Returns the version whose values of format 3 `timer` withholds, if any.
pub(in crate::cell) fn get_withheld_version(timer: &Timer) -> Option<Version> {
    let is_one_shot = matches!(timer.kind, TimerKind::Delay(_) | TimerKind::At(_));
    (is_one_shot && timer.failure.is_some()).then_some(timer.version)
}

impl EventStore<'_, '_> {
    /// Converts each value of format 3 that is current. No later failure withholds it.
    pub(super) fn migrate_current_values(&mut self) {
        for event in self.list_format_3_values() {
            if !self.is_version_withheld(event.token.version) {
                self.supersede_current_value(&event);
            }
        }
    }

    /// `entry` is from [`Section::LatestEvents`].
    pub(super) fn is_withheld_entry(&self, entry: &[u8]) -> bool {
        decode_format_3_value(entry)
            .is_some_and(|event| self.is_version_withheld(event.token.version))
    }

    /// Must precede the cancellation or replacement of the timer `name`, which then never succeeds.
    pub(in crate::cell) fn migrate_values_of_timer(&mut self, name: &str) {
        for event in self.list_format_3_values() {
            if let Ok(timer) = self.cell.timers().get_timer(name)
                && get_withheld_version(&timer) == Some(event.token.version)
            {
                self.end_current_value(&event.name);
            }
        }
    }

    /// Follows the success of a timer that has withheld the values of `version`. They get new tokens,
    /// because connected subscribers have passed the old ones.
    pub(in crate::cell) fn release_withheld_values(&mut self, version: Version) {
        for event in self.list_format_3_values() {
            if event.token.version != version || self.is_version_withheld(version) {
                continue;
            }
            if !self.has_event_expired(&event) {
                let lifetime = event.get_remaining_lifetime(&self.cell.clock);
                let expires_in_ms = lifetime.map(|lifetime| lifetime.as_millis() as u64);
                let event = EmittedEvent::new(event.name, event.payload);
                self.publish_event(EmittedEvent { expires_in_ms, ..event });
            }
        }
    }

    fn is_version_withheld(&self, version: Version) -> bool {
        list_timers(self.cell.value).any(|(_, timer)| get_withheld_version(&timer) == Some(version))
    }

    /// In token order.
    fn list_format_3_values(&self) -> Vec<Event> {
        let entries = self.cell.value[Section::LatestEvents].iter();
        let mut events: Vec<_> =
            entries.filter_map(|(_, entry)| decode_format_3_value(entry)).collect();
        events.sort_by_key(|event| event.token);
        events
    }
}
