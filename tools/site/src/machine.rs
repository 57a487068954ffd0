//! The load and speed of the machine that runs the boards.

use std::hint::black_box;
use std::sync::LazyLock;

use cellswarm_board::{
    CLOCK_TICKS_PER_SECOND, TunnelMeasurement, read_cpu_seconds, read_proc_numbers,
};
use rustix::thread::sched_getaffinity;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::results::Metrics;

/// 1 MiB, which exceeds the first cache levels, as a node's working set does.
const TASK_TABLE_LENGTH: usize = 1 << 17;
const TASK_STEP_COUNT: u64 = 100_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct MachineResult {
    /// The mean CPU time of the fixed task during the scenario.
    pub task_us: f64,
    pub busy_percent: f64,
    pub steal_percent: f64,
    pub tunnel: TunnelMeasurement,
}

/// Returns the CPU time of a fixed sequence of dependent loads, multiplications and branches.
fn time_fixed_task() -> f64 {
    fn mix(value: u64) -> u64 {
        (value ^ (value >> 29)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(31)
    }
    static TABLE: LazyLock<Vec<u64>> =
        LazyLock::new(|| (0..TASK_TABLE_LENGTH as u64).map(mix).collect());
    let read_seconds = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let (table, start_seconds) = (&*TABLE, read_seconds());
    black_box((0..TASK_STEP_COUNT).fold(black_box(1), |value: u64, step| {
        let value = mix(table[value as usize % TASK_TABLE_LENGTH] ^ value ^ step);
        if value & 3 == 0 { black_box(mix(value)) } else { value }
    }));
    read_seconds() - start_seconds
}

/// It counts only the cores on which this process may run.
pub fn read_machine_metrics() -> Option<Metrics> {
    let cpus = sched_getaffinity(None).ok()?;
    let cpu_indices = (0..rustix::thread::CpuSet::MAX_CPU).filter(|&index| cpus.is_set(index));
    let ticks: Vec<_> = cpu_indices
        .filter_map(|index| read_proc_numbers("stat", &format!("cpu{index} ")))
        .collect();
    let sum_seconds = |column: usize| {
        ticks.iter().filter_map(|ticks| ticks.get(column)).sum::<f64>() / CLOCK_TICKS_PER_SECOND
    };
    let (idle_column, io_wait_column, steal_column) = (3, 4, 7);
    let metrics = [
        ("machine_idle_seconds_total", sum_seconds(idle_column) + sum_seconds(io_wait_column)),
        ("machine_steal_seconds_total", sum_seconds(steal_column)),
        ("machine_cores", ticks.len() as f64),
        ("machine_task_seconds", time_fixed_task()),
        ("testbed_cpu_seconds_total", read_cpu_seconds(std::process::id())?),
    ];
    Some(metrics.map(|(name, value)| (name.to_owned(), value)).into())
}
