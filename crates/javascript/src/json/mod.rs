//! Converts between JSON and JavaScript values.

mod decoder;
mod encoder;

pub use self::decoder::decode_value;
pub use self::encoder::{
    EncodeError, MAX_DEPTH, PathSegment, encode_value, format_path, format_value,
};
