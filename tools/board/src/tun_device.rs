//! A device through which a thread receives and injects a router's IPv4 packets.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

use anyhow::{Context, Result};

use crate::Namespace;

pub(crate) const IP_HEADER_BYTES: usize = 20;
const THREAD_NICE_VALUE: i32 = -10;

/// Reads from the result do not block.
pub(crate) fn create_tun_device(router: &Namespace, name: &str) -> Result<File> {
    let device = router.call_function(|| open_device(name))?;
    router.run_batch("ip", &format!("link set {name} txqueuelen 20000 up\n"))?;
    Ok(device)
}

fn open_device(name: &str) -> Result<File> {
    let mut options = File::options();
    options.read(true).write(true).custom_flags(libc::O_NONBLOCK);
    let device = options.open("/dev/net/tun").context("cannot open /dev/net/tun")?;
    // SAFETY: all-zero bytes are a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (target, byte) in request.ifr_name.iter_mut().zip(name.bytes()) {
        *target = byte as libc::c_char;
    }
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
    // SAFETY: `TUNSETIFF` takes a pointer to an `ifreq`, which outlives the call.
    if unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) } < 0 {
        return Err(io::Error::last_os_error()).context("cannot create a TUN device");
    }
    Ok(device)
}

/// Returns the source and the destination. `packet` has at least [`IP_HEADER_BYTES`].
pub(crate) fn get_addresses(packet: &[u8]) -> [[u8; 4]; 2] {
    [12, 16].map(|offset| std::array::from_fn(|index| packet[offset + index]))
}

/// Busy boards must not slow the network. If the kernel refuses, the thread keeps its priority.
pub(crate) fn raise_thread_priority() {
    let _ = rustix::process::setpriority_process(None, THREAD_NICE_VALUE);
}
