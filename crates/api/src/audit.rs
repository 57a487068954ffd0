//! The query string and body of `/v1/audit`.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

pub const MAX_AUDIT_PAGE_LENGTH: u32 = 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct AuditQuery {
    /// Lists only entries of this recent period, such as `1d`, or from this RFC 3339 time on.
    pub since: Option<String>,
    /// Lists only the entries of the tokens with this name.
    pub caller: Option<String>,
    /// Lists only the entries whose action or target contains this text.
    pub search: Option<String>,
    /// Lists only the call with this cause ID.
    pub cause: Option<String>,
    /// The `next` of the previous page.
    pub after: Option<String>,
    /// The maximum number of entries: 1 to 1,000, by default 200.
    pub limit: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditList {
    /// The newest first.
    pub entries: Vec<AuditEntry>,
    /// False if a cell of the log or a live node did not answer.
    pub is_complete: bool,
    /// The number of members that are down. They may hold entries that the log still lacks.
    pub down_node_count: u32,
    /// Entries up to this Unix time may have been evicted; null if none was.
    pub evicted_through_ms: Option<u64>,
    /// The `after` of the next page; null on the last page. Any page can be short, or empty.
    pub next: Option<String>,
}

/// The audit log stores this format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditEntry {
    /// The Unix time at which the node received the request.
    pub time_ms: u64,
    /// The token's name.
    pub caller: String,
    /// The ID in `token list`.
    pub token_id: String,
    /// Named after the command, such as `deploy`, `cell delete` or `call`.
    pub action: String,
    /// The cell, type or other object of the action. It can be empty.
    pub target: String,
    /// The method of a call, or the options of another action. It never has a payload.
    pub details: String,
    /// `ok`, `duplicate` for a call that had run before, or an error code. Null while
    /// the action runs, or if its node did not learn the outcome.
    pub outcome: Option<String>,
    /// For a call, the cause ID that its sends, timers and events inherit.
    pub cause_id: Option<String>,
    /// `http`, `binary` or `mqtt`.
    pub interface: String,
    pub node: String,
}
