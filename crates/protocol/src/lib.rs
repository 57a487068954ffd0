//! The protocol of one node: per-cell CASPaxos, routing, deduplication, effects and repair.
//!
//! # Invariant
//!
//! Gossip, hashing and clocks decide what to try; only quorums decide what is true. Every timeout
//! in this crate affects speed alone.
//!
//! This crate performs no I/O and reads no clock or entropy, so the same inputs produce the same
//! outputs in the node and in the simulator. [`Protocol`] is the entry point.

mod background_budget;
mod batching;
mod cell;
mod context;
mod engine_health;
mod environment;
mod failure_reports;
mod health;
mod host;
mod host_balancer;
mod inbound_request;
mod ingress;
mod maintenance;
mod message;
mod move_pacer;
mod packing;
mod peer_monitor;
mod protocol;
mod proxy;
pub mod query;
mod record;
mod replica;
mod replica_table;
mod request_trace;
mod run_forecast;
mod scheduler;
mod snapshot;
mod statistics;
mod subscription;
mod takeover;
mod transitions;

pub use cell::backup_contents::BackupContents;
pub use cell::directory::{insert_directory_entry, list_directory_entries};
pub use cell::restoration::{get_observed_time, record_recovery_gap};
pub use environment::{Environment, RequestId, Settings};
pub use inbound_request::create_overload_error;
pub use ingress::{OfferedCall, OverloadPolicy, Precheck, create_no_majority_error};
pub use message::{Message, RegisterMessage};
pub use protocol::Protocol;
pub use scheduler::SharedPool;
pub use statistics::{ReplicaSummary, Statistics};
pub use subscription::SubscriptionMessage;
