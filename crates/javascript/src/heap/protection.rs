//! Memory whose changes can be reverted.
//!
//! It is write-protected. The first write to a page raises `SIGSEGV`, whose handler saves the page and
//! makes it writable. A fault costs as much as copying 200 pages, so the page stays writable, and is
//! restored before every run. Runs of one method change nearly the same pages.
//!
//! # Invariant
//!
//! Every writable page is listed in `dirty_offsets`, and has its original in `originals`.

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::Once;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize};

use rustix::mm::{MprotectFlags, mprotect};

use super::region::Region;

/// After this many page copies the memory is protected again, which drops the pages that only rare
/// runs change.
const MAX_RESTORED_PAGE_COUNT: usize = 1 << 18;
const WRITABLE: MprotectFlags = MprotectFlags::READ.union(MprotectFlags::WRITE);

/// The memory of the run in progress, for the signal handler.
static ACTIVE_MEMORIES: [AtomicPtr<ProtectedMemory>; 2] = [const { AtomicPtr::new(null_mut()) }; 2];

pub struct ProtectedMemory {
    pub contents: Region,
    /// Has the original of each dirty page at that page's offset.
    pub originals: Region,
    dirty_offsets: Box<[AtomicUsize]>,
    dirty_count: AtomicUsize,
    /// By page number.
    dirty_flags: Box<[AtomicBool]>,
    restored_page_count: AtomicUsize,
    page_bytes: usize,
}

impl ProtectedMemory {
    pub fn new(contents: Region) -> Self {
        static HANDLER: Once = Once::new();
        HANDLER.call_once(install_fault_handler);
        // Protecting it first keeps it and `originals` from counting twice toward the data limit.
        set_protection(&contents, MprotectFlags::READ);
        let page_bytes = rustix::param::page_size();
        let pages = 0..contents.length / page_bytes;
        Self {
            originals: Region::new(contents.length),
            dirty_offsets: pages.clone().map(|_| 0.into()).collect(),
            dirty_count: 0.into(),
            dirty_flags: pages.map(|_| false.into()).collect(),
            restored_page_count: 0.into(),
            contents,
            page_bytes,
        }
    }

    pub fn count_resident_bytes(&self) -> usize {
        self.contents.length + self.dirty_count.load(Relaxed) * self.page_bytes
    }

    pub fn is_dirty(&self, offset: usize) -> bool {
        self.dirty_flags[offset >> self.page_bytes.trailing_zeros()].load(Relaxed)
    }

    /// Saves every page and makes it writable, until [`Self::protect_pages`].
    pub fn mark_all_dirty(&self) {
        let offsets = (0..self.contents.length).step_by(self.page_bytes);
        offsets.filter(|&offset| !self.is_dirty(offset)).for_each(|offset| self.save_page(offset));
        set_protection(&self.contents, WRITABLE);
    }

    /// Makes the current contents the original ones.
    pub fn protect_pages(&self) {
        set_protection(&self.contents, MprotectFlags::READ);
        self.dirty_count.store(0, SeqCst);
        self.dirty_flags.iter().for_each(|flag| flag.store(false, Relaxed));
        self.restored_page_count.store(0, Relaxed);
        // SAFETY: no page is dirty.
        unsafe { self.originals.discard_contents() };
    }

    pub fn restore_pages(&self) {
        let dirty_count = self.dirty_count.load(SeqCst);
        for offset in self.dirty_offsets[..dirty_count].iter().map(|offset| offset.load(Relaxed)) {
            // SAFETY: by the invariant, the page is writable and has its original.
            unsafe {
                let original = self.originals.start.add(offset);
                original.copy_to_nonoverlapping(self.contents.start.add(offset), self.page_bytes);
            }
        }
        if self.restored_page_count.fetch_add(dirty_count, Relaxed) > MAX_RESTORED_PAGE_COUNT {
            self.protect_pages();
        }
    }

    fn save_page(&self, offset: usize) {
        let index = self.dirty_count.fetch_add(1, SeqCst);
        self.dirty_offsets[index].store(offset, Relaxed);
        self.dirty_flags[offset / self.page_bytes].store(true, Relaxed);
        // SAFETY: the page has a flag, so it is within both regions.
        unsafe {
            let page = self.contents.start.add(offset);
            page.copy_to_nonoverlapping(self.originals.start.add(offset), self.page_bytes);
        }
    }

    /// Saves the page of `address` and makes it writable. Returns false if it is no protected page
    /// of this memory. This is async-signal-safe.
    fn try_mark_dirty(&self, address: usize) -> bool {
        let offset = address.wrapping_sub(self.contents.start.addr()) & !(self.page_bytes - 1);
        if offset >= self.contents.length || self.is_dirty(offset) {
            return false;
        }
        self.save_page(offset);
        // SAFETY: the page is within the region, and has been saved.
        unsafe {
            mprotect(self.contents.start.add(offset).cast(), self.page_bytes, WRITABLE).is_ok()
        }
    }
}

/// Lets `body` write to `memories`.
pub fn track_writes<T>(memories: [Option<&ProtectedMemory>; 2], body: impl FnOnce() -> T) -> T {
    for (slot, memory) in ACTIVE_MEMORIES.iter().zip(memories) {
        slot.store(memory.map_or(null_mut(), |memory| (&raw const *memory).cast_mut()), Relaxed);
    }
    std::sync::atomic::compiler_fence(SeqCst);
    let output = body();
    std::sync::atomic::compiler_fence(SeqCst);
    ACTIVE_MEMORIES.iter().for_each(|slot| slot.store(null_mut(), Relaxed));
    output
}

fn set_protection(region: &Region, flags: MprotectFlags) {
    // SAFETY: writes to protected memory happen only while faults are handled.
    unsafe { mprotect(region.start.cast(), region.length, flags) }.expect("the range is mapped");
}

extern "C" fn handle_fault(signal: c_int, information: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes valid information.
    let address = unsafe { (*information).si_addr().addr() };
    // SAFETY: `track_writes` borrows each active memory.
    let mut memories =
        ACTIVE_MEMORIES.iter().filter_map(|slot| unsafe { slot.load(Relaxed).as_ref() });
    if !memories.any(|memory| memory.try_mark_dirty(address)) {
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
