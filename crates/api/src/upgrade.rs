//! The bodies of `/v1/upgrade`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::MemberInfo;

/// The `status` in the `/healthz` of a node that waits for the permission to convert its disk.
pub const WAITING_HEALTH_STATUS: &str = "waiting_for_upgrade";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UpgradeStatus {
    pub state: UpgradeState,
    /// The formats that the answering node writes. A waiting node reports its disk format.
    pub cluster_version: u16,
    /// The highest version that a member that has answered requires of a release.
    pub required_version: u16,
    /// The next step, in words.
    pub advice: String,
    /// In order of name. A waiting node reports the members of its last run.
    pub members: Vec<MemberRelease>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UpgradeState {
    /// The node has a disk of 0.5.0 or earlier, and serves nothing until the upgrade starts.
    Waiting,
    /// No member's release has a higher cluster version.
    Finalized,
    /// Some members run a release with a higher cluster version. Others do not, or do not answer.
    Mixed,
    /// All members run such a release.
    Ready,
    /// `upgrade finalize` has started, so the earlier release cannot return.
    Finalizing,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberRelease {
    #[serde(flatten)]
    pub member: MemberInfo,
    /// The release that the member has last advertised.
    pub release: String,
    /// The version that it writes. Null if it has not answered, as is `max_cluster_version`.
    pub cluster_version: Option<u16>,
    /// The highest version of its release.
    pub max_cluster_version: Option<u16>,
}
