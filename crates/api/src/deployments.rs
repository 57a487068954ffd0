//! The bodies of `/v1/types`.

use cellswarm_types::{CanarySelector, CellError, ErrorCode};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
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
    /// The `stateVersion` of the module, or 0.
    #[serde(default)]
    pub state_version: u32,
    /// `{"cells": [PATTERN], "percent": N}`. Absent unless this is a canary that was not promoted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub canary: Option<CanarySelector>,
    /// The earlier deployments of this module that only canaries have followed. Their state needs no
    /// migration.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub equivalent_deployments: Vec<u32>,
}

impl DeploymentInfo {
    /// True if state that deployment `number` has written needs no migration for this one.
    pub fn is_equivalent_to(&self, number: u32) -> bool {
        number == self.deployment || self.equivalent_deployments.contains(&number)
    }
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
    /// The deployments that selected cells run instead.
    #[serde(default)]
    pub canaries: Vec<DeploymentInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeploymentList {
    /// The retained deployments of one type. The last is the current one, or its canary.
    pub deployments: Vec<DeploymentInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StagedDeployment {
    #[serde(rename = "type")]
    pub type_name: String,
    /// The hash of a module that is staged for the type.
    pub module_hash: String,
    /// `{"cells": [PATTERN], "percent": N}` makes it a canary.
    #[serde(default)]
    #[schema(value_type = Option<Object>)]
    pub canary: Option<CanarySelector>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StagedDeploymentList {
    /// A type's deployment to all cells ends its canary, so it must precede a new one.
    pub deployments: Vec<StagedDeployment>,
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PromotionRequest {
    /// The number of the canary.
    pub deployment: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CanaryQuery {
    /// Adds the cells that match this pattern, such as `doser/room-3-*`. It may be repeated.
    #[param(required = false)]
    pub cells: Vec<String>,
    /// Selects this percentage of the type's cells.
    pub percent: Option<u8>,
    /// As in any deployment.
    #[param(required = false)]
    pub force: bool,
}

impl CanaryQuery {
    /// Takes pairs, because the decoder of query strings cannot collect a repeated parameter.
    pub fn from_pairs(pairs: Vec<(String, String)>) -> Result<Self, CellError> {
        let mut query = Self::default();
        for (name, value) in pairs {
            match (name.as_str(), value.parse(), value.parse()) {
                ("cells", ..) => query.cells.push(value),
                ("percent", Ok(percent), _) => query.percent = Some(percent),
                ("force", _, Ok(force)) => query.force = force,
                _ => {
                    return Err(ErrorCode::InvalidRequest.with_message(format!(
                        "invalid query parameter {name:.40}={value:.40}; expected cells=PATTERN, \
                         percent=1 to 100, or force=true"
                    )));
                }
            }
        }
        Ok(query)
    }

    pub fn parse_selector(&self) -> Result<CanarySelector, CellError> {
        let cells = self.cells.iter().map(|pattern| pattern.parse()).collect::<Result<_, _>>()?;
        Ok(CanarySelector { cells, percent: self.percent.unwrap_or(0) })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TypeStatus {
    /// The current deployment, and then its canary, if any.
    pub deployments: Vec<DeploymentStatus>,
    /// False if a live node did not report its counts.
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeploymentStatus {
    #[serde(flatten)]
    pub info: DeploymentInfo,
    /// The runs of methods on the live nodes, since each has started.
    pub run_count: u64,
    /// Those of them that have failed.
    pub failure_count: u64,
}
