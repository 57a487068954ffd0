//! The socket options of client connections.

#![cfg(target_os = "linux")]

use std::os::fd::AsRawFd;
use std::time::Duration;

/// The last field of `struct tcp_info` that is read.
const TOTAL_RETRANS_INDEX: usize = 25;

/// With the default of 200 ms, each lost packet makes a message late. Kernels before 6.15
/// refuse the option, and need `rto_min` on their route instead. See journal/batched-wake-ups.md.
///
/// A connection inherits the option from a listening `socket`. If it is set after the handshake,
/// the timeout falls only over about ten acknowledged packets.
pub fn shorten_retransmission_timeout(socket: &impl AsRawFd) {
    const TCP_RTO_MIN_US: libc::c_int = 45;
    /// Above the 40 ms by which Linux clients delay an acknowledgement.
    const MIN_TIMEOUT_US: libc::c_int = 50_000;
    let (value, length) = (MIN_TIMEOUT_US, size_of::<libc::c_int>() as libc::socklen_t);
    let pointer = (&raw const value).cast();
    // SAFETY: `pointer` is valid for `length` bytes, and `socket` is open.
    unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, pointer, length)
    };
}

/// Returns the time since the kernel last received data on `socket`, whether or not it was read.
pub fn read_input_age(socket: &impl AsRawFd) -> Option<Duration> {
    const LAST_DATA_RECV_INDEX: usize = 13;
    read_info_field(socket, LAST_DATA_RECV_INDEX).map(|age_ms| Duration::from_millis(age_ms.into()))
}

/// Returns how many segments the kernel has sent again on `socket`.
pub fn count_retransmissions(socket: &impl AsRawFd) -> Option<u32> {
    read_info_field(socket, TOTAL_RETRANS_INDEX)
}

/// `index` counts the 32-bit words of `struct tcp_info`, which Linux only extends.
fn read_info_field(socket: &impl AsRawFd, index: usize) -> Option<u32> {
    let mut info = [0u32; TOTAL_RETRANS_INDEX + 1];
    let mut length = size_of_val(&info) as libc::socklen_t;
    let (socket, pointer) = (socket.as_raw_fd(), info.as_mut_ptr().cast());
    // SAFETY: `pointer` is valid for `length` bytes, and `socket` is open.
    let status = unsafe {
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &raw mut length)
    };
    (status == 0).then_some(info[index])
}
