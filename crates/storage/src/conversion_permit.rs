//! The operator's permission to convert a data directory of a release without cluster versions.
//!
//! # Invariant
//!
//! The permit is durable, so a conversion that a power loss has interrupted resumes by itself. It
//! names the boot of the earlier release that it follows, so it ends if that release runs again.

use std::sync::Arc;

use cellswarm_types::codec::encode;

use crate::atomic_file::{FORMAT_VERSION, read_content};
use crate::directory::Directory;
use crate::error::tolerate_corruption;
use crate::file_name::IDENTITY_FILE_NAME;
use crate::identity::{find_replicas, read_history};
use crate::legacy::{LegacyManifest, LegacyStore, require_free_space};
use crate::{FileSystem, NamedFiles, StorageResult, StoreOptions};

const PERMIT_FILE_NAME: &str = "conversion-permit";

/// A locked directory in which nothing has been converted.
pub struct UnconvertedDirectory {
    /// The format version, or `None` if the identity file is damaged.
    pub version: Option<u32>,
    directory: Directory,
    files: NamedFiles,
    /// That of the earlier release's last boot.
    manifest: Option<LegacyManifest>,
}

impl UnconvertedDirectory {
    /// Returns `None` if the directory is empty or has a current format. Writes nothing.
    pub fn inspect(file_system: Arc<dyn FileSystem>) -> StorageResult<Option<Self>> {
        let directory = Directory::new(file_system, 1);
        let identity = directory.open_file(IDENTITY_FILE_NAME);
        let content = identity.and_then(|file| read_content(&directory, &file));
        let version = match directory.list_files()?.iter().any(|name| name == IDENTITY_FILE_NAME) {
            true => tolerate_corruption(content)?.map(|(_, version)| version),
            false => None,
        };
        if version >= Some(FORMAT_VERSION) {
            return Ok(None);
        }
        let replicas = find_replicas(&directory)?;
        let history = replicas.first().map(|&replica| read_history(&directory, replica));
        let history = tolerate_corruption(history.transpose())?.flatten();
        if version.is_none() && !history.is_some_and(|history| history.is_legacy()) {
            return Ok(None);
        }
        // An interrupted conversion may have recorded a later boot, in the current format.
        let mut manifests = Vec::new();
        for replica in replicas {
            manifests
                .extend(tolerate_corruption(LegacyManifest::read_newest(&directory, replica))?);
        }
        let manifest = manifests.into_iter().max_by_key(|manifest| manifest.boots.get_boot_id());
        Ok(Some(Self { version, files: NamedFiles::new(directory.clone()), directory, manifest }))
    }

    /// Fails if the conversion would fail for lack of space. Reads every record, and writes nothing.
    pub fn check_free_space(&self, options: &StoreOptions) -> StorageResult<()> {
        let Some(manifest) = &self.manifest else { return Ok(()) };
        match LegacyStore::scan_files(&self.directory, manifest) {
            Ok(store) => require_free_space(&self.directory, options, manifest.replica, &store),
            // A replica ID with such records retires, and is not converted.
            Err(error) if error.is_corruption() || error.is_unreadable() => Ok(()),
            Err(error) => Err(error),
        }
    }

    pub fn has_permit(&self) -> StorageResult<bool> {
        let stored = self.files.read_recomputable_file(PERMIT_FILE_NAME)?;
        Ok(stored == Some(self.encode_permit()))
    }

    /// The earlier release ignores this file, and can still open the directory.
    pub fn write_permit(&self) -> StorageResult<()> {
        self.files.write_file(PERMIT_FILE_NAME, &self.encode_permit())
    }

    fn encode_permit(&self) -> Vec<u8> {
        encode(&self.manifest.as_ref().map(|manifest| manifest.boots.get_boot_id()))
    }
}
