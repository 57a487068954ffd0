//! The threads that execute deferred runs.
//!
//! A Wasm run goes to the short worker, and from there to the long worker if it exhausts
//! [`Budget::SHORT`]. A compilation or a moderately large run therefore never waits for an
//! infinite loop to reach the fuel limit.
//!
//! # Invariant
//!
//! At most [`MAX_PENDING_RUNS`] runs are queued or executing, which bounds every channel, and one
//! type holds at most [`MAX_PENDING_RUNS_PER_TYPE`] of them.

use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};

use cellswarm_types::{CellName, RunOutcome};

use crate::lock_mutex;
use crate::registry::TypeRegistry;
use crate::run::{Budget, Run};

const MAX_PENDING_RUNS: usize = 32;
const MAX_PENDING_RUNS_PER_TYPE: usize = 4;

type OutcomeHandler = Box<dyn Fn(u64, RunOutcome) + Send + Sync>;

struct Shared {
    registry: TypeRegistry,
    /// The cell of each run that is queued or executing.
    pending_cells: Mutex<Vec<CellName>>,
    handle_outcome: OutcomeHandler,
}

impl Shared {
    fn complete_run(&self, run: Run, outcome: RunOutcome) {
        let mut pending_cells = lock_mutex(&self.pending_cells);
        if let Some(index) = pending_cells.iter().position(|cell| *cell == run.invocation.cell) {
            pending_cells.swap_remove(index);
        }
        drop(pending_cells);
        let run_id = run.invocation.run_id;
        // While the run shares the state table, the protocol would have to copy it to write.
        drop(run);
        (self.handle_outcome)(run_id, outcome);
    }
}

pub(crate) struct Workers {
    shared: Arc<Shared>,
    short_queue: Sender<Run>,
}

impl Workers {
    pub fn start(registry: TypeRegistry, handle_outcome: OutcomeHandler) -> Self {
        let shared = Arc::new(Shared { registry, pending_cells: Mutex::default(), handle_outcome });
        let long_queue = spawn_wasm_worker("engine-long", shared.clone(), Budget::FULL, None);
        let short_queue =
            spawn_wasm_worker("engine-short", shared.clone(), Budget::SHORT, Some(long_queue));
        Self { shared, short_queue }
    }

    /// Queues `run`, or returns false if the workers are at capacity.
    pub fn try_submit_run(&self, run: Run) -> bool {
        let mut pending_cells = lock_mutex(&self.shared.pending_cells);
        let type_name = run.invocation.cell.type_name();
        let type_count = pending_cells.iter().filter(|cell| cell.type_name() == type_name).count();
        if pending_cells.len() >= MAX_PENDING_RUNS || type_count >= MAX_PENDING_RUNS_PER_TYPE {
            return false;
        }
        pending_cells.push(run.invocation.cell.clone());
        drop(pending_cells);
        self.short_queue.send(run).expect("a worker outlives its queue's sender");
        true
    }
}

/// Starts a thread that attempts runs under `budget`, and passes exhausted ones to `next_queue`.
fn spawn_wasm_worker(
    name: &str,
    shared: Arc<Shared>,
    budget: Budget,
    next_queue: Option<Sender<Run>>,
) -> Sender<Run> {
    let (sender, receiver) = channel::<Run>();
    let execute_runs = move || {
        for run in receiver {
            let attempt = run.execute_wasm(&shared.registry, budget);
            match next_queue.as_ref().filter(|_| attempt.is_exhausted) {
                Some(queue) => queue.send(run).expect("a worker outlives its queue's sender"),
                None => shared.complete_run(run, attempt.outcome),
            }
        }
    };
    std::thread::Builder::new()
        .name(name.to_owned())
        .spawn(execute_runs)
        .expect("cannot start an engine thread");
    sender
}
