//! Imposes a small board's link, memory, CPU and card limits on Linux processes, from outside them.
//!
//! It requires root, iproute2, nftables and util-linux, and knows nothing about cellswarm.

#![cfg(target_os = "linux")]

mod card;
mod card_check;
mod control_group;
mod delay;
mod impairment;
mod lan;
mod link_check;
mod namespace;
mod network;
mod process_usage;
mod tun_device;
mod tunnel;
mod uplink;

pub use card::{CARD_PATH_VARIABLE, Card, CardState, MAX_COMMAND_BYTES, get_monotonic_ns};
pub use card_check::{CardMeasurement, evict_file, measure_card};
pub use control_group::{BoardLimits, ControlGroup};
pub use impairment::LinkImpairment;
pub use lan::Lan;
pub use link_check::{LinkMeasurement, ProbeSockets, verify_links, verify_uplink};
pub use namespace::Namespace;
pub use network::{
    BlockedPath, FRAME_OVERHEAD_BYTES, LINK_BITS_PER_SECOND, Network, NetworkLayout,
    get_board_address,
};
pub use process_usage::{
    CLOCK_TICKS_PER_SECOND, read_cpu_seconds, read_proc_numbers, read_resident_bytes,
    read_thread_seconds,
};
pub use tunnel::{Tunnel, TunnelMeasurement};
pub use uplink::UplinkCounters;
