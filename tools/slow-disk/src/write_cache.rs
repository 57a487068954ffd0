//! The card's volatile write cache: a positional write within a file's length stays in this
//! process's memory until that file's next sync has ended, so SIGKILL discards it as a power loss
//! would. Writes that extend a file and directory operations are not cached.
//!
//! # Invariant
//!
//! Cached writes of one file never overlap, and no read misses one: an overlapping read or write
//! first writes them back, as a kernel may at any time.

use std::ops::Range;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::fs::Stat;
use rustix::io::{Result, fcntl_dupfd_cloexec, pwrite};

/// The cache counts toward the memory of the process.
const MAX_CACHED_BYTES: usize = 256 << 10;
const DIRECT_IO_ALIGNMENT: usize = 4096;

static CACHE: Mutex<Vec<CachedWrite>> = Mutex::new(Vec::new());

struct CachedWrite {
    file: OwnedFd,
    inode: u64,
    range: Range<u64>,
    /// The bytes start at `padding_length`, where they are aligned for `O_DIRECT`.
    buffer: Vec<u8>,
    padding_length: usize,
}

impl CachedWrite {
    fn write_back(self) -> Result<()> {
        let (bytes, mut index) = (&self.buffer[self.padding_length..], 0);
        while index < bytes.len() {
            index += pwrite(&self.file, &bytes[index..], self.range.start + index as u64)?;
        }
        Ok(())
    }
}

fn lock_cache() -> MutexGuard<'static, Vec<CachedWrite>> {
    CACHE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Writes back the cached writes that overlap `range`.
pub fn flush_writes(inode: u64, range: Range<u64>) -> Result<()> {
    let overlaps_range = |write: &mut CachedWrite| {
        write.inode == inode && write.range.start < range.end && range.start < write.range.end
    };
    lock_cache().extract_if(.., overlaps_range).try_for_each(CachedWrite::write_back)
}

/// Returns false if the caller must write `slices` to `range` itself.
pub fn cache_write(
    file: BorrowedFd,
    status: &Stat,
    slices: &[std::io::IoSlice],
    range: Range<u64>,
    is_direct: bool,
) -> Result<bool> {
    flush_writes(status.st_ino, range.clone())?;
    let length = (range.end - range.start) as usize;
    let cached_bytes: usize =
        lock_cache().iter().map(|write| write.buffer.len() - write.padding_length).sum();
    if range.end > status.st_size as u64 || cached_bytes + length > MAX_CACHED_BYTES {
        return Ok(false);
    }
    let alignment = if is_direct { DIRECT_IO_ALIGNMENT } else { 1 };
    let mut buffer = Vec::<u8>::with_capacity(length + alignment - 1);
    let padding_length = buffer.as_ptr().align_offset(alignment);
    buffer.resize(padding_length, 0);
    slices.iter().for_each(|slice| buffer.extend_from_slice(slice));
    let file = fcntl_dupfd_cloexec(file, 0)?;
    lock_cache().push(CachedWrite { file, inode: status.st_ino, range, buffer, padding_length });
    Ok(true)
}
