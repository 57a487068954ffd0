//! The state of one disk, and the effect of each fault on each kind of operation.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use fuser::{Errno, FileAttr, FileHandle, INodeNo};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::inodes::InodeTable;
use crate::undo::{OpenFile, UndoLog, read_range};
use crate::{DiskFault, SyncDelay};

const LOCK_MESSAGE: &str = "no thread panics while it holds the device lock";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Metadata,
    Read,
    /// A modification that needs space.
    Allocate,
    /// A modification that needs no space.
    Modify,
    Sync,
}

pub struct Device {
    state: Mutex<DeviceState>,
    fault_changed: Condvar,
}

pub struct DeviceState {
    pub inodes: InodeTable,
    pub undo_log: UndoLog,
    pub sync_delay: SyncDelay,
    pub open_files: HashMap<FileHandle, OpenFile>,
    last_handle: u64,
    fault: Option<DiskFault>,
    random: StdRng,
}

impl Device {
    pub fn new(backing_directory: PathBuf, unlinked_directory: PathBuf, seed: u64) -> Self {
        let state = DeviceState {
            inodes: InodeTable::new(backing_directory),
            undo_log: UndoLog::new(unlinked_directory),
            sync_delay: Box::new(|_| Duration::ZERO),
            open_files: HashMap::new(),
            last_handle: 0,
            fault: None,
            random: StdRng::seed_from_u64(seed),
        };
        Self { state: Mutex::new(state), fault_changed: Condvar::new() }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, DeviceState> {
        self.state.lock().expect(LOCK_MESSAGE)
    }

    pub fn set_fault(&self, fault: Option<DiskFault>) {
        self.lock_state().fault = fault;
        self.fault_changed.notify_all();
    }

    /// Runs `operation` after the delay of `access`, unless the active fault fails it.
    pub fn run_operation<T>(
        &self,
        access: Access,
        operation: impl FnOnce(&mut DeviceState) -> io::Result<T>,
    ) -> Result<T, Errno> {
        if access == Access::Sync {
            let delay = self.lock_state().draw_sync_delay();
            std::thread::sleep(delay);
        }
        let is_stalled = |state: &mut DeviceState| {
            state.fault == Some(DiskFault::Stalled)
                && !matches!(access, Access::Metadata | Access::Read)
        };
        let mut state =
            self.fault_changed.wait_while(self.lock_state(), is_stalled).expect(LOCK_MESSAGE);
        match (state.fault, access) {
            (Some(DiskFault::Offline), _) if access != Access::Metadata => Err(Errno::EIO),
            (Some(DiskFault::Full), Access::Allocate) => Err(Errno::ENOSPC),
            (Some(DiskFault::ReadOnly), Access::Allocate | Access::Modify) => Err(Errno::EROFS),
            _ => Ok(operation(&mut state)?),
        }
    }
}

impl DeviceState {
    pub fn get_child_path(&self, parent: INodeNo, name: &OsStr) -> io::Result<PathBuf> {
        Ok(self.inodes.get_path(parent)?.join(name))
    }

    pub fn get_path_attributes(&mut self, path: &Path) -> io::Result<FileAttr> {
        let attributes = FileAttr::try_from(&fs::metadata(path)?)?;
        Ok(FileAttr { ino: self.inodes.get_or_insert(path), ..attributes })
    }

    /// Also finds a file that is open but unlinked.
    pub fn get_attributes(&self, inode: INodeNo) -> io::Result<FileAttr> {
        let metadata = match self.open_files.values().find(|open| open.inode == inode) {
            Some(open) => open.file.metadata()?,
            None => fs::metadata(self.inodes.get_path(inode)?)?,
        };
        Ok(FileAttr { ino: inode, ..FileAttr::try_from(&metadata)? })
    }

    /// Returns the file of `handle`, or opens `inode` if there is no handle.
    pub fn get_file(&self, inode: INodeNo, handle: Option<FileHandle>) -> io::Result<OpenFile> {
        if let Some(open) = handle.and_then(|handle| self.open_files.get(&handle)) {
            return Ok(open.clone());
        }
        let file = File::options().read(true).write(true).open(self.inodes.get_path(inode)?)?;
        Ok(OpenFile { inode, file: Arc::new(file) })
    }

    pub fn open_handle(&mut self, inode: INodeNo) -> io::Result<FileHandle> {
        self.last_handle += 1;
        self.open_files.insert(FileHandle(self.last_handle), self.get_file(inode, None)?);
        Ok(FileHandle(self.last_handle))
    }

    pub fn read_data(
        &mut self,
        source: &OpenFile,
        offset: u64,
        length: u32,
    ) -> io::Result<Vec<u8>> {
        let data = read_range(&source.file, offset, length.into())?;
        Ok(self.corrupt_during(DiskFault::CorruptingReads, data))
    }

    pub fn write_data(&mut self, target: &OpenFile, offset: u64, data: &[u8]) -> io::Result<()> {
        let data = self.corrupt_during(DiskFault::CorruptingWrites, data.to_vec());
        self.undo_log.write_data(target, offset, data)
    }

    pub fn sync_file(&mut self, inode: INodeNo) -> io::Result<()> {
        if self.fault == Some(DiskFault::FailingSync) {
            self.undo_log.revert_file(inode)?;
            return Err(io::Error::from_raw_os_error(Errno::EIO.code()));
        }
        self.undo_log.commit_file(inode);
        Ok(())
    }

    pub fn discard_unsynced_changes(&mut self) -> io::Result<()> {
        self.undo_log.revert_for_power_loss(&mut self.random)
    }

    fn draw_sync_delay(&mut self) -> Duration {
        (self.sync_delay)(&mut self.random)
    }

    fn corrupt_during(&mut self, fault: DiskFault, mut data: Vec<u8>) -> Vec<u8> {
        if self.fault == Some(fault) && !data.is_empty() {
            // Trailing zeros are padding, in which a flipped bit damages nothing.
            let last_index = data.iter().rposition(|&byte| byte != 0).unwrap_or(0);
            let bit_index = self.random.random_range(0..8 * (last_index + 1));
            data[bit_index / 8] ^= 1 << (bit_index % 8);
        }
        data
    }
}
