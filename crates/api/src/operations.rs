//! The bodies of the routes for node maintenance, backup, restore and recovery.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Keeps versions below 2^53, which JavaScript reads exactly, with room for later recoveries.
pub const MAX_RESTORE_GENERATION: u64 = 4096;

/// What a live member reports about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberActivity {
    pub replica_id: String,
    /// Rises with each start on the same data directory.
    pub boot_count: u64,
    pub software_version: String,
    /// The SHA-256 of the running executable in hexadecimal. Null until the node has computed it,
    /// which the first request starts.
    #[serde(default)]
    pub executable_hash: Option<String>,
    pub replica_count: u64,
    pub hosted_cell_count: u64,
    /// Absent in 0.5.0 and earlier, as is `uptime_ms`.
    #[serde(default)]
    pub cluster_version: Option<u16>,
    #[serde(default)]
    pub uptime_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StopCheckRequest {
    /// The names of the members that would stop together.
    pub nodes: Vec<String>,
}

/// The members that have one of the names, or the power label.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct MemberSelection {
    pub nodes: Vec<String>,
    pub power_domain: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StopCheck {
    /// The cells that have one of the nodes as a voter.
    pub cell_count: usize,
    /// Those whose host does not confirm a live, current majority without the nodes.
    pub blocking_cell_count: usize,
    /// Those in which one of the nodes cannot vote, or is not confirmed as up to date.
    pub lagging_cell_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RestoreState {
    /// The checksum of the backup file, in hexadecimal.
    pub checksum: String,
    /// The generation of the restored cells. A resumed restore keeps its first one.
    pub generation: u64,
    /// Present once every import has ended. The nodes then finish the restore without the client.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outcome: Option<RestoreOutcome>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RestoreOutcome {
    /// True if the backup's tokens were imported.
    pub has_tokens: bool,
    /// The floating addresses that were omitted because other machines use them.
    pub conflicting_addresses: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct RestoreQuery {
    /// The number of the type's deployment in the backup.
    pub source_deployment: u32,
    /// For a cell: a revision of the catalog that has every type of the backup.
    #[serde(default)]
    pub catalog_revision: u64,
    /// For a cell: the latest swarm time that any cell of the backup has observed.
    #[serde(default)]
    pub source_time: u64,
    /// For a module: its [`RestoredRollout`] in JSON.
    pub rollout: Option<String>,
}

/// What a backup stores of a deployment besides its number and its module.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredRollout {
    /// For a canary: the number of the type's current deployment in the backup, and the selector.
    pub canary: Option<(u32, cellswarm_types::CanarySelector)>,
    pub equivalent_deployments: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ModuleQuery {
    /// The number of the type's current deployment, which is the default, or of its canary.
    pub deployment: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct StateRestorationQuery {
    /// The number of the deployment that last wrote the state, or 0 if it needs no migration.
    pub state_deployment: u32,
    /// The `stateVersion` of the state.
    pub state_version: u32,
    /// The hash of that deployment's module. State of the current module needs no migration.
    pub module_hash: Option<String>,
    /// Proceeds although one-shot timers or sends are pending.
    pub force: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RestoredType {
    /// A revision of the catalog that has the type.
    pub catalog_revision: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct BackupId {
    /// The snapshots that cells export for one number are consistent with each other.
    pub backup: u64,
}

/// The number of a new backup, and the site's settings from a quorum read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StartedBackup {
    pub backup: u64,
    /// The highest generation in which the directory creates cells.
    #[serde(default)]
    pub generation: u64,
    pub time_zone: String,
    pub time_sources: Vec<String>,
    #[schema(value_type = Vec<String>)]
    pub floating_addresses: Vec<std::net::Ipv4Addr>,
    /// The zone of each of those that has one.
    #[serde(default)]
    #[schema(value_type = std::collections::BTreeMap<String, String>)]
    pub address_zones: std::collections::BTreeMap<std::net::Ipv4Addr, String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RecoveryRequest {
    /// The names of the members that will never return.
    pub destroyed: Vec<String>,
    /// If false, the request only reports.
    pub apply: bool,
    /// The `next` of the previous page.
    pub start: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecoveryPage {
    pub cells: Vec<LostCell>,
    /// The number of directory cells that are done. It equals `directory_count` on the last page.
    pub next: u32,
    pub directory_count: u32,
}

/// A cell that has permanently lost a majority of its voters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LostCell {
    pub cell: String,
    /// The latest copy. If null, the cell restarts empty.
    pub source: Option<RecoverySource>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecoverySource {
    pub node: String,
    /// Any write after this version is lost.
    pub version: u64,
    /// True if the copy is from the files of a retired replica ID.
    pub is_retired: bool,
}
