//! Configures glibc's allocator so that resident memory follows the memory in use.
//!
//! By default each thread has an arena, and memory freed in one arena cannot serve another. Values
//! are allocated by the event loop, the load thread and the engine's threads, so each arena would
//! grow to the size of the value cache. See journal/memory.md.

/// Must be called before the process starts a thread.
pub fn configure_allocator() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    for (parameter, value) in [
        (libc::M_ARENA_MAX, 1),
        // Otherwise the first large allocation raises both thresholds to as much as 32 and 64 MiB.
        (libc::M_MMAP_THRESHOLD, 1 << 20),
        (libc::M_TRIM_THRESHOLD, 2 << 20),
    ] {
        // SAFETY: `mallopt` takes no pointer, and no other thread is using the allocator.
        unsafe { libc::mallopt(parameter, value) };
    }
}
