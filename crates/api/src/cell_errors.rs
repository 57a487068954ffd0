//! The query string and body of `/v1/errors`.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct FailingCellQuery {
    /// Lists only errors of this recent period, such as `12h`, or from this RFC 3339 time on. Timers
    /// that are still failing or parked are always listed.
    pub since: Option<String>,
    /// Lists only cells of this type.
    #[serde(rename = "type")]
    pub type_name: Option<String>,
    /// The `next` of the previous page.
    pub after: Option<String>,
    /// The maximum number of cells: 1 to 200, by default 100.
    pub limit: Option<u32>,
    /// The default is `name`.
    #[param(inline)]
    pub order: Option<FailingCellOrder>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum FailingCellOrder {
    #[default]
    Name,
    /// Cells with failing or parked timers first, and then the most recent error first. A cell that
    /// fails again between two requests can move to an earlier page.
    Recent,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FailingCellList {
    /// The number of matching cells on this and all later pages.
    pub cell_count: u64,
    /// In the requested order.
    pub cells: Vec<FailingCell>,
    /// The `after` of the next page; null on the last page.
    pub next: Option<String>,
    /// False if cells may be missing, because a node did not answer or a cell has no host.
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FailingCell {
    /// `TYPE/NAME`.
    pub cell: String,
    pub failing_timer_count: u32,
    pub parked_timer_count: u32,
    /// The most recent first.
    pub errors: Vec<ErrorInfo>,
}

/// The failures of one cell that have the same source, method, target, code and deployment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorInfo {
    /// `call`, `timer` or `send`.
    pub source: String,
    pub method: String,
    /// The name of the timer, or the destination of the send.
    pub target: Option<String>,
    pub code: String,
    /// The message of the last failure.
    pub message: String,
    pub count: u64,
    /// In RFC 3339 format.
    pub first_time: String,
    pub last_time: String,
    /// The latest deployment that the cell had run. Null for an error of release 0.5.0 or earlier.
    pub deployment: Option<u32>,
}
