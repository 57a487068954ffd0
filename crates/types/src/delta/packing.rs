//! Shortens the deltas that share a message. Cells of one type change alike, so the *shapes* of
//! their changes repeat: the headers, lengths and patch steps. Each shape is sent once.
//!
//! ```text
//! change  is last of its delta (1 bit), a checksum follows (1 bit), shape index (6 bits) | data
//! ```
//!
//! # Invariant
//!
//! Keys and entries are never compared, so a message's length does not show whether two cells have
//! equal data.

use bytes::Bytes;
use smallvec::SmallVec;

use super::change::{ChangeReader, Part, read_change};
use super::{CHECKSUM_HEADER, MALFORMED_DELTA};
use crate::codec::{DecodeError, decode_next, encode_into};

const IS_LAST: u8 = 1 << 7;
const HAS_CHECKSUM: u8 = 1 << 6;
const INDEX_MASK: u8 = HAS_CHECKSUM - 1;
/// The whole change follows, and its shape gets the next index.
const NEW_SHAPE: u8 = INDEX_MASK;
/// A whole delta follows, after its length.
const UNPACKED_DELTA: u8 = INDEX_MASK - 1;
const MAX_SHAPE_COUNT: usize = UNPACKED_DELTA as usize;
const CHECKSUM_BYTES: usize = 4;

/// Only a shape that fits into `bytes` gets an index.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Shape {
    length: u8,
    bytes: [u8; 15],
}

impl Shape {
    fn push_byte(&mut self, byte: u8) {
        if let Some(slot) = self.bytes.get_mut(usize::from(self.length)) {
            *slot = byte;
        }
        self.length = self.length.saturating_add(1);
    }
}

/// Packs or unpacks the deltas of one message, in order.
#[derive(Default)]
pub struct DeltaPacker {
    shapes: SmallVec<[Shape; 32]>,
}

impl DeltaPacker {
    /// Appends `delta` to `output`. Any bytes are accepted, and unpack unchanged.
    pub fn pack_delta(&mut self, delta: &Bytes, output: &mut Vec<u8>) {
        let (output_length, shape_count) = (output.len(), self.shapes.len());
        if self.pack_changes(delta, output).is_none() {
            output.truncate(output_length);
            self.shapes.truncate(shape_count);
            encode_into(&(UNPACKED_DELTA | IS_LAST, delta), output);
        }
    }

    /// Appends the first delta of `input` to `output`, and advances `input` past it.
    pub fn unpack_delta(
        &mut self,
        input: &mut &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        while self.unpack_change(input, output).ok_or(MALFORMED_DELTA)? & IS_LAST == 0 {}
        Ok(())
    }

    fn pack_changes(&mut self, mut delta: &[u8], output: &mut Vec<u8>) -> Option<()> {
        loop {
            let tag_offset = output.len();
            output.push(NEW_SHAPE);
            let (shape, change) = split_change(&mut delta, output)?;
            if let Some(index) = self.shapes.iter().position(|other| *other == shape) {
                output[tag_offset] = index as u8;
            } else {
                self.add_shape(shape, change, output, tag_offset + 1);
            }
            if let Some(mut remainder) = delta.strip_prefix(&[CHECKSUM_HEADER]) {
                output.extend_from_slice(remainder.split_off(..CHECKSUM_BYTES)?);
                output[tag_offset] |= HAS_CHECKSUM;
                delta = remainder;
            }
            if delta.is_empty() {
                output[tag_offset] |= IS_LAST;
                return Some(());
            }
        }
    }

    /// Returns the first byte of the packed change.
    fn unpack_change(&mut self, input: &mut &[u8], output: &mut Vec<u8>) -> Option<u8> {
        let (tag, offset) = (*input.split_off_first()?, output.len());
        match tag & INDEX_MASK {
            UNPACKED_DELTA => output.extend_from_slice(decode_next(input).ok()?),
            NEW_SHAPE => {
                let (shape, change) = split_change(input, output)?;
                self.add_shape(shape, change, output, offset);
            }
            index => {
                let shape = &self.shapes.get(usize::from(index))?.bytes[..];
                read_change(&mut ChangeMerger { shape, data: input, output })?;
            }
        }
        if tag & HAS_CHECKSUM != 0 {
            output.push(CHECKSUM_HEADER);
            output.extend_from_slice(input.split_off(..CHECKSUM_BYTES)?);
        }
        Some(tag)
    }

    /// Gives `shape` the next index, and replaces `output` from `offset` on with the whole `change`.
    fn add_shape(&mut self, shape: Shape, change: &[u8], output: &mut Vec<u8>, offset: usize) {
        if usize::from(shape.length) <= shape.bytes.len() && self.shapes.len() < MAX_SHAPE_COUNT {
            self.shapes.push(shape);
        }
        output.truncate(offset);
        output.extend_from_slice(change);
    }
}

/// Removes the first change from `input`, appends its data to `data`, and returns it with its shape.
fn split_change<'a>(input: &mut &'a [u8], data: &mut Vec<u8>) -> Option<(Shape, &'a [u8])> {
    let mut splitter = ChangeSplitter { input, shape: Shape::default(), data };
    read_change(&mut splitter)?;
    Some((splitter.shape, input.split_off(..input.len() - splitter.input.len())?))
}

struct ChangeSplitter<'a> {
    input: &'a [u8],
    shape: Shape,
    data: &'a mut Vec<u8>,
}

impl ChangeReader for ChangeSplitter<'_> {
    #[inline]
    fn read_bytes(&mut self, part: Part, length: usize) -> Option<&[u8]> {
        let bytes = self.input.split_off(..length)?;
        match part {
            Part::Shape => bytes.iter().for_each(|&byte| self.shape.push_byte(byte)),
            Part::Data => self.data.extend_from_slice(bytes),
        }
        Some(bytes)
    }
}

/// The inverse of [`ChangeSplitter`].
struct ChangeMerger<'a, 'data> {
    shape: &'a [u8],
    data: &'a mut &'data [u8],
    output: &'a mut Vec<u8>,
}

impl ChangeReader for ChangeMerger<'_, '_> {
    #[inline]
    fn read_bytes(&mut self, part: Part, length: usize) -> Option<&[u8]> {
        let bytes = match part {
            Part::Shape => self.shape.split_off(..length),
            Part::Data => self.data.split_off(..length),
        };
        bytes.inspect(|bytes| self.output.extend_from_slice(bytes))
    }
}
