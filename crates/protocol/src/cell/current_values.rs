//! The current value of each event name: the command that a device receives when it subscribes.
//!
//! # Invariant
//!
//! A retained event is removed only by a newer event of its name, by its expiry, or with its cell.
//! It is not replayed while a one-shot timer of its run may be overdue. Otherwise a relay would be
//! switched on again after an outage that outlasted its `stop` timer.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellswarm_types::codec::decode;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellError, ClockInstant, EmittedEvent, ErrorCode, Event, Expiry, Section};

use super::Transaction;
use super::events::decode_event;
use super::timers::{Delay, Timer, TimerKind, decode_timer, list_timers};

const MAX_RETAINED_NAMES: usize = 256;
/// A run that adds a name must stay within this total of payloads. Other runs may reach twice as
/// much, so that a full cell can still replace a command with a longer one.
const MAX_RETAINED_BYTES: usize = 256 << 10;

impl Transaction<'_> {
    /// Fails if the retained events would exceed their limits after `events`, even without the
    /// expired ones, which it then removes.
    pub(super) fn reserve_event_capacity(
        &mut self,
        events: &[EmittedEvent],
    ) -> Result<(), CellError> {
        self.check_event_capacity(events).or_else(|_| {
            for event in self.list_retained_events() {
                if self.has_event_expired(&event) {
                    self.set(Section::LatestEvents, event.name.as_bytes(), None);
                }
            }
            self.check_event_capacity(events)
        })
    }

    pub(super) fn supersede_current_value(&mut self, event: &Event) {
        let key = event.name.as_bytes();
        if event.is_retained || is_mutation_active("retain_one_shot_event") {
            self.put_encoded(Section::LatestEvents, key, &(0u8, event, self.clock.get_instant()));
        } else if !is_mutation_active("keep_superseded_event") {
            self.set(Section::LatestEvents, key, None);
        }
    }

    /// An event with a pending timer expires when that is due, in case it waits in a queue.
    pub(super) fn list_current_values(&self) -> Vec<Event> {
        let mut events = self.list_retained_events();
        for (_, timer) in list_timers(self.value) {
            for event in events.iter_mut().filter(|event| event.token.version == timer.version) {
                let own_lifetime = event.get_remaining_lifetime(&self.clock);
                if let Some(lifetime_ms) = self.get_min_remaining_ms(&timer, event)
                    && own_lifetime.is_none_or(|own| u128::from(lifetime_ms) < own.as_millis())
                    && !is_mutation_active("replay_despite_late_timer")
                {
                    event.expiry =
                        Some(Box::new(Expiry { start: self.clock.get_instant(), lifetime_ms }));
                }
            }
        }
        events.retain(|event| !self.has_event_expired(event));
        events.sort_by_key(|event| event.token);
        events
    }

    /// Lists the retained events that `current_values` lacks and that have not certainly expired.
    pub(super) fn list_withheld_values(&self, current_values: &[Event]) -> Vec<Event> {
        let is_withheld = |event: &Event| {
            current_values.binary_search_by_key(&event.token, |value| value.token).is_err()
                && event.expiry.as_ref().is_none_or(|expiry| {
                    event.token > self.get_generation_token()
                        && self.clock.get_remaining_ms(expiry.start, expiry.lifetime_ms) > 0
                })
        };
        self.list_retained_events()
            .into_iter()
            .filter(is_withheld)
            .map(|event| Event { payload: Bytes::new(), ..event })
            .collect()
    }

    /// True if the timer `name` keeps an event of its run from being a current value.
    pub(super) fn is_withholding_timer(&self, name: &[u8]) -> bool {
        let Some(Ok((timer, _))) = self.value[Section::Timers].get(name).map(decode_timer) else {
            return false;
        };
        self.value[Section::LatestEvents].iter().any(|(_, entry)| {
            decode_event(entry).token.version == timer.version
                && self.get_min_remaining_ms(&timer, &decode_event(entry)) == Some(0)
        })
    }

    /// A restore or a recovery counts as an outage of unknown length.
    pub(super) fn has_event_expired(&self, event: &Event) -> bool {
        let is_restored = event.token <= self.get_generation_token()
            && !is_mutation_active("expiry_survives_restore");
        event
            .get_remaining_lifetime(&self.clock)
            .is_some_and(|lifetime| lifetime.is_zero() || is_restored)
    }

    /// Returns the lower bound of the time until `timer` is due, or `None` unless it is a one-shot
    /// timer that a handler set. `event` is a retained event of the same run.
    fn get_min_remaining_ms(&self, timer: &Timer, event: &Event) -> Option<u64> {
        Some(match timer.kind {
            TimerKind::Period { .. } | TimerKind::Cron(_) | TimerKind::Callback(_) => return None,
            _ if timer.failure.is_some() => 0,
            TimerKind::Delay(Delay { start, duration_ms, .. }) => {
                duration_ms.saturating_sub(self.clock.get_max_elapsed_ms(start).unwrap_or(u64::MAX))
            }
            // Verified calendar time measures every outage.
            TimerKind::At(_)
                if !self.clock.calendar.is_verified && self.has_unknown_outage_since(event) =>
            {
                0
            }
            TimerKind::At(unix_ms) => unix_ms.saturating_sub(self.clock.calendar.unix_ms),
        })
    }

    fn has_unknown_outage_since(&self, event: &Event) -> bool {
        let entry = self.value[Section::LatestEvents].get(event.name.as_bytes());
        let stored = entry.and_then(|entry| decode::<(u8, Event, ClockInstant)>(entry).ok());
        stored.is_none_or(|(_, _, instant)| self.clock.has_unknown_outage_since(instant))
    }

    fn list_retained_events(&self) -> Vec<Event> {
        self.value[Section::LatestEvents].iter().map(|(_, entry)| decode_event(entry)).collect()
    }

    fn check_event_capacity(&self, events: &[EmittedEvent]) -> Result<(), CellError> {
        let retained = &self.value[Section::LatestEvents];
        let (mut name_count, mut byte_count) = (retained.len(), retained.byte_count());
        let last_events: BTreeMap<_, _> = events.iter().map(|event| (&event.name, event)).collect();
        for (name, event) in last_events {
            if let Some(entry) = retained.get(name.as_bytes()) {
                name_count -= 1;
                byte_count -= name.len() + entry.len();
            }
            if event.is_retained {
                name_count += 1;
                byte_count += name.len() + event.payload.len();
            }
        }
        let is_within_limits = if name_count > retained.len() {
            name_count <= MAX_RETAINED_NAMES && byte_count <= MAX_RETAINED_BYTES
        } else {
            byte_count <= retained.byte_count().max(2 * MAX_RETAINED_BYTES)
        };
        if is_within_limits || is_mutation_active("retain_without_limit") {
            return Ok(());
        }
        Err(ErrorCode::StateTooLarge.with_message(format!(
            "cell {} would retain events of {name_count} names and {byte_count} bytes, above the \
             limit of {MAX_RETAINED_NAMES} names or {MAX_RETAINED_BYTES} bytes; nothing was changed; \
             an event with `retain: false` takes no name, and frees its own",
            self.name
        )))
    }
}
