//! Measures the store by itself. `journal/storage.md` and `journal/flash-wear.md` hold the results.

mod driver;
mod slow_disk;
mod wear;
mod workload;

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cellswarm_storage::{FileSystem, OsFileSystem, Store, StoreOptions, WearBudget};
use clap::Parser;

use crate::workload::Workload;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Mode {
    /// Bytes written per day and commit latency, in virtual time with an SD card's sync durations.
    Wear,
    /// Latency, CPU time and memory of the threaded driver, in real time.
    Driver,
    /// As `driver`, with the sync durations and write rate of an SD card.
    SlowDriver,
}

#[derive(Parser)]
struct Arguments {
    mode: Mode,
    /// The parent of the temporary data directory.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    #[arg(long, default_value_t = 833)]
    cell_count: usize,
    #[arg(long, default_value_t = 16_000)]
    value_bytes: usize,
    /// Deltas per second, with Poisson arrivals.
    #[arg(long, default_value_t = 170.0)]
    rate: f64,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// 0 syncs at once.
    #[arg(long, default_value_t = WearBudget::default().padding_bytes_per_day.map_or(0, u64::from))]
    padding_bytes_per_day: u64,
    #[arg(long, default_value_t = 0)]
    burst_bytes: u64,
}

impl Arguments {
    fn get_wear_budget(&self) -> WearBudget {
        let padding_bytes_per_day = NonZeroU64::new(self.padding_bytes_per_day);
        WearBudget { padding_bytes_per_day, burst_bytes: self.burst_bytes }
    }
}

fn print_percentiles(label: &str, mut latencies: Vec<Duration>) {
    latencies.sort();
    let [p50, p99, max] = [50, 99, 100].map(|rank| latencies[(latencies.len() - 1) * rank / 100]);
    println!("{label} latency: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem::open(directory.path())?);
    let (store, _) = Store::open(file_system.clone(), StoreOptions::new(1))?;
    let mut workload = Workload::populate_store(store, &arguments)?;
    let measured_disk = match arguments.mode {
        Mode::SlowDriver => Arc::new(slow_disk::SlowDisk::new(file_system.clone())),
        Mode::Wear | Mode::Driver => file_system.clone(),
    };
    let (store, _) = Store::open(measured_disk, StoreOptions::new(2))?;
    match arguments.mode {
        Mode::Wear => wear::measure_wear(store, &mut workload, &arguments)?,
        Mode::Driver | Mode::SlowDriver => {
            driver::measure_driver(store, &mut workload, &arguments)?
        }
    }
    let start_time = Instant::now();
    let (store, _) = Store::open(file_system.clone(), StoreOptions::new(3))?;
    let recovery_duration = start_time.elapsed();
    let get_length = |name: &String| file_system.open_file(name)?.get_length();
    let used_bytes = file_system.list_files()?.iter().map(get_length).sum::<Result<u64, _>>()?;
    println!("recovery of {} MB on disk: {recovery_duration:.0?}", used_bytes / 1_000_000);
    workload.verify_values(&store)
}
