//! An anonymous memory mapping. Only the pages that are written become resident.

use std::ptr::null_mut;

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};
use rustix::param::page_size;

pub struct Region {
    pub start: *mut u8,
    /// A multiple of the page size.
    pub length: usize,
}

impl Region {
    pub fn new(length: usize) -> Self {
        let (length, protection) =
            (length.next_multiple_of(page_size()), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel chooses the address.
        let start = unsafe { mmap_anonymous(null_mut(), length, protection, MapFlags::PRIVATE) };
        let start = start.expect("cannot map memory");
        // SAFETY: the advice changes no contents. A kernel without huge pages refuses it.
        let _ = unsafe { madvise(start, length, Advice::LinuxNoHugepage) };
        Self { start: start.cast(), length }
    }

    /// # Safety
    ///
    /// The bytes from `length` on must not be in use.
    pub unsafe fn truncate(&mut self, length: usize) {
        let length = length.next_multiple_of(page_size());
        if length < self.length {
            // SAFETY: the range is the unused end of this mapping.
            unsafe { munmap(self.start.add(length).cast(), self.length - length) }
                .expect("the range is mapped");
            self.length = length;
        }
    }

    /// Returns the pages to the kernel. They then read as zeros.
    ///
    /// # Safety
    ///
    /// The contents must not be in use.
    pub unsafe fn discard_contents(&self) {
        // SAFETY: the range is this mapping.
        unsafe { madvise(self.start.cast(), self.length, Advice::LinuxDontNeed) }
            .expect("the range is mapped");
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        // SAFETY: the owner of a region drops its users first.
        unsafe { self.truncate(0) };
    }
}
