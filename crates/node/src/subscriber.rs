//! The handle through which a connection follows the events of cells.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicU32, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Instant;

use cellswarm_types::{
    CellError, ClockReading, Event, Interest, SubscriberId, SubscriptionCommand, SubscriptionId,
    Update, UpdateKind, UpdateResult,
};
use tokio::sync::oneshot;

use crate::NodeHandle;
use crate::shared::create_stopped_error;

static NEXT_SUBSCRIBER_ID: AtomicU32 = AtomicU32::new(0);

pub(crate) struct UpdateBatch {
    pub updates: UpdateResult,
    /// The swarm's clocks, and when they were read.
    pub clock: (ClockReading, Instant),
}

/// Any number of subscriptions with one reader. Dropping it ends them.
///
/// Updates wait in the node until they are polled. If the node's queues are full, the slowest
/// subscriber continues from the events that its cells still store, and is told of any gap.
pub struct Subscriber {
    node: NodeHandle,
    id: SubscriberId,
    /// Their indexes, sorted.
    subscriptions: Vec<u32>,
    /// `None` before the first subscription.
    last_index: Option<u32>,
    updates: VecDeque<Update>,
    clock: Option<(ClockReading, Instant)>,
    pending_batch: Option<oneshot::Receiver<UpdateBatch>>,
}

impl NodeHandle {
    pub fn create_subscriber(&self) -> Subscriber {
        Subscriber {
            node: self.clone(),
            id: SubscriberId(NEXT_SUBSCRIBER_ID.fetch_add(1, Ordering::Relaxed)),
            subscriptions: Vec::new(),
            last_index: None,
            updates: VecDeque::new(),
            clock: None,
            pending_batch: None,
        }
    }
}

impl Subscriber {
    /// Performs no authorization.
    pub fn subscribe(&mut self, interest: Interest) -> SubscriptionId {
        let subscriber = self.id;
        if self.last_index.is_none() {
            self.node.queue_job(move |event_loop| event_loop.open_subscriber(subscriber));
        }
        let index = self.get_next_index();
        self.last_index = Some(index);
        let id = SubscriptionId::new(subscriber, index, &interest.cells);
        self.subscriptions
            .insert(self.subscriptions.partition_point(|&other| other < index), index);
        self.send_command(SubscriptionCommand::Subscribe(id, Box::new(interest)));
        id
    }

    /// No update of `id` is returned after this.
    pub fn unsubscribe(&mut self, id: SubscriptionId) {
        if let Ok(index) = self.subscriptions.binary_search(&id.index()) {
            self.subscriptions.remove(index);
            self.send_command(SubscriptionCommand::Unsubscribe(id));
        }
    }

    /// Ends the subscription `id`, but still returns the updates that the node has queued for it.
    pub fn drain_subscription(&mut self, id: SubscriptionId) {
        self.send_command(SubscriptionCommand::Unsubscribe(id));
    }

    /// Returns no further update of the subscription `index`, which has been drained.
    pub fn forget_subscription(&mut self, index: u32) {
        if let Ok(position) = self.subscriptions.binary_search(&index) {
            self.subscriptions.remove(position);
        }
    }

    /// Returns the index that the next subscription gets.
    pub fn get_next_index(&self) -> u32 {
        self.last_index.map_or(0, |index| index.wrapping_add(1))
    }

    /// Fails once the node has stopped, has retired its replica ID, or lacks the memory for a pattern.
    /// That ends all subscriptions.
    pub fn poll_update(&mut self, context: &mut Context<'_>) -> Poll<Result<Update, CellError>> {
        loop {
            if let Some(update) = self.take_received_update() {
                return Poll::Ready(Ok(update));
            }
            if self.subscriptions.is_empty() {
                return Poll::Pending;
            }
            let receiver = self.pending_batch.get_or_insert_with(|| {
                let (id, (sender, receiver)) = (self.id, oneshot::channel());
                self.node.queue_job(move |event_loop| event_loop.request_updates(id, sender));
                receiver
            });
            let result = ready!(Pin::new(receiver).poll(context));
            self.pending_batch = None;
            let UpdateBatch { updates, clock } = result.map_err(|_| create_stopped_error())?;
            (self.updates, self.clock) = (updates?.into(), Some(clock));
        }
    }

    /// Cancellation loses no update.
    pub async fn receive_update(&mut self) -> Result<Update, CellError> {
        poll_fn(|context| self.poll_update(context)).await
    }

    /// Counts the memory of the updates that have left the node's queues, and are not yet taken.
    pub fn count_received_bytes(&self) -> usize {
        let count_bytes = |update: &Update| match &update.kind {
            UpdateKind::Batch(batch) => batch.estimate_memory_bytes(),
            _ => 0,
        };
        self.updates.capacity() * size_of::<Update>()
            + self.updates.iter().map(count_bytes).sum::<usize>()
    }

    /// Returns the next update if it arrived together with the last one.
    pub fn take_received_update(&mut self) -> Option<Update> {
        while let Some(update) = self.updates.pop_front() {
            if self.subscriptions.binary_search(&update.subscription.index()).is_ok() {
                return Some(update);
            }
        }
        self.updates.shrink_to_fit();
        None
    }

    /// Returns the time from which the received `event` must not be written to a socket.
    pub fn get_expiry_time(&self, event: &Event) -> Option<Instant> {
        let (clock, read_at) = self.clock.as_ref()?;
        read_at.checked_add(event.get_remaining_lifetime(clock)?)
    }

    fn send_command(&self, command: SubscriptionCommand) {
        self.node.queue_job(|event_loop| event_loop.runtime.handle_subscription_command(command));
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        let id = self.id;
        if self.last_index.is_some() {
            self.node.queue_job(move |event_loop| event_loop.close_subscriber(id));
        }
    }
}
