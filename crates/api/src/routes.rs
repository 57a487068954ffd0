//! The bodies of `/v1/routes` and `/v1/mqtt/drops`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The MQTT 5 user property that holds an event's fencing token.
pub const EVENT_ID_PROPERTY: &str = "cell-event-id";
/// The MQTT 5 user property that marks the first delivery after lost events of its cell.
pub const EVENT_GAP_PROPERTY: &str = "cell-event-gap";

/// Connects MQTT topics to cells. It has either `method` or `event`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Route {
    /// A topic with at most one `{capture}` in each level.
    pub topic: String,
    /// `TYPE/NAME`. Like `method` and `event`, it may use the topic's captures.
    pub cell: String,
    /// The method that a publish to the topic calls.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub method: Option<String>,
    /// The event that is published to the topic.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub event: Option<String>,
    /// A JSON pointer to the part of the payload to pass on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    /// Replacements for the payload or its field, such as `true` to `ON`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub values: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RouteList {
    /// By route name.
    pub routes: BTreeMap<String, Route>,
}

/// The MQTT messages of one client and topic that one node has dropped for one reason.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DroppedMessages {
    pub node: String,
    pub client_id: String,
    pub topic: String,
    /// An error code, or a cause such as `unrouted` or `missing_field`.
    pub reason: String,
    /// Describes the latest drop.
    pub message: String,
    pub count: u64,
    /// The time since the latest drop.
    pub age_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DropList {
    /// The latest first.
    pub drops: Vec<DroppedMessages>,
    /// The nodes whose drops are missing from the list.
    pub unreachable_nodes: Vec<String>,
}
