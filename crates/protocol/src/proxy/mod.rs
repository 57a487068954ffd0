//! A follower as the proxy of a hot cell: it takes the requests of many ingresses, and passes them
//! to the host in full packets and at the rate that the host answers. See journal/hot-cell.md.
//!
//! # Invariant
//!
//! A proxy never duplicates a copy of a request, so the ingress can still account for each. It
//! creates no result: a successful reply has passed the host's output gate.

mod queues;
mod stream_queue;
mod upstream;

use std::collections::BTreeMap;
use std::time::Duration;

use cellswarm_types::{CellId, ReplicaId, Timestamp};
use queues::RequestQueues;
pub use upstream::RequestBatch;
use upstream::Upstream;

use crate::context::Context;
use crate::inbound_request::InboundRequest;
use crate::message::{ForwardedReply, ReplyStatus};
use crate::replica::Replica;
use crate::replica_table::ReplicaTable;

/// During an election, a proxy keeps its backlog for this long. Then its replica takes the requests.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The interval between the checks of requests that wait for the window or for an election.
const QUEUE_CHECK_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Default)]
struct Proxy {
    queues: RequestQueues,
    upstream: Option<Upstream>,
    election_deadline: Timestamp,
    last_request_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct Proxies(BTreeMap<CellId, Box<Proxy>>);

impl Proxies {
    pub fn handle_request(&mut self, context: &mut Context, inbound: InboundRequest) {
        let proxy = self.0.entry(inbound.forwarded.request.cell.id()).or_default();
        proxy.last_request_at = context.now;
        let upstream = proxy.upstream.as_ref();
        if let Some(status) =
            upstream.and_then(|upstream| upstream.find_status(context.now, inbound.get_key()))
        {
            return inbound.reply(context, status);
        }
        let is_repeat = upstream.is_some_and(|upstream| upstream.has_sent(inbound.get_key()));
        if let Some(inbound) = inbound.register(context) {
            proxy.queues.admit_request(context, inbound, is_repeat);
        }
    }

    /// Notes a `reply` that this node is about to pass on, and puts its own credit delay into it.
    pub fn record_reply(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        reply: &mut ForwardedReply,
    ) {
        for Proxy { queues, upstream, .. } in self.0.values_mut().map(Box::as_mut) {
            if let Some(upstream) = upstream.as_mut().filter(|upstream| upstream.host == from)
                && upstream.record_reply(context, reply)
                && matches!(reply.status, ReplyStatus::Completed(Ok(_)))
            {
                reply.feedback.credit_delay_ms = queues.update_credit_delay(context.now);
            }
        }
    }

    /// Handles the report of host `from` that the requests with `indexes` have not arrived.
    pub fn handle_loss(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        cell: CellId,
        indexes: std::ops::Range<u64>,
    ) {
        let upstream = self.0.get_mut(&cell).and_then(|proxy| proxy.upstream.as_mut());
        if let Some(upstream) = upstream.filter(|upstream| upstream.host == from) {
            upstream.report_loss(context, indexes);
        }
    }

    /// Sends what is due, and returns the time at which more will be.
    pub fn advance(
        &mut self,
        context: &mut Context,
        replicas: &mut ReplicaTable,
    ) -> Option<Timestamp> {
        let now = context.now;
        self.0.retain(|_, proxy| {
            !proxy.queues.is_empty() || now - proxy.last_request_at < IDLE_TIMEOUT
        });
        self.0.iter_mut().filter_map(|(&cell, proxy)| proxy.advance(context, replicas, cell)).min()
    }
}

impl Proxy {
    fn advance(
        &mut self,
        context: &mut Context,
        replicas: &mut ReplicaTable,
        cell: CellId,
    ) -> Option<Timestamp> {
        let replica = replicas.get(cell);
        let is_host = replica.is_some_and(|replica| replica.get_host().is_some());
        let remote_host = replica.and_then(|replica| replica.get_responsive_host(context));
        if let Some(mut previous) = self
            .upstream
            .take_if(|upstream| is_host || remote_host.is_some_and(|host| host != upstream.host))
        {
            previous.report_loss(context, 0..u64::MAX);
        }
        if let Some(host) = remote_host {
            self.election_deadline = context.now + ELECTION_TIMEOUT;
            let upstream = self.upstream.get_or_insert_with(|| Upstream::new(cell, host));
            upstream.expire_requests(context.now);
            while upstream.has_capacity()
                && let Some(inbound) = self.queues.pop_request(context)
            {
                upstream.add_request(context, inbound);
            }
        } else {
            // One request makes the replica look for a host. The others would flood a new one.
            let keeps_backlog = !is_host && context.now < self.election_deadline;
            while !(keeps_backlog && replicas.get(cell).is_some_and(Replica::needs_poll))
                && let Some(mut inbound) = self.queues.pop_request(context)
            {
                inbound.unregister(context);
                inbound.is_admitted = context.now < self.election_deadline;
                replicas.handle_request(context, inbound);
            }
        }
        let send_time = self.upstream.as_mut().and_then(|upstream| upstream.send_when_due(context));
        let check_time = (!self.queues.is_empty()).then(|| context.now + QUEUE_CHECK_INTERVAL);
        send_time.into_iter().chain(check_time).min()
    }
}
