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
    /// Replaces this pool when an allocation does not fit.
    overflow: Option<NonNull<[u8]>>,
}

thread_local! {
    static HAS_FAILED: Cell<bool> = const { Cell::new(false) };
    static POOL: RefCell<Pool> = const { RefCell::new(Pool { blocks: Tlsf::new(), addresses: 0..0, used_end: 0, overflow: None }) };
}

/// Makes the first `length` bytes of `region` the pool, with no block allocated.
///
/// # Safety
///
/// Those bytes must not be in use, and `region` must outlive all allocations from this pool.
pub unsafe fn reset_pool(region: &Region, length: usize) {
    HAS_FAILED.set(false);
    // SAFETY: the caller guarantees that the memory is unused and outlives its blocks.
    POOL.with_borrow_mut(|pool| unsafe { pool.replace_memory(get_prefix(region, length)) });
}

/// Continues in the overflow region, although the pool is not full.
pub fn start_overflow() {
    POOL.with_borrow_mut(Pool::try_start_overflow);
}

/// The state of a pool besides its memory.
pub struct PoolState(Pool);

pub fn save_pool() -> PoolState {
    // SAFETY: a pool owns nothing, and no block points to it.
    POOL.with_borrow(|pool| PoolState(unsafe { std::ptr::read(pool) }))
}

/// Continues the pool of `state`, and makes `overflow` the pool once that is full.
///
/// # Safety
///
/// The pool's memory must have the contents that it had in [`save_pool`]. For `overflow`, see [`reset_pool`].
pub unsafe fn resume_pool(state: &PoolState, overflow: &Region) {
    HAS_FAILED.set(false);
    let overflow = Some(get_prefix(overflow, overflow.length));
    // SAFETY: as in `save_pool`.
    POOL.set(Pool { overflow, ..unsafe { std::ptr::read(&state.0) } });
}

fn get_prefix(region: &Region, length: usize) -> NonNull<[u8]> {
    NonNull::new(slice_from_raw_parts_mut(region.start, length.min(region.length)))
        .expect("a mapping is not null")
}

/// Makes allocations fail until the next [`reset_pool`]. Returns the addresses of the used part.
pub fn close_pool() -> Range<usize> {
    POOL.with_borrow_mut(|pool| {
        pool.overflow = None;
        std::mem::take(&mut pool.addresses).start..pool.used_end
    })
}

/// True if an allocation has failed since the start of the latest run or load.
pub fn has_allocation_failed() -> bool {
    HAS_FAILED.get()
}

impl Pool {
    fn try_start_overflow(&mut self) -> bool {
        // SAFETY: `resume_pool` has the same requirements.
        self.overflow.take().map(|overflow| unsafe { self.replace_memory(overflow) }).is_some()
    }

    /// `memory` must be unused, and must outlive its blocks.
    unsafe fn replace_memory(&mut self, memory: NonNull<[u8]>) {
        self.blocks = Tlsf::new();
        self.used_end = memory.addr().get();
        self.addresses = self.used_end..self.used_end + memory.len();
        // SAFETY: see above.
        unsafe { self.blocks.insert_free_block_ptr(memory) };
    }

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
            let (block, resized) = loop {
                let block = pool.find_block(pointer);
                // SAFETY: `block` belongs to `pool`.
                if let Some(resized) = unsafe { pool.resize_block(block, size) } {
                    break (block, resized);
                }
                if !pool.try_start_overflow() {
                    HAS_FAILED.set(true);
                    return null_mut();
                }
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
