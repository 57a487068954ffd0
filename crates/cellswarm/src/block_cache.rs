//! Keeps the small blocks that the main thread frees, for its next allocations. glibc's own cache has
//! seven blocks per size, which every batch of messages overflows. See journal/run-batching.md.
//!
//! # Invariant
//!
//! Every block with a size class comes from `malloc` and has at least the size of that class, so any
//! thread may free it, and it can serve any request of its class.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr::null_mut;

/// glibc's chunks are multiples of this, which is also their alignment.
const GRANULARITY_BYTES: usize = 2 * size_of::<usize>();
const CHUNK_HEADER_BYTES: usize = size_of::<usize>();
const CLASS_COUNT: usize = 64;
/// Bounds the cache at 1 MiB.
const MAX_BYTES_PER_CLASS: usize = 16 << 10;

/// Each block starts with the address of the next.
struct FreeList {
    first_block: Cell<*mut u8>,
    /// The number of blocks that may still be added.
    vacancy_count: Cell<usize>,
}

thread_local! {
    static FREE_LISTS: [FreeList; CLASS_COUNT] = const {
        [const { FreeList { first_block: Cell::new(null_mut()), vacancy_count: Cell::new(0) } }; CLASS_COUNT]
    };
}

/// Call it once, on a thread that lasts as long as the process.
pub fn enable_for_current_thread() {
    FREE_LISTS.with(|lists| {
        for (class, list) in lists.iter().enumerate() {
            list.vacancy_count
                .set(MAX_BYTES_PER_CLASS / (get_class_bytes(class) + CHUNK_HEADER_BYTES));
        }
    });
}

fn find_class(size: usize, alignment: usize) -> Option<usize> {
    let class = (size + CHUNK_HEADER_BYTES - 1) / GRANULARITY_BYTES;
    (class < CLASS_COUNT && alignment <= GRANULARITY_BYTES).then_some(class)
}

fn get_class_bytes(class: usize) -> usize {
    (class + 1) * GRANULARITY_BYTES - CHUNK_HEADER_BYTES
}

struct CachingAllocator;

#[global_allocator]
static ALLOCATOR: CachingAllocator = CachingAllocator;

// SAFETY: by the invariant, a block fits its layout. A block is in at most one list, and only while it
// is free. Layouts without a class are passed to `System` unchanged.
unsafe impl GlobalAlloc for CachingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = find_class(layout.size(), layout.align()) else {
            // SAFETY: the caller's guarantees are those that `System` needs.
            return unsafe { System.alloc(layout) };
        };
        FREE_LISTS.with(|lists| {
            let FreeList { first_block, vacancy_count } = &lists[class];
            if first_block.get().is_null() {
                // SAFETY: `malloc` has no preconditions.
                return unsafe { libc::malloc(get_class_bytes(class)) }.cast();
            }
            vacancy_count.update(|count| count + 1);
            // SAFETY: `dealloc` has written the address of the next block.
            first_block.replace(unsafe { first_block.get().cast::<*mut u8>().read() })
        })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = find_class(layout.size(), layout.align()) else {
            // SAFETY: `System` has allocated `block` with `layout`.
            return unsafe { System.dealloc(block, layout) };
        };
        FREE_LISTS.with(|lists| {
            let FreeList { first_block, vacancy_count } = &lists[class];
            if vacancy_count.get() == 0 {
                // SAFETY: `block` comes from `malloc`.
                return unsafe { libc::free(block.cast()) };
            }
            vacancy_count.update(|count| count - 1);
            // SAFETY: `block` is unused, and has the size and alignment of a pointer.
            unsafe { block.cast::<*mut u8>().write(first_block.replace(block)) };
        });
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match find_class(layout.size(), layout.align()) {
            // SAFETY: `calloc` has no preconditions.
            Some(class) => unsafe { libc::calloc(1, get_class_bytes(class)) }.cast(),
            // SAFETY: the caller's guarantees are those that `System` needs.
            None => unsafe { System.alloc_zeroed(layout) },
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        match [layout.size(), size].map(|size| find_class(size, layout.align())) {
            // SAFETY: `System` has allocated `block` with `layout`.
            [None, None] => unsafe { System.realloc(block, layout, size) },
            [old_class, new_class] if old_class == new_class => block,
            // SAFETY: the caller guarantees that `size` is valid. Both blocks have the copied length.
            _ => unsafe {
                let new_block = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                if !new_block.is_null() {
                    new_block.copy_from_nonoverlapping(block, size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                new_block
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reused_and_resized_blocks_keep_their_contents() {
        enable_for_current_thread();
        let mut buffers = vec![Vec::new(); 251];
        for step in 0..20_000_usize {
            let (index, length) = (step * 7 % buffers.len(), step * step % 1201);
            let buffer = &mut buffers[index];
            assert!(buffer.iter().all(|byte| usize::from(*byte) == index), "step {step}");
            buffer.resize(length, index as u8);
            buffer.shrink_to_fit();
        }
        assert!(
            FREE_LISTS.with(|lists| lists.iter().any(|list| !list.first_block.get().is_null()))
        );
        std::thread::spawn(|| drop(buffers)).join().unwrap();
    }
}
