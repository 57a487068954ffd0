//! Keeps the resident part of the executable small. See journal/executable-layout.md.

/// Unmaps the read-only pages of the executable. Those in use return by minor page faults.
///
/// The relocations, the parser of the command line and the construction of the routes are needed
/// only at the start. While they are mapped, the memory monitor keeps their room from the heap.
// packaging/order_functions.py needs this symbol.
#[inline(never)]
pub fn release_startup_pages() {
    #[cfg(target_os = "linux")]
    // SAFETY: The callback has the required signature, and ignores its last argument.
    unsafe {
        libc::dl_iterate_phdr(Some(release_read_only_segments), std::ptr::null_mut())
    };
}

/// Ends the iteration after the first object, which is the executable. The linkers order the segments
/// differently, so no pair of symbols encloses all of them.
#[cfg(target_os = "linux")]
unsafe extern "C" fn release_read_only_segments(
    object: *mut libc::dl_phdr_info,
    _: usize,
    _: *mut libc::c_void,
) -> libc::c_int {
    // SAFETY: The loader passes a valid description, with `dlpi_phnum` program headers.
    let (load_address, headers, page_bytes) = unsafe {
        let headers = std::slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into());
        ((*object).dlpi_addr as usize, headers, libc::sysconf(libc::_SC_PAGESIZE) as usize)
    };
    for header in headers {
        let start = load_address + header.p_vaddr as usize;
        let (start, end) = (start.next_multiple_of(page_bytes), start + header.p_filesz as usize);
        let byte_count = end.saturating_sub(start) / page_bytes * page_bytes;
        if header.p_type == libc::PT_LOAD && header.p_flags & libc::PF_W == 0 {
            // SAFETY: These pages equal those of the file, from which the kernel maps them again.
            unsafe { libc::madvise(start as *mut libc::c_void, byte_count, libc::MADV_DONTNEED) };
        }
    }
    1
}
