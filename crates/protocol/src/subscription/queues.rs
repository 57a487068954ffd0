//! The updates that wait for each subscriber.
//!
//! Subscribers share each batch, and all queues share one budget. Above it, the subscriber that has
//! waited longest loses its batches, and later reads them from the cells, as far as they are stored.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use cellswarm_types::memory::QUEUED_EVENT_BYTES;
use cellswarm_types::{
    Charge, ErrorCode, Event, EventBatch, EventPosition, Quota, SubscriberId, SubscriptionId,
    Timestamp, Update, UpdateKind, UpdateResult, Version,
};

use super::catch_ups::CatchUps;
use super::registry::Filter;

/// One delivery takes updates until it has this size.
const DELIVERY_BYTES: usize = 16 << 10;
const REFUSAL_MESSAGE: &str = "this node's memory for pattern subscriptions is in use; subscribe \
     through another node, or to fewer cells";

pub(super) type SharedBatch = Arc<ChargedBatch>;

pub(super) struct ChargedBatch {
    pub value: EventBatch,
    charge: Charge,
}

/// Where a subscription was in a cell before a batch.
#[derive(Clone, Copy)]
pub(super) enum PreviousPosition {
    Start(EventPosition),
    Cursor(Version),
}

pub(super) struct QueuedBatch {
    pub subscription: SubscriptionId,
    pub filter: Filter,
    pub previous: PreviousPosition,
    pub batch: SharedBatch,
    pub queued_at: Timestamp,
}

enum Entry {
    Batch(QueuedBatch),
    Status(Box<Update>),
}

#[derive(Default)]
struct Queue {
    entries: VecDeque<Entry>,
    /// True if batches have been evicted since the queue was last empty.
    has_overflowed: bool,
    is_refused: bool,
}

#[derive(Default)]
pub(super) struct Queues {
    /// A subscriber has a queue only while it has updates or has overflowed.
    queues: BTreeMap<SubscriberId, Queue>,
    waiting_subscribers: BTreeSet<SubscriberId>,
    /// The waiting subscribers that may have a queue.
    ready_subscribers: BTreeSet<SubscriberId>,
    entry_count: usize,
    memory: Quota,
}

impl QueuedBatch {
    fn into_update(self) -> Update {
        let EventBatch {
            cell,
            events,
            current_values,
            ended_values,
            expired_commands,
            cancellation_watermark,
            gap,
            deleted_events,
            last_commands,
            base_version,
            cursor,
        } = &self.batch.value;
        let select_events = |events: &[Event]| -> Vec<Event> {
            events.iter().filter(|event| self.filter.matches_name(&event.name)).cloned().collect()
        };
        let first_index = match self.previous {
            PreviousPosition::Start(_) => 0,
            PreviousPosition::Cursor(version) => {
                events.partition_point(|event| event.token.version <= version)
            }
        };
        let batch = EventBatch {
            cell: cell.clone(),
            events: select_events(&events[first_index..]),
            current_values: current_values.as_deref().map(select_events),
            ended_values: ended_values
                .iter()
                .filter(|value| self.filter.matches_ended_value(value))
                .cloned()
                .collect(),
            expired_commands: expired_commands.clone(),
            cancellation_watermark: *cancellation_watermark,
            gap: *gap,
            deleted_events: deleted_events.clone(),
            last_commands: select_events(last_commands),
            base_version: *base_version,
            cursor: *cursor,
        };
        Update { subscription: self.subscription, kind: UpdateKind::Batch(batch) }
    }
}

impl Queue {
    fn get_oldest_batch_time(&self) -> Option<Timestamp> {
        self.entries.iter().find_map(|entry| match entry {
            Entry::Batch(queued) => Some(queued.queued_at),
            Entry::Status(_) => None,
        })
    }
}

impl Queues {
    pub fn share_batch(&self, batch: EventBatch) -> SharedBatch {
        let charge =
            self.memory.charge_amount(size_of::<ChargedBatch>() + batch.estimate_memory_bytes());
        Arc::new(ChargedBatch { value: batch, charge })
    }

    pub fn push_batch(&mut self, batch: QueuedBatch) {
        self.push_entry(batch.subscription.subscriber(), Entry::Batch(batch));
    }

    pub fn push_status(&mut self, subscription: SubscriptionId, kind: UpdateKind) {
        let update = Box::new(Update { subscription, kind });
        self.push_entry(subscription.subscriber(), Entry::Status(update));
    }

    /// Counts the queued updates of the subscriber that owns `subscription`. An overflow counts as
    /// `usize::MAX`.
    pub fn count_updates(&self, subscription: SubscriptionId) -> usize {
        let queue = self.queues.get(&subscription.subscriber());
        queue.map_or(0, |queue| if queue.has_overflowed { usize::MAX } else { queue.entries.len() })
    }

    pub fn refuse_subscriber(&mut self, subscriber: SubscriberId) {
        let refusal = Queue { is_refused: true, ..Queue::default() };
        self.entry_count -= std::mem::replace(self.open_queue(subscriber), refusal).entries.len();
    }

    pub fn request_updates(&mut self, subscriber: SubscriberId) {
        self.waiting_subscribers.insert(subscriber);
        self.ready_subscribers.insert(subscriber);
    }

    pub fn remove_subscriber(&mut self, subscriber: SubscriberId) {
        self.waiting_subscribers.remove(&subscriber);
        self.entry_count -= self.queues.remove(&subscriber).map_or(0, |queue| queue.entries.len());
    }

    /// Adds the updates of waiting subscribers to `update_batches`, and resumes their paused reads.
    pub fn deliver_updates(
        &mut self,
        update_batches: &mut Vec<(SubscriberId, UpdateResult)>,
        catch_ups: &mut CatchUps,
    ) {
        while let Some(subscriber) = self.ready_subscribers.pop_first() {
            let Some(queue) = self.queues.get_mut(&subscriber) else { continue };
            let (mut updates, mut byte_count, is_refused) = (Vec::new(), 0, queue.is_refused);
            while let Some(entry) = queue.entries.pop_front_if(|_| byte_count < DELIVERY_BYTES) {
                byte_count += size_of::<Update>();
                updates.push(match entry {
                    Entry::Batch(queued) => {
                        byte_count += queued.batch.charge.get_amount();
                        queued.into_update()
                    }
                    Entry::Status(update) => *update,
                });
            }
            if queue.entries.is_empty() {
                if queue.has_overflowed {
                    catch_ups.resume_reads(subscriber);
                }
                self.queues.remove(&subscriber);
            }
            if !updates.is_empty() || is_refused {
                self.entry_count -= updates.len();
                self.waiting_subscribers.remove(&subscriber);
                let refusal =
                    is_refused.then(|| ErrorCode::Overloaded.with_message(REFUSAL_MESSAGE));
                update_batches.push((subscriber, refusal.map_or(Ok(updates), Err)));
            }
        }
    }

    pub fn is_over_budget(&self) -> bool {
        self.memory.get_usage() + self.entry_count * size_of::<Entry>() > QUEUED_EVENT_BYTES
    }

    /// Removes and returns the batches of the subscriber whose first batch is the oldest.
    pub fn evict_batches(&mut self) -> Option<Vec<QueuedBatch>> {
        let queues = self.queues.values_mut();
        let queues = queues.filter_map(|queue| Some((queue.get_oldest_batch_time()?, queue)));
        let (_, queue) = queues.min_by_key(|(time, _)| *time)?;
        let mut batches = Vec::new();
        queue.has_overflowed = true;
        for entry in std::mem::take(&mut queue.entries) {
            match entry {
                Entry::Batch(batch) => batches.push(batch),
                status => queue.entries.push_back(status),
            }
        }
        self.entry_count -= batches.len();
        Some(batches)
    }

    fn push_entry(&mut self, subscriber: SubscriberId, entry: Entry) {
        self.entry_count += 1;
        self.open_queue(subscriber).entries.push_back(entry);
    }

    fn open_queue(&mut self, subscriber: SubscriberId) -> &mut Queue {
        if self.waiting_subscribers.contains(&subscriber) {
            self.ready_subscribers.insert(subscriber);
        }
        self.queues.entry(subscriber).or_default()
    }
}
