//! The text of server-sent events.

use std::fmt::Display;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use cellswarm_api::{
    BASE64_EVENT_SUFFIX, CurrentValueInfo, ERROR_EVENT, ErrorBody, EventEnvelope, EventExpiry,
    GAP_EVENT, UNAVAILABLE_EVENT,
};
use cellswarm_types::{CellError, CellName, Event, FencingToken};
use jiff::Timestamp;
use serde::Serialize;
use serde_json::json;

/// Ends the comment of `format_stream_time`.
pub const HEARTBEAT: &str = "\n";

#[derive(Clone, Copy, PartialEq)]
pub enum StreamFormat {
    /// The ID is the event's token, and the data is its payload.
    OneCell,
    /// Like `OneCell`, for the current values that precede the stream's start. Their token is no ID,
    /// because a resumption from it would replay earlier events.
    InitialValue,
    /// The ID is a checkpoint, and the data is an [`EventEnvelope`].
    ManyCells,
}

/// `lifetime` is the time until `event` expires.
pub fn describe_event(event: &Event, lifetime: Option<Duration>) -> CurrentValueInfo {
    let (name, payload) = match str::from_utf8(&event.payload) {
        Ok(text) if !text.contains('\r') => (event.name.clone(), text.to_owned()),
        _ => {
            (format!("{}{BASE64_EVENT_SUFFIX}", event.name), BASE64_STANDARD.encode(&event.payload))
        }
    };
    let fallback = event.fallback.as_deref();
    let fallback_text = fallback
        .and_then(|bytes| str::from_utf8(bytes).ok())
        .filter(|text| !text.contains(['\r', '\n']));
    let expiry = EventExpiry {
        expires_in_ms: lifetime.map(|lifetime| lifetime.as_millis() as u64),
        fallback: fallback_text.map(String::from),
        fallback_base64: fallback
            .filter(|_| fallback_text.is_none())
            .map(|bytes| BASE64_STANDARD.encode(bytes)),
        is_fallback: event.is_fallback,
    };
    let cause_id = event.cause_id.map(|id| id.to_string());
    CurrentValueInfo { name, token: event.token.to_string(), payload, cause_id, expiry }
}

impl StreamFormat {
    pub fn format_event(
        self,
        cell: &CellName,
        event: &Event,
        lifetime: Option<Duration>,
    ) -> String {
        let CurrentValueInfo { name, token, payload, cause_id, expiry } =
            describe_event(event, lifetime);
        let (token, time) = (Some(token), Some(format_event_time(event)));
        match self {
            Self::OneCell | Self::InitialValue => {
                let fields = [
                    ("time", time),
                    (if self == Self::OneCell { "id" } else { "token" }, token),
                    (
                        "expires_in_ms",
                        expiry.expires_in_ms.map(|lifetime_ms| lifetime_ms.to_string()),
                    ),
                    ("cause_id", cause_id),
                    ("fallback", expiry.fallback),
                    ("fallback_base64", expiry.fallback_base64),
                    ("is_fallback", expiry.is_fallback.then(|| "true".to_owned())),
                ];
                let format_field =
                    |(field, text): (_, Option<_>)| Some(format!("{field}: {}\n", text?));
                fields
                    .into_iter()
                    .filter_map(format_field)
                    .chain([format_message(&name, &payload)])
                    .collect()
            }
            Self::ManyCells => {
                let (cell, payload) = (cell.to_string(), Some(payload));
                format_json_message(
                    &name,
                    &EventEnvelope { cell, token, time, payload, cause_id, expiry },
                )
            }
        }
    }

    /// Returns a gap that names `event`. It has no payload, which a client could act on.
    pub fn format_expired_event(self, cell: &CellName, event: &Event) -> String {
        let mut data = json!({"expired": event.name, "time": format_event_time(event)});
        if self == Self::ManyCells {
            data["cell"] = cell.to_string().into();
            data["token"] = event.token.to_string().into();
        }
        format_json_message(GAP_EVENT, &data)
    }

    pub fn format_gap(self, cell: &CellName, token: FencingToken) -> String {
        match self {
            Self::OneCell | Self::InitialValue => format_message(GAP_EVENT, "{}"),
            Self::ManyCells => format_cell_status(GAP_EVENT, cell, Some(token)),
        }
    }
}

fn format_event_time(event: &Event) -> String {
    format!("{:.3}", Timestamp::from_millisecond(event.time as i64).unwrap_or_default())
}

/// An ID without data sets the client's resume position and dispatches no event.
pub fn format_position(id: impl Display) -> String {
    format!("id: {id}\n\n")
}

/// The comment that starts each chunk, from which a client computes the chunk's time in buffers.
pub fn format_stream_time(elapsed: Duration) -> String {
    format!(": {}\n", elapsed.as_millis())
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
                StreamFormat::OneCell.format_event(&"a/b".parse().unwrap(), &event, None),
                format!("time: 1970-01-01T00:00:01.500Z\nid: 0-5-1\n{expected}")
            );
        }
    }

    #[test]
    fn keeps_any_fallback_inside_its_field() {
        for (fallback, expected) in [("OFF", "fallback: OFF"), ("a\nb", "fallback_base64: YQpi")] {
            let mut event = Event::new(FencingToken::default(), 0, "pump".into(), "ON".into());
            event.fallback = Some(fallback.into());
            let (cell, lifetime) = ("a/b".parse().unwrap(), Some(Duration::from_secs(2)));
            let text = StreamFormat::OneCell.format_event(&cell, &event, lifetime);
            assert!(
                text.ends_with(&format!(
                    "\nexpires_in_ms: 2000\n{expected}\nevent: pump\ndata: ON\n\n"
                )),
                "{text}"
            );
        }
    }
}
