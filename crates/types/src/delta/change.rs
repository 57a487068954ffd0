//! Finds the parts of a change without the value to which it applies.

use super::{DELETE_KIND, FORMAT_1_KIND, KEY_LENGTH, KIND_MASK, PATCH_KIND, SECTION_MASK};
use crate::Section;
use crate::codec::LengthField;
use crate::patch::{COPY_LENGTH, JUMP_STEP, LITERAL_LENGTH};

/// The parts into which the bytes of a change are divided.
#[derive(Clone, Copy)]
pub(super) enum Part {
    /// The header, the lengths and the patch steps.
    Shape,
    /// The key, the entry, the literals, and the offsets of edits in a long entry.
    Data,
}

pub(super) trait ChangeReader {
    /// Returns the next `length` bytes of the change, which belong to `part`.
    fn read_bytes(&mut self, part: Part, length: usize) -> Option<&[u8]>;
}

impl ChangeReader for &[u8] {
    fn read_bytes(&mut self, _: Part, length: usize) -> Option<&[u8]> {
        self.split_off(..length)
    }
}

/// Reads one change, and returns its section. Returns `None` for a checksum, a change of format 1,
/// or malformed input.
pub(super) fn read_change(reader: &mut impl ChangeReader) -> Option<Section> {
    let mut reader = LimitedReader { reader, remaining_bytes: usize::MAX };
    let header =
        reader.read_byte(Part::Shape).filter(|header| header & KIND_MASK != FORMAT_1_KIND)?;
    let key_length = reader.read_length(Part::Shape, &KEY_LENGTH, header)?;
    reader.read_bytes(Part::Data, key_length)?;
    reader.remaining_bytes =
        if header & KIND_MASK == DELETE_KIND { 0 } else { reader.read_varint(Part::Shape)? };
    while header & KIND_MASK == PATCH_KIND && reader.remaining_bytes > 0 {
        match reader.read_byte(Part::Shape)? {
            JUMP_STEP => _ = reader.read_varint(Part::Shape)?,
            step => {
                reader.read_length(Part::Data, &COPY_LENGTH, step)?;
                let literal_length = reader.read_length(Part::Shape, &LITERAL_LENGTH, step)?;
                reader.read_bytes(Part::Data, literal_length)?;
            }
        }
    }
    reader.read_bytes(Part::Data, reader.remaining_bytes)?;
    Some(Section::ALL[usize::from(header & SECTION_MASK)])
}

/// Returns the section of each change of `delta`, up to its first checksum.
pub fn list_changed_sections(mut delta: &[u8]) -> impl Iterator<Item = Section> {
    std::iter::from_fn(move || read_change(&mut delta))
}

struct LimitedReader<'a, R> {
    reader: &'a mut R,
    remaining_bytes: usize,
}

impl<R: ChangeReader> LimitedReader<'_, R> {
    #[inline]
    fn read_bytes(&mut self, part: Part, length: usize) -> Option<&[u8]> {
        self.remaining_bytes = self.remaining_bytes.checked_sub(length)?;
        self.reader.read_bytes(part, length)
    }

    #[inline]
    fn read_byte(&mut self, part: Part) -> Option<u8> {
        self.read_bytes(part, 1)?.first().copied()
    }

    /// Four bytes hold every length of a valid delta.
    fn read_varint(&mut self, part: Part) -> Option<usize> {
        let mut number = 0;
        for shift in [0, 7, 14, 21] {
            let byte = self.read_byte(part)?;
            number |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }

    fn read_length(&mut self, part: Part, field: &LengthField, header: u8) -> Option<usize> {
        let (length, has_extension) = field.read_bits(header);
        Some(length + if has_extension { self.read_varint(part)? } else { 0 })
    }
}
