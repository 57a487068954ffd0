//! The heap of a loaded script, and its restoration between runs. An image starts in an
//! [arena](super::arena), and continues in an *overflow* region of its own if it does not fit.

use std::rc::Rc;

use cellswarm_handler_api::limits::MAX_MEMORY_BYTES;

use super::arena::{ARENA_BYTES, Arena, ArenaEdit, Difference};
use super::pool::{close_pool, reset_pool, resume_pool, save_pool, start_overflow};
use super::protection::{ProtectedMemory, track_writes};
use super::region::Region;

/// The scratch region is returned to the kernel after a run that has used more than this.
const MAX_RETAINED_SCRATCH_BYTES: usize = 1 << 20;

thread_local! {
    static SCRATCH: Region = Region::new(MAX_MEMORY_BYTES);
}

/// While it exists, QuickJS allocates in the future image, and no other image may be used. Its drop
/// reverts the runtime to the arena's reference.
pub struct ImageBuilder {
    _pool: PoolGuard,
    edit: ArenaEdit,
    overflow: Region,
}

/// Closes the pool on drop, so that it never outlives its region.
struct PoolGuard;

impl Drop for PoolGuard {
    fn drop(&mut self) {
        close_pool();
    }
}

impl ImageBuilder {
    /// The first builder of `arena` must end with [`Self::finish_reference`].
    pub fn new(arena: &'static Arena) -> Self {
        let (edit, overflow) = (ArenaEdit::new(arena), Region::new(MAX_MEMORY_BYTES));
        // SAFETY: the builder or its image owns both regions, and the arena has its reference.
        unsafe {
            match arena.pool.get() {
                Some(pool) => resume_pool(pool, &overflow),
                None => reset_pool(&arena.memory.contents, ARENA_BYTES),
            }
        }
        Self { _pool: PoolGuard, edit, overflow }
    }

    /// Keeps the difference of a large script small, and with it the cost of its turns in the arena.
    pub fn skip_free_arena(&self) {
        start_overflow();
    }

    /// Makes this image the one from which all later images of the arena start.
    pub fn finish_reference(self) {
        let arena = self.edit.0;
        assert!(arena.pool.set(save_pool()).is_ok(), "the arena already has a reference");
        arena.memory.protect_pages();
    }

    pub fn finish_image(self) -> HeapImage {
        let (mut overflow, used_addresses) = (self.overflow, close_pool());
        let overflow = (used_addresses.start == overflow.start.addr()).then(|| {
            // SAFETY: no block has ever been beyond the used part.
            unsafe { overflow.truncate(used_addresses.len().max(1)) };
            ProtectedMemory::new(overflow)
        });
        let difference = self.edit.compute_difference().into();
        HeapImage { arena: self.edit.0, difference, overflow }
    }
}

/// Its runtime may be used only inside [`Self::isolate_run`].
pub struct HeapImage {
    arena: &'static Arena,
    difference: Rc<Difference>,
    overflow: Option<ProtectedMemory>,
}

impl HeapImage {
    /// Excludes the arena.
    pub fn count_resident_bytes(&self) -> usize {
        let overflow_bytes =
            self.overflow.as_ref().map_or(0, ProtectedMemory::count_resident_bytes);
        self.difference.count_resident_bytes() + overflow_bytes
    }

    /// Reverts all that the previous run did to the runtime, and lets `body` allocate `scratch_bytes`.
    /// In this order, the copies load the caches with the pages that `body` needs.
    ///
    /// # Safety
    ///
    /// No QuickJS value that `body` creates or clones may outlive it. Calls must not be nested.
    pub unsafe fn isolate_run<T>(&self, scratch_bytes: usize, body: impl FnOnce() -> T) -> T {
        self.arena.restore_image(Some(&self.difference));
        self.overflow.iter().for_each(ProtectedMemory::restore_pages);
        // SAFETY: each image is restored before its next use, and then does not refer to the region.
        SCRATCH.with(|scratch| unsafe { reset_pool(scratch, scratch_bytes) });
        let output = track_writes([Some(&self.arena.memory), self.overflow.as_ref()], body);
        if close_pool().len() > MAX_RETAINED_SCRATCH_BYTES {
            // SAFETY: as above.
            SCRATCH.with(|scratch| unsafe { scratch.discard_contents() });
        }
        output
    }
}
