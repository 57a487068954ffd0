//! Named fault scenarios, a fixed set of seeds, and the deliberate faults that both must catch.
//!
//! Every scenario runs under load and ends in `verify_run`, which checks every promise.

mod blackout;
mod blackout_timers;
mod clocks;
mod congestion;
mod deduplication;
mod deferred_replies;
mod disks;
mod failover;
mod health;
mod hot_cells;
mod large_writes;
mod load;
mod membership;
#[cfg(debug_assertions)]
mod mutations;
mod outages;
mod overload;
mod partitions;
mod restarts;
mod rooms;
mod rules;
mod script;
mod seeds;
mod site;
mod subscriptions;
mod uplink;
mod wear;
