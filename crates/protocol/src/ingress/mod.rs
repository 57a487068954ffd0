//! Takes requests for any cell, and ends each by its deadline with a result or an explicit error.
//!
//! # Invariant
//!
//! Every write carries a message ID before it is first sent, so the ingress may send any number of
//! copies to any replicas. It reports "did not take effect" only if it can account for every copy.

mod admission;
mod deferred_calls;
mod discovery;
mod flow;
mod ordering;
mod route_cache;
mod routing;
mod shedding;
mod suspension;
mod window;

use std::time::Duration;

use admission::{Admission, Permit};
use cellswarm_types::flow_control::PROGRESS_TIMEOUT;
use cellswarm_types::prefetch::prefetch_memory;
use cellswarm_types::{
    CellId, CellResult, ErrorCode, MessageId, Operation, RateBucket, ReplicaId, ReplicaSet,
    Request, SenderId, SenderKind, Timestamp, WorkClass,
};
use ordering::StreamIndex;
use route_cache::RouteCache;
use routing::LatencyEstimator;
use rustc_hash::FxHashMap;
pub use shedding::{OfferedCall, Precheck};
use smallvec::SmallVec;
use suspension::SuspendedRequests;
pub use suspension::create_no_majority_error;
use xxhash_rust::xxh3::xxh3_64;

use crate::cell::directory::Creation;
use crate::context::{Context, Schedule};
use crate::host::HostRequestKey;
use crate::inbound_request::{classify_request, create_overload_error, get_request_bytes};
use crate::message::Origin;
use crate::replica_table::ReplicaTable;
use crate::scheduler::RequestMemory;
use crate::{RequestId, Settings};

/// The bits of an assigned sequence below the boot count.
const COUNTER_BITS: u32 = 44;

/// What happens to a client's request for which the swarm has no capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OverloadPolicy {
    /// It fails quickly with `overloaded`.
    Refuse,
    /// Like `Refuse`, for a call that a [`Precheck`] has just accepted.
    Prechecked,
    /// It waits for up to half of its timeout, in order with its sender's other requests to the
    /// cell. For a caller that limits its own requests, and so passes the delay on to its client.
    Wait,
}

/// The receiver of a request's result.
#[derive(Clone, Copy)]
pub(crate) enum Caller {
    Client(RequestId, OverloadPolicy),
    Outbox {
        source: CellId,
        key: HostRequestKey,
    },
    /// The counter of the request whose cell this one looks up in the directory.
    Discovery(u64),
    /// The ID of a subscription's read.
    Subscription(u64),
}

pub(crate) struct Submission {
    pub caller: Caller,
    pub request: Request,
    pub origin: Origin,
    pub deadline: Timestamp,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Not sent yet, because of flow control.
    Queued,
    Routing,
    /// Routing continues while the directory is asked.
    AwaitingDirectory,
    /// A read-only call of a cell that does not exist, which the engine has not taken yet.
    AwaitingEngine,
    /// The call has taken effect, and its reply is deferred.
    AwaitingReply,
    Running {
        has_directory_time: bool,
    },
}

struct PendingRequest {
    submission: Submission,
    cell: CellId,
    stage: Stage,
    started_at: Timestamp,
    class: WorkClass,
    /// The sender that the caller named, or 0. Senders share the window fairly.
    sender: u64,
    /// The bytes that it has taken from its pool.
    memory_bytes: usize,
    /// Set once admission has released the request.
    permit: Option<Permit>,
    deferral: Option<deferred_calls::DeferredCall>,
    wake_at: Timestamp,
    /// When the last copy was sent.
    sent_at: Timestamp,
    resend_at: Timestamp,
    /// The destination is given up at this time, unless it answers.
    progress_deadline: Timestamp,
    /// The earliest time of the next search for the cell.
    search_at: Timestamp,
    destination: Option<ReplicaId>,
    /// The nodes that could not serve this request.
    excluded: ReplicaSet,
    /// The copies that were sent and may have taken effect, or still may.
    open_copy_count: u32,
    /// A request may exceed the retry budget once, to leave a failed node.
    has_exceeded_budget: bool,
    was_retried: bool,
    /// True until the first timeout, if a ping has left together with the first copy.
    shares_packet_with_ping: bool,
    /// True if a node that should be a replica has no record of the cell.
    is_record_missing: bool,
    /// True if a node has no room for a replica of the cell, which must therefore not be created.
    is_target_full: bool,
    /// What the directory has answered, until it has been repeated to a replica that missed it.
    creation: Option<Box<Creation>>,
    /// From the last reply.
    credit_delay: Duration,
}

impl PendingRequest {
    fn get_policy(&self) -> OverloadPolicy {
        match self.submission.caller {
            Caller::Client(_, OverloadPolicy::Refuse | OverloadPolicy::Prechecked) => {
                OverloadPolicy::Refuse
            }
            _ => OverloadPolicy::Wait,
        }
    }

    fn has_searched(&self) -> bool {
        self.search_at > self.started_at
    }

    /// Returns the time since admission last released the request.
    fn get_age(&self, now: Timestamp) -> Duration {
        now - self.permit.map_or(self.started_at, |permit| permit.released_at)
    }
}

#[derive(Default)]
pub(crate) struct Ingress {
    /// By counter.
    pending: FxHashMap<u64, Box<PendingRequest>>,
    /// The counters of each cell's pending requests, ascending.
    counters_by_cell: FxHashMap<CellId, SmallVec<[u64; 2]>>,
    /// The earliest time of the next search for each cell with pending requests and a known config.
    next_search_by_cell: FxHashMap<CellId, Timestamp>,
    streams: StreamIndex,
    admission: Admission,
    suspended: SuspendedRequests,
    memory: RequestMemory,
    last_counter: u64,
    /// Replaces the replica ID as the sender of assigned IDs, once a cell has known a later sequence.
    replacement_sender: Option<SenderId>,
    /// An assigned sequence is this plus the request's counter.
    sequence_base: u64,
    schedule: Schedule<u64>,
    routes: RouteCache,
    latency: LatencyEstimator,
    /// Limits the retries of slow requests, whose traffic would otherwise grow with the backlog.
    retry_budget: RateBucket,
    next_broadcast_at: Timestamp,
    /// Results for [`Caller::Outbox`], which the owner of the replicas must pass on.
    pub send_results: Vec<(CellId, HostRequestKey, CellResult)>,
}

impl Ingress {
    pub fn new(settings: &Settings) -> Self {
        // A disk that was rolled back repeats a boot count. The random offset keeps a new message from
        // then being taken for a duplicate of an old one.
        let random_offset = xxh3_64(&settings.seed.to_le_bytes()) >> (u64::BITS - COUNTER_BITS + 1);
        Self {
            sequence_base: settings.boot_count << COUNTER_BITS | random_offset,
            ..Self::default()
        }
    }

    pub fn count_requests(&self) -> usize {
        self.pending.len()
    }

    /// Starts to load what the end of request `counter` reads into the CPU cache.
    pub fn prefetch_request(&self, counter: u64) {
        let Some(pending) = self.pending.get(&counter) else { return };
        prefetch_memory(&**pending);
        prefetch_memory(pending.submission.request.cell.as_str());
        // The lookups load their buckets at the same time.
        std::hint::black_box((
            self.counters_by_cell.get(&pending.cell),
            self.routes.get(pending.cell),
        ));
        self.admission.get_flow(pending.cell).into_iter().for_each(prefetch_memory);
    }

    pub fn submit(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        mut submission: Submission,
    ) {
        let cell = submission.request.cell.id();
        let class = classify_request(&submission.request, submission.origin);
        // A directory lookup belongs to a request that was admitted. The successors of a repeated
        // request wait for it, while they hold the credits and the memory that it would need.
        let is_admitted = matches!(submission.caller, Caller::Discovery(_))
            || self.has_pending_successor(cell, &submission.request);
        let memory_bytes = if is_admitted { 0 } else { get_request_bytes(&submission.request) };
        let is_under_pressure = context.node.memory.is_under_pressure;
        if !is_admitted
            && self.is_committed_backlog_full(class)
            && self.lacks_majority(context, replicas, cell)
        {
            let result = Err(create_no_majority_error());
            return self.deliver_result(context, replicas, submission.caller, cell, result);
        }
        if !is_admitted
            && !self.memory.try_take_bytes(
                &submission.request,
                class,
                memory_bytes,
                is_under_pressure,
            )
        {
            let error =
                create_overload_error(self.admission.compute_retry_delay(context.now, cell));
            return self.deliver_result(context, replicas, submission.caller, cell, Err(error));
        }
        let sender = match submission.caller {
            Caller::Outbox { source, .. } => source.0,
            _ => submission.request.message_id.map_or(0, |id| id.sender.0),
        };
        self.last_counter += 1;
        let counter = self.last_counter;
        let counters = self.counters_by_cell.entry(cell).or_default();
        counters.push(counter);
        let request = &mut submission.request;
        request.message_id = request.operation.needs_message_id().then(|| {
            request.message_id.unwrap_or(MessageId {
                sender: self.replacement_sender.unwrap_or(SenderId(context.local_replica().0)),
                sequence: self.sequence_base + counter,
                since: None,
                retry_window: Some(counter - counters[0]),
                kind: SenderKind::Node { issued_at_s: context.environment.get_swarm_time() / 1000 },
            })
        });
        // Subscriptions pace their own reads.
        let skips_admission = is_admitted || matches!(submission.caller, Caller::Subscription(_));
        let now = context.now;
        let pending = PendingRequest {
            submission,
            cell,
            stage: if skips_admission { Stage::Routing } else { Stage::Queued },
            started_at: now,
            class,
            sender,
            memory_bytes,
            permit: None,
            deferral: None,
            wake_at: now,
            sent_at: now,
            resend_at: now,
            progress_deadline: now + context.scale_timeout(PROGRESS_TIMEOUT),
            search_at: now,
            destination: None,
            excluded: ReplicaSet::new(),
            open_copy_count: 0,
            has_exceeded_budget: false,
            was_retried: false,
            shares_packet_with_ping: false,
            is_record_missing: false,
            is_target_full: false,
            creation: None,
            credit_delay: Duration::ZERO,
        };
        self.streams.extend(pending.get_stream_key().map(|key| (key, counter)));
        self.pending.insert(counter, Box::new(pending));
        if skips_admission {
            self.route_request(context, replicas, counter);
        } else {
            self.admit_request(context, replicas, counter);
        }
    }

    /// Retries and expires the requests that are due.
    pub fn handle_timeouts(&mut self, context: &mut Context, replicas: &ReplicaTable) {
        self.check_suspended_requests(context, replicas);
        while let Some((time, counter)) = self.schedule.pop_due(context.now) {
            let Some(pending) =
                self.pending.get_mut(&counter).filter(|pending| pending.wake_at == time)
            else {
                continue;
            };
            if let Some(permit) = &mut pending.permit {
                self.admission.expire_permit(context, permit);
            }
            if pending.submission.deadline <= context.now && pending.deferral.is_some() {
                let error = pending.create_pending_reply_error();
                self.complete_request(context, replicas, counter, Err(error));
            } else if pending.submission.deadline <= context.now {
                let error = ErrorCode::Unavailable.with_message(format!(
                    "cell {} gave no answer backed by a majority of its replicas within {} ms; the \
                     outcome is unknown, retry with the same message ID",
                    pending.submission.request.cell,
                    (pending.submission.deadline - pending.started_at).as_millis()
                ));
                self.complete_request(context, replicas, counter, Err(error));
            } else if pending.stage == Stage::Queued {
                self.handle_queue_timeout(context, replicas, counter);
            } else if pending.stage == Stage::AwaitingReply {
                self.poll_deferred_reply(context, replicas, counter);
            } else if pending.stage == Stage::AwaitingEngine {
                self.run_on_empty_state(context, replicas, counter, None);
            } else {
                self.retry_request(context, replicas, counter);
            }
        }
    }

    pub fn get_next_timeout(&mut self, now: Timestamp) -> Option<Timestamp> {
        // Most requests complete before their first timeout, which then need not wake the node.
        self.schedule.discard_leading(|counter| !self.pending.contains_key(counter));
        let timeouts = [
            self.schedule.get_next_time(),
            self.admission.get_next_timeout(now, self.suspended.has_resumable_request()),
            self.suspended.get_next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    pub fn get_window_size(&self) -> u32 {
        self.admission.window.get_size()
    }

    pub fn is_shedding(&self) -> bool {
        self.admission.shedder.is_shedding()
    }

    fn schedule_wake(&mut self, counter: u64, time: Timestamp) {
        if let Some(pending) = self.pending.get_mut(&counter) {
            pending.wake_at = time.min(pending.submission.deadline);
            self.schedule.insert(pending.wake_at, counter);
        }
    }

    fn complete_request(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        counter: u64,
        result: CellResult,
    ) {
        let Some(pending) = self.pending.remove(&counter) else { return };
        self.suspended.finish_request(counter);
        if pending.memory_bytes > 0 {
            self.memory.get_pool(pending.class).release_amount(pending.cell, pending.memory_bytes);
        }
        if let Some(counters) = self.counters_by_cell.get_mut(&pending.cell) {
            counters.remove(counters.partition_point(|&other| other < counter));
            if counters.is_empty() {
                self.counters_by_cell.remove(&pending.cell);
                self.next_search_by_cell.remove(&pending.cell);
            }
        }
        self.admission.finish_request(context.now, counter, &pending, &result);
        let has_outcome = !result.as_ref().is_err_and(|error| error.code.is_transient());
        self.advance_stream(context, replicas, counter, &pending, has_outcome);
        let Submission { caller, request, .. } = pending.submission;
        crate::request_trace::trace_request("completed", &request);
        if let (Caller::Client(..), Operation::Call { .. }) = (caller, request.operation)
            && pending.deferral.is_none()
        {
            context
                .node
                .statistics
                .request_latency
                .record_latency(context.now - pending.started_at);
        }
        self.deliver_result(context, replicas, caller, pending.cell, result);
    }

    fn deliver_result(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        caller: Caller,
        cell: CellId,
        mut result: CellResult,
    ) {
        match caller {
            Caller::Client(request_id, _) => {
                // Less load would not make the request succeed.
                if result.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded)
                    && self.lacks_majority(context, replicas, cell)
                {
                    result = Err(create_no_majority_error());
                }
                let code = result.as_ref().err().map(|error| error.code);
                context.node.statistics.overloaded_total +=
                    u64::from(code == Some(ErrorCode::Overloaded));
                context.node.statistics.unavailable_total +=
                    u64::from(code == Some(ErrorCode::Unavailable));
                context.environment.complete_request(request_id, result);
            }
            Caller::Outbox { source, key } => self.send_results.push((source, key, result)),
            Caller::Subscription(read_id) => {
                context.node.event_read_results.push((read_id, result))
            }
            Caller::Discovery(counter) => {
                self.handle_directory_result(context, replicas, counter, result)
            }
        }
    }
}
