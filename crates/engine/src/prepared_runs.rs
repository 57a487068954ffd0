//! The outcomes of runs that were executed in a batch, before the protocol asked for them.
//!
//! # Invariant
//!
//! An outcome is returned at most once, and only for a run with the same code, cell, state, method,
//! payload and time. So a wrong forecast cannot change a result. Only the random seed may differ.

use std::collections::VecDeque;
use std::sync::Arc;

use cellswarm_types::{ContentId, RunOutcome};

use crate::run::Run;

struct PreparedRun {
    /// Without its state, which the protocol would otherwise have to copy in order to write.
    run: Run,
    state_id: ContentId,
    outcome: RunOutcome,
}

impl PreparedRun {
    fn matches_run(&self, run: &Run) -> bool {
        let (prepared, actual) = (&self.run.invocation, &run.invocation);
        self.state_id == actual.state.get_content_id()
            && Arc::ptr_eq(&self.run.deployment, &run.deployment)
            && !run.needs_migration()
            && prepared.cell == actual.cell
            && prepared.method == actual.method
            && prepared.payload == actual.payload
            && prepared.is_read_only == actual.is_read_only
            && prepared.calendar == actual.calendar
    }
}

#[derive(Default)]
pub(crate) struct PreparedRuns(VecDeque<PreparedRun>);

impl PreparedRuns {
    /// Replaces the contents. `outcomes` are those of the first of `runs`, none of which migrates.
    pub fn store_batch(&mut self, runs: Vec<Run>, outcomes: Vec<RunOutcome>) {
        self.0.clear();
        for (mut run, outcome) in runs.into_iter().zip(outcomes) {
            let state = std::mem::take(&mut run.invocation.state);
            let state_id = match self.0.back().filter(|previous| previous.run.has_same_cell(&run)) {
                Some(PreparedRun { outcome, state_id, .. }) => outcome
                    .result
                    .as_ref()
                    .ok()
                    .and_then(|effects| effects.state_id)
                    .unwrap_or(*state_id),
                None => state.get_content_id(),
            };
            self.0.push_back(PreparedRun { run, state_id, outcome });
        }
    }

    pub fn take_outcome(&mut self, run: &Run) -> Option<RunOutcome> {
        let index = self.0.iter().position(|prepared| prepared.matches_run(run))?;
        self.0.remove(index).map(|prepared| prepared.outcome)
    }
}
