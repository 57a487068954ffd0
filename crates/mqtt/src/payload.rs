//! Converts payloads between the form that a device uses and the form that a cell uses.

use std::borrow::Cow;

use bytes::Bytes;
use cellswarm_api::Route;
use serde::de::IgnoredAny;
use serde_json::Value;

use crate::drops::DropReason;

/// Returns the payload for a method. It is JSON, unless the method declares `has_text_payload`.
pub fn convert_inbound_payload(
    route: &Route,
    payload: &Bytes,
    has_text_payload: bool,
) -> Result<Bytes, DropReason> {
    let selected = select_field(route, payload)?;
    let Ok(text) = str::from_utf8(&selected) else { return Ok(selected) };
    let bare_text = remove_quotes(text);
    let replacement = route.values.get(&*bare_text);
    let converted = match (replacement, has_text_payload) {
        (Some(replacement), true) => replacement.into(),
        (Some(replacement), false) => convert_to_json(replacement)?,
        (None, true) if route.field.is_some() => bare_text,
        (None, true) => text.into(),
        (None, false) => convert_to_json(text)?,
    };
    Ok(if converted == text { selected.clone() } else { converted.into_owned().into() })
}

/// Returns the payload for a device, which gets strings without quotes.
pub fn convert_outbound_payload(route: &Route, payload: &Bytes) -> Result<Bytes, DropReason> {
    let selected = select_field(route, payload)?;
    let Ok(text) = str::from_utf8(&selected) else { return Ok(selected) };
    let bare_text = remove_quotes(text);
    Ok(route.values.get(&*bare_text).cloned().unwrap_or_else(|| bare_text.into_owned()).into())
}

fn select_field(route: &Route, payload: &Bytes) -> Result<Bytes, DropReason> {
    let Some(field) = &route.field else { return Ok(payload.clone()) };
    let (document, was_repaired): (Value, _) = match serde_json::from_slice(payload) {
        Ok(document) => (document, false),
        Err(_) => {
            let repaired = replace_non_finite_numbers(&String::from_utf8_lossy(payload));
            let create_reason = |error| {
                DropReason::new("invalid_payload", format!("the payload is not JSON: {error}"))
            };
            (serde_json::from_str(&repaired).map_err(create_reason)?, true)
        }
    };
    match document.pointer(field) {
        None => Err(DropReason::new("missing_field", format!("the payload has no field {field}"))),
        Some(Value::Null) if was_repaired => Err(create_non_finite_reason(field)),
        Some(value) => Ok(value.to_string().into()),
    }
}

fn remove_quotes(text: &str) -> Cow<'_, str> {
    let string = text.trim_start().starts_with('"').then(|| serde_json::from_str(text).ok());
    string.flatten().map_or(text.into(), Cow::Owned)
}

fn is_json(text: &str) -> bool {
    serde_json::from_str::<IgnoredAny>(text).is_ok()
}

fn convert_to_json(text: &str) -> Result<Cow<'_, str>, DropReason> {
    if text.is_empty() || is_json(text) {
        return Ok(text.into());
    } else if is_non_finite_number(text.trim()) {
        return Err(create_non_finite_reason("the payload"));
    }
    let repaired = replace_non_finite_numbers(text);
    Ok(if is_json(&repaired) { repaired } else { Value::from(text).to_string() }.into())
}

fn create_non_finite_reason(subject: &str) -> DropReason {
    DropReason::new("not_a_number", format!("{subject} is not a finite number; check the sensor"))
}

fn is_non_finite_number(word: &str) -> bool {
    let magnitude = word.strip_prefix(['-', '+']).unwrap_or(word);
    ["nan", "inf", "infinity"].iter().any(|name| magnitude.eq_ignore_ascii_case(name))
}

/// Replaces `nan` and `inf` outside of strings with `null`. Firmware that formats JSON with
/// `printf` sends them when a sensor fails.
fn replace_non_finite_numbers(text: &str) -> String {
    let is_delimiter = |character: char| !character.is_alphanumeric() && !"+-".contains(character);
    let (mut repaired, mut is_in_string, mut is_escaped) = (String::new(), false, false);
    for token in text.split_inclusive(is_delimiter) {
        let (word, delimiter) = token.split_at(token.trim_end_matches(is_delimiter).len());
        repaired.extend([
            if !is_in_string && is_non_finite_number(word) { "null" } else { word },
            delimiter,
        ]);
        let is_delimiter_escaped = is_escaped && word.is_empty();
        is_in_string ^= delimiter == "\"" && !is_delimiter_escaped;
        is_escaped = delimiter == "\\" && !is_delimiter_escaped;
    }
    repaired
}
