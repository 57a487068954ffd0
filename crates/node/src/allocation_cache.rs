//! Keeps the event loop's freed small blocks for its next allocations. See journal/cpu-per-message.md.
//!
//! A wake-up allocates and frees the blocks of a whole batch of messages. glibc caches only seven per
//! size, and for each further one takes a lock and reads its neighbors, which are not in the CPU cache.
//!
//! # Invariant
//!
//! Every thread gives a small block the full layout of its size class. So any such block can serve
//! any request of its class, and can return to the system allocator from any thread.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr::null_mut;

use cellswarm_types::prefetch::prefetch_line;

/// What `malloc` guarantees.
const ALIGNMENT: usize = 2 * size_of::<usize>();
const CLASS_STEP_BYTES: usize = 16;
/// With this offset, the classes are the sizes to which a 64-bit glibc rounds anyway.
const MIN_BLOCK_BYTES: usize = 24;
const CLASS_COUNT: usize = 128;
/// At this size the whole cache is released, so that unused classes cannot retain memory for long.
const MAX_CACHED_BYTES: usize = 256 << 10;
/// The same with spare memory. It holds the blocks of the largest batch of a hot cell.
const MAX_SPARE_CACHED_BYTES: usize = 1 << 20;

struct Cache {
    /// The last freed block of each class, or null. A cached block starts with the address of the next.
    heads: [Cell<*mut u8>; CLASS_COUNT],
    byte_count: Cell<usize>,
    max_bytes: Cell<usize>,
    is_enabled: Cell<bool>,
}

thread_local! {
    /// It has no destructor and needs no initialization, so its use never allocates.
    static CACHE: Cache = const {
        Cache {
            heads: [const { Cell::new(null_mut()) }; CLASS_COUNT],
            byte_count: Cell::new(0),
            max_bytes: Cell::new(MAX_CACHED_BYTES),
            is_enabled: Cell::new(false),
        }
    };
}

/// An index below [`CLASS_COUNT`].
#[derive(Clone, Copy, PartialEq)]
struct SizeClass(usize);

impl SizeClass {
    /// Returns `None` for a block that is not cached.
    #[inline]
    fn from_layout(layout: Layout) -> Option<Self> {
        let index = layout.size().saturating_sub(MIN_BLOCK_BYTES).div_ceil(CLASS_STEP_BYTES);
        (index < CLASS_COUNT && layout.align() <= ALIGNMENT).then_some(Self(index))
    }

    #[inline]
    fn get_layout(self) -> Layout {
        let byte_count = MIN_BLOCK_BYTES + self.0 * CLASS_STEP_BYTES;
        // SAFETY: `ALIGNMENT` is a power of two, and `byte_count` is about 2 KiB at most.
        unsafe { Layout::from_size_align_unchecked(byte_count, ALIGNMENT) }
    }
}

impl Cache {
    #[inline]
    fn pop_block(&self, class: SizeClass) -> Option<*mut u8> {
        let block = Some(self.heads[class.0].get()).filter(|block| !block.is_null())?;
        // SAFETY: the cache owns `block`, and `push_block` has written the address.
        let next_block = unsafe { block.cast::<*mut u8>().read() };
        prefetch_line(next_block);
        self.heads[class.0].set(next_block);
        self.byte_count.set(self.byte_count.get() - class.get_layout().size());
        Some(block)
    }

    /// # Safety
    ///
    /// `block` must be unused, and must come from [`System`] with the layout of `class`.
    #[inline]
    unsafe fn push_block(&self, class: SizeClass, block: *mut u8) {
        // SAFETY: the block of every class is aligned and long enough for an address.
        unsafe { block.cast::<*mut u8>().write(self.heads[class.0].replace(block)) };
        self.byte_count.set(self.byte_count.get() + class.get_layout().size());
        if self.byte_count.get() > self.max_bytes.get() {
            self.release_blocks();
        }
    }

    #[cold]
    fn release_blocks(&self) {
        for class in (0..CLASS_COUNT).map(SizeClass) {
            while let Some(block) = self.pop_block(class) {
                // SAFETY: that is the condition of `push_block`.
                unsafe { System.dealloc(block, class.get_layout()) };
            }
        }
    }
}

/// The system allocator, with a cache for each thread that has called [`Self::enable_cache`].
pub struct CachingAllocator;

impl CachingAllocator {
    /// The calling thread should last as long as the process, because its exit leaks the cache.
    pub fn enable_cache() {
        CACHE.with(|cache| cache.is_enabled.set(true));
    }

    /// Sets the limit of the calling thread's cache. A lower one applies when it next frees a block.
    pub(crate) fn set_spare_memory(has_spare_memory: bool) {
        let max_bytes = if has_spare_memory { MAX_SPARE_CACHED_BYTES } else { MAX_CACHED_BYTES };
        CACHE.with(|cache| cache.max_bytes.set(max_bytes));
    }

    /// Returns the calling thread's cached blocks to the system allocator.
    pub(crate) fn release_cache() {
        CACHE.with(Cache::release_blocks);
    }
}

// SAFETY: each block comes from `System` with a layout that satisfies the requested one, and returns
// with the same layout, because both follow from the caller's. A cached block has no other owner.
unsafe impl GlobalAlloc for CachingAllocator {
    // Link-time optimization would copy these two into every caller, and a board pays for each page of code.
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::from_layout(layout);
        class.and_then(|class| CACHE.with(|cache| cache.pop_block(class))).unwrap_or_else(|| {
            // SAFETY: neither layout is empty.
            unsafe { System.alloc(class.map_or(layout, SizeClass::get_layout)) }
        })
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: `block` was allocated with the layout of its class if it has one.
        CACHE.with(|cache| unsafe {
            match SizeClass::from_layout(layout) {
                Some(class) if cache.is_enabled.get() => cache.push_block(class, block),
                class => System.dealloc(block, class.map_or(layout, SizeClass::get_layout)),
            }
        })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: `layout` is not empty, and a block that is not null has its size.
        unsafe {
            if SizeClass::from_layout(layout).is_none() {
                return System.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid for the alignment, and that `block`
        // has `layout`. The copy stays within both blocks.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (SizeClass::from_layout(layout), SizeClass::from_layout(new_layout)) {
                (None, None) => System.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, new_size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn count_cached_bytes() -> usize {
        CACHE.with(|cache| cache.byte_count.get())
    }

    #[test]
    fn blocks_keep_their_bytes_and_alignment_within_a_bounded_cache() {
        CachingAllocator::enable_cache();
        let mut random = SmallRng::seed_from_u64(1);
        let (mut blocks, mut max_cached_bytes) = (Vec::<(*mut u8, Layout, u8)>::new(), 0);
        for step in 0..40_000 {
            let size = random.random_range(1..=[40, 2_200, 5_000][step % 3]);
            let is_growing = (step / 4_000).is_multiple_of(2);
            // SAFETY: each block is used with its own layout, and only while it is in `blocks`.
            unsafe {
                let (block, layout) = if blocks.is_empty()
                    || random.random_bool(if is_growing { 0.7 } else { 0.1 })
                {
                    let alignment = 1 << random.random_range(0..7);
                    let layout = Layout::from_size_align(size, alignment).unwrap();
                    let block = CachingAllocator.alloc_zeroed(layout);
                    assert_eq!(std::slice::from_raw_parts(block, size), vec![0; size]);
                    (block, layout)
                } else {
                    let (mut block, layout, byte) =
                        blocks.swap_remove(random.random_range(0..blocks.len()));
                    block = CachingAllocator.realloc(block, layout, size);
                    let length = size.min(layout.size());
                    assert_eq!(std::slice::from_raw_parts(block, length), vec![byte; length]);
                    let layout = Layout::from_size_align(size, layout.align()).unwrap();
                    if random.random_bool(0.7) {
                        CachingAllocator.dealloc(block, layout);
                        continue;
                    }
                    (block, layout)
                };
                assert!(block.addr().is_multiple_of(layout.align()));
                block.write_bytes(step as u8, size);
                blocks.push((block, layout, step as u8));
            }
            max_cached_bytes = max_cached_bytes.max(count_cached_bytes());
        }
        assert!((MAX_CACHED_BYTES / 2..=MAX_CACHED_BYTES).contains(&max_cached_bytes));
        CachingAllocator::release_cache();
        assert_eq!(count_cached_bytes(), 0);
    }

    #[test]
    fn only_an_enabled_thread_reuses_a_block_for_its_size_class() {
        let [short, long] = [25, 40].map(|size| Layout::from_size_align(size, 1).unwrap());
        // SAFETY: each block is freed once, with the layout of its allocation.
        unsafe {
            CachingAllocator.dealloc(CachingAllocator.alloc(short), short);
            assert_eq!(count_cached_bytes(), 0);
            CachingAllocator::enable_cache();
            let block = CachingAllocator.alloc(short);
            CachingAllocator.dealloc(block, short);
            assert_eq!(count_cached_bytes(), long.size());
            assert_eq!(CachingAllocator.alloc(long), block);
            CachingAllocator.dealloc(block, long);
        }
    }
}
