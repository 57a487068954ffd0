//! Drives a host's [`OutboxSender`](super::outbox_sender::OutboxSender) and
//! [`InboxEvictor`](super::inbox_evictor::InboxEvictor), and applies their results to the cell.

use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellId, CellName, CellResult, Request, SinkOutcome, SinkSendId, Timestamp, Version,
};

use super::Host;
use super::outbox_sender::Source;
use super::send_window::SendOutcome;
use crate::cell::inbox::needs_inbox_eviction;
use crate::cell::outbox::OutboxKey;
use crate::context::Context;
use crate::ingress::{Caller, Submission};
use crate::message::Origin;
use crate::record::ReplicaRecord;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Identifies a request that a host makes for its cell.
#[derive(Clone, Copy)]
pub(crate) enum HostRequestKey {
    Send(OutboxKey),
    /// The check that the send `key` is still pending after its destination's version `since`.
    OwnProgress {
        key: OutboxKey,
        since: Version,
    },
    SourceProgress(CellId),
}

pub(super) fn submit_host_request(
    context: &mut Context,
    cell: CellId,
    key: HostRequestKey,
    request: Request,
) {
    context.node.submissions.push_back(Submission {
        caller: Caller::Outbox { source: cell, key },
        request,
        origin: Origin::Outbox,
        deadline: context.now + REQUEST_TIMEOUT,
    });
}

impl Host {
    pub fn handle_send_result(
        &mut self,
        context: &mut Context,
        cell: &CellName,
        key: HostRequestKey,
        result: CellResult,
    ) {
        match (key, &mut self.outbox, &mut self.inbox) {
            (HostRequestKey::Send(key), Some(outbox), _) => {
                outbox.handle_send_result(context, cell, key, result)
            }
            (HostRequestKey::OwnProgress { key, since }, Some(outbox), _) => {
                outbox.handle_own_progress(context.now, key, since, result)
            }
            (HostRequestKey::SourceProgress(source), _, Some(inbox)) => {
                inbox.handle_result(source, result)
            }
            _ => {}
        }
    }

    pub fn handle_sink_outcome(&mut self, now: Timestamp, id: SinkSendId, outcome: SinkOutcome) {
        if let Some(outbox) = &mut self.outbox {
            let key = OutboxKey { sequence: id.sequence, destination: id.destination };
            outbox.handle_sink_outcome(now, key, outcome);
        }
    }

    /// True while the cell fails incoming sends to end a deadlock in a cycle of full outboxes.
    pub fn has_deadlocked_sends(&self) -> bool {
        self.outbox.as_ref().is_some_and(|outbox| outbox.is_failing_sends())
    }

    pub(super) fn has_send_results(&self) -> bool {
        self.outbox.as_ref().is_some_and(|outbox| outbox.has_outcomes())
            || self.inbox.as_ref().is_some_and(|inbox| !inbox.answers.is_empty())
    }

    pub(super) fn apply_send_result(&mut self, context: &mut Context, record: &mut ReplicaRecord) {
        if let Some(outbox) = &mut self.outbox
            && let Some((key, SendOutcome { result, backup })) =
                outbox.take_outcome(self.version + 1)
        {
            // The window expects the removal in the next version, which only a change creates.
            let previous_version = self.version;
            let is_removed = self.transact(context, record, |transaction| {
                if !is_mutation_active("receipt_omits_backup_number") {
                    transaction.take_snapshot(backup);
                }
                transaction.cell.outbox().finish_send(key, &result)
            });
            if let Some(outbox) = &mut self.outbox
                && (!is_removed || self.version == previous_version)
            {
                outbox.postpone_send(context.now, key, self.version);
            }
        } else if let Some(inbox) = &mut self.inbox
            && let Some((source, progress)) = inbox.answers.pop()
        {
            self.transact(context, record, |transaction| {
                transaction.release_inbox_entry(source, progress)
            });
        }
    }

    /// Returns the time of the next scan of the outbox.
    pub(super) fn submit_sends(
        &mut self,
        context: &mut Context,
        record: &mut ReplicaRecord,
    ) -> Option<Timestamp> {
        if !self.pending_work.as_ref().is_some_and(|work| work.has_sends) {
            return None;
        }
        let (outbox, committed) =
            (self.outbox.get_or_insert_default(), self.replication.committed());
        if outbox.is_scan_due(context.now, committed) || is_mutation_active("send_before_commit") {
            let (header, value) = record.load_partial_value(context)?;
            let had_outcomes = outbox.has_outcomes();
            let (version, adopted_version) = (self.version, self.adopted_version);
            let source = Source { name: &header.name, value, version, committed, adopted_version };
            outbox.scan_outbox(context, source);
            if outbox.has_outcomes() && !had_outcomes {
                return Some(context.now);
            }
        }
        outbox.next_scan_at()
    }

    /// Returns the time of the next pass over the inbox.
    pub(super) fn query_sources(
        &mut self,
        context: &mut Context,
        record: &mut ReplicaRecord,
    ) -> Option<Timestamp> {
        if !self.may_need_inbox_eviction {
            return None;
        }
        let cell = record.cell;
        let (_, value) = record.load_partial_value(context)?;
        if !needs_inbox_eviction(value, context.settings.max_inbox_bytes) {
            // The run of a send may still add an entry.
            self.may_need_inbox_eviction = self.deferred_job.is_some();
            return None;
        }
        self.inbox.get_or_insert_default().query_sources(context, cell, value)
    }
}
