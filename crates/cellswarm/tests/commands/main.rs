//! Runs the commands and the Rust client as a user would, against real node processes.

mod apply;
mod bench;
mod binary_protocol;
mod cells;
mod contexts;
mod dev;
mod many_cells;
mod placement;
mod project;
mod scripts;
mod subscriptions;
