//! Prepares a handler's run, and applies all of its effects or none.

use std::sync::Arc;

use bytes::Bytes;
use cellswarm_types::history::check_series_changes;
use cellswarm_types::{
    CellError, DeploymentNumber, Invocation, MessageContext, MessageKind, Operation, Request,
    RunKind, RunOutcome, Section,
};

use super::timers::RetryCondition;
use super::{MetadataKey, Transaction, count_sender_resets};

/// Error messages are stored in replies and events, so they are truncated to this length.
const MAX_ERROR_MESSAGE_BYTES: usize = 2048;

impl Transaction<'_> {
    /// `request` is a call or a send.
    pub(super) fn describe_message(&self, request: &Request) -> MessageContext {
        match &request.operation {
            Operation::Send(send) => MessageContext {
                kind: MessageKind::Send,
                source: Some(send.source.clone()),
                cause: request.get_cause().cloned(),
            },
            _ => {
                let mut message = MessageContext::from_call(
                    request.get_cause(),
                    self.cell.clock.calendar.unix_ms,
                );
                if let Some(cause) = &mut message.cause
                    && let reset_count @ 1.. = count_sender_resets(self.cell.value, request)
                {
                    Arc::make_mut(cause).id = cause.id.add_resets(reset_count);
                }
                message
            }
        }
    }

    /// The caller sets `run_id` and `random_seed`.
    pub(super) fn create_invocation(
        &mut self,
        method: &str,
        payload: &Bytes,
        message: MessageContext,
        is_read_only: bool,
        min_deployment: DeploymentNumber,
    ) -> Invocation {
        self.cell.store_inherited_limit();
        self.describe_invocation(method, payload, message, is_read_only, min_deployment)
    }

    /// Returns what [`Self::create_invocation`] would, and changes nothing.
    pub(super) fn describe_invocation(
        &self,
        method: &str,
        payload: &Bytes,
        message: MessageContext,
        is_read_only: bool,
        min_deployment: DeploymentNumber,
    ) -> Invocation {
        Invocation {
            message,
            state: self.cell.value[Section::State].clone(),
            is_read_only,
            min_deployment: min_deployment.max(self.cell.get_metadata(MetadataKey::Deployment)),
            state_deployment: self.cell.get_metadata(MetadataKey::StateDeployment),
            state_version: self.cell.get_metadata(MetadataKey::StateVersion),
            time: self.cell.clock.swarm_time,
            calendar: self.cell.clock.calendar.clone(),
            ..Invocation::new(self.cell.name.clone(), method, payload.clone())
        }
    }

    /// Returns the handler's reply.
    pub(super) fn apply_outcome(
        &mut self,
        outcome: RunOutcome,
        kind: RunKind,
        is_read_only: bool,
    ) -> Result<Bytes, CellError> {
        self.cell.cause = outcome.cause;
        // A read or a failure also shows a deployment to the client, so the cell may not go back.
        if outcome.deployment > self.cell.get_metadata(MetadataKey::Deployment) {
            self.cell.set_metadata(MetadataKey::Deployment, outcome.deployment);
        }
        outcome.log_lines.into_iter().for_each(|line| self.cell.events().append_log_line(line));
        if outcome.has_read_time {
            self.cell.store_calendar_bound(is_read_only);
        }
        // Only the code knows whether the method of a send, a timer or a callback is read-only.
        if outcome.is_read_only && !is_read_only {
            self.mark_unused_cell_deleted();
        }
        let effects = outcome.result.map_err(|mut error| {
            error.message.truncate(error.message.floor_char_boundary(MAX_ERROR_MESSAGE_BYTES));
            error
        })?;
        if is_read_only || outcome.is_read_only {
            return Ok(effects.reply);
        }
        let admissions = self.cell.outbox().admit_sends(&effects.sends, kind)?;
        self.cell.timers().check_timer_changes(&effects.timers)?;
        check_series_changes(&self.cell.value[Section::Metadata], &effects.series_changes)?;
        self.cell.events().reserve_event_capacity(&effects.events)?;

        // A one-shot timer parks only the timers that were due before it.
        if kind != RunKind::OneShotTimer {
            self.cell.timers().park_overtaken_failures(&effects);
        }
        let condition = (!effects.timers.is_empty()).then(|| RetryCondition::from_setter(&effects));
        self.cell.set_metadata(MetadataKey::StateDeployment, outcome.deployment);
        effects
            .state_version
            .inspect(|&version| self.cell.set_metadata(MetadataKey::StateVersion, version));
        effects
            .writes
            .into_iter()
            .for_each(|(key, entry)| self.cell.set(Section::State, &key, entry));
        effects.range_writes.iter().for_each(|write| self.cell.write_range(write));
        effects.state_id.inspect(|&id| self.cell.value[Section::State].set_content_id(id));
        self.cell.apply_series_changes(&effects.series_changes);
        self.apply_deferred_replies(effects.deferred_replies);
        effects.events.into_iter().for_each(|event| self.cell.events().publish_event(event));
        std::iter::zip(effects.sends, admissions)
            .for_each(|(send, admission)| self.cell.outbox().enqueue_send(send, admission));
        if !effects.timers.is_empty() {
            self.cell.timers().anchor_delays();
        }
        self.cell.timers().apply_timer_changes(effects.timers, condition.as_ref());
        Ok(effects.reply)
    }
}
