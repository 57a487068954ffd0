//! Keeps the event loop and the script process on one CPU while one waits for the other. Linux would
//! wake each on an idle CPU, which takes longer than a small run. See journal/javascript.md.
//!
//! Errors are ignored, because affinity affects only speed.

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

pub(super) struct ChildAffinity {
    pid: Pid,
    pinned_cpu: Option<usize>,
}

/// Restores the calling thread's previous affinity on drop.
pub(super) struct PinnedThread(CpuSet);

impl Drop for PinnedThread {
    fn drop(&mut self) {
        let _ = sched_setaffinity(None, &self.0);
    }
}

impl ChildAffinity {
    pub fn new(pid: Pid) -> Self {
        Self { pid, pinned_cpu: None }
    }

    /// Pins the child and the calling thread to the current CPU.
    pub fn pin_to_current_cpu(&mut self) -> Option<PinnedThread> {
        let cpu = Some(sched_getcpu()).filter(|cpu| *cpu < CpuSet::MAX_CPU)?;
        let allowed_cpus = sched_getaffinity(None).ok().filter(|cpus| cpus.count() > 1)?;
        let mut cpus = CpuSet::new();
        cpus.set(cpu);
        if self.pinned_cpu.replace(cpu) != Some(cpu) {
            let _ = sched_setaffinity(Some(self.pid), &cpus);
        }
        sched_setaffinity(None, &cpus).ok().map(|()| PinnedThread(allowed_cpus))
    }

    /// Lets the child use every CPU that the calling thread may use.
    pub fn unpin_child(&mut self) {
        if self.pinned_cpu.take().is_some() {
            let _ =
                sched_getaffinity(None).and_then(|cpus| sched_setaffinity(Some(self.pid), &cpus));
        }
    }
}
