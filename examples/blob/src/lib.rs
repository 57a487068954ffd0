//! Incompressible binary state for benchmarks, as many keys or as one large value.
//!
//! Each `edit` and `rewrite` increments a counter, so a client can verify that every message took
//! effect exactly once.

use cellswarm_sdk::{Cell, NoPayload, Raw, Result, Value, ensure, export_cell, json};
use serde::{Deserialize, Serialize};

const COUNTER_KEY: &str = "c";
const KEY_COUNT_KEY: &str = "n";
const VALUE_PREFIX: u8 = b'v';

#[derive(Deserialize)]
struct FillRequest {
    key_count: u16,
    value_bytes: usize,
    #[serde(default)]
    seed: u64,
}

#[derive(Deserialize)]
#[serde(default)]
struct EditRequest {
    index: u64,
    offset: u64,
    length: usize,
}

impl Default for EditRequest {
    fn default() -> Self {
        Self { index: 0, offset: 0, length: 16 }
    }
}

#[derive(Deserialize)]
struct RewriteRequest {
    seed: u64,
}

#[derive(Serialize)]
struct Counter {
    value: u64,
}

/// Replaces the values with `key_count` values of `value_bytes` each. The counter is unchanged.
fn fill(cell: &mut Cell, request: FillRequest) -> Result<Counter> {
    let FillRequest { key_count, value_bytes, mut seed } = request;
    for key in cell.list_keys([VALUE_PREFIX]) {
        cell.delete(key);
    }
    for index in 0..key_count {
        cell.put(get_value_key(index), &Raw(generate_bytes(&mut seed, value_bytes)));
    }
    cell.put(KEY_COUNT_KEY, &key_count);
    get(cell, NoPayload)
}

/// Overwrites `length` bytes of one value with random bytes. `index` and `offset` wrap around.
fn edit(cell: &mut Cell, request: Option<EditRequest>) -> Result<Counter> {
    let EditRequest { index, offset, length } = request.unwrap_or_default();
    let key_count: u64 = cell.get(KEY_COUNT_KEY)?.unwrap_or(0);
    ensure!(key_count > 0, "the cell has no values; call fill first");
    let key = get_value_key((index % key_count) as u16);
    let value_bytes = cell.get_length(key).unwrap_or(0);
    let length = length.min(value_bytes);
    let offset = offset % (value_bytes - length + 1) as u64;
    let data = generate_bytes(&mut cell.generate_random(), length);
    cell.write_range(key, offset as usize, &data);
    increment_counter(cell)
}

/// Replaces every byte of every value.
fn rewrite(cell: &mut Cell, RewriteRequest { mut seed }: RewriteRequest) -> Result<Counter> {
    for key in cell.list_keys([VALUE_PREFIX]) {
        let value_bytes = cell.get_length(&key).unwrap_or(0);
        cell.put(key, &Raw(generate_bytes(&mut seed, value_bytes)));
    }
    increment_counter(cell)
}

fn get(cell: &Cell, _: NoPayload) -> Result<Counter> {
    Ok(Counter { value: cell.get(COUNTER_KEY)?.unwrap_or(0) })
}

/// Returns the counter, and the total length and 32-bit FNV-1a hash of the values.
fn checksum(cell: &Cell, _: NoPayload) -> Result<Value> {
    let (mut hash, mut byte_count) = (0x811c_9dc5_u32, 0);
    for key in cell.list_keys([VALUE_PREFIX]) {
        let Raw(value) = cell.get::<Raw>(key)?.unwrap_or_default();
        byte_count += value.len();
        for byte in value {
            hash = (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
        }
    }
    Ok(json!({"value": get(cell, NoPayload)?.value, "checksum": hash, "bytes": byte_count}))
}

export_cell! { methods: [fill, edit, rewrite], read_only: [get, checksum] }

fn get_value_key(index: u16) -> [u8; 3] {
    let [high_byte, low_byte] = index.to_be_bytes();
    [VALUE_PREFIX, high_byte, low_byte]
}

fn increment_counter(cell: &mut Cell) -> Result<Counter> {
    let value = get(cell, NoPayload)?.value + 1;
    cell.put(COUNTER_KEY, &value);
    Ok(Counter { value })
}

/// Returns the next `length` bytes of the SplitMix64 sequence at `seed`, and advances `seed`.
fn generate_bytes(seed: &mut u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length.next_multiple_of(8)];
    for chunk in bytes.as_chunks_mut().0 {
        *seed = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let word = (*seed ^ (*seed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        *chunk = (word ^ (word >> 31)).to_le_bytes();
    }
    bytes.truncate(length);
    bytes
}
