//! Measures the memory of this process and its children against `cellswarm_types::memory`.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use cellswarm_storage::MemoryLevel;
use cellswarm_types::memory::{
    AWAKE_REPLICA_BYTES, BYTES_PER_REPLICA, MAX_REPLICA_COUNT, MIN_REPLICA_COUNT, MemoryState,
    NODE_BYTES, PRESSURE_BYTES, REPLICA_TABLE_BYTES, VALUE_CACHE_BYTES, reduce_client_limit,
};
use tokio::task::{JoinHandle, spawn_blocking};

use crate::NodeHandle;
use crate::heap::{collapse_into_huge_pages, release_free_pages};
use crate::memory_level::{MemorySample, ProcessMemory};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Child processes and replicas are counted, and the pages of the heap adjusted, at this interval.
const SURVEY_INTERVAL: Duration = Duration::from_secs(2);
/// After this growth between two samples, a node with little memory samples faster for a survey interval.
const VOLATILE_GROWTH_BYTES: u64 = 2 << 20;
const VOLATILE_SAMPLE_INTERVAL: Duration = Duration::from_millis(15);
/// A heap that has released pages gets huge ones again after this long, and in steps of this size.
/// Copying all of it at once stops a board for 200 ms.
const COLLAPSE_DELAY: Duration = Duration::from_secs(30);
const COLLAPSE_STEP_BYTES: usize = 2 << 20;
const CACHE_STEP_BYTES: u64 = 512 << 10;
/// Pressure and exhaustion last this long. Otherwise each short dip would restore the full ceilings,
/// and a flood would fill them within one sample.
const MIN_LEVEL_DURATION: Duration = Duration::from_secs(2);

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
        let cache_bytes = (cache_bytes as u64)
            .saturating_sub(displaced_bytes)
            .max(reduce_client_limit(cache_bytes, true) as u64) as usize;
        let state =
            MemoryState { is_under_pressure: is_under_memory_pressure(), max_replica_count };
        let is_exhausted = is_memory_exhausted();
        node.run_job(move |event_loop| {
            event_loop.storage.set_memory_level(match (is_exhausted, state.is_under_pressure) {
                (true, _) => MemoryLevel::Exhausted,
                (_, true) => MemoryLevel::UnderPressure,
                _ => MemoryLevel::Normal,
            });
            event_loop.runtime.access_protocol(|protocol, _| {
                protocol.set_memory_state(state);
                protocol.set_memory_exhaustion(is_exhausted, cache_bytes);
                protocol.count_stored_cells()
            })
        })
    };
    let (mut volatility_end_time, mut release_time) = (Instant::now(), Instant::now());
    let (mut pressure_end_time, mut exhaustion_end_time) = (Instant::now(), Instant::now());
    let (mut collapse, mut collapse_time, mut collapsed_bytes) = (None, Instant::now(), usize::MAX);
    let mut previous = MemorySample::new(measure_process("self"), &[], limit_bytes);
    // The part of the cache that replicas or other uses have taken.
    let mut displaced_bytes = 0;
    while let Ok(replica_count) = publish_state(displaced_bytes).await {
        let table_bytes = replica_count.map_or(0, |(count, _)| count) * replica_bytes;
        let extra_table_bytes = table_bytes.saturating_sub(packed_bytes).min(spare_bytes);
        let displacing_table_bytes = table_bytes.saturating_sub(packed_bytes) - extra_table_bytes;
        let displacing_table_bytes = displacing_table_bytes.min(cache_bytes as u64 * 2 / 3);
        let threshold_bytes = PRESSURE_BYTES as u64 + extra_cache_bytes + extra_table_bytes;
        if is_under_memory_pressure() || previous.needs_trim() {
            release_free_pages();
            (collapse_time, collapsed_bytes) = (Instant::now() + COLLAPSE_DELAY, 0);
        } else if collapse_time <= Instant::now()
            && collapse.as_ref().is_none_or(JoinHandle::is_finished)
        {
            let anonymous_bytes = measure_process("self").anonymous_bytes;
            collapsed_bytes = COLLAPSE_STEP_BYTES.saturating_add(collapsed_bytes);
            collapse = Some(spawn_blocking(move || {
                collapse_into_huge_pages(anonymous_bytes, collapsed_bytes)
            }));
        }
        let (survey_time, mut children) = (Instant::now(), measure_child_processes());
        while survey_time.elapsed() < SURVEY_INTERVAL {
            let now = Instant::now();
            let is_volatile = now < volatility_end_time;
            if is_volatile {
                children = measure_child_processes();
            }
            let sample = MemorySample::new(measure_process("self"), &children, limit_bytes);
            let used_bytes = sample.used_bytes;
            if sample.is_exhausted() {
                exhaustion_end_time = now + MIN_LEVEL_DURATION;
            }
            if sample.is_under_pressure() {
                pressure_end_time = now + MIN_LEVEL_DURATION;
            }
            let is_exhausted = now < exhaustion_end_time;
            let is_under_pressure = now < pressure_end_time || used_bytes > threshold_bytes;
            crate::CachingAllocator::set_spare_memory(
                sample.has_spare_memory() && !is_under_pressure,
            );
            let has_pressure_changed =
                IS_UNDER_PRESSURE.swap(is_under_pressure, Relaxed) != is_under_pressure;
            let has_exhaustion_changed = IS_EXHAUSTED.swap(is_exhausted, Relaxed) != is_exhausted;
            if has_pressure_changed || has_exhaustion_changed {
                tracing::info!(
                    is_under_pressure,
                    is_exhausted,
                    used_bytes,
                    headroom_bytes = sample.headroom_bytes,
                    "memory pressure changed"
                );
            }
            // A larger cache may be far from full, so it yields in proportion to its size.
            let cache_factor = cache_bytes.div_ceil(VALUE_CACHE_BYTES) as u64;
            let yielded_bytes = sample.count_yielded_cache_bytes() * cache_factor;
            let excess_bytes = yielded_bytes.max(displacing_table_bytes);
            if has_exhaustion_changed
                || has_pressure_changed
                || excess_bytes.abs_diff(displaced_bytes) >= CACHE_STEP_BYTES
            {
                displaced_bytes = excess_bytes;
                _ = publish_state(displaced_bytes).await;
            }
            if sample.is_exhausted() && release_time.elapsed() >= SAMPLE_INTERVAL {
                release_free_pages();
                release_time = Instant::now();
            }
            let has_grown = used_bytes > previous.used_bytes + VOLATILE_GROWTH_BYTES
                && used_bytes + NODE_BYTES as u64 > limit_bytes;
            if has_grown {
                volatility_end_time = Instant::now() + SURVEY_INTERVAL;
            }
            previous = sample;
            let is_fast = is_volatile || has_grown || sample.needs_fast_sampling();
            let interval = if is_fast { VOLATILE_SAMPLE_INTERVAL } else { SAMPLE_INTERVAL };
            tokio::time::sleep(interval).await;
        }
    }
}

/// Returns the anonymous bytes of each.
fn measure_child_processes() -> Vec<u64> {
    list_child_processes().iter().map(|pid| measure_process(pid).anonymous_bytes).collect()
}

/// Returns the process IDs.
pub(crate) fn list_child_processes() -> Vec<String> {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let lists =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    Vec::from_iter(lists).join(" ").split_whitespace().map(String::from).collect()
}

fn measure_process(pid: &str) -> ProcessMemory {
    // Opening the file would cost as much as each read.
    static OWN_FILE: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    let memory = match &*OWN_FILE {
        Some(file) if pid == "self" => read_process_memory(file),
        _ => File::open(format!("/proc/{pid}/statm")).ok().as_ref().and_then(read_process_memory),
    };
    memory.unwrap_or_default()
}

/// The second field of `statm` counts the resident pages, and the third those that are not anonymous.
fn read_process_memory(statm: &File) -> Option<ProcessMemory> {
    let mut buffer = [0; 128];
    let length = statm.read_at(&mut buffer, 0).ok()?;
    let mut fields = str::from_utf8(&buffer[..length]).ok()?.split(' ').map(str::parse::<u64>);
    let [resident_bytes, file_bytes] = [fields.nth(1)?.ok()?, fields.next()?.ok()?]
        .map(|page_count| page_count * rustix::param::page_size() as u64);
    Some(ProcessMemory { anonymous_bytes: resident_bytes.saturating_sub(file_bytes), file_bytes })
}

/// Returns bytes.
fn read_kibibyte_field(path: &Path, name: &str) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    Some(text.split_once(name)?.1.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Runs in a process of its own, because the other tests allocate too.
    #[test]
    fn repeated_samples_follow_an_allocation() {
        const CHILD_VARIABLE: &str = "CELLSWARM_TEST_CHILD";
        if std::env::var_os(CHILD_VARIABLE).is_none() {
            let mut command = std::process::Command::new(std::env::current_exe().unwrap());
            command.arg("repeated_samples_follow_an_allocation").env(CHILD_VARIABLE, "1");
            let output = String::from_utf8(command.output().unwrap().stdout).unwrap();
            return assert!(output.contains("ok. 1 passed"), "{output}");
        }
        let initial_bytes = measure_process("self").anonymous_bytes;
        let _block = std::hint::black_box(vec![1_u8; 64 << 20]);
        for pid in ["self".into(), std::process::id().to_string()] {
            let growth_mib = (measure_process(&pid).anonymous_bytes - initial_bytes) >> 20;
            assert!((56..72).contains(&growth_mib), "{pid} grew by {growth_mib} MiB");
        }
    }
}
