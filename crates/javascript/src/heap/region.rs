//! A memory mapping. Only the pages that are written become resident.

use std::ptr::null_mut;

use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, mmap_anonymous, munmap};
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

    /// Returns two mappings of the same pages.
    pub fn create_aliases(length: usize) -> [Self; 2] {
        let (length, protection) =
            (length.next_multiple_of(page_size()), ProtFlags::READ | ProtFlags::WRITE);
        let file = memfd_create("arena", MemfdFlags::CLOEXEC).expect("cannot create a memory file");
        ftruncate(&file, length as u64).expect("cannot extend a memory file");
        std::array::from_fn(|_| {
            // SAFETY: the kernel chooses the address.
            let start = unsafe { mmap(null_mut(), length, protection, MapFlags::SHARED, &file, 0) };
            Self { start: start.expect("cannot map memory").cast(), length }
        })
    }

    /// # Safety
    ///
    /// Nothing may write to the region while the result exists.
    pub unsafe fn get_words(&self) -> &[u64] {
        // SAFETY: the mapping is readable and aligned to a page.
        unsafe { std::slice::from_raw_parts(self.start.cast(), self.length / size_of::<u64>()) }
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
