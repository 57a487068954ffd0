//! Measures the memory of this process and its children against `cellswarm_types::memory`.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use cellswarm_types::memory::{
    AWAKE_REPLICA_BYTES, BYTES_PER_REPLICA, MAX_REPLICA_COUNT, MIN_REPLICA_COUNT, MemoryState,
    NODE_BYTES, PRESSURE_BYTES, REPLICA_TABLE_BYTES, VALUE_CACHE_BYTES, reduce_ceiling,
};
use tokio::task::{JoinHandle, spawn_blocking};

use crate::NodeHandle;
use crate::heap::{collapse_into_huge_pages, release_free_pages};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Child processes and replicas are counted, and the pages of the heap adjusted, at this interval.
const SURVEY_INTERVAL: Duration = Duration::from_secs(2);
/// After this growth between two samples, a node with little memory samples faster for a survey interval.
const VOLATILE_GROWTH_BYTES: u64 = 2 << 20;
const VOLATILE_SAMPLE_INTERVAL: Duration = Duration::from_millis(15);
/// The part of the limit for the executable, the kernel, and the work that was admitted before exhaustion.
const EXHAUSTION_MARGIN_BYTES: u64 = 20 << 20;
/// A run adds megabytes to its process between two samples, so exhaustion assumes this much for each child.
const MIN_RESERVED_CHILD_BYTES: u64 = 8 << 20;
/// The margin of the memory that is in use, without that reserve. Up to 24 MiB of the executable are mapped.
const USED_MARGIN_BYTES: u64 = 26 << 20;
/// Within this margin, the value cache gives way to other uses, byte for byte.
const YIELDING_MARGIN_BYTES: u64 = 32 << 20;
const CACHE_STEP_BYTES: u64 = 512 << 10;
/// Otherwise each short dip would restore the full ceilings, and a flood would fill them within one sample.
const MIN_EXHAUSTION_DURATION: Duration = Duration::from_secs(2);

/// Global, because memory belongs to the process.
static IS_UNDER_PRESSURE: AtomicBool = AtomicBool::new(false);
static IS_EXHAUSTED: AtomicBool = AtomicBool::new(false);

/// True while the node is so near its memory limit that it must release memory. Implies pressure.
pub fn is_memory_exhausted() -> bool {
    IS_EXHAUSTED.load(Relaxed)
}

/// True while clients must get only a fraction of their usual memory.
pub fn is_under_memory_pressure() -> bool {
    IS_UNDER_PRESSURE.load(Relaxed)
}

/// Returns the smallest limit of this process's cgroups, or else half of the machine's memory.
pub fn detect_memory_limit() -> u64 {
    let machine_bytes = read_kibibyte_field(Path::new("/proc/meminfo"), "MemTotal:");
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let group_limits = groups.lines().filter_map(|line| {
        let (root, file_name, group) = match line.split_once(':')?.1.split_once(':')? {
            ("", group) => ("/sys/fs/cgroup", "memory.max", group),
            ("memory", group) => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes", group),
            _ => return None,
        };
        let read_limit = |group: &Path| {
            let text = fs::read_to_string(format!("{root}{}/{file_name}", group.display())).ok()?;
            text.trim().parse::<u64>().ok()
        };
        Path::new(group).ancestors().filter_map(read_limit).min()
    });
    group_limits.chain(machine_bytes.map(|bytes| bytes / 2)).min().unwrap_or(NODE_BYTES as u64)
}

/// Memory beyond [`NODE_BYTES`] in `limit_bytes` goes to a larger cache, and then to replicas.
pub(crate) async fn monitor_memory(node: NodeHandle, limit_bytes: u64, cache_bytes: usize) {
    let extra_cache_bytes = cache_bytes.saturating_sub(VALUE_CACHE_BYTES) as u64;
    let replica_bytes = BYTES_PER_REPLICA as u64;
    let packed_bytes = (REPLICA_TABLE_BYTES - AWAKE_REPLICA_BYTES) as u64;
    let spare_bytes = limit_bytes.saturating_sub(NODE_BYTES as u64 + extra_cache_bytes);
    let replica_budget = (limit_bytes.max(NODE_BYTES as u64) + MAX_REPLICA_COUNT * replica_bytes)
        .saturating_sub(NODE_BYTES as u64 + extra_cache_bytes);
    let max_replica_count = Some(MIN_REPLICA_COUNT.max(replica_budget / replica_bytes));
    let publish_state = |displaced_bytes: u64| {
        let cache_bytes = cache_bytes - displaced_bytes.min(cache_bytes as u64 * 2 / 3) as usize;
        let state =
            MemoryState { is_under_pressure: is_under_memory_pressure(), max_replica_count };
        let is_exhausted = is_memory_exhausted();
        node.run_job(move |event_loop| {
            event_loop.storage.set_memory_exhaustion(is_exhausted);
            event_loop.runtime.access_protocol(|protocol, _| {
                protocol.set_memory_state(state);
                protocol
                    .set_memory_exhaustion(is_exhausted, reduce_ceiling(cache_bytes, is_exhausted));
                protocol.count_stored_cells()
            })
        })
    };
    let exhaustion_bytes = limit_bytes.max(NODE_BYTES as u64) - EXHAUSTION_MARGIN_BYTES;
    let [max_used_bytes, yielding_bytes] = [USED_MARGIN_BYTES, YIELDING_MARGIN_BYTES]
        .map(|margin_bytes| limit_bytes.max(NODE_BYTES as u64) - margin_bytes);
    let (mut volatility_end_time, mut release_time) = (Instant::now(), Instant::now());
    let mut exhaustion_end_time = Instant::now();
    let (mut collapse, mut previous_bytes) = (None, measure_anonymous_bytes("self"));
    // The part of the cache that replicas or other uses have taken.
    let mut displaced_bytes = 0;
    while let Ok(replica_count) = publish_state(displaced_bytes).await {
        let table_bytes = replica_count.map_or(0, |(count, _)| count) * replica_bytes;
        let extra_table_bytes = table_bytes.saturating_sub(packed_bytes).min(spare_bytes);
        let displacing_table_bytes = table_bytes.saturating_sub(packed_bytes) - extra_table_bytes;
        let threshold_bytes = PRESSURE_BYTES as u64 + extra_cache_bytes + extra_table_bytes;
        if is_under_memory_pressure() || previous_bytes > yielding_bytes {
            release_free_pages();
        } else if collapse.as_ref().is_none_or(JoinHandle::is_finished) {
            collapse =
                Some(spawn_blocking(|| collapse_into_huge_pages(measure_anonymous_bytes("self"))));
        }
        let (survey_time, mut children) = (Instant::now(), measure_child_processes());
        while survey_time.elapsed() < SURVEY_INTERVAL {
            let is_volatile = Instant::now() < volatility_end_time;
            if is_volatile {
                children = measure_child_processes();
            }
            let used_bytes = children.iter().sum::<u64>() + measure_anonymous_bytes("self");
            let reserved_bytes: u64 =
                children.iter().map(|&bytes| MIN_RESERVED_CHILD_BYTES.saturating_sub(bytes)).sum();
            if used_bytes + reserved_bytes > exhaustion_bytes || used_bytes > max_used_bytes {
                exhaustion_end_time = Instant::now() + MIN_EXHAUSTION_DURATION;
            }
            let is_exhausted = Instant::now() < exhaustion_end_time;
            let is_under_pressure = is_exhausted || used_bytes > threshold_bytes;
            let has_pressure_changed =
                IS_UNDER_PRESSURE.swap(is_under_pressure, Relaxed) != is_under_pressure;
            if has_pressure_changed {
                tracing::info!(
                    is_under_pressure,
                    used_bytes,
                    threshold_bytes,
                    "memory pressure changed"
                );
            }
            let excess_bytes =
                used_bytes.saturating_sub(yielding_bytes).max(displacing_table_bytes);
            if IS_EXHAUSTED.swap(is_exhausted, Relaxed) != is_exhausted
                || has_pressure_changed
                || excess_bytes.abs_diff(displaced_bytes) >= CACHE_STEP_BYTES
            {
                displaced_bytes = excess_bytes;
                _ = publish_state(displaced_bytes).await;
            }
            if is_exhausted && release_time.elapsed() >= SAMPLE_INTERVAL {
                release_free_pages();
                release_time = Instant::now();
            }
            let has_grown = used_bytes > previous_bytes + VOLATILE_GROWTH_BYTES
                && used_bytes + NODE_BYTES as u64 > limit_bytes;
            if has_grown {
                volatility_end_time = Instant::now() + SURVEY_INTERVAL;
            }
            previous_bytes = used_bytes;
            let interval =
                if is_volatile || has_grown { VOLATILE_SAMPLE_INTERVAL } else { SAMPLE_INTERVAL };
            tokio::time::sleep(interval).await;
        }
    }
}

/// Returns the bytes of each.
fn measure_child_processes() -> Vec<u64> {
    list_child_processes().iter().map(|pid| measure_anonymous_bytes(pid)).collect()
}

/// Returns the process IDs.
pub(crate) fn list_child_processes() -> Vec<String> {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let lists =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    Vec::from_iter(lists).join(" ").split_whitespace().map(String::from).collect()
}

fn measure_anonymous_bytes(pid: &str) -> u64 {
    // Opening the file would cost as much as each read.
    static OWN_FILE: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    let byte_count = match &*OWN_FILE {
        Some(file) if pid == "self" => read_anonymous_bytes(file),
        _ => File::open(format!("/proc/{pid}/statm")).ok().as_ref().and_then(read_anonymous_bytes),
    };
    byte_count.unwrap_or(0)
}

/// The second field of `statm` counts the resident pages, and the third those that are not anonymous.
fn read_anonymous_bytes(statm: &File) -> Option<u64> {
    let mut buffer = [0; 128];
    let length = statm.read_at(&mut buffer, 0).ok()?;
    let mut fields = str::from_utf8(&buffer[..length]).ok()?.split(' ').map(str::parse::<u64>);
    let page_count = fields.nth(1)?.ok()?.saturating_sub(fields.next()?.ok()?);
    Some(page_count * rustix::param::page_size() as u64)
}

/// Returns bytes.
fn read_kibibyte_field(path: &Path, name: &str) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    Some(text.split_once(name)?.1.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn repeated_samples_follow_an_allocation() {
        let initial_bytes = measure_anonymous_bytes("self");
        let _block = std::hint::black_box(vec![1_u8; 64 << 20]);
        for pid in ["self".into(), std::process::id().to_string()] {
            let growth_mib = (measure_anonymous_bytes(&pid) - initial_bytes) >> 20;
            assert!((56..72).contains(&growth_mib), "{pid} grew by {growth_mib} MiB");
        }
    }
}
