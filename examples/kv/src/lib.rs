//! A key-value store with JSON values.
//!
//! Values are stored as the JSON text that the client sent and are never parsed into a tree, so
//! numbers keep their precision and large values need little memory.

mod equality;
mod list;
#[cfg(test)]
mod tests;

use std::borrow::Cow;

use cellswarm_sdk::serde_json::value::RawValue;
use cellswarm_sdk::{Cell, Encode, Raw, Result, bail, export_cell};
use serde::Deserialize;

#[derive(Deserialize)]
struct KeyRequest<'a> {
    #[serde(borrow)]
    key: Cow<'a, str>,
}

#[derive(Deserialize)]
struct ValueRequest<'a> {
    #[serde(borrow)]
    key: Cow<'a, str>,
    value: &'a RawValue,
}

#[derive(Deserialize)]
struct AddRequest<'a> {
    #[serde(borrow)]
    key: Cow<'a, str>,
    amount: i64,
}

#[derive(Deserialize)]
struct CasRequest<'a> {
    #[serde(borrow)]
    key: Cow<'a, str>,
    expected: &'a RawValue,
    value: &'a RawValue,
}

fn get(cell: &Cell, KeyRequest { key }: KeyRequest) -> Result<Raw> {
    Ok(format_reply(r#"{"value":"#, &load_value(cell, &key)?))
}

fn put(cell: &mut Cell, ValueRequest { key, value }: ValueRequest) -> Result<Raw> {
    store_value(cell, &key, value);
    Ok(format_reply(r#"{"value":"#, value.get().as_bytes()))
}

fn add(cell: &mut Cell, AddRequest { key, amount }: AddRequest) -> Result<Raw> {
    let Ok(current) = cell.get::<i64>(&*key).map(Option::unwrap_or_default) else {
        bail!("the value at key \"{key}\" is not a 64-bit signed integer");
    };
    let Some(value) = current.checked_add(amount) else {
        bail!("adding {amount} to {current} at key \"{key}\" overflows a 64-bit signed integer");
    };
    let text = value.encode();
    cell.put(&*key, &Raw(&text));
    Ok(format_reply(r#"{"value":"#, &text))
}

fn append(cell: &mut Cell, ValueRequest { key, value }: ValueRequest) -> Result<Raw> {
    let length = list::append_element(cell, &key, value.get())?;
    Ok(format_reply(r#"{"length":"#, length.to_string().as_bytes()))
}

/// An absent key equals `null`. The reply has the value after the call.
fn cas(cell: &mut Cell, CasRequest { key, expected, value }: CasRequest) -> Result<Raw> {
    let current = load_value(cell, &key)?;
    if !equality::is_equal(&current, expected.get().as_bytes())? {
        return Ok(format_reply(r#"{"swapped":false,"value":"#, &current));
    }
    store_value(cell, &key, value);
    Ok(format_reply(r#"{"swapped":true,"value":"#, value.get().as_bytes()))
}

fn delete(cell: &mut Cell, KeyRequest { key }: KeyRequest) -> Result<Raw<&'static str>> {
    cell.delete(&*key);
    list::delete_cached_length(cell, &key);
    Ok(Raw("{}"))
}

export_cell! { methods: [put, add, append, cas, delete], read_only: [get] }

fn load_value(cell: &Cell, key: &str) -> Result<Vec<u8>> {
    Ok(cell.get::<Raw>(key)?.map_or_else(|| b"null".to_vec(), |value| value.0))
}

fn store_value(cell: &mut Cell, key: &str, value: &RawValue) {
    list::delete_cached_length(cell, key);
    cell.put(key, &Raw(value.get()));
}

/// Completes the JSON object that `prefix` starts with the value of its last field.
fn format_reply(prefix: &str, value: &[u8]) -> Raw {
    Raw([prefix.as_bytes(), value, b"}"].concat())
}
