//! Delivers a cell's committed sends, in order per destination, through the local ingress.
//!
//! Sends to one destination are pipelined: each names its predecessor, and the destination drops
//! one that arrives early. Deduplication at the destination makes any repetition harmless.

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellError, CellId, CellResult, ErrorCode, MessageId, Operation, Request, SenderId, Timestamp,
    Value, Version,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::cell::outbox::{OutboxContent, OutboxKey, get_outbox_entry, list_outbox_keys};
use crate::context::Context;
use crate::ingress::{Caller, Submission};
use crate::message::Origin;

const SEND_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_SENDS_IN_FLIGHT: usize = 256;
/// Above this count only the first send of each destination starts, so that a few unavailable
/// destinations cannot block the others.
const MAX_PIPELINED_SENDS: usize = 64;

#[derive(Default)]
pub(crate) struct OutboxSender {
    /// The sequences that were submitted and are still in the outbox.
    in_flight: FxHashSet<u64>,
    /// Answered sends, to be removed from the outbox.
    finished: VecDeque<(OutboxKey, Option<CellError>)>,
    /// The version and sequence of each removal that may not be committed yet.
    removals: VecDeque<(Version, u64)>,
    /// The committed version at the last scan of the outbox.
    scanned_version: Option<Version>,
    retry_at: Option<Timestamp>,
}

impl OutboxSender {
    pub fn retry_at(&self) -> Option<Timestamp> {
        self.retry_at
    }

    pub fn has_finished_sends(&self) -> bool {
        !self.finished.is_empty()
    }

    pub fn is_scan_due(&self, now: Timestamp, committed: Option<Version>) -> bool {
        self.retry_at.map_or(committed > self.scanned_version, |time| time <= now)
    }

    pub fn handle_result(&mut self, now: Timestamp, key: OutboxKey, result: CellResult) {
        use ErrorCode::*;
        match result.err() {
            Some(CellError { code: Unavailable | Overloaded | OutboxFull, .. }) => {
                self.in_flight.remove(&key.sequence);
                self.retry_at.get_or_insert(now + RETRY_DELAY);
            }
            // The destination forgets a sequence only after it has applied a later one.
            Some(CellError { code: AlreadyApplied | SequenceExpired, .. }) => {
                self.finished.push_back((key, None))
            }
            error => self.finished.push_back((key, error)),
        }
    }

    /// Returns an answered send, which the caller must remove from the outbox in `version`.
    pub fn take_finished_send(
        &mut self,
        version: Version,
    ) -> Option<(OutboxKey, Option<CellError>)> {
        let (key, error) = self.finished.pop_front()?;
        self.in_flight.remove(&key.sequence);
        self.removals.push_back((version, key.sequence));
        Some((key, error))
    }

    /// Submits the committed entries of the outbox in `value` that are not in flight.
    pub fn submit_sends(
        &mut self,
        context: &mut Context,
        source: CellId,
        value: &Value,
        committed: Option<Version>,
    ) {
        (self.scanned_version, self.retry_at) = (committed, None);
        self.removals.retain(|&(version, _)| Some(version) > committed);
        // A later host may repeat any send whose removal is not committed.
        let first_sequence = list_outbox_keys(value).next().map(|key| key.sequence);
        let Some(lowest_sequence) =
            self.removals.iter().map(|removal| removal.1).chain(first_sequence).min()
        else {
            return;
        };
        let mut last_sequences = FxHashMap::default();
        for key in list_outbox_keys(value) {
            let predecessor = last_sequences.insert(key.destination, key.sequence);
            let limit =
                if predecessor.is_some() { MAX_PIPELINED_SENDS } else { MAX_SENDS_IN_FLIGHT };
            if self.in_flight.len() >= limit || self.in_flight.contains(&key.sequence) {
                continue;
            }
            let Some(entry) = get_outbox_entry(value, key) else { continue };
            if Some(entry.version) > committed && !is_mutation_active("send_before_commit") {
                return;
            }
            let (operation, message_id) = match entry.content {
                OutboxContent::Activation { due_time }
                    if due_time > context.environment.get_swarm_time() =>
                {
                    self.retry_at = Some(context.now + RETRY_DELAY);
                    return;
                }
                OutboxContent::Activation { .. } => (Operation::GetVersion, None),
                OutboxContent::Call { method, payload } => {
                    let retry_window = Some(key.sequence - lowest_sequence);
                    let id = MessageId {
                        retry_window,
                        ..MessageId::new(SenderId(!source.0), key.sequence)
                    };
                    (
                        Operation::Call { method, payload, is_read_only: false, min_deployment: 0 },
                        Some(id),
                    )
                }
            };
            self.in_flight.insert(key.sequence);
            context.node.submissions.push_back(Submission {
                caller: Caller::Outbox { source, key },
                request: Request {
                    cell: entry.destination,
                    message_id,
                    original_id: None,
                    operation,
                },
                origin: Origin::Outbox {
                    predecessor: predecessor.filter(|_| !is_mutation_active("send_out_of_order")),
                },
                deadline: context.now + SEND_TIMEOUT,
            });
        }
    }
}
