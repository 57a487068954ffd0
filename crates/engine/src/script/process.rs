//! Executes runs in a script process, which starts on demand and is replaced when it fails.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cellswarm_types::ErrorCode;

use super::Script;
use super::connection::{Connection, ProcessFailure};
use super::exchange::Exchange;
use super::protocol::{Failure, RunLimits};
use crate::run::{Attempt, Run};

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
        exchange.send_task(run, &mut connection.output);
        Self { connection, exchange }
    }

    fn handle_frame(&mut self, run: &Run) -> io::Result<Option<Result<(), Failure>>> {
        self.connection
            .consume_frame(|frame, output| self.exchange.handle_frame(run, frame, output))
    }

    /// Returns `None` after twice `timeout`. A step counts for at most `timeout`, so that one pause
    /// of the whole node, such as by a CPU quota, does not end the wait.
    fn try_finish(
        &mut self,
        run: &Run,
        timeout: Duration,
    ) -> io::Result<Option<Result<(), Failure>>> {
        let _pinned_thread = self.connection.affinity.pin_to_current_cpu();
        let mut counted_time = Duration::ZERO;
        while counted_time < 2 * timeout {
            let start_time = Instant::now();
            self.connection.transfer_bytes(timeout)?;
            if self.connection.has_frame()
                && let Some(result) = self.handle_frame(run)?
            {
                return Ok(Some(result));
            }
            counted_time += start_time.elapsed().min(timeout);
        }
        Ok(None)
    }

    fn wait_for_result(&mut self, run: &Run) -> io::Result<Result<(), Failure>> {
        self.connection.affinity.unpin_child();
        loop {
            self.connection.wait_for_frame()?;
            if let Some(result) = self.handle_frame(run)? {
                return Ok(result);
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct ScriptProcess {
    connection: Option<Connection>,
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
        if let Ok(Some(result)) = started.try_finish(run, timeout) {
            return Some(self.finish_run(started, result));
        }
        run.started_run = Some(Box::new(started));
        None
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
            self.connection = None;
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
        let mut started = match run.started_run.take() {
            Some(started) => *started,
            None => {
                let connection = self.connection.take().map_or_else(Connection::spawn, Ok)?;
                StartedRun::new(connection, run, script, limits)
            }
        };
        match started.wait_for_result(run) {
            Ok(result) => Ok(self.finish_run(started, result)),
            Err(error) => {
                Err(started.connection.diagnose_failure(error, started.exchange.limits.cpu_time))
            }
        }
    }

    fn finish_run(&mut self, started: StartedRun, result: Result<(), Failure>) -> Attempt {
        *self = Self { connection: Some(started.connection), failure_time: None, was_used: true };
        started.exchange.finish_attempt(result)
    }
}
