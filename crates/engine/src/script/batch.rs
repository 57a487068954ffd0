//! The node's side of a batch of runs, which costs one exchange with the script process.

use std::io;

use cellswarm_types::{ErrorCode, Invocation, codec};

use super::connection::Output;
use super::exchange::{Exchange, TaskSettings, prefetch_excerpt};
use super::protocol::HostCall;
use crate::prepared_runs::{PreparedRun, PreparedRuns};
use crate::run::{Budget, Limits};

/// A batch ends after the run with which its outcomes exceed this.
const MAX_OUTCOME_BYTES: usize = 256 << 10;

/// The default has no runs. It serves to end a batch whose outcomes are no longer needed.
#[derive(Default)]
pub(super) struct Batch<'a> {
    invocations: &'a [Invocation],
    runs: &'a mut [PreparedRun],
    limits: Limits,
    finished_count: usize,
    /// Of the run at `finished_count`. `None` if the batch takes no further outcome.
    exchange: Option<Exchange>,
    outcome_bytes: usize,
}

impl<'a> Batch<'a> {
    pub fn send_tasks(prepared: &'a mut PreparedRuns, limits: Limits, output: &mut Output) -> Self {
        let PreparedRuns { invocations, runs, .. } = prepared;
        let mut batch = Self { invocations, runs, limits, ..Self::default() };
        let tasks = std::iter::zip(batch.invocations, &*batch.runs);
        for (invocation, run) in tasks.clone().filter(|(_, run)| !run.inherits_state) {
            prefetch_excerpt(invocation, &run.deployment);
        }
        for (invocation, run) in tasks {
            batch.get_settings(run).append_task(invocation, &run.deployment, output);
        }
        batch.exchange = batch.create_next_exchange();
        batch
    }

    /// Returns `Some` if the child has ended the batch, and otherwise sends a frame to `output`.
    pub fn handle_frame(
        &mut self,
        mut frame: &[u8],
        output: &mut Output,
    ) -> io::Result<Option<()>> {
        while !frame.is_empty() {
            let Some(exchange) = &mut self.exchange else {
                if let HostCall::Query(_) =
                    codec::decode_next(&mut frame).map_err(io::Error::other)?
                {
                    let error = ErrorCode::Unavailable.with_message("the batch is cancelled");
                    output.append_message(&Err::<(), _>(error));
                    return Ok(None);
                }
                continue;
            };
            let index = self.finished_count;
            let Some(result) =
                exchange.handle_calls(&self.invocations[index], &mut frame, output)?
            else {
                return Ok(None);
            };
            // Such a run is repeated alone, to get the stack of its error or a larger budget.
            let needs_repetition = exchange.has_failed_command()
                || result.as_ref().is_err_and(|failure| failure.is_exhausted);
            let Some(exchange) = self.exchange.take().filter(|_| !needs_repetition) else {
                continue;
            };
            let has_successor = self.runs.get(index + 1).is_some_and(|next| next.inherits_state);
            let (outcome, state) = exchange.finish_run(result, has_successor);
            let state_id = outcome.result.as_ref().ok().and_then(|effects| effects.state_id);
            self.outcome_bytes += outcome.estimate_memory_bytes();
            self.runs[index].outcome = Some(outcome);
            self.finished_count += 1;
            if self.outcome_bytes <= MAX_OUTCOME_BYTES && state.is_some() == has_successor {
                self.exchange = self.create_next_exchange();
            }
            if let Some((exchange, state)) = self.exchange.as_mut().zip(state) {
                exchange.transaction.inherit_state(state);
                self.runs[index + 1].state_id = state_id.unwrap_or(self.runs[index].state_id);
            }
        }
        Ok(Some(()))
    }

    fn get_settings(&self, run: &PreparedRun) -> TaskSettings {
        TaskSettings {
            limits: self.limits.get_script_limits(Budget::SHORT),
            next_state_id: run.next_state_id,
            inherits_state: run.inherits_state,
            is_synchronous: false,
        }
    }

    fn create_next_exchange(&self) -> Option<Exchange> {
        let run = self.runs.get(self.finished_count)?;
        let invocation = &self.invocations[self.finished_count];
        Some(Exchange::new(invocation, &run.deployment, self.limits, self.get_settings(run)))
    }
}
