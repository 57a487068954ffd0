//! Keeps a host without a majority from proposing the effect of a message that has an expiry.
//!
//! A proposal cannot be withdrawn: it may commit whenever the majority returns. So the outcome of the
//! message's run waits for the commit of a version that was proposed after it arrived, and is
//! discarded if it has expired by then. A confirmation round would not detect stalled disks. Only
//! a majority that is lost between the two commits can still delay the effect.

use std::time::Duration;

use cellswarm_types::{Operation, RunOutcome, Timestamp, Version};

use super::Host;
use super::execution::Job;
use crate::context::Context;

/// For this long, a passed check also covers the other messages that had arrived before it.
const REUSE_DURATION: Duration = Duration::from_millis(100);

pub(super) struct MajorityCheck {
    started_at: Timestamp,
    version: Version,
    /// `None` while the host's deferred job holds the outcome that started the check.
    passed_at: Option<Timestamp>,
}

impl Host {
    /// True if `outcome` may be applied now. Otherwise starts a check, and the caller must defer `job`.
    pub(super) fn pass_majority_check(
        &mut self,
        context: &Context,
        job: &Job,
        outcome: &RunOutcome,
    ) -> bool {
        let Job::Request(inbound) = job else { return true };
        let request = &inbound.forwarded.request;
        let has_expiry = match &request.operation {
            Operation::Send(send) => send.content.expiry.is_some(),
            _ => request.get_expiry().is_some(),
        };
        if !has_expiry || outcome.result.is_err() || outcome.is_read_only {
            return true;
        }
        if let Some(check) = &mut self.majority_check
            && inbound.received_at <= check.started_at
            && context.now - *check.passed_at.get_or_insert(context.now) <= REUSE_DURATION
        {
            return true;
        }
        if !self.has_unproposed_changes() {
            self.version += 1;
        }
        let check =
            MajorityCheck { started_at: context.now, version: self.version, passed_at: None };
        self.majority_check = Some(Box::new(check));
        false
    }

    /// True while the outcome of the deferred job must wait.
    pub(super) fn is_awaiting_majority(&self) -> bool {
        self.majority_check.as_ref().is_some_and(|check| {
            check.passed_at.is_none() && self.replication.committed() < Some(check.version)
        })
    }
}
