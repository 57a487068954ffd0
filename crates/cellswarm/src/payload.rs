//! The printable form of a reply or event payload, which may be any bytes.

use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Serialize, Serializer};
use serde_json::value::RawValue;

/// Flattened into a JSON object, it is the field `payload`, `payload_text` or `payload_base64`.
#[derive(Serialize)]
pub enum Payload {
    #[serde(rename = "payload")]
    Json(Box<RawValue>),
    #[serde(rename = "payload_text")]
    Text(String),
    #[serde(rename = "payload_base64", serialize_with = "serialize_base64")]
    Bytes(Vec<u8>),
}

impl Payload {
    /// JSON stays text, because parsing would round its numbers. It becomes one line: valid JSON
    /// has tabs and line breaks only between tokens.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        serde_json::from_slice::<&RawValue>(bytes)
            .and_then(|json| RawValue::from_string(json.get().replace(['\t', '\r', '\n'], "")))
            .map(Self::Json)
            .or_else(|_| str::from_utf8(bytes).map(|text| Self::Text(text.into())))
            .unwrap_or_else(|_| Self::Bytes(bytes.to_vec()))
    }
}

fn serialize_base64<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&BASE64_STANDARD.encode(bytes))
}

/// Escapes ASCII control characters, so that a payload cannot send commands to the terminal.
impl fmt::Display for Payload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Json(value) => value.fmt(formatter),
            Self::Text(text) => text.as_bytes().escape_ascii().fmt(formatter),
            Self::Bytes(bytes) => bytes.escape_ascii().fmt(formatter),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uses_base64_only_for_invalid_utf_8() {
        let cases: [(&[u8], &str); 3] = [
            (b"\"OFF\"", r#"{"payload":"OFF"}"#),
            (b"OFF", r#"{"payload_text":"OFF"}"#),
            (b"\xff", r#"{"payload_base64":"/w=="}"#),
        ];
        for (bytes, expected) in cases {
            assert_eq!(serde_json::to_string(&Payload::from_bytes(bytes)).unwrap(), expected);
        }
    }
}
