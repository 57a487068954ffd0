//! Calendar time in the site's time zone.

use serde::{Deserialize, Serialize};

/// The result of [`crate::Cell::get_local_time`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct LocalTime {
    pub year: i16,
    /// 1 to 12.
    pub month: u8,
    /// 1 to 31.
    pub day: u8,
    pub hour: u8,
    pub minute: u8,
    pub second: u8,
    pub millisecond: u16,
    /// 0 for Sunday to 6 for Saturday.
    pub weekday: u8,
    /// `YYYY-MM-DD`.
    pub date: String,
    /// Local time minus UTC.
    pub utc_offset_minutes: i32,
    /// An IANA name, such as `Europe/Amsterdam`.
    pub time_zone: String,
}
