//! The limit on the CPU time of a task. Unlike a wall-clock timeout, it cannot fail a correct script
//! on a paused or overloaded node.
//!
//! The first expiry interrupts the interpreter, so the process keeps its loaded scripts. Some
//! built-ins cannot be interrupted, so the second expiry ends the process with `SIGPROF`.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const GRACE_PERIOD: Duration = Duration::from_millis(20);

static HAS_EXPIRED: AtomicBool = AtomicBool::new(false);

extern "C" fn handle_expiry(signal: std::ffi::c_int) {
    if HAS_EXPIRED.swap(true, Relaxed) {
        // SAFETY: both functions are async-signal-safe.
        unsafe {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
}

pub fn install_cpu_timer_handler() {
    // SAFETY: the handler is async-signal-safe.
    unsafe { libc::signal(libc::SIGPROF, handle_expiry as *const () as libc::sighandler_t) };
}

pub fn has_cpu_timer_expired() -> bool {
    HAS_EXPIRED.load(Relaxed)
}

/// `None` disarms the timer. Returns true if the previous timer had expired.
pub fn set_cpu_timer(limit: Option<Duration>) -> bool {
    let convert = |duration: Duration| libc::timeval {
        tv_sec: duration.as_secs().min(i32::MAX as u64) as _,
        tv_usec: duration.subsec_micros() as _,
    };
    let value = limit.map_or(Duration::ZERO, |limit| limit.max(Duration::from_millis(1)));
    let timer = libc::itimerval { it_interval: convert(GRACE_PERIOD), it_value: convert(value) };
    // SAFETY: `timer` is valid for reads, and the pointer for the previous value may be null.
    let status = unsafe { libc::setitimer(libc::ITIMER_PROF, &timer, std::ptr::null_mut()) };
    assert_eq!(status, 0, "cannot set the CPU timer");
    HAS_EXPIRED.swap(false, Relaxed)
}
