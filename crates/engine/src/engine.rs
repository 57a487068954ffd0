//! Decides whether a run executes on the caller's thread or on a worker.
//!
//! # Invariant
//!
//! One call of `run_handler` or `prepare_runs` spends at most `Budget::INLINE` on the caller's thread, or waits a few
//! milliseconds for a script, or 2 to 4 times `BATCH_TIMEOUT` for a batch. It never compiles a module or starts a process, so
//! no handler can stall the node's event loop.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cellswarm_types::{
    CellId, CellName, DeploymentNumber, Engine, Invocation, RunCost, RunOutcome, RunStatus,
};
use rustc_hash::FxHashSet;

use crate::inline_quota::InlineQuota;
use crate::prepared_runs::PreparedRuns;
use crate::read_log::divert_read_only_lines;
use crate::registry::{CompiledCode, TypeRegistry};
use crate::run::{Budget, Limits, Run, create_failed_outcome};
use crate::script::{ScriptProcess, release_pin};
use crate::workers::Workers;

const MAX_REFUSED_CELLS: usize = 4096;
/// Longer than the CPU time after which the script process ends a batch, plus a pause by a CPU quota.
const BATCH_TIMEOUT: Duration = Duration::from_millis(15);
/// About 250 µs.
const MAX_FAST_RUN_FUEL: u64 = Budget::INLINE.fuel / 4;

pub struct CellEngine {
    registry: TypeRegistry,
    limits: Limits,
    workers: Workers,
    inline_quota: InlineQuota,
    prepared_runs: PreparedRuns,
    /// Cells whose last run exhausted the inline budget while the workers were at capacity. Their
    /// retries skip the inline attempt, which would otherwise be repeated until a worker is free.
    refused_cells: FxHashSet<CellId>,
}

impl CellEngine {
    /// Starts the worker threads, which exit after the engine is dropped. They call
    /// `handle_outcome` with the run ID and outcome of each deferred run.
    pub fn new(
        registry: TypeRegistry,
        limits: Limits,
        handle_outcome: impl Fn(u64, RunOutcome) + Send + Sync + 'static,
    ) -> Self {
        let workers = Workers::start(registry.clone(), Box::new(handle_outcome));
        let (inline_quota, prepared_runs, refused_cells) = Default::default();
        Self { registry, limits, workers, inline_quota, prepared_runs, refused_cells }
    }

    /// Returns `None` if the run needs a worker.
    fn try_run_inline(&mut self, run: &mut Run) -> Option<RunOutcome> {
        if !self.refused_cells.is_empty() && self.refused_cells.remove(&run.invocation.cell.id()) {
            return None;
        }
        let budget = self.inline_quota.grant_budget(run.invocation.time);
        let attempt = if let CompiledCode::Script(_) = run.deployment.compiled.get()? {
            let limits = self.limits.get_script_limits(Budget::SHORT);
            let mut process = self.workers.try_lock_script_process()?;
            process.try_run_inline(run, limits, budget.to_duration())
        } else {
            Some(run.execute_attempt(&mut ScriptProcess::default(), budget))
        };
        let consumed_fuel =
            attempt.as_ref().map_or(2 * budget.fuel, |attempt| attempt.consumed_fuel);
        self.inline_quota.charge_fuel(consumed_fuel, 1);
        let outcome =
            attempt.filter(|attempt| !attempt.is_exhausted).map(|attempt| attempt.outcome);
        run.deployment
            .is_fast
            .store(outcome.is_some() && consumed_fuel <= MAX_FAST_RUN_FUEL, Relaxed);
        outcome
    }

    fn defer_run(&mut self, run: Run) -> RunStatus {
        if self.workers.is_draining_for(&run) {
            return RunStatus::NotReady;
        }
        let (cell, is_compiled) =
            (run.invocation.cell.id(), run.deployment.compiled.get().is_some());
        if self.workers.try_submit_run(run) {
            return RunStatus::Deferred;
        }
        if self.refused_cells.len() == MAX_REFUSED_CELLS {
            self.refused_cells.clear();
        }
        self.refused_cells.extend(is_compiled.then_some(cell));
        RunStatus::NotReady
    }
}

impl Engine for CellEngine {
    fn get_deployment(&self, cell: &CellName) -> DeploymentNumber {
        self.registry.select_number(cell)
    }

    fn get_catalog_revision(&self) -> u64 {
        self.registry.get_deployment_revision()
    }

    fn get_run_cost(&self, cell: &CellName) -> RunCost {
        match self.registry.find_fast_deployment(cell) {
            Some((deployment, _)) if deployment.get_script().is_some() => RunCost::Batchable,
            Some(_) => RunCost::Low,
            None => RunCost::High,
        }
    }

    fn prepare_runs(&mut self, invocations: Vec<Invocation>) {
        let prepared = &mut self.prepared_runs;
        prepared.select_runs(invocations, &self.registry);
        let mut consumed_fuel = 0;
        if let [first, _, ..] = &prepared.invocations[..]
            && let Some(mut process) = self.workers.try_lock_script_process()
            && self.inline_quota.grant_budget(first.time).fuel == Budget::INLINE.fuel
        {
            consumed_fuel = process.run_batch(prepared, self.limits, BATCH_TIMEOUT);
        }
        prepared.retain_outcomes();
        self.inline_quota.charge_fuel(consumed_fuel, prepared.runs.len());
    }

    fn count_prepared_runs(&self) -> usize {
        self.prepared_runs.outcome_count
    }

    fn run_handler(&mut self, mut invocation: Invocation) -> RunStatus {
        let deployment = match self.registry.request_deployment(&invocation) {
            Ok(Some(deployment)) => deployment,
            Ok(None) => return RunStatus::NotReady,
            Err(error) => return RunStatus::Finished(create_failed_outcome(0, error)),
        };
        deployment.adopt_state(&mut invocation);
        if let Some(mut outcome) = self.prepared_runs.take_outcome(&invocation, &deployment) {
            deployment.counters.count_outcome(&outcome);
            divert_read_only_lines(&invocation, &mut outcome);
            return RunStatus::Finished(outcome);
        }
        let mut run = Run {
            deployment,
            invocation,
            limits: self.limits,
            started_run: None,
            queue_time: None,
            is_expected_slow: false,
        };
        run.is_expected_slow = self.workers.renew_slow_method(&run);
        if run.is_expected_slow {
            return match self.workers.is_long_worker_full_for(&run) {
                false => self.defer_run(run),
                true if run.invocation.max_queue_delay.is_none() => RunStatus::NotReady,
                true => RunStatus::Finished(run.create_refusal()),
            };
        }
        match self.try_run_inline(&mut run) {
            Some(mut outcome) => {
                run.deployment.counters.count_outcome(&outcome);
                divert_read_only_lines(&run.invocation, &mut outcome);
                RunStatus::Finished(outcome)
            }
            None => self.defer_run(run),
        }
    }
}

impl Drop for CellEngine {
    fn drop(&mut self) {
        // A node that restarts within its process starts threads, which would inherit the pin.
        release_pin();
    }
}
