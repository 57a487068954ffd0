//! The inputs of a start: the settings, and the state in the data directory.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_membership::{DEFAULT_GRACE_PERIOD, Genesis, Profile, Snapshot};
use cellswarm_storage::{
    FileSystem, NamedFiles, OpenMode, Recovered, StorageError, StorageResult, Store, StoreOptions,
    tolerate_corruption,
};
use cellswarm_transport::SwarmKey;
use cellswarm_types::PrefixQuota;
use cellswarm_types::version::{Versions, get_max_cluster_version};
use cellswarm_types::{ReplicaId, SwarmTime, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::clock::StoredClock;
use crate::witness::{Observation, StoredEvidence};

#[derive(Clone, Debug)]
pub struct Settings {
    /// `profile.replica` must be the replica ID of the opened store.
    pub profile: Profile,
    pub key: SwarmKey,
    pub join_addresses: Vec<SocketAddr>,
    pub grace_period: Duration,
    pub value_cache_bytes: usize,
    pub awake_replica_count: usize,
    pub max_inbox_bytes: usize,
    pub hot_ingress_count: u32,
    pub prefix_quota: Option<&'static PrefixQuota>,
}

impl Settings {
    pub fn new(profile: Profile, key: SwarmKey) -> Self {
        Self {
            profile,
            key,
            join_addresses: Vec::new(),
            grace_period: DEFAULT_GRACE_PERIOD,
            value_cache_bytes: cellswarm_protocol::Settings::DEFAULT_VALUE_CACHE_BYTES,
            awake_replica_count: cellswarm_protocol::Settings::DEFAULT_AWAKE_REPLICA_COUNT,
            max_inbox_bytes: cellswarm_protocol::Settings::DEFAULT_MAX_INBOX_BYTES,
            hot_ingress_count: cellswarm_protocol::Settings::DEFAULT_HOT_INGRESS_COUNT,
            prefix_quota: None,
        }
    }
}

/// The runtime's named files. Peers can restore each of them, so damage is not an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateFile {
    Genesis,
    Members,
    Observations,
    /// The witness table changes too often for a rename, so two files are overwritten alternately.
    FirstEvidence,
    SecondEvidence,
    /// Absent until the first upgrade is finalized.
    Versions,
}

impl StateFile {
    pub(crate) const ALL: [Self; 6] = [
        Self::Genesis,
        Self::Members,
        Self::Observations,
        Self::FirstEvidence,
        Self::SecondEvidence,
        Self::Versions,
    ];
    /// Indexed by the parity of [`StoredEvidence::sequence`].
    pub(crate) const EVIDENCE: [Self; 2] = [Self::FirstEvidence, Self::SecondEvidence];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Genesis => "genesis",
            Self::Members => "members",
            Self::Observations => "observations",
            Self::FirstEvidence => "evidence-0",
            Self::SecondEvidence => "evidence-1",
            Self::Versions => "versions",
        }
    }

    /// Performs a [`crate::Event::WriteFile`]. Blocks on the disk.
    pub fn write_content(self, files: &NamedFiles, content: &[u8]) -> StorageResult<()> {
        if Self::EVIDENCE.contains(&self) {
            return files.overwrite_file(self.get_name(), content);
        }
        files.write_file(self.get_name(), content)?;
        if let (Self::Versions, Ok(Versions { cluster, .. })) = (self, codec::decode(content)) {
            files.raise_cluster_version(cluster);
        }
        Ok(())
    }

    pub(crate) fn read_content<T: DeserializeOwned>(
        self,
        files: &NamedFiles,
        options: &StoreOptions,
    ) -> StorageResult<Option<T>> {
        let content = match files.read_file(self.get_name()) {
            Err(error) if !options.is_data_loss(&error) => return Err(error),
            result => tolerate_corruption(result)?.flatten(),
        };
        Ok(content.and_then(|content| codec::decode(&content).ok()))
    }
}

/// The start of [`StateFile::Observations`]. Since disk format 3, a [`StoredClock`] follows it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Observations {
    /// Keeps the node in its swarm if the genesis file is lost.
    pub swarm_id: Option<u64>,
    pub swarm_time: SwarmTime,
    pub peers: Vec<(ReplicaId, Observation)>,
}

#[derive(Debug)]
pub struct StoredState {
    pub recovered: Recovered,
    pub(crate) genesis: Option<Genesis>,
    pub(crate) members: Option<Snapshot>,
    pub(crate) observations: Observations,
    pub(crate) evidence: StoredEvidence,
    pub(crate) clock: Option<StoredClock>,
    pub(crate) versions: Versions,
}

/// Opens the store and reads the runtime's files. Blocks on `file_system`.
pub fn open_store(
    file_system: Arc<dyn FileSystem>,
    mut options: StoreOptions,
) -> StorageResult<(Store, StoredState)> {
    let files = NamedFiles::from_file_system(file_system.clone());
    let versions = StateFile::Versions.read_content(&files, &options)?.unwrap_or(Versions::INITIAL);
    if versions.required > get_max_cluster_version() {
        return Err(StorageError::UnsupportedFormat {
            path: file_system.get_path().into(),
            found: versions.required.into(),
            supported: get_max_cluster_version().into(),
        });
    }
    // A node votes only after it has stored the genesis record. A copy without that record, such as
    // an image that was booted before it was duplicated, therefore loses nothing by retiring.
    let file_names = files.list_files()?;
    let has_genesis = file_names.iter().any(|name| name == StateFile::Genesis.get_name());
    if matches!(options.mode, OpenMode::Normal) && !has_genesis {
        options.mode = OpenMode::RetireCopy;
    }
    let (store, recovered) = Store::open(file_system, options.clone())?;
    let files = store.get_named_files();
    files.raise_cluster_version(versions.cluster);
    let mut copies: Vec<StoredEvidence> = Vec::new();
    for file in StateFile::EVIDENCE {
        match file.read_content(&files, &options)? {
            Some((copy, absent_peers)) => copies.push(StoredEvidence { absent_peers, ..copy }),
            None => copies.extend(file.read_content(&files, &options)?),
        }
    }
    let state = StoredState {
        recovered,
        versions,
        genesis: StateFile::Genesis.read_content(&files, &options)?,
        members: StateFile::Members.read_content(&files, &options)?,
        observations: StateFile::Observations.read_content(&files, &options)?.unwrap_or_default(),
        evidence: copies.into_iter().max_by_key(|copy| copy.sequence).unwrap_or_default(),
        clock: StateFile::Observations
            .read_content::<(Observations, _)>(&files, &options)?
            .map(|(_, clock)| clock),
    };
    Ok((store, state))
}

#[cfg(test)]
mod tests {
    use cellswarm_storage::MemoryFileSystem;

    use super::*;

    #[test]
    fn reads_an_evidence_file_that_lacks_the_absent_peers() {
        let disk = Arc::new(MemoryFileSystem::default());
        let (store, _) = open_store(disk.clone(), StoreOptions::new(1)).unwrap();
        let expected = vec![(ReplicaId(7), Observation { boot_id: 8, position: 9 })];
        let content = codec::encode(&(2_u64, &expected, &expected));
        StateFile::FirstEvidence.write_content(&store.get_named_files(), &content).unwrap();
        drop(store);
        let evidence = open_store(disk, StoreOptions::new(2)).unwrap().1.evidence;
        assert_eq!((&evidence.direct, &evidence.relayed), (&expected, &expected));
    }
}
