//! Adjusts the pages behind glibc's heap. With another allocator, these functions do nothing.

#[cfg(all(target_os = "linux", target_env = "gnu"))]
use std::{ops::Range, sync::LazyLock};

/// Without this, the memory of a past backlog would keep the node under pressure.
pub fn release_free_pages() {
    crate::CachingAllocator::release_cache();
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        split_huge_pages(get_heap_range());
        // SAFETY: `malloc_trim` takes no pointer, and locks the allocator.
        unsafe { libc::malloc_trim(0) };
    }
}

/// The released part of a huge page is no longer resident, but stays allocated and charged to the
/// cgroup until the kernel splits that page. `MADV_COLD` for a part of one splits it at once.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn split_huge_pages(range: Range<usize>) {
    const MIN_HUGE_PAGE_BYTES: usize = 2 << 20;
    let start = range.start.next_multiple_of(MIN_HUGE_PAGE_BYTES);
    for address in (start..range.end).step_by(MIN_HUGE_PAGE_BYTES) {
        // SAFETY: the advice preserves the contents of the page.
        unsafe { libc::madvise(address as *mut libc::c_void, 1, libc::MADV_COLD) };
    }
}

/// Maps the heap with huge pages, if Linux 6.1 or later has them. Each message reads structures
/// all over the heap, and would miss the TLB for most. See journal/many-cells.md.
///
/// A heap that is longer than `resident_bytes` has released pages, which must stay released.
/// The call blocks while the kernel copies the pages that are not huge yet, among the first `max_bytes`.
pub fn collapse_into_huge_pages(resident_bytes: u64, max_bytes: usize) {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        let range = get_heap_range();
        if range.len() as u64 <= resident_bytes {
            collapse_range(range.start..range.start + range.len().min(max_bytes));
        }
    }
    let _ = (resident_bytes, max_bytes);
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn collapse_range(range: Range<usize>) {
    const MADV_COLLAPSE: libc::c_int = 25;
    // SAFETY: the advice preserves the contents of the pages.
    unsafe { libc::madvise(range.start as *mut libc::c_void, range.len(), MADV_COLLAPSE) };
}

/// The range starts at a page boundary, and is empty if it is unknown.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn get_heap_range() -> Range<usize> {
    static START: LazyLock<Option<usize>> = LazyLock::new(read_heap_start);
    // SAFETY: `sbrk(0)` changes nothing.
    let end = unsafe { libc::sbrk(0) } as usize;
    START.map_or(end, |start| start.next_multiple_of(rustix::param::page_size()))..end
}

/// Returns `start_brk`, which is field 47. Field 3 is the first after the process name.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn read_heap_start() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/stat").ok()?;
    status.rsplit_once(')')?.1.split_whitespace().nth(47 - 3)?.parse().ok()
}

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::FileExt;

    use super::*;

    /// Reads `KPF_THP` of the page at `address`. Returns `None` without root.
    fn is_in_huge_page(address: usize) -> Option<bool> {
        let read_entry = |path, index: u64| {
            let mut bytes = [0; 8];
            File::open(path).ok()?.read_exact_at(&mut bytes, index * 8).ok()?;
            Some(u64::from_ne_bytes(bytes))
        };
        let entry =
            read_entry("/proc/self/pagemap", (address / rustix::param::page_size()) as u64)?;
        Some(read_entry("/proc/kpageflags", entry & ((1 << 55) - 1))? >> 22 & 1 == 1)
    }

    #[test]
    fn split_leaves_no_huge_page_whose_released_part_would_stay_charged() {
        let block = std::hint::black_box(vec![1_u8; 8 << 20]);
        let start = (block.as_ptr() as usize).next_multiple_of(2 << 20);
        let range = start..start + (4 << 20);
        collapse_range(range.clone());
        if is_in_huge_page(range.end - 1) != Some(true) {
            return eprintln!("skipped: this process gets no huge page, or cannot inspect it");
        }
        split_huge_pages(range.clone());
        assert_eq!([range.start, range.end - 1].map(is_in_huge_page), [Some(false); 2]);
        assert!(block.iter().all(|&byte| byte == 1));
    }
}
