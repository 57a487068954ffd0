//! Holds back a call with large effects while the node has no memory for them, or its links no room.
//!
//! Only a run shows the size of its effects. So its outcome is discarded, and the call runs again
//! later or is refused. Timers and sends never wait.

use std::collections::VecDeque;

use cellswarm_types::memory::{UNSYNCED_LOG_BYTES, reduce_client_limit};
use cellswarm_types::{RunOutcome, Timestamp, WorkClass};
use smallvec::SmallVec;

use super::Host;
use super::execution::Job;
use crate::context::Context;
use crate::inbound_request::InboundRequest;
use crate::record::ReplicaRecord;
use crate::scheduler::LARGE_WRITE_RETRY_INTERVAL;

/// A call with over [`MAX_SMALL_EFFECT_BYTES`] of effects waits while all cells together have this much.
const MAX_NODE_UNCOMMITTED_BYTES: usize = UNSYNCED_LOG_BYTES / 2;
pub(super) const MAX_SMALL_EFFECT_BYTES: usize = 16 << 10;

/// A delta that the followers have committed stays in memory until the local log has it too.
fn has_delta_memory(context: &Context) -> bool {
    context.node.uncommitted_delta_bytes.max(context.environment.count_unsynced_bytes())
        < reduce_client_limit(MAX_NODE_UNCOMMITTED_BYTES, context.node.memory.is_under_pressure)
}

fn has_link_capacity(context: &mut Context, record: &ReplicaRecord) -> bool {
    let members = record.config().members.iter().copied();
    let backlogs: SmallVec<[usize; 7]> = members
        .filter(|&member| !context.has_failed(member) && !context.is_degraded(member))
        .map(|member| context.environment.count_transfer_bytes(member))
        .collect();
    context.node.scheduler.large_writes.has_capacity(context.now, backlogs.into_iter())
}

/// The ingress would only repeat a publish, and a refusal reorders its stream.
fn is_refusable(call: &InboundRequest) -> bool {
    call.get_class() > WorkClass::Committed
        && call.forwarded.request.get_stream_position().is_none()
}

fn would_miss_deadline(context: &Context, call: &InboundRequest) -> bool {
    context.node.scheduler.large_writes.would_miss_deadline(context.now, call.get_deadline())
        && is_refusable(call)
}

impl Host {
    /// Refuses the first calls of `queue`, which wait for a large change or for room for one, if they
    /// might time out. Returns the time of the next check.
    pub(super) fn refuse_late_calls(
        &mut self,
        context: &mut Context,
        queue: &mut VecDeque<InboundRequest>,
    ) -> Option<Timestamp> {
        while let Some(call) = queue.pop_front_if(|first| would_miss_deadline(context, first)) {
            call.refuse(context, self.admission.create_refusal_feedback(context.now));
            // The next call may be small.
            self.expected_delta_bytes = 0;
        }
        queue.front().is_some_and(is_refusable).then(|| context.now + LARGE_WRITE_RETRY_INTERVAL)
    }

    /// Returns the time of the next attempt, if the next step would repeat a call with large effects
    /// for which there is still no room. Refuses that call once it has waited too long.
    pub(super) fn delay_large_write(
        &mut self,
        context: &mut Context,
        record: &ReplicaRecord,
        queue: &mut VecDeque<InboundRequest>,
    ) -> Option<Timestamp> {
        if self.expected_delta_bytes == 0
            || self.deferred_job.is_some()
            || queue.iter().any(|inbound| inbound.get_class() <= WorkClass::Committed)
            || self.is_timer_due(context, record)
            || self.has_send_results()
        {
            return None;
        }
        self.refuse_late_calls(context, queue);
        if self.expected_delta_bytes == 0 {
            return Some(context.now);
        }
        let (now, has_capacity) = (context.now, has_link_capacity(context, record));
        if has_capacity && has_delta_memory(context) {
            let effect_bytes = self.expected_delta_bytes as usize;
            context.node.scheduler.large_writes.record_repetition(now, effect_bytes);
            return None;
        }
        let large_writes = &mut context.node.scheduler.large_writes;
        let refused = queue.pop_front_if(|first| {
            !has_capacity
                && is_refusable(first)
                && large_writes.try_refuse_call(now, first.received_at, first.get_deadline())
        });
        let Some(refused) = refused else { return Some(now + LARGE_WRITE_RETRY_INTERVAL) };
        refused.refuse(context, self.admission.create_refusal_feedback(now));
        // The next call may be small.
        self.expected_delta_bytes = 0;
        Some(now)
    }

    /// Returns false if `outcome` must be discarded, and its call repeated once there is room.
    pub(super) fn try_admit_effects(
        &mut self,
        context: &mut Context,
        record: &ReplicaRecord,
        job: &Job,
        outcome: &RunOutcome,
    ) -> bool {
        let is_repetition = std::mem::take(&mut self.expected_delta_bytes) > 0;
        let effect_bytes = outcome.estimate_memory_bytes();
        if outcome.is_read_only || effect_bytes <= MAX_SMALL_EFFECT_BYTES {
            return true;
        }
        let is_admitted = match job {
            Job::Request(call) if !is_repetition && call.get_class() > WorkClass::Committed => {
                has_delta_memory(context)
                    && has_link_capacity(context, record)
                    && !would_miss_deadline(context, call)
            }
            _ => true,
        };
        if is_admitted {
            context.node.scheduler.large_writes.record_admission(context.now, effect_bytes);
        } else {
            self.expected_delta_bytes = effect_bytes as u32;
        }
        is_admitted
    }
}
