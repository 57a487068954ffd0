//! The difference between two [`Value`]s, as a sequence of changes to single keys.
//!
//! ```text
//! change   key length (3 bits), kind (2 bits), section (3 bits) | length extension | key | operand
//! ```
//!
//! A put has its whole key, and the entry as its operand. A patch or deletion applies to the first
//! key that is not less than the given one, so a byte or two usually name a key of any length.
//! A delta has no header, so the concatenation of consecutive deltas is itself a delta.

mod format_1;

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use smallvec::SmallVec;

use crate::codec::{DecodeError, LengthField, decode_next, encode_into};
use crate::patch::{apply_patch, create_patch};
use crate::{Section, Table, Value};

const KEY_LENGTH: LengthField = LengthField { shift: 5, max_value: 7 };
const SECTION_MASK: u8 = 7;
const KIND_MASK: u8 = 3 << 3;
const FORMAT_1_KIND: u8 = 0;
const PUT_KIND: u8 = 1 << 3;
const PATCH_KIND: u8 = 2 << 3;
const DELETE_KIND: u8 = 3 << 3;
const MALFORMED_DELTA: DecodeError = DecodeError("delta");

type Key = SmallVec<[u8; 16]>;

/// Records the first previous value of each changed key, so that many writes merge into one change.
#[derive(Debug, Default)]
pub struct DeltaBuilder {
    originals: BTreeMap<(Section, Key), Option<Bytes>>,
}

impl DeltaBuilder {
    /// Performs [`Table::set`] on a section of `value`, and records the change.
    pub fn set(&mut self, value: &mut Value, section: Section, key: &[u8], entry: Option<Bytes>) {
        let previous = value[section].set(key, entry);
        self.originals.entry((section, Key::from_slice(key))).or_insert(previous);
    }

    /// Returns the delta of all changes to `value` since the previous call.
    pub fn take_delta(&mut self, value: &Value) -> Bytes {
        let mut output = Vec::with_capacity(96);
        for ((section, key), original) in std::mem::take(&mut self.originals) {
            let table = &value[section];
            let mut write_change = |kind: u8, key: &[u8], operand: Option<&[u8]>| {
                output.push(KEY_LENGTH.get_bits(key.len()) | kind | section as u8);
                KEY_LENGTH.encode_extension(key.len(), &mut output);
                output.extend_from_slice(key);
                if let Some(operand) = operand {
                    encode_into(&operand.len(), &mut output);
                    output.extend_from_slice(operand);
                }
            };
            match (original.as_deref(), table.get(&key)) {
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

impl Value {
    /// Applies `delta`. After an error the value is partly changed and must be discarded.
    pub fn apply_delta(&mut self, mut delta: &[u8]) -> Result<(), DecodeError> {
        while let Some(&header) = delta.split_off_first() {
            let table = &mut self[Section::ALL[usize::from(header & SECTION_MASK)]];
            if header & KIND_MASK == FORMAT_1_KIND {
                format_1::apply_change(table, &mut delta)?;
            } else {
                apply_change(table, header, &mut delta)?;
            }
        }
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
