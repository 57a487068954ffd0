//! Drives the store and its sync policy in virtual time, and extrapolates the writes to one day.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use cellswarm_storage::{Store, SyncPolicy};
use cellswarm_types::Timestamp;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;

use crate::slow_disk::generate_sync_duration;
use crate::workload::{Workload, commit_and_maintain};
use crate::{Arguments, print_percentiles};

/// Returns the bytes that all processes have written to the block device of `path`.
fn read_device_bytes(path: &Path) -> Option<u64> {
    let device = path.metadata().ok()?.dev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let counters = std::fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).ok()?;
    Some(512 * counters.split_whitespace().nth(6)?.parse::<u64>().ok()?)
}

pub fn measure_wear(
    mut store: Store,
    workload: &mut Workload,
    arguments: &Arguments,
) -> anyhow::Result<()> {
    let initial_device_bytes = read_device_bytes(&arguments.directory);
    print_percentiles("commit", run_workload(&mut store, workload, arguments)?);
    let statistics = store.get_statistics();
    let get_daily_gigabytes = |bytes: u64| bytes as f64 * 86_400.0 / arguments.seconds as f64 / 1e9;
    println!(
        "{:.1} commits/s; GB/day: log {:.2}, all files {:.2} (one-time preallocation {:.2})",
        statistics.commit_count as f64 / arguments.seconds as f64,
        get_daily_gigabytes(statistics.log_bytes),
        get_daily_gigabytes(statistics.written_bytes),
        get_daily_gigabytes(statistics.preallocated_bytes),
    );
    if let Some((start, end)) = initial_device_bytes.zip(read_device_bytes(&arguments.directory)) {
        println!("GB/day at the block device: {:.2}", get_daily_gigabytes(end - start));
    }
    Ok(())
}

/// Returns the time from each record's arrival to the end of its sync.
fn run_workload(
    store: &mut Store,
    workload: &mut Workload,
    arguments: &Arguments,
) -> anyhow::Result<Vec<Duration>> {
    let mut policy = SyncPolicy::new(arguments.get_wear_budget());
    let mut random = Xoshiro256PlusPlus::seed_from_u64(2);
    let [mut now, mut next_arrival, mut position_deadline] = [Timestamp::default(); 3];
    let end_time = now + Duration::from_secs(arguments.seconds);
    let (mut arrivals, mut latencies) = (Vec::new(), Vec::new());
    while now < end_time || !arrivals.is_empty() {
        while next_arrival <= now {
            store.append_record(&workload.generate_delta().1);
            arrivals.push(next_arrival);
            next_arrival = next_arrival + workload.generate_arrival_gap();
        }
        let delay = policy.get_sync_delay(now, store.get_unsynced_bytes());
        if arrivals.is_empty() {
            now = next_arrival;
        } else if !delay.is_zero() {
            now = next_arrival.min(now + delay);
        } else {
            policy.handle_sync(now, store.get_unsynced_bytes());
            commit_and_maintain(store)?;
            now = now + generate_sync_duration(&mut random);
            latencies.extend(arrivals.drain(..).map(|arrival| now - arrival));
        }
        if now >= position_deadline {
            store.record_synced_position()?;
            position_deadline = now + Duration::from_secs(1);
        }
    }
    Ok(latencies)
}
