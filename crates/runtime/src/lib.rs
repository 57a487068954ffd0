//! One node as a state machine: the protocol, gossip and the transport, wired together.
//!
//! # Invariant
//!
//! [`Runtime`] performs no I/O and reads no clock or entropy, so the same inputs produce the same
//! outputs in the node and in the simulator. Only [`open_store`] touches a file system, through the
//! storage crate's abstraction.

mod calls;
mod clock;
mod context;
mod conversion;
mod disk;
mod event;
mod handshake;
mod health;
mod message;
mod quorum_check;
mod runtime;
mod startup;
mod versions;
mod witness;

pub use calls::{CallId, IncomingCall, MAX_CALL_BYTES, PeerCall};
pub use clock::{
    CalendarSource, ClockStatus, SystemBoot, TimeSettings, WallClockOrigin, WallClockSample,
};
pub use conversion::{ConvertedPeerSearch, StoredSwarm};
pub use disk::DiskHealth;
pub use event::{Event, Statistics, StopReason};
pub use health::CpuTimes;
pub use runtime::Runtime;
pub use startup::{Settings, StateFile, StoredState, open_store};
