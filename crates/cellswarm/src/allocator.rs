//! Configures glibc's allocator so that resident memory follows the memory in use.
//!
//! By default each thread has an arena, and memory freed in one arena cannot serve another. Values
//! are allocated by the event loop, the load thread and the engine's threads, so each arena would
//! grow to the size of the value cache. See journal/memory.md.

/// Must be called before the process starts a thread.
pub fn configure_allocator() {
    #[cfg(feature = "mimalloc")]
    split::enable_mimalloc();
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

/// Only a node enables mimalloc, whose reserved arena would defeat a script process's `RLIMIT_DATA`.
#[cfg(feature = "mimalloc")]
mod split {
    use std::alloc::{GlobalAlloc, Layout, System};
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use mimalloc::MiMalloc;

    static MAX_MIMALLOC_BYTES: AtomicUsize = AtomicUsize::new(0);

    #[global_allocator]
    static ALLOCATOR: SplitAllocator = SplitAllocator;

    struct SplitAllocator;

    pub fn enable_mimalloc() {
        let text = std::env::var("X_MAX_MIMALLOC_BYTES").unwrap_or_default();
        MAX_MIMALLOC_BYTES.store(text.parse().unwrap_or(0), Relaxed);
    }

    fn is_small(size: usize) -> bool {
        size <= MAX_MIMALLOC_BYTES.load(Relaxed)
    }

    fn is_mimalloc_block(pointer: *mut u8, layout: Layout) -> bool {
        // SAFETY: `mi_is_in_heap_region` accepts any address.
        is_small(layout.size()) && unsafe { mimalloc::sys::mi_is_in_heap_region(pointer.cast()) }
    }

    // SAFETY: Each block is resized and freed by the allocator that returned it.
    unsafe impl GlobalAlloc for SplitAllocator {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            // SAFETY: The caller guarantees that `layout` has a nonzero size.
            unsafe {
                if is_small(layout.size()) { MiMalloc.alloc(layout) } else { System.alloc(layout) }
            }
        }

        unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
            // SAFETY: The caller guarantees that `layout` has a nonzero size.
            unsafe {
                if is_small(layout.size()) {
                    MiMalloc.alloc_zeroed(layout)
                } else {
                    System.alloc_zeroed(layout)
                }
            }
        }

        unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
            // SAFETY: The caller guarantees that `pointer` was allocated with `layout`.
            unsafe {
                if is_mimalloc_block(pointer, layout) {
                    MiMalloc.dealloc(pointer, layout)
                } else {
                    System.dealloc(pointer, layout)
                }
            }
        }

        unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
            // SAFETY: The caller guarantees that `pointer` has `layout` and `new_size` is valid.
            unsafe {
                if !is_mimalloc_block(pointer, layout) {
                    return System.realloc(pointer, layout, new_size);
                }
                if is_small(new_size) {
                    return MiMalloc.realloc(pointer, layout, new_size);
                }
                let copy =
                    System.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
                if !copy.is_null() {
                    copy.copy_from_nonoverlapping(pointer, layout.size());
                    MiMalloc.dealloc(pointer, layout);
                }
                copy
            }
        }
    }
}
