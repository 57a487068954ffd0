//! Semantic equality of JSON texts: whitespace, field order, string escapes and number notation
//! are ignored. Numbers are compared as exact decimals, never as floats.

use std::collections::BTreeMap;

use cellswarm_sdk::serde_json::{from_str, value::RawValue};
use cellswarm_sdk::{Result, ensure};

/// Each level parses its text again, so this bounds the time as well as the stack.
const MAX_DEPTH: usize = 64;

/// Both arguments must be valid JSON without surrounding whitespace.
pub fn is_equal(left: &str, right: &str) -> Result<bool> {
    compare_values(left, right, 0)
}

fn compare_values(left: &str, right: &str, depth: usize) -> Result<bool> {
    if left == right {
        return Ok(true);
    }
    ensure!(depth <= MAX_DEPTH, "cas cannot compare values nested deeper than {MAX_DEPTH} levels");
    match (left.as_bytes()[0], right.as_bytes()[0]) {
        (b'"', b'"') => Ok(from_str::<String>(left)? == from_str::<String>(right)?),
        (b'[', b'[') => {
            let [left, right] = [left, right].map(from_str::<Vec<&RawValue>>);
            compare_elements(&left?, &right?, depth)
        }
        (b'{', b'{') => {
            let ((left_names, left), (right_names, right)) =
                (parse_fields(left)?, parse_fields(right)?);
            Ok(left_names == right_names && compare_elements(&left, &right, depth)?)
        }
        (b'-' | b'0'..=b'9', b'-' | b'0'..=b'9') => {
            Ok(normalize_number(left)? == normalize_number(right)?)
        }
        _ => Ok(false),
    }
}

fn compare_elements(left: &[&RawValue], right: &[&RawValue], depth: usize) -> Result<bool> {
    if left.len() != right.len() {
        return Ok(false);
    }
    for (left, right) in left.iter().zip(right) {
        if !compare_values(left.get(), right.get(), depth + 1)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns the names and the values of an object's fields, in order of name.
fn parse_fields(object: &str) -> Result<(Vec<String>, Vec<&RawValue>)> {
    Ok(from_str::<BTreeMap<String, &RawValue>>(object)?.into_iter().unzip())
}

/// Returns the sign, the significant digits and the exponent of the last one, or `None` for zero.
fn normalize_number(number: &str) -> Result<Option<(bool, Vec<u8>, i64)>> {
    let (mut digits, mut exponent, mut is_fraction) = (Vec::new(), 0, false);
    for (index, byte) in number.bytes().enumerate() {
        match byte {
            b'-' => {}
            b'.' => is_fraction = true,
            b'e' | b'E' => {
                exponent += i64::from(number[index + 1..].parse::<i32>()?);
                break;
            }
            digit => {
                exponent -= i64::from(is_fraction);
                if digit != b'0' || !digits.is_empty() {
                    digits.push(digit);
                }
            }
        }
    }
    while digits.pop_if(|digit| *digit == b'0').is_some() {
        exponent += 1;
    }
    Ok((!digits.is_empty()).then(|| (number.starts_with('-'), digits, exponent)))
}
