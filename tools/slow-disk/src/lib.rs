//! An `LD_PRELOAD` library that puts a process's regular files on an emulated SD card: syncs of 3 to
//! 40 ms, a volatile write cache, and one command queue. `journal/site-testbed.md` compares the
//! alternatives.
//!
//! This file replaces libc's functions. The testbed compares the card's counters with the kernel's,
//! which detects I/O that does not pass them.

#![cfg(all(target_os = "linux", target_pointer_width = "64"))]

mod commands;
mod files;
mod page_cleaning;
mod write_cache;

use std::ffi::{c_int, c_long, c_void};
use std::io::{IoSlice, IoSliceMut};
use std::os::fd::BorrowedFd;

use libc::iovec;
use rustix::io::Result;

use crate::files::{is_card_file, read_file, reset_descriptor, sync_file, write_file};

type Transfer = unsafe fn(c_int, &[iovec], Option<u64>) -> isize;

fn to_return_value(result: Result<usize>) -> isize {
    result.map(|count| count as isize).unwrap_or_else(|error| {
        // SAFETY: libc returns a valid pointer to the calling thread's `errno`.
        unsafe { *libc::__errno_location() = error.raw_os_error() };
        -1
    })
}

/// # Safety
///
/// `descriptor` is open, and each of `vectors` describes writable memory.
unsafe fn read_vectors(descriptor: c_int, vectors: &[iovec], offset: Option<u64>) -> isize {
    let mut vectors = vectors.to_vec();
    // SAFETY: `IoSliceMut` has the layout of `iovec`, and only the kernel accesses the memory.
    let (file, buffers) = unsafe {
        let buffers = vectors.as_mut_ptr().cast::<IoSliceMut>();
        (BorrowedFd::borrow_raw(descriptor), std::slice::from_raw_parts_mut(buffers, vectors.len()))
    };
    to_return_value(read_file(file, buffers, offset))
}

/// # Safety
///
/// `descriptor` is open, and each of `vectors` describes readable memory.
unsafe fn write_vectors(descriptor: c_int, vectors: &[iovec], offset: Option<u64>) -> isize {
    // SAFETY: `IoSlice` has the layout of `iovec`.
    let (file, slices) = unsafe {
        let slices = vectors.as_ptr().cast::<IoSlice>();
        (BorrowedFd::borrow_raw(descriptor), std::slice::from_raw_parts(slices, vectors.len()))
    };
    to_return_value(write_file(file, slices, offset))
}

/// # Safety
///
/// `pointer` and `length` are the arguments of a vectored call if `is_vectored`, and otherwise one
/// buffer. They are valid for the system call `number`, which `transfer` replaces for a card's file.
unsafe fn dispatch_call(
    (number, transfer, is_vectored): (c_long, Transfer, bool),
    descriptor: c_int,
    (pointer, length): (*mut c_void, usize),
    offset: Option<u64>,
) -> isize {
    // SAFETY: the caller's arguments are passed on with their meaning.
    unsafe {
        if length == 0 || !is_card_file(descriptor) {
            libc::syscall(number, descriptor, pointer, length, offset.unwrap_or(0), 0_u64) as isize
        } else if is_vectored {
            transfer(descriptor, std::slice::from_raw_parts(pointer.cast(), length), offset)
        } else {
            transfer(descriptor, &[iovec { iov_base: pointer, iov_len: length }], offset)
        }
    }
}

macro_rules! replace_functions {
    ($($name:ident($length_type:ty $(, $offset:ident)?) => $number:ident, $transfer:ident, $is_vectored:literal;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(
            descriptor: c_int,
            pointer: *mut c_void,
            length: $length_type
            $(, $offset: u64)?
        ) -> isize {
            let (buffer, offset) = ((pointer, length as usize), None$(.or(Some($offset)))?);
            // SAFETY: the caller follows the contract of libc's function of this name.
            unsafe { dispatch_call((libc::$number, $transfer, $is_vectored), descriptor, buffer, offset) }
        }
    )*};
}

replace_functions! {
    read(usize) => SYS_read, read_vectors, false;
    pread(usize, offset) => SYS_pread64, read_vectors, false;
    pread64(usize, offset) => SYS_pread64, read_vectors, false;
    readv(c_int) => SYS_readv, read_vectors, true;
    preadv(c_int, offset) => SYS_preadv, read_vectors, true;
    preadv64(c_int, offset) => SYS_preadv, read_vectors, true;
    write(usize) => SYS_write, write_vectors, false;
    pwrite(usize, offset) => SYS_pwrite64, write_vectors, false;
    pwrite64(usize, offset) => SYS_pwrite64, write_vectors, false;
    writev(c_int) => SYS_writev, write_vectors, true;
    pwritev(c_int, offset) => SYS_pwritev, write_vectors, true;
    pwritev64(c_int, offset) => SYS_pwritev, write_vectors, true;
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: BorrowedFd) -> c_int {
    to_return_value(sync_file(file)) as c_int
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: BorrowedFd) -> c_int {
    fsync(file)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn close(descriptor: c_int) -> c_int {
    reset_descriptor(descriptor);
    // SAFETY: the caller owns `descriptor`.
    unsafe { libc::syscall(libc::SYS_close, descriptor) as c_int }
}
