//! The heap of a loaded script, and its restoration between runs.
//!
//! The image is write-protected. The first write to a page raises `SIGSEGV`, whose handler saves the
//! page and makes it writable. A fault costs as much as copying 200 pages, so the page stays writable,
//! and is restored before every run. Runs of one method change nearly the same pages.
//!
//! # Invariant
//!
//! Every writable page of the image is listed in `dirty_offsets`, and has its original in `originals`.

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::Once;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicPtr, AtomicUsize};

use cellswarm_handler_api::limits::MAX_MEMORY_BYTES;
use rustix::mm::{MprotectFlags, mprotect};

use super::pool::{close_pool, reset_pool};
use super::region::Region;

/// After this many page copies the image is protected again, which drops the pages that only rare
/// runs change.
const MAX_RESTORED_PAGE_COUNT: usize = 1 << 18;
/// The scratch region is returned to the kernel after a run that has used more than this.
const MAX_RETAINED_SCRATCH_BYTES: usize = 1 << 20;
const WRITABLE: MprotectFlags = MprotectFlags::READ.union(MprotectFlags::WRITE);

/// The image of the run in progress, for the signal handler.
static ACTIVE_IMAGE: AtomicPtr<HeapImage> = AtomicPtr::new(null_mut());

thread_local! {
    static SCRATCH: Region = Region::new(MAX_MEMORY_BYTES);
}

/// While it exists, QuickJS allocates in the future image. It must outlive that runtime.
pub struct ImageBuilder(PoolGuard, Region);

/// Closes the pool on drop, so that it never outlives its region.
struct PoolGuard;

impl Drop for PoolGuard {
    fn drop(&mut self) {
        close_pool();
    }
}

impl ImageBuilder {
    pub fn new() -> Self {
        static HANDLER: Once = Once::new();
        HANDLER.call_once(install_fault_handler);
        let region = Region::new(MAX_MEMORY_BYTES);
        // SAFETY: the region is new, and the builder or its image owns it from now on.
        unsafe { reset_pool(&region, MAX_MEMORY_BYTES) };
        Self(PoolGuard, region)
    }

    pub fn finish_image(self) -> HeapImage {
        let (mut memory, page_bytes) = (self.1, rustix::param::page_size());
        // SAFETY: no block has ever been beyond the used part.
        unsafe { memory.truncate(close_pool()) };
        // Protecting it first keeps it and `originals` from counting twice toward the data limit.
        set_protection(&memory, MprotectFlags::READ);
        HeapImage {
            originals: Region::new(memory.length),
            dirty_offsets: (0..memory.length / page_bytes).map(|_| 0.into()).collect(),
            dirty_count: 0.into(),
            restored_page_count: 0.into(),
            memory,
            page_bytes,
        }
    }
}

/// Its runtime may be used only inside [`Self::isolate_run`], or after [`Self::unprotect`].
pub struct HeapImage {
    memory: Region,
    /// The original contents of the pages at `dirty_offsets`, in that order.
    originals: Region,
    dirty_offsets: Box<[AtomicUsize]>,
    dirty_count: AtomicUsize,
    restored_page_count: AtomicUsize,
    page_bytes: usize,
}

impl HeapImage {
    pub fn count_resident_bytes(&self) -> usize {
        self.memory.length + self.dirty_count.load(Relaxed) * self.page_bytes
    }

    /// Reverts all that the previous run did to the runtime, and lets `body` allocate `scratch_bytes`.
    /// In this order, the copies load the caches with the pages that `body` needs.
    ///
    /// # Safety
    ///
    /// No QuickJS value that `body` creates or clones may outlive it. Calls must not be nested.
    pub unsafe fn isolate_run<T>(&self, scratch_bytes: usize, body: impl FnOnce() -> T) -> T {
        self.restore_pages();
        // SAFETY: each image is restored before its next use, and then does not refer to the region.
        SCRATCH.with(|scratch| unsafe { reset_pool(scratch, scratch_bytes) });
        ACTIVE_IMAGE.store(std::ptr::from_ref(self).cast_mut(), SeqCst);
        let output = body();
        ACTIVE_IMAGE.store(null_mut(), SeqCst);
        if close_pool() > MAX_RETAINED_SCRATCH_BYTES {
            // SAFETY: as above.
            SCRATCH.with(|scratch| unsafe { scratch.discard_contents() });
        }
        output
    }

    /// Allows the runtime to be destroyed. No run may follow.
    pub fn unprotect(&mut self) {
        self.restore_pages();
        // SAFETY: no page is restored any more. This makes room within the data limit.
        unsafe { self.originals.truncate(0) };
        set_protection(&self.memory, WRITABLE);
    }

    fn restore_pages(&self) {
        let dirty_count = self.dirty_count.load(SeqCst);
        for (index, offset) in self.dirty_offsets[..dirty_count].iter().enumerate() {
            // SAFETY: by the invariant, the page is writable and has its original at `index`.
            unsafe {
                let original = self.originals.start.add(index * self.page_bytes);
                original.copy_to_nonoverlapping(
                    self.memory.start.add(offset.load(Relaxed)),
                    self.page_bytes,
                );
            }
        }
        if self.restored_page_count.fetch_add(dirty_count, Relaxed) > MAX_RESTORED_PAGE_COUNT {
            set_protection(&self.memory, MprotectFlags::READ);
            self.dirty_count.store(0, SeqCst);
            self.restored_page_count.store(0, Relaxed);
            // SAFETY: no page is dirty.
            unsafe { self.originals.discard_contents() };
        }
    }

    /// Saves the page of `address` and makes it writable. Returns false if it is not in the image.
    /// This is async-signal-safe.
    fn try_mark_dirty(&self, address: usize) -> bool {
        let offset = address.wrapping_sub(self.memory.start.addr()) & !(self.page_bytes - 1);
        let index = self.dirty_count.load(SeqCst);
        let Some(slot) = self.dirty_offsets.get(index).filter(|_| offset < self.memory.length)
        else {
            return false;
        };
        slot.store(offset, Relaxed);
        self.dirty_count.store(index + 1, SeqCst);
        // SAFETY: both pages are within their regions, which have one page per slot.
        unsafe {
            let page = self.memory.start.add(offset);
            page.copy_to_nonoverlapping(
                self.originals.start.add(index * self.page_bytes),
                self.page_bytes,
            );
            mprotect(page.cast(), self.page_bytes, WRITABLE).is_ok()
        }
    }
}

fn set_protection(image: &Region, flags: MprotectFlags) {
    // SAFETY: writes to an image happen only while faults are handled.
    unsafe { mprotect(image.start.cast(), image.length, flags) }.expect("the range is mapped");
}

extern "C" fn handle_fault(signal: c_int, information: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes valid information, and an active image is borrowed by its run.
    let (address, image) =
        unsafe { ((*information).si_addr().addr(), ACTIVE_IMAGE.load(SeqCst).as_ref()) };
    if !image.is_some_and(|image| image.try_mark_dirty(address)) {
        // SAFETY: `signal` is async-signal-safe. The instruction faults again, and ends the process.
        unsafe { libc::signal(signal, libc::SIG_DFL) };
    }
}

fn install_fault_handler() {
    // SAFETY: zeros are a valid `sigaction`, and the handler is async-signal-safe.
    let status = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = handle_fault as *const () as libc::sighandler_t;
        action.sa_flags = libc::SA_SIGINFO;
        libc::sigaction(libc::SIGSEGV, &action, null_mut())
    };
    assert_eq!(status, 0, "cannot install the handler of SIGSEGV");
}
