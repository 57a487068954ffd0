//! Follows the events of a pattern, and posts them in batches.
//!
//! The first live member in a stream's rendezvous order runs it. While members disagree, several
//! can, which only repeats events.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_api::{SinkFormat, StreamStatus};
use cellswarm_control::Deadline;
use cellswarm_node::Subscriber;
use cellswarm_types::{CellError, CellSelector, EventPosition, Interest, SwarmTime, UpdateKind};
use hyper::StatusCode;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use crate::batch::Batch;
use crate::cursor::{Cursor, read_cursors, write_cursor};
use crate::endpoint::{Answer, REQUEST_TIMEOUT};
use crate::sends::compute_backoff;
use crate::{ActiveSink, SinkService};

/// A batch waits this long for further events.
const BATCH_DELAY: Duration = Duration::from_millis(250);
const CURSOR_INTERVAL: Duration = Duration::from_secs(5);
const CURSOR_TIMEOUT: Duration = Duration::from_secs(5);
const RESTART_DELAY: Duration = Duration::from_secs(2);

impl SinkService {
    /// Keeps a task for each stream of this node.
    pub(crate) async fn supervise_streams(self: Arc<Self>) {
        let (mut catalog, mut members) =
            (self.control.catalog.watch_catalog(), self.control.node().watch_members());
        let mut tasks = BTreeMap::new();
        loop {
            let sinks = self.read_sinks(|sinks| Vec::from_iter(sinks.values().cloned()));
            let streams = sinks.into_iter().filter(|sink| sink.stored.sink.events.is_some());
            let own_streams = streams.filter_map(|sink| {
                let (id, node_name) = (sink.stored.stream_id, self.find_own_name(&sink)?);
                let task = tasks.remove(&id).unwrap_or_else(|| {
                    AbortOnDropHandle::new(tokio::spawn(self.clone().run_stream(sink, node_name)))
                });
                Some((id, task))
            });
            tasks = own_streams.collect();
            let result = tokio::select! {
                result = catalog.changed() => result,
                result = members.changed() => result,
            };
            if result.is_err() {
                return;
            }
        }
    }

    /// Returns the name of this node if it must run the stream of `sink`.
    fn find_own_name(&self, sink: &ActiveSink) -> Option<String> {
        let members = self.control.swarm.get_members();
        let candidates =
            members.iter().filter(|member| member.is_alive() && member.is_in_placement());
        let first = candidates.max_by_key(|member| {
            let rank = xxh3_64_with_seed(member.profile.name.as_bytes(), sink.stored.stream_id);
            (member.get_degradation().is_none(), rank)
        })?;
        (first.profile.replica == self.control.node().get_replica_id())
            .then(|| first.profile.name.clone())
    }

    async fn run_stream(self: Arc<Self>, sink: Arc<ActiveSink>, node: String) {
        let stored_cursor = loop {
            match read_cursors(&self.control, Deadline::after(CURSOR_TIMEOUT)).await {
                Ok(mut cursors) => break cursors.remove(&sink.stored.stream_id),
                Err(_) => sleep(RESTART_DELAY).await,
            }
        };
        let start = Cursor { resume_time: sink.stored.start_time, status: StreamStatus::default() };
        let mut cursor = stored_cursor.unwrap_or(start);
        (cursor.status.node, cursor.status.error) = (node, None);
        let mut stream = Stream {
            service: self,
            sink,
            cursor,
            write_task: None,
            next_write_time: Instant::now(),
        };
        loop {
            let Err(error) = stream.follow_events().await;
            stream.report_error(error.to_string());
            sleep(RESTART_DELAY).await;
        }
    }
}

struct Stream {
    service: Arc<SinkService>,
    sink: Arc<ActiveSink>,
    cursor: Cursor,
    write_task: Option<AbortOnDropHandle<()>>,
    next_write_time: Instant,
}

impl Stream {
    async fn follow_events(&mut self) -> Result<Infallible, CellError> {
        let definition = &self.sink.stored.sink;
        let pattern = definition.events.as_deref().unwrap_or_default().parse()?;
        let mut subscriber = self.service.control.node().create_subscriber();
        subscriber.subscribe(Interest {
            event_name: definition.event.clone(),
            start: EventPosition::Since(self.cursor.resume_time),
            ..Interest::new(CellSelector::Pattern(pattern))
        });
        loop {
            let (batch, checkpoint) = self.collect_batch(&mut subscriber).await?;
            let mut batches = Vec::from_iter((!batch.is_empty()).then_some(batch));
            while let Some(batch) = batches.pop() {
                self.deliver_batch(batch, &mut batches).await;
            }
            if let Some(resume_time) = checkpoint {
                self.cursor.resume_time = self.cursor.resume_time.max(resume_time);
                self.cursor.status.error = None;
            }
            self.store_cursor();
        }
    }

    /// Also returns the last checkpoint among the updates of the batch.
    async fn collect_batch(
        &mut self,
        subscriber: &mut Subscriber,
    ) -> Result<(Batch, Option<SwarmTime>), CellError> {
        let (mut batch, mut checkpoint) = (Batch::default(), None);
        let mut update = subscriber.receive_update().await?;
        let (deadline, clock) =
            (Instant::now() + BATCH_DELAY, self.service.control.node().read_clock());
        loop {
            match update.kind {
                UpdateKind::Batch(events) => {
                    batch.add_events(subscriber, events, clock.calendar.unix_ms)
                }
                UpdateKind::Checkpoint { resume_time } => checkpoint = Some(resume_time),
                UpdateKind::Unavailable { cell } => {
                    self.cursor.status.error = Some(match cell {
                        Some(cell) => format!("cell {cell} is unavailable"),
                        None => "the node reaches too few nodes".to_owned(),
                    })
                }
            }
            if batch.is_full() {
                return Ok((batch, checkpoint));
            }
            match timeout_at(deadline, subscriber.receive_update()).await {
                Ok(result) => update = result?,
                Err(_) => return Ok((batch, checkpoint)),
            }
        }
    }

    /// Returns once the endpoint has taken `batch`. Meanwhile later events wait in their cells.
    /// Halves of a batch that is too large for the endpoint are pushed on the stack `later_batches`.
    async fn deliver_batch(&mut self, mut batch: Batch, later_batches: &mut Vec<Batch>) {
        for failure_count in (0..u32::MAX).cycle() {
            // The operator may have corrected the URL or a header.
            let current = self.service.read_sinks(|sinks| sinks.get(&self.sink.name).cloned());
            if let Some(sink) =
                current.filter(|sink| sink.stored.stream_id == self.sink.stored.stream_id)
            {
                self.sink = sink;
            }
            let (name, format) = (&self.sink.name, self.sink.stored.sink.format);
            batch.replace_expired_events(std::time::Instant::now());
            let (content_type, body) = batch.format_body(format);
            let key = xxh3_128(body.as_bytes()) ^ u128::from(self.sink.stored.stream_id);
            let request = self.sink.endpoint.post_body(
                content_type,
                key,
                None,
                body.into(),
                Instant::now() + REQUEST_TIMEOUT,
            );
            let (message, retry_after) = match request.await {
                Ok(answer) if answer.status.is_success() => {
                    return self.record_delivery(&batch, "succeeded");
                }
                // InfluxDB has stored the other lines, and would refuse these again.
                Ok(answer) if format == SinkFormat::Influx && is_partial_write(&answer) => {
                    let cause = String::from_utf8_lossy(&answer.body);
                    tracing::warn!(
                        sink = name,
                        cause = format!("{cause:.300}"),
                        "a sink has refused events"
                    );
                    self.cursor.status.refused_batch_count += 1;
                    return self.record_delivery(&batch, "refused");
                }
                Ok(answer) => {
                    if answer.status == StatusCode::PAYLOAD_TOO_LARGE
                        && let Some(later_half) = batch.split_batch()
                    {
                        return later_batches.extend([later_half, batch]);
                    }
                    (format!("status {}", answer.status), answer.retry_after)
                }
                Err(failure) => (failure.message, None),
            };
            self.service.metrics.record_request(name, "failed");
            self.report_error(message);
            sleep(compute_backoff(failure_count, retry_after)).await;
        }
    }

    fn record_delivery(&mut self, batch: &Batch, outcome: &str) {
        let ((event_count, gap_count), name) = (batch.count_entries(), &self.sink.name);
        self.service.metrics.record_request(name, outcome);
        self.service.metrics.record_batch(name, event_count, gap_count);
        if gap_count > 0 {
            tracing::warn!(
                sink = name,
                gap_count,
                "a sink has missed events that had expired or were no longer stored"
            );
        }
        let status = &mut self.cursor.status;
        status.event_count += event_count;
        status.gap_count += gap_count;
        status.error = None;
    }

    fn report_error(&mut self, message: String) {
        if self.cursor.status.error.as_ref() != Some(&message) {
            tracing::warn!(sink = self.sink.name, error = message, "the stream of a sink waits");
            self.cursor.status.error = Some(message);
        }
        self.store_cursor();
    }

    /// The stream does not wait for the write, because a lost one only repeats events after a failover.
    fn store_cursor(&mut self) {
        if Instant::now() < self.next_write_time {
            return;
        }
        self.next_write_time = Instant::now() + CURSOR_INTERVAL;
        let (control, id, cursor) =
            (self.service.control.clone(), self.sink.stored.stream_id, self.cursor.clone());
        self.write_task = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            _ = write_cursor(&control, id, &cursor, Deadline::after(CURSOR_TIMEOUT)).await;
        })));
    }
}

/// True for the answer of InfluxDB 1, 2 or 3 to a batch with a refused line. Any other status 400, as
/// for a missing parameter of the URL, must lose nothing, and a server's own failure can pass.
fn is_partial_write(answer: &Answer) -> bool {
    answer.status.is_client_error()
        && String::from_utf8_lossy(&answer.body).contains("partial write")
}
