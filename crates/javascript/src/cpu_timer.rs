//! The limit on the CPU time of a task. Unlike a wall-clock timeout, it cannot fail a correct script
//! on a paused or overloaded node.
//!
//! The kernel sends a signal for each tick of CPU time, so starting a task needs no system call. Its
//! expiry interrupts the interpreter, so the process keeps its loaded scripts. Some built-ins cannot be
//! interrupted, so after a grace period the process ends with `SIGPROF`.

use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// No kernel has a longer timer interrupt period, so no tick is lost.
const TICK_MICROSECONDS: u32 = 10_000;
const GRACE_TICK_COUNT: i32 = 2;
const DISARMED: i32 = i32::MAX;

static REMAINING_TICK_COUNT: AtomicI32 = AtomicI32::new(DISARMED);

extern "C" fn handle_tick(signal: std::ffi::c_int) {
    if REMAINING_TICK_COUNT.load(Relaxed) != DISARMED
        && REMAINING_TICK_COUNT.fetch_sub(1, Relaxed) == 1 - GRACE_TICK_COUNT
    {
        // SAFETY: both functions are async-signal-safe.
        unsafe {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
}

pub fn start_cpu_ticks() {
    // SAFETY: the handler is async-signal-safe.
    unsafe { libc::signal(libc::SIGPROF, handle_tick as *const () as libc::sighandler_t) };
    let tick = libc::timeval { tv_sec: 0, tv_usec: TICK_MICROSECONDS as _ };
    let timer = libc::itimerval { it_interval: tick, it_value: tick };
    // SAFETY: `timer` is valid for reads, and the pointer for the previous value may be null.
    let status = unsafe { libc::setitimer(libc::ITIMER_PROF, &timer, std::ptr::null_mut()) };
    assert_eq!(status, 0, "cannot set the CPU timer");
}

pub fn has_cpu_timer_expired() -> bool {
    REMAINING_TICK_COUNT.load(Relaxed) <= 0
}

/// `None` disarms the timer. Returns true if the previous timer had expired.
pub fn set_cpu_timer(limit: Option<Duration>) -> bool {
    // The first tick is partial.
    let tick_count =
        limit.map(|limit| (limit.as_micros() as u64).div_ceil(TICK_MICROSECONDS.into()) + 1);
    let tick_count = tick_count.and_then(|count| count.try_into().ok()).unwrap_or(DISARMED);
    REMAINING_TICK_COUNT.swap(tick_count, Relaxed) <= 0
}

/// A deadline that is shorter than a tick. The CPU clock needs a system call, so it is read only when
/// enough real time has passed.
pub struct CpuDeadline {
    cpu_time: Duration,
    earliest_time: Instant,
}

impl CpuDeadline {
    /// `start_cpu_time` is a reading of the CPU clock after which the process has only waited.
    pub fn new(start_cpu_time: Duration, duration: Duration) -> Self {
        Self { cpu_time: start_cpu_time + duration, earliest_time: Instant::now() + duration }
    }

    pub fn has_passed(&mut self) -> bool {
        let now = Instant::now();
        if now >= self.earliest_time {
            self.earliest_time = now + self.cpu_time.saturating_sub(read_cpu_clock());
        }
        now >= self.earliest_time
    }
}

pub fn read_cpu_clock() -> Duration {
    let mut time = libc::timespec::default();
    // SAFETY: `time` is valid for writes.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as _, time.tv_nsec as _)
}
