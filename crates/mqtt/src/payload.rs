//! Converts payloads between the form that a device uses and the form that a cell uses.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytes::Bytes;
use cellswarm_api::Route;
use cellswarm_types::trim_terminators;
use serde::de::IgnoredAny;
use serde_json::Value;
use serde_json::value::RawValue;

use crate::drops::DropReason;

/// A 64-bit float keeps every number of this many decimal digits.
const MAX_EXACT_DIGITS: usize = 15;

/// Returns the payload for a method. It is JSON, unless the method declares `has_text_payload`.
pub fn convert_inbound_payload(
    route: &Route,
    payload: &Bytes,
    has_text_payload: bool,
) -> Result<Bytes, DropReason> {
    let selected = select_field(route, payload)?;
    let Ok(text) = str::from_utf8(&selected) else { return Ok(selected) };
    let trimmed_text = trim_terminators(text);
    let bare_text = remove_quotes(trimmed_text);
    let replacement = route.values.get(&*bare_text);
    let converted = match (replacement, has_text_payload) {
        (Some(replacement), true) => replacement.into(),
        (Some(replacement), false) => convert_to_json(replacement)?,
        (None, true) => text.into(),
        (None, false) => convert_to_json(trimmed_text)?,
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
    let text = String::from_utf8_lossy(payload);
    let text = trim_terminators(&text);
    let document = if is_json(text) {
        text.into()
    } else {
        Cow::Owned(replace_non_finite_numbers(text, "null"))
    };
    let value = find_raw_value(&document, field)?;
    let is_non_finite = match value {
        "null" if document != text => {
            find_raw_value(&replace_non_finite_numbers(text, "0"), field)? != "null"
        }
        _ => value.parse().is_ok_and(f64::is_infinite),
    };
    if is_non_finite {
        return Err(create_non_finite_reason(field));
    }
    let mut numbers =
        value.split(|character: char| !character.is_ascii_digit() && character != '.');
    let is_exact = value.starts_with('"') || numbers.all(|number| number.len() <= MAX_EXACT_DIGITS);
    let parsed = serde_json::from_str::<Value>(value).ok().filter(|_| is_exact);
    Ok(parsed.map_or_else(|| value.into(), |parsed| parsed.to_string()).into())
}

/// Returns the text at the JSON pointer `field` (RFC 6901). Unlike [`Value`], it rounds no number.
fn find_raw_value<'a>(document: &'a str, field: &str) -> Result<&'a str, DropReason> {
    let root: &RawValue = serde_json::from_str(document).map_err(|error| {
        DropReason::new("invalid_payload", format!("the payload is not JSON: {error}"))
    })?;
    let find_child = |parent: &'a RawValue, token: &str| {
        if let Ok(members) = serde_json::from_str::<BTreeMap<String, &RawValue>>(parent.get()) {
            return members.get(&token.replace("~1", "/").replace("~0", "~")).copied();
        }
        let index = token.parse().ok().filter(|index: &usize| index.to_string() == token)?;
        serde_json::from_str::<Vec<&RawValue>>(parent.get()).ok()?.get(index).copied()
    };
    let value = field.split('/').skip(1).try_fold(root, find_child).map(RawValue::get);
    value.ok_or_else(|| {
        DropReason::new("missing_field", format!("the payload has no field {field}"))
    })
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
    let repaired = replace_non_finite_numbers(text, "null");
    Ok(if is_json(&repaired) { repaired } else { Value::from(text).to_string() }.into())
}

fn create_non_finite_reason(subject: &str) -> DropReason {
    DropReason::new("not_a_number", format!("{subject} is not a finite number; check the sensor"))
}

fn is_non_finite_number(word: &str) -> bool {
    let magnitude = word.strip_prefix(['-', '+']).unwrap_or(word);
    ["nan", "inf", "infinity"].iter().any(|name| magnitude.eq_ignore_ascii_case(name))
}

/// Replaces `nan` and `inf` outside of strings with `replacement`. Firmware that formats JSON with
/// `printf` sends them when a sensor fails.
fn replace_non_finite_numbers(text: &str, replacement: &str) -> String {
    let is_delimiter = |character: char| !character.is_alphanumeric() && !"+-".contains(character);
    let (mut repaired, mut is_in_string, mut is_escaped) = (String::new(), false, false);
    for token in text.split_inclusive(is_delimiter) {
        let (word, delimiter) = token.split_at(token.trim_end_matches(is_delimiter).len());
        repaired.extend([
            if !is_in_string && is_non_finite_number(word) { replacement } else { word },
            delimiter,
        ]);
        let is_delimiter_escaped = is_escaped && word.is_empty();
        is_in_string ^= delimiter == "\"" && !is_delimiter_escaped;
        is_escaped = delimiter == "\\" && !is_delimiter_escaped;
    }
    repaired
}
