//! Bounds the stored events and log lines of a cell, and records what it drops.
//!
//! Each *share* of a buffer has the buffer's limits to itself. The one-shot commands of each name
//! have a share, and all other events have one together, so a frequent event evicts no command.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{DeletedEvent, Event, EventStream, FencingToken, Section, SwarmTime};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::decode_event;
use crate::cell::{EventStore, MetadataKey};

/// A buffer holds as much as this many full shares. Beyond that, its largest share loses events.
const MAX_FULL_SHARES: usize = 3;
const TOKEN_KEY_BYTES: usize = 10;
const MAX_DELETED_NAME_COUNT: usize = 64;

/// The events that deletions have dropped since the last eviction. This format is stored.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(in crate::cell) struct DeletedEvents {
    /// The time of the last dropped event that `events` does not cover.
    eviction_time: Option<SwarmTime>,
    /// In token order.
    events: Vec<DeletedEvent>,
}

/// A section that keeps the most recent events. A key is a token, followed by the ID of a share.
pub(in crate::cell) struct EventBuffer {
    pub stream: EventStream,
    pub section: Section,
    /// Holds the highest token of a dropped event.
    pub last_dropped_key: MetadataKey,
    /// Holds the swarm time of that event.
    pub drop_time_key: MetadataKey,
    max_count: usize,
    max_bytes: usize,
}

pub(in crate::cell) const EVENTS: EventBuffer = EventBuffer {
    stream: EventStream::Events,
    section: Section::Events,
    last_dropped_key: MetadataKey::LastDroppedEvent,
    drop_time_key: MetadataKey::DroppedEventTime,
    max_count: 256,
    max_bytes: 64 << 10,
};
pub(in crate::cell) const LOGS: EventBuffer = EventBuffer {
    stream: EventStream::Logs,
    section: Section::Logs,
    last_dropped_key: MetadataKey::LastDroppedLog,
    drop_time_key: MetadataKey::DroppedLogTime,
    max_count: 64,
    max_bytes: 16 << 10,
};

pub(in crate::cell) fn build_fencing_token_key(token: FencingToken) -> Vec<u8> {
    [&token.version.to_be_bytes()[..], &token.index.to_be_bytes()].concat()
}

impl EventStore<'_, '_> {
    pub(super) fn store_event(&mut self, buffer: &EventBuffer, event: &Event) {
        if !event.is_retained {
            self.start_delivery_logs(event.token);
        }
        let mut key = build_fencing_token_key(event.token);
        if !event.is_retained && !is_mutation_active("store_events_in_one_share") {
            key.extend((xxh3_64(event.name.as_bytes()) as u32).to_be_bytes());
        }
        self.cell.set(buffer.section, &key, Some(event.encode_entry()));
        for excess_key in self.list_excess_keys(buffer, &key[TOKEN_KEY_BYTES..]) {
            self.drop_event(buffer, &excess_key);
        }
        while let Some(excess_key) = self.find_key_above_total_limit(buffer) {
            self.drop_event(buffer, &excess_key);
        }
    }

    pub(super) fn drop_events_before(&mut self, buffer: &EventBuffer, token: FencingToken) {
        let (table, end_key) =
            (self.cell.value[buffer.section].clone(), build_fencing_token_key(token));
        for (key, _) in table.iter().take_while(|(key, _)| **key < *end_key) {
            self.drop_event(buffer, key);
        }
    }

    /// Drops all events, and keeps the last token of each name, so that a reader can tell whether it
    /// has missed one.
    pub(super) fn drop_deleted_events(&mut self) {
        let table = self.cell.value[EVENTS.section].clone();
        if table.is_empty() {
            return;
        }
        let mut deleted: DeletedEvents = self.cell.get_metadata(MetadataKey::DeletedEvents);
        let last_token = deleted.events.last().map(|event| event.token).unwrap_or_default();
        if last_token != self.cell.get_metadata(EVENTS.last_dropped_key) {
            let eviction_time = Some(self.cell.get_metadata(EVENTS.drop_time_key));
            deleted = DeletedEvents { eviction_time, events: Vec::new() };
        }
        for (_, entry) in table.iter() {
            let Event { name, token, swarm_time, .. } = decode_event(entry);
            deleted.events.retain(|event| event.name != name);
            deleted.events.push(DeletedEvent { name, token, swarm_time });
            if deleted.events.len() > MAX_DELETED_NAME_COUNT {
                let time = deleted.events.remove(0).swarm_time;
                deleted.eviction_time = deleted.eviction_time.max(Some(time));
            }
        }
        self.cell.set_metadata(MetadataKey::DeletedEvents, deleted);
        self.drop_events_before(&EVENTS, FencingToken::at_end_of(self.cell.base_version));
    }

    /// Returns nothing unless only deletions have dropped the events from `time` on, up to `gap`.
    pub(super) fn list_deleted_events(
        &self,
        time: SwarmTime,
        gap: FencingToken,
    ) -> Vec<DeletedEvent> {
        let DeletedEvents { eviction_time, mut events } =
            self.cell.get_metadata(MetadataKey::DeletedEvents);
        let is_complete =
            eviction_time < Some(time) && events.last().is_some_and(|last| last.token == gap);
        events.retain(|event| is_complete && event.swarm_time >= time);
        events
    }

    /// Lists the keys of the oldest events of `share` that exceed its limits.
    fn list_excess_keys(&self, buffer: &EventBuffer, share: &[u8]) -> Vec<Vec<u8>> {
        let table = &self.cell.value[buffer.section];
        if table.len() <= buffer.max_count && table.byte_count() <= buffer.max_bytes {
            return Vec::new();
        }
        let (mut count, mut byte_count) = (0, 0);
        let entries = table.iter().rev().filter(|(key, _)| key[TOKEN_KEY_BYTES..] == *share);
        let excess_entries = entries.skip_while(|(key, entry)| {
            (count, byte_count) = (count + 1, byte_count + key.len() + entry.len());
            count <= buffer.max_count && byte_count <= buffer.max_bytes
        });
        excess_entries.map(|(key, _)| key.to_vec()).collect()
    }

    /// Returns the oldest key of the largest share, if all shares together are too large.
    fn find_key_above_total_limit(&self, buffer: &EventBuffer) -> Option<Vec<u8>> {
        let table = &self.cell.value[buffer.section];
        let has_excess_bytes = table.byte_count() > MAX_FULL_SHARES * buffer.max_bytes;
        if !has_excess_bytes && table.len() <= MAX_FULL_SHARES * buffer.max_count {
            return None;
        }
        let mut shares = BTreeMap::new();
        for (key, entry) in table.iter() {
            let (size, _) = shares.entry(&key[TOKEN_KEY_BYTES..]).or_insert((0, Reverse(key)));
            *size += if has_excess_bytes { entry.len() } else { 1 };
        }
        shares.into_values().max().map(|(_, Reverse(oldest_key))| oldest_key.to_vec())
    }

    fn drop_event(&mut self, buffer: &EventBuffer, key: &[u8]) {
        let Some(event) = self.cell.value[buffer.section].get(key).map(decode_event) else {
            return;
        };
        self.cell.set(buffer.section, key, None);
        if buffer.stream == EventStream::Events {
            self.record_dropped_event(&event);
        }
        if event.token > self.cell.get_metadata(buffer.last_dropped_key) {
            self.cell.set_metadata(buffer.last_dropped_key, event.token);
            self.cell.set_metadata::<SwarmTime>(buffer.drop_time_key, event.swarm_time);
        }
    }
}
