//! The threads that execute deferred runs.
//!
//! A run moves through the workers of [`Stage`], so an ordinary run never waits for a compiler, or
//! for an infinite loop to reach the fuel limit.
//!
//! # Invariant
//!
//! The runs that are queued or executing exceed [`MAX_PENDING_BYTES`] by at most one run, which bounds
//! every channel. A type may use only a share of the free capacity, so busy types leave some to a
//! further one, calls to timers, and slow runs to fast ones. A call that has waited for too long is
//! refused, so a worker spends no time on callers that have gone.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use cellswarm_types::memory::VALUE_CACHE_BYTES;
use cellswarm_types::{CellId, RunOutcome};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::read_log::divert_read_only_lines;
use crate::registry::TypeRegistry;
use crate::run::{Budget, Run};
use crate::run_queue::RunQueue;
use crate::script::{LONG_RUN_PROCESS, ScriptProcess};

/// Limits the memory of pending runs.
pub(crate) const MAX_PENDING_BYTES: usize = 2 << 20;
/// The memory of a pending run besides its payload.
const RUN_OVERHEAD_BYTES: usize = 512;
/// The value cache cannot evict the state of a pending run. States count at this fraction of their
/// size, so that together they fit into that cache.
const STATE_DIVISOR: usize = VALUE_CACHE_BYTES / MAX_PENDING_BYTES;
/// After this many fast scripts in a row, the worker takes no more until it is idle. Otherwise one late
/// run would keep a busy node from ever running scripts inline or in batches again.
const MAX_FAST_RUN_STREAK: usize = 16;
/// The limits on the pending runs of a type, as percentages of the free capacity.
const COMMITTED_WORK_PERCENTAGE: usize = 100;
const CALL_PERCENTAGE: usize = 60;
/// The limits on those that need the long worker. A cell that keeps making slow calls gets less.
const LONG_COMMITTED_WORK_PERCENTAGE: usize = 50;
const LONG_CALL_PERCENTAGE: usize = 35;
const REPEATED_LONG_CALL_PERCENTAGE: usize = 25;
/// A method is no longer expected to be slow after this time without an attempt.
const SLOW_METHOD_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_SLOW_METHODS: usize = 4096;
const EXPIRY_SCAN_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Compiles the module, for the first runs of a deployment.
    Compile,
    Short,
    /// Repeats the runs that have exhausted [`Budget::SHORT`].
    Long,
}

impl Stage {
    /// The worker stops its script process after this time without a run.
    fn get_idle_timeout(self) -> Duration {
        Duration::from_secs(if self == Self::Long { 2 } else { 300 })
    }

    /// True if `run` has waited for too long. The short worker leaves half of the time to the long one.
    fn has_expired(self, run: &Run, now: Instant) -> bool {
        let divisor = if self == Self::Short { 2 } else { 1 };
        let limit = run.queue_time.zip(run.invocation.max_queue_delay);
        // A started script occupies the process until the worker has continued it.
        run.started_run.is_none() && limit.is_some_and(|(time, delay)| now > time + delay / divisor)
    }
}

type OutcomeHandler = Box<dyn Fn(u64, RunOutcome) + Send + Sync>;

struct Shared {
    registry: TypeRegistry,
    pending_bytes: AtomicUsize,
    /// The event loop uses this process too, while `short_script_count` is zero.
    short_run_process: Mutex<ScriptProcess>,
    /// The runs of scripts that are queued or executing in [`Stage::Short`].
    short_script_count: AtomicUsize,
    /// Consecutive runs within the inline budget, since `short_script_count` was last zero.
    fast_run_streak: AtomicUsize,
    /// The methods that have needed the long worker since it was last idle, with their latest attempts.
    slow_methods: Mutex<FxHashMap<(CellId, u64), Instant>>,
    handle_outcome: OutcomeHandler,
}

impl Shared {
    /// Returns `None` if the run continues in the next stage.
    fn execute_stage(&self, stage: Stage, run: &mut Run) -> Option<RunOutcome> {
        let attempt = match stage {
            Stage::Compile => {
                let outcome = run.compile_module(&self.registry).err();
                self.short_script_count
                    .fetch_add((outcome.is_none() && run.is_script()).into(), Relaxed);
                run.queue_time = Some(Instant::now());
                return outcome.map(|outcome| *outcome);
            }
            Stage::Short if run.is_script() => {
                let attempt =
                    run.execute_attempt(&mut self.short_run_process.lock(), Budget::SHORT);
                let is_idle = self.short_script_count.fetch_sub(1, Relaxed) == 1;
                if is_idle || attempt.is_exhausted || attempt.consumed_fuel > Budget::INLINE.fuel {
                    self.fast_run_streak.store(0, Relaxed);
                } else {
                    self.fast_run_streak.fetch_add(1, Relaxed);
                }
                attempt
            }
            Stage::Long if run.is_script() => {
                run.execute_attempt(LONG_RUN_PROCESS.lock().get_or_insert_default(), Budget::FULL)
            }
            Stage::Short => run.execute_attempt(&mut ScriptProcess::default(), Budget::SHORT),
            Stage::Long => run.execute_attempt(&mut ScriptProcess::default(), Budget::FULL),
        };
        if run.is_expected_slow && stage == Stage::Short && !attempt.is_exhausted {
            self.slow_methods.lock().remove(&get_method_key(run));
        }
        (stage == Stage::Long || !attempt.is_exhausted).then_some(attempt.outcome)
    }

    /// Returns the refusal of `run`, which needs the long worker, or charges it to that worker.
    fn admit_long_run(&self, run: &Run) -> Option<RunOutcome> {
        let mut slow_methods = self.slow_methods.lock();
        if slow_methods.len() == MAX_SLOW_METHODS {
            slow_methods.clear();
        }
        slow_methods.insert(get_method_key(run), Instant::now());
        if run.is_expected_slow {
            return None;
        }
        if run.invocation.max_queue_delay.is_some() && self.is_long_worker_full_for(run) {
            return Some(run.create_refusal());
        }
        run.deployment.long_run_bytes.fetch_add(count_pending_bytes(run), Relaxed);
        None
    }

    fn is_long_worker_full_for(&self, run: &Run) -> bool {
        let percentage = match (run.invocation.is_committed_work, run.is_expected_slow) {
            (true, _) => LONG_COMMITTED_WORK_PERCENTAGE,
            (false, false) => LONG_CALL_PERCENTAGE,
            (false, true) => REPEATED_LONG_CALL_PERCENTAGE,
        };
        self.has_used_share(&run.deployment.long_run_bytes, percentage)
    }

    /// True if `used_bytes` is at least `percentage` of the free capacity.
    fn has_used_share(&self, used_bytes: &AtomicUsize, percentage: usize) -> bool {
        let free_bytes = MAX_PENDING_BYTES.saturating_sub(self.pending_bytes.load(Relaxed));
        used_bytes.load(Relaxed) >= free_bytes / 100 * percentage
    }

    fn refuse_expired_runs(&self, stage: Stage, queue: &mut RunQueue, now: Instant) {
        for run in queue.remove_runs(|run| stage.has_expired(run, now)) {
            self.short_script_count
                .fetch_sub((stage == Stage::Short && run.is_script()).into(), Relaxed);
            let outcome = run.create_refusal();
            self.complete_run(stage, run, outcome);
        }
    }

    fn complete_run(&self, stage: Stage, run: Run, mut outcome: RunOutcome) {
        divert_read_only_lines(&run.invocation, &mut outcome);
        let byte_count = count_pending_bytes(&run);
        self.pending_bytes.fetch_sub(byte_count, Relaxed);
        run.deployment.pending_bytes.fetch_sub(byte_count, Relaxed);
        if stage == Stage::Long || run.is_expected_slow {
            run.deployment.long_run_bytes.fetch_sub(byte_count, Relaxed);
        }
        run.deployment.counters.count_outcome(&outcome);
        let run_id = run.invocation.run_id;
        // While the run shares the state table, the protocol would have to copy it to write.
        drop(run);
        (self.handle_outcome)(run_id, outcome);
    }
}

pub(crate) struct Workers {
    shared: Arc<Shared>,
    compile_queue: Sender<Run>,
    short_queue: Sender<Run>,
}

impl Workers {
    pub fn start(registry: TypeRegistry, handle_outcome: OutcomeHandler) -> Self {
        let shared = Arc::new(Shared {
            registry,
            pending_bytes: 0.into(),
            short_run_process: Mutex::default(),
            short_script_count: 0.into(),
            fast_run_streak: 0.into(),
            slow_methods: Mutex::default(),
            handle_outcome,
        });
        let long_queue = spawn_worker("engine-long", shared.clone(), Stage::Long, None);
        let short_queue =
            spawn_worker("engine-short", shared.clone(), Stage::Short, Some(long_queue));
        let compile_queue = spawn_worker(
            "engine-compile",
            shared.clone(),
            Stage::Compile,
            Some(short_queue.clone()),
        );
        Self { shared, compile_queue, short_queue }
    }

    /// Returns `None` while runs wait for the process, so that an inline run does not overtake them.
    pub fn try_lock_script_process(&self) -> Option<MutexGuard<'_, ScriptProcess>> {
        let is_idle = self.shared.short_script_count.load(Relaxed) == 0;
        is_idle.then(|| self.shared.short_run_process.try_lock()).flatten()
    }

    /// True if `run` should wait until it can run inline again.
    pub fn is_draining_for(&self, run: &Run) -> bool {
        run.is_script()
            && run.started_run.is_none()
            && self.shared.fast_run_streak.load(Relaxed) >= MAX_FAST_RUN_STREAK
    }

    /// True if the method of `run` has recently needed the long worker. Records `run` as an attempt.
    pub fn renew_slow_method(&self, run: &Run) -> bool {
        if run.deployment.long_run_bytes.load(Relaxed) == 0 {
            return false;
        }
        let mut slow_methods = self.shared.slow_methods.lock();
        let time = slow_methods.get_mut(&get_method_key(run));
        let Some(time) = time.filter(|time| time.elapsed() < SLOW_METHOD_TIMEOUT) else {
            return false;
        };
        *time = Instant::now();
        true
    }

    pub fn is_long_worker_full_for(&self, run: &Run) -> bool {
        self.shared.is_long_worker_full_for(run)
    }

    /// Queues `run`, or returns false if the workers are at capacity.
    pub fn try_submit_run(&self, mut run: Run) -> bool {
        let percentage = if run.invocation.is_committed_work {
            COMMITTED_WORK_PERCENTAGE
        } else {
            CALL_PERCENTAGE
        };
        let (total_bytes, type_bytes) = (&self.shared.pending_bytes, &run.deployment.pending_bytes);
        if self.shared.has_used_share(type_bytes, percentage) && run.started_run.is_none() {
            return false;
        }
        total_bytes.fetch_add(count_pending_bytes(&run), Relaxed);
        type_bytes.fetch_add(count_pending_bytes(&run), Relaxed);
        if run.is_expected_slow {
            run.deployment.long_run_bytes.fetch_add(count_pending_bytes(&run), Relaxed);
        }
        let is_compiled = run.deployment.compiled.get().is_some();
        self.shared.short_script_count.fetch_add((is_compiled && run.is_script()).into(), Relaxed);
        run.queue_time = is_compiled.then(Instant::now);
        let queue = if is_compiled { &self.short_queue } else { &self.compile_queue };
        queue.send(run).expect("a worker outlives its queue's sender");
        true
    }
}

fn get_method_key(run: &Run) -> (CellId, u64) {
    (run.invocation.cell.id(), FxBuildHasher.hash_one(&run.invocation.method))
}

fn count_pending_bytes(run: &Run) -> usize {
    let state_bytes = run.invocation.state.estimate_memory_bytes();
    run.invocation.payload.len() + state_bytes / STATE_DIVISOR + RUN_OVERHEAD_BYTES
}

/// Starts a thread that executes `stage` of each run, and passes unfinished runs to `next_queue`.
fn spawn_worker(
    name: &str,
    shared: Arc<Shared>,
    stage: Stage,
    next_queue: Option<Sender<Run>>,
) -> Sender<Run> {
    let (sender, receiver) = channel();
    let (mut queue, mut scan_time) = (RunQueue::default(), Instant::now());
    let execute_runs = move || loop {
        receiver.try_iter().for_each(|run| queue.push_run(run));
        let Some(mut run) = queue.pop_run() else {
            if stage == Stage::Long {
                *shared.slow_methods.lock() = FxHashMap::default();
            }
            match receiver.recv_timeout(stage.get_idle_timeout()) {
                Ok(run) => queue.push_run(run),
                Err(RecvTimeoutError::Timeout) if stage == Stage::Long => {
                    *LONG_RUN_PROCESS.lock() = None
                }
                Err(RecvTimeoutError::Timeout) if stage == Stage::Short => {
                    shared.short_run_process.lock().stop_if_unused()
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            continue;
        };
        let start_time = Instant::now();
        let outcome = shared.execute_stage(stage, &mut run);
        receiver.try_iter().for_each(|run| queue.push_run(run));
        let end_time = Instant::now();
        queue.finish_run(run.invocation.cell.id(), end_time - start_time);
        let outcome = match outcome {
            None if stage == Stage::Short => shared.admit_long_run(&run),
            outcome => outcome,
        };
        if let Some(outcome) = outcome {
            shared.complete_run(stage, run, outcome);
        } else if let Some(queue) = &next_queue {
            queue.send(run).expect("a worker outlives its queue's sender");
        }
        if end_time >= scan_time {
            scan_time = end_time + EXPIRY_SCAN_INTERVAL;
            shared.refuse_expired_runs(stage, &mut queue, end_time);
        }
    };
    let builder = std::thread::Builder::new().name(name.to_owned());
    builder.spawn(execute_runs).expect("cannot start an engine thread");
    sender
}
