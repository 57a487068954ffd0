//! Reads the changes that storage format 1 wrote. They stay on disk until a checkpoint folds them.

use bytes::Bytes;
use serde::Deserialize;

use super::MALFORMED_DELTA;
use crate::Table;
use crate::codec::{DecodeError, decode_next};
use crate::patch::MAX_TARGET_BYTES;

#[derive(Deserialize)]
enum Change<'a> {
    Delete,
    Put(Bytes),
    /// A sequence of steps `(literal, copy_length, copy_offset)`.
    Patch(&'a [u8]),
}

/// Applies the key and change at the start of `input`, which follow their section.
pub(super) fn apply_change(table: &mut Table, input: &mut &[u8]) -> Result<(), DecodeError> {
    let (key, change): (&[u8], Change) = decode_next(input)?;
    let entry = match change {
        Change::Delete => None,
        Change::Put(entry) => Some(entry),
        Change::Patch(steps) => Some(apply_steps(table.get(key).ok_or(MALFORMED_DELTA)?, steps)?),
    };
    table.set(key, entry);
    Ok(())
}

fn apply_steps(source: &[u8], mut steps: &[u8]) -> Result<Bytes, DecodeError> {
    let mut target = Vec::new();
    while !steps.is_empty() {
        let (literal, length, offset): (&[u8], usize, usize) = decode_next(&mut steps)?;
        let copied = source.get(offset..).and_then(|remainder| remainder.get(..length));
        let copied = copied.filter(|_| target.len() <= MAX_TARGET_BYTES).ok_or(MALFORMED_DELTA)?;
        target.extend_from_slice(literal);
        target.extend_from_slice(copied);
    }
    Ok(target.into_boxed_slice().into())
}
