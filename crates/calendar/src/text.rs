//! Calendar times in RFC 3339 format.

use cellswarm_types::{CellError, ErrorCode, UnixTime};
use jiff::{Span, SpanRelativeTo, Timestamp};

/// Returns UTC with milliseconds, so that the order of the texts is the order of the times.
pub fn format_unix_time(time: UnixTime) -> String {
    let timestamp =
        i64::try_from(time).ok().and_then(|time| Timestamp::from_millisecond(time).ok());
    format!("{:.3}", timestamp.unwrap_or(Timestamp::MAX))
}

/// Parses a duration such as `12h`, and ignores its sign.
pub fn parse_duration_ms(text: &str) -> Result<u64, CellError> {
    let duration =
        text.parse::<Span>().and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()));
    duration.map(|duration| duration.unsigned_abs().as_millis() as u64).map_err(|_| {
        let message = format!("\"{text:.64}\" must be a duration such as 15m, 12h or 2d");
        ErrorCode::InvalidRequest.with_message(message)
    })
}

/// Parses a time, or a duration before `now`. A time before 1970 becomes 0.
pub fn parse_past_time(text: &str, now: UnixTime) -> Result<UnixTime, CellError> {
    match (text.parse::<Timestamp>(), parse_duration_ms(text)) {
        (Ok(time), _) => Ok(time.as_millisecond().max(0) as UnixTime),
        (_, Ok(age_ms)) => Ok(now.saturating_sub(age_ms)),
        _ => Err(ErrorCode::InvalidRequest.with_message(format!(
            "\"{text:.64}\" must be a duration such as 12h or 2d, or an RFC 3339 time such as \
             2027-03-01T18:00:00Z"
        ))),
    }
}
