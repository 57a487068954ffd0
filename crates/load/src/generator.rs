//! Runs one worker per thread, and merges their results.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use tokio::sync::{mpsc, oneshot};
use tokio::task::LocalSet;
use tokio::time::Instant;

use crate::arrivals::ArrivalSampler;
use crate::recorder::{AnswerObserver, Measurements};
use crate::worker::Worker;
use crate::{Phase, PhaseReport, Target, Verification, Workload};

/// Call `create_cells` or `read_initial_counters` once, then `run_phase` any number of times, then
/// `verify_counters`. After it is dropped, each thread exits when its current command ends.
pub struct LoadGenerator {
    command_senders: Vec<mpsc::Sender<Command>>,
    created_count: Arc<AtomicU64>,
}

enum Command {
    CreateCells(Arc<AtomicU64>, oneshot::Sender<Result<()>>),
    ReadInitialCounters(oneshot::Sender<Result<()>>),
    ReplayWrites(Phase, Option<Instant>, Arc<AtomicU64>, oneshot::Sender<Result<()>>),
    RunPhase(Phase, Instant, Option<Arc<dyn AnswerObserver>>, oneshot::Sender<Measurements>),
    VerifyCounters(oneshot::Sender<Verification>),
}

impl LoadGenerator {
    /// Starts the threads, each with its own runtime and its own result of `create_target`.
    pub fn start<T: Target + Send>(
        workload: &Workload,
        mut create_target: impl FnMut() -> Result<T>,
    ) -> Result<Self> {
        Self::start_with_local_targets(workload, |_| create_target().map(|target| move || target))
    }

    /// `prepare_target` takes a thread's index, and returns a function for that thread to call.
    pub(crate) fn start_with_local_targets<T: Target, F: FnOnce() -> T + Send + 'static>(
        workload: &Workload,
        mut prepare_target: impl FnMut(usize) -> Result<F>,
    ) -> Result<Self> {
        workload.validate()?;
        let mut command_senders = Vec::new();
        for thread_index in 0..workload.thread_count {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let (create_target, workload) = (prepare_target(thread_index)?, workload.clone());
            let (sender, receiver) = mpsc::channel(1);
            std::thread::Builder::new().name(format!("load-{thread_index}")).spawn(move || {
                LocalSet::new().block_on(&runtime, async {
                    serve_commands(create_target(), workload, thread_index, receiver).await
                });
            })?;
            command_senders.push(sender);
        }
        Ok(Self { command_senders, created_count: Arc::default() })
    }

    pub async fn create_cells(&self) -> Result<()> {
        let results = self
            .broadcast_command(|sender| Command::CreateCells(self.created_count.clone(), sender));
        results.await?.into_iter().collect()
    }

    /// Replaces `create_cells` for cells that exist.
    pub async fn read_initial_counters(&self) -> Result<()> {
        self.broadcast_command(Command::ReadInitialCounters).await?.into_iter().collect()
    }

    /// The progress of `create_cells`.
    pub fn get_created_count(&self) -> u64 {
        self.created_count.load(Ordering::Relaxed)
    }

    /// Sends the writes of `phase` as fast as the target answers, and adds their number to
    /// `sent_count`. Their answers are checked, not timed. None starts after `time_limit`.
    pub async fn replay_writes(
        &self,
        phase: Phase,
        time_limit: Option<Duration>,
        sent_count: &Arc<AtomicU64>,
    ) -> Result<()> {
        let end_time = time_limit.map(|limit| Instant::now() + limit);
        let results = self.broadcast_command(|sender| {
            Command::ReplayWrites(phase, end_time, sent_count.clone(), sender)
        });
        results.await?.into_iter().collect()
    }

    pub async fn run_phase(&self, phase: Phase) -> Result<PhaseReport> {
        self.run_observed_phase(phase, None).await
    }

    pub async fn run_observed_phase(
        &self,
        phase: Phase,
        observer: Option<Arc<dyn AnswerObserver>>,
    ) -> Result<PhaseReport> {
        phase.validate()?;
        let wall_time = SystemTime::now();
        let delay = phase
            .start_time
            .and_then(|time| time.duration_since(wall_time).ok())
            .unwrap_or_default();
        let start_time = Instant::now() + delay;
        let results = self.broadcast_command(|sender| {
            Command::RunPhase(phase, start_time, observer.clone(), sender)
        });
        let measurements =
            results.await?.into_iter().reduce(Measurements::merge).unwrap_or_default();
        Ok(PhaseReport::new(&phase, wall_time + delay + phase.warm_up, measurements))
    }

    /// Doubles `rate` until a third of it goes unanswered, and returns the highest goodput. Each
    /// rate is measured for `step_duration`, after half of that as a warm-up.
    pub async fn measure_capacity(&self, mut rate: f64, step_duration: Duration) -> Result<f64> {
        let mut capacity = 0.0;
        loop {
            let phase = Phase { warm_up: step_duration / 2, ..Phase::new(rate, step_duration) };
            capacity = self.run_phase(phase).await?.summary.throughput.max(capacity);
            if capacity * 3.0 < rate * 2.0 {
                return Ok(capacity);
            }
            rate *= 2.0;
        }
    }

    pub async fn verify_counters(&self) -> Result<Verification> {
        let results = self.broadcast_command(Command::VerifyCounters).await?;
        Ok(results.into_iter().fold(Verification::default(), Verification::merge))
    }

    async fn broadcast_command<R>(
        &self,
        build_command: impl Fn(oneshot::Sender<R>) -> Command,
    ) -> Result<Vec<R>> {
        let mut receivers = Vec::new();
        for command_sender in &self.command_senders {
            let (sender, receiver) = oneshot::channel();
            // A failed send drops `sender`, which `receiver` reports.
            let _ = command_sender.send(build_command(sender)).await;
            receivers.push(receiver);
        }
        try_join_all(receivers).await.context("a load generator thread has panicked")
    }
}

async fn serve_commands(
    target: impl Target,
    workload: Workload,
    thread_index: usize,
    mut commands: mpsc::Receiver<Command>,
) {
    let worker = Rc::new(Worker::new(target, &workload, thread_index));
    let mut sampler = ArrivalSampler::new(&workload, thread_index);
    while let Some(command) = commands.recv().await {
        match command {
            Command::CreateCells(created_count, sender) => {
                let _ = sender.send(worker.create_cells(&created_count).await);
            }
            Command::ReadInitialCounters(sender) => {
                let _ = sender.send(worker.read_initial_counters().await);
            }
            Command::ReplayWrites(phase, end_time, sent_count, sender) => {
                let _ = sender
                    .send(worker.replay_writes(&mut sampler, phase, end_time, &sent_count).await);
            }
            Command::RunPhase(phase, start_time, observer, sender) => {
                let _ =
                    sender.send(worker.run_phase(&mut sampler, phase, start_time, observer).await);
            }
            Command::VerifyCounters(sender) => {
                let _ = sender.send(worker.verify_counters().await);
            }
        }
    }
}
