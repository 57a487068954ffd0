//! Predicts whether a queued request will run its handler. A wrong prediction costs only time.

use cellswarm_types::{Invocation, Operation, Request};
use rustc_hash::FxHashSet;

use super::Transaction;
use super::inbox::get_inbox_entry;

/// The sender and sequence of each request that is expected to have run.
#[derive(Default)]
pub(crate) struct ForecastIds(FxHashSet<(u64, u64)>);

impl Transaction<'_> {
    /// Returns the invocation that `request` will probably cause after those of `ids`, and adds it to
    /// them. Returns `None` for a duplicate, and if its predecessor is missing. Changes no value.
    pub fn forecast_run(
        &mut self,
        request: &Request,
        ForecastIds(ids): &mut ForecastIds,
    ) -> Option<Invocation> {
        let mut predecessor =
            request.get_stream_position().and_then(|position| position.predecessor);
        let mut try_add_id = |sender, sequence, is_stored: &mut dyn FnMut(u64) -> bool| {
            let mut is_settled =
                |sequence| ids.contains(&(sender, sequence)) || is_stored(sequence);
            (!is_settled(sequence) && predecessor.take().is_none_or(is_settled))
                .then(|| ids.insert((sender, sequence)))
        };
        match &request.operation {
            Operation::Call { method, payload, is_read_only, .. } => {
                for id in request.message_id.iter().chain(request.original_id.as_deref()) {
                    try_add_id(id.sender.0, id.sequence, &mut |sequence| {
                        self.is_sequence_settled(id, sequence)
                    })?;
                }
                Some(self.describe_invocation(
                    method,
                    payload,
                    self.describe_message(request),
                    *is_read_only,
                    0,
                ))
            }
            Operation::Send(send) => {
                let source = send.source.id();
                let highest =
                    get_inbox_entry(self.cell.value, source).map(|entry| entry.highest_sequence);
                try_add_id(source.0, send.sequence, &mut |sequence| Some(sequence) <= highest)?;
                Some(self.describe_invocation(
                    &send.content.method,
                    &send.content.payload,
                    self.describe_message(request),
                    false,
                    0,
                ))
            }
            _ => None,
        }
    }
}
