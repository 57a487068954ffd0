//! Runs a whole swarm in one thread: the production runtime and store, on a simulated network, disk
//! and clock. [`run_seed`] injects random faults; tests script a [`Simulation`] directly.
//!
//! # Invariant
//!
//! A run is a function of its seed. Nothing here reads a clock or entropy, or iterates over a
//! randomly seeded map. A violation is a panic, so the simulator's checks and the assertions of
//! the production code fail in the same way.

mod backup;
mod clients;
mod convergence;
mod deferred_replies;
mod disk;
mod engine;
mod failing_timers;
mod faults;
mod network;
mod node;
mod parameters;
mod random;
mod relay;
mod rows;
mod runner;
mod simulation;
mod subscribers;
mod time_check;
mod true_clock;

pub use deferred_replies::FIRST_DEFERRING_SEED;
pub use disk::Corruption;
pub use network::{LinkFault, LinkState, Uplink, UplinkStatistics};
pub use node::{BoardFault, CpuCosts, Crash, Interruptions};
pub use parameters::{EngineParameters, LoadParameters, NetworkParameters, Parameters};
pub use runner::{Failure, run_seed, run_seeds};
pub use simulation::{Simulation, Summary};
