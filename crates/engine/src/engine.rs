//! Decides whether a run executes on the caller's thread or on a worker.
//!
//! # Invariant
//!
//! With workers, one call of `run_handler` spends at most [`Budget::INLINE`] on the caller's
//! thread and never compiles a module, so no handler can stall the node's event loop.

use cellswarm_types::{CellId, Engine, Invocation, RunOutcome, RunStatus};
use rustc_hash::FxHashSet;

use crate::registry::TypeRegistry;
use crate::run::{Budget, Limits, Run, create_failed_outcome};
use crate::workers::Workers;

const MAX_REFUSED_CELLS: usize = 4096;

pub struct CellEngine {
    registry: TypeRegistry,
    limits: Limits,
    /// `None` in deterministic mode.
    workers: Option<Workers>,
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
        Self { workers: Some(workers), ..Self::new_deterministic(registry, limits) }
    }

    /// Returns an engine for the simulator. It starts no thread or process and never defers a
    /// run, so it supports only Wasm modules.
    pub fn new_deterministic(registry: TypeRegistry, limits: Limits) -> Self {
        Self { registry, limits, workers: None, refused_cells: FxHashSet::default() }
    }
}

impl Engine for CellEngine {
    fn run_handler(&mut self, invocation: Invocation) -> RunStatus {
        let type_name = invocation.cell.type_name();
        let deployment =
            match self.registry.request_deployment(type_name, invocation.min_deployment) {
                Ok(Some(deployment)) => deployment,
                Ok(None) => return RunStatus::NotReady,
                Err(error) => return RunStatus::Finished(create_failed_outcome(0, error)),
            };
        let cell = invocation.cell.id();
        let run = Run { deployment, invocation, limits: self.limits };
        let Some(workers) = &self.workers else {
            return RunStatus::Finished(run.execute_wasm(&self.registry, Budget::FULL).outcome);
        };
        let is_compiled = run.deployment.compiled.get().is_some();
        if is_compiled && !self.refused_cells.remove(&cell) {
            let attempt = run.execute_wasm(&self.registry, Budget::INLINE);
            if !attempt.is_exhausted {
                return RunStatus::Finished(attempt.outcome);
            }
        }
        if workers.try_submit_run(run) {
            return RunStatus::Deferred;
        }
        if self.refused_cells.len() == MAX_REFUSED_CELLS {
            self.refused_cells.clear();
        }
        self.refused_cells.extend(is_compiled.then_some(cell));
        RunStatus::NotReady
    }
}
