//! Runs the attempts of one request until one succeeds, fails finally, or the deadline passes.
//!
//! A retry follows a failed attempt. A hedge runs concurrently with an unanswered one. An ingress
//! performs failover itself, so a hedge helps only if the path to the ingress has failed: it is
//! sent early only if that node has answered nothing for the hedge delay, and for longer than is usual
//! for it. An overloaded node keeps answering, so overload causes few hedges.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cellswarm_types::{CellId, ErrorCode};
use futures_util::FutureExt;
use futures_util::stream::{FuturesUnordered, StreamExt};
use smallvec::SmallVec;
use tokio::time::{Instant, sleep_until};

use crate::hedging::{AttemptBudget, HedgeDelay};
use crate::node::Node;
use crate::router::Router;
use crate::{ClientConfig, ClientError};

/// An unanswered attempt is hedged after this time even if its node answers other requests: the
/// node may be partitioned from this cell's replicas.
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// A node that is silent for longer than a TCP retransmission takes has probably failed. The first
/// hedge then moves a request instead of duplicating it, so it needs no budget.
const NODE_FAILURE_TIMEOUT: Duration = Duration::from_millis(250);
/// More failed nodes than this suggest that the whole swarm is down, so retries back off.
const MAX_IMMEDIATE_RETRIES: usize = 4;
const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(320);

/// The state that all requests of a client share.
pub(crate) struct Dispatcher {
    pub router: Router,
    use_hedging: bool,
    hedge_delay: HedgeDelay,
    hedge_budget: AttemptBudget,
    overload_budget: AttemptBudget,
    pub hedge_count: AtomicU64,
    pub retry_count: AtomicU64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RetryPolicy {
    /// A call with a message ID, or a read of a version: routed to the host, retried and hedged.
    Cell(CellId),
    /// Retried, and hedged after `MAX_HEDGE_DELAY`.
    Read,
    /// Retried, but never sent twice at the same time.
    IdempotentWrite,
    /// Retried only while no attempt can have taken effect, or when a node asks for it.
    Write,
}

/// What is known about the attempts of one request, over all the times that it was sent.
#[derive(Clone, Copy, Default)]
pub(crate) struct AttemptHistory {
    /// Attempts that may have reached a node.
    pub sent_count: u32,
    /// Attempts that took effect or may have done so.
    pub possible_effect_count: u32,
}

impl AttemptHistory {
    /// Marks `error` as an unknown outcome unless it holds for every attempt of the write.
    pub fn classify_error(self, error: ClientError) -> ClientError {
        if self.possible_effect_count == 0 || error.is_recorded_outcome() {
            return error;
        }
        ClientError::OutcomeUnknown(error.into())
    }
}

impl Dispatcher {
    pub fn new(config: &ClientConfig) -> Result<Self, ClientError> {
        Ok(Self {
            router: Router::new(config)?,
            use_hedging: config.use_hedging,
            hedge_delay: HedgeDelay::default(),
            hedge_budget: AttemptBudget::default(),
            overload_budget: AttemptBudget::default(),
            hedge_count: AtomicU64::new(0),
            retry_count: AtomicU64::new(0),
        })
    }

    /// Calls `send_attempt` with a node and the remaining time, as often as `policy` allows.
    /// `history` stays correct if the returned future is cancelled.
    pub async fn run_attempts<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        policy: RetryPolicy,
        timeout: Duration,
        history: &mut AttemptHistory,
        send_attempt: impl Fn(Arc<Node>, Duration) -> F,
    ) -> Result<T, ClientError> {
        let mut now = Instant::now();
        let mut schedule = Schedule::new(self, policy, now, timeout, history);
        let mut responses = FuturesUnordered::new();
        loop {
            if let Some((index, node)) = schedule.poll_attempt(now)? {
                let response = send_attempt(node, schedule.deadline - now);
                responses.push(response.map(move |result| (index, result)));
            }
            let response = tokio::select! {
                biased;
                Some(response) = responses.next() => Some(response),
                () = sleep_until(schedule.next_attempt_time.min(schedule.deadline)) => None,
            };
            now = Instant::now();
            match response {
                Some((index, Ok(value))) => {
                    schedule.handle_success(now, index);
                    return Ok(value);
                }
                Some((index, Err(error))) => schedule.handle_failure(now, index, error)?,
                None => {}
            }
        }
    }
}

struct Attempt {
    node: Arc<Node>,
    start_time: Instant,
    is_pending: bool,
}

/// Decides when and where the attempts of one request are sent.
struct Schedule<'a> {
    dispatcher: &'a Dispatcher,
    policy: RetryPolicy,
    history: &'a mut AttemptHistory,
    /// True if the caller has sent the message before.
    is_resend: bool,
    timeout: Duration,
    deadline: Instant,
    attempts: SmallVec<[Attempt; 2]>,
    next_attempt_time: Instant,
    hedge_delay: Duration,
    backoff: Duration,
    last_error: Option<Box<ClientError>>,
}

impl<'a> Schedule<'a> {
    fn new(
        dispatcher: &'a Dispatcher,
        policy: RetryPolicy,
        now: Instant,
        timeout: Duration,
        history: &'a mut AttemptHistory,
    ) -> Self {
        let is_resend = history.sent_count > 0;
        let hedge_delay = match policy {
            RetryPolicy::Cell(_) if dispatcher.use_hedging && !is_resend => {
                dispatcher.hedge_delay.get_delay()
            }
            RetryPolicy::Cell(_) | RetryPolicy::Read if dispatcher.use_hedging => MAX_HEDGE_DELAY,
            _ => timeout,
        };
        Self {
            dispatcher,
            policy,
            history,
            is_resend,
            timeout,
            deadline: now + timeout,
            attempts: SmallVec::new(),
            next_attempt_time: now,
            hedge_delay,
            backoff: MIN_BACKOFF,
            last_error: None,
        }
    }

    /// Returns the index and node of an attempt to start, or the final error after the deadline.
    fn poll_attempt(&mut self, now: Instant) -> Result<Option<(usize, Arc<Node>)>, ClientError> {
        let pending_index = self.attempts.iter().rposition(|attempt| attempt.is_pending);
        if now >= self.deadline {
            // Without hedges, only this reveals a node that has failed with its connections open.
            if let Some(index) = pending_index.filter(|_| !self.dispatcher.use_hedging) {
                self.attempts[index].node.health.mark_unresponsive();
            }
            return Err(self
                .last_error
                .take()
                .map_or(ClientError::Timeout(self.timeout), |error| *error));
        }
        if now < self.next_attempt_time {
            return Ok(None);
        }
        let node = match pending_index {
            Some(index) => self.poll_hedge(now, index),
            None => self.select_next_node(),
        };
        let Some(node) = node else { return Ok(None) };
        if pending_index.is_none() && !self.attempts.is_empty() {
            self.dispatcher.retry_count.fetch_add(1, Ordering::Relaxed);
        }
        self.history.sent_count += 1;
        self.history.possible_effect_count += 1;
        self.next_attempt_time = now + self.hedge_delay;
        self.attempts.push(Attempt { node: node.clone(), start_time: now, is_pending: true });
        Ok(Some((self.attempts.len() - 1, node)))
    }

    /// Returns the node for a hedge of the attempt at `index`, or postpones the hedge.
    fn poll_hedge(&mut self, now: Instant, index: usize) -> Option<Arc<Node>> {
        let Attempt { node, start_time, .. } = &self.attempts[index];
        let delays = *node.delays.lock();
        let silence_deadline = node.health.get_silence_start_time().map_or(now, |time| {
            (time + self.hedge_delay).max(*start_time + delays.get_usual_silence())
        });
        let max_delay = MAX_HEDGE_DELAY.max(delays.get_usual_latency());
        self.next_attempt_time = silence_deadline.min(*start_time + max_delay);
        if now < self.next_attempt_time {
            return None;
        }
        let is_silent = now >= silence_deadline;
        if is_silent {
            node.health.mark_unresponsive();
        }
        // A hedge would only add to the load of a node that has just refused a request.
        let is_overloaded = node.health.is_overloaded();
        // TCP repeats a lost SYN only after a second.
        let is_failover = (is_silent && self.attempts.len() == 1 || node.is_connecting())
            && now - *start_time >= NODE_FAILURE_TIMEOUT;
        // If the node has failed, this probe is still connecting at the next poll.
        node.check_health();
        self.hedge_delay = MAX_HEDGE_DELAY.min(self.hedge_delay * 2);
        self.next_attempt_time = now + self.hedge_delay;
        // Without another node, a newer connection still avoids a long TCP backoff of the old one.
        let has_reconnected = node.has_reconnected_since(*start_time + NODE_FAILURE_TIMEOUT);
        let node = self.select_next_node().or_else(|| has_reconnected.then(|| node.clone()))?;
        let budget = &self.dispatcher.hedge_budget;
        let may_spend = !is_overloaded && (!self.is_late(now) || budget.has_surplus());
        (is_failover || may_spend && budget.try_acquire_attempt()).then(|| {
            self.dispatcher.hedge_count.fetch_add(1, Ordering::Relaxed);
            node
        })
    }

    /// After an outage, thousands of late requests wait in a backlog. They must neither raise the
    /// hedge delay of new ones nor spend their hedge budget.
    fn is_late(&self, now: Instant) -> bool {
        self.is_resend || now - self.attempts[0].start_time >= MAX_HEDGE_DELAY
    }

    fn handle_success(&self, now: Instant, index: usize) {
        let attempt = &self.attempts[index];
        attempt.node.health.record_success(now);
        self.dispatcher.hedge_budget.record_success();
        self.dispatcher.overload_budget.record_success();
        if let RetryPolicy::Cell(_) = self.policy {
            attempt.node.delays.lock().record_call(now, now - attempt.start_time);
        }
        if let (RetryPolicy::Cell(_), false) = (self.policy, self.is_late(now)) {
            self.dispatcher.hedge_delay.record_latency(now - attempt.start_time);
        }
    }

    /// Schedules the next attempt, or returns `error` if it is final.
    fn handle_failure(
        &mut self,
        now: Instant,
        index: usize,
        error: ClientError,
    ) -> Result<(), ClientError> {
        let attempt = &mut self.attempts[index];
        attempt.is_pending = false;
        let is_unsent = matches!(error, ClientError::Unreachable { .. });
        let is_interrupted = matches!(error, ClientError::Interrupted { .. });
        self.history.sent_count -= u32::from(is_unsent);
        self.history.possible_effect_count -= u32::from(!error.is_ambiguous());
        let has_node_failed = is_unsent || is_interrupted;
        if has_node_failed {
            attempt.node.health.mark_unresponsive();
        } else if error.get_code() != ErrorCode::Overloaded {
            // A binary connection also refuses requests itself, even after its node has failed.
            attempt.node.health.record_response(Some(error.get_code()));
        }
        let has_pending_attempt = self.attempts.iter().any(|attempt| attempt.is_pending);
        let is_retryable = match error.get_code() {
            ErrorCode::Unavailable => !(is_interrupted && self.policy == RetryPolicy::Write),
            ErrorCode::Overloaded => {
                has_pending_attempt || self.dispatcher.overload_budget.try_acquire_attempt()
            }
            _ => false,
        };
        if !is_retryable {
            return Err(error);
        }
        self.next_attempt_time = match &error {
            ClientError::Rejected(error) => now + error.get_retry_delay(),
            _ => now,
        };
        self.last_error = Some(error.into());
        if !has_node_failed
            || self.attempts.len() > MAX_IMMEDIATE_RETRIES
            || self.select_untried_node().is_none()
        {
            self.next_attempt_time += self.backoff.mul_f64(rand::random_range(0.5..1.5));
            self.backoff = MAX_BACKOFF.min(self.backoff * 2);
        }
        Ok(())
    }

    fn select_next_node(&self) -> Option<Arc<Node>> {
        let has_pending_attempt = |node: &Arc<Node>| {
            self.attempts
                .iter()
                .any(|attempt| attempt.is_pending && Arc::ptr_eq(&attempt.node, node))
        };
        let host = self.select_host_after_refusal().filter(|host| !has_pending_attempt(host));
        host.or_else(|| self.select_untried_node()).or_else(|| self.select_idle_node())
    }

    /// Another node would only forward the request to the same host, at several times the cost.
    fn select_host_after_refusal(&self) -> Option<Arc<Node>> {
        match (self.policy, self.last_error.as_ref()?.get_code()) {
            (RetryPolicy::Cell(cell), ErrorCode::Overloaded) => self
                .dispatcher
                .router
                .get_responsive_host(cell)
                .filter(|host| host.health.has_recent_success()),
            _ => None,
        }
    }

    fn select_untried_node(&self) -> Option<Arc<Node>> {
        self.select_node_without(|_| true)
    }

    fn select_idle_node(&self) -> Option<Arc<Node>> {
        self.select_node_without(|attempt| attempt.is_pending)
    }

    /// Returns a node that has no attempt for which `is_excluded` holds.
    fn select_node_without(&self, is_excluded: fn(&Attempt) -> bool) -> Option<Arc<Node>> {
        let cell = if let RetryPolicy::Cell(cell) = self.policy { Some(cell) } else { None };
        self.dispatcher.router.select_node(cell, |node| {
            !self
                .attempts
                .iter()
                .any(|attempt| Arc::ptr_eq(&attempt.node, node) && is_excluded(attempt))
        })
    }
}
