//! The text of server-sent events.

use std::borrow::Cow;
use std::fmt::Display;

use base64::prelude::{BASE64_STANDARD, Engine};
use cellswarm_api::{
    BASE64_EVENT_SUFFIX, ERROR_EVENT, ErrorBody, EventEnvelope, GAP_EVENT, UNAVAILABLE_EVENT,
};
use cellswarm_types::{CellError, CellName, Event, FencingToken};
use jiff::Timestamp;
use serde::Serialize;

pub const HEARTBEAT: &str = ":\n\n";

#[derive(Clone, Copy, PartialEq)]
pub enum StreamFormat {
    /// The ID is the event's token, and the data is its payload.
    OneCell,
    /// The ID is a checkpoint, and the data is an [`EventEnvelope`].
    ManyCells,
}

impl StreamFormat {
    pub fn format_event(self, cell: &CellName, event: &Event) -> String {
        let (name, payload): (Cow<str>, Cow<str>) = match str::from_utf8(&event.payload) {
            Ok(text) if !text.contains('\r') => ((&event.name).into(), text.into()),
            _ => (
                format!("{}{BASE64_EVENT_SUFFIX}", event.name).into(),
                BASE64_STANDARD.encode(&event.payload).into(),
            ),
        };
        let time = Timestamp::from_millisecond(event.time as i64).unwrap_or_default();
        let (token, time) = (event.token.to_string(), format!("{time:.3}"));
        match self {
            Self::OneCell => {
                format!("time: {time}\nid: {token}\n{}", format_message(&name, &payload))
            }
            Self::ManyCells => {
                let (token, time, payload) = (Some(token), Some(time), Some(payload.into_owned()));
                format_json_message(
                    &name,
                    &EventEnvelope { cell: cell.to_string(), token, time, payload },
                )
            }
        }
    }

    pub fn format_gap(self, cell: &CellName, token: FencingToken) -> String {
        match self {
            Self::OneCell => format_message(GAP_EVENT, "{}"),
            Self::ManyCells => format_cell_status(GAP_EVENT, cell, Some(token)),
        }
    }
}

/// An ID without data sets the client's resume position and dispatches no event.
pub fn format_position(id: impl Display) -> String {
    format!("id: {id}\n\n")
}

pub fn format_unavailable_cell(cell: &CellName) -> String {
    format_cell_status(UNAVAILABLE_EVENT, cell, None)
}

pub fn format_error(error: CellError) -> String {
    format_json_message(ERROR_EVENT, &ErrorBody::from(error))
}

fn format_cell_status(event_name: &str, cell: &CellName, token: Option<FencingToken>) -> String {
    let (cell, token) = (cell.to_string(), token.map(|token| token.to_string()));
    format_json_message(event_name, &EventEnvelope { cell, token, ..EventEnvelope::default() })
}

fn format_json_message(event_name: &str, data: &impl Serialize) -> String {
    format_message(event_name, &serde_json::to_string(data).expect("the data has only text keys"))
}

/// Empty `data` still yields a `data` field, without which browsers dispatch no event.
fn format_message(event_name: &str, data: &str) -> String {
    format!("event: {event_name}\ndata: {}\n\n", data.replace('\n', "\ndata: "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_any_payload_inside_its_data_field() {
        let cases: [(&[u8], &str); 4] = [
            (b"", "event: pump\ndata: \n\n"),
            (b"a\n\nid: 9-9-9", "event: pump\ndata: a\ndata: \ndata: id: 9-9-9\n\n"),
            (b"a\rb", "event: pump;base64\ndata: YQ1i\n\n"),
            (b"\xff", "event: pump;base64\ndata: /w==\n\n"),
        ];
        for (payload, expected) in cases {
            let event = Event::new(
                FencingToken { version: 5, index: 1 },
                1500,
                "pump".into(),
                payload.into(),
            );
            assert_eq!(
                StreamFormat::OneCell.format_event(&"a/b".parse().unwrap(), &event),
                format!("time: 1970-01-01T00:00:01.500Z\nid: 0-5-1\n{expected}")
            );
        }
    }
}
