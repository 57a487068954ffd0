//! Tests of the store against a reference model, on the in-memory and the real file system.

mod bursts;
mod conversion;
mod corruption;
mod crash;
mod driver;
mod golden;
mod identity;
mod maintenance;
mod model;
#[cfg(debug_assertions)]
mod mutations;
mod named_files;
mod sync_policy;
