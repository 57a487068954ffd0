//! Executes runs in a script process, which starts on demand and is replaced when it fails.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cellswarm_types::{ErrorCode, RunOutcome};

use super::Script;
use super::batch::Batch;
use super::connection::{Connection, Output, ProcessFailure};
use super::exchange::Exchange;
use super::protocol::{Failure, RunLimits};
use crate::run::{Attempt, Run, convert_to_fuel};

/// After a replacement has failed too, runs fail at once for this long.
const RESTART_DELAY: Duration = Duration::from_millis(500);

/// A run in progress, and the process that executes it.
pub(crate) struct StartedRun {
    connection: Connection,
    exchange: Exchange,
}

impl StartedRun {
    fn new(mut connection: Connection, run: &Run, script: &Arc<Script>, limits: RunLimits) -> Self {
        let exchange = Exchange::new(run, script.clone(), limits);
        exchange.append_task(run, false, &mut connection.output);
        Self { connection, exchange }
    }
}

/// Returns the result of `run`, or else sends a frame to `output`.
fn handle_frame(
    exchange: &mut Exchange,
    run: &Run,
    mut frame: &[u8],
    output: &mut Output,
) -> io::Result<Option<Result<(), Failure>>> {
    let result = exchange.handle_calls(run, &mut frame, output)?;
    // Runs are deterministic, so a repetition fails at the same call, and has its stack.
    if result.is_some() && exchange.has_failed_command() && !exchange.is_synchronous {
        *exchange = Exchange::new(run, exchange.script.clone(), exchange.limits);
        exchange.is_synchronous = true;
        exchange.append_task(run, false, output);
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
        script: &Arc<Script>,
        limits: RunLimits,
        timeout: Duration,
    ) -> Option<Attempt> {
        let mut started = StartedRun::new(self.connection.take()?, run, script, limits);
        let result = started.connection.try_exchange_frames(timeout, |frame, output| {
            handle_frame(&mut started.exchange, run, frame, output)
        });
        if let Ok(Some(result)) = result {
            return Some(self.finish_run(started, result));
        }
        run.started_run = Some(Box::new(started));
        None
    }

    /// Returns the outcomes of as many of `runs` as finish within twice `timeout`, and the consumed fuel.
    /// See [`Batch::send_tasks`].
    pub fn run_batch(&mut self, runs: &[Run], timeout: Duration) -> (Vec<RunOutcome>, u64) {
        let Some(connection) = &mut self.connection else { return Default::default() };
        let mut batch = Batch::send_tasks(runs, &mut connection.output);
        match connection
            .try_exchange_frames(timeout, |frame, output| batch.handle_frame(frame, output))
        {
            Ok(Some(())) => {
                self.was_used = true;
                return (batch.outcomes, convert_to_fuel(connection.take_cpu_time()));
            }
            Ok(None) => self.busy_connection = self.connection.take(),
            Err(_) => self.connection = None,
        }
        (batch.outcomes, convert_to_fuel(2 * timeout))
    }

    /// Continues `run` if it has started.
    pub fn execute_run(
        &mut self,
        run: &mut Run,
        script: &Arc<Script>,
        limits: RunLimits,
    ) -> Attempt {
        self.execute_with_retry(run, script, limits).unwrap_or_else(|failure| {
            let is_exhausted = !matches!(failure, ProcessFailure::Unavailable(_));
            let create_trap =
                |cause| ErrorCode::HandlerTrapped.with_message(format!("the handler {cause}"));
            Attempt { is_exhausted, ..run.create_failed_attempt(failure.into_error(create_trap)) }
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
        script: &Arc<Script>,
        limits: RunLimits,
    ) -> Result<Attempt, ProcessFailure> {
        if self.failure_time.is_some_and(|time| time.elapsed() < RESTART_DELAY) {
            return Err(io::Error::other("it has just failed twice").into());
        }
        let result = match self.execute_once(run, script, limits) {
            // An operator or the OOM killer may have ended the process, so a new one retries.
            Err(ProcessFailure::Unavailable(_)) => self.execute_once(run, script, limits),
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
        script: &Arc<Script>,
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
                StartedRun::new(connection, run, script, limits)
            }
        };
        let result = started.connection.exchange_frames(|frame, output| {
            handle_frame(&mut started.exchange, run, frame, output)
        });
        match result {
            Ok(result) => Ok(self.finish_run(started, result)),
            Err(error) => {
                Err(started.connection.diagnose_failure(error, started.exchange.limits.cpu_time))
            }
        }
    }

    fn finish_run(&mut self, mut started: StartedRun, result: Result<(), Failure>) -> Attempt {
        let consumed_fuel = convert_to_fuel(started.connection.take_cpu_time());
        *self = Self { connection: Some(started.connection), was_used: true, ..Self::default() };
        Attempt { consumed_fuel, ..started.exchange.finish_attempt(result, false).0 }
    }
}
