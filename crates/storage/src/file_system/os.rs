//! The [`FileSystem`] of a real data directory.

use std::fs::{self, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use super::{File, FileSystem};
use crate::{StorageError, StorageResult};

/// A child that a killed node had just forked holds its lock until the child executes its program.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Holds an exclusive lock on the directory until it is dropped.
#[derive(Debug)]
pub struct OsFileSystem {
    path: PathBuf,
    /// The lock is on the directory itself, so there is no lock file that could be deleted.
    directory: fs::File,
}

impl OsFileSystem {
    /// Creates the directory `path` if it is absent, and locks it.
    pub fn open(path: &Path) -> StorageResult<Self> {
        let create_error = |operation, cause: io::Error| StorageError::Io {
            operation,
            path: path.into(),
            cause: cause.into(),
        };
        let directory = std::path::absolute(path)
            .and_then(|path| create_directory(&path))
            .and_then(|()| fs::File::open(path))
            .map_err(|cause| create_error("open data directory", cause))?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            return match directory.try_lock() {
                Ok(()) => Ok(Self { path: path.into(), directory }),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    std::thread::sleep(LOCK_RETRY_INTERVAL);
                    continue;
                }
                Err(TryLockError::WouldBlock) => Err(StorageError::Locked { path: path.into() }),
                Err(TryLockError::Error(cause)) => Err(create_error("lock data directory", cause)),
            };
        }
    }

    fn open_handle(&self, name: &str, is_new: bool) -> io::Result<Box<dyn File>> {
        let mut options = fs::File::options();
        options.read(true).write(true).create_new(is_new).mode(0o600);
        let file = options.open(self.path.join(name))?;
        // Scans do their own read-ahead. The kernel's would evict cached pages for unrelated cells.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        Ok(Box::new(OsFile(file)))
    }
}

/// Creates the absolute `path` and its missing ancestors durably.
fn create_directory(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory(parent)?;
    // `recursive` tolerates another process creating the same ancestor concurrently.
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    fs::File::open(parent)?.sync_all()
}

impl FileSystem for OsFileSystem {
    fn get_path(&self) -> &Path {
        &self.path
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            names.extend(entry?.file_name().into_string());
        }
        names.sort();
        Ok(names)
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open_handle(name, false)
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open_handle(name, true)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.path.join(old_name), self.path.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let status = rustix::fs::fstatvfs(&self.directory)?;
        Ok(status.f_bavail.saturating_mul(status.f_frsize))
    }
}

struct OsFile(fs::File);

impl File for OsFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn get_birth_time(&self) -> Option<Duration> {
        self.0.metadata().ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn evict_cache(&self, offset: u64, length: u64) {
        use rustix::fs::{Advice, fadvise};
        if let Err(error) = fadvise(&self.0, offset, length.try_into().ok(), Advice::DontNeed) {
            tracing::debug!(%error, "cannot evict cached pages");
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn evict_cache(&self, _offset: u64, _length: u64) {}
}
