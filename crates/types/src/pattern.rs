//! Patterns that select cells by name.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{CellError, CellName, ErrorCode};

/// `TYPE/NAME`, where each `*` matches any text within its part, as in `doser/room-3-*`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct CellPattern(String);

impl CellPattern {
    /// Returns true if the pattern can match a cell of `type_name`. System types never match.
    pub fn matches_type(&self, type_name: &str) -> bool {
        !type_name.starts_with('$') && matches_wildcards(self.split_parts().0, type_name)
    }

    pub fn matches_whole_type(&self, type_name: &str) -> bool {
        self.matches_type(type_name) && self.split_parts().1.bytes().all(|byte| byte == b'*')
    }

    pub fn matches_cell(&self, cell: &CellName) -> bool {
        self.matches_type(cell.type_name())
            && matches_wildcards(self.split_parts().1, cell.instance_name())
    }

    /// Returns the patterns of the type and of the name.
    pub fn split_parts(&self) -> (&str, &str) {
        self.0.split_once('/').expect("a validated pattern contains '/'")
    }
}

/// Takes linear time, because the leftmost match of each literal leaves the most for the next.
fn matches_wildcards(pattern: &str, text: &str) -> bool {
    let Some((prefix, rest)) = pattern.split_once('*') else { return pattern == text };
    let (middle, suffix) = rest.rsplit_once('*').unwrap_or(("", rest));
    let inner_text = text.strip_prefix(prefix).and_then(|text| text.strip_suffix(suffix));
    inner_text.is_some_and(|text| {
        middle
            .split('*')
            .try_fold(text, |text, literal| Some(text.split_once(literal)?.1))
            .is_some()
    })
}

impl FromStr for CellPattern {
    type Err = CellError;

    fn from_str(text: &str) -> Result<Self, CellError> {
        match text.replace('*', "x").parse::<CellName>() {
            Ok(_) => Ok(Self(text.to_owned())),
            Err(_) => Err(ErrorCode::InvalidRequest.with_message(format!(
                "cell pattern \"{text:.80}\" must be a valid TYPE/NAME, in which '*' matches any \
                 text, such as \"doser/room-3-*\""
            ))),
        }
    }
}

impl TryFrom<String> for CellPattern {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse().map_err(|error: CellError| error.message)
    }
}

impl fmt::Display for CellPattern {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn matches_by_backtracking(pattern: &[u8], text: &[u8]) -> bool {
        match pattern.split_first() {
            None => text.is_empty(),
            Some((b'*', rest)) => {
                (0..=text.len()).any(|index| matches_by_backtracking(rest, &text[index..]))
            }
            Some((byte, rest)) => {
                text.first() == Some(byte) && matches_by_backtracking(rest, &text[1..])
            }
        }
    }

    proptest! {
        #[test]
        fn agrees_with_backtracking(pattern in "[ab*]{0,6}", text in "[ab]{0,6}") {
            let expected = matches_by_backtracking(pattern.as_bytes(), text.as_bytes());
            prop_assert_eq!(matches_wildcards(&pattern, &text), expected);
        }
    }

    #[test]
    fn refuses_malformed_patterns_and_skips_system_cells() {
        for text in ["", "*", "doser", "doser/", "doser/a/b", "$catalog/*"] {
            assert!(text.parse::<CellPattern>().is_err(), "{text}");
        }
        let pattern: CellPattern = "*/*".parse().unwrap();
        assert!(!pattern.matches_cell(&CellName::new_system("catalog", "main")));
    }
}
