//! One invocation bound to its code, and the budgets under which it is attempted.
//!
//! A run has no side effects, so an attempt that exhausts a small budget is discarded, and the run
//! starts again under a larger one.

use std::sync::Arc;

use cellswarm_host::Transaction;
use cellswarm_host::limits::{DEFAULT_MAX_STATE_BYTES, MAX_MEMORY_BYTES};
use cellswarm_types::{CellError, DeploymentNumber, ErrorCode, Invocation, RunOutcome};

use crate::registry::{Deployment, TypeRegistry};
use crate::wasm::WasmModule;

/// The limits that an operator can configure. All nodes of a swarm should use the same values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The limit on the total length of one cell's keys and values.
    pub max_state_bytes: usize,
    /// The fuel of one run. The interpreter charges one unit per instruction of each block that it enters.
    pub max_fuel: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self { max_state_bytes: DEFAULT_MAX_STATE_BYTES, max_fuel: 1_000_000_000 }
    }
}

/// The resources of one attempt. [`Limits::max_fuel`] caps `fuel`.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    pub fuel: u64,
    pub memory_bytes: usize,
}

impl Budget {
    /// For the event-loop thread: about 1 ms.
    pub const INLINE: Self = Self { fuel: 2_000_000, memory_bytes: 2 << 20 };
    pub const SHORT: Self = Self { fuel: 50_000_000, memory_bytes: 4 << 20 };
    pub const FULL: Self = Self { fuel: u64::MAX, memory_bytes: MAX_MEMORY_BYTES };
}

pub(crate) struct Attempt {
    pub outcome: RunOutcome,
    /// True if the attempt ran out of fuel or memory, so a larger budget may change the outcome.
    pub is_exhausted: bool,
}

pub(crate) struct Run {
    pub deployment: Arc<Deployment>,
    pub invocation: Invocation,
    pub limits: Limits,
}

impl Run {
    /// Runs a Wasm handler on the calling thread, after compiling its module if necessary.
    pub fn execute_wasm(&self, registry: &TypeRegistry, budget: Budget) -> Attempt {
        let Deployment { number, module, compiled } = &*self.deployment;
        let was_compiled = compiled.get().is_some();
        let module = match compiled.get_or_init(|| WasmModule::compile(module)) {
            Ok(module) => module,
            Err(error) => return Attempt { outcome: self.create_trap(error), is_exhausted: false },
        };
        if !was_compiled {
            registry.evict_excess();
        }
        let transaction =
            Transaction::new(self.invocation.clone(), *number, self.limits.max_state_bytes);
        let budget = Budget { fuel: budget.fuel.min(self.limits.max_fuel), ..budget };
        module.run_method(&self.invocation.method, transaction, budget)
    }

    /// Returns the outcome of a run that failed outside its handler.
    pub fn create_trap(&self, cause: &CellError) -> RunOutcome {
        let error = ErrorCode::HandlerTrapped.with_message(&cause.message);
        create_failed_outcome(self.deployment.number, error)
    }
}

pub(crate) fn create_failed_outcome(deployment: DeploymentNumber, error: CellError) -> RunOutcome {
    RunOutcome { deployment, result: Err(error), log_lines: Vec::new() }
}
