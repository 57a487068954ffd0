//! Byte-level patches: a target string as literals and copies of ranges of a source string.
//!
//! A patch is a sequence of steps that move a cursor through the source.
//!
//! ```text
//! jump   0 | source offset (varint)
//! edit   copy length (4 bits), literal length (4 bits) | length extensions (varints) | literal
//! ```
//!
//! An edit copies from the cursor, and then its literal replaces as many source bytes. The source
//! after the last step is copied too. A counter that changes in place therefore costs two bytes.

mod matching;

use std::ops::Range;

use crate::codec::{DecodeError, LengthField, decode_next, encode_into};

pub(crate) const JUMP_STEP: u8 = 0;
pub(crate) const COPY_LENGTH: LengthField = LengthField { shift: 4, max_value: 15 };
pub(crate) const LITERAL_LENGTH: LengthField = LengthField { shift: 0, max_value: 15 };
/// Bounds the memory that a malformed patch can allocate.
pub(crate) const MAX_TARGET_BYTES: usize = 16 << 20;

/// Returns a patch that turns `source` into `target`, in time linear in their lengths.
pub fn create_patch(source: &[u8], target: &[u8]) -> Vec<u8> {
    let mut output = Vec::with_capacity(48);
    create_patch_into(source, target, &mut output);
    output
}

/// Like [`create_patch`], and replaces the contents of `output`.
pub fn create_patch_into(source: &[u8], target: &[u8], output: &mut Vec<u8>) {
    output.clear();
    let mut writer =
        PatchWriter { source, target, output, target_offset: 0, cursor: 0, copy_length: 0 };
    matching::find_matches(&mut writer);
    writer.add_match(target.len(), source.len()..source.len());
    debug_assert_eq!(apply_patch(source, output).as_deref(), Ok(target));
}

/// Replaces `output` with a patch that overwrites the bytes at `offset` with nonempty `data`.
pub(crate) fn create_range_patch_into(offset: usize, data: &[u8], output: &mut Vec<u8>) {
    output.clear();
    encode_edit(offset, data, output);
}

fn encode_edit(copy_length: usize, literal: &[u8], output: &mut Vec<u8>) {
    output.push(COPY_LENGTH.get_bits(copy_length) | LITERAL_LENGTH.get_bits(literal.len()));
    COPY_LENGTH.encode_extension(copy_length, output);
    LITERAL_LENGTH.encode_extension(literal.len(), output);
    output.extend_from_slice(literal);
}

pub fn apply_patch(source: &[u8], patch: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let mut target = Vec::with_capacity(source.len());
    apply_patch_into(source, patch, &mut target)?;
    target.shrink_to_fit();
    Ok(target)
}

/// Like [`apply_patch`], and replaces the contents of `target`.
pub fn apply_patch_into(
    source: &[u8],
    mut patch: &[u8],
    target: &mut Vec<u8>,
) -> Result<(), DecodeError> {
    let (error, mut remainder) = (DecodeError("patch"), source);
    target.clear();
    while let Some(&step) = patch.split_off_first() {
        if step == JUMP_STEP {
            remainder = source.get(decode_next::<usize>(&mut patch)?..).ok_or(error)?;
            continue;
        }
        let copy_length = COPY_LENGTH.decode_length(step, &mut patch)?;
        let literal_length = LITERAL_LENGTH.decode_length(step, &mut patch)?;
        target.extend_from_slice(remainder.split_off(..copy_length).ok_or(error)?);
        target.extend_from_slice(patch.split_off(..literal_length).ok_or(error)?);
        remainder = remainder.get(literal_length..).unwrap_or_default();
        if target.len() > MAX_TARGET_BYTES {
            return Err(error);
        }
    }
    target.reserve_exact(remainder.len());
    target.extend_from_slice(remainder);
    Ok(())
}

/// Encodes a patch from matches in target order.
struct PatchWriter<'a> {
    source: &'a [u8],
    target: &'a [u8],
    output: &'a mut Vec<u8>,
    /// The end of the last match in the target.
    target_offset: usize,
    /// The end of the last match in the source.
    cursor: usize,
    /// The length of the last match, which is not in `output` yet.
    copy_length: usize,
}

impl PatchWriter<'_> {
    /// Declares that the target bytes at `target_offset` equal the source bytes in `source_range`.
    fn add_match(&mut self, target_offset: usize, source_range: Range<usize>) {
        let literal = &self.target[self.target_offset..target_offset];
        let needs_jump = self.source.len().min(self.cursor + literal.len()) != source_range.start;
        if !literal.is_empty() || (needs_jump && self.copy_length > 0) {
            encode_edit(std::mem::take(&mut self.copy_length), literal, self.output);
        }
        if needs_jump {
            encode_into(&(JUMP_STEP, source_range.start), self.output);
        }
        self.copy_length += source_range.len();
        (self.target_offset, self.cursor) = (target_offset + source_range.len(), source_range.end);
    }
}
