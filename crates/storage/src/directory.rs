//! Wraps a [`FileSystem`], so that every error names its file and every write is counted.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::atomic::AtomicU16;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use cellswarm_types::codec::decode;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::version::MIN_CLUSTER_VERSION;
use serde::de::DeserializeOwned;

use crate::{File, FileSystem, StorageError, StorageResult, StorageStatistics, lock_mutex};

const MAX_READ_ATTEMPT_COUNT: u32 = 3;
/// The unit in which the kernel reads from a device, and so the unit of a read error.
const READ_PAGE_BYTES: u64 = 4096;

#[derive(Clone)]
pub(crate) struct Directory {
    file_system: Arc<dyn FileSystem>,
    statistics: Arc<Mutex<StorageStatistics>>,
    /// The format to write, which is the cluster version.
    pub version: Arc<AtomicU16>,
    page_bytes: u64,
    reads_unreadable_pages_as_zeros: bool,
}

impl Directory {
    pub fn new(file_system: Arc<dyn FileSystem>, page_bytes: u64) -> Self {
        let statistics = Arc::default();
        let version = Arc::new(MIN_CLUSTER_VERSION.into());
        Self {
            file_system,
            statistics,
            version,
            page_bytes,
            reads_unreadable_pages_as_zeros: false,
        }
    }

    /// Makes an unreadable page fail the checksums of its entries instead of failing the read.
    pub fn with_unreadable_pages_as_zeros(self) -> Self {
        Self { reads_unreadable_pages_as_zeros: true, ..self }
    }

    pub fn lock_statistics(&self) -> MutexGuard<'_, StorageStatistics> {
        lock_mutex(&self.statistics)
    }

    pub fn get_path(&self) -> PathBuf {
        self.file_system.get_path().into()
    }

    pub fn create_corruption_error(&self, name: &str, detail: impl ToString) -> StorageError {
        StorageError::Corrupt { path: self.get_path().join(name), detail: detail.to_string() }
    }

    fn convert_error(&self, operation: &'static str, name: &str, cause: io::Error) -> StorageError {
        if cause.kind() == ErrorKind::UnexpectedEof {
            return self.create_corruption_error(name, "the file is truncated");
        }
        StorageError::Io { operation, path: self.get_path().join(name), cause: cause.into() }
    }

    fn wrap_file(&self, name: &str, file: Box<dyn File>) -> Arc<DataFile> {
        Arc::new(DataFile { directory: self.clone(), name: name.into(), file })
    }

    pub fn list_files(&self) -> StorageResult<Vec<String>> {
        self.file_system.list_files().map_err(|cause| self.convert_error("list", "", cause))
    }

    pub fn get_available_bytes(&self) -> StorageResult<u64> {
        let result = self.file_system.get_available_bytes();
        result.map_err(|cause| self.convert_error("inspect", "", cause))
    }

    pub fn open_optional_file(&self, name: &str) -> StorageResult<Option<Arc<DataFile>>> {
        match self.file_system.open_file(name) {
            Ok(file) => Ok(Some(self.wrap_file(name, file))),
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
            Err(cause) => Err(self.convert_error("open", name, cause)),
        }
    }

    /// Opens a file whose absence is corruption.
    pub fn open_file(&self, name: &str) -> StorageResult<Arc<DataFile>> {
        self.open_optional_file(name)?
            .ok_or_else(|| self.create_corruption_error(name, "the file is missing"))
    }

    /// Creates an empty file, and replaces any file of that name.
    pub fn create_file(&self, name: &str) -> StorageResult<Arc<DataFile>> {
        self.remove_file(name)?;
        let file = self.file_system.create_file(name);
        Ok(self.wrap_file(name, file.map_err(|cause| self.convert_error("create", name, cause))?))
    }

    pub fn rename_file(&self, old_name: &str, new_name: &str) -> StorageResult<()> {
        let result = self.file_system.rename_file(old_name, new_name);
        result.map_err(|cause| self.convert_error("replace", new_name, cause))
    }

    /// Succeeds if `name` is already absent.
    pub fn remove_file(&self, name: &str) -> StorageResult<()> {
        match self.file_system.remove_file(name) {
            Err(cause) if cause.kind() != ErrorKind::NotFound => {
                Err(self.convert_error("remove", name, cause))
            }
            _ => Ok(()),
        }
    }

    pub fn remove_files(&self, is_obsolete: impl Fn(&str) -> bool) -> StorageResult<()> {
        let names = self.list_files()?;
        names.iter().filter(|name| is_obsolete(name)).try_for_each(|name| self.remove_file(name))
    }

    pub fn sync_entries(&self) -> StorageResult<()> {
        if is_mutation_active("skip_directory_sync") {
            return Ok(());
        }
        self.lock_statistics().sync_count += 1;
        self.file_system.sync_directory().map_err(|cause| self.convert_error("sync", "", cause))
    }
}

pub(crate) struct DataFile {
    directory: Directory,
    name: String,
    file: Box<dyn File>,
}

impl DataFile {
    pub fn name(&self) -> &str {
        &self.name
    }

    fn add_context<T>(&self, operation: &'static str, result: io::Result<T>) -> StorageResult<T> {
        result.map_err(|cause| self.directory.convert_error(operation, &self.name, cause))
    }

    pub fn create_corruption_error(&self, detail: impl ToString) -> StorageError {
        self.directory.create_corruption_error(&self.name, detail)
    }

    /// Decodes `payload`, which was read from this file.
    pub fn decode_payload<T: DeserializeOwned>(&self, payload: &[u8]) -> StorageResult<T> {
        decode(payload).map_err(|error| self.create_corruption_error(error))
    }

    pub fn get_length(&self) -> StorageResult<u64> {
        self.add_context("inspect", self.file.get_length())
    }

    pub fn get_birth_time(&self) -> Option<Duration> {
        self.file.get_birth_time()
    }

    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> StorageResult<()> {
        match self.read_with_retries(buffer, offset) {
            Err(error)
                if error.is_unreadable() && self.directory.reads_unreadable_pages_as_zeros =>
            {
                self.read_readable_pages(buffer, offset)
            }
            result => result,
        }
    }

    fn read_with_retries(&self, buffer: &mut [u8], offset: u64) -> StorageResult<()> {
        let mut statistics = self.directory.lock_statistics();
        statistics.read_count += 1;
        statistics.read_bytes += buffer.len() as u64;
        drop(statistics);
        let mut result = self.file.read_exact_at(buffer, offset);
        for _ in 1..MAX_READ_ATTEMPT_COUNT {
            result = result.or_else(|_| self.file.read_exact_at(buffer, offset));
        }
        result.map_err(|cause| match cause.kind() {
            ErrorKind::UnexpectedEof | ErrorKind::OutOfMemory => {
                self.directory.convert_error("read", &self.name, cause)
            }
            _ => StorageError::Unreadable {
                path: self.directory.get_path().join(&self.name),
                range: offset..offset + buffer.len() as u64,
                cause: cause.into(),
            },
        })
    }

    fn read_readable_pages(&self, mut buffer: &mut [u8], mut offset: u64) -> StorageResult<()> {
        while !buffer.is_empty() {
            let length = buffer.len().min((READ_PAGE_BYTES - offset % READ_PAGE_BYTES) as usize);
            let page;
            (page, buffer) = buffer.split_at_mut(length);
            match self.read_with_retries(page, offset) {
                Err(error) if error.is_unreadable() => page.fill(0),
                result => result?,
            }
            offset += length as u64;
        }
        Ok(())
    }

    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> StorageResult<()> {
        self.add_context("write", self.file.write_all_at(bytes, offset))?;
        let page_bytes = self.directory.page_bytes;
        self.directory.lock_statistics().written_bytes +=
            (offset % page_bytes + bytes.len() as u64).next_multiple_of(page_bytes);
        Ok(())
    }

    pub fn sync_data(&self) -> StorageResult<()> {
        self.directory.lock_statistics().sync_count += 1;
        self.add_context("sync", self.file.sync_data())
    }

    pub fn evict_cache(&self, offset: u64, length: u64) {
        self.file.evict_cache(offset, length);
    }

    /// Ensures that reads return only durable bytes. The page cache can hold others: those that a
    /// killed process never synced, and those whose sync failed.
    pub fn sync_and_evict_cache(&self) -> StorageResult<()> {
        if !is_mutation_active("skip_recovery_sync") {
            self.sync_data()?;
            self.evict_cache(0, 0);
        }
        Ok(())
    }
}
