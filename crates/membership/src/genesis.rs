//! The immutable record that `init` creates.
//!
//! # Invariant
//!
//! The directory cells' epoch-0 configs are a function of this record alone. If two nodes derived
//! different configs, two majorities could register one cell name twice.

use std::collections::BTreeSet;

use cellswarm_types::{CellName, Config, SwarmTime};
use serde::{Deserialize, Serialize};

use crate::{Placement, PlacementMember};

const MAX_DIRECTORY_COUNT: u32 = 16_384;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    pub swarm_id: u64,
    /// The Unix time of `init` in milliseconds, at which swarm time starts.
    pub creation_time: SwarmTime,
    pub replica_count: usize,
    pub directory_count: u32,
    pub members: Vec<PlacementMember>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("replica count {0} must be 3, 5 or 7")]
    InvalidReplicaCount(usize),
    #[error("directory count {0} must be between 1 and {MAX_DIRECTORY_COUNT}")]
    InvalidDirectoryCount(u32),
    #[error(
        "replica count {replica_count} needs at least {replica_count} nodes, but the swarm has \
         {member_count}; start more nodes or choose a lower replica count (3, 5 or 7)"
    )]
    TooFewMembers { member_count: usize, replica_count: usize },
    #[error("member {0:?} has the same name or replica ID as another member")]
    DuplicateMember(String),
}

impl Genesis {
    /// Call this before storing or using a record, whether created locally or received.
    pub fn validate(&self) -> Result<(), GenesisError> {
        let (member_count, replica_count) = (self.members.len(), self.replica_count);
        if !matches!(replica_count, 3 | 5 | 7) {
            return Err(GenesisError::InvalidReplicaCount(replica_count));
        }
        if !(1..=MAX_DIRECTORY_COUNT).contains(&self.directory_count) {
            return Err(GenesisError::InvalidDirectoryCount(self.directory_count));
        }
        if member_count < replica_count {
            return Err(GenesisError::TooFewMembers { member_count, replica_count });
        }
        let (mut names, mut replicas) = (BTreeSet::new(), BTreeSet::new());
        for member in &self.members {
            if !names.insert(&member.name) || !replicas.insert(member.replica) {
                return Err(GenesisError::DuplicateMember(member.name.clone()));
            }
        }
        Ok(())
    }

    /// Returns the name and epoch-0 config of each directory cell.
    pub fn derive_directory_configs(&self) -> impl Iterator<Item = (CellName, Config)> + use<> {
        let placement = Placement::without_neighbors(&self.members, self.replica_count);
        (0..self.directory_count).map(CellName::new_directory).map(move |name| {
            let members = placement.select_replicas(name.id());
            (name, Config::new(0, members))
        })
    }
}
