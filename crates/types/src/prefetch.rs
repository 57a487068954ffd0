//! Loads memory into the CPU cache ahead of its use. See journal/cpu-per-message.md.
//!
//! A message for a cell reads about 50 cache lines that no recent message has read. Code that just
//! follows its pointers waits for each line in turn, while prefetched lines arrive together.

const CACHE_LINE_BYTES: usize = 64;
/// A message reads little of a longer value.
const MAX_PREFETCHED_BYTES: usize = 2048;

/// Starts to load `value` without waiting for it, unless it is long. It has no other effect.
#[inline]
pub fn prefetch_memory<T: ?Sized>(value: &T) {
    let (start, byte_count) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    if (1..=MAX_PREFETCHED_BYTES).contains(&byte_count) {
        for index in 0..byte_count.div_ceil(CACHE_LINE_BYTES) {
            prefetch_line(start.wrapping_add(index * CACHE_LINE_BYTES));
        }
        prefetch_line(start.wrapping_add(byte_count - 1));
    }
}

/// Starts to load the cache line of `address`, which may be invalid.
#[inline]
pub fn prefetch_line(address: *const u8) {
    #[cfg(any(target_arch = "x86_64", target_arch = "aarch64", target_arch = "arm"))]
    // SAFETY: these instructions are hints, which change no register or memory and never fault.
    unsafe {
        std::arch::asm!(
            #[cfg(target_arch = "x86_64")]
            "prefetcht0 [{0}]",
            #[cfg(target_arch = "aarch64")]
            "prfm pldl1keep, [{0}]",
            #[cfg(target_arch = "arm")]
            "pld [{0}]",
            in(reg) address,
            options(readonly, nostack, preserves_flags),
        );
    }
    let _ = address;
}

/// A structure whose heap memory can be prefetched, one level of pointers at a time.
pub trait Prefetch {
    /// Prefetches the memory that is `depth` pointers away from `self`, from 1 on. It reads the memory
    /// in between, so a caller takes each depth for all of its structures before the next.
    fn prefetch_level(&self, depth: usize);
}

impl<T: Prefetch> Prefetch for Box<T> {
    #[inline]
    fn prefetch_level(&self, depth: usize) {
        prefetch_target(&**self, depth);
    }
}

impl<T: Prefetch> Prefetch for std::sync::Arc<T> {
    #[inline]
    fn prefetch_level(&self, depth: usize) {
        prefetch_target(&**self, depth);
    }
}

impl<T: Prefetch> Prefetch for Option<T> {
    #[inline]
    fn prefetch_level(&self, depth: usize) {
        self.iter().for_each(|value| value.prefetch_level(depth));
    }
}

#[inline]
fn prefetch_target(target: &impl Prefetch, depth: usize) {
    if depth == 1 { prefetch_memory(target) } else { target.prefetch_level(depth - 1) }
}
