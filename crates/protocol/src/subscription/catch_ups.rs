//! Schedules the quorum reads of the subscriptions that pushes alone cannot serve at present.
//!
//! Only such a subscription has a [`CatchUp`], so an idle one pays for none of this.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use cellswarm_types::{
    CalendarStart, CellId, CellName, EventPosition, SubscriberId, SubscriptionId, Timestamp,
    Version,
};

use super::deferred_reads::DeferredReads;
use super::queues::{Queues, SharedBatch};
use super::registry::{CellSubscription, Registry};

/// The limit on running reads that started within [`SLOW_READ_DURATION`]. Older ones do not count,
/// so reads of unavailable cells delay others only briefly.
const MAX_RECENT_READS: usize = 128;
const SLOW_READ_DURATION: Duration = Duration::from_millis(100);
const MAX_READS: usize = 1024;
/// Patterns start reads only while the expected replies are shorter than this, which a board's link
/// carries in 25 ms. A pattern that has fallen behind would otherwise fill that link.
const MAX_EXPECTED_REPLY_BYTES: usize = 32 << 10;
/// The reply to an older read is not expected soon.
const EXPECTED_REPLY_DURATION: Duration = Duration::from_millis(500);
/// Retries start only below this number of running reads.
const MAX_READS_FOR_RETRY: usize = 128;
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// With more catch-ups, a subscription only records that it needs a read.
const MAX_ENTRIES: usize = 4096;

pub(super) type CatchUpKey = (SubscriptionId, CellId);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum State {
    Queued,
    /// With the ID of the read.
    Running(u64),
    AwaitingRetry,
    /// Waits until the subscriber has emptied its queue.
    Paused,
}

pub(super) struct CatchUp {
    pub name: CellName,
    /// Where to read from while the subscription has no cursor for the cell.
    pub start: EventPosition,
    /// [`cellswarm_types::Interest::calendar_start`] of a subscription to one cell.
    pub calendar_start: Option<Box<CalendarStart>>,
    /// The highest version that a segment has shown to be committed.
    pub committed_version: Version,
    /// The segments that arrived during the read, with their base versions.
    pub segments: Vec<(Version, SharedBatch)>,
    /// The cursor after which a read found a gap, and the time until which pushes may still fill it.
    pub gap_deadline: Option<(Version, Timestamp)>,
    /// The time until which events wait for this node to learn the timelines of their expiries.
    pub timeline_deadline: Option<Timestamp>,
    /// The start of the first of the reads that have failed in a row.
    pub failing_since: Option<Timestamp>,
    pub is_reported_unavailable: bool,
    pub state: State,
}

impl CatchUp {
    pub fn is_running(&self) -> bool {
        matches!(self.state, State::Running(_))
    }
}

#[derive(Default)]
pub(super) struct CatchUps {
    entries: BTreeMap<CatchUpKey, CatchUp>,
    /// This and `retries` may also hold keys whose state has changed since.
    queue: VecDeque<CatchUpKey>,
    retries: VecDeque<(Timestamp, CatchUpKey)>,
    /// The key and start time of each running read, by ID and thus by time.
    reads: BTreeMap<u64, (CatchUpKey, Timestamp)>,
    last_read_id: u64,
    /// The recent mean length of their replies.
    reply_bytes: usize,
    /// These continue `queue` and `retries` beyond [`MAX_ENTRIES`].
    deferred_reads: DeferredReads,
    deferred_retries: DeferredReads,
}

fn get_key_range(id: SubscriptionId) -> RangeInclusive<CatchUpKey> {
    (id, CellId(0))..=(id, CellId(u64::MAX))
}

impl CatchUps {
    pub fn contains(&self, key: CatchUpKey) -> bool {
        self.entries.contains_key(&key)
    }

    pub fn has_queued_reads(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn record_reply(&mut self, byte_count: usize) {
        self.reply_bytes = (self.reply_bytes * 7 + byte_count) / 8;
    }

    pub fn has_capacity_for_pattern_reads(&self, now: Timestamp) -> bool {
        let max_count = MAX_EXPECTED_REPLY_BYTES / self.reply_bytes.max(1);
        max_count >= MAX_RECENT_READS
            || (self.reads.values().nth_back(max_count))
                .is_none_or(|&(_, time)| now - time >= EXPECTED_REPLY_DURATION)
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= MAX_ENTRIES
    }

    /// Also discards the result of any running read.
    pub fn remove_entry(&mut self, key: CatchUpKey) {
        self.entries.remove(&key);
    }

    pub fn contains_subscription(&self, id: SubscriptionId) -> bool {
        self.entries.range(get_key_range(id)).next().is_some()
    }

    /// Queues a read, unless one is queued, running or paused.
    pub fn request_read(&mut self, id: SubscriptionId, name: &CellName) -> &mut CatchUp {
        let key = (id, name.id());
        let catch_up = self.entries.entry(key).or_insert_with(|| CatchUp {
            name: name.clone(),
            start: EventPosition::Now,
            calendar_start: None,
            committed_version: 0,
            segments: Vec::new(),
            gap_deadline: None,
            timeline_deadline: None,
            failing_since: None,
            is_reported_unavailable: false,
            state: State::AwaitingRetry,
        });
        if catch_up.state == State::AwaitingRetry {
            catch_up.state = State::Queued;
            self.queue.push_back(key);
        }
        catch_up
    }

    pub fn request_cell_read(&mut self, id: SubscriptionId, subscription: &CellSubscription) {
        if !self.defer_cell_read(id, subscription) {
            self.request_read(id, &subscription.decode_name());
        }
    }

    /// Returns false if `subscription` has an entry or should get one.
    pub fn defer_cell_read(&mut self, id: SubscriptionId, subscription: &CellSubscription) -> bool {
        let is_deferred =
            self.is_full() && subscription.has_cursor() && !self.contains((id, id.selector_id()));
        if is_deferred {
            *self.deferred_reads.subscriptions.entry(id).or_default() |=
                self.deferred_retries.subscriptions.remove(&id) == Some(true);
        }
        is_deferred
    }

    /// The subscription `id` must be to one cell, and have a cursor.
    pub fn defer_cell_retry(&mut self, id: SubscriptionId, catch_up: &CatchUp) {
        self.deferred_retries.subscriptions.insert(id, catch_up.is_reported_unavailable);
    }

    /// True if the subscription `id` to one cell has an entry or a deferred retry.
    pub fn has_cell_read(&self, id: SubscriptionId) -> bool {
        self.contains((id, id.selector_id()))
            || self.deferred_retries.subscriptions.contains_key(&id)
    }

    pub fn queue_deferred_reads(&mut self, registry: &Registry, queues: &Queues) {
        let mut reads = self.deferred_reads.take_turn(queues);
        if reads.is_empty() && self.reads.len() < MAX_READS_FOR_RETRY {
            reads = self.deferred_retries.take_turn(queues);
        }
        for (id, is_reported_unavailable) in reads {
            let Some(subscription) = registry.cells.get(&id) else { continue };
            self.request_read(id, &subscription.decode_name()).is_reported_unavailable |=
                is_reported_unavailable;
        }
    }

    pub fn resume_reads(&mut self, subscriber: SubscriberId) {
        for (&key @ (id, _), catch_up) in &mut self.entries {
            if id.subscriber() == subscriber && catch_up.state == State::Paused {
                catch_up.state = State::Queued;
                self.queue.push_back(key);
            }
        }
    }

    pub fn remove_subscription(&mut self, id: SubscriptionId) {
        self.entries.extract_if(get_key_range(id), |_, _| true).for_each(drop);
        self.deferred_reads.subscriptions.remove(&id);
        self.deferred_retries.subscriptions.remove(&id);
    }

    pub fn discard_segments(&mut self) {
        self.entries.values_mut().for_each(|catch_up| catch_up.segments = Vec::new());
    }

    pub fn release_memory(&mut self) {
        self.queue.retain(|key| self.entries.contains_key(key));
        self.retries.retain(|(_, key)| self.entries.contains_key(key));
        self.queue.shrink_to_fit();
        self.retries.shrink_to_fit();
    }

    /// Returns the next catch-up whose read may start. Call `start_read` or `pause_reads` for it.
    pub fn poll_read(&mut self, now: Timestamp) -> Option<CatchUpKey> {
        loop {
            let oldest_recent_read = self.reads.values().nth_back(MAX_RECENT_READS - 1);
            if self.reads.len() >= MAX_READS
                || oldest_recent_read.is_some_and(|&(_, time)| now - time < SLOW_READ_DURATION)
            {
                return None;
            }
            let (key, expected_state) = match self.queue.pop_front() {
                Some(key) => (key, State::Queued),
                None if self.reads.len() >= MAX_READS_FOR_RETRY => return None,
                None => {
                    (self.retries.pop_front_if(|(time, _)| *time <= now)?.1, State::AwaitingRetry)
                }
            };
            if self.entries.get(&key).is_some_and(|catch_up| catch_up.state == expected_state) {
                return Some(key);
            }
        }
    }

    /// Returns the ID of the read.
    pub fn start_read(&mut self, now: Timestamp, key: CatchUpKey) -> (u64, &CatchUp) {
        let catch_up = self.entries.get_mut(&key).expect("`poll_read` has returned the key");
        self.last_read_id += 1;
        self.reads.insert(self.last_read_id, (key, now));
        catch_up.state = State::Running(self.last_read_id);
        (self.last_read_id, catch_up)
    }

    /// Removes the catch-up that waits for `read_id`, and returns it with the read's start time.
    pub fn finish_read(&mut self, read_id: u64) -> Option<(CatchUpKey, CatchUp, Timestamp)> {
        let (key, started_at) = self.reads.remove(&read_id)?;
        if self.entries.get(&key)?.state != State::Running(read_id) {
            return None;
        }
        Some((key, self.entries.remove(&key)?, started_at))
    }

    pub fn schedule_retry(&mut self, now: Timestamp, key: CatchUpKey, catch_up: CatchUp) {
        let catch_up = CatchUp { state: State::AwaitingRetry, segments: Vec::new(), ..catch_up };
        self.entries.insert(key, catch_up);
        self.retries.push_back((now + RETRY_DELAY, key));
    }
}
