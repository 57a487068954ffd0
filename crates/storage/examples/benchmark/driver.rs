//! Offers open-loop deltas and loads to the threaded driver.

use std::collections::VecDeque;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use cellswarm_storage::{Command, Driver, DriverOptions, StorageEvent, Store};
use cellswarm_types::LogPosition;
use rustix::time::{ClockId, clock_gettime};

use crate::workload::Workload;
use crate::{Arguments, print_percentiles};

const BATCH_INTERVAL: Duration = Duration::from_millis(1);
const LOAD_INTERVAL: Duration = Duration::from_millis(50);
const MAX_BATCH_LENGTH: usize = 2000;

#[derive(Default)]
struct Latencies {
    /// The last position and the earliest arrival time of each unsynced batch.
    pending_batches: VecDeque<(LogPosition, Instant)>,
    pending_loads: VecDeque<Instant>,
    commits: Vec<Duration>,
    loads: Vec<Duration>,
}

impl Latencies {
    fn handle_event(&mut self, time: Instant, event: StorageEvent) {
        match event {
            StorageEvent::Synced { position, .. } => {
                let count = self.pending_batches.partition_point(|(last, _)| *last <= position);
                let batches = self.pending_batches.drain(..count);
                self.commits.extend(batches.map(|(_, arrival)| time - arrival));
            }
            StorageEvent::Loaded { .. } => {
                self.loads.extend(self.pending_loads.pop_front().map(|arrival| time - arrival));
            }
            event => panic!("unexpected {event:?}"),
        }
    }
}

/// Returns the CPU time of all threads but the calling one.
fn get_storage_cpu_time() -> anyhow::Result<Duration> {
    let own_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime))?;
    Ok(Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?.saturating_sub(own_time))
}

pub fn measure_driver(
    store: Store,
    workload: &mut Workload,
    arguments: &Arguments,
) -> anyhow::Result<()> {
    let (sender, events) = mpsc::channel();
    let options = DriverOptions { wear_budget: arguments.get_wear_budget(), ..Default::default() };
    let driver =
        Driver::start(store, options, move |event| drop(sender.send((Instant::now(), event))))?;
    let latencies = offer_commands(&driver, &events, workload, arguments);
    let statistics = driver.get_statistics();
    drop(driver);
    print_percentiles("commit", latencies.commits);
    print_percentiles("load", latencies.loads);
    println!(
        "{} records/s, {} commits/s, {} checkpoints; per record: {:.2?} of CPU, {} bytes written",
        statistics.record_count / arguments.seconds,
        statistics.commit_count / arguments.seconds,
        statistics.checkpoint_count,
        get_storage_cpu_time()?.div_f64(statistics.record_count as f64),
        statistics.written_bytes / statistics.record_count,
    );
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak_memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    println!("peak resident memory: {}", peak_memory.unwrap_or("unknown").trim());
    Ok(())
}

fn offer_commands(
    driver: &Driver,
    events: &mpsc::Receiver<(Instant, StorageEvent)>,
    workload: &mut Workload,
    arguments: &Arguments,
) -> Latencies {
    let (mut latencies, mut batch) = (Latencies::default(), Vec::new());
    let [mut next_arrival, mut next_load] = [Instant::now(); 2];
    let end_time = next_arrival + Duration::from_secs(arguments.seconds);
    let mut position = arguments.cell_count as LogPosition;
    while Instant::now() < end_time {
        let (first_arrival, now) = (next_arrival, Instant::now());
        while next_arrival <= now && batch.len() < MAX_BATCH_LENGTH {
            let (cell, record) = workload.generate_delta();
            batch.push(Command::Append(record));
            position += 1;
            if next_arrival >= next_load {
                batch.push(Command::Load { cell, load_id: position });
                latencies.pending_loads.push_back(next_arrival);
                next_load += LOAD_INTERVAL;
            }
            next_arrival += workload.generate_arrival_gap();
        }
        if next_arrival > first_arrival {
            latencies.pending_batches.push_back((position, first_arrival));
        }
        if driver.submit_commands(&mut batch).is_err() || next_arrival > now {
            std::thread::sleep(BATCH_INTERVAL);
        }
        events.try_iter().for_each(|(time, event)| latencies.handle_event(time, event));
    }
    latencies
}
