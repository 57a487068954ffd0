//! The streams that carry the events of many cells.

use cellswarm_types::{CellError, CellPattern};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The server-sent event that reports one cell of a pattern as unavailable. The stream continues.
pub const UNAVAILABLE_EVENT: &str = "$unavailable";

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    /// The cells' type, in which `*` matches any text. The default is `*`.
    #[serde(rename = "type")]
    pub type_pattern: Option<String>,
    /// The cells' name, in which `*` matches any text. The default is `*`.
    #[serde(rename = "name")]
    pub name_pattern: Option<String>,
    /// Selects only the events of this name.
    pub event: Option<String>,
    /// If true, each cell's events follow its current values.
    pub current: Option<bool>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CellEventQuery {
    /// If true, the stream starts with the cell's current values, and repeats them after a gap.
    pub current: Option<bool>,
}

impl EventQuery {
    pub fn new(pattern: &CellPattern, event_name: Option<&str>) -> Self {
        let (type_pattern, name_pattern) = pattern.split_parts();
        Self {
            type_pattern: Some(type_pattern.to_owned()),
            name_pattern: Some(name_pattern.to_owned()),
            event: event_name.map(str::to_owned),
            current: None,
        }
    }

    /// An empty `type` counts as absent.
    pub fn parse_pattern(&self) -> Result<CellPattern, CellError> {
        let type_pattern = self.type_pattern.as_deref().filter(|text| !text.is_empty());
        let name_pattern = self.name_pattern.as_deref().unwrap_or("*");
        format!("{}/{name_pattern}", type_pattern.unwrap_or("*")).parse()
    }
}

/// The data of each server-sent event in a stream of many cells.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EventEnvelope {
    pub cell: String,
    /// The event's fencing token. In `$gap`, the highest token that a missing event can have.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
    /// The calendar time of the event, in RFC 3339.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payload: Option<String>,
    /// Identifies the first message of the chain that has led to the event, if that is tracked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause_id: Option<String>,
    #[serde(flatten)]
    pub expiry: EventExpiry,
}

/// When an event expires, and what replaces it. A stream of one cell has these as fields of the
/// server-sent event.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EventExpiry {
    /// The remaining lifetime.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_in_ms: Option<u64>,
    /// The payload that becomes current at the expiry, or when the cell is deleted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fallback: Option<String>,
    /// Replaces `fallback` if that is not UTF-8, or contains a line break.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fallback_base64: Option<String>,
    /// True if the event is the fallback of an earlier one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_fallback: bool,
}
