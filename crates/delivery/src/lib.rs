//! Delivers the events of cells to one MQTT connection. This crate performs no I/O and reads no clock.
//!
//! A *value* is a retained event, and a *command* a one-shot event. Batches of any number of
//! overlapping *feeds* form one `stream` per cell. `selection` turns each event into the entries of a
//! `queue`, `sending` turns those into packets, and `consumer` stores the queue's progress in its cell.
//! A command is *tracked* if another connection could also send it.
//!
//! # Invariants
//!
//! 1. Only the source cell decides a command's state, and its cursor never decreases.
//! 2. No command takes effect after a later event of its cell. A QoS 2 command takes effect at most once.
//! 3. The cursor passes a selected command only after an acknowledgement or a report.
//! 4. A value needs no majority but its own cell's. A fallback needs none.
//! 5. A packet ID belongs to one cell of a session. An abandoned or resent ID is not reused.
//! 6. Filters and routes select events; they never move or restart a position. A batch that does not
//!    continue the position causes a read.

mod acknowledgements;
mod consumer;
mod copied_filters;
mod environment;
mod fallbacks;
mod group;
mod lost_reports;
mod message;
mod packet_ids;
mod queue;
mod selection;
mod sending;
mod spare_blocks;
mod start_time;
mod stream;

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::time::Duration;

use acknowledgements::InFlight;
use cellswarm_types::{CellId, ConsumerKey, ConsumerOwner, DenseMap, Timestamp};
pub use consumer::{MAX_STORED_FILTER_COUNT, build_group_key};
pub use copied_filters::StartSource;
pub use environment::*;
use fallbacks::Fallbacks;
pub use group::GroupStart;
pub use message::{DropCause, Message, Qos, hash_topic};
pub use packet_ids::{PacketIds, SPARE_BLOCK_COUNT};
use queue::Queue;
pub use queue::QueueKey;
pub use selection::{FilterMatch, FilterStart, LegacyProgress, Match};
use spare_blocks::SpareBlocks;
pub use start_time::StartTime;
use stream::{CatchUp, Position};

/// A command *waits* from this age on, or once the client's window is full. A value of its topic then
/// cancels it, so it is sent or released only within this time after a read of its cell.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// A cell that does not answer for this long is *stalled*, and its queue no longer counts toward limits.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The caller passes no further batch while this many cells make progress.
const MAX_ACTIVE_QUEUE_COUNT: usize = 128;
/// The same for the bytes of their queues, so that a burst of one cell delays no other.
const MAX_QUEUED_BYTES: usize = 512 << 10;
/// The same while the client takes no further packet.
const MAX_BLOCKED_BYTES: usize = 16 << 10;
/// The consumers of this many idle cells stay in memory. Any other costs a read at its next command.
const MAX_IDLE_QUEUE_COUNT: usize = 128;

/// What does not change during a connection.
#[derive(Clone, Debug)]
pub struct Settings {
    /// `None` unless the session is persistent.
    pub consumer_key: Option<ConsumerKey>,
    pub owner: ConsumerOwner,
    /// When the connection began. An earlier connection may have sent any command from before that.
    pub start: StartTime,
    pub session_expiry: Duration,
    /// How many unacknowledged publishes the client accepts.
    pub receive_maximum: usize,
    /// How many QoS 2 exchanges the client can hold, and still have a free slot.
    pub exchange_capacity: usize,
    /// The limit on open and abandoned exchanges, beyond which a command gets a single attempt.
    pub abandoned_limit: usize,
    /// From this number of assigned blocks of packet IDs on, each assignment reclaims others.
    pub reclaim_threshold: usize,
    /// True if the connection's node has a zone, which may have spare blocks of packet IDs.
    pub has_zone: bool,
}

/// Why the caller must close the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseCause {
    /// Another connection owns a consumer, and may have reused a packet ID that this one awaits.
    Conflict,
    /// A value waits for a command that the client may answer only on a new connection.
    Unanswered,
}

/// The delivery state of one connection.
///
/// Call the `handle_*` methods for inputs, and then [`Self::advance`]. Also call that at each requested
/// wake time, and when the socket or the session's record has made progress.
pub struct Delivery {
    settings: Settings,
    pub packet_ids: PacketIds,
    spare_blocks: SpareBlocks,
    positions: DenseMap<CellId, Position>,
    catch_ups: BTreeMap<CellId, Box<CatchUp>>,
    queues: BTreeMap<QueueKey, Box<Queue>>,
    idle_queues: BTreeMap<QueueKey, Box<Queue>>,
    /// The queues take turns at the client's window, starting after this one.
    last_sender: QueueKey,
    in_flight: BTreeMap<NonZeroU16, InFlight>,
    fallbacks: Fallbacks,
    /// True if the next publish must tell the client that events are lost.
    has_gap: bool,
    /// True if the last call of `advance` has left a packet for which the client has no room.
    is_client_blocked: bool,
    /// The results of the last call of `advance`.
    load: Load,
}

/// The work of the queues that are not stalled.
#[derive(Clone, Copy, Default)]
struct Load {
    queue_count: usize,
    queued_bytes: usize,
    exchange_count: usize,
    /// This and the next also count stalled queues.
    total_exchange_count: usize,
    total_bytes: usize,
    /// True if a stalled queue has an exchange that takes a slot of the client's window.
    has_stalled_exchange: bool,
}

impl Delivery {
    pub fn new(settings: Settings) -> Self {
        Self {
            packet_ids: PacketIds::new(settings.owner.id),
            spare_blocks: SpareBlocks::default(),
            settings,
            positions: DenseMap::default(),
            catch_ups: BTreeMap::new(),
            queues: BTreeMap::new(),
            idle_queues: BTreeMap::new(),
            last_sender: QueueKey::default(),
            in_flight: BTreeMap::new(),
            fallbacks: Fallbacks::default(),
            has_gap: false,
            is_client_blocked: false,
            load: Load::default(),
        }
    }

    /// Sends each packet and request that is due.
    pub fn advance(&mut self, environment: &mut impl Environment) -> Result<(), CloseCause> {
        self.send_fallbacks(environment, false);
        self.is_client_blocked = false;
        let mut keys = Vec::from_iter(self.queues.keys().copied());
        let first_index = keys.partition_point(|&key| key <= self.last_sender);
        keys.rotate_left(first_index);
        self.measure_load(environment.get_time());
        let assumed_count = self.load.total_exchange_count;
        let mut is_capacity_freed = false;
        for key in keys {
            let Some(mut queue) = self.queues.remove(&key) else { continue };
            let exchange_count = queue.count_exchanges();
            let result = self.send_packets(environment, &mut queue);
            let had_unstored_removal = queue.has_unstored_removal();
            self.synchronize_consumer(environment, &mut queue);
            if had_unstored_removal && !queue.has_unstored_removal() {
                environment.request_wake(environment.get_time());
            }
            is_capacity_freed |= queue.count_exchanges() < exchange_count;
            self.insert_queue(queue);
            result?;
        }
        self.reclaim_blocks(environment);
        self.request_spare_blocks(environment);
        self.measure_load(environment.get_time());
        if is_capacity_freed && assumed_count > 0 {
            environment.request_wake(environment.get_time());
        }
        release_empty_map(&mut self.queues);
        release_empty_map(&mut self.in_flight);
        Ok(())
    }

    /// Stores the progress of a connection that has ended, so that no acknowledged command is sent
    /// again. These requests replace those in flight, and their replies are not needed.
    pub fn store_final_progress(&mut self, environment: &mut impl Environment) {
        for mut queue in
            std::mem::take(&mut self.queues).into_values().filter(|queue| queue.is_owner)
        {
            queue.entries.iter_mut().for_each(queue::Entry::cancel_single_attempt);
            if queue.request.take().is_some_and(|request| request.is_update) {
                queue.stored_cursor = consumer::MAX_TOKEN;
            }
            self.update_consumer(environment, &mut queue);
        }
    }

    /// False if the caller must leave further batches with their feeds.
    pub fn has_capacity(&self) -> bool {
        let max_bytes = if self.is_client_blocked { MAX_BLOCKED_BYTES } else { MAX_QUEUED_BYTES };
        self.load.queue_count < MAX_ACTIVE_QUEUE_COUNT && self.load.queued_bytes < max_bytes
    }

    /// True if some event is not yet acknowledged.
    pub fn has_backlog(&self) -> bool {
        !self.in_flight.is_empty() || self.queues.values().any(|queue| !queue.entries.is_empty())
    }

    /// Returns the heap memory that depends on the connection's cells and events.
    pub fn count_bytes(&self) -> usize {
        self.load.total_bytes
            + self.positions.len() * (size_of::<(CellId, Position)>() + size_of::<u32>())
            + self.idle_queues.len() * size_of::<Queue>()
            + self.in_flight.len() * size_of::<InFlight>()
            + self.fallbacks.count_bytes()
            + self.packet_ids.count_bytes()
    }

    fn measure_load(&mut self, now: Timestamp) {
        let mut load = Load::default();
        for queue in self.queues.values() {
            let (byte_count, exchange_count) = (queue.count_bytes(), queue.count_exchanges());
            load.total_bytes += byte_count;
            load.total_exchange_count += exchange_count;
            if queue.is_stalled(now) {
                load.has_stalled_exchange |= exchange_count > 0;
            } else if !queue.entries.is_empty() || queue.request.is_some() {
                // Any other queue waits only for the session's record, which must delay no value.
                load.queue_count += 1;
                load.queued_bytes += byte_count;
                load.exchange_count += exchange_count;
            }
        }
        for catch_up in self.catch_ups.values() {
            load.total_bytes += catch_up.byte_count;
            if now < catch_up.start_time + STALL_TIMEOUT {
                load.queue_count += 1;
                load.queued_bytes += catch_up.byte_count;
            }
        }
        self.load = load;
    }

    /// Removes the queue `key` from the active or the idle ones.
    fn take_queue(&mut self, key: QueueKey) -> Option<Box<Queue>> {
        self.queues.remove(&key).or_else(|| self.idle_queues.remove(&key))
    }

    fn insert_queue(&mut self, mut queue: Box<Queue>) {
        if !queue.is_idle() {
            self.queues.insert(queue.key, queue);
        } else if queue.is_owner || queue.state.has_gap || queue.has_registered_filter() {
            if self.idle_queues.len() == MAX_IDLE_QUEUE_COUNT {
                // The IDs of cells are hashes, so this evicts a random one.
                let next = self.idle_queues.range(queue.key..).chain(&self.idle_queues).next();
                let evicted_key = next.map(|(&key, _)| key).unwrap_or_default();
                self.idle_queues.remove(&evicted_key);
            }
            queue.entries.shrink_to_fit();
            self.idle_queues.insert(queue.key, queue);
        }
    }
}

/// A `BTreeMap` keeps its last node, which an idle connection cannot afford.
fn release_empty_map<K, V>(map: &mut BTreeMap<K, V>) {
    if map.is_empty() {
        *map = BTreeMap::new();
    }
}
