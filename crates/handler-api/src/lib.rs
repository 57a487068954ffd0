//! The host API of cells. The Wasm engine, the JavaScript engine and the SDK's test harness all
//! bind to [`Transaction`], so they have the same semantics, limits and error messages.
//!
//! This crate performs no I/O and reads no clock.

pub mod limits;
mod local_time;
mod manual_clock;
mod manual_outbox;
mod manual_replies;
mod message;
mod random;
mod state;
mod state_key;
mod transaction;

pub use local_time::{encode_local_time, get_utc_offset_ms};
pub use manual_clock::ManualClock;
pub use manual_outbox::ManualOutbox;
pub use manual_replies::ManualReplies;
pub use message::encode_message;
pub use random::RandomSequence;
pub use state::{KeyList, StateOverlay};
pub use state_key::{StateKey, scan_prefix};
pub use transaction::{Transaction, parse_destination};
