//! The properties that several fuzz targets check.

use std::fmt::Debug;

use cellswarm_types::Value;
use cellswarm_types::codec::{decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Asserts that a `T` that decodes from `bytes` is unchanged by encoding and decoding it again.
pub fn check_round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(bytes: &[u8]) {
    if let Ok(decoded) = decode::<T>(bytes) {
        assert_eq!(decode(&encode(&decoded)), Ok(decoded));
    }
}

pub fn check_value_round_trip(value: Value) {
    assert_eq!(Value::decode(&value.encode()), Ok(value));
}
