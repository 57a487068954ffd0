//! Runs a hosted cell's requests and timers, one at a time.

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_types::memory::WITHHELD_REPLY_BYTES;
use cellswarm_types::{
    ContentId, ErrorCode, Invocation, Operation, RunCost, RunOutcome, RunStatus, Section,
    Timestamp, WorkClass,
};

use super::{Host, PendingWork};
use crate::cell::backup_snapshot::get_backup_number;
use crate::cell::timers::Firing;
use crate::cell::{Answer, NodeView, Step, Transaction, count_sender_resets};
use crate::context::{Context, ENGINE_RETRY_INTERVAL, RunOwner, is_engine_failure};
use crate::inbound_request::{InboundRequest, compute_max_run_delay};
use crate::record::ReplicaRecord;
use crate::scheduler::ReplyDemand;

/// Execution waits while more than this is proposed and not committed.
const MAX_UNCOMMITTED_BYTES: usize = 64 << 10;
/// Execution also waits while longer replies than this are withheld, by the cell or by all cells.
const MAX_CELL_ANSWER_BYTES: usize = 256 << 10;

/// During a backlog, one new cell still starts in this time, so that no other cell can block creations.
const FIRST_WRITE_COST: Duration = Duration::from_millis(500);
const FIRST_WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(50);
const ANSWER_MEMORY_RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// A later timer is left to the polls that maintenance causes, so that it cannot pile up entries
/// in the schedule.
const MAX_SCHEDULED_DELAY: Duration = Duration::from_secs(10);

pub(super) enum Job {
    Request(InboundRequest),
    Timer(Box<Firing>),
}

/// A job whose handler runs on another thread, or whose outcome waits for a majority check. Nothing
/// else changes the value meanwhile.
pub(super) struct DeferredJob {
    pub run_id: u64,
    pub job: Job,
    pub outcome: Option<RunOutcome>,
}

/// Execution cannot continue before the given time, or if `None`, before another input.
struct Blocked(Option<Timestamp>);

fn get_state_id(record: &ReplicaRecord) -> Option<ContentId> {
    record.get_partial_value().map(|value| value[Section::State].get_content_id())
}

impl Host {
    /// Runs what is runnable, and returns the time at which to continue.
    pub(super) fn execute(
        &mut self,
        context: &mut Context,
        record: &mut ReplicaRecord,
        queue: &mut VecDeque<InboundRequest>,
    ) -> Option<Timestamp> {
        if let Some(time) = self.get_batch_end(context, record, queue) {
            return Some(time);
        }
        let has_capacity = self.replication.count_uncommitted_bytes() <= MAX_UNCOMMITTED_BYTES;
        let continue_at = if has_capacity {
            self.run_steps(context, record, queue)
        } else {
            self.refuse_late_calls(context, queue)
        };
        if !self.is_awaiting_majority() {
            self.discard_blocked_outcome(queue);
        }
        if queue.is_empty() && self.deferred_job.is_none() {
            self.expected_delta_bytes = 0;
        }
        if !self.senders.is_empty() {
            self.transact(context, record, |transaction| transaction.store_sender_entries());
        }
        continue_at
    }

    /// Returns the time until which a hot cell collects requests. Their changes could not be proposed
    /// earlier, and one large batch of runs costs less than several small ones.
    pub(super) fn get_batch_end(
        &self,
        context: &Context,
        record: &ReplicaRecord,
        queue: &VecDeque<InboundRequest>,
    ) -> Option<Timestamp> {
        let is_collecting = self.fan_in.is_hot(context.now)
            && (1..self.get_step_limit(context)).contains(&queue.len())
            && self.deferred_job.is_none()
            && context.environment.get_run_cost(&record.header().name) != RunCost::High;
        is_collecting
            .then(|| self.get_proposal_time(context, record))
            .filter(|&time| time > context.now)
    }

    /// True if the next [`Self::execute`] will probably begin with a queued request.
    pub(super) fn can_start_requests(&self, context: &Context, record: &ReplicaRecord) -> bool {
        self.deferred_job.is_none()
            && self.pending_work.is_some()
            && self.page_misses.is_none()
            && record.get_partial_value().is_some()
            && record.get_next_config().is_none()
            && self.replication.count_uncommitted_bytes() <= MAX_UNCOMMITTED_BYTES
            && self.gate.byte_count() <= MAX_CELL_ANSWER_BYTES
            && self.expected_delta_bytes == 0
            && !self.is_paused(context.now)
            && !self.is_timer_due(context, record)
    }

    /// No budget covers an outcome that cannot be applied at once, so its job runs again later.
    fn discard_blocked_outcome(&mut self, queue: &mut VecDeque<InboundRequest>) {
        let Some(deferred) = self.deferred_job.take_if(|deferred| deferred.outcome.is_some())
        else {
            return;
        };
        self.majority_check = None;
        if let Some(RunOutcome { result: Ok(effects), .. }) = &deferred.outcome {
            self.peak_answer_bytes = self.peak_answer_bytes.max(effects.reply.len() as u32);
        }
        if let Job::Request(inbound) = deferred.job {
            queue.push_front(inbound);
        }
    }

    fn run_steps(
        &mut self,
        context: &mut Context,
        record: &mut ReplicaRecord,
        queue: &mut VecDeque<InboundRequest>,
    ) -> Option<Timestamp> {
        let initial_prepared_count = context.environment.count_prepared_runs();
        let step_limit = self.get_step_limit(context);
        for step_count in 0..step_limit {
            if step_count >= context.node.scheduler.get_step_limit(RunCost::High)
                && context.environment.get_run_cost(&record.header().name) == RunCost::High
            {
                break;
            }
            if !self.has_runnable_step(context, record, queue) {
                self.page_misses.take_if(|_| self.deferred_job.is_none());
                return self
                    .deferred_job
                    .is_none()
                    .then(|| self.get_timer_poll_time(context, record))
                    .flatten();
            }
            if self.gate.byte_count() > MAX_CELL_ANSWER_BYTES {
                return None;
            }
            if let Some(time) = self.delay_large_write(context, record, queue) {
                return Some(time);
            }
            if !self.try_admit_reply(context, record) {
                return Some(context.now + ANSWER_MEMORY_RETRY_INTERVAL);
            }
            if self.must_delay_first_write(context, record, queue) {
                return Some(context.now + FIRST_WRITE_RETRY_INTERVAL);
            }
            if record.is_on_disk() && !self.try_start_load(context, record, queue) {
                return None;
            }
            record.load_partial_value(context)?;
            if !self.load_required_pages(context, record, queue) {
                return None;
            }
            let prepared_count = context.environment.count_prepared_runs();
            let state_id = (prepared_count < initial_prepared_count).then(|| get_state_id(record));
            if let Err(Blocked(time)) = self.run_step(context, record, queue) {
                return time;
            }
            // After a write that was not prepared, a new forecast costs less than single runs.
            if state_id.is_some_and(|id| id != get_state_id(record))
                && prepared_count == context.environment.count_prepared_runs()
            {
                return Some(context.now);
            }
        }
        self.fan_in.adjust_step_limit(step_limit, context.node.scheduler.load.get_delay());
        Some(context.now)
    }

    /// True if the node has memory for the reply of the next step.
    fn try_admit_reply(&mut self, context: &mut Context, record: &ReplicaRecord) -> bool {
        let demand = ReplyDemand {
            cell: record.cell,
            waiting_since: self.reply_waiting_since.unwrap_or(context.now),
            held_bytes: self.gate.byte_count(),
            next_bytes: (self.peak_answer_bytes as usize).clamp(1, WITHHELD_REPLY_BYTES / 4),
        };
        // The step releases this host's finished run, which can alone exceed the budget.
        let outcome_bytes = self.count_answer_bytes() - demand.held_bytes;
        let used_bytes = context.node.withheld_answer_bytes.saturating_sub(outcome_bytes);
        let free_bytes = WITHHELD_REPLY_BYTES.saturating_sub(used_bytes);
        let is_admitted =
            context.node.scheduler.reply_memory.try_admit_reply(context.now, demand, free_bytes);
        // A load or a deferred run follows with a further attempt, which keeps the cell's position.
        if !is_admitted {
            self.reply_waiting_since = Some(demand.waiting_since);
        }
        is_admitted
    }

    /// Returns false if other hosts must load first. The scheduler then polls this one in its turn.
    pub(super) fn try_start_load(
        &self,
        context: &mut Context,
        record: &ReplicaRecord,
        queue: &VecDeque<InboundRequest>,
    ) -> bool {
        let class = match queue.front() {
            // A failover ends only with the new host's first answer.
            Some(_) if self.is_elected && self.message_count == 0 => WorkClass::Recovery,
            // A timer must not wait until each value of a failed host has been examined.
            _ if self.is_timer_due(context, record) => WorkClass::Recovery,
            inbound => inbound.map_or(WorkClass::Committed, InboundRequest::get_class),
        };
        context.node.scheduler.value_loads.try_start_load(context.now, record.cell, class)
    }

    /// A first write usually holds the whole state, which admission cannot foresee. Without this limit,
    /// a bulk creation would overflow the transfer queues, and its retransmissions would fill the link.
    /// Any call may write as much, so all are delayed while the node's memory is exhausted.
    fn must_delay_first_write(
        &self,
        context: &mut Context,
        record: &ReplicaRecord,
        queue: &VecDeque<InboundRequest>,
    ) -> bool {
        (self.version == record.config().epoch || context.node.is_memory_exhausted)
            && queue.front().is_some_and(|inbound| inbound.get_class() == WorkClass::New)
            && context.has_transfer_backlog(&record.config().members)
            && !context.node.first_writes.try_charge_cost(
                context.now,
                FIRST_WRITE_COST,
                FIRST_WRITE_COST,
            )
    }

    /// Returns the steps after which a poll with fast handlers ends.
    pub(super) fn get_step_limit(&self, context: &Context) -> usize {
        context.node.scheduler.get_step_limit(RunCost::Low).max(self.fan_in.get_step_limit())
    }

    fn has_runnable_step(
        &self,
        context: &Context,
        record: &ReplicaRecord,
        queue: &VecDeque<InboundRequest>,
    ) -> bool {
        match &self.deferred_job {
            Some(deferred) => deferred.outcome.is_some() && !self.is_awaiting_majority(),
            None if self.is_paused(context.now) => false,
            None => {
                !queue.is_empty()
                    || self.pending_work.is_none()
                    || self.is_timer_due(context, record)
                    || self.has_send_results()
            }
        }
    }

    fn get_timer_delay(&self, context: &Context, record: &ReplicaRecord) -> Option<Duration> {
        let timer_queue = self.pending_work.as_ref()?.timers.as_ref()?;
        let get_deployment = || context.environment.get_deployment(&record.header().name);
        timer_queue.get_delay(&context.environment.read_clock(), get_deployment)
    }

    pub(super) fn is_timer_due(&self, context: &Context, record: &ReplicaRecord) -> bool {
        self.get_timer_delay(context, record).is_some_and(|delay| delay.is_zero())
    }

    /// True if the next request reads events, and a timer became due while the cell had no host. A
    /// subscriber would otherwise get the "on" of a dose whose `stop` is overdue.
    fn must_delay_event_read(&self, context: &Context, queue: &VecDeque<InboundRequest>) -> bool {
        // A timer that keeps setting itself to a past time would otherwise delay the read for ever.
        const MAX_VERSIONS_BEFORE_READ: u64 = 256;
        if self.version.saturating_sub(self.adopted_version) > MAX_VERSIONS_BEFORE_READ {
            return false;
        }
        let operation = queue.front().map(|inbound| &inbound.forwarded.request.operation);
        let hosting_duration = self.started_at.map_or(Duration::ZERO, |time| context.now - time);
        matches!(operation, Some(Operation::ReadEvents { .. }))
            && self.pending_work.as_ref().and_then(|work| work.timers.as_ref()).is_some_and(
                |timers| {
                    timers.has_overdue_timer(&context.environment.read_clock(), hosting_duration)
                },
            )
    }

    fn get_timer_poll_time(&self, context: &Context, record: &ReplicaRecord) -> Option<Timestamp> {
        self.get_timer_delay(context, record)
            .filter(|_| !self.is_paused(context.now))
            .filter(|&delay| delay <= MAX_SCHEDULED_DELAY)
            .map(|delay| context.now + delay)
    }

    fn run_step(
        &mut self,
        context: &mut Context,
        record: &mut ReplicaRecord,
        queue: &mut VecDeque<InboundRequest>,
    ) -> Result<(), Blocked> {
        if let Some(DeferredJob { job, outcome: Some(outcome), .. }) =
            self.deferred_job.take().map(|deferred| *deferred)
        {
            return self.finish_job(context, record, queue, job, outcome);
        } else if self.pending_work.is_none() {
            self.transact(context, record, |_| {});
        } else if self.has_send_results() {
            self.apply_send_result(context, record);
        } else if self.is_timer_due(context, record)
            // Timers and requests alternate, so that a slow periodic timer cannot starve requests.
            && (queue.is_empty() || !self.was_last_job_timer || self.must_delay_event_read(context, queue))
        {
            self.was_last_job_timer = true;
            let deployment = context.environment.get_deployment(&record.header().name);
            let previous_version = self.version;
            let run = self
                .transact(context, record, |transaction| transaction.start_due_timer(deployment));
            if let Some((firing, invocation)) = run {
                self.was_last_job_timer = !firing.is_backlog;
                return self.start_job(context, record, queue, Job::Timer(firing), invocation);
            } else if self.version == previous_version
                && let Some(PendingWork { timers: Some(timer_queue), timers_id, .. }) =
                    &mut self.pending_work
            {
                timer_queue.postpone(context.now);
                *timers_id = Default::default();
            }
        } else if let Some(inbound) = queue.pop_front() {
            self.was_last_job_timer = false;
            return self.start_request(context, record, queue, inbound);
        }
        Ok(())
    }

    fn start_request(
        &mut self,
        context: &mut Context,
        record: &mut ReplicaRecord,
        queue: &mut VecDeque<InboundRequest>,
        mut inbound: InboundRequest,
    ) -> Result<(), Blocked> {
        // An ingress that was cut off may have chosen replicas that have since been replaced, or
        // have applied earlier placement rules.
        if let Operation::Register { name, config } = &mut inbound.forwarded.request.operation
            && context.environment.has_rules_of_revision(config.rule_revision)
            && (config.rule_revision < context.environment.get_rule_revision()
                || !config.members.iter().all(|&member| context.is_alive(member)))
        {
            let target = context.environment.select_replicas(name);
            if target.len() == config.members.len() {
                config.members = target;
                config.rule_revision = context.environment.get_rule_revision();
            }
        }
        let previous_version = self.version;
        let forwarded = &inbound.forwarded;
        let step = self
            .transact(context, record, |transaction| transaction.start_request(&forwarded.request));
        if matches!(forwarded.request.operation, Operation::Send(_)) {
            self.may_need_inbox_eviction = true;
        }
        if !matches!(step, Step::AwaitPredecessor { .. })
            && let Some(position) = forwarded.request.get_stream_position()
        {
            self.reorder_buffer.release_successors(context.now, position, queue);
        }
        match step {
            Step::Run(invocation) => {
                return self.start_job(context, record, queue, Job::Request(inbound), invocation);
            }
            Step::Answer(answer) => self.withhold_answer(
                context,
                record,
                inbound,
                answer,
                self.version > previous_version,
            ),
            Step::AwaitPredecessor { last_sequence } => {
                self.reorder_buffer.hold_request(context, inbound, last_sequence)
            }
        }
        Ok(())
    }

    fn start_job(
        &mut self,
        context: &mut Context,
        record: &mut ReplicaRecord,
        queue: &mut VecDeque<InboundRequest>,
        job: Job,
        mut invocation: Invocation,
    ) -> Result<(), Blocked> {
        if let Job::Request(inbound) = &job
            && inbound.get_class() == WorkClass::New
        {
            invocation.max_queue_delay =
                Some(compute_max_run_delay(inbound.get_deadline() - context.now));
        }
        let random_seed = self.page_misses.as_ref().and_then(|misses| misses.get_random_seed());
        match context.run_handler(RunOwner::Host(record.cell), invocation, random_seed) {
            (_, RunStatus::Finished(outcome)) => {
                self.finish_job(context, record, queue, job, outcome)
            }
            (run_id, RunStatus::Deferred) => {
                self.deferred_job = Some(Box::new(DeferredJob { run_id, job, outcome: None }));
                Err(Blocked(None))
            }
            (_, RunStatus::NotReady) => Err(self.postpone_job(context, record, queue, job)),
        }
    }

    /// Arranges for `job` to start again shortly. A timer is still stored and due.
    fn postpone_job(
        &mut self,
        context: &mut Context,
        record: &ReplicaRecord,
        queue: &mut VecDeque<InboundRequest>,
        job: Job,
    ) -> Blocked {
        if let Job::Request(inbound) = job {
            queue.push_front(inbound);
        }
        self.is_engine_unusable =
            context.node.engine_health.record_failure(&record.header().name, context.now);
        Blocked(Some(context.now + ENGINE_RETRY_INTERVAL))
    }

    fn finish_job(
        &mut self,
        context: &mut Context,
        record: &mut ReplicaRecord,
        queue: &mut VecDeque<InboundRequest>,
        job: Job,
        outcome: RunOutcome,
    ) -> Result<(), Blocked> {
        if self.detect_miss(context, record, &outcome) {
            // The same job is the next one. A timer is still stored and due.
            self.was_last_job_timer = matches!(job, Job::Request(_));
            if let Job::Request(inbound) = job {
                queue.push_front(inbound);
            }
            return Ok(());
        }
        if is_engine_failure(&outcome) {
            return Err(self.postpone_job(context, record, queue, job));
        }
        if outcome.result.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded)
            && let Job::Request(inbound) = job
        {
            inbound.refuse(context, self.admission.create_refusal_feedback(context.now));
            return Ok(());
        }
        context.node.engine_health.record_success(&record.header().name);
        if !self.try_admit_effects(context, record, &job, &outcome)
            && let Job::Request(inbound) = job
        {
            queue.push_front(inbound);
            return Err(Blocked(Some(context.now)));
        }
        if !self.pass_majority_check(context, &job, &outcome) {
            // No run has the ID 0.
            self.deferred_job =
                Some(Box::new(DeferredJob { run_id: 0, job, outcome: Some(outcome) }));
            return Err(Blocked(None));
        }
        if outcome.result.as_ref().is_ok_and(|effects| !effects.sends.is_empty()) {
            context.node.catalog_revision = context.environment.get_catalog_revision();
        }
        let previous_version = self.version;
        match job {
            Job::Request(inbound) => {
                let request = &inbound.forwarded.request;
                let answer = self.transact(context, record, |transaction| {
                    transaction.finish_request(request, outcome)
                });
                self.withhold_answer(
                    context,
                    record,
                    inbound,
                    answer,
                    self.version > previous_version,
                );
            }
            Job::Timer(firing) => {
                let dry_run = self.transact(context, record, |transaction| {
                    transaction.finish_timer(firing, outcome)
                });
                if let Some((firing, invocation)) = dry_run {
                    return self.start_job(context, record, queue, Job::Timer(firing), invocation);
                }
                self.message_count += 1;
                context.node.statistics.timer_firings_total += 1;
            }
        }
        Ok(())
    }

    fn withhold_answer(
        &mut self,
        context: &mut Context,
        record: &ReplicaRecord,
        mut inbound: InboundRequest,
        answer: Answer,
        is_write: bool,
    ) {
        let request = &inbound.forwarded.request;
        let value = request.get_cause().and_then(|_| record.get_partial_value());
        let reset_count = value.map_or(0, |value| count_sender_resets(value, request));
        inbound.feedback = self.admission.record_answer(context, &inbound);
        if let Some(error) = answer.result.as_ref().err().filter(|error| error.is_pending_reply()) {
            self.add_reply_waiter(context.now, &inbound, error, reset_count);
        }
        let statistics = &mut context.node.statistics;
        statistics.duplicates_total += u64::from(answer.is_duplicate);
        self.message_count += 1;
        self.reply_waiting_since = None;
        let answer_bytes = answer.result.as_ref().map_or(0, |body| body.len() as u32);
        self.peak_answer_bytes = answer_bytes.max(self.peak_answer_bytes / 16 * 15);
        // A stored reply depends only on the version that stored it.
        let read_version =
            if answer.is_duplicate { answer.version.min(self.version) } else { self.version };
        let result = answer.into_result(context.settings.replica, reset_count);
        if is_write {
            statistics.writes_total += 1;
            self.gate.withhold_write(inbound, self.version, result);
        } else {
            statistics.reads_total += 1;
            self.gate.withhold_read(inbound, read_version, result);
        }
    }

    /// Runs `body` on the resident value, whose state may lack pages, and updates the state that derives from the value.
    pub fn transact<T>(
        &mut self,
        context: &mut Context,
        record: &mut ReplicaRecord,
        body: impl FnOnce(&mut Transaction) -> T,
    ) -> T {
        let (header, value) =
            record.load_partial_value(context).expect("`execute` has loaded the value");
        let swarm_time = context.environment.get_swarm_time();
        let (outbox, now) = (self.outbox.as_ref(), context.now);
        let is_destination_stalled = |destination| {
            outbox.is_some_and(|outbox| outbox.is_destination_stalled(now, destination))
        };
        let get_wait_state = |destination| outbox?.get_wait_state(destination);
        let find_resolution = |source| outbox?.find_resolution(source);
        let mut transaction = Transaction::new(
            header,
            value,
            &mut self.changes,
            &mut self.senders,
            self.version,
            context.environment.read_clock(),
            NodeView {
                catalog_revision: context.node.catalog_revision,
                latest_backup: context.node.latest_backup,
                cluster_version: context.environment.get_cluster_version(),
                max_inbox_bytes: context.settings.max_inbox_bytes,
                prefix_quota: context.settings.prefix_quota,
                hot_rate: context.settings.get_hot_rate(),
                adopted_version: self.adopted_version,
                hosting_duration: context.now - *self.started_at.get_or_insert(context.now),
                is_destination_stalled: &is_destination_stalled,
                get_wait_state: &get_wait_state,
                find_resolution: &find_resolution,
            },
        );
        let output = body(&mut transaction);
        context
            .node
            .statistics
            .add_error_counts(header.name.type_name(), transaction.cell.error_counts);
        if transaction.cell.time() > swarm_time {
            context.environment.raise_swarm_time(transaction.cell.time());
        }
        self.event_gate.withhold_segments(transaction.cell.events().take_segments());
        let detected_cycles = std::mem::take(&mut transaction.detected_cycles);
        let finished_calls = std::mem::take(&mut transaction.finished_calls);
        if transaction.cell.version() > self.version || self.pending_work.is_none() {
            self.version = transaction.cell.version();
            context.node.latest_backup = context.node.latest_backup.max(get_backup_number(value));
            let work = PendingWork::from_value(value, self.pending_work.take());
            // A seal or `recover` stores an approximate status, which only a new version can correct.
            if !self.has_unproposed_changes() && !work.matches_status(&header.status) {
                self.version += 1;
            }
            self.pending_work = Some(work);
        }
        if !finished_calls.is_empty() {
            self.withhold_deferred_outcomes(context, finished_calls);
        }
        if let Some(outbox) = &mut self.outbox {
            outbox.start_resolutions(detected_cycles);
        }
        output
    }
}
