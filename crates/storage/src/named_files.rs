//! Small checksummed files that other crates keep in the data directory. They outlive a retirement.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use cellswarm_types::version::ClusterVersion;

use crate::atomic_file::{TRAILER_BYTES, read_content, write_atomically, write_content};
use crate::directory::Directory;
use crate::error::tolerate_corruption;
use crate::{FileSystem, StorageError, StorageResult, lock_mutex};

const SUFFIX: &str = ".dat";
const MAX_NAME_BYTES: usize = 128;
const PAGE_BYTES: usize = 4096;

/// Every method blocks on the disk. A failure here does not fail the log.
#[derive(Clone)]
pub struct NamedFiles {
    directory: Directory,
    /// Concurrent writes of one name would share a temporary file.
    write_lock: Arc<Mutex<()>>,
}

impl NamedFiles {
    pub(crate) fn new(directory: Directory) -> Self {
        Self { directory, write_lock: Arc::default() }
    }

    /// Returns the files of a directory whose store is not open. No statistic counts their writes.
    pub fn from_file_system(file_system: Arc<dyn FileSystem>) -> Self {
        Self::new(Directory::new(file_system, 1))
    }

    /// Sets the format of all later writes, also those of the store that these files belong to.
    pub fn raise_cluster_version(&self, version: ClusterVersion) {
        self.directory.version.fetch_max(version, Relaxed);
    }

    /// Replaces the file atomically. `content` is durable when this returns `Ok`.
    pub fn write_file(&self, name: &str, content: &[u8]) -> StorageResult<()> {
        let _guard = lock_mutex(&self.write_lock);
        write_atomically(&self.directory, &get_file_name(name)?, |_| content.to_vec())
    }

    /// Writes `content`, padded with zeros to whole pages, in place if the file has that length. That
    /// takes one sync and no free space, but a power loss during it can damage the file.
    pub fn overwrite_file(&self, name: &str, content: &[u8]) -> StorageResult<()> {
        let length = (content.len() + TRAILER_BYTES).next_multiple_of(PAGE_BYTES);
        let mut bytes = content.to_vec();
        bytes.resize(length - TRAILER_BYTES, 0);
        match self.directory.open_optional_file(&get_file_name(name)?)? {
            Some(file) if file.get_length()? == length as u64 => {
                write_content(&self.directory, &file, bytes)
            }
            _ => self.write_file(name, &bytes),
        }
    }

    /// Returns `None` if the file is absent, and [`StorageError::Corrupt`] if it is damaged.
    pub fn read_file(&self, name: &str) -> StorageResult<Option<Vec<u8>>> {
        let file = self.directory.open_optional_file(&get_file_name(name)?)?;
        file.map(|file| Ok(read_content(&self.directory, &file)?.0)).transpose()
    }

    /// Returns `None` if the file is absent or damaged.
    pub fn read_recomputable_file(&self, name: &str) -> StorageResult<Option<Vec<u8>>> {
        tolerate_corruption(self.read_file(name)).map(Option::flatten)
    }

    /// Removes the file durably. Succeeds if it is absent.
    pub fn remove_file(&self, name: &str) -> StorageResult<()> {
        self.directory.remove_file(&get_file_name(name)?)?;
        self.directory.sync_entries()
    }

    pub fn list_files(&self) -> StorageResult<Vec<String>> {
        let names = self.directory.list_files()?;
        Ok(names.iter().filter_map(|name| name.strip_suffix(SUFFIX)).map(String::from).collect())
    }
}

fn get_file_name(name: &str) -> StorageResult<String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
    if (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed) {
        return Ok(format!("{name}{SUFFIX}"));
    }
    Err(StorageError::InvalidName { name: name.into() })
}
