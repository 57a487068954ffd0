//! The query strings and bodies of `/v1/clients`, and of the reset of a sender.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ClientQuery {
    /// Lists only the clients that are not connected.
    #[serde(default)]
    pub offline: bool,
    /// Lists only the clients whose ID or token name contains this text, in any letter case.
    pub search: Option<String>,
    /// The `next` of the previous page.
    pub after: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClientList {
    /// In an arbitrary order that is the same for every request.
    pub clients: Vec<ClientInfo>,
    /// False if clients may be missing, or if a listed state may be wrong.
    pub is_complete: bool,
    /// The nodes that did not answer, and may have connections.
    pub unreachable_nodes: Vec<String>,
    /// The number of this page's session cells that did not answer. Their offline clients are missing.
    pub unavailable_cell_count: u32,
    /// The `after` of the next page; null on the last page. Any page can be empty.
    pub next: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClientInfo {
    /// The first 80 characters of the MQTT client ID.
    pub client_id: String,
    pub token_name: String,
    /// Identifies the pair of token and client ID. It is not secret.
    pub key: String,
    pub is_connected: bool,
    pub state: ClientState,
    /// The node of the current or last connection; null if it is no longer a member.
    pub node: Option<String>,
    /// The Unix time of the client's last packet. See `state` for the exceptions.
    pub last_seen_ms: u64,
    /// True if that connection had a persistent session.
    pub is_persistent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ClientState {
    Connected,
    Disconnected,
    /// Its node failed, or could not store the disconnection. `last_seen_ms` is when that was noticed.
    Lost,
    /// Its node did not answer. `last_seen_ms` is when it connected.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SenderReset {
    pub version: u64,
    /// The highest sequence that the cell had stored for the sender.
    pub highest_sequence: u64,
}
