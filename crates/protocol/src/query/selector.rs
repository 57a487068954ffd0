//! Selects a part of a state entry, and compares it with a constant.

use std::cmp::Ordering;

use bytes::Bytes;
use cellswarm_types::{CellError, ErrorCode};
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

/// The longest JSON text that a query returns for one cell.
pub const MAX_SELECTED_BYTES: usize = 4 << 10;
/// Applies to the key, the field and the condition.
const MAX_PARAMETER_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Operator {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

/// Each symbol precedes those that are a prefix of it.
const OPERATORS: [(&str, Operator); 7] = [
    ("==", Operator::Equal),
    ("!=", Operator::NotEqual),
    ("<=", Operator::LessOrEqual),
    (">=", Operator::GreaterOrEqual),
    ("=", Operator::Equal),
    ("<", Operator::Less),
    (">", Operator::Greater),
];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SelectedValue {
    /// JSON text.
    Json(String),
    /// The entry is not UTF-8, or the JSON text would exceed [`MAX_SELECTED_BYTES`].
    Omitted,
}

impl SelectedValue {
    pub fn count_bytes(&self) -> usize {
        if let Self::Json(text) = self { text.len() } else { 0 }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateSelector {
    pub key: Bytes,
    /// A JSON Pointer (RFC 6901).
    field: String,
    /// The operand is JSON text.
    condition: Option<(Operator, String)>,
}

impl StateSelector {
    /// `condition` is an operator and a JSON scalar, such as `> 6.5`.
    pub fn parse(key: &str, field: &str, condition: Option<&str>) -> Result<Self, CellError> {
        for (name, text) in [("key", key), ("field", field), ("where", condition.unwrap_or(""))] {
            if text.len() > MAX_PARAMETER_BYTES {
                return Err(ErrorCode::InvalidRequest.with_message(format!(
                    "{name} has {} bytes, above the limit of {MAX_PARAMETER_BYTES}",
                    text.len()
                )));
            }
        }
        let has_valid_escapes = field.split('~').skip(1).all(|text| text.starts_with(['0', '1']));
        if !(field.is_empty() || field.starts_with('/')) || !has_valid_escapes {
            return Err(ErrorCode::InvalidRequest.with_message(format!(
                "field {field:?} must be a JSON Pointer, such as \"/ph\" or \"/probes/0/ph\", with \
                 ~0 for '~' and ~1 for '/'"
            )));
        }
        let condition = condition.map(parse_condition).transpose()?;
        Ok(Self { key: Bytes::copy_from_slice(key.as_bytes()), field: field.to_owned(), condition })
    }

    /// Returns the selected part of `entry`, if it exists and meets the condition. Text that is not
    /// JSON counts as a string.
    pub fn select_value(&self, entry: &[u8]) -> Option<SelectedValue> {
        let Ok(text) = str::from_utf8(entry) else {
            let is_unfiltered = self.field.is_empty() && self.condition.is_none();
            return is_unfiltered.then_some(SelectedValue::Omitted);
        };
        let document = serde_json::from_str(text).unwrap_or_else(|_| Json::from(text));
        let value = document.pointer(&self.field)?;
        if let Some((operator, operand)) = &self.condition
            && !operator.accepts_order(compare_values(value, &serde_json::from_str(operand).ok()?))
        {
            return None;
        }
        let text = Some(value.to_string()).filter(|text| text.len() <= MAX_SELECTED_BYTES);
        Some(text.map_or(SelectedValue::Omitted, SelectedValue::Json))
    }
}

impl Operator {
    fn accepts_order(self, order: Option<Ordering>) -> bool {
        match self {
            Self::Equal => order.is_some_and(Ordering::is_eq),
            Self::NotEqual => order.is_none_or(Ordering::is_ne),
            Self::Less => order.is_some_and(Ordering::is_lt),
            Self::LessOrEqual => order.is_some_and(Ordering::is_le),
            Self::Greater => order.is_some_and(Ordering::is_gt),
            Self::GreaterOrEqual => order.is_some_and(Ordering::is_ge),
        }
    }
}

fn parse_condition(text: &str) -> Result<(Operator, String), CellError> {
    let split_operator = |&(symbol, operator): &(&str, Operator)| {
        Some((operator, serde_json::from_str(text.trim_start().strip_prefix(symbol)?).ok()?))
    };
    match OPERATORS.iter().find_map(split_operator) {
        Some((operator, operand @ (Json::Number(_) | Json::String(_))))
        | Some((
            operator @ (Operator::Equal | Operator::NotEqual),
            operand @ (Json::Bool(_) | Json::Null),
        )) => Ok((operator, operand.to_string())),
        _ => Err(ErrorCode::InvalidRequest.with_message(format!(
            "where {text:?} must be one of = != < <= > >=, followed by a number or a string in \
             double quotes, such as > 6.5 or = \"open\"; = and != also take true, false and null"
        ))),
    }
}

/// Values of different types have no order.
fn compare_values(value: &Json, operand: &Json) -> Option<Ordering> {
    match (value, operand) {
        (Json::Number(left), Json::Number(right)) => match left.as_i128().zip(right.as_i128()) {
            Some((left, right)) => Some(left.cmp(&right)),
            None => left.as_f64()?.partial_cmp(&right.as_f64()?),
        },
        (Json::String(left), Json::String(right)) => Some(left.cmp(right)),
        _ => (value == operand).then_some(Ordering::Equal),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_value(field: &str, condition: Option<&str>, entry: &[u8]) -> Option<SelectedValue> {
        StateSelector::parse("key", field, condition).unwrap().select_value(entry)
    }

    #[test]
    fn compares_only_values_of_one_type() {
        for (condition, entry, is_match) in [
            ("> 6.5", "6.6", true),
            (">6.5", "6.5", false),
            (" >= 6.5 ", "6.5", true),
            ("< 7", "6.5", true),
            ("<= -1", "0", false),
            ("= 7", "7.0", true),
            ("== 9007199254740993", "9007199254740992", false),
            ("> 6.5", "\"7\"", false),
            ("< 6.5", "null", false),
            ("!= 6.5", "\"6.5\"", true),
            ("= \"open\"", "open", true),
            ("< \"b\"", "\"a\"", true),
            ("= true", "true", true),
            ("!= null", "null", false),
        ] {
            let value = select_value("", Some(condition), entry.as_bytes());
            assert_eq!(value.is_some(), is_match, "{entry} {condition}");
        }
    }

    #[test]
    fn selects_a_field_and_omits_what_is_too_large_or_binary() {
        let entry = format!(r#"{{"a/b":[1,{{"ph":7}}],"log":"{}"}}"#, "x".repeat(5000));
        let select_field = |field| select_value(field, None, entry.as_bytes());
        assert_eq!(select_field("/a~1b/1/ph"), Some(SelectedValue::Json("7".into())));
        assert_eq!(select_field("/missing"), None);
        assert_eq!(select_field("/log"), Some(SelectedValue::Omitted));
        assert_eq!(select_value("", None, b"\xff"), Some(SelectedValue::Omitted));
        assert_eq!(select_value("", Some("!= 1"), b"\xff"), None);
    }

    #[test]
    fn refuses_malformed_parameters() {
        for condition in ["", "6.5", "> ", "> 6,5", "= open", "> true", "= [1]", "=> 1", "> 1 < 2"]
        {
            assert!(StateSelector::parse("key", "", Some(condition)).is_err(), "{condition}");
        }
        for field in ["ph", "/a~", "/a~2"] {
            assert!(StateSelector::parse("key", field, None).is_err(), "{field}");
        }
        assert!(StateSelector::parse(&"k".repeat(1025), "", None).is_err());
    }
}
