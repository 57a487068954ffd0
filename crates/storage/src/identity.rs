//! Decides under which replica ID a data directory opens.
//!
//! # Invariant
//!
//! A replica ID is kept only if all its records verify. The identity file is replaced last, and
//! atomically, so it never names a replica ID whose files are not durable.

use std::time::Duration;

use cellswarm_types::ReplicaId;
use cellswarm_types::codec::encode;
use cellswarm_types::mutation::is_mutation_active;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::atomic_file::{FORMAT_VERSION, TEMPORARY_SUFFIX, read_content, write_atomically};
use crate::directory::Directory;
use crate::error::tolerate_corruption;
use crate::file_name::{IDENTITY_FILE_NAME, parse_replica};
use crate::manifest::Manifest;
use crate::recovery::Recovery;
use crate::{OpenMode, StorageError, StorageResult, StoreOptions};

const MAX_RETIRED_COUNT: usize = 2;

/// Where the replica ID of an opened store comes from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Origin {
    /// The directory held no records, so the replica ID is new.
    Created,
    /// The replica ID and all its synced records were recovered.
    Existing,
    /// The replica ID is new. The previous one's records are kept read-only.
    Retired { reason: String },
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub replica: ReplicaId,
    /// Newest first.
    pub retired: Vec<ReplicaId>,
    birth_time: Option<Duration>,
    hardware_id: Option<String>,
    /// The file is then rewritten before any record is, so that an older build refuses the directory
    /// and does not take the new records for damage.
    #[serde(skip)]
    has_older_format: bool,
}

impl Identity {
    /// Returns the identity, and the evidence that the directory is a copy if there is any.
    fn read_file(
        directory: &Directory,
        options: &StoreOptions,
    ) -> StorageResult<(Self, Option<String>)> {
        let file = directory.open_file(IDENTITY_FILE_NAME)?;
        let (content, version) = read_content(directory, &file)?;
        let has_older_format = version < FORMAT_VERSION;
        let identity = Self { has_older_format, ..file.decode_payload(&content)? };
        let birth_time = file.get_birth_time();
        let difference =
            describe_change("hardware ID", &identity.hardware_id, &options.hardware_id).or(
                describe_change("identity file's birth time", &identity.birth_time, &birth_time),
            );
        Ok((identity, difference))
    }

    fn write_file(&mut self, directory: &Directory, options: &StoreOptions) -> StorageResult<()> {
        self.hardware_id.clone_from(&options.hardware_id);
        write_atomically(directory, IDENTITY_FILE_NAME, |file| {
            self.birth_time = file.get_birth_time();
            encode(self)
        })
    }

    fn is_obsolete_file(&self, name: &str) -> bool {
        let is_unlisted = |owner| owner != self.replica && !self.retired.contains(&owner);
        name.ends_with(TEMPORARY_SUFFIX) || parse_replica(name).is_some_and(is_unlisted)
    }
}

fn describe_change<T: PartialEq + std::fmt::Debug>(
    subject: &str,
    recorded: &Option<T>,
    actual: &Option<T>,
) -> Option<String> {
    let (recorded, actual) = recorded.as_ref().zip(actual.as_ref())?;
    (recorded != actual).then(|| format!("the {subject} is {actual:?}, but was {recorded:?}"))
}

/// Recovers the directory's replica ID or creates one, and starts a boot.
pub(crate) fn open_replica(
    directory: &Directory,
    options: &StoreOptions,
) -> StorageResult<(Identity, Recovery, Origin)> {
    let opened = match Identity::read_file(directory, options) {
        Ok((identity, difference)) => open_existing(directory, options, identity, difference)?,
        Err(error) if options.is_data_loss(&error) => {
            create_replica(directory, options, find_replicas(directory)?, error.to_string())?
        }
        Err(error) => return Err(error),
    };
    directory.remove_files(|name| opened.0.is_obsolete_file(name))?;
    Ok(opened)
}

fn open_existing(
    directory: &Directory,
    options: &StoreOptions,
    mut identity: Identity,
    copy_evidence: Option<String>,
) -> StorageResult<(Identity, Recovery, Origin)> {
    let reason = match (options.mode, copy_evidence) {
        (OpenMode::Normal, Some(difference)) => {
            return Err(StorageError::Copied { path: directory.get_path(), difference });
        }
        (OpenMode::RetireCopy | OpenMode::RepairOrRetire, Some(difference)) => difference,
        (OpenMode::Retire, _) => "retirement was requested".into(),
        (_, copy_evidence) => match recover_replica(directory, options, identity.replica) {
            Ok(mut recovery) => {
                recovery.start_boot(directory, options.seed as u32)?;
                let is_hardware_id_new =
                    identity.hardware_id.is_none() && options.hardware_id.is_some();
                if copy_evidence.is_some() || is_hardware_id_new || identity.has_older_format {
                    identity.write_file(directory, options)?;
                }
                return Ok((identity, recovery, Origin::Existing));
            }
            Err(error) if options.is_data_loss(&error) => error.to_string(),
            Err(error) => return Err(error),
        },
    };
    identity.retired.insert(0, identity.replica);
    create_replica(directory, options, identity.retired, reason)
}

/// Reads the records of `replica`, after a repair of its log if they are corrupt.
fn recover_replica(
    directory: &Directory,
    options: &StoreOptions,
    replica: ReplicaId,
) -> StorageResult<Recovery> {
    let corruption = if options.mode == OpenMode::RepairOrRetire {
        directory.create_corruption_error("", "the running node found damaged records")
    } else {
        match Recovery::read_existing(directory, replica) {
            Err(error) if error.is_corruption() => error,
            result => return result,
        }
    };
    match Recovery::repair_existing(directory, replica) {
        Err(error) if error.is_corruption() || error.is_unreadable() => Err(corruption),
        result => result?.ok_or(corruption),
    }
}

/// Returns the owners of the files in `directory`, most recently booted first.
fn find_replicas(directory: &Directory) -> StorageResult<Vec<ReplicaId>> {
    let names = directory.list_files()?;
    let mut replicas: Vec<_> = names.iter().filter_map(|name| parse_replica(name)).collect();
    replicas.dedup();
    replicas.sort_by_cached_key(|&replica| {
        let manifest = Manifest::read_newest(directory, replica).ok();
        std::cmp::Reverse(manifest.map(|manifest| manifest.boots.get_boot_count()))
    });
    Ok(replicas)
}

/// Creates a replica ID that succeeds `predecessors`, which are newest first.
fn create_replica(
    directory: &Directory,
    options: &StoreOptions,
    predecessors: Vec<ReplicaId>,
    reason: String,
) -> StorageResult<(Identity, Recovery, Origin)> {
    let replica = match predecessors.first() {
        Some(&previous) if is_mutation_active("wipe_keeps_replica_id") => previous,
        // Zero is the proposer of `Ballot::ZERO`.
        _ => ReplicaId(xxh3_64_with_seed(&encode(&predecessors), options.seed).max(1)),
    };
    let mut manifests = Vec::new();
    for &predecessor in &predecessors {
        manifests.extend(tolerate_corruption(Manifest::read_newest(directory, predecessor))?);
    }
    let boots = manifests.first().map(|manifest| manifest.boots.clone()).unwrap_or_default();
    let mut recovery = Recovery::create_empty(directory, replica, options.page_bytes, boots)?;
    recovery.start_boot(directory, options.seed as u32)?;

    let origin = if predecessors.is_empty() { Origin::Created } else { Origin::Retired { reason } };
    // A predecessor without recorded data must not displace one with data.
    manifests.retain(|manifest| manifest.synced_position > 0);
    let mut retired = predecessors;
    while retired.len() > MAX_RETIRED_COUNT {
        let is_empty = |replica: &ReplicaId| manifests.iter().all(|kept| kept.replica != *replica);
        retired.remove(retired.iter().rposition(is_empty).unwrap_or(retired.len() - 1));
    }
    let mut identity = Identity { replica, retired, ..Identity::default() };
    identity.write_file(directory, options)?;
    Ok((identity, recovery, origin))
}
