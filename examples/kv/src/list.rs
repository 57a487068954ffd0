//! Appends to a stored JSON array without parsing it each time.
//!
//! # Invariant
//!
//! If a key has a cached length, its value is an array with that many elements. Every other write
//! that can replace an array must call [`delete_cached_length`].

use cellswarm_sdk::{Cell, Raw, Result, bail};
use serde::de::IgnoredAny;

/// Shorter arrays are counted on each append, which saves a state entry.
const MIN_CACHED_ARRAY_BYTES: usize = 256;
/// The host's limit on the length of a state key.
const MAX_KEY_BYTES: usize = 1024;

/// Appends the JSON text `element` to the array at `key`, and returns the new element count.
pub fn append_element(cell: &mut Cell, key: &str, element: &str) -> Result<usize> {
    let length_key = get_length_key(key);
    let length = match cell.get(&length_key)? {
        Some(length) => length,
        None => count_elements(cell, key)?,
    };
    if length == 0 {
        cell.put(key, &Raw(["[", element, "]"].concat()));
        return Ok(1);
    }
    let closing_bracket_offset = cell.get_length(key).expect("the array has elements") - 1;
    cell.write_range(key, closing_bracket_offset, [",", element, "]"].concat().as_bytes());
    if closing_bracket_offset >= MIN_CACHED_ARRAY_BYTES && length_key.len() <= MAX_KEY_BYTES {
        cell.put(&length_key, &(length + 1));
    }
    Ok(length + 1)
}

pub fn delete_cached_length(cell: &mut Cell, key: &str) {
    cell.delete(get_length_key(key));
}

fn count_elements(cell: &Cell, key: &str) -> Result<usize> {
    match cell.get::<Vec<IgnoredAny>>(key) {
        Ok(elements) => Ok(elements.map_or(0, |elements| elements.len())),
        Err(_) => bail!("the value at key \"{key}\" is not a list"),
    }
}

/// The byte 0xFF never occurs in UTF-8, so the result is not a client's key.
fn get_length_key(key: &str) -> Vec<u8> {
    [b"\xff", key.as_bytes()].concat()
}
