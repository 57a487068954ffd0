//! Adjusts the pages behind glibc's heap. With another allocator, these functions do nothing.

/// Without this, the memory of a past backlog would keep the node under pressure.
pub fn release_free_pages() {
    crate::CachingAllocator::release_cache();
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `malloc_trim` takes no pointer, and locks the allocator.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Maps the heap with huge pages, if Linux 6.1 or later has them. Each message reads structures
/// all over the heap, and would miss the TLB for most. See journal/many-cells.md.
///
/// A heap that is longer than `resident_bytes` has released pages, which must stay released.
/// The call blocks while the kernel copies the pages that are not huge yet.
pub fn collapse_into_huge_pages(resident_bytes: u64) {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        const MADV_COLLAPSE: libc::c_int = 25;
        let Some(start) = read_heap_start() else { return };
        // SAFETY: `sbrk(0)` changes nothing, and the advice preserves the contents of the pages.
        unsafe {
            let page_bytes = libc::sysconf(libc::_SC_PAGESIZE) as usize;
            let start = start.next_multiple_of(page_bytes);
            let length = (libc::sbrk(0) as usize).saturating_sub(start);
            if length as u64 <= resident_bytes {
                libc::madvise(start as *mut libc::c_void, length, MADV_COLLAPSE);
            }
        }
    }
    let _ = resident_bytes;
}

/// Returns `start_brk`, which is field 47. Field 3 is the first after the process name.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn read_heap_start() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/stat").ok()?;
    status.rsplit_once(')')?.1.split_whitespace().nth(47 - 3)?.parse().ok()
}
