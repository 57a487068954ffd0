//! Applies the results of calls to their publishes, and stores the receipts of QoS 2.

use std::task::{Context, Poll};

use cellswarm_types::ErrorCode;

use super::PublishQueue;
use super::pending_publish::{PendingPublish, Progress, RouteState};
use super::receipts::Receipt;
use crate::connection::ConnectionContext;
use crate::drops::DropReason;
use crate::session::Session;
use crate::wire::CloseReason;

impl PublishQueue {
    /// Returns true if any call had a result.
    pub(super) fn poll_results(
        &mut self,
        context: &mut Context,
        connection: &ConnectionContext,
    ) -> Result<bool, CloseReason> {
        let mut has_result = false;
        while let Poll::Ready(outcomes) =
            self.calls.poll_outcomes(context, &connection.session, connection.now)
        {
            has_result = true;
            for (sequence, outcome) in outcomes? {
                self.handle_outcome(&connection.session, sequence, outcome);
            }
        }
        Ok(has_result)
    }

    pub(super) fn handle_outcome(
        &mut self,
        session: &Session,
        sequence: u64,
        outcome: Result<(), DropReason>,
    ) {
        let index = self.pending.partition_point(|pending| pending.sequences.end <= sequence);
        let pending = &mut self.pending[index];
        pending.open_call_count -= 1;
        pending.progress.has_committed_call |= outcome.is_ok();
        match outcome {
            Ok(()) => _ = session.server.metrics.committed_publishes.inc(),
            Err(reason) => pending.record_drop(session, reason),
        }
    }

    pub(super) fn store_receipts(&mut self, connection: &mut ConnectionContext) {
        for pending in self.pending.iter_mut().filter(|pending| pending.needs_receipt) {
            pending.needs_receipt = false;
            let PendingPublish { publish, sequences, progress, routes, has_earlier_calls, .. } =
                pending;
            if let Some(reason) = self.receipts.get_failure_reason(publish) {
                self.calls.remove_calls(sequences);
                *progress = Progress {
                    arrival_index: progress.arrival_index,
                    drop_reason: Some(reason.into()),
                    ..Progress::default()
                };
                let state = std::mem::replace(&mut pending.route_state, RouteState::Accepted);
                self.outdated_count -= usize::from(matches!(state, RouteState::Outdated));
                pending.open_call_count = 0;
                continue;
            }
            let packet_id = publish.packet_id.expect("a QoS 2 publish has a packet ID");
            // A client that was told of no session may have discarded its packet IDs.
            let may_be_resent =
                publish.dup || self.is_session_present || progress.receipt_revision.is_some();
            let mut receipt = match self.receipts.find_receipt(publish) {
                Some(stored) if may_be_resent => stored.clone(),
                _ => Receipt::new(
                    publish,
                    sequences.start,
                    connection.session.server.get_swarm_time(),
                ),
            };
            if *has_earlier_calls {
                // It only gains routes.
            } else if receipt.shares_connection(sequences.start) {
                // This connection has withdrawn the calls of the pinned routes before their submission.
                receipt.routes = Default::default();
            } else if progress.pinned_routes.is_none()
                && let Some(table) = receipt.routes.build_replacement(routes, &publish.topic)
            {
                // It was resolved before the record was loaded, or the routes have changed since.
                progress.pinned_routes = Some(table.into());
                pending.discard_calls(&mut self.calls);
                self.outdated_count += usize::from(pending.mark_outdated());
                // The later publishes must follow it.
                return;
            }
            if receipt.legacy_calls.is_empty() {
                receipt.routes.pin_routes(routes, &publish.topic, &progress.called_routes);
            }
            let revision =
                self.receipts.store_receipt(&mut connection.record, packet_id, receipt.clone());
            let revision = revision.max(progress.receipt_revision.unwrap_or_default());
            progress.receipt_revision = Some(revision);
            let calls = self.calls.release_calls(sequences, revision, |route_hash| {
                self.receipts.build_message_id(&receipt, connection.session.client_key, route_hash)
            });
            for sequence in receipt.legacy_calls.list_substitutes(&calls) {
                self.calls.remove_calls(&(sequence..sequence + 1));
                pending.open_call_count -= 1;
                let message = "the original of this resend may have run before its route changed";
                pending.record_drop(
                    &connection.session,
                    ErrorCode::AlreadyApplied.with_message(message).into(),
                );
            }
        }
    }
}
