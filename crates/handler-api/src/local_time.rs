//! Converts calendar time to local time.

use cellswarm_time_zone::find_time_zone;
use cellswarm_types::{CalendarTime, CellError, ErrorCode};
use jiff::{Timestamp, ZonedDateTime};

/// Clamps `unix_ms` to the years -9999 to 9999.
fn convert_to_zoned(unix_ms: i64, zone: &str) -> Result<ZonedDateTime, CellError> {
    let zone = find_time_zone(zone)
        .map_err(|error| ErrorCode::HandlerError.with_message(error.to_string()))?;
    let limit = if unix_ms < 0 { Timestamp::MIN } else { Timestamp::MAX };
    Ok(Timestamp::from_millisecond(unix_ms).unwrap_or(limit).to_zoned_datetime(zone))
}

/// Returns the local time of `zone` minus UTC, at `unix_ms`.
pub fn get_utc_offset_ms(unix_ms: i64, zone: &str) -> Result<i32, CellError> {
    Ok(convert_to_zoned(unix_ms, zone)?.offset().seconds() * 1000)
}

/// Returns the JSON of `CellLocalTime` in TypeScript, and of `LocalTime` in the SDK.
pub fn encode_local_time(calendar: &CalendarTime) -> Result<String, CellError> {
    let time = convert_to_zoned(calendar.unix_ms.try_into().unwrap_or(i64::MAX), &calendar.zone)?;
    let fields = serde_json::json!({
        "year": time.year(),
        "month": time.month(),
        "day": time.day(),
        "hour": time.hour(),
        "minute": time.minute(),
        "second": time.second(),
        "millisecond": time.millisecond(),
        "weekday": time.weekday().to_sunday_zero_offset(),
        "date": time.date().to_string(),
        "utcOffsetMinutes": time.offset().seconds() / 60,
        "timeZone": &*calendar.zone,
    });
    Ok(fields.to_string())
}
