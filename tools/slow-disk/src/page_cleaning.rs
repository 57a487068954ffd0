//! Makes the machine write back the process's files, without waiting for it.
//!
//! An emulated sync leaves pages dirty, which a real one would have cleaned. The kernel cannot
//! reclaim them, so they would take the place of cached data and finally exhaust the board's memory.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::{Mutex, PoisonError};

use rustix::io::{Result, fcntl_dupfd_cloexec};

const MAX_DIRTY_BYTES: u64 = 1 << 20;
const MIN_WRITE_BYTES: u64 = 4096;

/// The bytes written since the last write-back, and their files by inode.
static DIRTY_FILES: Mutex<(u64, BTreeMap<u64, OwnedFd>)> = Mutex::new((0, BTreeMap::new()));

pub fn record_write(file: BorrowedFd, inode: u64, byte_count: u64) -> Result<()> {
    let mut state = DIRTY_FILES.lock().unwrap_or_else(PoisonError::into_inner);
    let (dirty_bytes, files) = &mut *state;
    if let Entry::Vacant(entry) = files.entry(inode) {
        entry.insert(fcntl_dupfd_cloexec(file, 0)?);
    }
    *dirty_bytes += byte_count.max(MIN_WRITE_BYTES);
    if *dirty_bytes >= MAX_DIRTY_BYTES {
        let (_, files) = std::mem::take(&mut *state);
        drop(state);
        for file in files.into_values() {
            // SAFETY: the call takes no pointer. A length of 0 selects the whole file.
            unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
        }
    }
    Ok(())
}
