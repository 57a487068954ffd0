//! The events of one request of a stream, and their JSON form.

use std::time::Instant;

use cellswarm_api::SinkFormat;
use cellswarm_calendar::format_unix_time;
use cellswarm_node::Subscriber;
use cellswarm_types::{CellName, Event, EventBatch, FencingToken, UnixTime};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};

use crate::line_protocol::append_line;

/// A request takes further events until they have this size in memory.
const FULL_BATCH_BYTES: usize = 256 << 10;
pub(crate) const GAP_EVENT: &str = "$gap";

struct Entry {
    cell: CellName,
    event: Event,
    expires_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Batch {
    entries: Vec<Entry>,
    byte_count: usize,
}

/// Returns `bytes` if they are JSON, so that no number is rounded, and otherwise a string.
pub(crate) fn convert_to_json(bytes: &[u8]) -> Box<RawValue> {
    serde_json::from_slice(bytes).unwrap_or_else(|_| {
        to_raw_value(&String::from_utf8_lossy(bytes)).expect("a string has a JSON form")
    })
}

fn create_gap(token: FencingToken, time: UnixTime) -> Event {
    Event::new(token, time, GAP_EVENT.into(), "null".into())
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.byte_count >= FULL_BATCH_BYTES
    }

    /// Returns the number of events and that of gaps.
    pub fn count_entries(&self) -> (u64, u64) {
        let gap_count = self.entries.iter().filter(|entry| entry.event.name == GAP_EVENT).count();
        ((self.entries.len() - gap_count) as u64, gap_count as u64)
    }

    pub fn add_events(&mut self, subscriber: &Subscriber, batch: EventBatch, now: UnixTime) {
        let EventBatch { cell, mut events, expired_commands, gap, .. } = batch;
        events.extend(expired_commands.iter().map(|event| create_gap(event.token, event.time)));
        events.extend(gap.map(|token| create_gap(token, now)));
        events.sort_by_key(|event| event.token);
        for event in events {
            self.byte_count += size_of::<Entry>() + event.estimate_memory_bytes();
            let expires_at = subscriber.get_expiry_time(&event);
            self.entries.push(Entry { cell: cell.clone(), event, expires_at });
        }
    }

    /// Removes and returns the later half, unless the batch has only one event.
    pub fn split_batch(&mut self) -> Option<Self> {
        let index = self.entries.len() / 2;
        (index > 0).then(|| Self { entries: self.entries.split_off(index), byte_count: 0 })
    }

    /// Replaces each expired event with its fallback, or with a gap.
    pub fn replace_expired_events(&mut self, now: Instant) {
        for Entry { event, expires_at, .. } in &mut self.entries {
            if expires_at.take_if(|time| *time <= now).is_some() {
                *event =
                    event.create_fallback().unwrap_or_else(|| create_gap(event.token, event.time));
            }
        }
    }

    /// Returns the content type and the body.
    pub fn format_body(&self, format: SinkFormat) -> (&'static str, String) {
        match format {
            SinkFormat::Json => ("application/json", self.format_json()),
            SinkFormat::Influx => {
                let mut text = String::new();
                self.entries
                    .iter()
                    .for_each(|entry| append_line(&mut text, &entry.cell, &entry.event));
                ("text/plain; charset=utf-8", text)
            }
        }
    }

    fn format_json(&self) -> String {
        #[derive(Serialize)]
        struct EventRecord<'a> {
            cell: &'a CellName,
            event: &'a str,
            token: String,
            time: String,
            payload: Box<RawValue>,
            #[serde(skip_serializing_if = "Option::is_none")]
            cause_id: Option<String>,
        }
        #[derive(Serialize)]
        struct Body<'a> {
            events: Vec<EventRecord<'a>>,
        }
        let records = self.entries.iter().map(|Entry { cell, event, .. }| EventRecord {
            cell,
            event: &event.name,
            token: event.token.to_string(),
            time: format_unix_time(event.time),
            payload: convert_to_json(&event.payload),
            cause_id: event.cause_id.map(|id| id.to_string()),
        });
        serde_json::to_string(&Body { events: records.collect() }).expect("it has no map")
    }
}
