//! The binary encoding (postcard) of messages and records.

use serde::{Deserialize, Serialize};

/// The input is not a valid encoding of the named type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding of {0}")]
pub struct DecodeError(pub &'static str);

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::with_capacity(64);
    encode_into(value, &mut output);
    output
}

/// Appends the encoding of `value` to `output`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, output: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(output)).expect("writing to a Vec cannot fail");
}

/// Unlike `postcard::to_io`, appends a single byte without a call of `memcpy`.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Decodes one `T` from the start of `input`, and ignores any bytes after it.
pub fn decode<'a, T: Deserialize<'a>>(mut input: &'a [u8]) -> Result<T, DecodeError> {
    decode_next(&mut input)
}

/// Decodes one `T` from the start of `input`, and advances `input` past it.
pub fn decode_next<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, remainder) =
        postcard::take_from_bytes(input).map_err(|_| DecodeError(std::any::type_name::<T>()))?;
    *input = remainder;
    Ok(value)
}

/// Equals [`encode_into`] for an unsigned integer, and is always inlined.
#[inline(always)]
pub fn append_varint(mut number: u64, output: &mut Vec<u8>) {
    while number >= 0x80 {
        output.push(number as u8 | 0x80);
        number >>= 7;
    }
    output.push(number as u8);
}

/// Equals [`decode_next`] for a `u64`, and is always inlined.
#[inline(always)]
pub fn decode_varint(input: &mut &[u8]) -> Result<u64, DecodeError> {
    let (mut number, mut shift) = (0, 0);
    while let Some(&byte) = input.split_off_first()
        && (shift < u64::BITS - 1 || byte <= 1)
    {
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
        shift += 7;
    }
    Err(DecodeError("varint"))
}

/// For `#[serde(deserialize_with)]` on a field that an earlier format lacks. The structure must be the
/// end of a checksummed input, because a malformed field also gives the default.
pub fn deserialize_appended_field<
    'de,
    T: Deserialize<'de> + Default,
    D: serde::Deserializer<'de>,
>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

/// For `#[serde(serialize_with)]` on a `&[u8]`, which serde otherwise writes byte by byte.
pub fn serialize_bytes<S: serde::Serializer>(
    bytes: &[u8],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// A length in some bits of a header byte. From `max_value` on, a later varint holds the excess.
pub(crate) struct LengthField {
    pub shift: u8,
    /// One less than a power of two.
    pub max_value: u8,
}

impl LengthField {
    pub fn get_bits(&self, length: usize) -> u8 {
        (length.min(self.max_value.into()) as u8) << self.shift
    }

    pub fn encode_extension(&self, length: usize, output: &mut Vec<u8>) {
        if let Some(excess) = length.checked_sub(self.max_value.into()) {
            append_varint(excess as u64, output);
        }
    }

    /// Returns the part of the length that `header` holds, and whether an extension follows.
    pub fn read_bits(&self, header: u8) -> (usize, bool) {
        let value = header >> self.shift & self.max_value;
        (value.into(), value == self.max_value)
    }

    /// Advances `input` past the extension, if there is one.
    pub fn decode_length(&self, header: u8, input: &mut &[u8]) -> Result<usize, DecodeError> {
        let (length, has_extension) = self.read_bits(header);
        let excess: usize = if has_extension { decode_next(input)? } else { 0 };
        Ok(excess.saturating_add(length))
    }
}
