//! Decides under which replica ID a data directory opens.
//!
//! # Invariant
//!
//! A replica ID is kept only if its headers and its log verify. The identity file is replaced last, and
//! atomically, so it never names a replica ID whose files are not durable.

use std::time::Duration;

use cellswarm_types::codec::encode;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{LogPosition, ReplicaId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::atomic_file::{FORMAT_VERSION, TEMPORARY_SUFFIX, read_content, write_atomically};
use crate::directory::Directory;
use crate::error::tolerate_corruption;
use crate::file_name::{Format, IDENTITY_FILE_NAME, parse_replica};
use crate::legacy::{LegacyManifest, convert_replica};
use crate::manifest::{FileList, Manifest};
use crate::recovery::{Recovery, read_or_repair};
use crate::{BootHistory, OpenMode, StorageError, StorageResult, StoreOptions};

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
    /// True until the records are converted, which the next write of this file completes.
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
        if has_older_format && !options.permits_conversion {
            let (path, current) = (directory.get_path(), FORMAT_VERSION);
            return Err(StorageError::ConversionNotPermitted { path, found: version, current });
        }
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
        name.ends_with(TEMPORARY_SUFFIX)
            || parse_replica(name).is_some_and(is_unlisted)
            || Format::Legacy.parse_replica(name) == Some(self.replica)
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
        (_, copy_evidence) => match recover_replica(directory, options, &mut identity) {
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

/// Reads or converts the records, after a repair of the log if they are corrupt.
fn recover_replica(
    directory: &Directory,
    options: &StoreOptions,
    identity: &mut Identity,
) -> StorageResult<Recovery> {
    if identity.has_older_format {
        if is_mutation_active("mark_format_before_conversion") {
            identity.write_file(directory, options)?;
        }
        return convert_replica(directory, options, identity.replica);
    }
    let is_known_corrupt = options.mode == OpenMode::RepairOrRetire;
    read_or_repair(directory, identity.replica, is_known_corrupt, |manifest| {
        Recovery::read_existing(directory, manifest)
    })
}

/// What the manifest of a replica ID says in any format.
pub(crate) struct History {
    pub format: Format,
    pub boots: BootHistory,
    synced_position: LogPosition,
}

impl History {
    pub fn is_legacy(&self) -> bool {
        matches!(self.format, Format::Legacy)
    }
}

impl<F: FileList> From<Manifest<F>> for History {
    fn from(Manifest { boots, synced_position, .. }: Manifest<F>) -> Self {
        Self { format: F::FORMAT, boots, synced_position }
    }
}

/// After an interrupted conversion both formats may have a manifest. The later boot then counts.
pub(crate) fn read_history(directory: &Directory, replica: ReplicaId) -> StorageResult<History> {
    let legacy = LegacyManifest::read_newest(directory, replica).map(History::from);
    let current = <Manifest>::read_newest(directory, replica).map(History::from);
    match (legacy, current) {
        (Ok(legacy), Ok(current))
            if legacy.boots.get_boot_count() < current.boots.get_boot_count() =>
        {
            Ok(current)
        }
        (Err(error), current) if error.is_corruption() => current,
        (legacy, _) => legacy,
    }
}

/// Returns the owners of the files in `directory`, most recently booted first.
pub(crate) fn find_replicas(directory: &Directory) -> StorageResult<Vec<ReplicaId>> {
    let names = directory.list_files()?;
    let mut replicas: Vec<_> = names.iter().filter_map(|name| parse_replica(name)).collect();
    replicas.dedup();
    replicas.sort_by_cached_key(|&replica| {
        let history = read_history(directory, replica).ok();
        std::cmp::Reverse(history.map(|history| history.boots.get_boot_count()))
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
    let mut histories = Vec::new();
    for &predecessor in &predecessors {
        let history = tolerate_corruption(read_history(directory, predecessor))?;
        histories.extend(history.map(|history| (predecessor, history)));
    }
    let boots = histories.first().map(|(_, history)| history.boots.clone()).unwrap_or_default();
    let mut recovery = Recovery::create_empty(directory, replica, options.page_bytes, boots, 0)?;
    recovery.start_boot(directory, options.seed as u32)?;

    let origin = if predecessors.is_empty() { Origin::Created } else { Origin::Retired { reason } };
    // A predecessor without recorded data must not displace one with data.
    histories.retain(|(_, history)| history.synced_position > 0);
    let mut retired = predecessors;
    while retired.len() > MAX_RETIRED_COUNT {
        let is_empty = |replica: &ReplicaId| histories.iter().all(|(kept, _)| kept != replica);
        retired.remove(retired.iter().rposition(is_empty).unwrap_or(retired.len() - 1));
    }
    let mut identity = Identity { replica, retired, ..Identity::default() };
    identity.write_file(directory, options)?;
    Ok((identity, recovery, origin))
}
