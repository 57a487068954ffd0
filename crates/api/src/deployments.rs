//! The bodies of `/v1/types`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeploymentInfo {
    #[serde(rename = "type")]
    pub type_name: String,
    /// Counts the deployments of the type, from 1.
    pub deployment: u32,
    /// The SHA-256 of the module, in hexadecimal.
    pub module_hash: String,
    pub module_bytes: u64,
    pub methods: Vec<MethodInfo>,
    /// The earlier deployment whose module this one restored.
    pub rollback_of: Option<u32>,
    /// Calendar time in RFC 3339 format. Null for a deployment of release 0.2.0 or earlier.
    pub deployed_at: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MethodInfo {
    pub name: String,
    pub is_read_only: bool,
    /// True if only the timers, callbacks and sends of its own cell can run the method.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_private: bool,
    /// True if each call gets a cause ID.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub tracks_causes: bool,
    /// True if a script's method receives its payload as text instead of parsed JSON.
    #[serde(default)]
    pub has_text_payload: bool,
    /// The TypeScript type of the payload, if the method has an annotation.
    pub payload_type: Option<String>,
    /// Why the node cannot check the whole payload of a script's method. Absent if it can.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payload_warning: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TypeList {
    /// The current deployment of each type, in order of name.
    pub types: Vec<DeploymentInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeploymentList {
    /// The retained deployments of one type. The last is the current one.
    pub deployments: Vec<DeploymentInfo>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RollbackRequest {
    /// The deployment whose module becomes current again.
    pub deployment: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RemovedType {
    #[serde(rename = "type")]
    pub type_name: String,
    /// A later deployment of the type gets the next number.
    pub last_deployment: u32,
}
