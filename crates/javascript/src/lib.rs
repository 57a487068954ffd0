//! The child process that compiles and runs JavaScript and TypeScript cells. The node's side is
//! `cellswarm_engine::script`. The command line uses this crate to bundle scripts and to test them.
//!
//! # Invariant
//!
//! Each run starts from the heap that its script's top-level code left, so no data passes between runs
//! through globals, module variables, prototypes or pending jobs.

mod bindings;
mod bundle;
mod bundler;
mod channel;
mod compile;
mod cpu_timer;
mod exception;
mod exports;
mod heap;
mod image_hints;
mod json;
mod message_use;
mod modules;
mod payload_type;
mod process_limits;
mod promises;
mod raw;
mod remote_transaction;
mod required_modules;
mod sandbox;
mod shared_runtime;
mod state_cache;
mod test_runner;
mod transpile;
mod worker;

pub use crate::bundler::read_module;
pub use crate::test_runner::{TestResult, run_test_file};
pub use crate::worker::serve_requests;

/// The TypeScript declarations of the cell API.
pub const TYPE_DECLARATIONS: &str = include_str!("../cell.d.ts");
/// The TypeScript declarations of the module `cellswarm:test`.
pub const TEST_TYPE_DECLARATIONS: &str = include_str!("../testing.d.ts");
