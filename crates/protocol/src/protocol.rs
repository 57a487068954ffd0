//! The entry point: passes each input to the ingress or to a replica.

mod query;

use std::time::Duration;

use cellswarm_types::codec::decode;
use cellswarm_types::memory::MemoryState;
use cellswarm_types::{
    CellId, CellName, Config, LoadedValue, LogPosition, RecordHeader, ReplicaId, Request,
    RunOutcome, SinkOutcome, SinkSendId, StoredBase, StoredCell, SubscriberId, SubscriptionCommand,
    Timestamp, UpdateResult, Value,
};

use crate::context::{Context, NodeState, RunOwner};
use crate::inbound_request::InboundRequest;
use crate::ingress::{Caller, Ingress, OfferedCall, OverloadPolicy, Precheck, Submission};
use crate::maintenance::Maintenance;
use crate::message::{Message, Origin};
use crate::proxy::Proxies;
use crate::query::StateReader;
use crate::replica::Replica;
use crate::replica_table::{PrefetchDepth, ReplicaTable};
use crate::run_forecast::prepare_ready_cells;
use crate::subscription::Subscriptions;
use crate::{Environment, ReplicaSummary, RequestId, Settings, Statistics};

/// The protocol state of one node.
///
/// Call [`Self::advance`] after each batch of other calls, and again at the time that it returns.
/// Proposals leave only from `advance`, so a larger batch shares more work.
pub struct Protocol {
    settings: Settings,
    node: NodeState,
    components: Components,
}

struct Components {
    ingress: Ingress,
    proxies: Proxies,
    replicas: ReplicaTable,
    maintenance: Maintenance,
    subscriptions: Subscriptions,
    state_reader: StateReader,
}

impl Protocol {
    /// `stored` is the recovered contents of the log, all of which must be durable.
    pub fn new(settings: Settings, stored: impl IntoIterator<Item = (CellId, StoredCell)>) -> Self {
        let replicas = ReplicaTable::new(stored, settings.awake_replica_count);
        let components = Components {
            ingress: Ingress::new(&settings),
            proxies: Proxies::default(),
            replicas,
            maintenance: Maintenance::default(),
            subscriptions: Subscriptions::default(),
            state_reader: StateReader::default(),
        };
        Self { settings, node: NodeState::default(), components }
    }

    /// Installs the empty value of a cell whose epoch-0 `config` the genesis record fixes. Does
    /// nothing if `config` does not name this replica, or if the replica has ever held the cell.
    pub fn create_initial_cell(
        &mut self,
        environment: &mut dyn Environment,
        name: CellName,
        config: Config,
    ) {
        let (components, context) = &mut self.split(environment);
        components.replicas.create_cell(context, name, config, None);
    }

    pub fn submit_request(
        &mut self,
        environment: &mut dyn Environment,
        request_id: RequestId,
        request: Request,
        timeout: Duration,
        policy: OverloadPolicy,
    ) {
        let (components, context) = &mut self.split(environment);
        crate::request_trace::trace_request("submitted", &request);
        let submission = Submission {
            caller: Caller::Client(request_id, policy),
            request,
            origin: Origin::External,
            deadline: context.now + timeout,
        };
        components.ingress.submit(context, &components.replicas, submission);
    }

    /// Submit the accepted calls with [`OverloadPolicy::Prechecked`], in the next turn.
    pub fn precheck_calls(
        &mut self,
        environment: &mut dyn Environment,
        calls: &[OfferedCall],
    ) -> Precheck {
        let (components, context) = &mut self.split(environment);
        components.ingress.precheck_calls(context, &components.replicas, calls)
    }

    /// True if this node has found that it reaches no majority of the replicas of `cell`.
    pub fn lacks_majority(&mut self, environment: &mut dyn Environment, cell: CellId) -> bool {
        let (components, context) = &mut self.split(environment);
        components.ingress.lacks_majority(context, &components.replicas, cell)
    }

    pub fn handle_subscription_command(
        &mut self,
        environment: &mut dyn Environment,
        command: SubscriptionCommand,
    ) {
        let (components, context) = &mut self.split(environment);
        components.subscriptions.handle_command(context, command);
    }

    /// Returns the answers to [`SubscriptionCommand::RequestUpdates`]. Call it after `advance`.
    pub fn take_update_batches(&mut self) -> Vec<(SubscriberId, UpdateResult)> {
        std::mem::take(&mut self.components.subscriptions.update_batches)
    }

    /// Handles a message from the authenticated peer `from`. A malformed one is dropped.
    pub fn handle_message(
        &mut self,
        environment: &mut dyn Environment,
        from: ReplicaId,
        message: &[u8],
    ) {
        let Ok(message) = decode::<Message>(message) else { return };
        let (components, context) = &mut self.split(environment);
        if message.is_answer() {
            context.node.peers.record_answer(from, context.now);
        }
        components.dispatch_message(context, from, message);
    }

    /// Reports a completed handshake, which shows that `peer` receives and answers.
    pub fn handle_new_session(&mut self, now: Timestamp, peer: ReplicaId) {
        self.node.peers.record_answer(peer, now);
    }

    /// Reports that every record up to `position` is durable.
    pub fn handle_sync(&mut self, environment: &mut dyn Environment, position: LogPosition) {
        self.split(environment).1.handle_sync(position);
    }

    /// Reports that a checkpoint could not fold the deltas of `cell`.
    pub fn handle_damaged_value(&mut self, environment: &mut dyn Environment, cell: CellId) {
        let (components, context) = &mut self.split(environment);
        components.replicas.update(context, cell, |replica, context| {
            replica.discard_partial_value(context);
            replica.verify_stored_value(context);
        });
    }

    pub fn handle_loaded_value(
        &mut self,
        environment: &mut dyn Environment,
        cell: CellId,
        load_id: u64,
        value: LoadedValue,
    ) {
        let (components, context) = &mut self.split(environment);
        if components.state_reader.handle_loaded_value(
            context,
            &components.replicas,
            load_id,
            &value,
        ) {
            return;
        }
        context.node.scheduler.value_loads.finish_load(cell);
        if context.node.patch_bases.is_loading(cell, load_id) {
            return components.replicas.handle_patch_base(context, cell, value);
        }
        let mut messages = Vec::new();
        components.replicas.update(context, cell, |replica, context| {
            messages = replica.finish_load(context, load_id, value)
        });
        for (from, epoch, message) in messages {
            components.replicas.handle_message(context, from, cell, epoch, message);
        }
    }

    /// `bytes` is `None` if the read has failed.
    pub fn handle_read_pages(
        &mut self,
        environment: &mut dyn Environment,
        read_id: u64,
        bytes: Option<&[u8]>,
    ) {
        let (components, context) = &mut self.split(environment);
        if !components.state_reader.handle_read_pages(context, &components.replicas, read_id, bytes)
        {
            components.replicas.handle_read_pages(context, read_id, bytes);
        }
    }

    /// Reports a new base of `cell`. Call it before the previous one becomes unreadable.
    pub fn handle_fold(
        &mut self,
        environment: &mut dyn Environment,
        cell: CellId,
        base: &StoredBase,
    ) {
        let (components, context) = &mut self.split(environment);
        components.replicas.handle_fold(context, cell, base);
    }

    pub fn handle_sink_outcome(
        &mut self,
        environment: &mut dyn Environment,
        id: SinkSendId,
        outcome: SinkOutcome,
    ) {
        let (Components { replicas, .. }, context) = &mut self.split(environment);
        replicas.update(context, id.source, |replica, context| {
            if let Some(host) = replica.get_host_mut() {
                host.handle_sink_outcome(context.now, id, outcome);
            }
        });
    }

    pub fn handle_run_outcome(
        &mut self,
        environment: &mut dyn Environment,
        run_id: u64,
        outcome: RunOutcome,
    ) {
        let (Components { ingress, replicas, .. }, context) = &mut self.split(environment);
        match context.node.deferred_runs.remove(&run_id) {
            Some(RunOwner::Ingress(counter)) => {
                ingress.handle_run_outcome(context, replicas, counter, outcome)
            }
            Some(RunOwner::Host(cell)) => replicas.update(context, cell, |replica, _| {
                if let Some(host) = replica.get_host_mut() {
                    host.handle_run_outcome(run_id, outcome);
                }
            }),
            None => {}
        }
    }

    /// Does one turn of the work that is due, and returns the time at which more will be.
    pub fn advance(&mut self, environment: &mut dyn Environment) -> Timestamp {
        let (components, context) = &mut self.split(environment);
        let queue_delay = context.environment.get_queue_delay();
        let message_count = context.node.statistics.count_messages();
        context.node.scheduler.start_turn(context.now, queue_delay, message_count);
        components.replicas.wake_due_cells(context);
        let local_cells = context.node.local_messages.iter().filter_map(|message| match message {
            Message::Register { cell, .. } => Some(*cell),
            _ => None,
        });
        components.replicas.prefetch_cells(local_cells, PrefetchDepth::Followers);
        components.process_ready_work(context);
        components.ingress.release_requests(context, &components.replicas);
        components.ingress.handle_timeouts(context, &components.replicas);
        let next_tick_at = components.maintenance.advance(
            context,
            &mut components.replicas,
            &components.subscriptions,
        );
        components.process_ready_work(context);
        let proxy_time = components.proxies.advance(context, &mut components.replicas);
        let subscription_time = components.advance_subscriptions(context);
        context.close_batches();
        components.replicas.evict_values(context);
        let timeouts = [
            context.node.scheduler.has_ready_cells().then_some(context.now),
            components.ingress.get_next_timeout(context.now),
            context.node.cell_schedule.get_next_time(),
            subscription_time,
            proxy_time,
        ];
        timeouts.into_iter().flatten().fold(next_tick_at, Timestamp::min)
    }

    /// For `recover`: makes the record of `cell` stop voting permanently, from the next sync.
    pub fn freeze_record(&mut self, environment: &mut dyn Environment, cell: CellId) {
        let (components, context) = &mut self.split(environment);
        components.replicas.update(context, cell, Replica::freeze);
    }

    /// For `recover`: returns the value of the record of `cell`, or starts to load it.
    /// A damaged record returns its last valid value.
    pub fn load_value(&mut self, environment: &mut dyn Environment, cell: CellId) -> Option<Value> {
        let (components, context) = &mut self.split(environment);
        let mut loaded_value = None;
        components.replicas.update(context, cell, |replica, context| {
            loaded_value = replica.record.load_value(context).map(|(_, value)| value.clone());
            if let Some(last_valid) = replica.record.get_last_valid_value() {
                loaded_value = Some(last_valid.value.clone());
            }
        });
        loaded_value
    }

    /// Returns the ID of the value of `cell` that this replica has accepted.
    pub fn get_value_id(&self, cell: CellId) -> Option<cellswarm_types::ValueId> {
        Some(self.components.replicas.view_replica(cell)?.record.header().accepted)
    }

    /// For `recover`: returns the records and tombstones of the cells for which `is_selected` holds.
    pub fn list_stored_cells(
        &self,
        is_selected: impl Fn(CellId) -> bool,
    ) -> Vec<(CellId, StoredCell)> {
        self.components.replicas.list_stored_cells(&is_selected).collect()
    }

    /// For `recover`: installs the initial value of a new generation. Returns false if the config
    /// does not name this replica, the disk is unhealthy, or the epoch is not a later one.
    pub fn install_record(
        &mut self,
        environment: &mut dyn Environment,
        header: RecordHeader,
        value: &Value,
    ) -> bool {
        let (components, context) = &mut self.split(environment);
        components.replicas.install_record(context, header, value.encode())
    }

    pub fn set_memory_state(&mut self, state: MemoryState) {
        self.node.memory = state;
    }

    /// Reports whether the node is about to exceed its memory limit, and what its cache may take.
    pub fn set_memory_exhaustion(&mut self, is_exhausted: bool, value_cache_bytes: usize) {
        self.node.is_memory_exhausted = is_exhausted;
        self.settings.value_cache_bytes = value_cache_bytes;
    }

    /// Returns what a link that several paths share adds to their round trips.
    pub fn get_shared_delay(&self) -> Duration {
        self.node.peers.get_shared_delay()
    }

    /// Reports whether the node's link has recently been full.
    pub fn set_link_saturation(&mut self, is_saturated: bool) {
        self.node.is_link_saturated = is_saturated;
    }

    /// Counts replicas and tombstones, in the units of [`MemoryState::max_replica_count`].
    pub fn count_stored_cells(&self) -> u64 {
        self.components.replicas.count_stored_cells(self.settings.awake_replica_count)
    }

    /// Counts the cells that this node has taken from other hosts since its start.
    pub fn count_gained_cells(&self) -> u64 {
        self.node.statistics.takeovers_total + self.node.statistics.handovers_total
    }

    /// Takes time linear in the number of replicas.
    pub fn get_statistics(&self) -> Statistics {
        const MAX_DEADLOCKED_CELLS: usize = 8;
        let Components { ingress, replicas, .. } = &self.components;
        let deadlocked_cells = replicas.iter().filter_map(|replica| {
            let (host, name) = (replica.get_host()?, &replica.record.header().name);
            host.has_deadlocked_sends().then(|| name.to_string())
        });
        let list_failures =
            || replicas.iter().filter_map(|replica| replica.get_host()?.summarize_failures());
        let packed = replicas.get_packed_table();
        let packed_count = packed.count_replicas() - packed.count_dormant_replicas();
        Statistics {
            failing_timer_count: list_failures()
                .map(|cell| u64::from(cell.failing_timer_count))
                .sum(),
            parked_timer_count: list_failures()
                .map(|cell| u64::from(cell.parked_timer_count))
                .sum(),
            deadlocked_cells: deadlocked_cells.take(MAX_DEADLOCKED_CELLS).collect(),
            replica_count: (replicas.iter().len() + packed_count) as u64,
            packed_replica_count: packed_count as u64,
            stored_cell_count: self.count_stored_cells(),
            hosted_cell_count: (replicas.iter().filter_map(Replica::get_host).count()
                + packed.count_hosts()) as u64,
            dormant_replica_count: packed.count_dormant_replicas() as u64,
            tombstone_count: replicas.count_tombstones() as u64,
            pending_request_count: ingress.count_requests() as u64,
            held_request_count: self.node.inbound_requests.count_requests() as u64,
            shared_link_delay: self.node.peers.get_shared_delay(),
            queue_delay: self.node.scheduler.load.get_delay(),
            max_replica_count: self.node.memory.max_replica_count,
            is_under_memory_pressure: self.node.memory.is_under_pressure,
            window_size: ingress.get_window_size().into(),
            is_shedding_load: ingress.is_shedding() || self.node.scheduler.load.is_overloaded(),
            subscription_count: self.components.subscriptions.count_subscriptions() as u64,
            ..self.node.statistics.clone()
        }
    }

    /// Includes the dormant replicas.
    pub fn list_replicas(&self) -> impl Iterator<Item = ReplicaSummary> {
        self.components.replicas.list_summaries()
    }

    fn split<'a>(
        &'a mut self,
        environment: &'a mut dyn Environment,
    ) -> (&'a mut Components, Context<'a>) {
        let now = environment.now();
        (
            &mut self.components,
            Context { environment, settings: &self.settings, node: &mut self.node, now },
        )
    }
}

impl Components {
    fn dispatch_message(&mut self, context: &mut Context, from: ReplicaId, message: Message) {
        let Self { ingress, proxies, replicas, .. } = self;
        match message {
            Message::Register { cell, epoch, body } => {
                replicas.handle_message(context, from, cell, epoch, body)
            }
            Message::Request(forwarded)
                if forwarded.uses_proxy && forwarded.return_path.is_empty() =>
            {
                proxies.handle_request(context, InboundRequest::new(from, forwarded, context.now))
            }
            Message::Requests(batch) => replicas.handle_request_batch(context, from, &batch),
            Message::RequestsLost { cell, indexes } => {
                context.environment.report_late_work();
                proxies.handle_loss(context, from, cell, indexes)
            }
            Message::Request(forwarded) => {
                replicas.handle_request(context, InboundRequest::new(from, forwarded, context.now))
            }
            Message::Reply(mut reply) => {
                ingress.prefetch_request(reply.number.counter);
                proxies.record_reply(context, from, &mut reply);
                match reply.return_path.pop() {
                    Some(previous_hop) => context.send(previous_hop, Message::Reply(reply)),
                    None => ingress.handle_reply(context, replicas, from, reply),
                }
            }
            Message::Ping { sent_at_us } => context.send(
                from,
                Message::Pong {
                    ping_sent_at_us: sent_at_us,
                    can_vote: context.environment.is_disk_healthy(),
                    is_full: replicas.is_full(context),
                },
            ),
            Message::Pong { ping_sent_at_us, can_vote, is_full } => {
                let sent_at = Timestamp(ping_sent_at_us);
                context.node.late_peers.record_pong(context.now, from, sent_at);
                context.node.peers.record_pong(from, can_vote, sent_at, context.now);
                context.node.peers.record_capacity(from, is_full);
            }
            Message::QueryFailure { host } => context.answer_failure_query(from, host),
            Message::FailureReport { host } => {
                context.node.failure_reports.record_report(context.now, host, from)
            }
            Message::Locate { cell } => {
                if let Some(config) = replicas.get_config(cell) {
                    context.send(from, Message::Location { cell, config: config.into_owned() });
                }
            }
            Message::Location { cell, config } => {
                ingress.handle_location(context, replicas, cell, config)
            }
            Message::Create { name, config, calendar_bound } => {
                replicas.create_cell(context, name, config, calendar_bound)
            }
            Message::Subscription(message) => {
                self.subscriptions.handle_message(context, replicas, from, *message)
            }
            Message::Batch(batch) => context.answer_batch(replicas, from, &batch),
            Message::BatchUnresolved => {
                context.node.batching.suspend_abbreviation(from, context.now)
            }
            Message::Bundle(bundle) => bundle
                .decode_messages()
                .for_each(|message| self.dispatch_message(context, from, message)),
            Message::Votes { id, missing_bits } => {
                let cells = context.node.batching.list_batch_cells(id);
                replicas.prefetch_cells(cells, PrefetchDepth::Followers);
                let votes = context.node.batching.expand_votes(from, id, missing_bits);
                votes
                    .into_iter()
                    .flatten()
                    .for_each(|vote| self.dispatch_message(context, from, vote))
            }
        }
    }

    /// Returns the time at which subscriptions have more work.
    fn advance_subscriptions(&mut self, context: &mut Context) -> Option<Timestamp> {
        let next_time = self.subscriptions.advance(context, &self.replicas);
        self.process_ready_work(context);
        let is_idle = context.node.notices.is_empty() && context.node.event_read_results.is_empty();
        if is_idle { next_time } else { Some(context.now) }
    }

    /// Cells are polled last, so that one poll sees all the inputs that are waiting.
    fn process_ready_work(&mut self, context: &mut Context) {
        let mut prepared_cell_count = 0;
        loop {
            if let Some(message) = context.node.local_messages.pop_front() {
                self.dispatch_message(context, context.local_replica(), message);
            } else if let Some(submission) = context.node.submissions.pop_front() {
                self.ingress.submit(context, &self.replicas, submission);
            } else if let Some((source, key, result)) = self.ingress.send_results.pop() {
                self.replicas.update(context, source, |replica, context| {
                    let cell = replica.record.header().name.clone();
                    if let Some(host) = replica.get_host_mut() {
                        host.handle_send_result(context, &cell, key, result);
                    }
                });
            } else if let Some(cell) = context.node.scheduler.value_loads.select_next_cell() {
                self.replicas.poll_cell(context, cell);
            } else if prepared_cell_count == 0 && context.node.scheduler.has_ready_cells() {
                prepared_cell_count = prepare_ready_cells(context, &mut self.replicas).max(1);
            } else if let Some(cell) =
                context.node.scheduler.pop_ready_cell(context.node.statistics.count_messages())
            {
                prepared_cell_count -= 1;
                self.replicas.poll_cell(context, cell);
            } else {
                return;
            }
        }
    }
}
