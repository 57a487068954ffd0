//! The errors of this crate.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

pub type StorageResult<T> = Result<T, StorageError>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum StorageError {
    /// The store confirms nothing further until [`crate::Store::resume`] succeeds.
    #[error("cannot {operation} {path}: {cause}; check that the disk is writable and not full")]
    Io { operation: &'static str, path: PathBuf, cause: Arc<io::Error> },
    /// As [`Self::Io`], but it counts as corruption if `range` stays unreadable.
    #[error("cannot read bytes {range:?} of {path}: {cause}")]
    Unreadable { path: PathBuf, range: Range<u64>, cause: Arc<io::Error> },
    /// If a store reports this, the node must stop voting. The next open retires the replica ID.
    #[error("{path} is corrupt: {detail}")]
    Corrupt { path: PathBuf, detail: String },
    #[error(
        "data directory {path} is in use by another process; stop that process or choose another \
         --data-dir"
    )]
    Locked { path: PathBuf },
    #[error(
        "{path} has storage format version {found}, but this build supports only versions 1 to \
         {supported}; nothing was changed, run the cellswarm release that wrote it"
    )]
    UnsupportedFormat { path: PathBuf, found: u32, supported: u32 },
    #[error(
        "data directory {path} has storage format version {found}, and this start may not convert it \
         to version {current}; nothing was changed"
    )]
    ConversionNotPermitted { path: PathBuf, found: u32, current: u32 },
    #[error(
        "converting data directory {path} to the new storage format needs {required_bytes} free \
         bytes, but {available_bytes} are available; nothing was changed, free some space and start \
         again, or run the previous release"
    )]
    NoSpaceForConversion { path: PathBuf, required_bytes: u64, available_bytes: u64 },
    #[error(
        "data directory {path} appears to be a copy: {difference}. If it is this node's latest \
         state and the original will never run again, start once with --copied-data current; \
         otherwise start once with --copied-data retire, and the node refetches its replicas"
    )]
    Copied { path: PathBuf, difference: String },
    #[error("file name \"{name:.80}\" must be 1 to 128 ASCII letters, digits, '_', '-' or '.'")]
    InvalidName { name: String },
}

impl StorageError {
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }

    pub fn is_unreadable(&self) -> bool {
        matches!(self, Self::Unreadable { .. })
    }
}

/// Converts corruption and unreadable bytes to `None`, for data that has another copy or is
/// optional. Any other I/O error remains an error.
pub fn tolerate_corruption<T>(result: StorageResult<T>) -> StorageResult<Option<T>> {
    match result {
        Err(error) if error.is_corruption() || error.is_unreadable() => {
            tracing::warn!(%error, "skipping damaged data");
            Ok(None)
        }
        result => result.map(Some),
    }
}
