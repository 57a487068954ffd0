//! Fault scenarios on real processes. Each runs under load, and its history is checked against every
//! promise. `docs/testing.md` lists them.
//!
//! In these tests `a` to `e` are the five replicas of one cell, and `a` is its host.

mod clocks;
mod deduplication;
mod degradation;
mod disks;
mod failover;
mod harness;
mod isolation;
mod membership;
mod overload;
mod partitions;
mod power_loss;
mod replacement;
mod sends;
mod stale_host;
mod subscriptions;
mod timers;
