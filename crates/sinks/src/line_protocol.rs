//! Formats an event as one point of InfluxDB's line protocol.

use std::collections::BTreeMap;
use std::fmt::Write;

use cellswarm_types::{CellName, Event};
use serde_json::Value;

use crate::batch::GAP_EVENT;

/// A longer key is that of a deeply nested value, which is then stored as JSON text.
const MAX_PATH_BYTES: usize = 128;

pub(crate) fn append_line(text: &mut String, cell: &CellName, event: &Event) {
    let (measurement, payload) = match event.name.as_str() {
        GAP_EVENT => ("cellswarm_gap", Value::from(event.token.to_string())),
        name => (
            name,
            serde_json::from_slice(&event.payload)
                .unwrap_or_else(|_| String::from_utf8_lossy(&event.payload).into()),
        ),
    };
    let mut fields = BTreeMap::new();
    collect_fields(&mut fields, "", &payload);
    if fields.is_empty() {
        // A point needs a field.
        fields.insert("is_empty".into(), "true".into());
    }
    if let Some(id) = event.cause_id {
        fields.entry("cause_id".into()).or_insert_with(|| format!("\"{id}\""));
    }
    // The names of events and types need no escapes.
    _ = write!(text, "{measurement},cell={},type={}", escape_key(cell.as_str()), cell.type_name());
    for (index, (key, value)) in fields.iter().enumerate() {
        _ = write!(text, "{}{key}={value}", if index == 0 { ' ' } else { ',' });
    }
    // A point replaces another with the same tags and time. So the token fills the part below a
    // millisecond, which separates a cell's events, and makes a repeated one harmless.
    let (version, index) = (event.token.version % 1000, event.token.index % 1000);
    _ = writeln!(text, " {}{version:03}{index:03}", event.time);
}

fn collect_fields(fields: &mut BTreeMap<String, String>, path: &str, value: &Value) {
    let mut collect_child = |name: &str, child| match path {
        "" => collect_fields(fields, name, child),
        _ => collect_fields(fields, &format!("{path}.{name}"), child),
    };
    let text = match value {
        Value::Null => return,
        Value::Object(children) if path.len() < MAX_PATH_BYTES => {
            return children.iter().for_each(|(name, child)| collect_child(name, child));
        }
        Value::Array(children) if path.len() < MAX_PATH_BYTES => {
            return children
                .iter()
                .enumerate()
                .for_each(|(index, child)| collect_child(&index.to_string(), child));
        }
        // Without a suffix, every number is a float, so 7 and 7.5 have the same type.
        Value::Bool(_) | Value::Number(_) => value.to_string(),
        Value::String(text) => quote_string(text),
        _ => quote_string(&value.to_string()),
    };
    let key = match path {
        "" => "value".into(),
        // InfluxDB reserves these.
        "time" | "_field" | "_measurement" => format!("{path}_"),
        _ => escape_key(path),
    };
    fields.insert(key, text);
}

/// The protocol cannot escape a backslash, a quote or a control character in a key or a tag, so
/// those are percent-encoded.
fn escape_key(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            ',' | '=' | ' ' => escaped.extend(['\\', character]),
            '\\' | '"' | '%' | '\0'..='\x1f' => {
                _ = write!(escaped, "%{:02X}", u32::from(character))
            }
            _ => escaped.push(character),
        }
    }
    escaped
}

/// The protocol permits no line break in a string.
fn quote_string(text: &str) -> String {
    let text = text.replace('\\', "\\\\").replace('"', "\\\"");
    format!("\"{}\"", text.replace('\n', "\\n").replace('\r', "\\r"))
}

#[cfg(test)]
mod tests {
    use cellswarm_types::FencingToken;

    use super::*;

    #[test]
    fn each_event_is_one_line() {
        for (cell, payload, expected) in [
            ("bed/7", "6.5", "cell=bed/7,type=bed value=6.5"),
            ("bed/7", "ON", r#"cell=bed/7,type=bed value="ON""#),
            ("bed/7", r#"{"a":null}"#, "cell=bed/7,type=bed is_empty=true"),
            ("bed/7", r#"{"time":1,"a":{"b":[true]}}"#, "cell=bed/7,type=bed a.b.0=true,time_=1"),
            (
                r"bed/a b,c=d\",
                r#"{"x\ny":"\"\\\nz"}"#,
                r#"cell=bed/a\ b\,c\=d%5C,type=bed x%0Ay="\"\\\nz""#,
            ),
        ] {
            let token = FencingToken { version: 1042, index: 3 };
            let (mut text, event) =
                (String::new(), Event::new(token, 5, "ph".into(), payload.into()));
            append_line(&mut text, &cell.parse().unwrap(), &event);
            assert_eq!(text, format!("ph,{expected} 5042003\n"));
        }
    }
}
