//! Chooses the node for each attempt of a request, retransmits, and fails over.

use std::borrow::Cow;
use std::time::Duration;

use cellswarm_types::flow_control::{
    BUSY_HOST_DELAY, EXHAUSTION_DELAY, FAILOVER_STALL_TIMEOUT, MAX_CHECK_INTERVAL,
    MAX_EARLY_COPY_UTILIZATION, MAX_RETRANSMISSION_TIMEOUT, MAX_RETRY_BUDGET_EXCESS,
    MAX_RETRY_DEBT, MAX_SCALED_CHECK_INTERVAL, MIN_RETRANSMISSION_TIMEOUT, PROBE_INTERVAL,
    PROGRESS_TIMEOUT, RETRIES_PER_ANSWER, RETRY_COST, ROUND_TRIPS_PER_ANSWER, SLOW_REQUEST_AGE,
};
use cellswarm_types::{
    CellId, CellResult, Config, ErrorCode, PeerStatus, RateBucket, ReplicaId, ReplicaSet, SenderId,
    SenderKind, Timestamp,
};

use super::{Caller, Ingress, PendingRequest, Stage};
use crate::context::Context;
use crate::inbound_request::{create_overload_error, get_request_cost};
use crate::message::{
    ForwardedReply, ForwardedRequest, Message, Origin, ReplyStatus, RequestNumber, ReturnPath,
};
use crate::replica_table::ReplicaTable;

pub(super) fn charge_retries(budget: &mut RateBucket, now: Timestamp, message_count: u32) {
    let max_cost = (MAX_RETRY_DEBT + MAX_RETRY_BUDGET_EXCESS).saturating_sub(budget.get_debt(now));
    budget.charge_cost(now, max_cost.min(RETRY_COST * message_count));
}

impl PendingRequest {
    pub(super) fn is_slow(&self, now: Timestamp) -> bool {
        self.get_age(now) >= SLOW_REQUEST_AGE
    }
}

/// The smoothed mean and deviation of the time to an answer, as in TCP.
#[derive(Default)]
pub(super) struct LatencyEstimator {
    mean: Duration,
    deviation: Duration,
}

impl LatencyEstimator {
    fn record_sample(&mut self, latency: Duration) {
        // A later answer is probably that of a copy, and would make each loss delay the next repair.
        let latency = latency.min(self.get_max_latency());
        self.deviation = (self.deviation * 15 + self.mean.abs_diff(latency)) / 16;
        self.mean = (self.mean * 15 + latency) / 16;
    }

    /// Returns the time within which nearly all answers arrive.
    fn get_max_latency(&self) -> Duration {
        (self.mean + self.deviation * 3)
            .clamp(MIN_RETRANSMISSION_TIMEOUT, MAX_SCALED_CHECK_INTERVAL)
    }

    /// Returns the wait for the answer to the next copy of `pending`, which goes to `peer`.
    ///
    /// It grows with the request's age and with the round trips of pings, which limits the copies of
    /// a slow request. Those round trips are a part of the measured latency, so if the node
    /// [`has_capacity_for_copies`], they lengthen the first wait only as far as answers are late too.
    fn get_timeout(
        &self,
        context: &Context,
        pending: &PendingRequest,
        peer: ReplicaId,
    ) -> Duration {
        let (peers, latency) = (&context.node.peers, self.get_max_latency());
        let base = latency.max(pending.get_age(context.now) / 4).min(MAX_RETRANSMISSION_TIMEOUT);
        let timeout = context.scale_request_timeout(peer, base);
        if !has_capacity_for_copies(context) {
            return timeout;
        }
        let max_timeout = match pending.open_copy_count {
            0 => latency.max(peers.estimate_round_trip(peer, context.now) * ROUND_TRIPS_PER_ANSWER),
            _ => MAX_SCALED_CHECK_INTERVAL,
        };
        let path_delay = context.scale_request_timeout(peer, Duration::ZERO);
        timeout.min(max_timeout.clamp(base, MAX_SCALED_CHECK_INTERVAL) + path_delay)
    }
}

/// False in a lasting saturation, which copies would feed. That after an outage ends by itself, and a
/// lost packet must then not cost seconds. See journal/heals-and-blackouts.md.
fn has_capacity_for_copies(context: &Context) -> bool {
    context.environment.get_utilization() < MAX_EARLY_COPY_UTILIZATION
        || context.node.peers.is_recovering(context.now)
}

impl Ingress {
    /// Returns the latest config of `cell` that this node knows.
    pub(super) fn get_config<'a>(
        &'a self,
        replicas: &'a ReplicaTable,
        cell: CellId,
    ) -> Option<Cow<'a, Config>> {
        let cached = self.routes.get(cell).and_then(|route| route.config.as_deref());
        let configs = cached.map(Cow::Borrowed).into_iter().chain(replicas.get_config(cell));
        configs.max_by_key(|config| config.epoch)
    }

    pub(super) fn list_members(
        &self,
        context: &Context,
        replicas: &ReplicaTable,
        cell: CellId,
    ) -> ReplicaSet {
        if let Some(config) = self.get_config(replicas, cell) {
            return config.members.clone();
        }
        let mut counters = self.counters_by_cell.get(&cell).into_iter().flatten();
        match counters.find_map(|counter| self.pending.get(counter)) {
            Some(pending) => context.environment.select_replicas(&pending.submission.request.cell),
            None => context.environment.select_replicas_by_id(cell),
        }
    }

    /// A request that fills a packet by itself gains nothing from a proxy.
    fn get_proxy(&self, pending: &PendingRequest) -> Option<ReplicaId> {
        let proxy = self.routes.get_proxy(pending.cell);
        proxy.filter(|_| get_request_cost(&pending.submission.request) == 1)
    }

    /// Returns the proxy or last known host if it is responsive, and otherwise the best remaining
    /// replica. The second result is true if the host does not answer.
    fn choose_destination(
        &self,
        context: &mut Context,
        replicas: &ReplicaTable,
        pending: &PendingRequest,
    ) -> (Option<ReplicaId>, bool) {
        let (replica, local_replica) = (replicas.get(pending.cell), context.local_replica());
        if let Some(replica) = replica.filter(|replica| replica.get_host().is_some())
            && (!pending.excluded.contains(&local_replica)
                || context.can_reach_majority(&replica.record.config().members))
        {
            return (Some(local_replica), false);
        }
        let promised = replicas.get_promise(pending.cell).filter(|ballot| ballot.round > 0);
        let known_host =
            promised.map(|ballot| ballot.proposer).or_else(|| self.routes.get(pending.cell)?.host);
        let proxy = self.get_proxy(pending);
        let is_host_silent = proxy.or(known_host).is_some_and(|host| context.is_suspected(host));
        // Staying with a responsive destination avoids starting a second campaign.
        for candidate in pending.destination.into_iter().chain(proxy).chain(known_host) {
            if context.is_suspected(candidate) || context.is_unreachable(candidate) {
                context.probe_peer(candidate);
            } else if !pending.excluded.contains(&candidate) && !context.is_degraded(candidate) {
                return (Some(candidate), is_host_silent);
            }
        }
        let members = self.list_members(context, replicas, pending.cell);
        for &member in &members {
            if context.is_suspected(member) || context.is_unreachable(member) {
                context.probe_peer(member);
            }
        }
        let is_usable = |member: &ReplicaId| {
            !pending.excluded.contains(member) && !context.is_unreachable(*member)
        };
        // A member that answers after a heal is still the likely host, before gossip reports it.
        let destination = members.into_iter().filter(is_usable).min_by_key(|&member| {
            let is_draining = context.get_status(member) == PeerStatus::Draining;
            (context.is_suspected(member), context.is_degraded(member), is_draining)
        });
        (destination, is_host_silent)
    }

    /// Sends the request if its destination has changed or a retransmission is due.
    pub(super) fn route_request(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
    ) {
        let Some(pending) = self.pending.get(&counter) else { return };
        if matches!(
            pending.stage,
            Stage::Queued | Stage::AwaitingEngine | Stage::AwaitingReply | Stage::Running { .. }
        ) {
            return;
        }
        let (destination, is_host_silent) = self.choose_destination(context, replicas, pending);
        let (now, cell, uses_proxy) =
            (context.now, pending.cell, self.get_proxy(pending).is_some());
        self.suspended.remove_request(counter);
        let Some(pending) = self.pending.get_mut(&counter) else { return };
        if is_host_silent {
            self.admission.stall_flow(now, pending, FAILOVER_STALL_TIMEOUT);
        }
        if std::mem::replace(&mut pending.destination, destination) != destination {
            (pending.resend_at, pending.progress_deadline) =
                (now, now + get_progress_timeout(context, destination));
        }
        let Some(destination) = destination else {
            pending.excluded.clear();
            let members = self.list_members(context, replicas, cell);
            if !context.can_reach_majority(&members) {
                return self.suspend_request(context, replicas, counter, members);
            }
            self.schedule_wake(counter, now + EXHAUSTION_DELAY);
            self.search_for_cell(context, replicas, counter);
            return;
        };
        if pending.resend_at <= now {
            // A copy to a local host cannot be lost, so the next one only checks its progress.
            let is_host_local = destination == context.local_replica()
                && replicas.get(cell).is_some_and(|replica| replica.get_host().is_some());
            let timeout = if is_host_local {
                context.scale_request_timeout(destination, MAX_CHECK_INTERVAL)
            } else {
                self.latency.get_timeout(context, pending, destination)
            };
            pending.resend_at = now + timeout;
            if pending.permit.is_some_and(|permit| permit.uses_credit) {
                // The cell has a backlog, so a missing reply is more likely queued than lost.
                pending.resend_at = pending.resend_at.max(now + BUSY_HOST_DELAY);
            }
            // A client turns to another node when the host is silent, so the host may be down already.
            // The ping shares the packet of the request.
            if matches!(pending.submission.caller, Caller::Client(..))
                && !context.node.peers.has_answered_recently(destination, now)
            {
                context.probe_peer(destination);
                pending.shares_packet_with_ping = pending.open_copy_count == 0
                    && get_request_cost(&pending.submission.request) == 1;
            }
            send_copy(context, pending, counter, destination, uses_proxy);
        }
        let is_probing = context.node.peers.is_awaiting_answer(destination, now);
        // A long timeout is that of a slow destination, which may turn out to be degraded.
        let check_delay = if is_probing { PROBE_INTERVAL } else { MAX_CHECK_INTERVAL };
        let wake_at = pending.resend_at.min(now + check_delay);
        self.schedule_wake(counter, wake_at);
    }

    /// Handles the timeout of an attempt.
    pub(super) fn retry_request(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
    ) {
        let now = context.now;
        if self.awaits_predecessor(counter) {
            return self.schedule_wake(counter, now + MAX_RETRANSMISSION_TIMEOUT);
        }
        let Some(pending) = self.pending.get(&counter) else { return };
        // Leaving a degraded node adds no load to it, so no pause or budget applies.
        let has_new_destination = pending.destination.is_some_and(|peer| {
            context.is_degraded(peer)
                && self.choose_destination(context, replicas, pending).0 != Some(peer)
        });
        let Some(pending) = self.pending.get_mut(&counter) else { return };
        // Its predecessors may have kept it from checking its destination.
        if !std::mem::replace(&mut pending.was_retried, true) {
            pending.progress_deadline = now + get_progress_timeout(context, pending.destination);
        }
        if pending.is_slow(now)
            && !pending.destination.is_some_and(|peer| context.is_unreachable(peer))
            && !has_new_destination
        {
            let peers = &context.node.peers;
            // One slow pong starts the pause, so it would make a lost packet cost up to a second.
            let skips_pause = peers.is_recovering(now)
                || pending.open_copy_count == 1 && has_capacity_for_copies(context);
            if !skips_pause
                && let Some(time) =
                    pending.destination.and_then(|peer| peers.get_congestion_end(peer, now))
            {
                // Another replica would only relay the request to the same node.
                pending.progress_deadline = time + PROGRESS_TIMEOUT;
                return self.schedule_wake(counter, time);
            }
            let is_send = pending.submission.origin != Origin::External;
            let max_debt = MAX_RETRY_DEBT + MAX_RETRY_BUDGET_EXCESS / 2 * u32::from(is_send);
            if self.retry_budget.get_debt(now) >= max_debt {
                // Pings are limited per peer, and a failover must not wait for the budget.
                pending.destination.inspect(|&peer| context.probe_peer(peer));
                let can_fail_over =
                    pending.destination.is_some_and(|peer| context.has_failed(peer))
                        && !std::mem::replace(&mut pending.has_exceeded_budget, true);
                if !can_fail_over {
                    return self.schedule_wake(counter, now + MAX_RETRANSMISSION_TIMEOUT);
                }
            }
            let sends_copy = pending.resend_at <= now || pending.destination.is_none();
            charge_retries(&mut self.retry_budget, now, sends_copy.into());
        }
        if let Some(destination) = pending.destination {
            // The pong is overdue, so the request was probably lost too. A copy joins the next ping.
            if std::mem::take(&mut pending.shares_packet_with_ping)
                && context.node.peers.is_awaiting_answer(destination, now)
                && context.node.peers.has_spare_capacity(destination)
            {
                pending.resend_at = now;
            }
            if pending.resend_at <= now || context.node.peers.is_awaiting_answer(destination, now) {
                context.probe_peer(destination);
            }
            if pending.progress_deadline <= context.now || context.has_failed(destination) {
                pending.excluded.push(destination);
            }
            if pending.progress_deadline <= context.now && !context.is_unreachable(destination) {
                self.search_for_cell(context, replicas, counter);
            }
        }
        self.route_request(context, replicas, counter);
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        from: ReplicaId,
        reply: ForwardedReply,
    ) {
        let counter = reply.number.counter;
        let is_from_this_boot = reply.number.boot_count == context.settings.boot_count;
        let Some(pending) = self.pending.get_mut(&counter).filter(|_| is_from_this_boot) else {
            return;
        };
        pending.credit_delay = Duration::from_millis(reply.feedback.credit_delay_ms.into());
        if !reply.was_proposed && reply.status.is_final() {
            pending.open_copy_count = pending.open_copy_count.saturating_sub(1);
        }
        let (cell, is_from_destination) = (pending.cell, pending.destination == Some(from));
        let config = match reply.status {
            ReplyStatus::Completed(result) => {
                self.admission.window.record_answer(from, reply.feedback.is_congested);
                if result.is_ok() || reply.feedback.proxy.is_some() {
                    self.routes.set_proxy(cell, reply.feedback.proxy);
                }
                if let Some(answer) = result.as_ref().err().filter(|error| error.is_pending_reply())
                {
                    return self.await_deferred_reply(context, counter, answer);
                }
                return self.handle_result(context, replicas, counter, result);
            }
            _ if !is_from_destination => return,
            ReplyStatus::Pending => {
                let now = context.now;
                pending.progress_deadline =
                    now + context.scale_request_timeout(from, PROGRESS_TIMEOUT);
                let check_delay = context
                    .scale_request_timeout(from, MAX_CHECK_INTERVAL.min(pending.get_age(now) / 4));
                pending.resend_at = pending.resend_at.max(
                    now + check_delay
                        .min(MAX_SCALED_CHECK_INTERVAL + context.node.peers.get_shared_delay()),
                );
                return;
            }
            ReplyStatus::Gap { last_sequence } => {
                return self.handle_gap_report(context, replicas, counter, last_sequence);
            }
            ReplyStatus::Lost => return self.resend_request(context, replicas, counter),
            ReplyStatus::NotReplica(None) if pending.creation.is_some() => {
                return self.repeat_creation(context, replicas, counter, from);
            }
            ReplyStatus::Refused => None,
            ReplyStatus::NotReplica(config) => Some(config),
            ReplyStatus::Full => {
                pending.is_target_full = !pending.submission.request.cell.is_system();
                Some(None)
            }
        };
        pending.excluded.push(from);
        pending.is_record_missing |= config.is_some();
        self.routes.set_host(cell, None);
        match config {
            Some(Some(config)) => self.handle_location(context, replicas, cell, config),
            // The search asks all other members of the target at once.
            Some(None) if self.get_config(replicas, cell).is_none() => {
                self.search_for_cell(context, replicas, counter);
                return;
            }
            _ => {}
        }
        self.route_request(context, replicas, counter);
    }

    fn handle_result(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
        mut result: CellResult,
    ) {
        let Some(pending) = self.pending.get_mut(&counter) else { return };
        let is_only_copy = pending.open_copy_count == 0;
        // After an outage, the backlog of other ingresses puts even a quiet cell above its share.
        let is_refusal_brief = context.node.peers.is_recovering(context.now)
            && pending.submission.deadline - context.now > 2 * BUSY_HOST_DELAY
            && self.counters_by_cell.get(&pending.cell).is_some_and(|counters| counters.len() == 1);
        // A client can name any sender, but cannot select the kind.
        let kind = pending.submission.request.message_id.map(|id| id.kind);
        let has_assigned_id = matches!(kind, Some(SenderKind::Node { .. }));
        match &mut result {
            Ok(response) => {
                self.retry_budget.refund_cost(context.now, RETRY_COST * RETRIES_PER_ANSWER);
                if response.host != context.local_replica() {
                    self.routes.set_host(pending.cell, Some(response.host));
                }

                match pending.deferral {
                    Some(call) => response.is_duplicate = call.is_duplicate,
                    None => self.latency.record_sample(pending.get_age(context.now)),
                }

                // A client that sent no ID cannot have retried.
                response.is_duplicate &= !has_assigned_id;
            }
            // Another copy may take effect, so `overloaded` would be untrue.
            Err(error)
                if error.code == ErrorCode::Overloaded && (!is_only_copy || is_refusal_brief) =>
            {
                pending.resend_at = context.now + BUSY_HOST_DELAY;
                pending.progress_deadline =
                    context.now + get_progress_timeout(context, pending.destination);
                return self.schedule_wake(counter, context.now + BUSY_HOST_DELAY);
            }
            Err(error) if error.code == ErrorCode::Overloaded && error.message.is_empty() => {
                *error = create_overload_error(pending.credit_delay);
            }
            Err(error) => {
                error.is_duplicate &= !has_assigned_id;
                // The cell knows a higher sequence of this node only after a rollback of its disk.
                // Other cells may know still higher ones, so the node continues as a new sender.
                if let Some(details) = error.sequence.filter(|_| has_assigned_id)
                    && details.highest_sequence > self.sequence_base + self.last_counter
                {
                    self.replacement_sender = Some(SenderId(context.draw_random()));
                }
                // `sequence_expired` tells the client that this attempt had no effect.
                if error.code == ErrorCode::SequenceExpired && (has_assigned_id || !is_only_copy) {
                    *error = ErrorCode::Unavailable
                        .with_message(format!("the outcome is unknown: {}", error.message));
                }
            }
        }
        self.complete_request(context, replicas, counter, result);
    }
}

pub(super) fn get_progress_timeout(context: &Context, destination: Option<ReplicaId>) -> Duration {
    destination
        .map_or(PROGRESS_TIMEOUT, |peer| context.scale_request_timeout(peer, PROGRESS_TIMEOUT))
}

fn send_copy(
    context: &mut Context,
    pending: &mut PendingRequest,
    counter: u64,
    destination: ReplicaId,
    uses_proxy: bool,
) {
    let number = RequestNumber { boot_count: context.settings.boot_count, counter };
    if pending.open_copy_count > 0
        && destination != context.local_replica()
        && context.environment.is_transfer_pending(destination, number.get_request_transfer_key())
    {
        return;
    }
    pending.open_copy_count += 1;
    pending.sent_at = context.now;
    let timeout = pending.submission.deadline - context.now;
    let forwarded = ForwardedRequest {
        number,
        return_path: ReturnPath::new(),
        timeout_ms: u32::try_from(timeout.as_millis()).unwrap_or(u32::MAX),
        was_proposed: false,
        uses_proxy,
        origin: pending.submission.origin,
        request: pending.submission.request.clone(),
    };
    crate::request_trace::trace_request("sent", &forwarded.request);
    context.send(destination, Message::Request(Box::new(forwarded)));
}
