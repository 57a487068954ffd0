//! Semantic equality of JSON texts: whitespace, field order, string escapes and number notation
//! are ignored. Numbers are compared as exact decimals, never as floats.
//!
//! Each text is converted to a canonical byte string in one pass. Trees of `serde_json::Value`
//! would round numbers, and would exceed the memory limit for values near the state limit.

use std::collections::BTreeMap;

use cellswarm_sdk::{Decode, Result, ensure};

/// Bounds the recursion, and with it the stack.
const MAX_DEPTH: usize = 64;

/// Both arguments must be valid JSON.
pub fn is_equal(left: &[u8], right: &[u8]) -> Result<bool> {
    Ok(left == right || Cursor(left).read_value(0)? == Cursor(right).read_value(0)?)
}

/// The unread remainder of a valid JSON text.
struct Cursor<'a>(&'a [u8]);

impl<'a> Cursor<'a> {
    fn read_value(&mut self, depth: usize) -> Result<Vec<u8>> {
        let mut output = Vec::new();
        self.append_value(&mut output, depth)?;
        Ok(output)
    }

    fn append_value(&mut self, output: &mut Vec<u8>, depth: usize) -> Result {
        ensure!(
            depth <= MAX_DEPTH,
            "cas cannot compare values nested deeper than {MAX_DEPTH} levels"
        );
        match self.peek_token() {
            b'[' => return self.append_array(output, depth),
            b'{' => return self.append_object(output, depth),
            b'"' => return self.append_string(output),
            _ => {}
        }
        match self.take_while(|byte| byte.is_ascii_alphanumeric() || b"+-.".contains(&byte)) {
            literal @ [b't' | b'f' | b'n', ..] => output.push(literal[0]),
            number => append_number(output, number)?,
        }
        Ok(())
    }

    // Fuel is charged for a whole function or loop body on entry, so the cases are not inlined.
    #[inline(never)]
    fn append_array(&mut self, output: &mut Vec<u8>, depth: usize) -> Result {
        output.extend(self.0.split_off_first());
        while self.peek_token() != b']' {
            self.append_value(output, depth + 1)?;
        }
        output.extend(self.0.split_off_first());
        Ok(())
    }

    #[inline(never)]
    fn append_object(&mut self, output: &mut Vec<u8>, depth: usize) -> Result {
        output.extend(self.0.split_off_first());
        let mut fields = BTreeMap::new();
        while self.peek_token() != b'}' {
            fields.insert(self.read_value(depth)?, self.read_value(depth + 1)?);
        }
        for (name, value) in fields {
            output.extend(name);
            output.extend(value);
        }
        output.extend(self.0.split_off_first());
        Ok(())
    }

    #[inline(never)]
    fn append_string(&mut self, output: &mut Vec<u8>) -> Result {
        let mut end = 1;
        while self.0[end] != b'"' {
            end += if self.0[end] == b'\\' { 2 } else { 1 };
        }
        let (literal, remainder) = self.0.split_at(end + 1);
        self.0 = remainder;
        output.push(b'"');
        output.extend(String::decode(literal)?.as_bytes());
        // A terminator that never occurs in UTF-8.
        output.push(0xff);
        Ok(())
    }

    /// Skips whitespace and separators, and returns the first byte of the next token.
    fn peek_token(&mut self) -> u8 {
        self.take_while(|byte| byte <= b' ' || byte == b',' || byte == b':');
        self.0[0]
    }

    fn take_while(&mut self, is_included: impl Fn(u8) -> bool) -> &'a [u8] {
        let length = self.0.iter().take_while(|byte| is_included(**byte)).count();
        self.0.split_off(..length).unwrap_or_default()
    }
}

/// Appends `0` for zero; otherwise the significant digits, the sign and the last digit's exponent.
#[inline(never)]
fn append_number(output: &mut Vec<u8>, number: &[u8]) -> Result {
    let (start, mut exponent, mut is_fraction) = (output.len(), 0, false);
    for (index, byte) in number.iter().enumerate() {
        match byte {
            b'-' => {}
            b'.' => is_fraction = true,
            b'e' | b'E' => {
                exponent += parse_exponent(&number[index + 1..])?;
                break;
            }
            digit => {
                exponent -= i64::from(is_fraction);
                if *digit != b'0' || output.len() > start {
                    output.push(*digit);
                }
            }
        }
    }
    if output.len() == start {
        output.push(b'0');
        return Ok(());
    }
    while output.pop_if(|digit| *digit == b'0').is_some() {
        exponent += 1;
    }
    output.push(if number[0] == b'-' { b'-' } else { b'+' });
    output.extend(exponent.to_le_bytes());
    Ok(())
}

#[inline(never)]
fn parse_exponent(text: &[u8]) -> Result<i64> {
    Ok(str::from_utf8(text)?.parse::<i32>()?.into())
}
