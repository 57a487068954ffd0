//! The deferred replies of one cell in a unit test, with the limit and expiry of a node.

use bytes::Bytes;
use cellswarm_types::{
    CellError, Deferral, Effects, MAX_PENDING_REPLIES, create_pending_limit_error,
    create_reply_expiry_error,
};

/// The method of a deferred call, and its outcome.
pub type DeferredOutcome = (String, Result<Bytes, CellError>);

/// Each method takes the time on a monotonic clock, in milliseconds.
#[derive(Clone, Default)]
pub struct ManualReplies {
    /// Each with its method and the time of its run.
    pending: Vec<(Deferral, String, u64)>,
    outcomes: Vec<DeferredOutcome>,
}

impl ManualReplies {
    /// Must precede [`Self::apply_effects`].
    pub fn check_capacity(&mut self, effects: &Effects, now_ms: u64) -> Result<(), CellError> {
        self.expire_replies(now_ms);
        let is_full = effects.deferral.is_some() && self.pending.len() >= MAX_PENDING_REPLIES;
        if is_full { Err(create_pending_limit_error()) } else { Ok(()) }
    }

    pub fn apply_effects(&mut self, method: &str, effects: &Effects, now_ms: u64) {
        for (id, reply) in &effects.deferred_replies {
            let answered = self.pending.extract_if(.., |(deferral, ..)| deferral.id == *id);
            self.outcomes.extend(answered.map(|(_, method, _)| (method, Ok(reply.clone()))));
        }
        self.pending.extend(effects.deferral.map(|deferral| (deferral, method.to_owned(), now_ms)));
    }

    /// `u64::MAX` expires all.
    pub fn expire_replies(&mut self, now_ms: u64) {
        let expired = self
            .pending
            .extract_if(.., |(deferral, _, start_ms)| now_ms - *start_ms >= deferral.lifetime_ms);
        self.outcomes.extend(expired.map(|(deferral, method, _)| {
            let error = create_reply_expiry_error(&method, deferral.lifetime_ms);
            (method, Err(error))
        }));
    }

    pub fn take_outcomes(&mut self, now_ms: u64) -> Vec<DeferredOutcome> {
        self.expire_replies(now_ms);
        std::mem::take(&mut self.outcomes)
    }
}
