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
use crate::{FileSystem, NamedFiles, StorageResult};

const PERMIT_FILE_NAME: &str = "conversion-permit";

/// A locked directory in which nothing has been converted.
pub struct UnconvertedDirectory {
    /// The format version, or `None` if the identity file is damaged.
    pub version: Option<u32>,
    files: NamedFiles,
    permit: Vec<u8>,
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
        let latest = find_replicas(&directory)?.first().copied();
        let history = latest.map(|replica| read_history(&directory, replica)).transpose();
        let history = tolerate_corruption(history)?.flatten();
        let is_legacy = history.as_ref().is_some_and(|history| history.is_legacy());
        if version.is_none() && !is_legacy {
            return Ok(None);
        }
        let permit = encode(&history.map(|history| history.boots.get_boot_id()));
        Ok(Some(Self { version, files: NamedFiles::new(directory), permit }))
    }

    pub fn has_permit(&self) -> StorageResult<bool> {
        let stored = self.files.read_recomputable_file(PERMIT_FILE_NAME)?;
        Ok(stored.as_ref() == Some(&self.permit))
    }

    /// The earlier release ignores this file, and can still open the directory.
    pub fn write_permit(&self) -> StorageResult<()> {
        self.files.write_file(PERMIT_FILE_NAME, &self.permit)
    }
}
