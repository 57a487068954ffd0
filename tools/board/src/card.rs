//! A class A1 SD card: one command queue and its counters, in memory that a board's process shares
//! with the testbed. The preloaded library `tools/slow-disk` submits the commands.

use std::fs::File;
use std::ops::Deref;
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use anyhow::Result;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::time::{ClockId, clock_gettime};

/// The environment variable that passes [`Card::get_path`] to the preloaded library.
pub const CARD_PATH_VARIABLE: &str = "CELLSWARM_CARD_PATH";
/// A longer transfer is split, and commands of other threads may run between its parts.
pub const MAX_COMMAND_BYTES: u64 = 512 << 10;
/// With the transfer time, 1,500 reads of 4 KiB per second, or 22 MB/s.
const READ_BASE_NS: u64 = 483_000;
const READ_NS_PER_BYTE: u64 = 45;
/// With the transfer time, 500 writes of 4 KiB per second, or 10 MB/s.
const WRITE_BASE_NS: u64 = 1_591_000;
const WRITE_NS_PER_BYTE: u64 = 100;

/// All-zero bytes are a card without a queue. Times are those of [`get_monotonic_ns`].
#[derive(Default)]
#[repr(C)]
pub struct CardState {
    /// If false, only syncs take time and are counted.
    pub has_queue: AtomicBool,
    /// Raises the latency of each sync to this value.
    pub min_sync_ns: AtomicU64,
    idle_time_ns: AtomicU64,
    busy_ns: AtomicU64,
    read_count: AtomicU64,
    read_bytes: AtomicU64,
    write_count: AtomicU64,
    written_bytes: AtomicU64,
    /// In whole flash pages of 16 KiB.
    pub programmed_bytes: AtomicU64,
    pub sync_count: AtomicU64,
    pub sync_ns: AtomicU64,
    /// How long threads waited for reads.
    pub read_wait_ns: AtomicU64,
    /// The part of `read_wait_ns` by which the machine was slower than the card.
    pub read_excess_ns: AtomicU64,
}

pub fn get_monotonic_ns() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

impl CardState {
    /// Returns the time at which the read completes.
    pub fn submit_read(&self, arrival_ns: u64, byte_count: u64) -> u64 {
        self.read_count.fetch_add(1, Relaxed);
        self.read_bytes.fetch_add(byte_count, Relaxed);
        self.submit_command(arrival_ns, READ_BASE_NS + READ_NS_PER_BYTE * byte_count)
    }

    /// Returns the time at which the write completes.
    pub fn submit_write(&self, arrival_ns: u64, byte_count: u64) -> u64 {
        self.write_count.fetch_add(1, Relaxed);
        self.written_bytes.fetch_add(byte_count, Relaxed);
        self.submit_command(arrival_ns, WRITE_BASE_NS + WRITE_NS_PER_BYTE * byte_count)
    }

    /// Occupies the queue, as the card's garbage collection does.
    pub fn submit_stall(&self, duration: Duration) {
        self.submit_command(get_monotonic_ns(), duration.as_nanos() as u64);
    }

    /// Returns the time at which the last submitted command completes.
    pub fn get_idle_time_ns(&self) -> u64 {
        self.idle_time_ns.load(Relaxed)
    }

    fn submit_command(&self, arrival_ns: u64, service_ns: u64) -> u64 {
        self.busy_ns.fetch_add(service_ns, Relaxed);
        let compute_end = |idle_time_ns: u64| idle_time_ns.max(arrival_ns) + service_ns;
        let (Ok(previous_ns) | Err(previous_ns)) =
            self.idle_time_ns.fetch_update(Relaxed, Relaxed, |time_ns| Some(compute_end(time_ns)));
        compute_end(previous_ns)
    }

    pub fn list_counters(&self) -> [(&'static str, f64); 10] {
        [
            ("card_busy_seconds_total", &self.busy_ns, 1e-9),
            ("card_reads_total", &self.read_count, 1.0),
            ("card_read_bytes_total", &self.read_bytes, 1.0),
            ("card_read_wait_seconds_total", &self.read_wait_ns, 1e-9),
            ("card_read_excess_seconds_total", &self.read_excess_ns, 1e-9),
            ("card_writes_total", &self.write_count, 1.0),
            ("card_written_4_kib_page_bytes_total", &self.written_bytes, 1.0),
            ("card_written_16_kib_page_bytes_total", &self.programmed_bytes, 1.0),
            ("card_syncs_total", &self.sync_count, 1.0),
            ("card_sync_seconds_total", &self.sync_ns, 1e-9),
        ]
        .map(|(name, counter, unit)| (name, counter.load(Relaxed) as f64 * unit))
    }
}

/// A mapping of one card's state.
pub struct Card {
    file: File,
    state: &'static CardState,
}

impl Card {
    pub fn create() -> Result<Self> {
        let file = File::from(memfd_create("card", MemfdFlags::CLOEXEC)?);
        file.set_len(size_of::<CardState>() as u64)?;
        Self::map_file(file)
    }

    /// `path` is the result of [`Self::get_path`] in another process.
    pub fn open(path: &str) -> Result<Self> {
        Self::map_file(File::options().read(true).write(true).open(path)?)
    }

    fn map_file(file: File) -> Result<Self> {
        let (length, protection) = (size_of::<CardState>(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the new mapping is page-aligned, and every process accesses it only as the atomics
        // of a `CardState`. `deref` limits the reference to the life of the mapping.
        let state = unsafe {
            &*mmap(std::ptr::null_mut(), length, protection, MapFlags::SHARED, &file, 0)?.cast()
        };
        Ok(Self { file, state })
    }

    /// The path is valid while `self` exists.
    pub fn get_path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd())
    }
}

impl Deref for Card {
    type Target = CardState;

    fn deref(&self) -> &CardState {
        self.state
    }
}

impl Drop for Card {
    fn drop(&mut self) {
        let address = std::ptr::from_ref(self.state).cast_mut().cast();
        // SAFETY: `map_file` created this mapping, and no reference to it outlives `self`.
        let _ = unsafe { munmap(address, size_of::<CardState>()) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_and_writes_of_two_mappings_share_one_queue() {
        let card = Card::create().unwrap();
        let other_mapping = Card::open(&card.get_path()).unwrap();
        let read_end_ns = (0..1500).map(|_| card.submit_read(0, 4096)).max().unwrap();
        let write_end_ns = (0..500).map(|_| other_mapping.submit_write(0, 4096)).max().unwrap();
        assert_eq!([read_end_ns, write_end_ns].map(|time_ns| time_ns / 10_000_000), [100, 200]);
    }
}
