//! Reduces an idle host to a few bits, and resumes it under the same ballot.

use cellswarm_types::ValueStatus;
use cellswarm_types::mutation::is_mutation_active;

use super::{Host, PendingWork};
use crate::cell::timers::TimerQueue;
use crate::context::Context;
use crate::packing::PackedTimers;
use crate::record::{ReplicaRecord, VoteSet};

impl Host {
    /// If the host has no work except distant timers, and expects no answer, returns the members that lack its last value.
    pub fn describe_idle_state(&self, context: &Context) -> Option<VoteSet> {
        let is_work_distant = |work: &PendingWork| match work.get_only_timers() {
            Some(queue) => PackedTimers::can_store_queue(queue, &context.environment.read_clock()),
            None => work.get_status() == ValueStatus::Idle,
        };
        let is_idle = self.is_idle()
            && !self.is_using_value()
            && self.pending_work.as_ref().is_some_and(is_work_distant)
            && self.activation.is_none()
            && self.handover.is_none()
            && self.outbox.is_none()
            && !self.may_need_inbox_eviction
            && self.reorder_buffer.is_empty()
            && self.reply_waiters.is_none()
            && self.event_gate.is_open()
            && self.event_gate.get_uncommitted_time().is_none();
        self.replication.list_lagging_ranks().filter(|_| is_idle)
    }

    /// For a host that is being packed.
    pub fn take_timer_queue(&mut self) -> Option<Box<TimerQueue>> {
        self.pending_work.as_mut()?.timers.take()
    }

    /// Spares a resumed host the examination of its value.
    pub fn restore_timer_queue(&mut self, queue: Box<TimerQueue>) {
        self.pending_work.insert(PendingWork::default()).timers = Some(queue);
    }

    /// Returns the last read round that this host has started.
    pub fn get_read_round(&self) -> u64 {
        self.gate.get_started_round()
    }

    /// Reverses [`Self::describe_idle_state`]. `read_round` must be at least [`Self::get_read_round`].
    /// Otherwise a late confirmation of an earlier read would count for a new one.
    pub fn resume(record: &ReplicaRecord, lagging_ranks: VoteSet, read_round: u64) -> Self {
        let (name, accepted) = (&record.header().name, record.header().accepted);
        let mut host = Self::new(record, accepted.ballot, accepted);
        let has_timers = record.header().status.has_timers_or_sends();
        host.pending_work = (!has_timers).then(PendingWork::default);
        host.replication.resume(lagging_ranks);
        if !is_mutation_active("woken_host_repeats_read_rounds") {
            host.gate.skip_rounds(read_round);
        }
        // Subscribers have had the announcement of this host.
        host.event_gate.release_segments(name, accepted.version, &mut Vec::new());
        host
    }
}
