//! Predicts the runs that queued requests will cause. A wrong prediction costs only time.

use cellswarm_types::{Invocation, Operation, Request, SenderKind};

use super::Transaction;
use super::inbox::get_inbox_entry;

impl Transaction<'_> {
    /// Appends an invocation to `output` for each of `requests` that will probably run. Changes nothing.
    pub fn forecast_runs<'a>(
        &mut self,
        requests: impl Iterator<Item = &'a Request>,
        output: &mut Vec<Invocation>,
    ) {
        let mut forecast_ids = Vec::new();
        for request in requests {
            let (method, payload, is_read_only) = match &request.operation {
                Operation::Call { method, payload, is_read_only, .. } => {
                    (method, payload, *is_read_only)
                }
                Operation::Send(send) => (&send.content.method, &send.content.payload, false),
                _ => continue,
            };
            if self.is_expected_to_run(request, &mut forecast_ids) {
                output.push(self.describe_invocation(method, payload, is_read_only, 0));
            }
        }
    }

    /// False for a duplicate, and for a request whose predecessor is missing. `forecast_ids` has the
    /// sender and sequence of each request for which this has returned true.
    fn is_expected_to_run(
        &mut self,
        request: &Request,
        forecast_ids: &mut Vec<(u64, u64)>,
    ) -> bool {
        let mut is_next =
            |sender, sequence, predecessor: Option<u64>, is_stored: &mut dyn FnMut(u64) -> bool| {
                let mut is_settled =
                    |sequence| forecast_ids.contains(&(sender, sequence)) || is_stored(sequence);
                let is_next = !is_settled(sequence) && predecessor.is_none_or(is_settled);
                forecast_ids.extend(is_next.then_some((sender, sequence)));
                is_next
            };
        if let Operation::Send(send) = &request.operation {
            let entry = get_inbox_entry(self.value, send.source.id());
            let highest_sequence = entry.map(|entry| entry.highest_sequence);
            return is_next(send.source.id().0, send.sequence, send.predecessor, &mut |sequence| {
                Some(sequence) <= highest_sequence
            });
        }
        request.message_id.iter().chain(request.original_id.as_deref()).all(|id| {
            let predecessor = match id.kind {
                SenderKind::Connection { predecessor, .. } => predecessor,
                _ => None,
            };
            is_next(id.sender.0, id.sequence, predecessor, &mut |sequence| {
                self.is_sequence_settled(id, sequence)
            })
        })
    }
}
