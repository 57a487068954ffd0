//! The node's side of one run of a script: applies the child's host calls to the transaction.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;

use cellswarm_handler_api::{StateOverlay, Transaction};
use cellswarm_types::{CellError, ContentId, Invocation, RunOutcome, codec};

use super::Script;
use super::connection::Output;
use super::protocol::{
    Command, Failure, HostCall, Query, RunLimits, RunTask, Slice, StateExcerpt, Task, get_range,
};
use crate::registry::Deployment;
use crate::run::Limits;

/// A state within both limits is sent whole.
const MAX_SMALL_STATE_KEYS: usize = 8;
const MAX_SMALL_STATE_BYTES: usize = 1024;
const MAX_PREFETCHED_BYTES: usize = 4096;
/// Sending this many entries costs about as much as one query.
const ENTRIES_PER_QUERY: usize = 32;

/// Returns the entries of its state that `invocation` will probably read.
fn create_excerpt<'a>(
    invocation: &'a Invocation,
    predicted_keys: &'a [String],
) -> StateExcerpt<'a> {
    let state = &invocation.state;
    let is_complete = state.len() <= MAX_SMALL_STATE_KEYS
        && state.byte_count() <= MAX_SMALL_STATE_BYTES
        && state.is_complete();
    let entries = if is_complete {
        state.iter().map(|(key, value)| (Slice(key), Some(Slice(value)))).collect()
    } else {
        let mut free_bytes = MAX_PREFETCHED_BYTES;
        let read_entry = |key| {
            let value = state.try_get(key).ok()?;
            free_bytes = free_bytes.checked_sub(value.map_or(0, <[u8]>::len))?;
            Some((Slice(key), value.map(Slice)))
        };
        predicted_keys.iter().map(String::as_bytes).filter_map(read_entry).collect()
    };
    let max_query_count = match state.is_complete() {
        true => 2 + state.len() / ENTRIES_PER_QUERY + state.byte_count() / MAX_PREFETCHED_BYTES,
        false => usize::MAX,
    };
    StateExcerpt { id: state.get_content_id(), entries, is_complete, max_query_count }
}

/// Starts to load the entries that [`create_excerpt`] will read into the CPU cache.
pub(super) fn prefetch_excerpt(invocation: &Invocation, deployment: &Deployment) {
    let predictions = get_script(deployment).predicted_keys.lock();
    let keys = predictions.get(&invocation.method).into_iter().flatten();
    keys.for_each(|key| invocation.state.prefetch_key(key.as_bytes()));
}

fn get_script(deployment: &Deployment) -> &Arc<Script> {
    deployment.get_script().expect("only a compiled script is sent to a script process")
}

/// The fields of a [`RunTask`] that its invocation does not determine.
#[derive(Clone, Copy)]
pub(super) struct TaskSettings {
    pub limits: RunLimits,
    pub next_state_id: ContentId,
    /// True if the run continues from the state of the previous task of its frame.
    pub inherits_state: bool,
    pub is_synchronous: bool,
}

impl TaskSettings {
    pub fn append_task(
        self,
        invocation: &Invocation,
        deployment: &Deployment,
        output: &mut Output,
    ) {
        let script = get_script(deployment);
        let predictions = (!self.inherits_state).then(|| script.predicted_keys.lock());
        let state = predictions.as_ref().map(|predictions| {
            create_excerpt(
                invocation,
                predictions.get(&invocation.method).map_or(&[], Vec::as_slice),
            )
        });
        output.append_message(&Task::Run(RunTask {
            script_id: script.id,
            cell: invocation.cell.as_str(),
            method: &invocation.method,
            payload: Slice(&invocation.payload),
            message: Cow::Borrowed(&invocation.message),
            migration_source: invocation.get_migration_source(deployment.number),
            state_version: invocation.state_version,
            unix_ms: invocation.calendar.unix_ms,
            is_time_verified: invocation.calendar.is_verified,
            zone: &invocation.calendar.zone,
            random_seed: invocation.random_seed,
            state,
            next_state_id: self.next_state_id,
            limits: self.limits,
            is_synchronous: self.is_synchronous,
        }));
    }
}

pub(super) struct Exchange {
    script: Arc<Script>,
    pub transaction: Transaction,
    pub settings: TaskSettings,
    has_written_state: bool,
    first_error: Option<CellError>,
}

impl Exchange {
    pub fn new(
        invocation: &Invocation,
        deployment: &Deployment,
        limits: Limits,
        settings: TaskSettings,
    ) -> Self {
        let script = get_script(deployment).clone();
        let transaction = Transaction::new(
            invocation.clone(),
            deployment.number,
            script.method_names.clone(),
            limits.max_state_bytes,
        );
        Self { script, transaction, settings, has_written_state: false, first_error: None }
    }

    /// Consumes the run's calls from `frame`. Returns its result, or else sends a frame to `output`.
    pub fn handle_calls(
        &mut self,
        invocation: &Invocation,
        frame: &mut &[u8],
        output: &mut Output,
    ) -> io::Result<Option<Result<(), Failure>>> {
        loop {
            match codec::decode_next(frame).map_err(io::Error::other)? {
                HostCall::Command(_) if self.first_error.is_some() => {}
                HostCall::Command(command) => {
                    self.has_written_state |= command.writes_state();
                    self.first_error = self.apply_command(command).err();
                }
                HostCall::Query(query) => {
                    if let Err(error) = self.answer_query(query, output) {
                        output.append_message(&Err::<(), _>(&error));
                        self.first_error = Some(error);
                    }
                    return Ok(None);
                }
                HostCall::Finish { result, read_keys } => {
                    if !read_keys.is_empty() {
                        let keys = read_keys.into_iter().map(str::to_owned).collect();
                        self.script.store_prediction(&invocation.method, keys);
                    }
                    // After a miss the script has run on wrong assumptions, so its limits say nothing.
                    let has_missed_state = self.transaction.has_missed_state();
                    return Ok(Some(if has_missed_state { Ok(()) } else { result }));
                }
            }
        }
    }

    /// A miss does not count, because no client sees its error.
    pub fn has_failed_command(&self) -> bool {
        self.first_error.is_some() && !self.transaction.has_missed_state()
    }

    /// See [`Transaction::finish_in_batch`].
    pub fn finish_run(
        self,
        result: Result<(), Failure>,
        has_successor: bool,
    ) -> (RunOutcome, Option<StateOverlay>) {
        let error = result.err().map(|failure| failure.error).or(self.first_error);
        let changes_state = self.has_written_state && !self.transaction.discards_writes();
        let (mut outcome, state) =
            self.transaction.finish_in_batch(error.map_or(Ok(()), Err), has_successor);
        if let Ok(effects) = &mut outcome.result {
            effects.state_id = changes_state.then_some(self.settings.next_state_id);
        }
        (outcome, state)
    }

    fn apply_command(&mut self, command: Command) -> Result<(), CellError> {
        let transaction = &mut self.transaction;
        match command {
            Command::DeclareStateVersion(version) => transaction.declare_state_version(version),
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
            Command::ChangeSeries(name, sample) => transaction.change_series(name, sample)?,
            Command::ReadTime => _ = transaction.read_time(),
            Command::StartTracking => transaction.start_tracking(),
            Command::WriteLog(line) => transaction.write_log(line),
            Command::SetReply(reply) => transaction.set_reply(reply.0)?,
            Command::DeferReply { lifetime_ms } => _ = transaction.defer_reply(lifetime_ms)?,
            Command::GiveReply { id, reply } => transaction.give_reply(id, reply)?,
            Command::RejectUnknownMethod => return Err(transaction.create_unknown_method_error()),
        }
        Ok(())
    }

    /// Sends nothing if it returns an error.
    fn answer_query(&self, query: Query, output: &mut Output) -> Result<(), CellError> {
        fn send_answer(output: &mut Output, answer: impl serde::Serialize) {
            output.append_message(&Ok::<_, CellError>(answer));
        }
        let transaction = &self.transaction;
        let list_keys = |prefix| transaction.list_keys(prefix).map(|(keys, _)| keys.into_iter());
        match query {
            _ if let Some(error) = &self.first_error => return Err(error.clone()),
            Query::Status => send_answer(output, ()),
            Query::Code => send_answer(output, &self.script.code),
            Query::Value { key, offset, length } => {
                let value = transaction.get_value(key.as_bytes())?;
                send_answer(output, value.map(|value| Slice(get_range(value, offset, length))));
            }
            Query::Length { key } => {
                send_answer(output, transaction.get_value(key.as_bytes())?.map(<[u8]>::len))
            }
            Query::Keys { prefix } => {
                send_answer(output, Vec::from_iter(list_keys(prefix.as_bytes())?.map(Slice)))
            }
            Query::State => {
                let read_entry = |key| Ok((Slice(key), transaction.get_value(key)?.map(Slice)));
                let entries: Result<Vec<_>, CellError> = list_keys(b"")?.map(read_entry).collect();
                send_answer(output, entries?);
            }
        }
        Ok(())
    }
}
