//! Parsers of flag values that several commands share.

use std::time::Duration;

const MAX_SECONDS: f64 = 1e7;

/// Parses a number of seconds, which may have a fraction.
pub fn parse_seconds(text: &str) -> Result<Duration, String> {
    match text.parse() {
        Ok(seconds @ 0.0..=MAX_SECONDS) => Ok(Duration::from_secs_f64(seconds)),
        _ => Err(format!("expected a number of seconds from 0 to {MAX_SECONDS}, such as 2.5")),
    }
}
