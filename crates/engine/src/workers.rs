//! The threads that execute deferred runs.
//!
//! A run goes to the short worker, and from there to the long worker if it exhausts
//! [`Budget::SHORT`], so an ordinary run never waits for an infinite loop to reach the fuel limit.
//! Each worker serves the cell types in its queue round-robin.
//!
//! # Invariant
//!
//! At most [`MAX_PENDING_RUNS`] runs are queued or executing, which bounds every channel, and one
//! type cannot use the whole capacity.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;

use cellswarm_types::{CellName, Invocation, RunOutcome};
use parking_lot::Mutex;

use crate::Language;
use crate::registry::TypeRegistry;
use crate::run::{Budget, Run};
use crate::script::ScriptProcess;

const MAX_PENDING_RUNS: usize = 256;
/// Limits the payloads and states that pending runs keep in memory. One type may use half of it.
const MAX_PENDING_INPUT_BYTES: usize = 4 << 20;
const MAX_PENDING_RUNS_PER_WASM_TYPE: usize = 8;
/// Higher than for Wasm, because even the shortest script run is deferred.
const MAX_PENDING_RUNS_PER_SCRIPT_TYPE: usize = 64;
/// A worker stops its script process after this time without a run.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

type OutcomeHandler = Box<dyn Fn(u64, RunOutcome) + Send + Sync>;

struct Shared {
    registry: TypeRegistry,
    /// The cell and input size of each run that is queued or executing.
    pending_runs: Mutex<Vec<(CellName, usize)>>,
    handle_outcome: OutcomeHandler,
}

impl Shared {
    fn complete_run(&self, run: Run, outcome: RunOutcome) {
        let entry = create_pending_entry(&run);
        let mut pending_runs = self.pending_runs.lock();
        if let Some(index) = pending_runs.iter().position(|candidate| *candidate == entry) {
            pending_runs.swap_remove(index);
        }
        drop(pending_runs);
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
        let shared = Arc::new(Shared { registry, pending_runs: Mutex::default(), handle_outcome });
        let long_queue = spawn_worker("engine-long", shared.clone(), Budget::FULL, None);
        let short_queue =
            spawn_worker("engine-short", shared.clone(), Budget::SHORT, Some(long_queue));
        Self { shared, short_queue }
    }

    /// Queues `run`, or returns false if the workers are at capacity.
    pub fn try_submit_run(&self, run: Run) -> bool {
        let mut pending_runs = self.shared.pending_runs.lock();
        let type_name = run.invocation.cell.type_name();
        let type_runs = pending_runs.iter().filter(|(cell, _)| cell.type_name() == type_name);
        let max_type_runs = match Language::from_module(&run.deployment.module) {
            Language::Wasm => MAX_PENDING_RUNS_PER_WASM_TYPE,
            Language::JavaScript => MAX_PENDING_RUNS_PER_SCRIPT_TYPE,
        };
        if is_at_capacity(pending_runs.iter(), MAX_PENDING_RUNS, MAX_PENDING_INPUT_BYTES)
            || is_at_capacity(type_runs, max_type_runs, MAX_PENDING_INPUT_BYTES / 2)
        {
            return false;
        }
        pending_runs.push(create_pending_entry(&run));
        drop(pending_runs);
        self.short_queue.send(run).expect("a worker outlives its queue's sender");
        true
    }
}

fn create_pending_entry(run: &Run) -> (CellName, usize) {
    let Invocation { cell, payload, state, .. } = &run.invocation;
    (cell.clone(), payload.len() + state.estimate_memory_bytes())
}

fn is_at_capacity<'a>(
    runs: impl Iterator<Item = &'a (CellName, usize)>,
    max_runs: usize,
    max_bytes: usize,
) -> bool {
    let (run_count, byte_count) =
        runs.fold((0, 0), |(runs, bytes), (_, length)| (runs + 1, bytes + length));
    run_count >= max_runs || byte_count >= max_bytes
}

/// Starts a thread that attempts runs under `budget`, and passes exhausted ones to `next_queue`.
fn spawn_worker(
    name: &str,
    shared: Arc<Shared>,
    budget: Budget,
    next_queue: Option<Sender<Run>>,
) -> Sender<Run> {
    let (sender, receiver) = channel();
    let mut queue = RoundRobinQueue { receiver, type_queues: VecDeque::new() };
    let mut process = ScriptProcess::default();
    let execute_runs = move || loop {
        match queue.receive_run() {
            Ok(run) => {
                let attempt = run.execute_attempt(&shared.registry, &mut process, budget);
                match next_queue.as_ref().filter(|_| attempt.is_exhausted) {
                    Some(queue) => queue.send(run).expect("a worker outlives its queue's sender"),
                    None => shared.complete_run(run, attempt.outcome),
                }
            }
            Err(RecvTimeoutError::Timeout) => process = ScriptProcess::default(),
            Err(RecvTimeoutError::Disconnected) => return,
        }
    };
    let builder = std::thread::Builder::new().name(name.to_owned());
    builder.spawn(execute_runs).expect("cannot start an engine thread");
    sender
}

struct RoundRobinQueue {
    receiver: Receiver<Run>,
    /// One non-empty queue for each type with waiting runs.
    type_queues: VecDeque<VecDeque<Run>>,
}

impl RoundRobinQueue {
    fn receive_run(&mut self) -> Result<Run, RecvTimeoutError> {
        for run in self.receiver.try_iter() {
            let type_name = run.invocation.cell.type_name();
            let mut queues = self.type_queues.iter_mut();
            match queues.find(|queue| queue[0].invocation.cell.type_name() == type_name) {
                Some(queue) => queue.push_back(run),
                None => self.type_queues.push_back([run].into()),
            }
        }
        let Some(mut queue) = self.type_queues.pop_front() else {
            return self.receiver.recv_timeout(IDLE_TIMEOUT);
        };
        let run = queue.pop_front().expect("type queues are not empty");
        if !queue.is_empty() {
            self.type_queues.push_back(queue);
        }
        Ok(run)
    }
}
