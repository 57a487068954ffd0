//! Floating addresses: IPv4 addresses that move to a live node, so that a device needs only one.
//!
//! [`Election`] decides which addresses this node holds, and performs no I/O. [`HostNetwork`]
//! applies its decisions to the kernel and the LAN. [`ConnectionRegistry`] knows the clients that
//! must notice a move. See journal/floating-addresses.md.
//!
//! # Invariant
//!
//! No guarantee of a cell depends on this crate. An address may briefly have two holders or none,
//! which costs its clients a reconnection.

mod connections;
mod election;
#[cfg_attr(target_os = "linux", path = "linux/mod.rs")]
#[cfg_attr(not(target_os = "linux"), path = "unsupported.rs")]
mod platform;
mod probe;
mod quorum;
mod ranking;
pub mod timing;

pub use connections::{Connection, ConnectionRegistry, TrackedSocket};
pub use election::{Election, NetworkChanges, Output, Pool};
pub use platform::HostNetwork;
pub use probe::{Probe, ProbeReply, Subnet};
pub use quorum::QuorumCheck;
pub use ranking::Candidate;

/// The label of each floating address, which `ip address` shows and `getifaddrs` returns as the
/// name of its interface.
pub const ADDRESS_LABEL: &str = "cellswarm";
