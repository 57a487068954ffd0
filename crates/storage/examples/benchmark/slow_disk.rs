//! A model of an SD card: one sync at a time, each taking 3 to 40 ms plus its bytes at 10 MB/s.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use cellswarm_storage::{File, FileSystem};
use rand::{Rng, RngExt};

const NANOSECONDS_PER_BYTE: u64 = 100;

/// Returns 3 to 40 ms, with a mean of 10 ms.
pub fn generate_sync_duration(random: &mut impl Rng) -> Duration {
    let milliseconds = 3.0 - 7.0 * random.random::<f64>().ln();
    Duration::from_secs_f64(milliseconds.min(40.0) / 1000.0)
}

pub struct SlowDisk {
    inner: Arc<dyn FileSystem>,
    busy_until: Arc<Mutex<Instant>>,
}

impl SlowDisk {
    pub fn new(inner: Arc<dyn FileSystem>) -> Self {
        Self { inner, busy_until: Arc::new(Mutex::new(Instant::now())) }
    }

    fn wrap_file(&self, inner: Box<dyn File>) -> Box<dyn File> {
        Box::new(SlowFile { inner, busy_until: self.busy_until.clone(), dirty_bytes: 0.into() })
    }
}

impl FileSystem for SlowDisk {
    fn get_path(&self) -> &Path {
        self.inner.get_path()
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.inner.open_file(name).map(|file| self.wrap_file(file))
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.inner.create_file(name).map(|file| self.wrap_file(file))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.inner.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.inner.get_available_bytes()
    }
}

struct SlowFile {
    inner: Box<dyn File>,
    busy_until: Arc<Mutex<Instant>>,
    dirty_bytes: AtomicU64,
}

impl File for SlowFile {
    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn get_birth_time(&self) -> Option<Duration> {
        self.inner.get_birth_time()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.dirty_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.inner.write_all_at(bytes, offset)
    }

    fn sync_data(&self) -> io::Result<()> {
        let dirty_bytes = self.dirty_bytes.swap(0, Ordering::Relaxed);
        let duration = generate_sync_duration(&mut rand::rng())
            + Duration::from_nanos(dirty_bytes * NANOSECONDS_PER_BYTE);
        let end_time = {
            let mut busy_until = self.busy_until.lock().unwrap();
            *busy_until = Instant::now().max(*busy_until) + duration;
            *busy_until
        };
        self.inner.sync_data()?;
        std::thread::sleep(end_time.saturating_duration_since(Instant::now()));
        Ok(())
    }

    fn evict_cache(&self, offset: u64, length: u64) {
        self.inner.evict_cache(offset, length);
    }
}
