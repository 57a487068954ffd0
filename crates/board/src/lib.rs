//! Imposes a small board's link and memory limits on Linux processes, from outside them.
//!
//! It requires root, iproute2, nftables and util-linux, and knows nothing about cellswarm.

#![cfg(target_os = "linux")]

mod lan;
mod link_check;
mod memory;
mod namespace;
mod network;
mod tunnel;

pub use lan::Lan;
pub use link_check::{LinkMeasurement, verify_links};
pub use memory::MemoryGroup;
pub use namespace::Namespace;
pub use network::{BlockedPath, LINK_BITS_PER_SECOND, Network, NetworkLayout, get_board_address};
