//! A node's durable state: one group-commit log, partitions of values, identity and small named files.
//!
//! [`Store`] is synchronous and deterministic, and performs all I/O through a [`FileSystem`]. The
//! simulator calls it directly on a [`MemoryFileSystem`]; the node hands it to a [`Driver`], the
//! only part with threads and clocks. `docs/storage-format.md` describes the files.
//!
//! # Invariant
//!
//! Under one `ReplicaId`, recovery returns the effect of a prefix of the appended records, and after
//! a crash or power loss that prefix includes every synced record. Damage to a header, or to the log
//! up to the recorded synced position, retires the `ReplicaId`. Otherwise a replica could forget a
//! vote. Damage to a value leaves its header, and is reported when the value is read.

mod atomic_file;
mod boot;
mod catalog;
mod cell_index;
mod cell_state;
mod conversion_permit;
mod data_file;
mod directory;
mod driver;
mod entry;
mod error;
mod file_name;
mod file_system;
mod hardware_id;
mod headers;
mod identity;
mod legacy;
mod log_writer;
mod maintenance;
mod manifest;
mod memtable;
mod named_files;
mod operation;
mod options;
mod parity;
mod partition;
mod reader;
mod recovery;
mod retired;
mod segment;
mod shared;
mod statistics;
mod store;
mod sync_policy;

pub use boot::{BootHistory, BootId};
pub use conversion_permit::UnconvertedDirectory;
pub use driver::{Command, Driver, DriverOptions, QueueFull, StorageEvent};
pub use error::{StorageError, StorageResult, tolerate_corruption};
pub use file_system::{DiskFault, File, FileSystem, MemoryFileSystem, OsFileSystem};
pub use hardware_id::read_hardware_id;
pub use headers::{StoredCellIterator, StoredCells};
pub use identity::Origin;
pub use named_files::NamedFiles;
pub use options::{OpenMode, StoreOptions};
pub use retired::RetiredStore;
pub use shared::MemoryLevel;
pub use statistics::StorageStatistics;
pub use store::{Recovered, Store};
pub use sync_policy::{SyncPolicy, WearBudget};

/// Locks `mutex`, and propagates the panic of a thread that held it.
fn lock_mutex<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("a storage thread panicked")
}
