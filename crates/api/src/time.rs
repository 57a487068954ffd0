//! The bodies of `/v1/time`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Calendar time on the answering node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TimeStatus {
    pub unix_ms: u64,
    /// RFC 3339, with the offset of `zone`.
    pub local_time: String,
    /// The IANA name of the site's time zone.
    pub zone: String,
    pub is_verified: bool,
    /// `operator`, `wall_clocks` or `time_sources`; null while the time is unverified.
    pub source: Option<String>,
    /// The nodes whose wall clocks count. If there is none, those of all members do.
    pub time_sources: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TimeSetting {
    /// RFC 3339, such as `2027-03-01T06:00:00+01:00`.
    pub time: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TimeZoneSetting {
    /// An IANA name, such as `Europe/Amsterdam`.
    pub zone: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TimeSourceSetting {
    /// The names of members. An empty list makes the wall clocks of all members count.
    pub nodes: Vec<String>,
}
