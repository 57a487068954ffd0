//! The stored events and log lines of a cell. Both are bounded, and a reader learns of any gap.

use std::ops::Bound;

use cellswarm_types::{
    CurrentValues, EmittedEvent, Event, EventBatch, EventPosition, EventStream, Expiry,
    FencingToken, Section, SwarmTime, Version, get_generation, get_generation_start,
};

use super::{MetadataKey, Transaction};
use crate::subscription::Segment;

/// A section that keeps the most recent events, keyed by token.
struct EventBuffer {
    stream: EventStream,
    section: Section,
    last_dropped_key: MetadataKey,
    /// Holds the swarm time of the last dropped event.
    drop_time_key: MetadataKey,
    max_count: usize,
    max_bytes: usize,
}

const EVENTS: EventBuffer = EventBuffer {
    stream: EventStream::Events,
    section: Section::Events,
    last_dropped_key: MetadataKey::LastDroppedEvent,
    drop_time_key: MetadataKey::DroppedEventTime,
    max_count: 256,
    max_bytes: 64 << 10,
};
const LOGS: EventBuffer = EventBuffer {
    stream: EventStream::Logs,
    section: Section::Logs,
    last_dropped_key: MetadataKey::LastDroppedLog,
    drop_time_key: MetadataKey::DroppedLogTime,
    max_count: 64,
    max_bytes: 16 << 10,
};

pub(super) fn get_key(token: FencingToken) -> Vec<u8> {
    [&token.version.to_be_bytes()[..], &token.index.to_be_bytes()].concat()
}

pub(super) fn decode_event(entry: &[u8]) -> Event {
    Event::decode_entry(entry).expect("events are written or validated by this module")
}

impl Transaction<'_> {
    pub(super) fn publish_event(&mut self, emitted: EmittedEvent) {
        let event = self.create_event(&EVENTS, emitted);
        self.supersede_current_value(&event);
        self.append_event(&EVENTS, event);
    }

    pub(super) fn append_log_line(&mut self, line: String) {
        let event = self.create_event(&LOGS, EmittedEvent::new("log", line.into()));
        self.append_event(&LOGS, event);
    }

    /// Makes the failure of a timer or send, which has no caller, visible as an event and a log line.
    pub(super) fn report_failure(&mut self, event_name: &str, details: &serde_json::Value) {
        self.append_log_line(format!("{event_name}: {details}"));
        self.publish_event(EmittedEvent::new(event_name, details.to_string().into()));
    }

    pub(super) fn clear_events(&mut self) {
        for buffer in [EVENTS, LOGS] {
            self.drop_excess_events(&EventBuffer { max_count: 0, ..buffer });
        }
        self.clear_section(Section::LatestEvents);
    }

    /// Returns what the transaction has for subscribers, once it is committed.
    pub fn take_segments(&mut self) -> Vec<Segment> {
        if get_generation(self.version()) > get_generation(self.base_version) {
            // An import has replaced the history, so every subscriber must read it.
            return EventStream::ALL
                .map(|stream| self.create_segment(stream, self.version()))
                .into();
        }
        if std::mem::take(&mut self.may_release_value) {
            // An empty segment makes the subscribers that lack the value read it.
            self.segments.push(self.create_segment(EVENTS.stream, self.get_last_version(&EVENTS)));
        }
        std::mem::take(&mut self.segments)
    }

    pub(super) fn read_events(
        &self,
        stream: EventStream,
        start: EventPosition,
        current_values: CurrentValues,
    ) -> EventBatch {
        let buffer = if stream == EventStream::Logs { LOGS } else { EVENTS };
        let (mut events, gap) = match start {
            EventPosition::Now => (Vec::new(), None),
            // The reader saw no cell, so events that a restore brought preceded its subscription.
            EventPosition::After(token) if token == FencingToken::at_end_of(0) => {
                self.read_events_since(&buffer, 0)
            }
            EventPosition::After(token) => self.read_events_after(&buffer, token),
            EventPosition::Since(time) => self.read_events_since(&buffer, time),
        };
        events.retain(|event| !self.has_event_expired(event));
        let includes_current_values = match current_values {
            CurrentValues::Never => false,
            CurrentValues::AfterGap => gap.is_some(),
            CurrentValues::Always => true,
        };
        let current_values = includes_current_values.then(|| self.list_current_values());
        let withheld_values =
            current_values.as_deref().map(|values| self.list_withheld_values(values));
        EventBatch {
            cell: self.name.clone(),
            events,
            current_values,
            withheld_values: withheld_values.unwrap_or_default(),
            ended_values: Vec::new(),
            gap,
            cursor: start.get_cursor_at(self.base_version),
        }
    }

    /// Returns the highest token that an event from before the last restore or recovery can have.
    pub(super) fn get_generation_token(&self) -> FencingToken {
        FencingToken::at_end_of(get_generation_start(get_generation(self.base_version)))
    }

    /// Returns the stored events after `token`, and the gap before them.
    fn read_events_after(
        &self,
        buffer: &EventBuffer,
        token: FencingToken,
    ) -> (Vec<Event>, Option<FencingToken>) {
        let entries = self.value[buffer.section].iter_from(Bound::Excluded(&get_key(token)));
        let mut last_lost: FencingToken = self.get_metadata(buffer.last_dropped_key);
        if token.version > 0 {
            // A new generation may have discarded events that followed the reader's token.
            last_lost = last_lost.max(self.get_generation_token());
        }
        (
            entries.map(|(_, entry)| decode_event(entry)).collect(),
            (token < last_lost).then_some(last_lost),
        )
    }

    /// Returns the stored events of this generation from `time` on, and the gap before them.
    fn read_events_since(
        &self,
        buffer: &EventBuffer,
        time: SwarmTime,
    ) -> (Vec<Event>, Option<FencingToken>) {
        let (mut events, mut gap) = self.read_events_after(buffer, FencingToken::default());
        gap.take_if(|_| self.get_metadata::<SwarmTime>(buffer.drop_time_key) < time);
        let generation_token = self.get_generation_token();
        let earlier_count = events.partition_point(|event| event.token <= generation_token);
        if events.drain(..earlier_count).any(|event| event.swarm_time >= time) {
            gap = Some(generation_token);
        }
        (events.into_iter().skip_while(|event| event.swarm_time < time).collect(), gap)
    }

    fn create_segment(&self, stream: EventStream, base_version: Version) -> Segment {
        Segment { cell: self.name.clone(), stream, base_version, events: Vec::new() }
    }

    /// Returns the version of the newest event of `buffer`, even if that has been dropped.
    fn get_last_version(&self, buffer: &EventBuffer) -> Version {
        let last_token: FencingToken = match self.value[buffer.section].iter().next_back() {
            Some((_, entry)) => decode_event(entry).token,
            None => self.get_metadata(buffer.last_dropped_key),
        };
        last_token.version
    }

    /// Returns the segment that holds this transaction's events of `buffer`.
    fn open_segment(&mut self, buffer: &EventBuffer) -> &mut Segment {
        let index = self.segments.iter().position(|segment| segment.stream == buffer.stream);
        let index = index.unwrap_or_else(|| {
            self.segments.push(self.create_segment(buffer.stream, self.get_last_version(buffer)));
            self.segments.len() - 1
        });
        &mut self.segments[index]
    }

    fn create_event(&mut self, buffer: &EventBuffer, emitted: EmittedEvent) -> Event {
        let EmittedEvent { name, payload, is_retained, expires_in_ms, fallback } = emitted;
        // An event with a fallback also takes the index of that.
        let previous = self.open_segment(buffer).events.last();
        let index =
            previous.map_or(0, |event| event.token.index + 1 + u16::from(event.fallback.is_some()));
        let create_expiry = |lifetime_ms| Expiry { start: self.clock.get_instant(), lifetime_ms };
        Event {
            token: FencingToken { version: self.new_version, index },
            time: self.clock.calendar.unix_ms,
            name,
            payload,
            swarm_time: self.clock.swarm_time,
            is_retained,
            expiry: expires_in_ms.map(create_expiry).map(Box::new),
            emitted_at: (!is_retained).then(|| self.clock.get_instant().into()),
            fallback,
            is_fallback: false,
        }
    }

    fn append_event(&mut self, buffer: &EventBuffer, event: Event) {
        self.set(buffer.section, &get_key(event.token), Some(event.encode_entry()));
        self.drop_excess_events(buffer);
        self.open_segment(buffer).events.push(event);
    }

    fn drop_excess_events(&mut self, buffer: &EventBuffer) {
        loop {
            let table = &self.value[buffer.section];
            let is_over_limit =
                table.len() > buffer.max_count || table.byte_count() > buffer.max_bytes;
            let Some((_, entry)) = table.iter().next().filter(|_| is_over_limit) else { return };
            let oldest = decode_event(entry);
            self.set(buffer.section, &get_key(oldest.token), None);
            self.set_metadata(buffer.last_dropped_key, oldest.token);
            self.set_metadata(buffer.drop_time_key, oldest.swarm_time);
        }
    }
}
