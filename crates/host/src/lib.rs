//! The host API of cells. The Wasm engine, the JavaScript engine and the SDK's test harness all
//! bind to [`Transaction`], so they have the same semantics, limits and error messages.
//!
//! This crate performs no I/O and reads no clock.

pub mod limits;
mod state;
mod transaction;

pub use transaction::Transaction;
