//! Keeps the event loop and the script process on one CPU while one waits for the other. Linux would
//! wake each on an idle CPU, which takes longer than a small run. See journal/javascript.md.
//!
//! An event loop also stays pinned between most exchanges, which saves three system calls for each.
//! Errors are ignored, because affinity affects only speed.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

const PIN_DURATION: Duration = Duration::from_millis(150);
/// In the rest of this period, the kernel can move the thread to a CPU with less load.
const PIN_PERIOD: Duration = Duration::from_millis(170);

/// The affinity that a thread had before the latest pin.
static ALLOWED_CPUS: Mutex<Option<CpuSet>> = Mutex::new(None);

thread_local! {
    static PIN: RefCell<Option<ThreadPin>> = const { RefCell::new(None) };
    /// `None` in a thread that does not call [`release_expired_pin`], and so keeps no pin.
    static PERIOD_START: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Restores the thread's previous affinity on drop.
struct ThreadPin {
    cpus: CpuSet,
    allowed_cpus: CpuSet,
}

impl ThreadPin {
    fn new(cpus: CpuSet) -> Option<Self> {
        let allowed_cpus = sched_getaffinity(None).ok().filter(|cpus| cpus.count() > 1);
        *ALLOWED_CPUS.lock() = allowed_cpus;
        let allowed_cpus = allowed_cpus?;
        sched_setaffinity(None, &cpus).ok().map(|()| Self { cpus, allowed_cpus })
    }
}

impl Drop for ThreadPin {
    fn drop(&mut self) {
        // Otherwise an operator has set the affinity meanwhile.
        if sched_getaffinity(None) == Ok(self.cpus) {
            let _ = sched_setaffinity(None, &self.allowed_cpus);
        }
    }
}

/// Allows the calling thread to stay pinned between exchanges. It must call this whenever it becomes
/// idle, and each thread that it starts must call [`clear_inherited_pin`].
pub fn release_expired_pin() {
    PERIOD_START.set(PERIOD_START.get().or_else(|| Some(Instant::now())));
    drop(ExchangeGuard);
}

pub fn clear_inherited_pin() {
    if let Some(cpus) = *ALLOWED_CPUS.lock()
        && sched_getaffinity(None).is_ok_and(|cpus| cpus.count() == 1)
    {
        let _ = sched_setaffinity(None, &cpus);
    }
}

pub(crate) fn release_pin() {
    PIN.take();
}

/// On drop, releases the calling thread's pin unless the thread may keep it.
pub(super) struct ExchangeGuard;

impl Drop for ExchangeGuard {
    fn drop(&mut self) {
        if PIN.with_borrow(Option::is_some)
            && PERIOD_START.get().is_none_or(|start| start.elapsed() >= PIN_DURATION)
        {
            release_pin();
        }
    }
}

pub(super) struct ChildAffinity {
    pid: Pid,
    pinned_cpu: Option<usize>,
}

impl ChildAffinity {
    pub fn new(pid: Pid) -> Self {
        Self { pid, pinned_cpu: None }
    }

    /// Pins the child and the calling thread to the current CPU.
    pub fn pin_to_current_cpu(&mut self) -> Option<ExchangeGuard> {
        let cpu = Some(sched_getcpu()).filter(|cpu| *cpu < CpuSet::MAX_CPU)?;
        let mut cpus = CpuSet::new();
        cpus.set(cpu);
        if PIN.with_borrow(Option::is_none) {
            PIN.set(Some(ThreadPin::new(cpus)?));
            if PERIOD_START.get().is_some_and(|start| start.elapsed() >= PIN_PERIOD) {
                PERIOD_START.set(Some(Instant::now()));
            }
        }
        if self.pinned_cpu.replace(cpu) != Some(cpu) {
            let _ = sched_setaffinity(Some(self.pid), &cpus);
        }
        Some(ExchangeGuard)
    }

    /// Lets the child use every CPU that the calling thread may use.
    pub fn unpin_child(&mut self) {
        if self.pinned_cpu.take().is_some() {
            let _ =
                sched_getaffinity(None).and_then(|cpus| sched_setaffinity(Some(self.pid), &cpus));
        }
    }
}
