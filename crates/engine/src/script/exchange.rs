//! The node's side of one run of a script: applies the child's host calls to the transaction.

use std::io;
use std::sync::Arc;

use cellswarm_handler_api::Transaction;
use cellswarm_types::{CellError, codec};

use super::Script;
use super::connection::Output;
use super::protocol::{
    Command, Failure, HostCall, Query, RunLimits, RunTask, Slice, StateExcerpt, Task,
};
use crate::run::{Attempt, Run};

/// A state within both limits is sent whole.
const MAX_SMALL_STATE_KEYS: usize = 8;
const MAX_SMALL_STATE_BYTES: usize = 1024;
const MAX_PREFETCHED_BYTES: usize = 4096;
/// Sending this many entries costs about as much as one query.
const ENTRIES_PER_QUERY: usize = 32;

pub(super) struct Exchange {
    script: Arc<Script>,
    transaction: Transaction,
    pub limits: RunLimits,
    is_synchronous: bool,
    first_error: Option<CellError>,
}

impl Exchange {
    pub fn new(run: &Run, script: Arc<Script>, limits: RunLimits) -> Self {
        let transaction = run.create_transaction(script.method_names.clone());
        Self { script, transaction, limits, is_synchronous: false, first_error: None }
    }

    pub fn send_task(&self, Run { invocation, .. }: &Run, output: &mut Output) {
        let state = &invocation.state;
        let predictions = self.script.predicted_keys.lock();
        let is_complete =
            state.len() <= MAX_SMALL_STATE_KEYS && state.byte_count() <= MAX_SMALL_STATE_BYTES;
        let entries = if is_complete {
            state.iter().map(|(key, value)| (Slice(key), Some(Slice(value)))).collect()
        } else {
            let keys =
                predictions.get(&invocation.method).into_iter().flatten().map(String::as_bytes);
            let mut free_bytes = MAX_PREFETCHED_BYTES;
            let read_entry = |key| {
                let value = state.get(key);
                free_bytes = free_bytes.checked_sub(value.map_or(0, <[u8]>::len))?;
                Some((Slice(key), value.map(Slice)))
            };
            keys.filter_map(read_entry).collect()
        };
        let max_query_count =
            2 + state.len() / ENTRIES_PER_QUERY + state.byte_count() / MAX_PREFETCHED_BYTES;
        output.send_message(&Task::Run(RunTask {
            script_id: self.script.id,
            cell: invocation.cell.as_str(),
            method: &invocation.method,
            payload: Slice(&invocation.payload),
            migration_source: self.transaction.get_migration_source(),
            calendar: invocation.calendar.clone(),
            random_seed: invocation.random_seed,
            state: StateExcerpt { entries, is_complete, max_query_count },
            limits: self.limits,
            is_synchronous: self.is_synchronous,
        }));
    }

    /// Returns the result of the run, or else sends a frame to `output`.
    pub fn handle_frame(
        &mut self,
        run: &Run,
        mut frame: &[u8],
        output: &mut Output,
    ) -> io::Result<Option<Result<(), Failure>>> {
        loop {
            match codec::decode_next(&mut frame).map_err(io::Error::other)? {
                HostCall::Command(_) if self.first_error.is_some() => continue,
                HostCall::Command(command) => {
                    self.first_error = self.apply_command(command).err();
                    continue;
                }
                HostCall::Query(query) => self.answer_query(query, output),
                // Runs are deterministic, so a repetition fails at the same call, and has its stack.
                HostCall::Finish { .. } if self.first_error.is_some() && !self.is_synchronous => {
                    *self = Self {
                        is_synchronous: true,
                        ..Self::new(run, self.script.clone(), self.limits)
                    };
                    self.send_task(run, output);
                }
                HostCall::Finish { result, read_keys } => {
                    if !read_keys.is_empty() {
                        let keys = read_keys.into_iter().map(str::to_owned).collect();
                        self.script
                            .predicted_keys
                            .lock()
                            .insert(run.invocation.method.clone(), keys);
                    }
                    return Ok(Some(result));
                }
            }
            return Ok(None);
        }
    }

    pub fn finish_attempt(self, result: Result<(), Failure>) -> Attempt {
        let is_exhausted = result.as_ref().is_err_and(|failure| failure.is_exhausted);
        let error = result.err().map(|failure| failure.error).or(self.first_error);
        let outcome = self.transaction.finish(error.map_or(Ok(()), Err));
        Attempt { outcome, is_exhausted, consumed_fuel: 0 }
    }

    fn apply_command(&mut self, command: Command) -> Result<(), CellError> {
        let transaction = &mut self.transaction;
        match command {
            Command::BeginMethod { is_read_only } => transaction.begin_method(is_read_only),
            Command::PutValue { key, value } => transaction.put_value(key.as_bytes(), value.0)?,
            Command::WriteRange { key, offset, data } => {
                transaction.write_range(key.as_bytes(), offset, data.0)?
            }
            Command::DeleteValue { key } => transaction.delete_value(key.as_bytes())?,
            Command::EmitEvent(event) => transaction.emit_event(event)?,
            Command::SendMessage(send) => transaction.send_message(send)?,
            Command::SetTimer(name, setting) => transaction.set_timer(name, setting)?,
            Command::CancelTimer(name) => transaction.cancel_timer(name)?,
            Command::ReadTime => _ = transaction.read_time(),
            Command::WriteLog(line) => transaction.write_log(line),
            Command::SetReply(reply) => transaction.set_reply(reply.0)?,
            Command::RejectUnknownMethod => return Err(transaction.create_unknown_method_error()),
        }
        Ok(())
    }

    fn answer_query(&self, query: Query, output: &mut Output) {
        fn send_answer(output: &mut Output, answer: impl serde::Serialize) {
            output.send_message(&Ok::<_, CellError>(answer));
        }
        let transaction = &self.transaction;
        let list_keys = |prefix| transaction.list_keys(prefix).0.into_iter();
        match query {
            _ if let Some(error) = &self.first_error => output.send_message(&Err::<(), _>(error)),
            Query::Status => send_answer(output, ()),
            Query::Code => send_answer(output, &self.script.code),
            Query::Value { key, offset, length } => {
                let tail = transaction
                    .get_value(key.as_bytes())
                    .map(|value| value.get(offset..).unwrap_or_default());
                send_answer(output, tail.map(|tail| Slice(&tail[..length.min(tail.len())])));
            }
            Query::Length { key } => {
                send_answer(output, transaction.get_value(key.as_bytes()).map(<[u8]>::len))
            }
            Query::Keys { prefix } => {
                send_answer(output, Vec::from_iter(list_keys(prefix.as_bytes()).map(Slice)))
            }
            Query::State => {
                let read_entry = |key| (Slice(key), transaction.get_value(key).map(Slice));
                send_answer(output, Vec::from_iter(list_keys(b"").map(read_entry)));
            }
        }
    }
}
