//! The bodies and query strings of `/v1/cells`.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The server-sent event that reports events which are no longer stored. Its data is `{}`.
/// A cell cannot emit it, because event names cannot contain `$`.
pub const GAP_EVENT: &str = "$gap";
/// The last server-sent event of a stream that fails. Its data is a [`crate::ErrorBody`].
pub const ERROR_EVENT: &str = "$error";
/// The suffix of an event's name if its data is in base64, because the payload is not UTF-8 or
/// contains a carriage return, which server-sent events cannot carry.
pub const BASE64_EVENT_SUFFIX: &str = ";base64";
/// An event stream sends an event or a comment about this often while the cell's majority answers.
pub const EVENT_HEARTBEAT_MS: u32 = 2_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CellInfo {
    /// `TYPE/NAME`.
    pub cell: String,
    pub version: u64,
    pub epoch: u64,
    /// The name of the node that runs the cell.
    pub host: String,
    /// The voters of the committed config, in order of host preference.
    pub replicas: Vec<ReplicaInfo>,
    pub ballot_round: u64,
    /// The deployment that last wrote the state.
    pub deployment: u32,
    pub key_count: u64,
    pub state_bytes: u64,
    pub sender_count: u64,
    pub sender_bytes: u64,
    pub outbox_count: u64,
    /// True if the cell was deleted. Its replicas keep only its version and deduplication records.
    #[serde(default)]
    pub is_deleted: bool,
    pub current_values: Vec<CurrentValueInfo>,
    pub timers: Vec<TimerInfo>,
    /// The most recent first.
    pub errors: Vec<crate::ErrorInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CurrentValueInfo {
    /// The event's name, followed by `;base64` if `payload` is in base64.
    pub name: String,
    pub token: String,
    pub payload: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause_id: Option<String>,
    #[serde(flatten)]
    pub expiry: crate::EventExpiry,
}

/// A voter. If it is no longer a member, `name` is its replica ID and its labels are empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaInfo {
    pub name: String,
    pub power: String,
    pub rack: String,
    #[serde(default)]
    pub zone: String,
    pub replica_id: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TimerInfo {
    pub name: String,
    pub method: String,
    /// The time until the next firing or retry. Null for a parked one-shot timer.
    pub due_in_ms: Option<u64>,
    pub period_ms: Option<u64>,
    pub cron: Option<String>,
    /// In RFC 3339 format.
    pub at: Option<String>,
    pub status: TimerStatus,
    /// The number of consecutive failed runs.
    pub attempt_count: u32,
    /// The start of the last run's error, if it failed.
    pub error: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum TimerStatus {
    Pending,
    /// Its last run failed, and will be repeated.
    Retrying,
    /// Its last run failed, and is not repeated because a later timer has succeeded.
    Parked,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct ForceQuery {
    /// Proceeds although pending timers, sends or commands may be dropped or fail.
    pub force: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct DryRunQuery {
    /// As in the deployment.
    pub force: bool,
    /// The bytes that other planned changes add to the catalog, which must also fit.
    pub reserved_bytes: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CellVersion {
    /// A committed version, usable as `Cell-Since`. It is 0 if the cell does not exist.
    pub version: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct CellListQuery {
    /// Lists only cells of this type.
    #[serde(rename = "type")]
    pub type_name: Option<String>,
    /// Lists only cells whose `TYPE/NAME` contains this text, in any letter case.
    pub search: Option<String>,
    /// The `next` of the previous page.
    pub after: Option<String>,
    /// The maximum number of cells: 1 to 10,000, by default 1,000.
    pub limit: Option<u32>,
    /// Also lists the deleted cells, as a backup needs.
    pub include_deleted: Option<bool>,
    /// Omits the cells of each part of the directory that does not answer within a second, instead
    /// of failing. Use it with `include_deleted` during a large outage.
    pub skip_unavailable: Option<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CellList {
    /// Distinguishes cells of the same name in different swarms.
    pub swarm_id: String,
    /// `TYPE/NAME` of each cell, in directory order.
    pub cells: Vec<String>,
    /// The `after` of the next page; null on the last page.
    pub next: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct StateQuery {
    /// Lists only keys with this prefix.
    pub prefix: Option<String>,
    /// The `next` of the previous page.
    pub after: Option<String>,
    /// If true, one page has all keys, and so one version. Separate pages can differ in `version`.
    pub all: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StateList {
    pub version: u64,
    /// In key order.
    pub entries: Vec<StateEntry>,
    /// The `after` of the next page; null on the last page.
    pub next: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StateEntry {
    pub key: String,
    pub value: String,
    /// True if `key` and `value` are in base64, because one of them is not UTF-8.
    pub is_base64: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CellTarget {
    /// The members on which placement puts the cell now. Its replicas differ until they have moved.
    pub replicas: Vec<ReplicaInfo>,
}
