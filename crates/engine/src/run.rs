//! One invocation bound to its code, and the budgets under which it is attempted.
//!
//! A run has no side effects, so an attempt that exhausts a small budget is discarded, and the run
//! starts again under a larger one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cellswarm_handler_api::Transaction;
use cellswarm_handler_api::limits::{DEFAULT_MAX_STATE_BYTES, MAX_MEMORY_BYTES};
use cellswarm_types::{CellError, DeploymentNumber, ErrorCode, Invocation, RunOutcome};

use crate::registry::{CompiledCode, Deployment, TypeRegistry};
use crate::script::protocol::RunLimits;
use crate::script::{ScriptProcess, StartedRun};

/// Converts a fuel budget to the CPU time limit of a script.
const FUEL_PER_NANOSECOND: u64 = 2;

pub(crate) fn convert_to_fuel(cpu_time: Duration) -> u64 {
    cpu_time.as_nanos() as u64 * FUEL_PER_NANOSECOND
}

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

impl Limits {
    pub(crate) fn get_script_limits(self, budget: Budget) -> RunLimits {
        RunLimits {
            cpu_time: self.limit_fuel(budget).to_duration(),
            memory_bytes: budget.memory_bytes,
            cache_bytes: budget.script_cache_bytes,
        }
    }

    fn limit_fuel(self, budget: Budget) -> Budget {
        Budget { fuel: budget.fuel.min(self.max_fuel), ..budget }
    }
}

/// The resources of one attempt. [`Limits::max_fuel`] caps `fuel`.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    pub fuel: u64,
    pub memory_bytes: usize,
    /// The limit on the scripts that the process of such attempts keeps loaded.
    pub script_cache_bytes: usize,
}

impl Budget {
    /// For the event-loop thread: about 1 ms.
    pub const INLINE: Self = Self { fuel: 2_000_000, memory_bytes: 2 << 20, script_cache_bytes: 0 };
    pub const SHORT: Self =
        Self { fuel: 50_000_000, memory_bytes: 4 << 20, script_cache_bytes: 14 << 20 };
    pub const FULL: Self =
        Self { fuel: u64::MAX, memory_bytes: MAX_MEMORY_BYTES, script_cache_bytes: 0 };

    pub fn to_duration(self) -> Duration {
        Duration::from_nanos(self.fuel / FUEL_PER_NANOSECOND)
    }
}

pub(crate) struct Attempt {
    pub outcome: RunOutcome,
    /// True if the attempt ran out of fuel or memory, so a larger budget may change the outcome.
    pub is_exhausted: bool,
    pub consumed_fuel: u64,
}

pub(crate) struct Run {
    pub deployment: Arc<Deployment>,
    pub invocation: Invocation,
    pub limits: Limits,
    /// Present if a script outlasted the event loop's wait. The short worker continues it.
    pub started_run: Option<Box<StartedRun>>,
    /// When the run was queued for the short worker.
    pub queue_time: Option<Instant>,
    /// True if this method of this cell keeps needing the long worker. The run is then charged to that
    /// worker from the start, and queued apart from the runs of quiet cells.
    pub is_expected_slow: bool,
}

impl Run {
    /// Blocks while it compiles. The error is the outcome of the run.
    pub fn compile_module(&self, registry: &TypeRegistry) -> Result<(), Box<RunOutcome>> {
        let result = registry.compile_deployment(&self.deployment);
        result.map(drop).map_err(|error| self.create_failed_attempt(error).outcome.into())
    }

    /// Executes the run, whose module must be compiled. Only a script uses `process`.
    pub fn execute_attempt(&mut self, process: &mut ScriptProcess, budget: Budget) -> Attempt {
        match self.deployment.clone().compiled.get().expect("the module is compiled") {
            CompiledCode::Wasm(module) => {
                let transaction = Transaction::new(
                    self.invocation.clone(),
                    self.deployment.number,
                    module.method_names.clone(),
                    self.limits.max_state_bytes,
                );
                let result = module.run_method(
                    &self.invocation.method,
                    transaction,
                    self.limits.limit_fuel(budget),
                );
                result.unwrap_or_else(|error| self.create_failed_attempt(error))
            }
            CompiledCode::Script(_) => {
                process.execute_run(self, self.limits.get_script_limits(budget))
            }
        }
    }

    pub fn is_script(&self) -> bool {
        crate::Language::from_module(&self.deployment.module) == crate::Language::JavaScript
    }

    /// The outcome of a run for which the workers have no capacity. It has no effect.
    pub fn create_refusal(&self) -> RunOutcome {
        let error = ErrorCode::Overloaded.with_message(
            "the node has more slow runs than it can serve; this attempt had no effect, retry after a delay",
        );
        create_failed_outcome(self.deployment.number, error)
    }

    pub fn create_failed_attempt(&self, mut error: CellError) -> Attempt {
        if error.code != ErrorCode::Unavailable {
            error.code = ErrorCode::HandlerTrapped;
        }
        let outcome = create_failed_outcome(self.deployment.number, error);
        Attempt { outcome, is_exhausted: false, consumed_fuel: 0 }
    }
}

pub(crate) fn create_failed_outcome(deployment: DeploymentNumber, error: CellError) -> RunOutcome {
    RunOutcome::new(deployment, Err(error))
}
