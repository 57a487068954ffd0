//! A deterministic in-memory [`FileSystem`] with fault injection, for tests and the simulator.

mod inode;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use self::inode::Inode;
use super::{File, FileSystem};
use crate::lock_mutex;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// A write stores only the part that does not extend its file, then fails.
    Full,
    /// Every modification and sync fails without an effect.
    ReadOnly,
    /// Syncs fail. As on Linux, the affected writes stay readable but never become durable.
    FailingSync,
}

type SharedInode = Arc<Mutex<Inode>>;
type Entries = BTreeMap<String, SharedInode>;

/// One atomic change of the directory.
struct DirectoryChange {
    removed: Option<String>,
    added: Option<(String, SharedInode)>,
}

impl DirectoryChange {
    fn apply_to(&self, entries: &mut Entries) {
        if let Some(name) = &self.removed {
            entries.remove(name);
        }
        entries.extend(self.added.clone());
    }
}

#[derive(Default)]
struct Disk {
    entries: Entries,
    durable_entries: Entries,
    unsynced_changes: Vec<DirectoryChange>,
    fault: Option<DiskFault>,
    /// The `operation_count` after which `fault` applies.
    fault_start: u64,
    operation_count: u64,
    capacity_bytes: Option<u64>,
    unreadable_range: Option<(SharedInode, Range<u64>)>,
}

impl Disk {
    /// Counts one modification or sync, and returns the fault that applies to it.
    fn begin_operation(&mut self) -> io::Result<Option<DiskFault>> {
        self.operation_count += 1;
        match self.fault.filter(|_| self.operation_count > self.fault_start) {
            Some(DiskFault::ReadOnly) => Err(ErrorKind::ReadOnlyFilesystem.into()),
            fault => Ok(fault),
        }
    }

    fn get_inode(&self, name: &str) -> io::Result<SharedInode> {
        self.entries.get(name).cloned().ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn change_directory(&mut self, removed: Option<&str>, added: Option<(&str, SharedInode)>) {
        let change = DirectoryChange {
            removed: removed.map(String::from),
            added: added.map(|(name, inode)| (name.into(), inode)),
        };
        change.apply_to(&mut self.entries);
        self.unsynced_changes.push(change);
    }
}

/// A clone is another handle of the same disk; [`Self::clone_disk`] makes an independent one.
#[derive(Clone, Default)]
pub struct MemoryFileSystem(Arc<Mutex<Disk>>);

impl MemoryFileSystem {
    /// Starts `fault`, or ends the current fault if it is `None`.
    pub fn set_fault(&self, fault: Option<DiskFault>) {
        self.schedule_fault(fault, 0);
    }

    /// Starts `fault` after `operation_count` further modifications and syncs.
    pub fn schedule_fault(&self, fault: Option<DiskFault>, operation_count: u64) {
        let mut disk = lock_mutex(&self.0);
        disk.fault = fault;
        disk.fault_start = disk.operation_count + operation_count;
    }

    /// Keeps a random subset of the unsynced directory changes, and keeps, drops or tears each
    /// unsynced page of `page_bytes`. Drop the store first.
    pub fn lose_power(&self, seed: u64, page_bytes: u64) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let disk = &mut *lock_mutex(&self.0);
        for change in disk.unsynced_changes.drain(..).filter(|_| random.random()) {
            change.apply_to(&mut disk.durable_entries);
        }
        disk.entries = disk.durable_entries.clone();
        for inode in disk.entries.values() {
            lock_mutex(inode).lose_power(&mut random, page_bytes as usize);
        }
    }

    /// Returns a block-level image of the durable state. Opening it later is a rollback.
    pub fn clone_disk(&self) -> Self {
        let disk = lock_mutex(&self.0);
        let clone_entry = |(name, inode): (&String, &SharedInode)| {
            (name.clone(), Arc::new(Mutex::new(lock_mutex(inode).clone_durable())))
        };
        let entries: Entries = disk.durable_entries.iter().map(clone_entry).collect();
        Self(Arc::new(Mutex::new(Disk {
            durable_entries: entries.clone(),
            entries,
            operation_count: disk.operation_count,
            ..Disk::default()
        })))
    }

    /// Returns a file-level copy of the durable state, in which every birth time differs.
    pub fn copy_files(&self) -> Self {
        let copy = self.clone_disk();
        for inode in lock_mutex(&copy.0).entries.values() {
            lock_mutex(inode).birth_time += Duration::from_secs(1);
        }
        copy
    }

    /// Changes the durable content of `name` arbitrarily, for example by a bit flip or truncation.
    pub fn corrupt_file(&self, name: &str, corrupt: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        self.corrupt_below_cache(name, corrupt)?;
        self.open_file(name)?.evict_cache(0, 0);
        Ok(())
    }

    /// Makes every read that overlaps `range` of `name` fail, in place of any earlier range.
    pub fn set_unreadable_range(&self, name: &str, range: Range<u64>) -> io::Result<()> {
        let mut disk = lock_mutex(&self.0);
        disk.unreadable_range = Some((disk.get_inode(name)?, range));
        Ok(())
    }

    /// Changes `name` on the device only. Reads return the cached content until its eviction.
    pub fn corrupt_below_cache(
        &self,
        name: &str,
        corrupt: impl FnOnce(&mut Vec<u8>),
    ) -> io::Result<()> {
        let inode = lock_mutex(&self.0).get_inode(name)?;
        corrupt(&mut lock_mutex(&inode).durable);
        Ok(())
    }

    /// Sets the size from which [`FileSystem::get_available_bytes`] follows. No write fails for it.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        lock_mutex(&self.0).capacity_bytes = Some(capacity_bytes);
    }

    /// Removes `name` durably, regardless of the current fault.
    pub fn delete_file(&self, name: &str) {
        let mut disk = lock_mutex(&self.0);
        disk.change_directory(Some(name), None);
        disk.durable_entries.remove(name);
    }

    /// Returns the total length of all files.
    pub fn get_used_bytes(&self) -> u64 {
        lock_mutex(&self.0).entries.values().map(|inode| lock_mutex(inode).get_length()).sum()
    }
}

impl FileSystem for MemoryFileSystem {
    fn get_path(&self) -> &Path {
        Path::new("memory")
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(lock_mutex(&self.0).entries.keys().cloned().collect())
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let inode = lock_mutex(&self.0).get_inode(name)?;
        Ok(Box::new(MemoryFile { disk: self.0.clone(), inode }))
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut disk = lock_mutex(&self.0);
        disk.begin_operation()?;
        if disk.entries.contains_key(name) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let inode = Arc::new(Mutex::new(Inode::new(Duration::from_secs(disk.operation_count))));
        disk.change_directory(None, Some((name, inode.clone())));
        Ok(Box::new(MemoryFile { disk: self.0.clone(), inode }))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut disk = lock_mutex(&self.0);
        disk.begin_operation()?;
        let inode = disk.get_inode(old_name)?;
        disk.change_directory(Some(old_name), Some((new_name, inode)));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut disk = lock_mutex(&self.0);
        disk.get_inode(name)?;
        disk.begin_operation()?;
        disk.change_directory(Some(name), None);
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut disk = lock_mutex(&self.0);
        if disk.begin_operation()? == Some(DiskFault::FailingSync) {
            return Err(io::Error::other("injected directory sync failure"));
        }
        disk.durable_entries = disk.entries.clone();
        disk.unsynced_changes.clear();
        Ok(())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let capacity_bytes = lock_mutex(&self.0).capacity_bytes.unwrap_or(u64::MAX);
        Ok(capacity_bytes.saturating_sub(self.get_used_bytes()))
    }
}

struct MemoryFile {
    disk: Arc<Mutex<Disk>>,
    inode: SharedInode,
}

impl File for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(lock_mutex(&self.inode).get_length())
    }

    fn get_birth_time(&self) -> Option<Duration> {
        Some(lock_mutex(&self.inode).birth_time)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if let Some((inode, range)) = &lock_mutex(&self.disk).unreadable_range
            && Arc::ptr_eq(inode, &self.inode)
            && range.start.max(offset) < range.end.min(offset + buffer.len() as u64)
        {
            return Err(io::Error::other("injected read failure"));
        }
        lock_mutex(&self.inode).read_bytes(buffer, offset as usize)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let fault = lock_mutex(&self.disk).begin_operation()?;
        let mut inode = lock_mutex(&self.inode);
        let allocated_bytes = inode.get_length().saturating_sub(offset) as usize;
        if fault == Some(DiskFault::Full) && bytes.len() > allocated_bytes {
            inode.write_bytes(&bytes[..allocated_bytes], offset as usize);
            return Err(ErrorKind::StorageFull.into());
        }
        inode.write_bytes(bytes, offset as usize);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let fault = lock_mutex(&self.disk).begin_operation()?;
        let mut inode = lock_mutex(&self.inode);
        if fault == Some(DiskFault::FailingSync) {
            inode.mark_clean();
            return Err(io::Error::other("injected sync failure"));
        }
        inode.sync_data();
        Ok(())
    }

    /// Linux may keep cached pages that a range covers, so only the eviction of a whole file works.
    fn evict_cache(&self, offset: u64, length: u64) {
        if (offset, length) == (0, 0) {
            lock_mutex(&self.inode).evict_cache();
        }
    }
}
