//! Verifies a card's limits by timing real I/O in a process that has the preloaded library.

use std::fs::File;
use std::num::NonZeroU64;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, ensure};
use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize};

const FILE_BYTES: usize = 4 << 20;
const PAGE_BYTES: usize = 4096;
/// The distance between two random accesses, which keeps them from merging.
const STRIDE_BYTES: usize = 8 * PAGE_BYTES;
const ACCESS_COUNT: usize = FILE_BYTES / STRIDE_BYTES;
const TOLERANCE: f64 = 1.02;

#[repr(align(4096))]
struct AlignedPage([u8; PAGE_BYTES]);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CardMeasurement {
    pub reads_per_second: f64,
    pub writes_per_second: f64,
    pub read_mb_per_second: f64,
    pub write_mb_per_second: f64,
    /// Like the next ratio, for writes and then reads with `O_DIRECT`, `pwritev` and `preadv`.
    pub direct_duration_ratio: f64,
    /// The duration of simultaneous random reads and writes, relative to the least that one queue
    /// permits. Separate queues would give 0.75.
    pub mixed_duration_ratio: f64,
}

impl CardMeasurement {
    pub fn ensure_within_limits(&self) -> Result<()> {
        let ratios = [
            self.reads_per_second / 1500.0,
            self.writes_per_second / 500.0,
            self.read_mb_per_second / 22.0,
            self.write_mb_per_second / 10.0,
            1.0 / self.direct_duration_ratio,
            1.0 / self.mixed_duration_ratio,
        ];
        ensure!(
            ratios.iter().all(|&ratio| ratio <= TOLERANCE),
            "measured {self:?}, expected at most 1,500 reads/s, 500 writes/s, 22 and 10 MB/s in one \
             queue; the disks must be on a block device, not on tmpfs"
        );
        Ok(())
    }
}

/// Removes the pages of `file` from the page cache, whichever cgroup they are charged to.
pub fn evict_file(file: &File) -> Result<()> {
    // rustix does not call libc, so this is a real sync in a process with the preloaded library too.
    rustix::fs::fdatasync(file)?;
    Ok(fadvise(file, 0, None::<NonZeroU64>, Advice::DontNeed)?)
}

/// Overwrites the page at each of `offsets`, and reads it back from the card.
fn access_pages_directly(path: &Path, offsets: impl Iterator<Item = u64>) -> std::io::Result<()> {
    let file = File::options().read(true).write(true).custom_flags(libc::O_DIRECT).open(path)?;
    for offset in offsets {
        let (mut written, mut read) =
            (AlignedPage([rand::random(); PAGE_BYTES]), AlignedPage([0; PAGE_BYTES]));
        let [written_vector, read_vector] = [&mut written, &mut read]
            .map(|page| libc::iovec { iov_base: page.0.as_mut_ptr().cast(), iov_len: PAGE_BYTES });
        // SAFETY: each vector describes a page that outlives the call.
        let counts = unsafe {
            [
                libc::pwritev(
                    file.as_raw_fd(),
                    &raw const written_vector,
                    1,
                    offset as libc::off_t,
                ),
                libc::preadv(file.as_raw_fd(), &raw const read_vector, 1, offset as libc::off_t),
            ]
        };
        if counts != [PAGE_BYTES as isize; 2] || read.0 != written.0 {
            return Err(std::io::Error::other(format!(
                "the direct write at offset {offset} was not read back"
            )));
        }
    }
    Ok(())
}

/// Creates the files `read` and `write` in `directory`.
pub fn measure_card(directory: &Path) -> Result<CardMeasurement> {
    let mut options = File::options();
    options.read(true).write(true).create_new(true);
    let read_file = options.open(directory.join("read"))?;
    let write_file = options.open(directory.join("write"))?;
    let list_offsets = || (0..FILE_BYTES as u64).step_by(STRIDE_BYTES);
    let read_pages = || {
        list_offsets().try_for_each(|offset| read_file.read_exact_at(&mut [0; PAGE_BYTES], offset))
    };
    let write_pages = || {
        list_offsets().try_for_each(|offset| write_file.write_all_at(&[1; PAGE_BYTES], offset))?;
        write_file.sync_data()
    };
    let time_operation = |operation: &dyn Fn() -> std::io::Result<()>| {
        evict_file(&read_file)?;
        let start_time = Instant::now();
        operation()?;
        anyhow::Ok(start_time.elapsed().as_secs_f64())
    };
    let write_seconds = time_operation(&|| {
        read_file.write_all_at(&vec![1; FILE_BYTES], 0).and_then(|()| read_file.sync_data())
    })?;
    let read_seconds = time_operation(&|| read_file.read_exact_at(&mut vec![0; FILE_BYTES], 0))?;
    let mixed_seconds = time_operation(&|| {
        std::thread::scope(|scope| {
            let reader = scope.spawn(read_pages);
            write_pages().and(reader.join().expect("the reading thread does not panic"))
        })
    })?;
    let direct_seconds =
        time_operation(&|| access_pages_directly(&directory.join("read"), list_offsets()))?;
    let access_count = ACCESS_COUNT as f64;
    let min_seconds = access_count / 1500.0 + access_count / 500.0;
    Ok(CardMeasurement {
        reads_per_second: access_count / time_operation(&read_pages)?,
        writes_per_second: access_count / time_operation(&write_pages)?,
        read_mb_per_second: FILE_BYTES as f64 / 1e6 / read_seconds,
        write_mb_per_second: FILE_BYTES as f64 / 1e6 / write_seconds,
        direct_duration_ratio: direct_seconds / min_seconds,
        mixed_duration_ratio: mixed_seconds / min_seconds,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_a_card_with_separate_queues() {
        let measurement = CardMeasurement {
            direct_duration_ratio: 1.0,
            mixed_duration_ratio: 1.0,
            ..Default::default()
        };
        measurement.ensure_within_limits().unwrap();
        let measurement = CardMeasurement { mixed_duration_ratio: 0.75, ..measurement };
        measurement.ensure_within_limits().unwrap_err();
    }
}
