//! The event loop of one boot.
//!
//! Each iteration takes a bounded batch from every input, and only then flushes the outputs. Under
//! load, many messages thus share each wake-up, packet, system call and storage hand-over; when
//! idle, nothing waits for a batch to fill. See journal/event-loop.md.

mod output;
pub mod pause;
mod shutdown;
mod subscribers;

use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cellswarm_engine::CellEngine;
use cellswarm_runtime::{CallId, Runtime, Settings, StopReason, StoredState, WallClockSample};
use cellswarm_storage::{Driver, DriverOptions, StorageEvent, Store};
use cellswarm_types::memory::LOADED_VALUE_BYTES;
use cellswarm_types::{CellError, Timestamp};
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::Sleep;

use crate::lifecycle::run_blocking;
use crate::shared::{Job, Receivers, Responder, Shared, Submission};
use crate::socket::DatagramPort;
use crate::wall_clock::WallClockSampler;
use crate::{NodeConfig, NodeError, NodeStatistics};
use pause::{PausePolicy, WakeConditions};
use shutdown::Shutdown;
use subscribers::Subscribers;

/// High enough that requests wait at the admission point, which is fair, and not in the channel.
const MAX_REQUESTS_PER_ITERATION: usize = 1024;
/// An iteration empties the socket before it runs handlers, so votes and probes never wait behind
/// requests. After this long it stops receiving, so that its own votes and replies are sent.
const MAX_RECEIVE_DURATION: Duration = Duration::from_millis(40);

/// The outcome of work that this boot started. The runtime bounds that work.
enum Completion {
    /// With the share of [`LOADED_VALUE_BYTES`] that a loaded value occupies.
    Storage(Box<StorageEvent>, Option<OwnedSemaphorePermit>),
    Job(Job),
}

pub struct EventLoop {
    pub runtime: Runtime<CellEngine>,
    shared: Arc<Shared>,
    completion_sender: mpsc::UnboundedSender<Completion>,
    completions: mpsc::UnboundedReceiver<Completion>,
    /// Dropped after `completions`, whose permits its load thread may be waiting for.
    pub storage: Driver,
    /// The instant of `Timestamp(0)`.
    start_time: Instant,
    timer: Pin<Box<Sleep>>,
    pause_policy: PausePolicy,
    submissions: Vec<Submission>,
    next_request_id: u64,
    responders: FxHashMap<u64, Responder>,
    call_responders: FxHashMap<CallId, oneshot::Sender<Result<Bytes, CellError>>>,
    /// When the socket's receive buffer was last empty.
    socket_drain_time: Instant,
    subscribers: Subscribers,
    shutdown: Option<Shutdown>,
}

impl EventLoop {
    pub fn new(
        shared: Arc<Shared>,
        config: &NodeConfig,
        settings: Settings,
        store: Store,
        stored: StoredState,
    ) -> Result<Self, NodeError> {
        let (completion_sender, completions) = mpsc::unbounded_channel();
        let sender = completion_sender.clone();
        let registry = shared.type_registry.clone();
        let reserve_memory = create_completion_budget();
        let pause_policy = PausePolicy::default();
        let wake_conditions = pause_policy.wake_conditions.clone();
        let send_event =
            create_storage_callback(sender.clone(), reserve_memory.clone(), wake_conditions);
        let event_thread = std::thread::current();
        let engine = CellEngine::new(registry, config.engine_limits, move |run_id, outcome| {
            let permit = reserve_memory(outcome.estimate_memory_bytes());
            send_job(&sender, move |runtime| {
                runtime.handle_run_outcome(run_id, outcome);
                drop(permit);
            });
            // Requests wait for each completion, so it ends a pause.
            event_thread.unpark();
        });
        let options = DriverOptions { wear_budget: config.wear_budget, ..DriverOptions::default() };
        let storage = Driver::start(store, options, send_event).map_err(NodeError::SpawnThread)?;

        let replica = stored.recovered.replica;
        let mut runtime = Runtime::new(Timestamp(0), settings, stored, engine, rand::random())?;
        runtime.get_membership_mut().raise_catalog_version(*shared.catalog_version.borrow());
        let mut state = shared.lock_state();
        state.replica = replica;
        runtime.set_keys(state.key.clone(), &state.other_keys);
        drop(state);
        let mut event_loop = Self {
            runtime,
            shared,
            storage,
            completion_sender,
            completions,
            start_time: Instant::now(),
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
            pause_policy,
            submissions: Vec::new(),
            next_request_id: 0,
            responders: FxHashMap::default(),
            call_responders: FxHashMap::default(),
            socket_drain_time: Instant::now(),
            subscribers: Subscribers::default(),
            shutdown: None,
        };
        event_loop.record_wall_clock(WallClockSampler::inspect_system().take_sample());
        // Handles see the stored genesis record and member table from the start.
        event_loop.publish_clock(event_loop.start_time);
        event_loop.publish_members();
        event_loop.dispatch_events();
        Ok(event_loop)
    }

    /// Returns `Ok` after a shutdown.
    pub async fn run_until_stopped(
        &mut self,
        port: &mut DatagramPort,
        receivers: &mut Receivers,
    ) -> Result<(), StopReason> {
        while !self.is_stopped() {
            let mut is_deferred = false;
            poll_fn(|context| {
                // The connections of the same wake-up run first, so one iteration serves them too.
                is_deferred = !is_deferred;
                if is_deferred {
                    context.waker().wake_by_ref();
                    return Poll::Pending;
                }
                self.run_iteration(context, port, receivers)
            })
            .await;
            tokio::task::yield_now().await;
        }
        let stop_reason = self.runtime.get_stop_reason().filter(|_| self.shutdown.is_none());
        stop_reason.cloned().map_or(Ok(()), Err)
    }

    /// Fails the pending requests, and waits for the storage threads.
    pub async fn close_store(self) {
        let storage = { self }.storage;
        run_blocking(|| drop(storage)).await;
    }

    pub fn record_wall_clock(&mut self, (time, sample): (Instant, WallClockSample)) {
        self.runtime.record_wall_clock(self.to_timestamp(time), sample);
    }

    pub fn get_statistics(&self) -> NodeStatistics {
        let runtime = self.runtime.get_statistics();
        NodeStatistics { runtime, storage: self.storage.get_statistics() }
    }

    /// Returns `Pending` if nothing remains to do until an input or the timer wakes the task.
    fn run_iteration(
        &mut self,
        context: &mut Context<'_>,
        port: &mut DatagramPort,
        receivers: &mut Receivers,
    ) -> Poll<()> {
        let has_more_requests = self.take_submissions(context, &mut receivers.submissions);
        let batch_time = self.start_batch();
        while let Poll::Ready(Some(completion)) = self.completions.poll_recv(context) {
            match completion {
                Completion::Storage(event, _permit) => {
                    if let StorageEvent::Synced { position, duration } = *event {
                        self.pause_policy.record_sync(
                            self.to_timestamp(batch_time),
                            position,
                            duration,
                        );
                    }
                    self.runtime.handle_storage_event(*event)
                }
                Completion::Job(job) => job(self),
            }
        }
        let has_more_datagrams = self.receive_datagrams(context, port, batch_time);
        self.submit_requests(batch_time);
        while let Poll::Ready(Some(job)) = receivers.jobs.poll_recv(context) {
            job(self);
        }
        self.advance_shutdown(batch_time);
        self.runtime.finish_batch();
        self.publish_clock(batch_time);

        // Commands that the full queue refuses stay in the runtime until the next storage event.
        let _ = self.storage.submit_commands(self.runtime.get_storage_commands());
        let now = self.to_timestamp(batch_time);
        port.send_datagrams(context, now, |datagram| self.poll_transmit(datagram));
        self.dispatch_events();
        self.deliver_updates(batch_time);
        self.runtime.set_link_saturation(port.was_recently_saturated(now));
        self.pause_policy.schedule_pause(batch_time, now, port, self.runtime.get_utilization());
        if has_more_requests || has_more_datagrams || self.is_stopped() {
            return Poll::Ready(());
        }
        self.poll_timer(context, port, batch_time)
    }

    /// Returns true if more submissions may be waiting.
    fn take_submissions(
        &mut self,
        context: &mut Context<'_>,
        receiver: &mut mpsc::Receiver<Submission>,
    ) -> bool {
        while let free_count @ 1.. = MAX_REQUESTS_PER_ITERATION - self.submissions.len() {
            let poll = receiver.poll_recv_many(context, &mut self.submissions, free_count);
            let Poll::Ready(1..) = poll else { return false };
        }
        true
    }

    fn start_batch(&mut self) -> Instant {
        let batch_time = Instant::now();
        let submit_time = self.submissions.first().map(|submission| submission.submit_time);
        let input_delay = batch_time - submit_time.unwrap_or(batch_time);
        self.runtime.start_batch(self.to_timestamp(batch_time), input_delay);
        batch_time
    }

    /// Returns true if more datagrams may be waiting.
    fn receive_datagrams(
        &mut self,
        context: &mut Context<'_>,
        port: &mut DatagramPort,
        batch_time: Instant,
    ) -> bool {
        let now = self.to_timestamp(batch_time);
        loop {
            let handle_datagram = |arrival_time, source, datagram: &mut [u8]| {
                self.runtime.handle_datagram(self.to_timestamp(arrival_time), source, datagram)
            };
            if !port.receive_datagrams(context, now, handle_datagram) {
                self.socket_drain_time = Instant::now();
                return false;
            }
            port.resume_sending(context, now, |datagram| self.poll_transmit(datagram));
            // An idle node would have woken for the first datagram of this full batch.
            self.runtime.record_input_delay(batch_time - self.socket_drain_time);
            if batch_time.elapsed() > MAX_RECEIVE_DURATION {
                return true;
            }
        }
    }

    fn poll_transmit(&mut self, datagram: &mut Vec<u8>) -> Option<SocketAddr> {
        self.runtime.poll_transmit(self.to_timestamp(Instant::now()), datagram)
    }

    fn submit_requests(&mut self, batch_time: Instant) {
        for Submission { request, submit_time, timeout, policy, responder } in
            self.submissions.drain(..)
        {
            self.next_request_id += 1;
            self.responders.insert(self.next_request_id, responder);
            let remaining_time = timeout.saturating_sub(batch_time - submit_time);
            self.runtime.submit_request(self.next_request_id, request, remaining_time, policy);
        }
    }

    /// The timer is never postponed: one early wake-up costs less than a reset in each iteration.
    fn poll_timer(
        &mut self,
        context: &mut Context<'_>,
        port: &DatagramPort,
        batch_time: Instant,
    ) -> Poll<()> {
        let mut deadline = self.start_time + (self.runtime.get_next_timeout() - Timestamp(0));
        if let Some(shutdown) = &self.shutdown {
            deadline = deadline.min(shutdown.next_check_time);
        }
        if deadline <= batch_time && !port.has_unsent_datagrams() {
            // The timer would round up to the next millisecond, and the thread would pause.
            return Poll::Ready(());
        } else if self.timer.is_elapsed() || deadline < self.timer.deadline().into_std() {
            self.timer.as_mut().reset(deadline.into());
        }
        self.timer.as_mut().poll(context)
    }

    fn publish_clock(&self, batch_time: Instant) {
        let mut state = self.shared.lock_state();
        state.clock = (batch_time, self.runtime.read_clock());
        state.utilization = self.runtime.get_utilization();
        state.catalog_knowledge =
            (self.to_timestamp(batch_time), self.runtime.get_membership().get_catalog_knowledge());
    }

    fn is_stopped(&self) -> bool {
        self.runtime.get_stop_reason().is_some()
            || self.shutdown.as_ref().is_some_and(Shutdown::is_complete)
    }

    fn to_timestamp(&self, time: Instant) -> Timestamp {
        Timestamp(0) + (time - self.start_time)
    }
}

/// Returns a function that blocks until the completion queue has room for a number of bytes.
fn create_completion_budget() -> impl Fn(usize) -> Option<OwnedSemaphorePermit> + Clone {
    let (budget, executor) = (Arc::new(Semaphore::new(LOADED_VALUE_BYTES)), Handle::current());
    move |byte_count| {
        let byte_count = byte_count.min(LOADED_VALUE_BYTES) as u32;
        executor.block_on(budget.clone().acquire_many_owned(byte_count)).ok()
    }
}

fn create_storage_callback(
    sender: mpsc::UnboundedSender<Completion>,
    reserve_memory: impl Fn(usize) -> Option<OwnedSemaphorePermit>,
    wake_conditions: Arc<WakeConditions>,
) -> impl Fn(StorageEvent) {
    let event_thread = std::thread::current();
    move |event| {
        let mut permit = None;
        if let StorageEvent::Loaded { value: Ok(value), .. } = &event {
            permit = reserve_memory(value.estimate_memory_bytes());
        }
        let ends_pause = wake_conditions.ends_pause(&event);
        let _ = sender.send(Completion::Storage(Box::new(event), permit));
        if ends_pause {
            event_thread.unpark();
        }
    }
}

/// Queues `job` for the boot that owns `sender`, or drops it if that boot has ended.
fn send_job(
    sender: &mpsc::UnboundedSender<Completion>,
    job: impl FnOnce(&mut Runtime<CellEngine>) + Send + 'static,
) {
    let _ = sender.send(Completion::Job(Box::new(|event_loop| job(&mut event_loop.runtime))));
}
