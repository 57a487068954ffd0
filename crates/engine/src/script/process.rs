//! Executes runs in a script process, which starts on demand and is replaced when it fails.

use std::io;
use std::time::{Duration, Instant};

use cellswarm_types::{ContentId, ErrorCode, RunOutcome};

use super::batch::Batch;
use super::connection::{Connection, Output, ProcessFailure};
use super::exchange::{Exchange, TaskSettings};
use super::protocol::{Failure, RunLimits};
use crate::prepared_runs::PreparedRuns;
use crate::run::{Attempt, Limits, Run, convert_to_fuel};

/// After a replacement has failed too, runs fail at once for this long.
const RESTART_DELAY: Duration = Duration::from_millis(500);
/// A CPU quota may pause the node once more for this many runs of a batch.
const RUNS_PER_PAUSE: usize = 128;

/// A run in progress, and the process that executes it.
pub(crate) struct StartedRun {
    connection: Connection,
    exchange: Exchange,
}

impl StartedRun {
    fn new(mut connection: Connection, run: &Run, limits: RunLimits) -> Self {
        Self { exchange: send_task(run, limits, false, &mut connection.output), connection }
    }
}

fn send_task(run: &Run, limits: RunLimits, is_synchronous: bool, output: &mut Output) -> Exchange {
    let next_state_id = ContentId::allocate();
    let settings = TaskSettings { limits, next_state_id, inherits_state: false, is_synchronous };
    settings.append_task(&run.invocation, &run.deployment, output);
    Exchange::new(&run.invocation, &run.deployment, run.limits, settings)
}

/// Returns the result of `run`, or else sends a frame to `output`.
fn handle_frame(
    exchange: &mut Exchange,
    run: &Run,
    mut frame: &[u8],
    output: &mut Output,
) -> io::Result<Option<Result<(), Failure>>> {
    let result = exchange.handle_calls(&run.invocation, &mut frame, output)?;
    // Runs are deterministic, so a repetition fails at the same call, and has its stack.
    if result.is_some() && exchange.has_failed_command() && !exchange.settings.is_synchronous {
        *exchange = send_task(run, exchange.settings.limits, true, output);
        return Ok(None);
    }
    Ok(result)
}

#[derive(Default)]
pub(crate) struct ScriptProcess {
    connection: Option<Connection>,
    /// Replaces `connection` while the child executes a batch for which the event loop no longer waits.
    busy_connection: Option<Connection>,
    /// When a child and its replacement last failed, unless a run has finished since.
    failure_time: Option<Instant>,
    was_used: bool,
}

impl ScriptProcess {
    /// Returns `None` if a worker must call [`Self::execute_run`]: the run takes longer than twice
    /// `timeout`, or a process must be started or replaced.
    pub fn try_run_inline(
        &mut self,
        run: &mut Run,
        limits: RunLimits,
        timeout: Duration,
    ) -> Option<Attempt> {
        let mut started = StartedRun::new(self.connection.take()?, run, limits);
        let result = started.connection.try_exchange_frames(timeout, 1, |frame, output| {
            handle_frame(&mut started.exchange, run, frame, output)
        });
        if let Ok(Some(result)) = result {
            return Some(self.finish_run(started, result));
        }
        run.started_run = Some(Box::new(started));
        None
    }

    /// Sets the outcomes of as many of `runs` as finish within a few times `timeout`. Returns the consumed fuel.
    pub fn run_batch(&mut self, runs: &mut PreparedRuns, limits: Limits, timeout: Duration) -> u64 {
        let Some(connection) = &mut self.connection else { return 0 };
        let pause_count = 1 + (runs.runs.len() / RUNS_PER_PAUSE) as u32;
        let mut batch = Batch::send_tasks(runs, limits, &mut connection.output);
        match connection.try_exchange_frames(timeout, pause_count, |frame, output| {
            batch.handle_frame(frame, output)
        }) {
            Ok(Some(())) => {
                self.was_used = true;
                return convert_to_fuel(connection.take_cpu_time());
            }
            Ok(None) => self.busy_connection = self.connection.take(),
            Err(_) => self.connection = None,
        }
        convert_to_fuel(2 * timeout)
    }

    /// Continues `run` if it has started.
    pub fn execute_run(&mut self, run: &mut Run, limits: RunLimits) -> Attempt {
        self.execute_with_retry(run, limits).unwrap_or_else(|failure| {
            let is_exhausted = !matches!(failure, ProcessFailure::Unavailable(_));
            let create_trap =
                |cause| ErrorCode::HandlerTrapped.with_message(format!("the handler {cause}"));
            let attempt = run.create_failed_attempt(failure.into_error(create_trap));
            // The calls of the run have ended with its process.
            let outcome = RunOutcome { has_read_time: true, ..attempt.outcome };
            Attempt { outcome, is_exhausted, ..attempt }
        })
    }

    /// Stops the child if no run has finished since the previous call.
    pub fn stop_if_unused(&mut self) {
        if !std::mem::take(&mut self.was_used) {
            (self.connection, self.busy_connection) = (None, None);
        }
    }

    fn execute_with_retry(
        &mut self,
        run: &mut Run,
        limits: RunLimits,
    ) -> Result<Attempt, ProcessFailure> {
        if self.failure_time.is_some_and(|time| time.elapsed() < RESTART_DELAY) {
            return Err(io::Error::other("it has just failed twice").into());
        }
        let result = match self.execute_once(run, limits) {
            // An operator or the OOM killer may have ended the process, so a new one retries.
            Err(ProcessFailure::Unavailable(_)) => self.execute_once(run, limits),
            result => result,
        };
        if let Err(failure @ ProcessFailure::Unavailable(_)) = &result
            && self.failure_time.replace(Instant::now()).is_none()
        {
            tracing::warn!("{failure}; this node cannot run JavaScript until that is resolved");
        }
        result
    }

    fn execute_once(
        &mut self,
        run: &mut Run,
        limits: RunLimits,
    ) -> Result<Attempt, ProcessFailure> {
        if let Some(mut connection) = self.busy_connection.take() {
            let result = connection
                .exchange_frames(|frame, output| Batch::default().handle_frame(frame, output));
            self.connection = result.is_ok().then_some(connection);
        }
        let mut started = match run.started_run.take() {
            Some(started) => *started,
            None => {
                let connection = self.connection.take().map_or_else(Connection::spawn, Ok)?;
                StartedRun::new(connection, run, limits)
            }
        };
        let result = started.connection.exchange_frames(|frame, output| {
            handle_frame(&mut started.exchange, run, frame, output)
        });
        match result {
            Ok(result) => Ok(self.finish_run(started, result)),
            // The script may have caught the error of its miss, and then exceeded a limit.
            Err(_) if started.exchange.transaction.has_missed_state() => Ok(Attempt {
                outcome: started.exchange.finish_run(Ok(()), false).0,
                is_exhausted: false,
                consumed_fuel: 0,
            }),
            Err(error) => Err(started
                .connection
                .diagnose_failure(error, started.exchange.settings.limits.cpu_time)),
        }
    }

    fn finish_run(&mut self, mut started: StartedRun, result: Result<(), Failure>) -> Attempt {
        let consumed_fuel = convert_to_fuel(started.connection.take_cpu_time());
        *self = Self { connection: Some(started.connection), was_used: true, ..Self::default() };
        let is_exhausted = result.as_ref().is_err_and(|failure| failure.is_exhausted);
        Attempt {
            outcome: started.exchange.finish_run(result, false).0,
            is_exhausted,
            consumed_fuel,
        }
    }
}
