//! Makes one attempt to deliver a cell's send. The cell's host repeats it.
//!
//! # Invariant
//!
//! Each sink has its own limits, so a dead endpoint delays no other. First attempts do not wait for
//! retries, so neither do the other sends to an endpoint that keeps failing one of them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cellswarm_control::Deadline;
use cellswarm_types::{ErrorCode, SinkAttempt, SinkOutcome, create_send_expiry_error};
use hyper::StatusCode;
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout_at};

use crate::batch::convert_to_json;
use crate::definitions::create_unknown_sink_error;
use crate::endpoint::{Answer, Failure, REQUEST_TIMEOUT};
use crate::{ActiveSink, SinkService};

const FIRST_ATTEMPT_SLOTS: usize = 8;
const RETRY_SLOTS: usize = 4;
/// Attempts of this size wait for a slot of one lane. The hosts of further ones try again later, and
/// the slots can be idle meanwhile.
const MAX_QUEUE_BYTES: usize = 1 << 20;
/// The task of a waiting attempt, without its payload.
const BYTES_PER_ATTEMPT: usize = 1 << 10;
/// Limits how long a host that has lost its cell can still start an attempt.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(5);
const CATALOG_TIMEOUT: Duration = Duration::from_secs(5);
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(4);
const MAX_RETRY_AFTER: Duration = Duration::from_secs(60);

struct Lane {
    slots: Arc<Semaphore>,
    queue: Semaphore,
}

impl Lane {
    fn new(slot_count: usize) -> Self {
        Self { slots: Semaphore::new(slot_count).into(), queue: Semaphore::new(MAX_QUEUE_BYTES) }
    }

    async fn acquire_slot(
        &self,
        payload_bytes: usize,
        deadline: Instant,
    ) -> Option<OwnedSemaphorePermit> {
        let _memory =
            self.queue.try_acquire_many((BYTES_PER_ATTEMPT + payload_bytes) as u32).ok()?;
        timeout_at(deadline, self.slots.clone().acquire_owned()).await.ok()?.ok()
    }
}

pub(crate) struct Lanes {
    first_attempts: Lane,
    retries: Lane,
    /// The failures since the last response that has ended a send.
    failure_count: AtomicU32,
}

impl Default for Lanes {
    fn default() -> Self {
        let (first_attempts, retries) = (Lane::new(FIRST_ATTEMPT_SLOTS), Lane::new(RETRY_SLOTS));
        Self { first_attempts, retries, failure_count: AtomicU32::new(0) }
    }
}

/// Returns the pause after `failure_count` earlier failures in a row.
pub(crate) fn compute_backoff(failure_count: u32, retry_after: Option<Duration>) -> Duration {
    let backoff = FIRST_BACKOFF.saturating_mul(2u32.saturating_pow(failure_count)).min(MAX_BACKOFF);
    backoff.max(retry_after.unwrap_or_default().min(MAX_RETRY_AFTER))
}

fn is_transient_status(status: StatusCode) -> bool {
    status.is_server_error() || [408, 425, 429].contains(&status.as_u16())
}

fn format_reply(answer: &Answer) -> Bytes {
    #[derive(Serialize)]
    struct Reply {
        status: u16,
        body: Box<RawValue>,
    }
    let reply = Reply { status: answer.status.as_u16(), body: convert_to_json(&answer.body) };
    serde_json::to_vec(&reply).expect("it has no map").into()
}

impl SinkService {
    pub(crate) async fn attempt_send(self: Arc<Self>, attempt: SinkAttempt) -> SinkOutcome {
        let lifetime = attempt.expiry.map_or(Duration::MAX, |expiry| {
            let elapsed_ms = self.control.node().read_clock().get_max_elapsed_ms(expiry.start);
            Duration::from_millis(expiry.lifetime_ms.saturating_sub(elapsed_ms.unwrap_or(u64::MAX)))
        });
        let start_time = Instant::now();
        let limit_time = |duration: Duration| start_time + duration.min(lifetime);
        if lifetime.is_zero() {
            return SinkOutcome::Finished(Err(create_send_expiry_error()));
        }
        let name = attempt.destination.instance_name();
        let find_sink = || self.read_sinks(|sinks| sinks.get(name).cloned());
        let is_stale = self.control.catalog.get_catalog().revision < attempt.catalog_revision;
        if (is_stale || find_sink().is_none())
            && Box::pin(
                self.control
                    .catalog
                    .refresh_catalog(Deadline::after(CATALOG_TIMEOUT.min(lifetime))),
            )
            .await
            .is_err()
            && find_sink().is_none()
        {
            return SinkOutcome::Deferred;
        }
        let Some(sink) = find_sink() else {
            return SinkOutcome::Finished(Err(create_unknown_sink_error(name)));
        };
        let lane = if attempt.is_retry { &sink.lanes.retries } else { &sink.lanes.first_attempts };
        let slot = lane
            .acquire_slot(
                attempt.payload.len(),
                limit_time(CATALOG_TIMEOUT.min(start_time.elapsed()) + MAX_QUEUE_DELAY),
            )
            .await;
        let Some(slot) = slot.filter(|_| start_time.elapsed() < lifetime) else {
            return SinkOutcome::Deferred;
        };
        let deadline = limit_time(start_time.elapsed() + REQUEST_TIMEOUT);
        let (key, body) = (attempt.idempotency_key, attempt.payload);
        // The box keeps the task of a waiting attempt small.
        let request = Box::pin(sink.endpoint.post_body(
            "application/json",
            key,
            attempt.cause_id,
            body,
            deadline,
        ));
        let (failure, retry_after) = match request.await {
            Ok(answer) if !is_transient_status(answer.status) => {
                return self.finish_send(&sink, &answer);
            }
            Ok(Answer { status, retry_after, .. }) => (
                Failure { may_have_arrived: true, message: format!("status {status}") },
                retry_after,
            ),
            Err(failure) => (failure, None),
        };
        self.metrics.record_request(name, "failed");
        let failure_count = sink.lanes.failure_count.fetch_add(1, Ordering::Relaxed);
        if (failure_count.saturating_add(1)).is_power_of_two() {
            tracing::warn!(
                sink = name,
                error = failure.message,
                "a send to a sink has failed, and will be repeated"
            );
        }
        // The slot stays taken, which bounds the rate of retries however many cells wait.
        let pause = sleep(compute_backoff(failure_count, retry_after));
        if attempt.is_retry {
            tokio::spawn(async move { (pause.await, slot) });
        } else {
            drop(slot);
        }
        if let Some(delay) = retry_after {
            tokio::time::sleep_until(limit_time(start_time.elapsed() + delay.min(MAX_RETRY_AFTER)))
                .await;
        }
        SinkOutcome::Failed { may_have_arrived: failure.may_have_arrived }
    }

    fn finish_send(&self, sink: &ActiveSink, answer: &Answer) -> SinkOutcome {
        sink.lanes.failure_count.store(0, Ordering::Relaxed);
        let (name, status) = (&sink.name, answer.status);
        self.metrics
            .record_request(name, if status.is_success() { "succeeded" } else { "refused" });
        if status.is_success() {
            return SinkOutcome::Finished(Ok(format_reply(answer)));
        }
        // The body of an error often repeats the path, which can be a secret.
        let suffix = if status.is_redirection() { "; redirects are not followed" } else { "" };
        let message = format!("sink {name} has answered with status {status}{suffix}");
        SinkOutcome::Finished(Err(ErrorCode::SinkRefused.with_message(message)))
    }
}
