//! The stored events and log lines of a cell. Both are bounded, and a reader learns of any gap.

use std::ops::Bound;

use bytes::Bytes;
use cellswarm_types::{Event, EventPage, EventStream, FencingToken, Section, get_generation};

use super::{MetadataKey, Transaction, decode_entry};

/// A section that keeps the most recent events, keyed by token.
struct EventBuffer {
    section: Section,
    last_dropped_key: MetadataKey,
    max_count: usize,
    max_bytes: usize,
}

const EVENTS: EventBuffer = EventBuffer {
    section: Section::Events,
    last_dropped_key: MetadataKey::LastDroppedEvent,
    max_count: 256,
    max_bytes: 64 << 10,
};
const LOGS: EventBuffer = EventBuffer {
    section: Section::Logs,
    last_dropped_key: MetadataKey::LastDroppedLog,
    max_count: 64,
    max_bytes: 16 << 10,
};
const MAX_EVENT_NAMES: usize = 256;
const MAX_LATEST_EVENT_BYTES: usize = 256 << 10;

pub(super) fn get_key(token: FencingToken) -> Vec<u8> {
    [&token.version.to_be_bytes()[..], &token.index.to_be_bytes()].concat()
}

impl Transaction<'_> {
    pub(super) fn publish_event(&mut self, name: String, payload: Bytes) {
        let event = self.append_event(&EVENTS, name, payload);
        self.put_encoded(Section::LatestEvents, event.name.as_bytes(), &event);
        loop {
            let latest = &self.value[Section::LatestEvents];
            if latest.len() <= MAX_EVENT_NAMES && latest.byte_count() <= MAX_LATEST_EVENT_BYTES {
                return;
            }
            let oldest = self.list_latest_events().swap_remove(0);
            self.set(Section::LatestEvents, oldest.name.as_bytes(), None);
        }
    }

    pub(super) fn append_log_line(&mut self, line: String) {
        self.append_event(&LOGS, "log".to_owned(), line.into());
    }

    /// Makes the failure of a timer or send, which has no caller, visible as an event and a log line.
    pub(super) fn report_failure(&mut self, event_name: &str, details: &serde_json::Value) {
        self.append_log_line(format!("{event_name}: {details}"));
        self.publish_event(event_name.to_owned(), details.to_string().into());
    }

    pub(super) fn clear_events(&mut self) {
        for buffer in [EVENTS, LOGS] {
            self.drop_excess_events(&EventBuffer { max_count: 0, ..buffer });
        }
        self.clear_section(Section::LatestEvents);
    }

    pub(super) fn read_events(
        &self,
        stream: EventStream,
        after: Option<FencingToken>,
    ) -> EventPage {
        let cursor = FencingToken { version: self.base_version, index: u16::MAX };
        let Some(after) = after else { return EventPage { cursor, ..EventPage::default() } };
        let cursor = cursor.max(after);
        let buffer = match stream {
            EventStream::Events => EVENTS,
            EventStream::Logs => LOGS,
            EventStream::LatestEvents => {
                let mut events = self.list_latest_events();
                events.retain(|event| event.token > after);
                return EventPage { events, has_gap: false, cursor };
            }
        };
        let entries = self.value[buffer.section].iter_from(Bound::Excluded(&get_key(after)));
        let events = entries.map(|(_, entry)| decode_entry(entry)).collect();
        // A new generation may have discarded events that followed the reader's token.
        let has_new_generation =
            after.version > 0 && get_generation(after.version) < get_generation(self.base_version);
        let has_gap = has_new_generation || after < self.get_metadata(buffer.last_dropped_key);
        EventPage { events, has_gap, cursor }
    }

    fn list_latest_events(&self) -> Vec<Event> {
        let mut events: Vec<Event> = self.value[Section::LatestEvents]
            .iter()
            .map(|(_, entry)| decode_entry(entry))
            .collect();
        events.sort_by_key(|event| event.token);
        events
    }

    fn append_event(&mut self, buffer: &EventBuffer, name: String, payload: Bytes) -> Event {
        let last_entry = self.value[buffer.section].iter().next_back();
        let last_token = last_entry.map(|(_, entry)| decode_entry::<Event>(entry).token);
        let version = self.new_version;
        let index =
            last_token.filter(|token| token.version == version).map_or(0, |token| token.index + 1);
        let event = Event {
            token: FencingToken { version, index },
            time: self.clock.calendar.unix_ms,
            name,
            payload,
        };
        self.put_encoded(buffer.section, &get_key(event.token), &event);
        self.drop_excess_events(buffer);
        self.has_published = true;
        event
    }

    fn drop_excess_events(&mut self, buffer: &EventBuffer) {
        loop {
            let table = &self.value[buffer.section];
            let is_over_limit =
                table.len() > buffer.max_count || table.byte_count() > buffer.max_bytes;
            let Some((_, entry)) = table.iter().next().filter(|_| is_over_limit) else { return };
            let oldest: Event = decode_entry(entry);
            self.set(buffer.section, &get_key(oldest.token), None);
            self.set_metadata(buffer.last_dropped_key, oldest.token);
        }
    }
}
