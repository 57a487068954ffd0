//! The threads that execute deferred runs.
//!
//! A run goes to the short worker, and from there to the long worker if it exhausts
//! [`Budget::SHORT`], so an ordinary run never waits for an infinite loop to reach the fuel limit.
//!
//! # Invariant
//!
//! The runs that are queued or executing exceed [`MAX_PENDING_BYTES`] by at most one run, which bounds
//! every channel. Neither calls nor one type can use the whole capacity.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use cellswarm_types::RunOutcome;

use crate::read_log::divert_read_only_lines;
use crate::registry::TypeRegistry;
use crate::run::{Budget, Run};
use crate::run_queue::RunQueue;
use crate::script::ScriptProcess;

/// Limits the memory of pending runs. Their states are shared with the protocol's value cache.
pub(crate) const MAX_PENDING_BYTES: usize = 2 << 20;
/// The memory of a pending run besides its payload.
const RUN_OVERHEAD_BYTES: usize = 512;
/// A worker stops its script process after this time without a run.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

type OutcomeHandler = Box<dyn Fn(u64, RunOutcome) + Send + Sync>;

struct Shared {
    registry: TypeRegistry,
    pending_bytes: AtomicUsize,
    handle_outcome: OutcomeHandler,
}

impl Shared {
    fn complete_run(&self, run: Run, mut outcome: RunOutcome) {
        divert_read_only_lines(&run.invocation, &mut outcome);
        let byte_count = count_pending_bytes(&run);
        self.pending_bytes.fetch_sub(byte_count, Relaxed);
        run.deployment.pending_bytes.fetch_sub(byte_count, Relaxed);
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
        let shared = Arc::new(Shared { registry, pending_bytes: 0.into(), handle_outcome });
        let long_queue = spawn_worker("engine-long", shared.clone(), Budget::FULL, None);
        let short_queue =
            spawn_worker("engine-short", shared.clone(), Budget::SHORT, Some(long_queue));
        Self { shared, short_queue }
    }

    /// Queues `run`, or returns false if the workers are at capacity.
    pub fn try_submit_run(&self, run: Run) -> bool {
        let limit = MAX_PENDING_BYTES / 4 * if run.invocation.is_committed_work { 4 } else { 3 };
        let (total_bytes, type_bytes) = (&self.shared.pending_bytes, &run.deployment.pending_bytes);
        if total_bytes.load(Relaxed) >= limit || type_bytes.load(Relaxed) >= limit / 2 {
            return false;
        }
        total_bytes.fetch_add(count_pending_bytes(&run), Relaxed);
        type_bytes.fetch_add(count_pending_bytes(&run), Relaxed);
        self.short_queue.send(run).expect("a worker outlives its queue's sender");
        true
    }
}

fn count_pending_bytes(run: &Run) -> usize {
    run.invocation.payload.len() + RUN_OVERHEAD_BYTES
}

/// Starts a thread that attempts runs under `budget`, and passes exhausted ones to `next_queue`.
fn spawn_worker(
    name: &str,
    shared: Arc<Shared>,
    budget: Budget,
    next_queue: Option<Sender<Run>>,
) -> Sender<Run> {
    let (sender, receiver) = channel();
    let (mut queue, mut process) = (RunQueue::default(), ScriptProcess::default());
    let execute_runs = move || loop {
        receiver.try_iter().for_each(|run| queue.push_run(run));
        let Some(run) = queue.pop_run() else {
            match receiver.recv_timeout(IDLE_TIMEOUT) {
                Ok(run) => queue.push_run(run),
                Err(RecvTimeoutError::Timeout) => process = ScriptProcess::default(),
                Err(RecvTimeoutError::Disconnected) => return,
            }
            continue;
        };
        let start_time = Instant::now();
        let attempt = run.execute_attempt(&shared.registry, &mut process, budget);
        receiver.try_iter().for_each(|run| queue.push_run(run));
        queue.finish_run(run.invocation.cell.id(), start_time.elapsed());
        match next_queue.as_ref().filter(|_| attempt.is_exhausted) {
            Some(queue) => queue.send(run).expect("a worker outlives its queue's sender"),
            None => shared.complete_run(run, attempt.outcome),
        }
    };
    let builder = std::thread::Builder::new().name(name.to_owned());
    builder.spawn(execute_runs).expect("cannot start an engine thread");
    sender
}
