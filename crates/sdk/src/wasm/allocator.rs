//! The global allocator of a cell: a bump allocator with one free list per power-of-two size.
//!
//! The default allocator grows the memory at its first allocation, after which the engine cannot
//! reset the instance. This one starts in the unused part of the initial memory.

use std::alloc::{GlobalAlloc, Layout};
use std::arch::wasm32::{memory_grow, memory_size};
use std::cell::Cell;
use std::ptr::{null_mut, with_exposed_provenance_mut};

const PAGE_BYTES: usize = 64 << 10;
/// The minimum size and the alignment of every block.
const MIN_BLOCK_BYTES: usize = 16;
const SIZE_CLASS_COUNT: usize = usize::BITS as usize;

unsafe extern "C" {
    /// The linker's symbol for the end of the stack and the static data.
    static __heap_base: u8;
}

struct Allocator {
    /// The start of the memory that has never been allocated.
    heap_top: Cell<*const u8>,
    /// Free blocks of `1 << index` bytes. Each starts with a pointer to the next.
    free_lists: [Cell<*mut u8>; SIZE_CLASS_COUNT],
}

// SAFETY: the engine does not support Wasm threads.
unsafe impl Sync for Allocator {}

#[global_allocator]
static ALLOCATOR: Allocator = Allocator {
    heap_top: Cell::new(&raw const __heap_base),
    free_lists: [const { Cell::new(null_mut()) }; SIZE_CLASS_COUNT],
};

/// Returns the base-2 logarithm of the block size. `size` is from 1 to `isize::MAX`.
fn get_size_class(size: usize) -> usize {
    (((size - 1) | (MIN_BLOCK_BYTES - 1)).ilog2() as usize + 1) % SIZE_CLASS_COUNT
}

impl Allocator {
    fn extend_heap(&self, size: usize, alignment: usize) -> Option<*mut u8> {
        let start = self.heap_top.get().addr().checked_add(alignment - 1)? & !(alignment - 1);
        let end = start.checked_add(size)?;
        let missing_pages = end.div_ceil(PAGE_BYTES).saturating_sub(memory_size(0));
        if missing_pages > 0 && memory_grow(0, missing_pages) == usize::MAX {
            return None;
        }
        self.heap_top.set(with_exposed_provenance_mut(end));
        Some(with_exposed_provenance_mut(start))
    }
}

// SAFETY: each block is either new memory or was freed, so live blocks never overlap. A block has
// at least the layout's size, and free blocks are reused only if every block meets the alignment.
unsafe impl GlobalAlloc for Allocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let size_class = get_size_class(layout.size());
        let block = self.free_lists[size_class].get();
        if block.is_null() || layout.align() > MIN_BLOCK_BYTES {
            let alignment = layout.align().max(MIN_BLOCK_BYTES);
            return self.extend_heap(1 << size_class, alignment).unwrap_or_default();
        }
        // SAFETY: `dealloc` stored the next pointer at the start of the block.
        self.free_lists[size_class].set(unsafe { block.cast::<*mut u8>().read() });
        block
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let next_block = self.free_lists[get_size_class(layout.size())].replace(block);
        // SAFETY: the caller has released the block, whose size and alignment fit a pointer.
        unsafe { block.cast::<*mut u8>().write(next_block) };
    }
}
