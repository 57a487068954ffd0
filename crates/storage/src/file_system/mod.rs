//! The boundary between the store and the disk: one flat directory of random-access files.

mod memory;
mod os;

use std::io;
use std::path::Path;
use std::time::Duration;

pub use memory::{DiskFault, MemoryFileSystem};
pub use os::OsFileSystem;

/// Creations, renames and removals are durable only after [`Self::sync_directory`].
pub trait FileSystem: Send + Sync {
    /// Returns the directory's path, for error messages.
    fn get_path(&self) -> &Path;
    /// Returns the names of all files in ascending order.
    fn list_files(&self) -> io::Result<Vec<String>>;
    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Creates an empty file. Fails if `name` exists.
    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Replaces `new_name` atomically.
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    /// Open handles of the file remain readable.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;
    /// Returns the free space that this process may use.
    fn get_available_bytes(&self) -> io::Result<u64>;
}

/// Writes are durable only after [`Self::sync_data`].
pub trait File: Send + Sync {
    fn get_length(&self) -> io::Result<u64>;
    /// Returns the creation time since the Unix epoch, if the file system records one.
    fn get_birth_time(&self) -> Option<Duration>;
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// After a failure, earlier writes may remain readable although no later sync persists them.
    fn sync_data(&self) -> io::Result<()>;
    /// Drops clean cached pages of the range, so that the next read of it reaches the device.
    /// A `length` of 0 extends to the end of the file.
    fn evict_cache(&self, offset: u64, length: u64);
}
