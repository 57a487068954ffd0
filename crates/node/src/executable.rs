//! Keeps the resident part of the executable small. See journal/executable-layout.md.

/// Unmaps the read-only pages of the executable. Those in use return by minor page faults.
///
/// The relocations, the parser of the command line and the construction of the routes are needed
/// only at the start. While they are mapped, the memory monitor keeps their room from the heap.
// packaging/order_functions.py needs this symbol.
#[inline(never)]
pub fn release_startup_pages() {
    #[cfg(target_os = "linux")]
    {
        unsafe extern "C" {
            static __executable_start: u8;
            static etext: u8;
        }
        let (start, end) = (&raw const __executable_start, &raw const etext);
        // SAFETY: The linker puts only read-only segments between these symbols. Their pages equal
        // those of the file, from which the kernel maps them again.
        unsafe {
            libc::madvise(start.cast_mut().cast(), end.addr() - start.addr(), libc::MADV_DONTNEED)
        };
    }
}
