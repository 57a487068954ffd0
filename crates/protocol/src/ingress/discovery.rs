//! Finds a cell that is not where the ingress expected it, or creates it.
//!
//! # Invariant
//!
//! Only the directory decides that a cell does not exist, by a read that started after the request
//! arrived. The silence of any other nodes proves nothing.

use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellId, CellResult, Config, ErrorCode, Invocation, MessageContext, Operation, ReplicaId,
    ReplicaSet, Request, Response, RunOutcome, RunStatus, SenderKind, UnixTime,
};

use super::routing::charge_retries;
use super::{Caller, Ingress, Stage, Submission};
use crate::cell::directory::Creation;
use crate::cell::directory::LookupResult::{Absent, Present};
use crate::context::{Context, ENGINE_RETRY_INTERVAL, RunOwner, is_engine_failure};
use crate::inbound_request::compute_max_run_delay;
use crate::message::{Message, Origin};
use crate::replica_table::ReplicaTable;

const SEARCH_INTERVAL: Duration = Duration::from_millis(400);
/// A request is at least this old before every member is asked.
const BROADCAST_DELAY: Duration = Duration::from_millis(700);
/// Limits broadcasts to about 2% of a 10 Mbit/s link.
const BROADCAST_INTERVAL_PER_PEER: Duration = Duration::from_millis(3);
/// Permits a burst of about 1,000 messages for the cells that no other search can find.
const MAX_BROADCAST_DEBT: Duration = Duration::from_secs(3);
/// A slow directory makes every ingress broadcast, so in a larger swarm each skips its turn at random.
const MAX_BROADCASTING_NODES: u64 = 20;

/// True if `request` creates its cell. A write with a client's message ID must store its outcome
/// even if that is `unknown_cell`, or another of its attempts could take effect later.
fn needs_cell(request: &Request) -> bool {
    let has_client_id = request
        .message_id
        .is_some_and(|id| matches!(id.kind, SenderKind::Client | SenderKind::Session { .. }));
    request.operation.creates_cell() || (request.operation.needs_message_id() && has_client_id)
}

impl Ingress {
    /// Asks the target and the directory for the cell of request `counter`, and last, every member.
    /// Returns the number of nodes that it asked.
    pub(super) fn search_for_cell(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
    ) -> usize {
        let now = context.now;
        let Some(pending) = self.pending.get(&counter).filter(|pending| pending.search_at <= now)
        else {
            return 0;
        };
        let cell = pending.cell;
        // A cell that is known to exist needs no directory read per request, so they share a search.
        let has_config = self.get_config(replicas, cell).is_some();
        if has_config {
            let next_search_at = self.next_search_by_cell.entry(cell).or_default();
            if now < *next_search_at {
                return 0;
            }
            *next_search_at = now + SEARCH_INTERVAL;
        }
        let target = context.environment.select_replicas(&pending.submission.request.cell);
        let is_directory = pending.submission.request.cell.is_directory();
        let is_lost = self.get_config(replicas, cell).map_or(
            is_directory || pending.stage == Stage::AwaitingDirectory,
            |config| {
                config.members.iter().filter(|&&member| context.is_alive(member)).count()
                    < config.quorum_size()
            },
        );
        let mut peers = target.to_vec();
        if is_lost && now - pending.started_at >= BROADCAST_DELAY && self.next_broadcast_at <= now {
            let live_peers = context.environment.list_live_peers();
            self.next_broadcast_at = now + BROADCAST_INTERVAL_PER_PEER * live_peers.len() as u32;
            if self.needs_broadcast(context, replicas, counter)
                || context.draw_random() % (live_peers.len() as u64 + 1) < MAX_BROADCASTING_NODES
            {
                peers = live_peers;
            }
        }
        if pending.is_slow(now) {
            charge_retries(&mut self.retry_budget, now, peers.len() as u32);
        }
        for &peer in peers.iter().filter(|peer| !pending.excluded.contains(peer)) {
            context.send(peer, Message::Locate { cell });
        }
        // A cell that is merely slow is found by the first search, which costs the directory nothing.
        let may_not_exist = pending.is_record_missing || (!has_config && pending.has_searched());
        let needs_directory = may_not_exist && !is_directory && pending.stage == Stage::Routing;
        self.pending.entry(counter).and_modify(|pending| pending.search_at = now + SEARCH_INTERVAL);
        if needs_directory {
            self.query_directory(context, replicas, counter, target);
        }
        peers.len()
    }

    /// True if the target lacks the cell of request `counter`, and none of its known members is alive.
    fn needs_broadcast(&self, context: &Context, replicas: &ReplicaTable, counter: u64) -> bool {
        let pending = self.pending.get(&counter).filter(|pending| pending.is_record_missing);
        pending
            .and_then(|pending| self.get_config(replicas, pending.cell))
            .is_some_and(|config| !config.members.iter().any(|&member| context.is_alive(member)))
    }

    /// Returns true if `config` is new to this node. If only a broadcast can then find `cell`, sends
    /// one at once, because its requests will be suspended and take turns at further searches.
    fn learn_location(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        cell: CellId,
        config: Config,
    ) -> bool {
        let is_new = self.routes.learn_config(cell, config);
        let mut counters = self.counters_by_cell.get(&cell).into_iter().flatten();
        if is_new
            && self.next_broadcast_at <= context.now + MAX_BROADCAST_DEBT
            && counters.any(|&counter| self.needs_broadcast(context, replicas, counter))
        {
            let peers = context.environment.list_live_peers();
            self.next_broadcast_at = self.next_broadcast_at.max(context.now)
                + BROADCAST_INTERVAL_PER_PEER * peers.len() as u32;
            peers.into_iter().for_each(|peer| context.send(peer, Message::Locate { cell }));
        }
        is_new
    }

    fn query_directory(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
        target: ReplicaSet,
    ) {
        let Some(pending) = self.pending.get_mut(&counter) else { return };
        let name = &pending.submission.request.cell;
        let operation = if needs_cell(&pending.submission.request)
            && target.len() == context.settings.replica_count
            && !pending.is_target_full
        {
            let rule_revision = context.environment.get_rule_revision();
            let config = Config { epoch: 0, members: target, rule_revision };
            if is_mutation_active("create_without_directory") {
                return self.install_first_config(
                    context,
                    replicas,
                    counter,
                    Creation { config, calendar_bound: None },
                );
            }
            Operation::Register { name: name.clone(), config }
        } else {
            Operation::Lookup { name: name.clone(), reads_time: false }
        };
        self.submit_to_directory(context, counter, operation);
    }

    fn submit_to_directory(&mut self, context: &mut Context, counter: u64, operation: Operation) {
        let Some(pending) = self.pending.get_mut(&counter) else { return };
        let name = &pending.submission.request.cell;
        pending.stage = Stage::AwaitingDirectory;
        context.node.submissions.push_back(Submission {
            caller: Caller::Discovery(counter),
            request: Request::new(name.get_directory(context.settings.directory_count), operation),
            origin: Origin::External,
            deadline: pending.submission.deadline,
        });
    }

    /// Handles the news that `config` is, or was, a config of `cell`.
    pub fn handle_location(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        cell: CellId,
        config: Config,
    ) {
        if !self.learn_location(context, replicas, cell, config.clone()) {
            return;
        }
        for counter in self.counters_by_cell.get(&cell).cloned().unwrap_or_default() {
            let Some(pending) = self.pending.get(&counter) else { continue };
            let is_misrouted = |destination| {
                pending.excluded.contains(&destination) || !config.contains(destination)
            };
            if pending.destination.is_none_or(is_misrouted) {
                self.restart_routing(context, replicas, counter);
            }
        }
    }

    pub(super) fn handle_directory_result(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
        result: CellResult,
    ) {
        let Some(pending) = self.pending.get_mut(&counter) else { return };
        pending.stage = Stage::Routing;
        let Request { cell: name, operation, .. } = &pending.submission.request;
        let creates_cell = needs_cell(&pending.submission.request);
        let has_too_few_members = || {
            let target = context.environment.select_replicas(name);
            (1..context.settings.replica_count).contains(&target.len())
        };
        let error = match result.and_then(|response| response.decode_body()) {
            Ok(Present(creation)) => return self.install_first_config(context, replicas, counter, creation),
            // An error would claim that this write has no effect, so it waits for the other copies.
            _ if pending.open_copy_count > 0 && (operation.needs_message_id() || operation.creates_cell()) => return,
            Ok(Absent(_)) if creates_cell && pending.is_target_full => ErrorCode::NodeFull.with_message(format!(
                "cell {name} cannot be created: its node has no memory for another replica; run \
                 `cellswarm doctor`, and add nodes or raise --memory-mib"
            )),
            // The member table is still unknown, or has grown since the lookup was sent.
            Ok(Absent(_)) if creates_cell && !has_too_few_members() => return,
            Ok(Absent(_)) if creates_cell => ErrorCode::Unavailable.with_message(format!(
                "cell {name} cannot be created: the swarm has fewer than {} members; add nodes",
                context.settings.replica_count
            )),
            Ok(Absent(unix_ms)) if matches!(operation, Operation::Call { .. }) => {
                return self.run_on_empty_state(context, replicas, counter, unix_ms);
            }
            Ok(Absent(_)) => ErrorCode::UnknownCell.with_message(format!(
                "cell {name} does not exist; the first call of a method that is not read-only creates it"
            )),
            // A routing timer that fired during a run on empty state has set no further one.
            Err(error) if error.code == ErrorCode::Unavailable => {
                let search_at = pending.search_at.max(context.now);
                return self.schedule_wake(counter, search_at);
            }
            Err(error) => error,
        };
        self.complete_request(context, replicas, counter, Err(error));
    }

    /// Repeats the creation that the directory has recorded, which is harmless if it is complete.
    fn install_first_config(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
        Creation { config, calendar_bound }: Creation,
    ) {
        let Some(pending) = self.pending.get(&counter) else { return };
        if self.get_config(replicas, pending.cell).is_some_and(|known| known.epoch > config.epoch) {
            return;
        }
        // The host is told last, so that its first proposal finds the other records.
        for &member in config.members.iter().rev().filter(|_| config.is_initial()) {
            context.send(
                member,
                Message::Create {
                    name: pending.submission.request.cell.clone(),
                    config: config.clone(),
                    calendar_bound,
                },
            );
        }
        let cell = pending.cell;
        let creation =
            config.is_initial().then(|| Creation { config: config.clone(), calendar_bound });
        self.pending.entry(counter).and_modify(|pending| pending.creation = creation.map(Box::new));
        self.learn_location(context, replicas, cell, config);
        self.restart_routing(context, replicas, counter);
    }

    /// Repeats a lost `Create` to `member`. Another member would otherwise host the new cell.
    pub(super) fn repeat_creation(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
        member: ReplicaId,
    ) {
        let Some(pending) = self.pending.get_mut(&counter) else { return };
        let Some(creation) = pending.creation.take() else { return };
        let (Creation { config, calendar_bound }, name) =
            (*creation, pending.submission.request.cell.clone());
        context.send(member, Message::Create { name, config, calendar_bound });
        self.resend_request(context, replicas, counter);
    }

    pub(super) fn restart_routing(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
    ) {
        if let Some(pending) = self.pending.get_mut(&counter) {
            pending.excluded.clear();
            pending.destination = None;
            self.route_request(context, replicas, counter);
        }
    }

    /// Runs a read-only call of a cell that does not exist. Without `directory_unix_ms`, a run that
    /// reads the time is repeated with it, so only such a run can make the directory write.
    pub(super) fn run_on_empty_state(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
        directory_unix_ms: Option<UnixTime>,
    ) {
        let Some(pending) = self.pending.get_mut(&counter) else { return };
        let request = &pending.submission.request;
        let Operation::Call { method, payload, min_deployment, .. } = request.operation.clone()
        else {
            return;
        };
        let mut calendar = context.environment.read_clock().calendar;
        if let Some(unix_ms) = directory_unix_ms {
            calendar.replace_time(unix_ms);
        }
        let invocation = Invocation {
            message: MessageContext::from_call(request.get_cause(), calendar.unix_ms),
            is_read_only: true,
            min_deployment,
            max_queue_delay: Some(compute_max_run_delay(pending.submission.deadline - context.now)),
            time: context.environment.get_swarm_time(),
            calendar,
            ..Invocation::new(request.cell.clone(), method, payload)
        };
        pending.stage = Stage::Running { has_directory_time: directory_unix_ms.is_some() };
        match context.run_handler(RunOwner::Ingress(counter), invocation, None).1 {
            RunStatus::Finished(outcome) => {
                self.handle_run_outcome(context, replicas, counter, outcome)
            }
            RunStatus::Deferred => {
                let deadline = pending.submission.deadline;
                self.schedule_wake(counter, deadline);
            }
            RunStatus::NotReady => self.postpone_run(context, counter),
        }
    }

    fn postpone_run(&mut self, context: &Context, counter: u64) {
        if let Some(pending) = self.pending.get_mut(&counter) {
            pending.stage = Stage::AwaitingEngine;
            self.schedule_wake(counter, context.now + ENGINE_RETRY_INTERVAL);
        }
    }

    pub fn handle_run_outcome(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
        outcome: RunOutcome,
    ) {
        if is_engine_failure(&outcome) {
            return self.postpone_run(context, counter);
        }
        if let Some(pending) = self.pending.get(&counter).filter(|_| outcome.has_read_time)
            && pending.stage != (Stage::Running { has_directory_time: true })
        {
            let name = pending.submission.request.cell.clone();
            let lookup = Operation::Lookup { name, reads_time: true };
            return self.submit_to_directory(context, counter, lookup);
        }
        let host = context.local_replica();
        let result = outcome.result.map(|effects| Response {
            version: 0,
            host,
            is_duplicate: false,
            reset_count: 0,
            body: effects.reply,
        });
        self.complete_request(context, replicas, counter, result);
    }
}
