//! Decides on its arrival whether a call would wait for too long, and must be refused.
//!
//! The decision needs only the cell and the sender. A connection with a flood therefore has its calls
//! *prechecked* before it parses, authorizes and submits them. See journal/load-shedding.md.

use std::time::Duration;

use cellswarm_types::flow_control::{
    BUSY_TIME_PER_RETRY_DELAY, MAX_BURST_DURATION, MAX_CELL_WAIT, MAX_INGRESS_QUEUE_DELAY,
    MAX_LIMITED_CELL_WAIT, MAX_WAITING_CALLS, MIN_IDLE_DURATION, RESERVED_CALLS_PER_CELL,
};
use cellswarm_types::{CellError, CellId, Timestamp};
use rustc_hash::FxHashMap;

use super::flow::Flow;
use super::{Ingress, OverloadPolicy};
use crate::context::Context;
use crate::inbound_request::create_overload_error;
use crate::replica_table::ReplicaTable;

/// A call with [`OverloadPolicy::Refuse`] that has not joined a queue yet.
#[derive(Clone, Copy, Debug)]
pub struct OfferedCall {
    pub cell: CellId,
    /// The sender of its message ID, or 0.
    pub sender: u64,
}

/// Which of a list of [`OfferedCall`]s to submit.
#[derive(Debug)]
pub struct Precheck {
    /// One entry per call.
    pub is_accepted: Vec<bool>,
    /// The answer to each other call.
    pub refusal: CellError,
    /// True if the node has no spare capacity, and not only the cells of the refused calls.
    pub is_node_saturated: bool,
}

#[derive(Default)]
pub(super) struct LoadShedder {
    /// Since when requests have kept waiting for this node.
    busy_since: Option<Timestamp>,
    last_busy_at: Timestamp,
    /// In the current period of [`MAX_INGRESS_QUEUE_DELAY`], and in the previous one.
    answer_counts: [usize; 2],
    period_end: Timestamp,
    /// The calls that were accepted in this turn, and that their connections have yet to submit.
    prechecked_counts: FxHashMap<CellId, usize>,
    prechecked_total: usize,
}

impl LoadShedder {
    /// True while calls that would have to wait are refused.
    pub fn is_shedding(&self) -> bool {
        self.get_busy_duration() >= MAX_BURST_DURATION
    }

    pub fn get_retry_delay(&self) -> Duration {
        self.get_busy_duration() / BUSY_TIME_PER_RETRY_DELAY
    }

    pub fn record_answer(&mut self, now: Timestamp) {
        if now >= self.period_end {
            self.answer_counts = [0, self.answer_counts[0]];
            self.period_end = now + MAX_INGRESS_QUEUE_DELAY;
        }
        self.answer_counts[0] += 1;
    }

    /// `is_busy` is true if requests still wait for this node's capacity.
    pub fn finish_turn(&mut self, now: Timestamp, is_busy: bool) {
        if is_busy {
            self.busy_since.get_or_insert(now);
            self.last_busy_at = now;
        } else if !self.is_shedding() || now - self.last_busy_at >= MIN_IDLE_DURATION {
            self.busy_since = None;
        }
        (self.prechecked_counts, self.prechecked_total) = Default::default();
    }

    fn get_busy_duration(&self) -> Duration {
        self.last_busy_at - self.busy_since.unwrap_or(self.last_busy_at)
    }

    fn get_max_call_count(&self) -> usize {
        self.answer_counts.into_iter().fold(0, usize::max).min(MAX_WAITING_CALLS)
    }
}

impl Ingress {
    pub fn precheck_calls(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        calls: &[OfferedCall],
    ) -> Precheck {
        let mut refused_cell = None;
        let is_accepted = Vec::from_iter(calls.iter().map(|&call| {
            if self.is_exempt_from_precheck(context, replicas, call.cell) {
                return true;
            }
            let has_capacity = self.has_capacity_for_call(context, replicas, call);
            if has_capacity {
                let shedder = &mut self.admission.shedder;
                *shedder.prechecked_counts.entry(call.cell).or_default() += 1;
                shedder.prechecked_total += 1;
            } else {
                refused_cell = Some(call.cell);
                self.admission.record_refusal(call.cell);
                context.node.statistics.overloaded_total += 1;
            }
            has_capacity
        }));
        let retry_delay =
            refused_cell.map(|cell| self.admission.compute_retry_delay(context.now, cell));
        Precheck {
            is_accepted,
            refusal: create_overload_error(retry_delay.unwrap_or_default()),
            is_node_saturated: self.is_shedding(),
        }
    }

    /// A precheck refuses only with `overloaded`, so admission decides on a call without a majority.
    pub(super) fn is_exempt_from_precheck(
        &self,
        context: &Context,
        replicas: &ReplicaTable,
        cell: CellId,
    ) -> bool {
        // This spares an overloaded node the placement of each call while its cells answer.
        (!self.suspended.is_empty() || self.admission.get_flow(cell).is_some_and(Flow::is_stalled))
            && self.lacks_majority(context, replicas, cell)
    }

    pub(super) fn has_capacity_for_call(
        &self,
        context: &Context,
        replicas: &ReplicaTable,
        call: OfferedCall,
    ) -> bool {
        let (admission, shedder) = (&self.admission, &self.admission.shedder);
        let flow = admission.get_flow(call.cell);
        let queue = flow.map(Flow::get_arrival_queue);
        let is_stalled = flow.is_some_and(Flow::is_stalled);
        let is_limited = flow.is_some_and(Flow::is_limited);
        let max_wait = if is_limited { MAX_LIMITED_CELL_WAIT } else { MAX_CELL_WAIT };
        let is_overdue = queue
            .and_then(|queue| queue.front())
            .is_some_and(|first| context.now - first.arrived_at > max_wait);
        if is_stalled
            && !self.has_capacity_in_backlog(context, OverloadPolicy::Refuse, 0)
            && !self.has_reserve_in_backlog(context, replicas, call.cell)
        {
            return false;
        } else if !shedder.is_shedding() {
            return !(is_overdue && is_limited);
        } else if is_overdue {
            return false;
        }
        let call_count = queue.map_or(0, |queue| queue.len())
            + shedder.prechecked_counts.get(&call.cell).unwrap_or(&0);
        if call_count == 0 {
            return admission.has_capacity_for_cell(call, shedder.prechecked_counts.len());
        }
        // Overload leaves no spare capacity for the backlog of an outage.
        !is_stalled
            && (admission.count_waiting_calls() + shedder.prechecked_total
                < shedder.get_max_call_count()
                || call_count < RESERVED_CALLS_PER_CELL && !admission.is_above_share(call.cell))
    }
}
