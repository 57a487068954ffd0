//! What a host knows of the first send of its cell to one sink.
//!
//! # Invariant
//!
//! An error other than `outcome_unknown` means that no attempt of any host can have had an effect.
//! A host transmits a send only after the removal of its predecessor is committed. So only the first
//! send that a host adopts can have been transmitted before.

use bytes::Bytes;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellError, ErrorCode, Expiry, SinkAttempt, SinkOutcome, SinkSendId, get_generation,
};

use super::outbox_sender::Source;
use crate::cell::outbox::{OutboxContent, OutboxKey, get_outbox_entry};

pub(super) struct SinkProgress {
    may_have_arrived: bool,
    has_failed: bool,
    /// Kept until the cell has the capacity for its callback.
    pub result: Option<Result<Bytes, CellError>>,
}

impl SinkProgress {
    /// `version` has committed the send.
    pub fn new(source: Source, version: u64) -> Self {
        let is_inherited = version <= source.adopted_version
            || get_generation(version) < get_generation(source.version);
        let may_have_arrived = is_inherited && !is_mutation_active("ignore_earlier_sink_attempts");
        Self { may_have_arrived, has_failed: false, result: None }
    }

    pub fn create_attempt(&self, source: Source, key: OutboxKey) -> SinkAttempt {
        let entry =
            get_outbox_entry(source.value, key).expect("the scan has dropped cancelled sends");
        let OutboxContent::SinkSend(idempotency_key, send) = entry.content else {
            unreachable!("only a send to a sink has a progress")
        };
        let OutboxKey { sequence, destination } = key;
        SinkAttempt {
            id: SinkSendId { source: source.name.id(), sequence, destination },
            destination: entry.destination,
            payload: send.content.payload,
            idempotency_key,
            catalog_revision: send.content.catalog_revision,
            expiry: send.content.expiry.map(|(start, lifetime_ms)| Expiry { start, lifetime_ms }),
            is_retry: self.has_failed,
            cause_id: send.cause.map(|cause| cause.id),
        }
    }

    pub fn record_outcome(&mut self, outcome: SinkOutcome) {
        match outcome {
            SinkOutcome::Deferred => {}
            SinkOutcome::Failed { may_have_arrived } => {
                self.may_have_arrived |= may_have_arrived;
                self.has_failed = true;
            }
            SinkOutcome::Finished(Err(error)) if self.may_have_arrived => {
                let cause = match error.code {
                    ErrorCode::Expired => "the send has expired",
                    _ => &error.message,
                };
                let message = format!("{cause}; an earlier attempt may have had an effect");
                self.result = Some(Err(ErrorCode::OutcomeUnknown.with_message(message)));
            }
            SinkOutcome::Finished(result) => self.result = Some(result),
        }
    }
}
