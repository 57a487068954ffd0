//! Which deployment each cell of a type runs, and how often each has run and failed on this node.
//!
//! # Invariant
//!
//! A cell never runs a deployment below one that it has run. So a node with an outdated selector
//! keeps a cell in the canary, and one with an outdated catalog waits for the next.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use cellswarm_types::{CanarySelector, CellName, DeploymentNumber, ErrorCode, RunOutcome};
use serde::{Deserialize, Serialize};

/// The deployments of one type in a revision of the catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rollout {
    pub stable: DeploymentNumber,
    /// The earlier deployments whose state needs no migration for `stable`.
    pub equivalent_deployments: Vec<DeploymentNumber>,
    /// Its number is above `stable`.
    pub canary: Option<(DeploymentNumber, CanarySelector)>,
}

impl Rollout {
    /// The result is below `min_deployment` if this revision is outdated.
    pub(crate) fn select_deployment(
        &self,
        cell: &CellName,
        min_deployment: DeploymentNumber,
    ) -> DeploymentNumber {
        match &self.canary {
            Some((number, selector))
                if min_deployment > self.stable || selector.matches_cell(cell) =>
            {
                *number
            }
            _ => self.stable,
        }
    }

    pub(crate) fn contains_deployment(&self, number: DeploymentNumber) -> bool {
        number == self.stable || self.canary.as_ref().is_some_and(|canary| canary.0 == number)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunCounts {
    pub run_count: u64,
    pub failure_count: u64,
}

/// Outlives the eviction of its deployment's code.
#[derive(Clone, Default)]
pub(crate) struct RunCounters(Arc<[AtomicU64; 2]>);

impl RunCounters {
    /// Omits a run that the node has refused or must repeat.
    pub fn count_outcome(&self, outcome: &RunOutcome) {
        let has_failed = match outcome.result.as_ref().map_err(|error| error.code) {
            Err(ErrorCode::Unavailable | ErrorCode::Overloaded) => return,
            result => result.is_err(),
        };
        self.0[usize::from(has_failed)].fetch_add(1, Relaxed);
    }

    pub fn read_counts(&self) -> RunCounts {
        let [success_count, failure_count] = self.0.each_ref().map(|count| count.load(Relaxed));
        RunCounts { run_count: success_count + failure_count, failure_count }
    }
}
