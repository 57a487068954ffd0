//! Sends the outcome of a deferred call to the ingresses that have asked this host for it.
//!
//! # Invariant
//!
//! An outcome leaves only when its version is committed. Everything else affects only timing, because
//! an ingress keeps asking.

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellError, CellResult, MAX_PENDING_REPLIES, MessageId, Timestamp, Version};

use super::Host;
use crate::cell::{Answer, FinishedCall};
use crate::context::Context;
use crate::inbound_request::{InboundKey, InboundRequest};
use crate::message::{Feedback, ForwardedReply, Message, ReplyStatus, ReturnPath};

/// Each call, and a hedge of it.
const MAX_WAITER_COUNT: usize = 2 * MAX_PENDING_REPLIES;

struct Waiter {
    message_id: MessageId,
    key: InboundKey,
    deadline: Timestamp,
    is_duplicate: bool,
    reset_count: u16,
    /// With the version that stores it.
    outcome: Option<(Version, CellResult)>,
}

#[derive(Default)]
pub(super) struct ReplyWaiters(Vec<Waiter>);

impl Host {
    /// `answer` tells `inbound` that its reply is pending.
    pub(super) fn add_reply_waiter(
        &mut self,
        now: Timestamp,
        inbound: &InboundRequest,
        answer: &CellError,
        reset_count: u16,
    ) {
        let Some(message_id) = inbound.forwarded.request.message_id else { return };
        let (key, deadline) = (inbound.get_key(), inbound.get_deadline());
        let ReplyWaiters(waiters) = &mut **self.reply_waiters.get_or_insert_default();
        waiters.retain(|waiter| waiter.key != key && waiter.deadline > now);
        if waiters.len() < MAX_WAITER_COUNT {
            let is_duplicate = answer.sequence.is_some();
            waiters.push(Waiter {
                message_id,
                key,
                deadline,
                is_duplicate,
                reset_count,
                outcome: None,
            });
        }
    }

    /// `calls` have their outcomes in the current version.
    pub(super) fn withhold_deferred_outcomes(
        &mut self,
        context: &Context,
        calls: Vec<FinishedCall>,
    ) {
        let (version, host) = (self.version, context.local_replica());
        for waiter in self.reply_waiters.iter_mut().flat_map(|waiters| &mut waiters.0) {
            if let Some((_, result)) =
                calls.iter().find(|(id, _)| id.is_same_message(&waiter.message_id))
            {
                let answer =
                    Answer { version, is_duplicate: waiter.is_duplicate, result: result.clone() };
                waiter.outcome = Some((version, answer.into_result(host, waiter.reset_count)));
            }
        }
    }

    pub(super) fn release_deferred_outcomes(&mut self, context: &mut Context) {
        let Some(waiters) = &mut self.reply_waiters else { return };
        let committed = self.replication.committed();
        waiters.0.retain_mut(|Waiter { key: (ingress, number), deadline, outcome, .. }| {
            let Some((_, result)) = outcome.take_if(|(version, _)| {
                Some(*version) <= committed || is_mutation_active("deferred_reply_before_commit")
            }) else {
                return *deadline > context.now;
            };
            let reply = ForwardedReply {
                number: *number,
                return_path: ReturnPath::new(),
                was_proposed: true,
                feedback: Feedback {
                    proxy: self.fan_in.assign_proxy(*ingress),
                    ..Feedback::default()
                },
                status: ReplyStatus::Completed(result),
            };
            context.send(*ingress, Message::Reply(reply));
            false
        });
        self.reply_waiters.take_if(|waiters| waiters.0.is_empty());
    }
}
