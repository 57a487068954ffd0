//! The bodies of `/v1/members`, `/v1/init` and `/v1/key`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A name in every node's certificate, for clients that do not verify the address.
pub const TLS_SERVER_NAME: &str = "cellswarm.internal";
pub const DEFAULT_REPLICA_COUNT: usize = 5;
pub const DEFAULT_DIRECTORY_COUNT: u32 = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberList {
    /// In order of name.
    pub members: Vec<MemberInfo>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberInfo {
    pub name: String,
    /// `alive`, `draining`, `decommissioning`, `down`, or `evicted` after the grace period.
    pub status: String,
    /// Why an `alive` member is much slower than its peers, and hosts no cell: `pauses`, `slow_cpu`,
    /// `slow_link`, `packet_loss` or `slow_disk`.
    pub degradation: Option<String>,
    pub power: String,
    pub rack: String,
    #[serde(default)]
    pub zone: String,
    pub weight: u32,
    pub replica_id: String,
    /// The UDP address for traffic between nodes.
    pub address: String,
    /// The `IP:PORT` of the member's HTTP API.
    pub http_address: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum MemberMode {
    Active,
    /// Keeps its replicas but hosts no cell, until it restarts.
    Draining,
    /// Moves its replicas to other members.
    Decommissioning,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ModeSetting {
    pub mode: MemberMode,
}

/// Until `node_count` members are alive, the node answers 503 and changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct InitRequest {
    pub replica_count: usize,
    pub directory_count: u32,
    /// The number of live members to require. At least `replica_count` are always required.
    pub node_count: usize,
}

impl Default for InitRequest {
    fn default() -> Self {
        Self {
            replica_count: DEFAULT_REPLICA_COUNT,
            directory_count: DEFAULT_DIRECTORY_COUNT,
            node_count: 0,
        }
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct InitResponse {
    pub swarm_id: String,
    pub replica_count: usize,
    pub directory_count: u32,
    /// The number of members in the genesis record.
    pub node_count: usize,
    /// A new token with the `admin` scope.
    pub token: String,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct KeyRotationRequest {
    /// The new swarm key, in the format of a key file.
    pub key: String,
    /// Retires the old key even if some members lack the new one.
    #[serde(default)]
    pub force: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyRotationStatus {
    /// False while the old key is still accepted. Repeating the request resumes the rotation.
    pub is_complete: bool,
    /// True if the key was already the swarm's only key. Omitted if false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unchanged: bool,
    /// The members that did not confirm the last step.
    pub unconfirmed_members: Vec<String>,
}
