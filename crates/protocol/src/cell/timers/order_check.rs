//! Tells whether a late retry of a timer commutes with the later timers that have succeeded.
//!
//! A `stop` may have done nothing only because its `start` had not run. So the later timers get
//! *dry runs*, whose effects are discarded, on the state that the retry would leave. Dry runs in the
//! opposite order must end with the same state.

use cellswarm_types::{DeploymentNumber, Effects, Invocation, RunOutcome, Table};

use super::footprint::{Footprint, RetryCondition};

pub(super) enum CheckStep {
    /// Pass the outcome of this dry run to [`OrderCheck::handle_outcome`].
    Run(Box<Invocation>),
    /// The retry may commit with this outcome.
    Commit(Box<RunOutcome>),
    Park,
}

pub(super) struct OrderCheck {
    retry: Invocation,
    /// `None` until the retry has succeeded.
    retry_outcome: Option<RunOutcome>,
    dry_run_count: usize,
    /// The state after the runs of the current order, and the deployment that has written it. Each state
    /// here lacks the same pages as that of `retry`, and a run that needs one restarts the check.
    state: Table,
    state_deployment: DeploymentNumber,
    /// What the later timers have changed after the retry.
    footprint: Footprint,
    /// Keys of the retry that must be the migration hook's, so the first run of either order writes them.
    migration_keys: Vec<Vec<u8>>,
    /// The state after the retry and then the later timers.
    expected_state: Table,
}

impl OrderCheck {
    pub fn new(retry: &Invocation) -> Self {
        Self {
            retry: retry.clone(),
            retry_outcome: None,
            dry_run_count: 0,
            state: retry.state.clone(),
            state_deployment: retry.state_deployment,
            footprint: Footprint::default(),
            migration_keys: Vec::new(),
            expected_state: Table::default(),
        }
    }

    /// The first `outcome` is that of the retry of the timer `timer_name`.
    pub fn handle_outcome(
        &mut self,
        timer_name: &str,
        condition: &RetryCondition,
        outcome: RunOutcome,
    ) -> CheckStep {
        let is_retry = self.dry_run_count == 0;
        let Ok(effects) = &outcome.result else {
            return if is_retry { CheckStep::Commit(outcome.into()) } else { CheckStep::Park };
        };
        // All dry runs have one time, so they cannot show that two stored times are in reverse order.
        let may_reverse_times = (1..=condition.details.later_calls.len())
            .contains(&self.dry_run_count)
            && outcome.has_read_time
            && self.retry_outcome.as_ref().is_some_and(|retry| retry.has_read_time);
        if may_reverse_times || !self.check_effects(timer_name, condition, effects) {
            return CheckStep::Park;
        }
        effects.apply_writes(&mut self.state);
        if !outcome.is_read_only {
            self.state_deployment = outcome.deployment;
        }
        self.retry_outcome.get_or_insert(outcome);
        self.select_next_step(condition)
    }

    /// Returns false if `effects`, of the latest run, forbid the retry.
    fn check_effects(
        &mut self,
        timer_name: &str,
        condition: &RetryCondition,
        effects: &Effects,
    ) -> bool {
        let call_count = condition.details.later_calls.len();
        if self.dry_run_count == 0 {
            self.migration_keys = condition.list_unexplained_keys(effects);
            return call_count > 0 && condition.completes_setter(timer_name, effects);
        }
        if self.dry_run_count == call_count + 1 {
            let footprint = Footprint::from_effects(effects);
            return self.migration_keys.iter().all(|key| footprint.contains_key(key));
        }
        if self.dry_run_count <= call_count {
            self.footprint.add_resources(&Footprint::from_effects(effects));
        }
        self.footprint.is_subset_of(&condition.later)
    }

    fn select_next_step(&mut self, condition: &RetryCondition) -> CheckStep {
        let calls = &condition.details.later_calls;
        if self.dry_run_count == calls.len() {
            // The dry run of a timer that has disabled itself does not show its order.
            if !condition.later.is_subset_of(&self.footprint) {
                return CheckStep::Park;
            }
            self.expected_state = std::mem::replace(&mut self.state, self.retry.state.clone());
            self.state_deployment = self.retry.state_deployment;
        }
        if self.dry_run_count == 2 * calls.len() + 1 {
            let is_equal = self.state.has_equal_resident_entries(&self.expected_state);
            let outcome = self.retry_outcome.take().filter(|_| is_equal);
            return outcome.map_or(CheckStep::Park, |outcome| CheckStep::Commit(outcome.into()));
        }
        let (state, state_deployment) = (self.state.clone(), self.state_deployment);
        let mut invocation = Invocation { state, state_deployment, ..self.retry.clone() };
        if let Some(call) = calls.iter().chain(calls).nth(self.dry_run_count) {
            (invocation.method, invocation.payload) = (call.method.clone(), call.payload.clone());
        }
        self.dry_run_count += 1;
        CheckStep::Run(invocation.into())
    }
}
