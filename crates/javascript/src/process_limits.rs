//! The limits that the kernel enforces on the script process, even inside native code.

use std::io;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities, set_no_new_privs};

/// Bounds the compiler, whose allocations QuickJS's heap limit does not cover.
const MAX_DATA_BYTES: u64 = 24 << 20;
const MAX_STACK_BYTES: u64 = 2 << 20;

/// Drops the capabilities of the node, which also clears the ambient set.
pub fn drop_capabilities() -> io::Result<()> {
    let empty = CapabilitySet::empty();
    set_capabilities(
        None,
        CapabilitySets { effective: empty, permitted: empty, inheritable: empty },
    )?;
    Ok(set_no_new_privs(true)?)
}

pub fn apply_memory_limits() -> io::Result<()> {
    for (resource, limit) in
        [(Resource::Data, MAX_DATA_BYTES), (Resource::Stack, MAX_STACK_BYTES), (Resource::Core, 0)]
    {
        let limit = Some(getrlimit(resource).maximum.map_or(limit, |maximum| maximum.min(limit)));
        setrlimit(resource, Rlimit { current: limit, maximum: limit })?;
    }
    // Makes Linux's OOM killer select this process before the node. Other systems lack the file.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    Ok(())
}

/// Makes `SIGPROF` terminate the process after `limit` of CPU time. `None` disarms the timer.
///
/// Unlike a wall-clock timeout, this cannot fail a correct script on a paused or overloaded node.
pub fn set_cpu_timer(limit: Option<Duration>) -> io::Result<()> {
    let convert = |duration: Duration| libc::timeval {
        tv_sec: duration.as_secs().min(i32::MAX as u64) as _,
        tv_usec: duration.subsec_micros() as _,
    };
    let value = limit.map_or(Duration::ZERO, |limit| limit.max(Duration::from_millis(1)));
    let timer = libc::itimerval { it_interval: convert(Duration::ZERO), it_value: convert(value) };
    // SAFETY: `timer` is valid for reads, and the pointer for the previous value may be null.
    match unsafe { libc::setitimer(libc::ITIMER_PROF, &timer, std::ptr::null_mut()) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
