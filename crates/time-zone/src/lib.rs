//! Resolves IANA time zone names.
//!
//! # Invariant
//!
//! Only the database in the binary is read. Otherwise boards with different system databases would
//! disagree on local time.

use jiff::tz::{TimeZone, TimeZoneDatabase};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("time zone {0:?} is unknown; use an IANA name such as Europe/Amsterdam or UTC")]
pub struct UnknownTimeZone(String);

/// Ignores the case of `name`. Parsed zones are cached.
pub fn find_time_zone(name: &str) -> Result<TimeZone, UnknownTimeZone> {
    let zone = TimeZoneDatabase::bundled().get(name).ok().filter(|zone| !zone.is_unknown());
    zone.ok_or_else(|| UnknownTimeZone(name.chars().take(64).collect()))
}
