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

mod change;
mod checksum;
mod format_1;
mod packing;

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
pub use change::list_changed_sections;
pub(crate) use checksum::hash_state_entry;
use checksum::{Checksum, KeyHash};
pub use packing::DeltaPacker;
use smallvec::SmallVec;

use crate::codec::{DecodeError, LengthField, decode_next, encode_into};
use crate::patch::{apply_patch_into, create_patch_into, create_range_patch_into};
use crate::table::{Change, ChangeLog, Edit, get_key_prefix};
use crate::{RangeWrite, Section, Table, Value, Version};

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
/// A shorter entry is cheap to copy and to hash.
const MIN_LONG_ENTRY_BYTES: usize = 1024;
/// A longer range write is compared with the entry, to omit its unchanged bytes.
const MAX_SHORT_WRITE_BYTES: usize = 64;

type Key = SmallVec<[u8; 16]>;

/// Ordered by section and key. The prefix decides most comparisons.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct ChangedKey {
    section: Section,
    prefix: u64,
    key: Key,
}

impl ChangedKey {
    fn new(section: Section, key: &[u8]) -> Self {
        Self { section, prefix: get_key_prefix(key), key: Key::from_slice(key) }
    }
}

/// An entry as of the previous delta.
#[derive(Debug)]
enum Original {
    Entry(Option<Bytes>),
    /// Only the `bytes` at `offset` have been overwritten.
    Range {
        offset: usize,
        bytes: Box<[u8]>,
    },
}

impl Original {
    /// Turns a range into the whole entry. `edited` is the entry after the write of that range.
    fn restore_entry(&mut self, edited: Option<&[u8]>) {
        if let Self::Range { offset, bytes } = self {
            let mut entry = edited.expect("an edited entry exists").to_vec();
            entry[*offset..][..bytes.len()].copy_from_slice(bytes);
            *self = Self::Entry(Some(entry.into()));
        }
    }
}

/// Records the first previous value of each changed key, so that many writes merge into one change.
/// A builder serves one value, and must perform every change of it.
#[derive(Debug, Default)]
pub struct DeltaBuilder {
    originals: BTreeMap<ChangedKey, Original>,
    /// The checksum of the value as of the previous delta, if there was one.
    checksum: Option<Checksum>,
    /// The long entry that changed last, and its hash as of the previous delta. One short write
    /// to it needs neither a copy of the entry nor a comparison.
    long_entry: Option<(KeyHash, u32)>,
}

impl DeltaBuilder {
    /// Performs [`Table::set`] on a section of `value`, and records the change.
    pub fn set(&mut self, value: &mut Value, section: Section, key: &[u8], entry: Option<Bytes>) {
        let previous = value[section].set(key, entry);
        self.originals
            .entry(ChangedKey::new(section, key))
            .and_modify(|original| original.restore_entry(previous.as_deref()))
            .or_insert(Original::Entry(previous));
    }

    /// Applies `write` to the state of `value`, and records the change.
    pub fn write_range(&mut self, value: &mut Value, write: &RangeWrite) {
        let state = &mut value[Section::State];
        let original = self.originals.entry(ChangedKey::new(Section::State, &write.key));
        let entry = state.get(&write.key);
        original.and_modify(|original| original.restore_entry(entry)).or_insert_with(
            || match entry.zip(self.long_entry) {
                Some((entry, (key_hash, _)))
                    if write.data.len() <= MAX_SHORT_WRITE_BYTES
                        && key_hash == KeyHash::new(Section::State, &write.key) =>
                {
                    let bytes = entry[write.offset..][..write.data.len()].into();
                    Original::Range { offset: write.offset, bytes }
                }
                _ => Original::Entry(entry.map(Bytes::copy_from_slice)),
            },
        );
        write.apply_to_table(state);
    }

    /// Returns the delta of all changes to `value` since the previous call.
    pub fn take_delta(&mut self, value: &Value) -> Bytes {
        self.encode_delta(value, None)
    }

    /// Like [`Self::take_delta`], and lets `value` evict the changed pages. The delta creates `version`.
    pub fn take_paged_delta(&mut self, value: &mut Value, version: Version) -> Bytes {
        if !value[Section::State].is_paged() {
            return self.take_delta(value);
        }
        let mut state_changes = ChangeLog::default();
        let delta = self.encode_delta(value, Some(&mut state_changes));
        value[Section::State].record_changes(version, &state_changes);
        delta
    }

    fn encode_delta(&mut self, value: &Value, mut state_changes: Option<&mut ChangeLog>) -> Bytes {
        let (mut output, mut patch) =
            (Vec::with_capacity(48 + 24 * self.originals.len()), Vec::with_capacity(64));
        let long_entry = self.long_entry;
        for (ChangedKey { section, key, .. }, original) in std::mem::take(&mut self.originals) {
            // Changes are in key order, so the lower keys are the same when this one is applied.
            let (prefix, current) = value[section].get_with_short_key(&key);
            if let Some(checksum) = &mut self.checksum {
                let key_hash = KeyHash::new(section, &key);
                let original_hash = match (long_entry, &original) {
                    (Some((long_key_hash, hash)), _) if long_key_hash == key_hash => hash,
                    (_, Original::Entry(entry)) => key_hash.hash_entry(entry.as_deref()),
                    (_, Original::Range { .. }) => unreachable!("only `long_entry` has a range"),
                };
                let current_hash = key_hash.hash_entry(current);
                checksum.replace_hash(original_hash, current_hash);
                self.long_entry.take_if(|(long_key_hash, _)| *long_key_hash == key_hash);
                if current.is_some_and(|entry| entry.len() >= MIN_LONG_ENTRY_BYTES) {
                    self.long_entry = Some((key_hash, current_hash));
                }
            }
            let mut write_change = |edit: Edit| {
                if let (Some(changes), Section::State) = (&mut state_changes, section) {
                    changes.push_change(Change { version_step: 0, key: &key, edit });
                }
                let (kind, key, operand) = match edit {
                    Edit::Delete => (DELETE_KIND, prefix, None),
                    Edit::Put(entry) => (PUT_KIND, &key[..], Some(entry)),
                    Edit::Patch(patch) => (PATCH_KIND, prefix, Some(patch)),
                };
                output.push(KEY_LENGTH.get_bits(key.len()) | kind | section as u8);
                KEY_LENGTH.encode_extension(key.len(), &mut output);
                output.extend_from_slice(key);
                if let Some(operand) = operand {
                    encode_into(&operand.len(), &mut output);
                    output.extend_from_slice(operand);
                }
            };
            match (original, current) {
                (Original::Entry(original), current) if original.as_deref() == current => {}
                (_, None) => write_change(Edit::Delete),
                (Original::Range { offset, bytes }, Some(current)) => {
                    let data = &current[offset..][..bytes.len()];
                    if *data != *bytes {
                        create_range_patch_into(offset, data, &mut patch);
                        write_change(Edit::Patch(&patch));
                    }
                }
                (Original::Entry(None), Some(current)) => write_change(Edit::Put(current)),
                (Original::Entry(Some(original)), Some(current)) => {
                    create_patch_into(&original, current, &mut patch);
                    if prefix.len() + patch.len() < key.len() + current.len() {
                        write_change(Edit::Patch(&patch));
                    } else {
                        write_change(Edit::Put(current));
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

    /// After an error the value is partly changed and must be discarded. No page may be evicted.
    pub fn apply_delta(&mut self, mut delta: &[u8]) -> Result<(), DecodeError> {
        if !delta.is_empty() {
            self.value[Section::State].detach_base();
        }
        let mut buffer = Vec::new();
        while let Some(&header) = delta.split_off_first() {
            let table = &mut self.value[Section::ALL[usize::from(header & SECTION_MASK)]];
            if header == CHECKSUM_HEADER {
                self.expected_checksum =
                    Some(Checksum(u32::from_le_bytes(decode_next(&mut delta)?)));
            } else if header & KIND_MASK == FORMAT_1_KIND {
                format_1::apply_change(table, &mut delta)?;
            } else {
                apply_change(table, header, &mut delta, &mut buffer)?;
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

/// Applies the change that starts with `header` and continues in `input`. `buffer` is scratch space.
fn apply_change(
    table: &mut Table,
    header: u8,
    input: &mut &[u8],
    buffer: &mut Vec<u8>,
) -> Result<(), DecodeError> {
    let key_length = KEY_LENGTH.decode_length(header, input)?;
    let key = input.split_off(..key_length).ok_or(MALFORMED_DELTA)?;
    if header & KIND_MASK == PUT_KIND {
        table.set(key, Some(decode_next(input)?));
        return Ok(());
    }
    let (key, original) = table.iter_from(Bound::Included(key)).next().ok_or(MALFORMED_DELTA)?;
    let key = Key::from_slice(key);
    if header & KIND_MASK == DELETE_KIND {
        table.set(&key, None);
        return Ok(());
    }
    apply_patch_into(original, decode_next(input)?, buffer)?;
    if buffer.len() == original.len()
        && let Some(entry) = table.get_mut(&key)
    {
        entry.copy_from_slice(buffer);
    } else {
        table.set(&key, Some(std::mem::take(buffer).into()));
    }
    Ok(())
}
