//! One validated route, and its conversion of payloads.

use bytes::Bytes;
use cellswarm_api::Route;
use cellswarm_types::{CellError, CellName, ErrorCode, validate_identifier};
use serde_json::Value;

use crate::pattern::{Captures, Pattern};

/// The captures that form a message ID.
pub const SENDER_CAPTURE: &str = "sender";
pub const SEQUENCE_CAPTURE: &str = "sequence";

#[derive(Debug, PartialEq)]
pub struct CompiledRoute {
    /// `None` for a built-in route.
    pub name: Option<String>,
    pub topic: Pattern,
    pub cell: Pattern,
    /// The method name or the event name.
    pub target: Pattern,
    definition: Route,
}

pub fn create_invalid_error(message: impl Into<String>) -> CellError {
    ErrorCode::InvalidRequest.with_message(message)
}

impl CompiledRoute {
    pub fn new(name: Option<String>, definition: Route) -> Result<Self, CellError> {
        let ((Some(target), None) | (None, Some(target))) = (&definition.method, &definition.event)
        else {
            return Err(create_invalid_error("a route needs either a method or an event"));
        };
        let route = Self {
            name,
            topic: Pattern::parse("topic", &definition.topic)?,
            cell: Pattern::parse("cell", &definition.cell)?,
            target: Pattern::parse("method or event", target)?,
            definition,
        };
        route.validate_definition()?;
        Ok(route)
    }

    fn validate_definition(&self) -> Result<(), CellError> {
        let sample: Captures =
            self.topic.list_capture_names().map(|name| (name.into(), "x".into())).collect();
        let rendered = self.cell.render_text(&sample).zip(self.target.render_text(&sample));
        let (cell, target) = rendered.ok_or_else(|| {
            create_invalid_error(format!(
                "the cell, method or event has a {{capture}} that the topic \"{}\" lacks",
                self.definition.topic
            ))
        })?;
        cell.parse::<CellName>()?;
        validate_identifier("method or event", &target)?;
        if sample.contains_key(SEQUENCE_CAPTURE) != sample.contains_key(SENDER_CAPTURE) {
            return Err(create_invalid_error(
                "a message ID needs both {sender} and {sequence} in the topic",
            ));
        }
        match &self.definition.field {
            Some(field) if !field.starts_with('/') => Err(create_invalid_error(format!(
                "field \"{field:.80}\" must be a JSON pointer, such as /AM2301/Temperature"
            ))),
            _ => Ok(()),
        }
    }

    pub fn is_event_route(&self) -> bool {
        self.definition.event.is_some()
    }

    /// Applies `field` and then `values`. Devices get strings without quotes, and handlers get
    /// text as JSON. Returns `None` if the payload lacks the field. Built-in routes convert nothing.
    pub fn convert_payload(&self, payload: &Bytes) -> Option<Bytes> {
        if self.name.is_none() {
            return Some(payload.clone());
        }
        let selected = match &self.definition.field {
            None => payload.clone(),
            Some(field) => {
                serde_json::from_slice::<Value>(payload).ok()?.pointer(field)?.to_string().into()
            }
        };
        let Ok(text) = str::from_utf8(&selected) else { return Some(selected) };
        let json = serde_json::from_str::<Value>(text).ok();
        let bare_value = json.as_ref().and_then(Value::as_str).unwrap_or(text);
        Some(match self.definition.values.get(bare_value) {
            Some(replacement) => replacement.clone().into(),
            None if self.is_event_route() => bare_value.to_owned().into(),
            None if json.is_none() && !text.is_empty() => Value::from(text).to_string().into(),
            None => selected.clone(),
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn compile_route(overrides: Value) -> Result<CompiledRoute, CellError> {
        let mut definition = json!({"topic": "farm/{bed}", "cell": "pump/{bed}"});
        definition.as_object_mut().unwrap().extend(overrides.as_object().unwrap().clone());
        CompiledRoute::new(Some("test".into()), serde_json::from_value(definition).unwrap())
    }

    #[test]
    fn names_the_cause_of_an_invalid_definition() {
        let cases = [
            (json!({}), "either a method or an event"),
            (json!({"method": "a", "event": "b"}), "either a method or an event"),
            (json!({"method": "{other}"}), "lacks"),
            (json!({"method": "a/b"}), "ASCII letters"),
            (json!({"method": "a", "cell": "pump"}), "TYPE/NAME"),
            (json!({"method": "a", "cell": "$catalog/main"}), "type name"),
            (json!({"method": "a", "topic": "{bed}/{sequence}"}), "both {sender}"),
            (json!({"method": "a", "field": "on"}), "JSON pointer"),
        ];
        for (overrides, expected) in cases {
            let message = compile_route(overrides).unwrap_err().message;
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn selects_a_field_and_replaces_values() {
        let cases = [
            (
                json!({"event": "a", "field": "/on", "values": {"true": "ON"}}),
                r#"{"on":true}"#,
                Some("ON"),
            ),
            (json!({"event": "a", "field": "/mode"}), r#"{"mode":"heat"}"#, Some("heat")),
            (json!({"event": "a"}), r#""heat""#, Some("heat")),
            (json!({"method": "a"}), "ON", Some(r#""ON""#)),
            (json!({"method": "a"}), "21.5", Some("21.5")),
            (json!({"method": "a", "field": "/mode"}), r#"{"mode":"heat"}"#, Some(r#""heat""#)),
            (json!({"method": "a", "values": {"ON": "true"}}), "ON", Some("true")),
            (json!({"method": "a", "field": "/on"}), "{}", None),
            (json!({"method": "a", "field": "/on"}), "ON", None),
        ];
        for (overrides, payload, expected) in cases {
            let converted = compile_route(overrides).unwrap().convert_payload(&payload.into());
            assert_eq!(converted, expected.map(Bytes::from), "{payload}");
        }
    }
}
