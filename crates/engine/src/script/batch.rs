//! The node's side of a batch of runs, which costs one exchange with the script process.

use std::collections::VecDeque;
use std::io;

use cellswarm_types::{ErrorCode, RunOutcome, codec};

use super::connection::Output;
use super::exchange::Exchange;
use super::protocol::HostCall;
use crate::run::{Budget, Run};

/// A batch ends after the run with which its outcomes exceed this.
const MAX_OUTCOME_BYTES: usize = 256 << 10;

/// The default has no runs. It serves to end a batch whose outcomes are no longer needed.
#[derive(Default)]
pub(super) struct Batch<'a> {
    unfinished_runs: VecDeque<(&'a Run, Exchange)>,
    /// Of the first runs.
    pub outcomes: Vec<RunOutcome>,
    outcome_bytes: usize,
}

impl<'a> Batch<'a> {
    /// Each of `runs` must have a compiled script. A run inherits the state from the previous one if
    /// they have the same cell.
    pub fn send_tasks(runs: &'a [Run], output: &mut Output) -> Self {
        let unfinished_runs = runs.iter().enumerate().map(|(index, run)| {
            let script = run.deployment.get_script().expect("the caller has checked it").clone();
            let exchange = Exchange::new(run, script, run.get_script_limits(Budget::SHORT));
            exchange.append_task(run, index > 0 && runs[index - 1].has_same_cell(run), output);
            (run, exchange)
        });
        Self {
            unfinished_runs: unfinished_runs.collect(),
            outcomes: Vec::with_capacity(runs.len()),
            outcome_bytes: 0,
        }
    }

    /// Returns `Some` if the child has ended the batch, and otherwise sends a frame to `output`.
    pub fn handle_frame(
        &mut self,
        mut frame: &[u8],
        output: &mut Output,
    ) -> io::Result<Option<()>> {
        while !frame.is_empty() {
            let Some((run, exchange)) = self.unfinished_runs.front_mut() else {
                if let HostCall::Query(_) =
                    codec::decode_next(&mut frame).map_err(io::Error::other)?
                {
                    let error = ErrorCode::Unavailable.with_message("the batch is cancelled");
                    output.append_message(&Err::<(), _>(error));
                    return Ok(None);
                }
                continue;
            };
            let Some(result) = exchange.handle_calls(run, &mut frame, output)? else {
                return Ok(None);
            };
            // Such a run is repeated alone, to get the stack of its error or a larger budget.
            if exchange.has_failed_command()
                || result.as_ref().is_err_and(|failure| failure.is_exhausted)
            {
                self.unfinished_runs.clear();
            }
            let Some((run, exchange)) = self.unfinished_runs.pop_front() else { continue };
            let successor =
                self.unfinished_runs.front_mut().filter(|(next, _)| next.has_same_cell(run));
            let (attempt, state) = exchange.finish_attempt(result, successor.is_some());
            self.outcome_bytes += attempt.outcome.estimate_memory_bytes();
            self.outcomes.push(attempt.outcome);
            match (successor, state) {
                _ if self.outcome_bytes > MAX_OUTCOME_BYTES => self.unfinished_runs.clear(),
                (Some((_, next)), Some(state)) => next.transaction.inherit_state(state),
                (Some(_), None) => self.unfinished_runs.clear(),
                (None, _) => {}
            }
        }
        Ok(Some(()))
    }
}
