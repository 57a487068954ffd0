//! Publishes and reads the events and log lines of a cell.
//!
//! # Invariant
//!
//! Within a generation, swarm times never decrease in token order. A pattern resumes from a time,
//! and would otherwise skip or repeat events.

pub(super) mod buffer;
pub(super) mod consumers;
mod current_values;
mod delivery_log;
pub(super) mod migration;

use std::ops::Bound;

use bytes::Bytes;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellError, ClockInstant, CurrentValues, EmittedEvent, EndedValue, Event, EventBatch,
    EventPosition, EventStream, Expiry, FencingToken, LocatedBatch, SwarmTime, Version,
    get_generation, get_generation_start,
};

use super::{CellEditor, MetadataKey};
use crate::subscription::{Deletion, Segment};
use buffer::{EVENTS, EventBuffer, LOGS, build_fencing_token_key};

fn decode_event(entry: &[u8]) -> Event {
    Event::decode_entry(entry).expect("events are written or validated by this module")
}

/// The events, log lines, current values and consumers of a cell.
pub(crate) struct EventStore<'t, 'a> {
    pub(super) cell: &'t mut CellEditor<'a>,
}

impl EventStore<'_, '_> {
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

    /// Drops all events and log lines. Only fallbacks remain as current values.
    pub(super) fn clear_events(&mut self) {
        self.drop_deleted_events();
        self.drop_events_before(&LOGS, FencingToken::at_end_of(self.cell.base_version));
        let mut ended_values = Vec::new();
        for Event { token, name, payload, fallback, is_fallback, .. } in self.list_current_values()
        {
            let Some(payload) = fallback.or(is_fallback.then_some(payload)) else {
                self.end_current_value(&name);
                ended_values.push(EndedValue { name, token });
                continue;
            };
            // A new token carries the fallback past the cursors of the connected subscribers.
            let event = self.create_event(&EVENTS, EmittedEvent::new(name, payload));
            let event = Event { is_fallback: true, ..event };
            self.supersede_current_value(&event);
            self.append_event(&EVENTS, event);
        }
        if !ended_values.is_empty() {
            let deletion = Deletion { version: self.cell.new_version, ended_values };
            self.open_segment(&EVENTS).deletion = Some(deletion.into());
        }
    }

    /// Makes the stored copy of the retained `event` expired on every clock, or replaces it with
    /// `fallback`. The subscribers that have received `event` apply its expiry themselves.
    fn replace_expired_event(&mut self, event: &Event, fallback: Option<&Event>) {
        let key = build_fencing_token_key(event.token);
        if self.cell.value[EVENTS.section].get(&key).is_some() {
            self.cell.set(EVENTS.section, &key, None);
            let expiry = Expiry { start: ClockInstant::from_elapsed_ms(0), lifetime_ms: 0 };
            let expired = Event { expiry: Some(expiry.into()), ..event.clone() };
            self.store_event(&EVENTS, fallback.unwrap_or(&expired));
        }
    }

    /// Returns what the transaction has for subscribers, once it is committed.
    pub fn take_segments(&mut self) -> Vec<Segment> {
        if get_generation(self.cell.version()) > get_generation(self.cell.base_version) {
            // An import has replaced the history, so every subscriber must read it.
            return EventStream::ALL
                .map(|stream| self.create_segment(stream, self.cell.version()))
                .into();
        }
        std::mem::take(&mut self.cell.segments)
    }

    pub(super) fn read_events(
        &mut self,
        stream: EventStream,
        start: EventPosition,
        current_values: CurrentValues,
    ) -> Result<LocatedBatch, CellError> {
        self.update_current_values()?;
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
        let first_token = events.first().map(|event| event.token);
        let base_version = self.find_base_version(&buffer, first_token, start, gap);
        let expired_commands = events
            .extract_if(.., |event| self.has_event_expired(event))
            .filter(|event| !event.is_retained || current_values == CurrentValues::Never)
            .map(|command| Event { payload: Bytes::new(), fallback: None, ..command })
            .collect();
        let includes_current_values = match current_values {
            CurrentValues::Never => false,
            CurrentValues::AfterGap => gap.is_some(),
            CurrentValues::Always => true,
        };
        // A deletion that the reader has missed can have ended values from before `start`.
        let ended_values =
            self.list_ended_values().filter(|_| current_values != CurrentValues::Never);
        Ok(LocatedBatch {
            event_ages: events.iter().map(|event| event.get_age(&self.cell.clock)).collect(),
            replicas: self.cell.header.config.members.clone(),
            batch: EventBatch {
                cell: self.cell.name.clone(),
                events,
                current_values: includes_current_values.then(|| self.list_current_values()),
                ended_values: ended_values.collect(),
                expired_commands,
                cancellation_watermark: self.cell.get_metadata(MetadataKey::CancellationWatermark),
                gap,
                deleted_events: match (stream, start, gap) {
                    (EventStream::Events, EventPosition::Since(time), Some(gap)) => {
                        self.list_deleted_events(time, gap)
                    }
                    _ => Vec::new(),
                },
                last_commands: if includes_current_values && stream == EventStream::Events {
                    self.list_last_commands(first_token)
                } else {
                    Vec::new()
                },
                base_version,
                cursor: start.get_cursor_at(self.cell.base_version),
            },
        })
    }

    /// Returns [`EventBatch::base_version`] of a read from `start` whose first event is `first`.
    fn find_base_version(
        &self,
        buffer: &EventBuffer,
        first: Option<FencingToken>,
        start: EventPosition,
        gap: Option<FencingToken>,
    ) -> Version {
        let end_key = first.map(build_fencing_token_key);
        let mut entries = self.cell.value[buffer.section].iter();
        let previous = entries.rfind(|(key, _)| end_key.as_ref().is_none_or(|end| **key < **end));
        let previous = previous.map_or(0, |(_, entry)| decode_event(entry).token.version);
        match (gap, start) {
            (None, _) => previous
                .max(self.cell.get_metadata::<FencingToken>(buffer.last_dropped_key).version),
            (Some(_), EventPosition::After(token)) => token.version,
            (Some(_), _) => previous,
        }
    }

    /// Returns the highest token that an event from before the last restore or recovery can have.
    fn get_generation_fencing_token(&self) -> FencingToken {
        FencingToken::at_end_of(get_generation_start(get_generation(self.cell.base_version)))
    }

    /// Returns the stored events after `token`, and the gap before them.
    fn read_events_after(
        &self,
        buffer: &EventBuffer,
        token: FencingToken,
    ) -> (Vec<Event>, Option<FencingToken>) {
        let entries = self.cell.value[buffer.section]
            .iter_from(Bound::Excluded(&build_fencing_token_key(token)));
        let mut last_lost: FencingToken = self.cell.get_metadata(buffer.last_dropped_key);
        if token.version > 0 {
            // A new generation may have discarded events that followed the reader's token.
            last_lost = last_lost.max(self.get_generation_fencing_token());
        }
        (
            entries
                .map(|(_, entry)| decode_event(entry))
                .filter(|event| event.token > token)
                .collect(),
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
        gap.take_if(|_| self.cell.get_metadata::<SwarmTime>(buffer.drop_time_key) < time);
        let generation_token = self.get_generation_fencing_token();
        let earlier_count = events.partition_point(|event| event.token <= generation_token);
        if events.drain(..earlier_count).any(|event| event.swarm_time >= time) {
            gap = Some(generation_token);
        }
        (events.into_iter().skip_while(|event| event.swarm_time < time).collect(), gap)
    }

    fn create_segment(&self, stream: EventStream, base_version: Version) -> Segment {
        Segment {
            cell: self.cell.name.clone(),
            stream,
            base_version,
            events: Vec::new(),
            deletion: None,
        }
    }

    /// Returns the token and time of the newest event of `buffer`, even if that has been dropped.
    fn get_last_position(&self, buffer: &EventBuffer) -> (FencingToken, SwarmTime) {
        let last_entry = self.cell.value[buffer.section].iter().next_back();
        let last_event = last_entry.map(|(_, entry)| decode_event(entry));
        let dropped = (
            self.cell.get_metadata(buffer.last_dropped_key),
            self.cell.get_metadata(buffer.drop_time_key),
        );
        last_event.map_or(dropped, |event| dropped.max((event.token, event.swarm_time)))
    }

    /// Returns the segment that holds this transaction's events of `buffer`.
    fn open_segment(&mut self, buffer: &EventBuffer) -> &mut Segment {
        let index = self.cell.segments.iter().position(|segment| segment.stream == buffer.stream);
        let index = index.unwrap_or_else(|| {
            let (last_token, _) = self.get_last_position(buffer);
            self.cell.segments.push(self.create_segment(buffer.stream, last_token.version));
            self.cell.segments.len() - 1
        });
        &mut self.cell.segments[index]
    }

    fn create_event(&mut self, buffer: &EventBuffer, emitted: EmittedEvent) -> Event {
        let EmittedEvent { name, payload, is_retained, expires_in_ms, fallback } = emitted;
        // An event with a fallback also takes the index of that.
        let previous = self.open_segment(buffer).events.last();
        let index =
            previous.map_or(0, |event| event.token.index + 1 + u16::from(event.fallback.is_some()));
        // The events of an earlier generation can have the times of another swarm.
        let (last_token, last_time) = self.get_last_position(buffer);
        let is_ordered = last_token > self.get_generation_fencing_token()
            && !is_mutation_active("event_time_decreases");
        let create_expiry =
            |lifetime_ms| Expiry { start: self.cell.clock.get_instant(), lifetime_ms };
        Event {
            token: FencingToken { version: self.cell.new_version, index },
            time: self.cell.clock.calendar.unix_ms,
            name,
            payload,
            swarm_time: self.cell.clock.swarm_time.max(if is_ordered { last_time } else { 0 }),
            is_retained,
            expiry: expires_in_ms.map(create_expiry).map(Box::new),
            emitted_at: (!is_retained).then(|| self.cell.clock.get_instant().into()),
            fallback,
            is_fallback: false,
            cause_id: self.cell.cause.as_ref().map(|cause| cause.id),
        }
    }

    fn append_event(&mut self, buffer: &EventBuffer, event: Event) {
        self.store_event(buffer, &event);
        self.open_segment(buffer).events.push(event);
    }
}
