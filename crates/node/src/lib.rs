//! Drives the runtime with a UDP socket, the storage threads, the engine and the monotonic clock.
//!
//! [`start_node`] spawns the event loop on the current tokio runtime, which should be a
//! current-thread runtime: a request then crosses no thread except for the disk.

mod address;
mod allocation_cache;
mod config;
mod conversion;
mod cpu_monitor;
mod discovery;
mod error;
mod event_loop;
mod executable;
mod handle;
mod heap;
mod lifecycle;
mod memory_level;
mod memory_monitor;
mod query;
mod recovery;
mod shared;
mod socket;
mod subscriber;
mod time;
mod versions;
mod wall_clock;

pub use allocation_cache::CachingAllocator;
pub use cellswarm_protocol::ReplicaSummary;
pub use cellswarm_runtime::{CalendarSource, DiskHealth, MAX_CALL_BYTES, TimeSettings};
pub use config::NodeConfig;
pub use conversion::PendingConversion;
pub use discovery::DEFAULT_DISCOVERY_PORT;
pub use error::NodeError;
pub use event_loop::pause::wait_for_pause_end;
pub use executable::release_startup_pages;
pub use handle::{NodeHandle, NodeStatistics, TaggedResult};
pub use lifecycle::{run_blocking, start_node};
pub use memory_monitor::{detect_memory_limit, is_memory_exhausted, is_under_memory_pressure};
pub use subscriber::Subscriber;
pub use wall_clock::read_wall_clock;
