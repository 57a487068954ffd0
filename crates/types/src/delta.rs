//! The difference between two [`Value`]s, as a sequence of changes to single keys.
//!
//! A delta has no header, so the concatenation of consecutive deltas is itself a delta.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::codec::{DecodeError, decode_next, encode_into};
use crate::patch::{apply_patch, create_patch};
use crate::{Section, Value};

#[derive(Serialize, Deserialize)]
enum Change {
    Delete,
    Put(Bytes),
    Patch(Bytes),
}

/// Records the first previous value of each changed key, so that many writes merge into one change.
#[derive(Debug, Default)]
pub struct DeltaBuilder {
    originals: BTreeMap<(Section, SmallVec<[u8; 16]>), Option<Bytes>>,
}

impl DeltaBuilder {
    /// Performs [`crate::Table::set`] on a section of `value`, and records the change.
    pub fn set(&mut self, value: &mut Value, section: Section, key: &[u8], entry: Option<Bytes>) {
        let previous = value[section].set(key, entry);
        self.originals.entry((section, key.into())).or_insert(previous);
    }

    /// Returns the delta of all changes to `value` since the previous call.
    pub fn take_delta(&mut self, value: &Value) -> Bytes {
        let mut output = Vec::with_capacity(96);
        for ((section, key), original) in std::mem::take(&mut self.originals) {
            let change = match (original.as_ref(), value[section].get(&key)) {
                (original, current) if original == current => continue,
                (_, None) => Change::Delete,
                (original, Some(current)) => original
                    .map(|original| create_patch(original, current))
                    .filter(|patch| patch.len() < current.len())
                    .map_or_else(
                        || Change::Put(current.clone()),
                        |patch| Change::Patch(patch.into()),
                    ),
            };
            encode_into(&(section, &key[..], change), &mut output);
        }
        output.into()
    }
}

impl Value {
    /// Applies `delta`. After an error the value is partly changed and must be discarded.
    pub fn apply_delta(&mut self, mut delta: &[u8]) -> Result<(), DecodeError> {
        while !delta.is_empty() {
            let (section, key, change): (Section, &[u8], Change) = decode_next(&mut delta)?;
            let entry = match change {
                Change::Delete => None,
                Change::Put(entry) => Some(entry),
                Change::Patch(patch) => {
                    let original = self[section].get(key).ok_or(DecodeError("delta"))?;
                    Some(apply_patch(original, &patch)?.into())
                }
            };
            self[section].set(key, entry);
        }
        Ok(())
    }
}
