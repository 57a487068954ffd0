//! The application tier that a key-value store needs in order to do the job of a cell.
//!
//! One owner process runs on the node of each group's leader. It caches each entity's revision, and
//! turns all messages that wait for an entity into one compare-and-swap of one field. It runs no
//! handler, deduplicates nothing, authenticates nobody and never fails, and its CPU time and memory
//! are not counted.

mod client;
mod entities;
mod frame;
mod server;

pub use client::OwnerTarget;
pub use server::{Arguments, run_owner};
