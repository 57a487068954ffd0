//! The outcomes of runs that were executed in a batch, before the protocol asked for them.
//!
//! # Invariant
//!
//! An outcome is returned at most once, and only for a run with the same code, cell, state, method,
//! payload, message and time. So a wrong forecast cannot change a result. Only the random seed may differ.

use std::sync::Arc;

use cellswarm_types::{ContentId, Invocation, RunOutcome};

use crate::registry::{Deployment, TypeRegistry};

pub(crate) struct PreparedRun {
    pub deployment: Arc<Deployment>,
    /// True if the run has the cell of its predecessor, and continues from the state that it leaves.
    pub inherits_state: bool,
    /// The state on which `outcome` was computed.
    pub state_id: ContentId,
    /// The ID of the state after the run, if the run writes and succeeds.
    pub next_state_id: ContentId,
    pub outcome: Option<RunOutcome>,
}

/// The caches are cold at the start of most batches, so nothing here is moved or copied.
#[derive(Default)]
pub(crate) struct PreparedRuns {
    /// After the batch, without their states, which the protocol would have to copy in order to write.
    pub invocations: Vec<Invocation>,
    /// One for each of `invocations`.
    pub runs: Vec<PreparedRun>,
    /// The search for an outcome starts here.
    next_index: usize,
    pub outcome_count: usize,
}

impl PreparedRuns {
    /// Replaces the contents with those of `invocations` that run a fast script, and need no migration.
    pub fn select_runs(&mut self, mut invocations: Vec<Invocation>, registry: &TypeRegistry) {
        self.runs.clear();
        // True if the type of the last selected run has no canary.
        let mut is_uniform = false;
        for index in 0..invocations.len() {
            let cell = &invocations[index].cell;
            let previous =
                self.runs.last().map(|run| (run, &invocations[self.runs.len() - 1].cell));
            let inherits_state = previous.is_some_and(|(_, previous_cell)| previous_cell == cell);
            let found = match previous {
                Some((run, previous_cell))
                    if inherits_state
                        || (is_uniform && previous_cell.type_name() == cell.type_name()) =>
                {
                    Some((run.deployment.clone(), is_uniform))
                }
                _ => registry.find_fast_deployment(cell),
            };
            let Some((deployment, is_type_uniform)) = found else { continue };
            deployment.adopt_state(&mut invocations[index]);
            if deployment.get_script().is_some()
                && invocations[index].get_migration_source(deployment.number).is_none()
            {
                is_uniform = is_type_uniform;
                let (state_id, next_state_id) =
                    (invocations[index].state.get_content_id(), ContentId::allocate());
                if self.runs.len() < index {
                    invocations.swap(self.runs.len(), index);
                }
                self.runs.push(PreparedRun {
                    deployment,
                    inherits_state,
                    state_id,
                    next_state_id,
                    outcome: None,
                });
            }
        }
        invocations.truncate(self.runs.len());
        self.invocations = invocations;
    }

    /// Follows the batch, and discards the runs that it has not executed.
    pub fn retain_outcomes(&mut self) {
        self.outcome_count = self.runs.partition_point(|run| run.outcome.is_some());
        self.next_index = 0;
        self.runs.truncate(self.outcome_count);
        self.invocations.truncate(self.outcome_count);
        self.invocations.iter_mut().for_each(|invocation| invocation.state = Default::default());
    }

    pub fn take_outcome(
        &mut self,
        actual: &Invocation,
        deployment: &Arc<Deployment>,
    ) -> Option<RunOutcome> {
        let index =
            (self.next_index..self.runs.len()).chain(0..self.next_index).find(|&index| {
                let (run, prepared) = (&self.runs[index], &self.invocations[index]);
                run.state_id == actual.state.get_content_id()
                    && run.outcome.is_some()
                    && Arc::ptr_eq(&run.deployment, deployment)
                    && actual.get_migration_source(deployment.number).is_none()
                    && prepared.cell == actual.cell
                    && prepared.method == actual.method
                    && prepared.payload == actual.payload
                    && prepared.message == actual.message
                    && prepared.is_read_only == actual.is_read_only
                    && prepared.calendar == actual.calendar
            })?;
        let outcome = self.runs[index].outcome.take();
        self.invocations[index].payload = Default::default();
        (self.next_index, self.outcome_count) = (index + 1, self.outcome_count - 1);
        if self.outcome_count == 0 {
            self.retain_outcomes();
        }
        outcome
    }
}
