//! Converts between calendar time and the local time of a zone.

use cellswarm_time_zone::find_time_zone;
use cellswarm_types::UnixTime;
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use serde::{Deserialize, Serialize};

use crate::Occurrence;

/// A date and time without a zone, in seconds from 1970-01-01T00:00:00.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LocalTime(pub(crate) i64);

impl LocalTime {
    pub(crate) const NEVER: Self = Self(i64::MAX);

    pub(crate) fn from_unix_time(time: UnixTime, zone: &str) -> Self {
        let timestamp = Timestamp::from_second((time / 1000) as i64);
        timestamp.map_or(Self::NEVER, |time| Self::from_civil(get_zone(zone).to_datetime(time)))
    }

    pub(crate) fn from_civil(time: DateTime) -> Self {
        Offset::UTC.to_timestamp(time).map_or(Self::NEVER, |time| Self(time.as_second()))
    }

    pub(crate) fn to_civil(self) -> Option<DateTime> {
        Some(Offset::UTC.to_datetime(Timestamp::from_second(self.0).ok()?))
    }

    /// A skipped time is due at the jump. A repeated time is due at its first instance, unless that
    /// precedes `earliest`.
    pub(crate) fn resolve_occurrence(self, zone: &str, earliest: UnixTime) -> Occurrence {
        let unix_ms = self.find_unix_time(&get_zone(zone), earliest).unwrap_or(UnixTime::MAX);
        Occurrence { unix_ms, local_time: self }
    }

    fn find_unix_time(self, zone: &TimeZone, earliest: UnixTime) -> Option<UnixTime> {
        let convert = |time: Timestamp| time.as_millisecond().max(0) as UnixTime;
        let candidates = zone.to_ambiguous_timestamp(self.to_civil()?);
        let earlier = candidates.earlier().ok()?;
        Some(convert(match candidates.offset() {
            AmbiguousOffset::Gap { .. } => zone.following(earlier).next()?.timestamp(),
            _ if convert(earlier) < earliest => candidates.later().ok()?,
            _ => earlier,
        }))
    }
}

/// Returns the first change of the offset of `zone` after `time`.
pub(crate) fn find_next_transition(time: UnixTime, zone: &str) -> Option<UnixTime> {
    let start = Timestamp::from_second((time / 1000) as i64).ok()?;
    Some(get_zone(zone).following(start).next()?.timestamp().as_millisecond() as UnixTime)
}

/// If the local time of `time` occurs for the second time, returns the last instant before the step back.
pub(crate) fn find_first_instance_end(time: UnixTime, zone: &str) -> Option<UnixTime> {
    let first_instance = LocalTime::from_unix_time(time, zone).resolve_occurrence(zone, 0);
    let transition = find_next_transition(first_instance.unix_ms, zone)?;
    (transition <= time).then(|| transition - 1)
}

/// The site's zone was validated when it was set.
fn get_zone(name: &str) -> TimeZone {
    find_time_zone(name).unwrap_or(TimeZone::UTC)
}
