//! Reports the CPU times by which the health monitor tells a busy node from one that gets little CPU.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use cellswarm_runtime::CpuTimes;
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
            let used = measure_cpu_time(&children);
            let job = node.run_job(move |event_loop| {
                let runnable = read_runnable_time().unwrap_or_default();
                event_loop.runtime.record_cpu_times(CpuTimes { used, runnable })
            });
            _ = job.await;
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }
}

/// Returns how long this thread has run or has waited for a CPU, which includes the wait for a quota.
/// Those are the first two fields of `schedstat`, in nanoseconds.
fn read_runnable_time() -> Option<Duration> {
    thread_local! {
        static SCHEDSTAT: Option<File> = File::open("/proc/thread-self/schedstat").ok();
    }
    let mut buffer = [0; 64];
    let length = SCHEDSTAT.with(|file| file.as_ref()?.read_at(&mut buffer, 0).ok())?;
    let fields = str::from_utf8(&buffer[..length]).ok()?.split(' ').take(2);
    fields.map(|field| field.parse().ok().map(Duration::from_nanos)).sum()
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn runnable_time_grows_with_work() {
        let read_cpu_time = || Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap());
        let (initial_time, initial_cpu_time) = (read_runnable_time().unwrap(), read_cpu_time());
        while read_cpu_time() - initial_cpu_time < Duration::from_millis(50) {}
        assert!(read_runnable_time().unwrap() - initial_time >= Duration::from_millis(40));
    }
}
