//! Reads, writes and syncs of regular files.
//!
//! rustix makes system calls without libc, so it does not call this library's own functions.

use std::io::{IoSlice, IoSliceMut};
use std::num::NonZeroU64;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};

use cellswarm_board::{CARD_PATH_VARIABLE, Card, CardState, get_monotonic_ns};
use rustix::fs::{Advice, FileType, OFlags, fadvise, fcntl_getfl, fstat, tell};
use rustix::io::{Result, preadv, pwritev, readv, writev};

use crate::commands::{charge_read, charge_sync, charge_write, count_uncharged_read_bytes};
use crate::page_cleaning::record_write;
use crate::write_cache::{cache_write, flush_writes};

/// Linux's default. It replaces the readahead of the machine's disk, which may be 64 times that.
const MAX_READAHEAD_BYTES: u64 = 128 << 10;
/// A higher descriptor needs a system call for each classification, and gets no readahead.
const DESCRIPTOR_COUNT: usize = 1 << 16;
const UNKNOWN_KIND: u8 = 0;
const REGULAR_KIND: u8 = 1;
const OTHER_KIND: u8 = 2;

static KINDS: [AtomicU8; DESCRIPTOR_COUNT] = [const { AtomicU8::new(0) }; DESCRIPTOR_COUNT];
/// The start and end of each descriptor's latest run of adjacent reads.
static SEQUENTIAL_RANGES: [[AtomicU64; 2]; DESCRIPTOR_COUNT] =
    [const { [const { AtomicU64::new(0) }; 2] }; DESCRIPTOR_COUNT];

static CARD: LazyLock<Card> = LazyLock::new(|| {
    let card = match std::env::var(CARD_PATH_VARIABLE) {
        Ok(path) => Card::open(&path),
        Err(_) => Card::create(),
    };
    card.expect("the card's state can be mapped")
});

fn get_card_with_queue() -> Option<&'static CardState> {
    CARD.has_queue.load(Relaxed).then_some(&CARD)
}

/// The standard streams are not on the card, even if they are files.
pub fn is_card_file(descriptor: RawFd) -> bool {
    if descriptor <= libc::STDERR_FILENO {
        return false;
    }
    let slot = KINDS.get(descriptor as usize);
    if let Some(kind @ (REGULAR_KIND | OTHER_KIND)) = slot.map(|slot| slot.load(Relaxed)) {
        return kind == REGULAR_KIND;
    }
    // SAFETY: the descriptor is not -1, and `fstat` fails if it is not open.
    let file = unsafe { BorrowedFd::borrow_raw(descriptor) };
    let Ok(status) = fstat(file) else { return false };
    let is_regular = FileType::from_raw_mode(status.st_mode).is_file();
    if is_regular {
        let _ = fadvise(file, 0, None, Advice::Random);
    }
    slot.inspect(|slot| slot.store(if is_regular { REGULAR_KIND } else { OTHER_KIND }, Relaxed));
    is_regular
}

/// Call it before the descriptor is closed.
pub fn reset_descriptor(descriptor: RawFd) {
    KINDS.get(descriptor as usize).inspect(|slot| slot.store(UNKNOWN_KIND, Relaxed));
}

/// An `offset` of `None` is the file's position.
pub fn read_file(
    file: BorrowedFd,
    buffers: &mut [IoSliceMut],
    offset: Option<u64>,
) -> Result<usize> {
    let start = offset.map_or_else(|| tell(file), Ok)?;
    let length: usize = buffers.iter().map(|buffer| buffer.len()).sum();
    flush_writes(fstat(file)?.st_ino, start..start + length as u64)?;
    let start_ns = get_monotonic_ns();
    let count = match offset {
        Some(offset) => preadv(file, buffers, offset),
        None => readv(file, buffers),
    }?;
    let end = start + count as u64;
    let readahead_bytes = record_read(file, start, end).min(MAX_READAHEAD_BYTES);
    let mut device_bytes = count_uncharged_read_bytes();
    if device_bytes > 0 && readahead_bytes > 0 && !fcntl_getfl(file)?.contains(OFlags::DIRECT) {
        let _ = fadvise(file, end, NonZeroU64::new(readahead_bytes), Advice::WillNeed);
        device_bytes = count_uncharged_read_bytes();
    }
    if device_bytes > 0 {
        charge_read(get_card_with_queue(), start_ns, device_bytes);
    }
    Ok(count)
}

/// Returns how many adjacent bytes the descriptor has read before `start`.
fn record_read(file: BorrowedFd, start: u64, end: u64) -> u64 {
    let index = file.as_raw_fd() as usize;
    let Some([run_start, run_end]) = SEQUENTIAL_RANGES.get(index) else { return 0 };
    if run_end.swap(end, Relaxed) != start {
        run_start.store(start, Relaxed);
    }
    start.saturating_sub(run_start.load(Relaxed))
}

/// An `offset` of `None` is the file's position.
pub fn write_file(file: BorrowedFd, slices: &[IoSlice], offset: Option<u64>) -> Result<usize> {
    let (status, flags) = (fstat(file)?, fcntl_getfl(file)?);
    let is_direct = flags.contains(OFlags::DIRECT);
    let range = if let Some(offset) = offset {
        let range = offset..offset + slices.iter().map(|slice| slice.len() as u64).sum::<u64>();
        match cache_write(file, &status, slices, range.clone(), is_direct)? {
            true => range,
            false => offset..offset + pwritev(file, slices, offset)? as u64,
        }
    } else {
        flush_writes(status.st_ino, 0..u64::MAX)?;
        let count = writev(file, slices)? as u64;
        let end = tell(file)?;
        end.saturating_sub(count)..end
    };
    record_write(file, status.st_ino, range.end - range.start)?;
    // `O_SYNC` includes the bit of `O_DSYNC`.
    let is_synchronous = flags.bits() & libc::O_DSYNC as u32 != 0;
    if let Some(card) = get_card_with_queue().filter(|_| !range.is_empty()) {
        charge_write(card, status.st_ino, range.clone(), is_direct && !is_synchronous);
    }
    if is_synchronous {
        sync_file(file)?;
    }
    Ok((range.end - range.start) as usize)
}

/// Never syncs the machine's disk.
pub fn sync_file(file: BorrowedFd) -> Result<usize> {
    let inode = fstat(file)?.st_ino;
    charge_sync(&CARD, inode);
    flush_writes(inode, 0..u64::MAX).map(|()| 0)
}
