//! Conversion of payloads, replies and state values to and from bytes.

use std::borrow::Cow;
use std::io;

use serde::{Deserialize, Serialize};

use crate::Result;
use crate::finite::assert_finite;

/// Implemented for every `Deserialize` type, as JSON, and for [`Raw`] and [`NoPayload`].
pub trait Decode<'a>: Sized {
    fn decode(bytes: &'a [u8]) -> Result<Self>;
}

/// Implemented for every `Serialize` type, as JSON, and for [`Raw`] and [`NoPayload`].
pub trait Encode {
    /// Panics if the value has no JSON representation, such as NaN or a map with tuple keys.
    fn encode(&self) -> Cow<'_, [u8]>;
}

/// Bytes that are not converted to or from JSON, such as binary data or the bare text `ON`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Raw<T = Vec<u8>>(pub T);

/// The payload type of a method that takes no input. It accepts and ignores any payload.
#[derive(Clone, Copy, Debug)]
pub struct NoPayload;

impl<'a, T: Deserialize<'a>> Decode<'a> for T {
    /// An empty payload is `null`, so that `Option<T>` makes a payload optional.
    fn decode(bytes: &'a [u8]) -> Result<Self> {
        let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
        Ok(serde_json::from_slice(if bytes.is_empty() { b"null" } else { bytes })?)
    }
}

impl<T: Serialize + ?Sized> Encode for T {
    fn encode(&self) -> Cow<'_, [u8]> {
        let (mut bytes, mut has_null) = (Vec::with_capacity(128), false);
        let formatter = NullDetector(&mut has_null);
        if let Err(error) =
            self.serialize(&mut serde_json::Serializer::with_formatter(&mut bytes, formatter))
        {
            panic!("cannot encode a value as JSON: {error}");
        }
        if has_null {
            assert_finite(self);
        }
        Cow::Owned(bytes)
    }
}

/// Records whether the output has a `null`. Only then can the value have a NaN or an infinity.
struct NullDetector<'a>(&'a mut bool);

impl serde_json::ser::Formatter for NullDetector<'_> {
    fn write_null<W: io::Write + ?Sized>(&mut self, writer: &mut W) -> io::Result<()> {
        *self.0 = true;
        writer.write_all(b"null")
    }
}

impl<'a, T: From<&'a [u8]>> Decode<'a> for Raw<T> {
    fn decode(bytes: &'a [u8]) -> Result<Self> {
        Ok(Self(bytes.into()))
    }
}

impl<T: AsRef<[u8]>> Encode for Raw<T> {
    fn encode(&self) -> Cow<'_, [u8]> {
        Cow::Borrowed(self.0.as_ref())
    }
}

impl Decode<'_> for NoPayload {
    fn decode(_: &[u8]) -> Result<Self> {
        Ok(Self)
    }
}

impl Encode for NoPayload {
    fn encode(&self) -> Cow<'_, [u8]> {
        Cow::Borrowed(&[])
    }
}
