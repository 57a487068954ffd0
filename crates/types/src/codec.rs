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
    postcard::to_io(value, output).expect("writing to a Vec cannot fail");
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

/// For `#[serde(serialize_with)]` on a `&[u8]`, which serde otherwise writes byte by byte.
pub fn serialize_bytes<S: serde::Serializer>(
    bytes: &[u8],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}
