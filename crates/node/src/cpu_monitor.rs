//! Reports the CPU time of this process and its children, by which the health monitor tells a
//! busy node from one that gets little CPU.

use std::time::Duration;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use nix::time::ClockId;
use nix::unistd::Pid;

use crate::NodeHandle;
use crate::memory_monitor::list_child_processes;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const SAMPLES_PER_SURVEY: usize = 4;

pub(crate) async fn monitor_cpu_time(node: NodeHandle) {
    loop {
        let children = list_child_processes();
        for _ in 0..SAMPLES_PER_SURVEY {
            let total = measure_cpu_time(&children);
            _ = node.run_job(move |event_loop| event_loop.runtime.record_cpu_time(total)).await;
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }
}

/// Includes the children that have ended.
fn measure_cpu_time(children: &[String]) -> Duration {
    let read_clock = |pid: &String| {
        ClockId::pid_cpu_clock_id(Pid::from_raw(pid.parse().ok()?)).and_then(ClockId::now).ok()
    };
    let running = children.iter().filter_map(read_clock);
    let own = ClockId::CLOCK_PROCESS_CPUTIME_ID.now();
    let ended = getrusage(UsageWho::RUSAGE_CHILDREN).map(|usage| {
        Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds() as u64)
    });
    running.chain(own).map(Duration::from).chain(ended).sum()
}
