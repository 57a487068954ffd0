//! The cluster version: one number for the wire, value, disk and backup formats and the placement.
//!
//! # Invariant
//!
//! A release reads every version from [`MIN_CLUSTER_VERSION`] to [`get_max_cluster_version`], and
//! writes only the swarm's cluster version. That version rises only after every member has stored
//! it as [`Versions::required`], so no member meets a format that it cannot read.
//!
//! Code that differs between two versions belongs in a submodule of this one, like [`next`].

pub mod next;

use serde::{Deserialize, Serialize};

pub type ClusterVersion = u16;

/// Earlier releases had no cluster version. Their disks are converted, and their backups are read.
pub const MIN_CLUSTER_VERSION: ClusterVersion = 6;
const MAX_CLUSTER_VERSION: ClusterVersion = 6;

/// Returns the highest version that this process reads and can write.
pub fn get_max_cluster_version() -> ClusterVersion {
    MAX_CLUSTER_VERSION + ClusterVersion::from(next::is_enabled())
}

pub fn is_version_supported(version: ClusterVersion) -> bool {
    (MIN_CLUSTER_VERSION..=get_max_cluster_version()).contains(&version)
}

/// Returns the release that a member advertises.
pub fn get_release() -> String {
    [env!("CARGO_PKG_VERSION"), if next::is_enabled() { "+next" } else { "" }].concat()
}

/// What one node has stored. Neither field ever decreases, and the encoding never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// The version that the node writes.
    pub cluster: ClusterVersion,
    /// At least `cluster`. A release that lacks it can neither open the disk nor connect to the node.
    pub required: ClusterVersion,
}

impl Versions {
    /// Of a node that has stored none. It can join a swarm of any supported version.
    pub const INITIAL: Self = Self::new_finalized(MIN_CLUSTER_VERSION);

    pub const fn new_finalized(version: ClusterVersion) -> Self {
        Self { cluster: version, required: version }
    }

    /// Returns the maximum of each field.
    pub fn merge(self, other: Self) -> Self {
        Self {
            cluster: self.cluster.max(other.cluster),
            required: self.required.max(other.required),
        }
    }
}
