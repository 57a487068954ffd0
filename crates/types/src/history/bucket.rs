//! The summary of the samples of one interval, and its lossless encoding.
//!
//! ```text
//! bucket  offset in its block (1 byte) | count, is unverified (1 bit), has a range (1 bit) | minimum | [maximum | mean]
//! number  zigzag digits, decimal places (3 bits); or 7, followed by the 8 bytes of an `f64`
//! ```

use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, append_varint, decode_next, decode_varint};

const DECIMAL_SCALES: [f64; 7] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6];
const BINARY_TAG: u64 = 7;
/// More digits would not be shorter than the binary form.
const MAX_DIGITS: f64 = (1_u64 << 45) as f64;
const MAX_COUNT: u64 = 1 << 53;
const MALFORMED_BUCKET: DecodeError = DecodeError("history bucket");

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bucket {
    pub minimum: f64,
    pub mean: f64,
    pub maximum: f64,
    pub count: u64,
    /// False if calendar time was unverified at one of the samples.
    pub is_time_verified: bool,
}

impl Bucket {
    pub fn from_sample(value: f64, is_time_verified: bool) -> Self {
        Self { minimum: value, mean: value, maximum: value, count: 1, is_time_verified }
    }

    pub(super) fn merge(&mut self, other: Self) {
        let (own_count, other_count) = (self.count as f64, other.count as f64);
        let count = own_count + other_count;
        let mut mean = (self.mean * own_count + other.mean * other_count) / count;
        if !mean.is_finite() {
            mean = self.mean * (own_count / count) + other.mean * (other_count / count);
        }
        self.minimum = self.minimum.min(other.minimum);
        self.maximum = self.maximum.max(other.maximum);
        self.mean = mean.max(self.minimum).min(self.maximum);
        self.count = (self.count + other.count).min(MAX_COUNT);
        self.is_time_verified &= other.is_time_verified;
    }

    pub(super) fn encode_into(&self, output: &mut Vec<u8>) {
        let has_range = self.minimum != self.maximum;
        let flags = u64::from(!self.is_time_verified) << 1 | u64::from(has_range);
        append_varint(self.count << 2 | flags, output);
        encode_number(self.minimum, output);
        if has_range {
            encode_number(self.maximum, output);
            encode_number(self.mean, output);
        }
    }

    pub(super) fn decode_next(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let header = decode_varint(input)?;
        let mut bucket = Self::from_sample(decode_number(input)?, header & 2 == 0);
        bucket.count = header >> 2;
        if header & 1 != 0 {
            (bucket.maximum, bucket.mean) = (decode_number(input)?, decode_number(input)?);
        }
        (1..=MAX_COUNT).contains(&bucket.count).then_some(bucket).ok_or(MALFORMED_BUCKET)
    }
}

fn encode_number(number: f64, output: &mut Vec<u8>) {
    for (tag, scale) in (0..).zip(DECIMAL_SCALES) {
        let digits = (number * scale).round();
        if digits.abs() < MAX_DIGITS && digits / scale == number {
            let digits = digits as i64;
            return append_varint(((digits << 1 ^ digits >> 63) as u64) << 3 | tag, output);
        }
    }
    append_varint(BINARY_TAG, output);
    output.extend(number.to_le_bytes());
}

fn decode_number(input: &mut &[u8]) -> Result<f64, DecodeError> {
    let header = decode_varint(input)?;
    let digits = (header >> 4) as i64 ^ -((header >> 3 & 1) as i64);
    match DECIMAL_SCALES.get((header & 7) as usize) {
        Some(scale) => Ok(digits as f64 / scale),
        None => Some(decode_next::<f64>(input)?).filter(|n| n.is_finite()).ok_or(MALFORMED_BUCKET),
    }
}
