//! One validated route.

use cellswarm_api::Route;
use cellswarm_types::{CellError, CellName, ErrorCode, SenderId, validate_identifier};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::pattern::{Captures, Pattern};
use crate::route_history::RouteChange;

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
    pub definition: Route,
    /// `None` for a method route, a built-in one, or one that release 0.4.0 has stored.
    pub addition: Option<RouteChange>,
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
            addition: None,
        };
        route.validate_definition()?;
        Ok(route)
    }

    fn validate_definition(&self) -> Result<(), CellError> {
        let mut sample = Captures::default();
        self.topic.list_capture_names().for_each(|name| _ = sample.get_or_insert(name, "x"));
        let rendered = self.cell.render_text(&sample).zip(self.target.render_text(&sample));
        let (cell, target) = rendered.ok_or_else(|| {
            create_invalid_error(format!(
                "the cell, method or event has a {{capture}} that the topic \"{}\" lacks",
                self.definition.topic
            ))
        })?;
        cell.parse::<CellName>()?;
        validate_identifier("method or event", &target)?;
        if sample.get(SEQUENCE_CAPTURE).is_some() != sample.get(SENDER_CAPTURE).is_some() {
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

    /// Two routes can turn one publish into two calls to one cell, which need distinct IDs.
    pub fn qualify_sender(&self, sender: SenderId) -> SenderId {
        let hash_name = |name: &String| SenderId(xxh3_64_with_seed(name.as_bytes(), sender.0));
        self.name.as_ref().map_or(sender, hash_name)
    }

    pub fn is_event_route(&self) -> bool {
        self.definition.event.is_some()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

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
}
