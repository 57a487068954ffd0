//! Configures glibc's allocator so that resident memory follows the memory in use.
//!
//! By default each thread has an arena, and memory freed in one arena cannot serve another. Values
//! are allocated by the event loop, the load thread and the engine's threads, so each arena would
//! grow to the size of the value cache. See journal/memory.md.

use cellswarm_node::CachingAllocator;

#[global_allocator]
static ALLOCATOR: CachingAllocator = CachingAllocator;

/// Must be called on the event loop's thread, before the process starts another.
pub fn configure_allocator() {
    CachingAllocator::enable_cache();
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    for (parameter, value) in [
        (libc::M_ARENA_MAX, 1),
        // Each large allocation would merge the fast bins, which the cache makes unnecessary.
        (libc::M_MXFAST, 0),
        // Otherwise the first large allocation raises both thresholds to as much as 32 and 64 MiB.
        (libc::M_MMAP_THRESHOLD, 1 << 20),
        (libc::M_TRIM_THRESHOLD, 2 << 20),
    ] {
        // SAFETY: `mallopt` takes no pointer, and no other thread is using the allocator.
        unsafe { libc::mallopt(parameter, value) };
    }
}
