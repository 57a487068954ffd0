//! Retransmits a connection's requests to a cell in their order.
//!
//! A host drops a request whose predecessor has not arrived. If each of 64 such requests were
//! repeated on its own timer, most copies would be dropped again. So only the first is repeated,
//! and its answer sends the others.

use cellswarm_types::SenderKind;

use super::{Ingress, PendingRequest};
use crate::context::Context;
use crate::replica_table::ReplicaTable;

impl PendingRequest {
    fn get_predecessor(&self) -> Option<u64> {
        match self.submission.request.message_id?.kind {
            SenderKind::Connection { predecessor, .. } => predecessor,
            _ => None,
        }
    }
}

impl Ingress {
    /// True if request `counter` cannot take effect before an earlier one that is still pending.
    pub(super) fn awaits_predecessor(&self, counter: u64) -> bool {
        let Some(pending) = self.pending.get(&counter) else { return false };
        let Some(sequence) = pending.get_predecessor() else { return false };
        let counters = self.counters_by_cell[&pending.cell].iter().rev();
        counters.map(|other| &self.pending[other]).any(|other| {
            other.sender == pending.sender
                && other.submission.request.message_id.is_some_and(|id| id.sequence == sequence)
        })
    }

    /// Sends the successors of `answered` that its host does not hold, in order.
    pub(super) fn resend_successors(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        answered: &PendingRequest,
    ) {
        let kind = answered.submission.request.message_id.map(|id| id.kind);
        if !answered.was_retried || !matches!(kind, Some(SenderKind::Connection { .. })) {
            return;
        }
        for counter in self.counters_by_cell.get(&answered.cell).cloned().unwrap_or_default() {
            if let Some(other) = self.pending.get_mut(&counter)
                && other.sender == answered.sender
                && other.get_predecessor().is_some()
                && (other.open_copy_count == 0 || other.destination != answered.destination)
            {
                (other.destination, other.resend_at) = (None, context.now);
                self.route_request(context, replicas, counter);
            }
        }
    }
}
