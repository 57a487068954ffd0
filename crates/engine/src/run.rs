//! One invocation bound to its code, and the budgets under which it is attempted.
//!
//! A run has no side effects, so an attempt that exhausts a small budget is discarded, and the run
//! starts again under a larger one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_host::Transaction;
use cellswarm_host::limits::{DEFAULT_MAX_STATE_BYTES, MAX_MEMORY_BYTES};
use cellswarm_types::{CellError, DeploymentNumber, ErrorCode, Invocation, RunOutcome};
use serde::{Deserialize, Serialize};

use crate::registry::{CompiledCode, Deployment, TypeRegistry};
use crate::script::ScriptProcess;
use crate::script::protocol::{RunTask, Task};

/// Converts a fuel budget to the CPU time limit of a script.
const FUEL_PER_NANOSECOND: u64 = 2;

/// The limits that an operator can configure. All nodes of a swarm should use the same values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The limit on the total length of one cell's keys and values.
    pub max_state_bytes: usize,
    /// The fuel of one run. Wasm uses one unit per instruction of each block that it enters.
    /// A script gets one nanosecond of CPU time for two units.
    pub max_fuel: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self { max_state_bytes: DEFAULT_MAX_STATE_BYTES, max_fuel: 2_000_000_000 }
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

#[derive(Serialize, Deserialize)]
pub struct Attempt {
    pub outcome: RunOutcome,
    /// True if the attempt ran out of fuel or memory, so a larger budget may change the outcome.
    pub is_exhausted: bool,
    /// Zero for a script.
    pub consumed_fuel: u64,
}

pub(crate) struct Run {
    pub deployment: Arc<Deployment>,
    pub invocation: Invocation,
    pub limits: Limits,
}

impl Run {
    /// Blocks while it compiles. The error is the outcome of the run.
    pub fn compile_module(&self, registry: &TypeRegistry) -> Result<(), Box<RunOutcome>> {
        let result = registry.compile_deployment(&self.deployment);
        result.map(drop).map_err(|error| self.create_failed_attempt(error).outcome.into())
    }

    /// Executes the run, whose module must be compiled. Only a script uses `process`.
    pub fn execute_attempt(&self, process: &mut ScriptProcess, budget: Budget) -> Attempt {
        let budget = Budget { fuel: budget.fuel.min(self.limits.max_fuel), ..budget };
        let result = match self.deployment.compiled.get().expect("the module is compiled") {
            CompiledCode::Wasm(module) => {
                let transaction = Transaction::new(
                    self.invocation.clone(),
                    self.deployment.number,
                    module.method_names.clone(),
                    self.limits.max_state_bytes,
                );
                module.run_method(&self.invocation.method, transaction, budget)
            }
            CompiledCode::Script(code) => return self.execute_script(code, process, budget),
        };
        result.unwrap_or_else(|error| self.create_failed_attempt(error))
    }

    fn execute_script(&self, code: &Bytes, process: &mut ScriptProcess, budget: Budget) -> Attempt {
        let task = Task::Run(RunTask {
            code: code.clone(),
            invocation: self.invocation.clone(),
            deployment: self.deployment.number,
            max_state_bytes: self.limits.max_state_bytes,
            max_memory_bytes: budget.memory_bytes,
        });
        let cpu_time_limit = Duration::from_nanos(budget.fuel / FUEL_PER_NANOSECOND);
        process.execute_task(task, cpu_time_limit).unwrap_or_else(|failure| {
            let create_trap =
                |cause| ErrorCode::HandlerTrapped.with_message(format!("the handler {cause}"));
            Attempt {
                is_exhausted: true,
                ..self.create_failed_attempt(failure.into_error(create_trap))
            }
        })
    }

    fn create_failed_attempt(&self, mut error: CellError) -> Attempt {
        if error.code != ErrorCode::Unavailable {
            error.code = ErrorCode::HandlerTrapped;
        }
        let outcome = create_failed_outcome(self.deployment.number, error);
        Attempt { outcome, is_exhausted: false, consumed_fuel: 0 }
    }
}

pub(crate) fn create_failed_outcome(deployment: DeploymentNumber, error: CellError) -> RunOutcome {
    RunOutcome { deployment, result: Err(error), log_lines: Vec::new() }
}
