//! Write cellswarm cells in Rust.
//!
//! A method is a function of a [`Cell`] and a payload. Payloads, replies and state values are
//! JSON, through serde. Everything that a method does is committed together if it returns `Ok`,
//! and discarded if it returns an error or panics.
//!
//! ```
//! use cellswarm_sdk::{Cell, NoPayload, Result, ensure, export_cell};
//!
//! fn add(cell: &mut Cell, amount: i64) -> Result<i64> {
//!     ensure!(amount > 0, "amount must be positive, got {amount}");
//!     let total = get_total(cell, NoPayload)? + amount;
//!     cell.put("total", &total);
//!     cell.emit("changed", &total);
//!     Ok(total)
//! }
//!
//! fn get_total(cell: &Cell, _: NoPayload) -> Result<i64> {
//!     Ok(cell.get("total")?.unwrap_or(0))
//! }
//!
//! export_cell! { methods: [add], read_only: [get_total] }
//!
//! # fn main() {
//! use cellswarm_sdk::{json, testing::TestCell};
//!
//! let mut counter = TestCell::new(CELL_TYPE, "counter/a");
//! assert_eq!(counter.call("add", &2), Ok(json!(2)));
//! assert_eq!(counter.take_events(), [("changed".into(), json!(2))]);
//! # }
//! ```

mod cell;
mod codec;
mod error;
#[doc(hidden)]
pub mod export;
mod finite;
#[cfg_attr(target_arch = "wasm32", path = "wasm/mod.rs")]
#[cfg_attr(not(target_arch = "wasm32"), path = "native.rs")]
mod host;
#[doc(hidden)]
pub mod json_macro;
mod local_time;
mod message;
mod options;
#[cfg(not(target_arch = "wasm32"))]
pub mod testing;
mod timer;

pub use cell::Cell;
pub use codec::{Decode, Encode, NoPayload, Raw};
pub use error::{Error, Result};
pub use local_time::LocalTime;
pub use message::{Message, MessageKind};
pub use options::{EventOptions, SendError, SendOptions, SendReply};
pub use serde_json::{self, Value};
pub use timer::Timer;
