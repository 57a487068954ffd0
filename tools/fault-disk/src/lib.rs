//! A FUSE file system for tests that injects power loss and I/O faults.
//!
//! It passes operations through to a backing directory and keeps an undo log of those that are not
//! yet synced. It never syncs the backing directory, so its latency is only the configured one.
//! One thread serves each mount: a slow operation delays all others, as on an SD card.

mod device;
mod filesystem;
mod inodes;
mod undo;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;

use crate::device::Device;
use crate::filesystem::Passthrough;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Writes and syncs block until the fault ends.
    Stalled,
    /// Operations that need space fail with `ENOSPC`, as on a copy-on-write file system.
    Full,
    /// Modifications fail with `EROFS`.
    ReadOnly,
    /// A sync fails with `EIO` and discards the file's unsynced writes, as Linux may.
    FailingSync,
    /// Reads, modifications and syncs fail with `EIO`.
    Offline,
    /// Each write succeeds but stores one flipped bit.
    CorruptingWrites,
    /// Each read returns one flipped bit.
    CorruptingReads,
}

/// Draws the duration of one sync.
pub type SyncDelay = Box<dyn FnMut(&mut StdRng) -> Duration + Send>;

/// A mounted file system. Dropping it unmounts it; end the processes that use it first.
pub struct FaultDisk {
    device: Arc<Device>,
    mount_point: PathBuf,
    _session: fuser::BackgroundSession,
}

impl FaultDisk {
    /// Mounts a file system at `DIRECTORY/mount` and keeps its content elsewhere in `directory`.
    pub fn mount(directory: &Path, seed: u64) -> io::Result<Self> {
        let paths = ["mount", "backing", "unlinked"].map(|name| directory.join(name));
        paths.iter().try_for_each(std::fs::create_dir_all)?;
        let [mount_point, backing_directory, unlinked_directory] = paths;
        let device = Arc::new(Device::new(backing_directory, unlinked_directory, seed));
        let session = fuser::spawn_mount(
            Passthrough(device.clone()),
            &mount_point,
            &fuser::Config::default(),
        )
        .map_err(|error| {
            io::Error::other(format!(
                "cannot mount a FUSE file system at {}: {error}; install fuse3 and allow \
                     access to /dev/fuse",
                mount_point.display()
            ))
        })?;
        Ok(Self { device, mount_point, _session: session })
    }

    pub fn mount_point(&self) -> &Path {
        &self.mount_point
    }

    /// Replaces the active fault. `None` makes the disk healthy.
    pub fn set_fault(&self, fault: Option<DiskFault>) {
        self.device.set_fault(fault);
    }

    pub fn set_sync_delay(&self, sync_delay: SyncDelay) {
        self.device.lock_state().sync_delay = sync_delay;
    }

    /// Discards every unsynced write except a random prefix of the last one, and reverts a random
    /// suffix of the unsynced directory changes. The disk is then [`DiskFault::Offline`].
    pub fn lose_power(&self) -> io::Result<()> {
        self.set_fault(Some(DiskFault::Offline));
        self.device.lock_state().discard_unsynced_changes()
    }

    /// Makes every change so far durable.
    pub fn sync_all(&self) -> io::Result<()> {
        self.device.lock_state().undo_log.commit_all()
    }
}

impl Drop for FaultDisk {
    /// Releases a stalled operation, which would block the unmount.
    fn drop(&mut self) {
        self.set_fault(Some(DiskFault::Offline));
    }
}
