//! The socket option that both ends of a client connection set.

#![cfg(target_os = "linux")]

use std::os::fd::AsRawFd;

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
