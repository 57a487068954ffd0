//! Conversion of payloads, replies and state values to and from bytes.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::Result;

/// Implemented for every `Deserialize` type, as JSON, and for [`Raw`] and [`NoPayload`].
pub trait Decode<'a>: Sized {
    fn decode(bytes: &'a [u8]) -> Result<Self>;
}

/// Implemented for every `Serialize` type, as JSON, and for [`Raw`] and [`NoPayload`].
pub trait Encode {
    /// Panics if the value has no JSON representation, such as a map with tuples as keys.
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
        Ok(serde_json::from_slice(if bytes.is_empty() { b"null" } else { bytes })?)
    }
}

impl<T: Serialize + ?Sized> Encode for T {
    fn encode(&self) -> Cow<'_, [u8]> {
        match serde_json::to_vec(self) {
            Ok(bytes) => Cow::Owned(bytes),
            Err(error) => panic!("cannot encode a value as JSON: {error}"),
        }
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
