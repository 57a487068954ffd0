//! Runs the code of cells within fuel, memory and state limits.
//!
//! The control layer validates a module with [`inspect_module`] and installs it in the
//! [`TypeRegistry`]. The protocol runs handlers through [`CellEngine`].
//!
//! # Invariant
//!
//! The outcome of a run depends only on its module and invocation, never on an earlier run.

mod description;
mod engine;
mod inline_quota;
mod prepared_runs;
mod read_log;
mod registry;
mod rollout;
mod run;
mod run_queue;
pub mod script;
pub mod testing;
mod wasm;
mod workers;

pub use description::{Language, MAX_MODULE_BYTES, Method, ModuleDescription, inspect_module};
pub use engine::CellEngine;
pub use registry::TypeRegistry;
pub use rollout::{Rollout, RunCounts};
pub use run::Limits;
