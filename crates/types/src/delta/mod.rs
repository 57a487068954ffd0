//! The difference between two [`Value`]s, as a sequence of changes to single keys.
//!
//! ```text
//! change   key length (3 bits), kind (2 bits), section (3 bits) | length extension | key | operand
//! checksum 0x20 | checksum of the whole value after the preceding changes (4 bytes)
//! ```
//!
//! A put has its whole key, and the entry as its operand. A patch or deletion applies to the first
//! key that is not less than the given one, so a byte or two usually name a key of any length.
//! A delta has no header, so the concatenation of consecutive deltas is itself a delta.
//! Each delta ends with a checksum, unless it is empty or was stored in format 1 or 2.

mod checksum;
mod format_1;

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use checksum::Checksum;
use smallvec::SmallVec;

use crate::codec::{DecodeError, LengthField, decode_next, encode_into};
use crate::patch::{apply_patch, create_patch};
use crate::{RangeWrite, Section, Table, Value};

const KEY_LENGTH: LengthField = LengthField { shift: 5, max_value: 7 };
const SECTION_MASK: u8 = 7;
const KIND_MASK: u8 = 3 << 3;
const FORMAT_1_KIND: u8 = 0;
const PUT_KIND: u8 = 1 << 3;
const PATCH_KIND: u8 = 2 << 3;
const DELETE_KIND: u8 = 3 << 3;
/// A change of format 1 has no key length in its header, so no change starts with this byte.
const CHECKSUM_HEADER: u8 = FORMAT_1_KIND | 1 << KEY_LENGTH.shift;
const MALFORMED_DELTA: DecodeError = DecodeError("delta");

type Key = SmallVec<[u8; 16]>;

/// Records the first previous value of each changed key, so that many writes merge into one change.
/// A builder serves one value, and must perform every change of it.
#[derive(Debug, Default)]
pub struct DeltaBuilder {
    originals: BTreeMap<(Section, Key), Option<Bytes>>,
    /// The checksum of the value as of the previous delta, if there was one.
    checksum: Option<Checksum>,
}

impl DeltaBuilder {
    /// Performs [`Table::set`] on a section of `value`, and records the change.
    pub fn set(&mut self, value: &mut Value, section: Section, key: &[u8], entry: Option<Bytes>) {
        let previous = value[section].set(key, entry);
        self.originals.entry((section, Key::from_slice(key))).or_insert(previous);
    }

    /// Applies `write` to the state of `value`, and records the change.
    pub fn write_range(&mut self, value: &mut Value, write: &RangeWrite) {
        let state = &mut value[Section::State];
        let original = self.originals.entry((Section::State, Key::from_slice(&write.key)));
        original.or_insert_with(|| state.get(&write.key).map(Bytes::copy_from_slice));
        write.apply_to_table(state);
    }

    /// Returns the delta of all changes to `value` since the previous call.
    pub fn take_delta(&mut self, value: &Value) -> Bytes {
        let mut output = Vec::with_capacity(96);
        for ((section, key), original) in std::mem::take(&mut self.originals) {
            let table = &value[section];
            let (original, current) = (original.as_deref(), table.get(&key));
            if let Some(checksum) = &mut self.checksum {
                checksum.replace_entry(section, &key, original, current);
            }
            let mut write_change = |kind: u8, key: &[u8], operand: Option<&[u8]>| {
                output.push(KEY_LENGTH.get_bits(key.len()) | kind | section as u8);
                KEY_LENGTH.encode_extension(key.len(), &mut output);
                output.extend_from_slice(key);
                if let Some(operand) = operand {
                    encode_into(&operand.len(), &mut output);
                    output.extend_from_slice(operand);
                }
            };
            match (original, current) {
                (original, current) if original == current => {}
                (_, None) => write_change(DELETE_KIND, shorten_key(table, &key), None),
                (None, Some(current)) => write_change(PUT_KIND, &key, Some(current)),
                (Some(original), Some(current)) => {
                    let (prefix, patch) =
                        (shorten_key(table, &key), create_patch(original, current));
                    if prefix.len() + patch.len() < key.len() + current.len() {
                        write_change(PATCH_KIND, prefix, Some(&patch));
                    } else {
                        write_change(PUT_KIND, &key, Some(current));
                    }
                }
            }
        }
        if !output.is_empty() {
            let checksum = self.checksum.get_or_insert_with(|| Checksum::from_value(value));
            encode_into(&(CHECKSUM_HEADER, checksum.0.to_le_bytes()), &mut output);
        }
        output.into()
    }
}

/// Returns the shortest prefix of `key` that is above all lower keys of `table`. Changes are in key
/// order, so those keys are the same when the change to `key` is applied.
fn shorten_key<'a>(table: &Table, key: &'a [u8]) -> &'a [u8] {
    let length = table.get_previous_key(key).map_or(0, |previous_key| {
        std::iter::zip(previous_key, key).take_while(|(left, right)| left == right).count() + 1
    });
    &key[..length]
}

/// A value to which deltas are being applied. One check at the end covers all of them.
#[derive(Clone, Debug)]
pub struct UnverifiedValue {
    value: Value,
    /// The last checksum in the deltas so far.
    expected_checksum: Option<Checksum>,
}

impl UnverifiedValue {
    pub fn new(value: Value) -> Self {
        Self { value, expected_checksum: None }
    }

    /// After an error the value is partly changed and must be discarded.
    pub fn apply_delta(&mut self, mut delta: &[u8]) -> Result<(), DecodeError> {
        while let Some(&header) = delta.split_off_first() {
            let table = &mut self.value[Section::ALL[usize::from(header & SECTION_MASK)]];
            if header == CHECKSUM_HEADER {
                self.expected_checksum =
                    Some(Checksum(u32::from_le_bytes(decode_next(&mut delta)?)));
            } else if header & KIND_MASK == FORMAT_1_KIND {
                format_1::apply_change(table, &mut delta)?;
            } else {
                apply_change(table, header, &mut delta)?;
            }
        }
        Ok(())
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        self.value.estimate_memory_bytes()
    }

    /// Returns the value if it equals that of the last delta's author. Hashes the whole value.
    pub fn verify_checksum(self) -> Result<Value, DecodeError> {
        match self.expected_checksum {
            Some(expected) if expected != Checksum::from_value(&self.value) => Err(MALFORMED_DELTA),
            _ => Ok(self.value),
        }
    }
}

impl Value {
    /// Applies `delta` and verifies its checksum. After an error the value must be discarded.
    pub fn apply_delta(&mut self, delta: &[u8]) -> Result<(), DecodeError> {
        let mut value = UnverifiedValue::new(std::mem::take(self));
        value.apply_delta(delta)?;
        *self = value.verify_checksum()?;
        Ok(())
    }
}

/// Applies the change that starts with `header` and continues in `input`.
fn apply_change(table: &mut Table, header: u8, input: &mut &[u8]) -> Result<(), DecodeError> {
    let key_length = KEY_LENGTH.decode_length(header, input)?;
    let key = input.split_off(..key_length).ok_or(MALFORMED_DELTA)?;
    if header & KIND_MASK == PUT_KIND {
        table.set(key, Some(decode_next(input)?));
        return Ok(());
    }
    let (key, original) = table.iter_from(Bound::Included(key)).next().ok_or(MALFORMED_DELTA)?;
    let entry = match header & KIND_MASK {
        PATCH_KIND => Some(apply_patch(original, decode_next(input)?)?.into()),
        _ => None,
    };
    let key = Key::from_slice(key);
    table.set(&key, entry);
    Ok(())
}
