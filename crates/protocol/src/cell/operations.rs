//! Executes each [`Operation`] against a cell's value.

use std::ops::Bound;

use bytes::Bytes;
use cellswarm_types::codec::encode;
use cellswarm_types::history::list_series;
use cellswarm_types::{
    CellDescription, CellError, CellResult, ErrorCode, ErrorSource, Event, Invocation, KeyState,
    Operation, ReplicaId, Request, Response, RunKind, RunOutcome, Section, SenderKind, StatePage,
    Version, get_generation_start,
};
use serde::Serialize;

use super::deletion::is_deleted;
use super::directory::{LookupResult, create_collision_error};
use super::error_log::list_errors;
use super::{MetadataKey, Transaction};

/// The state limit for `Transact`. The engine enforces the limit for handlers.
pub(super) const MAX_SYSTEM_STATE_BYTES: usize = (2 << 20) + (64 << 10);

pub(crate) struct Answer {
    pub version: Version,
    pub is_duplicate: bool,
    pub result: Result<Bytes, CellError>,
}

impl Answer {
    pub fn into_result(self, host: ReplicaId, reset_count: u16) -> CellResult {
        let Self { version, is_duplicate, result } = self;
        result
            .map(|body| Response { version, host, is_duplicate, reset_count, body })
            .map_err(|error| CellError { is_duplicate, ..error })
    }
}

/// What the caller of [`Transaction::start_request`] must do next.
pub(crate) enum Step {
    Answer(Answer),
    /// Run the handler, then call [`Transaction::finish_request`] before any other change.
    Run(Invocation),
    /// Hold the request. Its stream has reached `last_sequence`, and its predecessor is missing.
    AwaitPredecessor {
        last_sequence: u64,
    },
}

fn encode_body(body: impl Serialize) -> Bytes {
    encode(&body).into()
}

impl Transaction<'_> {
    pub fn start_request(&mut self, request: &Request) -> Step {
        if request.cell != *self.cell.name {
            return Step::Answer(
                self.create_answer(Err(create_collision_error(&request.cell, self.cell.name))),
            );
        }
        let step = self.deduplicate_request(request);
        if request.operation.creates_cell() && self.is_cell_absent() {
            // After `sequence_expired`, the client needs the true version as its `Cell-Since`.
            let is_refused = matches!(&step, Some(Step::Answer(Answer { result: Err(error), .. }))
                if error.code != ErrorCode::SequenceExpired);
            if !is_refused {
                self.clear_absence();
            }
        }
        if let Some(step) = step {
            return step;
        }
        if matches!(
            request.operation,
            Operation::Call { is_read_only: false, .. }
                | Operation::Send(_)
                | Operation::RestoreState(_)
        ) {
            self.exclude_new_cell_from_backup();
        }
        if let Some(answer) = self.refuse_expired_request(request) {
            return Step::Answer(answer);
        }
        // Some other operations read or replace the whole value.
        if !matches!(request.operation, Operation::Call { .. } | Operation::Send(_)) {
            self.store_sender_entries();
        }
        let result = match &request.operation {
            Operation::Call { method, payload, is_read_only, min_deployment } => {
                return Step::Run(self.create_invocation(
                    method,
                    payload,
                    self.describe_message(request),
                    *is_read_only,
                    *min_deployment,
                ));
            }
            Operation::ReadEvents { stream, start, current_values } => {
                self.cell.events().read_events(*stream, *start, *current_values).map(encode_body)
            }
            Operation::AccessConsumer(request) => {
                self.cell.events().access_consumer(request).map(encode_body)
            }
            Operation::ListSeries => {
                Ok(encode_body(list_series(&self.cell.value[Section::Metadata])))
            }
            Operation::ReadHistory(range) => self.cell.read_history(range).map(encode_body),
            Operation::GetVersion => Ok(Bytes::new()),
            Operation::Inspect => Ok(encode_body(self.describe_cell())),
            Operation::Scan { prefix, after, max_bytes } => {
                Ok(encode_body(self.scan_state(prefix, after.as_deref(), *max_bytes as usize)))
            }
            Operation::Transact { conditions, writes } => {
                self.write_state(conditions, writes).map(|()| Bytes::new())
            }
            // The cell exists only to store this outcome.
            Operation::Delete { .. }
            | Operation::RetryTimer { .. }
            | Operation::CancelTimer { .. }
            | Operation::ResetSenders { .. }
                if self.is_cell_empty() || self.is_cell_absent() =>
            {
                self.mark_cell_absent();
                Err(ErrorCode::UnknownCell
                    .with_message(format!("cell {} does not exist", self.cell.name)))
            }
            Operation::Delete { is_forced } => self.delete_cell(*is_forced).map(|()| Bytes::new()),
            Operation::RetryTimer { name } => {
                self.cell.timers().retry_timer(name).map(|()| Bytes::new())
            }
            Operation::CancelTimer { name } => {
                self.cell.timers().cancel_timer(name).map(|()| Bytes::new())
            }
            Operation::ResetSenders { senders } => self.reset_senders(senders).map(encode_body),
            Operation::Resume => {
                self.resume_pending_work();
                Ok(Bytes::new())
            }
            Operation::RaiseGeneration { generation } => {
                self.raise_generation(*generation);
                Ok(Bytes::new())
            }
            Operation::Send(send) => {
                return self.start_incoming_send(send, self.describe_message(request));
            }
            Operation::GetSourceProgress { destination } => {
                Ok(encode_body(self.cell.outbox().get_source_progress(*destination)))
            }
            Operation::Export { backup } => self.export_snapshot(*backup),
            Operation::ReleaseSnapshot { backup } => {
                self.release_snapshot(*backup);
                Ok(Bytes::new())
            }
            Operation::Import { value, settings } => {
                self.import_value(value, settings).map(|()| Bytes::new())
            }
            Operation::RestoreState(restoration) => {
                self.restore_state(restoration).map(|()| Bytes::new())
            }
            _ if !self.cell.name.is_directory() => Err(ErrorCode::InvalidRequest
                .with_message(format!("cell {} is not a directory cell", self.cell.name))),
            Operation::Register { name, config } => {
                self.register_cell(name, config).map(LookupResult::Present).map(encode_body)
            }
            Operation::Lookup { name, reads_time } => {
                self.look_up_cell(name, *reads_time).map(encode_body)
            }
            Operation::ListCells { after, limit } => {
                Ok(encode_body(self.list_cells(*after, *limit)))
            }
        };
        Step::Answer(self.record_result(request, result))
    }

    pub fn finish_request(&mut self, request: &Request, outcome: RunOutcome) -> Answer {
        if let Operation::Send(send) = &request.operation {
            return self.finish_incoming_send(send, outcome);
        }
        // The run may have waited for a worker, and its outcome for a majority.
        if let Some(answer) = self.refuse_expired_request(request) {
            return answer;
        }
        let is_read_only = matches!(request.operation, Operation::Call { is_read_only: true, .. });
        let kind = match request.message_id.map(|id| id.kind) {
            Some(SenderKind::Connection { .. }) => RunKind::Publish,
            _ => RunKind::Call,
        };
        let is_read_outdated = matches!(request.operation, Operation::Call { min_deployment, .. }
            if is_read_only && (1..outcome.deployment).contains(&min_deployment));
        let deferral = outcome.result.as_ref().ok().and_then(|effects| effects.deferral);
        if let Some(Err(error)) = deferral.map(|new| self.reserve_pending_reply(request, new)) {
            return self.create_answer(Err(error));
        }
        let mut result = self.apply_outcome(outcome, kind, is_read_only);
        // The method may write in the later deployment. A node would repeat a publish unchanged.
        if let Err(error) = &mut result
            && is_read_outdated
            && error.code == ErrorCode::HandlerError
            && matches!(kind, RunKind::Call)
        {
            *error = ErrorCode::Unavailable.with_message(format!(
                "the type was deployed during this read; retry. Its error was: {}",
                error.message
            ));
        }
        match (&request.operation, &result) {
            // Without a stored outcome, the node repeats the publish, and its successors wait for it.
            (_, Err(error)) if error.code == ErrorCode::Overloaded => {
                return self.create_answer(result);
            }
            // A read stays a read, even if it fails. An error record would list a deleted cell again.
            (_, Err(_)) if is_read_only || is_deleted(self.cell.value) => {
                self.cell.count_error(ErrorSource::Call)
            }
            (Operation::Call { method, .. }, Err(error)) => {
                self.cell.record_error(ErrorSource::Call, method, None, error)
            }
            (Operation::Call { method, .. }, Ok(_)) if let Some(deferral) = deferral => {
                return self.defer_reply(request, method, deferral);
            }
            _ => {}
        }
        self.record_result(request, result)
    }

    /// Stores the failure of a new request that has expired, so that its successors can run.
    fn refuse_expired_request(&mut self, request: &Request) -> Option<Answer> {
        let expiry = request.get_expiry()?;
        self.cell.clock.has_expired(expiry.start, expiry.lifetime_ms).then(|| {
            let message = format!(
                "the message did not run within its expiry of {} ms, and had no effect",
                expiry.lifetime_ms
            );
            self.record_result(request, Err(ErrorCode::Expired.with_message(message)))
        })
    }

    pub(super) fn create_answer(&self, result: Result<Bytes, CellError>) -> Answer {
        let version = if self.is_cell_absent() { 0 } else { self.cell.version() };
        Answer { version, is_duplicate: false, result }
    }

    fn describe_cell(&mut self) -> CellDescription {
        // An inspection does not wait for the clock. It then shows a remaining lifetime of zero.
        let _ = self.cell.events().update_current_values();
        let current_values = self.cell.events().list_current_values();
        let timers = self.cell.timers().describe_timers();
        let add_lifetime = |event: Event| (event.get_remaining_lifetime(&self.cell.clock), event);
        let (state, senders) =
            (&self.cell.value[Section::State], &self.cell.value[Section::Senders]);
        CellDescription {
            config: self.cell.header.config.clone(),
            ballot_round: self.cell.header.promised.round,
            deployment: self.cell.get_metadata(MetadataKey::Deployment),
            key_count: state.len() as u64,
            state_bytes: state.byte_count() as u64,
            sender_count: self.count_all_senders() as u64,
            sender_bytes: senders.byte_count() as u64,
            outbox_count: self.cell.value[Section::Outbox].len() as u64,
            is_deleted: is_deleted(self.cell.value),
            current_values: current_values.into_iter().map(add_lifetime).collect(),
            timers,
            errors: list_errors(self.cell.value),
        }
    }

    fn scan_state(&self, prefix: &[u8], after: Option<&[u8]>, max_bytes: usize) -> StatePage {
        let start =
            after.filter(|&after| after >= prefix).map_or(Bound::Included(prefix), Bound::Excluded);
        let (mut page, mut byte_count) = (StatePage::default(), 0);
        for (key, entry) in self.cell.value[Section::State]
            .iter_from(start)
            .take_while(|(key, _)| key.starts_with(prefix))
        {
            if byte_count >= max_bytes && !page.entries.is_empty() {
                page.has_more = true;
                break;
            }
            byte_count += key.len() + entry.len();
            page.entries.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(entry)));
        }
        page
    }

    fn write_state(
        &mut self,
        conditions: &[KeyState],
        writes: &[KeyState],
    ) -> Result<(), CellError> {
        let mut state = self.cell.value[Section::State].clone();
        if let Some((key, _)) =
            conditions.iter().find(|(key, expected)| state.get(key) != expected.as_deref())
        {
            return Err(ErrorCode::Conflict.with_message(format!(
                "key \"{}\" of cell {} does not have the expected value",
                key.escape_ascii(),
                self.cell.name
            )));
        }
        for (key, entry) in writes {
            state.set(key, entry.clone());
        }
        if state.byte_count() > MAX_SYSTEM_STATE_BYTES {
            return Err(ErrorCode::StateTooLarge.with_message(format!(
                "state of cell {} would be {} bytes, above the limit of {MAX_SYSTEM_STATE_BYTES}; nothing was changed",
                self.cell.name,
                state.byte_count()
            )));
        }
        self.cell.check_prefix_quota(&state, writes)?;
        writes.iter().for_each(|(key, entry)| self.cell.set(Section::State, key, entry.clone()));
        if state.is_empty() && self.cell.name.type_name() == cellswarm_types::MODULE_TYPE {
            self.mark_unused_cell_deleted();
        }
        self.evict_audit_entries();
        Ok(())
    }

    pub(super) fn raise_generation(&mut self, generation: u64) {
        self.cell.new_version = self.cell.new_version.max(get_generation_start(generation));
        self.cell.is_changed = true;
    }
}
