//! The allocator of QuickJS. It serves one pool at a time, and never frees a block of another pool.

use std::alloc::Layout;
use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::ptr::{NonNull, null_mut, slice_from_raw_parts_mut};

use rlsf::Tlsf;

use super::region::Region;

/// Each block starts with its requested length. This is also the alignment.
const HEADER_BYTES: usize = 8;

struct Pool {
    /// Its size classes reach 32 MiB on 32-bit targets.
    blocks: Tlsf<'static, u32, u8, 21, 8>,
    addresses: Range<usize>,
    /// The highest end address of any block so far.
    used_end: usize,
}

thread_local! {
    static HAS_FAILED: Cell<bool> = const { Cell::new(false) };
    static POOL: RefCell<Pool> = const { RefCell::new(Pool { blocks: Tlsf::new(), addresses: 0..0, used_end: 0 }) };
}

/// Makes the first `length` bytes of `region` the pool, with no block allocated.
///
/// # Safety
///
/// Those bytes must not be in use, and `region` must outlive all allocations from this pool.
pub unsafe fn reset_pool(region: &Region, length: usize) {
    let length = length.min(region.length);
    let memory = NonNull::new(slice_from_raw_parts_mut(region.start, length))
        .expect("a mapping is not null");
    HAS_FAILED.set(false);
    POOL.with_borrow_mut(|pool| {
        pool.blocks = Tlsf::new();
        pool.used_end = region.start.addr();
        pool.addresses = pool.used_end..pool.used_end + length;
        // SAFETY: the caller guarantees that `memory` is unused and outlives its blocks.
        unsafe { pool.blocks.insert_free_block_ptr(memory) };
    });
}

/// Makes allocations fail until the next [`reset_pool`]. Returns the length of the used part.
pub fn close_pool() -> usize {
    POOL.with_borrow_mut(|pool| pool.used_end - std::mem::take(&mut pool.addresses).start)
}

/// True if an allocation has failed since the start of the latest run or load.
pub fn has_allocation_failed() -> bool {
    HAS_FAILED.get()
}

impl Pool {
    /// Resizes `block`, which must belong to this pool, or allocates if it is `None`.
    unsafe fn resize_block(
        &mut self,
        block: Option<NonNull<u8>>,
        length: usize,
    ) -> Option<*mut u8> {
        if length >= self.addresses.len() {
            return None;
        }
        let layout = Layout::from_size_align(length + HEADER_BYTES, HEADER_BYTES).ok()?;
        let block = match block {
            // SAFETY: `block` came from `self.blocks`, with the same alignment.
            Some(block) => unsafe { self.blocks.reallocate(block, layout) }?,
            None => self.blocks.allocate(layout)?,
        };
        self.used_end = self.used_end.max(block.addr().get() + layout.size());
        // SAFETY: the block is aligned and has room for the header.
        unsafe {
            block.cast().write(length);
            Some(block.add(HEADER_BYTES).as_ptr())
        }
    }

    /// Returns the block of `pointer` if it belongs to this pool.
    fn find_block(&self, pointer: *mut u8) -> Option<NonNull<u8>> {
        NonNull::new(pointer.wrapping_sub(HEADER_BYTES))
            .filter(|block| self.addresses.contains(&block.addr().get()))
    }
}

pub struct PoolAllocator;

// SAFETY: blocks are aligned to 8 bytes, and stay valid until they are freed or their pool is reset.
unsafe impl rquickjs::allocator::Allocator for PoolAllocator {
    fn alloc(&mut self, size: usize) -> *mut u8 {
        // SAFETY: a null pointer is allowed.
        unsafe { self.realloc(null_mut(), size) }
    }

    fn calloc(&mut self, count: usize, size: usize) -> *mut u8 {
        let length = count.saturating_mul(size);
        let pointer = self.alloc(length);
        if !pointer.is_null() {
            // SAFETY: the block has `length` bytes.
            unsafe { pointer.write_bytes(0, length) };
        }
        pointer
    }

    unsafe fn dealloc(&mut self, pointer: *mut u8) {
        POOL.with_borrow_mut(|pool| {
            if let Some(block) = pool.find_block(pointer) {
                // SAFETY: the block came from `pool.blocks`, with the same alignment.
                unsafe { pool.blocks.deallocate(block, HEADER_BYTES) };
            }
        });
    }

    unsafe fn realloc(&mut self, pointer: *mut u8, size: usize) -> *mut u8 {
        POOL.with_borrow_mut(|pool| {
            let block = pool.find_block(pointer);
            // SAFETY: `block` belongs to `pool`.
            let Some(resized) = (unsafe { pool.resize_block(block, size) }) else {
                HAS_FAILED.set(true);
                return null_mut();
            };
            if block.is_none() && !pointer.is_null() {
                // SAFETY: the blocks are in different pools, and both have the copied length.
                unsafe {
                    resized.copy_from_nonoverlapping(pointer, size.min(Self::usable_size(pointer)))
                };
            }
            resized
        })
    }

    unsafe fn usable_size(pointer: *mut u8) -> usize {
        // SAFETY: the caller passes a live block, which follows its header.
        unsafe { pointer.sub(HEADER_BYTES).cast::<usize>().read() }
    }
}
