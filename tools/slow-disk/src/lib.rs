//! An `LD_PRELOAD` library that gives a process an SD card's sync latency and volatile write cache.
//!
//! `fsync` and `fdatasync` sleep for 3 to 40 ms and never sync the backing disk. A `pwrite` within
//! a file's length stays in this process's memory until that file's next sync has ended, so SIGKILL
//! discards it as a power loss would. Writes that extend a file and directory operations are not
//! cached. `journal/site-testbed.md` compares the alternatives.
//!
//! # Invariant
//!
//! Cached writes of one file never overlap, and `pread` never misses one: an overlapping read or
//! write first writes them back, as a kernel may at any time.

#![cfg(all(target_os = "linux", target_pointer_width = "64"))]

use std::f64::consts::TAU;
use std::ffi::c_int;
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

// rustix makes system calls without libc, so it does not call the functions that are defined here.
use rustix::fs::fstat;
use rustix::io::{Result, fcntl_dupfd_cloexec, pread, pwrite};

const MIN_SYNC_SECONDS: f64 = 0.003;
const MEDIAN_SYNC_SECONDS: f64 = 0.010;
const MAX_SYNC_SECONDS: f64 = 0.040;
/// The standard deviation of the logarithm of the sync latency.
const SYNC_LOG_DEVIATION: f64 = 0.5;
/// The cache counts toward the memory of the process.
const MAX_CACHED_BYTES: usize = 256 << 10;

static CACHE: Mutex<Vec<CachedWrite>> = Mutex::new(Vec::new());

struct CachedWrite {
    file: OwnedFd,
    inode: u64,
    offset: u64,
    bytes: Vec<u8>,
}

impl CachedWrite {
    fn overlaps_range(&self, inode: u64, offset: u64, length: usize) -> bool {
        self.inode == inode
            && self.offset < offset + length as u64
            && offset < self.offset + self.bytes.len() as u64
    }

    fn write_back(self) -> Result<()> {
        let mut index = 0;
        while index < self.bytes.len() {
            index += pwrite(&self.file, &self.bytes[index..], self.offset + index as u64)?;
        }
        Ok(())
    }
}

fn lock_cache() -> MutexGuard<'static, Vec<CachedWrite>> {
    CACHE.lock().unwrap_or_else(PoisonError::into_inner)
}

fn flush_writes(is_selected: impl Fn(&CachedWrite) -> bool) -> Result<()> {
    lock_cache().extract_if(.., |write| is_selected(write)).try_for_each(CachedWrite::write_back)
}

fn write_file(file: BorrowedFd, bytes: &[u8], offset: u64) -> Result<usize> {
    let status = fstat(file)?;
    flush_writes(|write| write.overlaps_range(status.st_ino, offset, bytes.len()))?;
    let cached_bytes: usize = lock_cache().iter().map(|write| write.bytes.len()).sum();
    let extends_file = offset + bytes.len() as u64 > status.st_size as u64;
    if extends_file || cached_bytes + bytes.len() > MAX_CACHED_BYTES {
        return pwrite(file, bytes, offset);
    }
    let file = fcntl_dupfd_cloexec(file, 0)?;
    lock_cache().push(CachedWrite { file, inode: status.st_ino, offset, bytes: bytes.to_vec() });
    Ok(bytes.len())
}

fn read_file(file: BorrowedFd, buffer: &mut [MaybeUninit<u8>], offset: u64) -> Result<usize> {
    let inode = fstat(file)?.st_ino;
    flush_writes(|write| write.overlaps_range(inode, offset, buffer.len()))?;
    Ok(pread(file, buffer, offset)?.0.len())
}

fn sync_file(file: BorrowedFd) -> Result<usize> {
    let inode = fstat(file)?.st_ino;
    std::thread::sleep(sample_sync_latency());
    flush_writes(|write| write.inode == inode).map(|()| 0)
}

/// Samples a clamped log-normal distribution with the Box-Muller transform.
fn sample_sync_latency() -> Duration {
    let radius = (-2.0 * (1.0 - rand::random::<f64>()).ln()).sqrt();
    let normal = radius * (TAU * rand::random::<f64>()).cos();
    let seconds = MEDIAN_SYNC_SECONDS * (SYNC_LOG_DEVIATION * normal).exp();
    Duration::from_secs_f64(seconds.clamp(MIN_SYNC_SECONDS, MAX_SYNC_SECONDS))
}

fn to_return_value(result: Result<usize>) -> isize {
    result.map(|count| count as isize).unwrap_or_else(|error| {
        // SAFETY: libc returns a valid pointer to the calling thread's `errno`.
        unsafe { *libc::__errno_location() = error.raw_os_error() };
        -1
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(
    file: BorrowedFd,
    bytes: *const u8,
    length: usize,
    offset: u64,
) -> isize {
    // SAFETY: the caller of `pwrite64` passes `length` readable bytes.
    to_return_value(write_file(file, unsafe { std::slice::from_raw_parts(bytes, length) }, offset))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(
    file: BorrowedFd,
    buffer: *mut MaybeUninit<u8>,
    length: usize,
    offset: u64,
) -> isize {
    // SAFETY: the caller of `pread64` passes `length` writable bytes.
    let buffer = unsafe { std::slice::from_raw_parts_mut(buffer, length) };
    to_return_value(read_file(file, buffer, offset))
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: BorrowedFd) -> c_int {
    to_return_value(sync_file(file)) as c_int
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: BorrowedFd) -> c_int {
    fsync(file)
}
