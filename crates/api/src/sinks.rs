//! HTTP endpoints that cells send to, and that receive streams of events.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// No response contains its URL or the values of its headers.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Sink {
    pub url: String,
    #[serde(default)]
    pub headers: BTreeMap<String, String>,
    /// PEM certificates to trust instead of the board's.
    pub ca_certificate: Option<String>,
    /// A pattern such as `bed/*`, whose cells' events the endpoint also receives.
    pub events: Option<String>,
    /// Selects the events of one name.
    pub event: Option<String>,
    #[serde(default)]
    pub format: SinkFormat,
}

impl fmt::Debug for Sink {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Sink").field("events", &self.events).finish_non_exhaustive()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SinkFormat {
    #[default]
    Json,
    /// InfluxDB's line protocol.
    Influx,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SinkInfo {
    pub name: String,
    /// The scheme, host and port of the URL.
    pub origin: String,
    pub header_names: Vec<String>,
    pub events: Option<String>,
    pub event: Option<String>,
    pub format: SinkFormat,
    /// Absent without `events`, before the stream's first report, and while that cannot be read.
    pub stream: Option<StreamStatus>,
}

/// The counts can lack the last seconds before a node's failure.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StreamStatus {
    /// The node that runs the stream.
    pub node: String,
    /// The age of the stored cursor, which is 20 to 30 s while the stream keeps up.
    pub cursor_age_ms: u64,
    pub event_count: u64,
    /// How often a cell's events had expired or were no longer stored.
    pub gap_count: u64,
    /// The batches of which InfluxDB has refused a line.
    pub refused_batch_count: u64,
    /// Why the stream waits, if it does.
    pub error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SinkList {
    pub sinks: Vec<SinkInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SinkCheck {
    /// False if the swarm has exactly this sink.
    pub is_changed: bool,
}
