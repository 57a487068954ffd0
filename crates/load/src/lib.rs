//! An open-loop load generator that checks every answer.
//!
//! Each cell of a [`Target`] has a counter that a write increments. Every cell belongs to one
//! thread, which knows all writes to it and can therefore check each reply and the final count
//! without a history. Latency is measured from the scheduled send time, so a stalled target or
//! generator raises it instead of lowering the offered rate.

mod arrivals;
mod device_path;
mod generator;
mod ledger;
mod recorder;
mod replay_pacer;
mod report;
mod search;
mod swarm_target;
mod target;
mod thread_target;
mod worker;
mod workload;

pub use device_path::*;
pub use generator::LoadGenerator;
pub use ledger::Verification;
pub use recorder::{Answer, AnswerObserver};
pub use report::*;
pub use search::RateSearch;
pub use swarm_target::{BlobMethods, CounterMethods, MethodCall, SwarmTarget};
pub use target::{Failure, Target};
pub use workload::*;
