//! The current value of each event name: the state that a device receives when it subscribes.
//!
//! # Invariant
//!
//! A retained event stays current until a newer event of its name, its expiry, or the deletion of
//! its cell. An expiry is committed before a reader sees it. Otherwise an outage that later proves
//! short, or a host with other clock bounds, would make "on" current again after its fallback.

use std::collections::BTreeMap;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellError, EmittedEvent, EndedValue, ErrorCode, Event, FencingToken, Section,
};

use super::buffer::EVENTS;
use super::decode_event;
use crate::cell::{EventStore, MetadataKey, decode_entry};

const MAX_RETAINED_NAMES: usize = 256;
/// A run that adds a name must stay within this total of payloads. Other runs may reach twice as
/// much, so that a full cell can still replace a command with a longer one.
const MAX_RETAINED_BYTES: usize = 256 << 10;
const MAX_ENDED_VALUES: usize = 2 * MAX_RETAINED_NAMES;
const ENDED_VALUE_PREFIX: [u8; 1] = [MetadataKey::EndedValue as u8];

fn build_ended_value_key(name: &str) -> Vec<u8> {
    [&ENDED_VALUE_PREFIX, name.as_bytes()].concat()
}

impl EventStore<'_, '_> {
    /// Fails if the current values would exceed their limits after `events`, even without the
    /// expired ones.
    pub(in crate::cell) fn reserve_event_capacity(
        &mut self,
        events: &[EmittedEvent],
    ) -> Result<(), CellError> {
        self.check_event_capacity(events).or_else(|_| {
            self.expire_current_values();
            self.check_event_capacity(events)
        })
    }

    pub(super) fn supersede_current_value(&mut self, event: &Event) {
        if event.is_retained || is_mutation_active("retain_one_shot_event") {
            let name = event.name.as_bytes();
            if self.cell.value[Section::LatestEvents].get(name).is_none() {
                self.cell.set(Section::Metadata, &build_ended_value_key(&event.name), None);
            }
            self.cell.set(Section::LatestEvents, name, Some(event.encode_entry()));
        } else if !is_mutation_active("keep_superseded_event") {
            self.end_current_value(&event.name);
        }
    }

    /// Must precede each read of the events or current values. Fails if that would end a value while
    /// this node is still measuring the outage before its start.
    pub(in crate::cell) fn update_current_values(&mut self) -> Result<(), CellError> {
        let is_clock_starting = !self.cell.is_clock_ready();
        let may_end = |entry| self.has_event_expired(&decode_event(entry));
        if is_clock_starting
            && self.cell.value[Section::LatestEvents].iter().any(|(_, entry)| may_end(entry))
        {
            return Err(ErrorCode::Unavailable.with_message(format!(
                "the host of cell {} is synchronizing its clock after a restart; retry",
                self.cell.name
            )));
        }
        self.migrate_current_values();
        self.expire_current_values();
        self.renumber_current_values();
        Ok(())
    }

    /// Replaces each expired value with its fallback, if it has one.
    fn expire_current_values(&mut self) {
        for event in self.list_current_values() {
            if !self.has_event_expired(&event) {
                continue;
            }
            let fallback = event.create_fallback().filter(|_| !is_mutation_active("skip_fallback"));
            self.replace_expired_event(&event, fallback.as_ref());
            match fallback {
                Some(fallback) => self.supersede_current_value(&fallback),
                None => self.end_current_value(&event.name),
            }
        }
    }

    /// Leaves `name` without a current value, and records the token of the one that it had.
    pub(super) fn end_current_value(&mut self, name: &str) {
        let Some(entry) = self.cell.value[Section::LatestEvents].get(name.as_bytes()) else {
            return;
        };
        let token = decode_event(entry).token;
        self.cell.set(Section::LatestEvents, name.as_bytes(), None);
        self.cell.put_encoded(Section::Metadata, &build_ended_value_key(name), &token);
        if self.scan_ended_values().count() > MAX_ENDED_VALUES
            && let Some(oldest) = self.list_ended_values().min_by_key(|value| value.token)
        {
            self.cell.set(Section::Metadata, &build_ended_value_key(&oldest.name), None);
            // No reader could tell any more whether it has cancelled them.
            self.drop_events_before(&EVENTS, oldest.token);
            let watermark =
                oldest.token.max(self.cell.get_metadata(MetadataKey::CancellationWatermark));
            self.cell.set_metadata(MetadataKey::CancellationWatermark, watermark);
        }
    }

    /// In token order.
    pub(in crate::cell) fn list_current_values(&self) -> Vec<Event> {
        let entries = self.cell.value[Section::LatestEvents].iter();
        let entries = entries.filter(|(_, entry)| !self.is_withheld_entry(entry));
        let mut events: Vec<_> = entries.map(|(_, entry)| decode_event(entry)).collect();
        events.sort_by_key(|event| event.token);
        events
    }

    pub(super) fn list_ended_values(&self) -> impl Iterator<Item = EndedValue> {
        self.scan_ended_values().map(|(key, entry)| EndedValue {
            name: String::from_utf8_lossy(&key[ENDED_VALUE_PREFIX.len()..]).into_owned(),
            token: decode_entry::<FencingToken>(entry),
        })
    }

    fn scan_ended_values(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.cell.value[Section::Metadata].scan_prefix(&ENDED_VALUE_PREFIX)
    }

    /// A restore or a recovery counts as an outage of unknown length.
    pub(super) fn has_event_expired(&self, event: &Event) -> bool {
        let is_restored = event.token <= self.get_generation_fencing_token()
            && !is_mutation_active("expiry_survives_restore");
        event
            .get_remaining_lifetime(&self.cell.clock)
            .is_some_and(|lifetime| lifetime.is_zero() || is_restored)
    }

    fn check_event_capacity(&self, events: &[EmittedEvent]) -> Result<(), CellError> {
        let retained = &self.cell.value[Section::LatestEvents];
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
                byte_count += event.fallback.as_ref().map_or(0, |fallback| fallback.len());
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
            self.cell.name
        )))
    }
}
