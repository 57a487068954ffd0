//! Sends deliveries to one client, within its receive window, until it acknowledges them.
//!
//! # Invariants
//!
//! A *tracked* command is in the session's record and in the delivery log of its cell before its PUBLISH
//! is sent, and is marked as received in both before its PUBREL is sent, so any node can continue its
//! exchange. Nothing is sent, resent or released after its expiry or cancellation, because some clients
//! act only on the PUBREL. Deliveries of one cell keep their order. If a value waits for a command whose
//! record is unavailable, the delivery log alone suffices. Any other stalled command that a value must
//! pass is discarded, and reported as a gap.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU16;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::{
    CellId, CellName, CommandDelivery, DeliveryLog, DeliveryStage, Event, FencingToken,
};
use rmqtt_codec::types::QoS;
use rmqtt_codec::v5::{Packet, PublishAck2, PublishAck2Reason};
use tokio::time::Instant;

use super::abandoned_ids::AbandonedIds;
use super::delivery::Delivery;
use super::topics::{TopicKey, Topics, build_topic_key};
use crate::connection::Link;
use crate::drops::DropReason;
use crate::pattern::is_deliverable_topic;
use crate::session_store::{EntryKey, RecordWriter, Revision};
use crate::wire::create_release;

/// A command *waits* from this age on, or once the client's window is full. A retained event of its
/// topic then cancels it, so it is sent or released only within this time after a read of its cell.
pub const MAX_DELAY: Duration = Duration::from_secs(1);
/// A record or cell that does not answer for this long is *stalled*. It covers most failovers.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A value waits this long before it passes a stalled command. That is twice the limit of a failover.
pub const PASSING_TIMEOUT: Duration = Duration::from_secs(10);
/// A value waits at least this long for a command that the client does not answer.
const MIN_VALUE_WAIT: Duration = Duration::from_secs(2);
/// Values wait this long for a command that the client does not answer.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(10);
/// Values and commands each have this capacity.
const MAX_DELIVERY_COUNT: usize = 64;
/// Also bounds the size of a session's record. One delivery may exceed it.
const MAX_DELIVERY_BYTES: usize = 16 << 10;
/// The commands of stalled cells can raise both limits by this factor.
const STALLED_CAPACITY_FACTOR: usize = 4;
/// The limit on open QoS 2 exchanges, and in MQTT 3.1.1 on open and abandoned ones.
const MAX_EXCHANGE_COUNT: usize = 16;
/// The assumed Receive Maximum in MQTT 3.1.1. With this many exchanges, Mosquitto discards publishes.
const VERSION_3_RECEIVE_MAXIMUM: usize = 20;
/// The limit on abandoned packet IDs, and on resent ones. It leaves most IDs free.
const MAX_UNUSABLE_ID_COUNT: usize = 8192;
/// The limit on commands whose outcome is unknown if the connection ends.
const MAX_SINGLE_ATTEMPT_COUNT: usize = 4;
/// The limit on acknowledged commands that wait for their delivery logs.
const MAX_COMPLETION_COUNT: usize = 1024;
/// Tracked commands use the packet IDs from here up, so other deliveries need not know the record.
const MIN_TRACKED_ID: u16 = 0x8000;
const PASSED_COMMAND_MESSAGE: &str =
    "the command was stalled, and is cancelled so that it cannot follow a later value of its cell";
const BELOW_FLOOR_MESSAGE: &str = "an earlier connection may have sent the command, or a later value \
                                   of its cell, while the session's record was unavailable";

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Stage {
    Unsent,
    /// An earlier connection may have sent the PUBLISH.
    AwaitingResend,
    AwaitingReceipt,
    /// PUBREC has arrived, and PUBREL is next.
    Received,
    /// Only PUBACK or PUBCOMP remains.
    Delivered,
}

struct Entry {
    delivery: Delivery,
    key: TopicKey,
    number: u64,
    packet_id: NonZeroU16,
    payload_bytes: usize,
    stage: Stage,
    /// True for a QoS 2 command that is sent at QoS 1, and never resent.
    is_single_attempt: bool,
    /// True if an earlier connection has queued it.
    is_loaded: bool,
    /// True if an earlier connection may have sent the PUBREL.
    may_be_released: bool,
    /// True if a retained event follows this command on its topic.
    is_superseded: bool,
    /// True if the exchange depends only on the delivery log, and no longer waits for `revision`.
    is_unrecorded: bool,
    /// True if the delivery log has the current result of [`Self::build_log_update`].
    is_logged: bool,
    /// True if this value has passed a command that the floor of its cell does not cover.
    has_passed_command: bool,
    /// The next packet waits for it.
    revision: Revision,
    queue_time: Instant,
    /// When its PUBLISH was sent, or the client last answered an earlier entry.
    progress_time: Instant,
    /// From then on, this command waits.
    wait_time: Instant,
    /// Until then, this command needs no read of its cell.
    verified_until: Instant,
}

impl Entry {
    fn is_tracked(&self) -> bool {
        self.packet_id.get() >= MIN_TRACKED_ID
    }

    /// Stores the number, whether the PUBLISH must not be resent, and the delivery.
    fn store_state(&mut self, record: &mut RecordWriter) {
        if self.is_tracked() {
            let is_published = self.stage == Stage::Received || self.is_single_attempt;
            let stored = (self.number, is_published, self.delivery.to_stored());
            self.revision = record.put_entry(EntryKey::Delivery(self.packet_id), &stored);
            self.is_logged = false;
        }
    }

    fn bypass_record(&mut self) {
        self.is_logged &= std::mem::replace(&mut self.is_unrecorded, true);
    }

    fn waits_for_log(&self) -> bool {
        self.is_tracked() && !self.is_logged && self.stage != Stage::Delivered
    }

    fn build_log_update(&self) -> CommandDelivery {
        let stage = if self.is_single_attempt {
            DeliveryStage::PublishedOnce
        } else if self.delivery.qos == QoS::ExactlyOnce && self.stage >= Stage::Received {
            DeliveryStage::Released
        } else {
            DeliveryStage::Published
        };
        let Self { key: (_, topic_hash), packet_id, is_unrecorded, .. } = *self;
        CommandDelivery {
            topic_hash,
            token: self.delivery.event.token,
            packet_id,
            stage,
            is_unrecorded,
        }
    }

    /// Continues the exchange that another connection has started for this command.
    fn resume_exchange(&mut self, stage: DeliveryStage) {
        self.may_be_released = stage == DeliveryStage::Released;
        self.stage = if self.may_be_released { Stage::Received } else { Stage::AwaitingResend };
        self.is_loaded = true;
        if std::mem::take(&mut self.is_single_attempt) || self.may_be_released {
            self.delivery.qos = QoS::ExactlyOnce;
        }
    }

    /// Entries of two cells share a topic only after a change of its route.
    fn shares_order(&self, other: &Self) -> bool {
        self.key.0 == other.key.0 || self.key.1 == other.key.1
    }

    /// True if the next packet of `later` must wait for this entry.
    fn blocks_entry(&self, later: &Self) -> bool {
        if !self.shares_order(later) || self.stage == Stage::Delivered {
            false
        } else {
            later.delivery.qos != QoS::ExactlyOnce
                || later.stage == Stage::Received
                || self.stage < Stage::AwaitingReceipt
        }
    }
}

#[derive(Default)]
pub struct DeliveryQueue {
    entries: Vec<Entry>,
    /// The acknowledged commands that are still open in their delivery logs. Their IDs are not reused.
    completions: Vec<(CellName, CommandDelivery)>,
    pub topics: Topics,
    pub abandoned_ids: AbandonedIds,
    pub resent_ids: AbandonedIds,
    /// The cells that the caller must read, and then pass to [`Self::mark_verified`], each with the
    /// token to which it must raise the cell's floor.
    pub unverified_cells: Vec<(CellName, FencingToken)>,
    /// MQTT 5 has no bridge flag. A bridge subscribes with No Local and Retain As Published instead.
    pub is_version_5_bridge: bool,
    /// True while commands wait only for their delivery logs, and not for the stalled record.
    pub is_record_bypassed: bool,
    /// True if a value waits for a command that the client may answer only on a new connection.
    pub needs_reconnection: bool,
    /// True if the next delivery must tell the client that events are lost.
    pub has_gap: bool,
    /// The cells whose next delivery must also tell it.
    gap_cells: BTreeSet<CellId>,
    /// By topic: the lost commands that were reported before their feed has read them again.
    pub reported_commands: BTreeMap<TopicKey, RangeInclusive<FencingToken>>,
    /// When each cell that is being read for a verification counts as stalled.
    stall_times: BTreeMap<CellId, Instant>,
    /// True if the commands of stalled cells leave no room for another one.
    pub is_exhausted: bool,
    /// When a command was last queued, the client answered, or a verification ended.
    progress_time: Option<Instant>,
    last_number: u64,
    /// Starts at random, because a client can keep a packet from an earlier session.
    last_id_offset: Option<u16>,
}

fn get_receive_maximum(link: &Link) -> usize {
    link.receive_maximum.map_or(u16::MAX, NonZeroU16::get).into()
}

/// Returns how many exchanges the client can hold and still have a free slot.
fn get_exchange_capacity(link: &Link) -> usize {
    let slot_count = match link.packets.is_version_5() {
        true => get_receive_maximum(link),
        false => VERSION_3_RECEIVE_MAXIMUM,
    };
    (slot_count - 1).clamp(1, MAX_UNUSABLE_ID_COUNT)
}

/// Returns when the record's batch in flight has waited for [`STALL_TIMEOUT`].
fn get_record_stall_time(link: &Link) -> Option<Instant> {
    link.record.get_stall_time().map(|time| time + (STALL_TIMEOUT - MAX_DELAY))
}

pub fn is_record_stalled(link: &Link) -> bool {
    let is_late = get_record_stall_time(link).is_some_and(|time| time <= link.now);
    !link.record.is_loaded() || (link.record.is_persistent() && is_late)
}

/// True if the client's packets wait behind its publishes. Values then go out at QoS 0.
fn has_unread_acknowledgements(link: &Link) -> bool {
    link.throttled_since.is_some_and(|time| time + MAX_DELAY <= link.now)
}

fn record_gap(link: &mut Link, topic: &str, message: &str) -> Revision {
    link.session.server.metrics.event_gaps.inc();
    link.session.record_skipped_delivery(topic, &DropReason::new("event_gap", message));
    link.record.put_entry(EntryKey::Gap, &true)
}

fn insert_resent_id(ids: &mut AbandonedIds, record: &mut RecordWriter, packet_id: NonZeroU16) {
    if ids.count_ids() >= MAX_UNUSABLE_ID_COUNT {
        ids.remove_first_page(record, EntryKey::ResentIds);
    }
    ids.insert(record, EntryKey::ResentIds, packet_id);
}

fn count_exchanges<'a>(entries: impl Iterator<Item = &'a Entry>) -> usize {
    entries
        .filter(|entry| entry.is_single_attempt || entry.delivery.qos == QoS::ExactlyOnce)
        .count()
}

fn has_room<'a>(entries: impl Iterator<Item = &'a Entry> + Clone, factor: usize) -> bool {
    entries.clone().count() < factor * MAX_DELIVERY_COUNT
        && entries.map(|entry| entry.payload_bytes).sum::<usize>() < factor * MAX_DELIVERY_BYTES
}

impl DeliveryQueue {
    pub fn is_bridge(&self, link: &Link) -> bool {
        self.is_version_5_bridge || link.packets.is_bridge()
    }

    pub fn waits_for_record(&self, link: &Link) -> bool {
        is_record_stalled(link) && !self.is_record_bypassed
    }

    /// The commands of stalled cells count only toward wider limits, so that other cells continue.
    pub fn has_capacity(&self, link: &Link, event: &Event) -> bool {
        let ignores_sent = event.is_retained && has_unread_acknowledgements(link);
        let entries = self.entries.iter().filter(|entry| {
            entry.delivery.event.is_retained == event.is_retained
                && !(ignores_sent && entry.stage == Stage::Delivered)
        });
        let active = entries.clone().filter(|entry| !self.is_cell_stalled(entry.key.0, link.now));
        let has_exchange_room = || match self.get_exchange_limit(link, event) {
            0 => count_exchanges(active.clone()) < MAX_SINGLE_ATTEMPT_COUNT,
            limit => {
                count_exchanges(active.clone()) < limit
                    && count_exchanges(entries.clone()) + self.abandoned_ids.count_ids()
                        < get_exchange_capacity(link)
            }
        };
        has_room(active.clone(), 1)
            && has_room(entries.clone(), STALLED_CAPACITY_FACTOR)
            && (event.is_retained
                || (has_exchange_room() && self.completions.len() < MAX_COMPLETION_COUNT))
    }

    pub fn contains_topic(&self, key: TopicKey) -> bool {
        self.entries.iter().any(|entry| entry.key == key)
    }

    /// Returns the topics of the undelivered commands of `cell`.
    pub fn list_command_topics(&self, cell: &CellName) -> BTreeSet<&str> {
        let entries = self.entries.iter().filter(|entry| {
            entry.key.0 == cell.id()
                && entry.delivery.is_command()
                && entry.stage != Stage::Delivered
        });
        entries.map(|entry| &*entry.delivery.topic).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns how many QoS 2 exchanges may be open with that of `command`, so that the client's
    /// window has a free slot even if all are abandoned. Commands that expire get only half.
    fn get_exchange_limit(&self, link: &Link, command: &Event) -> usize {
        let divisor = if command.expiry.is_some() { 2 } else { 1 };
        let capacity = match link.packets.is_version_5() {
            true => get_exchange_capacity(link),
            false => MAX_EXCHANGE_COUNT,
        };
        let free_count = capacity.div_ceil(divisor).saturating_sub(self.abandoned_ids.count_ids());
        free_count.min(MAX_EXCHANGE_COUNT / divisor)
    }

    /// Returns the heap memory of the queue.
    pub fn count_bytes(&self) -> usize {
        let entry_bytes = self.entries.iter().map(|entry| entry.delivery.count_heap_bytes());
        self.entries.capacity() * size_of::<Entry>()
            + entry_bytes.sum::<usize>()
            + self.completions.capacity() * size_of::<(CellName, CommandDelivery)>()
            + self.gap_cells.len() * size_of::<CellId>()
            + self.reported_commands.len() * size_of::<(TopicKey, RangeInclusive<FencingToken>)>()
            + self.topics.count_bytes()
    }

    /// `age` is the time since the event was emitted.
    pub fn push_delivery(&mut self, link: &mut Link, mut delivery: Delivery, age: Duration) {
        let is_command = delivery.is_command();
        let is_single_attempt = is_command
            && delivery.qos == QoS::ExactlyOnce
            && self.get_exchange_limit(link, &delivery.event) == 0;
        if is_single_attempt || !is_command {
            delivery.qos = delivery.qos.min(QoS::AtLeastOnce);
        }
        delivery.follows_gap =
            std::mem::take(&mut self.has_gap) | self.gap_cells.remove(&delivery.cell.id());
        let is_tracked =
            is_command && delivery.qos != QoS::AtMostOnce && link.record.is_persistent();
        let wait_time = link.now + MAX_DELAY.saturating_sub(age);
        let mut entry = Entry {
            is_single_attempt,
            is_unrecorded: is_tracked && (self.is_record_bypassed || !link.record.is_loaded()),
            wait_time,
            verified_until: wait_time,
            ..self.create_entry(link, delivery, is_tracked)
        };
        entry.store_state(&mut link.record);
        self.progress_time = self.progress_time.max(is_command.then_some(link.now));
        let index = self.find_later_loaded_command(entry.key.0, entry.delivery.event.token);
        self.entries.insert(index.filter(|_| !is_command).unwrap_or(self.entries.len()), entry);
    }

    /// Returns the index of the first command of `cell` above `token` that an earlier connection has
    /// queued, and this one has not delivered. The record lacks the values that precede it.
    pub fn find_later_loaded_command(&self, cell: CellId, token: FencingToken) -> Option<usize> {
        self.entries.iter().position(|entry| {
            entry.is_loaded
                && entry.key.0 == cell
                && entry.delivery.event.token > token
                && entry.stage != Stage::Delivered
        })
    }

    /// Adds a delivery of an earlier connection. Call it in descending order of `number`.
    pub fn load_delivery(
        &mut self,
        link: &mut Link,
        packet_id: NonZeroU16,
        (number, is_published, mut delivery): (u64, bool, Delivery),
        is_passed: bool,
    ) {
        // Any of the resent commands can be the first delivery of this connection.
        delivery.follows_gap |= self.has_gap;
        let (is_command, qos) = (delivery.is_command(), delivery.qos);
        let stage = if is_published { Stage::Received } else { Stage::AwaitingResend };
        self.last_number = self.last_number.max(number);
        let entry = Entry { is_loaded: true, ..self.create_entry(link, delivery, true) };
        let entry = Entry { number, packet_id, stage, may_be_released: is_published, ..entry };
        // This connection may have queued earlier events of the cell without the record.
        let (cell, token) = (entry.key.0, entry.delivery.event.token);
        let is_earlier = |other: &Entry| other.key.0 == cell && other.delivery.event.token < token;
        let index = self.entries.iter().rposition(is_earlier).map_or(0, |index| index + 1);
        self.entries.insert(index, entry);
        if !is_command {
            // Disk format 3 also stored values.
            self.remove_entry(&mut link.record, index);
        } else if !is_deliverable_topic(&self.entries[index].delivery.topic) {
            // Release 0.4.0 stored topics with noncharacters.
            self.discard_entry(link, index, create_invalid_topic_reason());
        } else if is_published && qos != QoS::ExactlyOnce {
            self.discard_entry(link, index, create_unconfirmed_reason());
        } else if is_passed {
            let (key, topic) =
                (self.entries[index].key, self.entries[index].delivery.topic.clone());
            self.remove_entry(&mut link.record, index);
            self.report_passed_command(link, key, token, &topic);
        }
    }

    /// Records that the retained event `token` follows the earlier commands of the topic `key`.
    pub fn mark_superseded(&mut self, key: TopicKey, token: FencingToken) {
        for entry in self.entries.iter_mut().filter(|entry| entry.key == key) {
            entry.is_superseded |=
                entry.delivery.is_command() && entry.delivery.event.token < token;
        }
    }

    /// Discards the commands of `cell` below `horizon`, which may have been cancelled, as a gap.
    pub fn discard_commands_before(
        &mut self,
        link: &mut Link,
        cell: &CellName,
        horizon: FencingToken,
    ) {
        let message = "the cell no longer knows whether it cancelled the command";
        self.discard_commands(link, cell, message, |entry| entry.delivery.event.token < horizon);
    }

    pub fn list_completed_cells(&self) -> BTreeSet<CellName> {
        self.completions.iter().map(|(cell, _)| cell.clone()).collect()
    }

    /// Returns the cells whose delivery logs lack a change, unless a verification is in progress.
    pub fn list_unlogged_cells(&self) -> Vec<CellName> {
        let entries = self.entries.iter().filter(|entry| entry.waits_for_log());
        let cells = entries.map(|entry| &entry.delivery.cell);
        let mut cells = Vec::from_iter(cells.chain(self.completions.iter().map(|(cell, _)| cell)));
        cells.dedup();
        cells
            .into_iter()
            .filter(|cell| !self.stall_times.contains_key(&cell.id()))
            .cloned()
            .collect()
    }

    /// Returns all open exchanges of `cell`, and its completions.
    pub fn list_log_updates(&self, cell: &CellName) -> Vec<CommandDelivery> {
        let open =
            self.entries.iter().filter(|entry| entry.is_tracked() && entry.delivery.cell == *cell);
        let completed = self.completions.iter().filter(|(other, _)| other == cell);
        open.map(Entry::build_log_update).chain(completed.map(|&(_, update)| update)).collect()
    }

    /// Ends a verification of `cell`, which has merged `updates` into `log`.
    pub fn apply_log(
        &mut self,
        link: &mut Link,
        cell: &CellName,
        updates: &[CommandDelivery],
        log: &DeliveryLog,
    ) {
        self.stall_times.remove(&cell.id());
        (self.progress_time, self.is_exhausted) = (Some(link.now), false);
        self.completions.retain(|(other, update)| other != cell || !updates.contains(update));
        self.completions.shrink_to_fit();
        for index in (0..self.entries.len()).rev() {
            let entry = &mut self.entries[index];
            let update = entry.build_log_update();
            if entry.waits_for_log() && entry.delivery.cell == *cell && updates.contains(&update) {
                entry.is_logged = true;
                if let Some(logged) = log.find_delivery(update.topic_hash, update.token) {
                    self.adopt_logged_state(link, index, logged, log.floor);
                }
            }
        }
        let is_below_floor = |entry: &Entry| entry.delivery.event.token <= log.floor;
        self.discard_commands(link, cell, BELOW_FLOOR_MESSAGE, is_below_floor);
        // The client may hold the PUBLISH of such an exchange, although its command is never queued again.
        for logged in log.deliveries.iter().filter(|logged| logged.is_unrecorded) {
            if logged.stage != DeliveryStage::Completed
                && updates.iter().all(|update| update.packet_id != logged.packet_id)
                && !self.resent_ids.contains(logged.packet_id)
            {
                insert_resent_id(&mut self.resent_ids, &mut link.record, logged.packet_id);
            }
        }
    }

    /// Applies what another connection has done with the command at `index`.
    fn adopt_logged_state(
        &mut self,
        link: &mut Link,
        index: usize,
        logged: CommandDelivery,
        floor: FencingToken,
    ) {
        let entry = &mut self.entries[index];
        let own = entry.build_log_update();
        let has_sent_publish = entry.stage >= Stage::AwaitingReceipt && !entry.may_be_released;
        if has_sent_publish || (logged.packet_id, logged.stage) == (own.packet_id, own.stage) {
            return;
        }
        // A recorded exchange that the loaded record lacks has never started.
        let may_be_sent = logged.is_unrecorded || entry.is_unrecorded || entry.is_loaded;
        match logged.stage {
            // The floor may have cancelled it before that later command.
            DeliveryStage::Completed if logged.token > own.token && own.token <= floor => {}
            DeliveryStage::Completed => {
                entry.stage = Stage::Delivered;
                self.remove_entry(&mut link.record, index);
            }
            DeliveryStage::PublishedOnce if may_be_sent => {
                self.discard_entry(link, index, create_unconfirmed_reason())
            }
            stage => {
                link.record.delete_entry(EntryKey::Delivery(entry.packet_id));
                entry.packet_id = logged.packet_id;
                if stage == DeliveryStage::PublishedOnce {
                    (entry.delivery.qos, entry.is_single_attempt) = (QoS::AtLeastOnce, true);
                } else if may_be_sent || stage == DeliveryStage::Released {
                    entry.resume_exchange(stage);
                }
                entry.store_state(&mut link.record);
            }
        }
    }

    /// Reports a command that is not queued. An earlier connection may have opened its QoS 2 `exchange`.
    pub fn discard_logged_command(
        &mut self,
        link: &mut Link,
        topic: &str,
        exchange: Option<CommandDelivery>,
        reason: &DropReason,
    ) {
        match exchange.map(|exchange| exchange.stage) {
            None | Some(DeliveryStage::Published) => {
                link.session.record_skipped_delivery(topic, reason)
            }
            Some(_) => link.session.record_skipped_delivery(topic, &create_unconfirmed_reason()),
        }
        // `resent_ids` has the open exchanges of the replica's copy of the record.
        if let Some(CommandDelivery { packet_id, stage, is_unrecorded, .. }) = exchange
            && stage != DeliveryStage::PublishedOnce
            && (is_unrecorded || self.resent_ids.contains(packet_id))
        {
            self.abandoned_ids.insert(&mut link.record, EntryKey::AbandonedIds, packet_id);
        }
    }

    /// Discards the commands of `cell` that an earlier connection has queued, if `has_lost_route`.
    pub fn discard_unrouted_commands(
        &mut self,
        link: &mut Link,
        cell: &CellName,
        has_lost_route: impl Fn(&Delivery) -> bool,
    ) {
        let message = "the route of the command was removed while the client was away";
        self.discard_commands(link, cell, message, |entry| {
            entry.is_loaded && has_lost_route(&entry.delivery)
        });
    }

    fn discard_commands(
        &mut self,
        link: &mut Link,
        cell: &CellName,
        message: &str,
        is_selected: impl Fn(&Entry) -> bool,
    ) {
        let is_discarded = |entry: &Entry| {
            entry.delivery.is_command()
                && entry.delivery.cell == *cell
                && entry.stage != Stage::Delivered
                && is_selected(entry)
        };
        while let Some(index) = self.entries.iter().position(is_discarded) {
            record_gap(link, &self.entries[index].delivery.topic, message);
            self.remove_entry(&mut link.record, index);
            let mut later = self.entries[index..].iter_mut();
            match later
                .find(|entry| entry.key.0 == cell.id() && entry.stage < Stage::AwaitingReceipt)
            {
                Some(next) => next.delivery.follows_gap = true,
                None => {
                    self.has_gap = true;
                    self.gap_cells.insert(cell.id());
                }
            }
        }
    }

    /// Reports that events of `topic` are lost, in the drops and with the next delivery.
    pub fn report_gap(&mut self, link: &mut Link, topic: &str, message: &str) {
        record_gap(link, topic, message);
        self.has_gap = true;
    }

    /// Reports that `cell` has dropped events up to `gap` that the client has missed.
    pub fn report_dropped_events(&mut self, link: &mut Link, cell: &CellName, gap: FencingToken) {
        let topic = format!("cells/{cell}/events/#");
        let key = build_topic_key(cell, &topic);
        if !self.is_reported(key, gap) {
            self.report_gap(
                link,
                &topic,
                "the cell no longer stores events that the client has missed",
            );
        }
        if !link.record.is_loaded() {
            self.reported_commands.insert(key, gap..=gap);
        }
    }

    fn is_reported(&self, key: TopicKey, token: FencingToken) -> bool {
        self.reported_commands.get(&key).is_some_and(|tokens| tokens.contains(&token))
    }

    /// Reports that the command `token` is discarded, because a later event has passed it.
    pub fn report_passed_command(
        &mut self,
        link: &mut Link,
        key: TopicKey,
        token: FencingToken,
        topic: &str,
    ) {
        if !self.is_reported(key, token) {
            self.report_gap(link, topic, PASSED_COMMAND_MESSAGE);
            self.gap_cells.insert(key.0);
        }
    }

    /// Reports that a value of `cell` passes commands that are not queued. `commands` has those whose
    /// topics are known, in token order.
    pub fn report_cancellation(
        &mut self,
        link: &mut Link,
        cell: &CellName,
        commands: &[(String, FencingToken)],
    ) {
        if commands.is_empty() {
            let message = "a value has cancelled any earlier commands of its cell that the session, \
                           whose state is unknown, has queued";
            self.report_gap(link, &format!("cells/{cell}/events/#"), message);
            self.gap_cells.insert(cell.id());
        }
        for &(ref topic, token) in commands {
            let key = build_topic_key(cell, topic);
            self.report_passed_command(link, key, token, topic);
            let tokens = self.reported_commands.entry(key).or_insert(token..=token);
            *tokens = *tokens.start()..=token.max(*tokens.end());
        }
    }

    pub fn start_verification(&mut self, link: &Link, cell: &CellName) {
        self.stall_times.insert(cell.id(), link.now + STALL_TIMEOUT);
    }

    /// True if a verification has waited for `cell` for [`STALL_TIMEOUT`].
    pub fn is_cell_stalled(&self, cell: CellId, now: Instant) -> bool {
        self.stall_times.get(&cell).is_some_and(|&time| time <= now)
    }

    /// True if the commands of stalled cells may be what keeps the queue from advancing.
    pub fn is_stalled(&self, now: Instant) -> bool {
        self.progress_time.is_some_and(|time| time + STALL_TIMEOUT <= now)
            && (self.completions.len() >= MAX_COMPLETION_COUNT
                || self.entries.iter().any(|entry| self.is_cell_stalled(entry.key.0, now)))
    }

    /// Requests a poll at the next time at which the record, a cell, the queue or reading stalls.
    pub fn request_stall_wakes(&self, link: &mut Link) {
        let queue_time = self.progress_time.filter(|_| !self.stall_times.is_empty());
        let times = queue_time.map(|time| time + STALL_TIMEOUT).into_iter();
        let times = times.chain(self.stall_times.values().copied());
        let times = times.chain(link.throttled_since.map(|time| time + MAX_DELAY));
        for time in times.chain(get_record_stall_time(link)) {
            if time > link.now {
                link.request_wake(time);
            }
        }
    }

    /// The values up to the committed `floor` no longer wait for the record.
    pub fn mark_verified(&mut self, link: &Link, cell: &CellName, floor: FencingToken) {
        for entry in self.entries.iter_mut().filter(|entry| entry.delivery.cell == *cell) {
            entry.verified_until = link.now + MAX_DELAY;
            if !entry.delivery.is_command() && entry.delivery.event.token <= floor {
                (entry.revision, entry.has_passed_command) = (Revision::default(), false);
            }
        }
    }

    /// Handles PUBACK, PUBCOMP, or a PUBREC that reports a failure.
    pub fn handle_completion(&mut self, record: &mut RecordWriter, packet_id: NonZeroU16) {
        if let Some(index) = self.find_sent_entry(packet_id) {
            self.record_progress(index);
            self.complete_entry(record, index);
        }
    }

    /// Records that the client has answered the entry at `index`.
    fn record_progress(&mut self, index: usize) {
        let now = *self.progress_time.insert(Instant::now());
        self.entries[index..].iter_mut().for_each(|entry| entry.progress_time = now);
    }

    /// Removes an entry that has arrived. Only that proves that the client knows of a gap.
    fn complete_entry(&mut self, record: &mut RecordWriter, index: usize) {
        let entry = &mut self.entries[index];
        entry.stage = Stage::Delivered;
        if entry.is_tracked() {
            let update =
                CommandDelivery { stage: DeliveryStage::Completed, ..entry.build_log_update() };
            self.completions.push((entry.delivery.cell.clone(), update));
        }
        if std::mem::take(&mut self.entries[index].delivery.follows_gap)
            && !self.has_gap
            && self.entries.iter().all(|entry| !entry.delivery.follows_gap)
        {
            record.delete_entry(EntryKey::Gap);
        }
        self.remove_entry(record, index);
    }

    /// Handles a PUBREC that reports success.
    pub fn handle_receipt(&mut self, link: &mut Link, packet_id: NonZeroU16) {
        let reason_code = match self.find_sent_entry(packet_id) {
            Some(index) if self.entries[index].stage == Stage::Delivered => {
                PublishAck2Reason::Success
            }
            Some(index) => {
                self.record_progress(index);
                self.entries[index].stage = Stage::Received;
                return self.entries[index].store_state(&mut link.record);
            }
            None if !link.record.is_loaded() || self.abandoned_ids.contains(packet_id) => return,
            // It may belong to an exchange that only a delivery log has.
            None if packet_id.get() >= MIN_TRACKED_ID && link.record.is_persistent() => return,
            None => PublishAck2Reason::PacketIdNotFound,
        };
        let release = PublishAck2 { reason_code, ..create_release(packet_id) };
        link.packets.queue_packet(Packet::PublishRelease(release));
    }

    /// Queues the PUBLISH of each fallback that is due, or of all if `is_early`. They precede every
    /// undelivered event of their topics, so they wait for none.
    pub fn send_fallbacks(&mut self, link: &mut Link, is_early: bool) {
        while let Some((due_time, key)) = self.topics.get_next_fallback() {
            if !is_early && link.now < due_time {
                return link.request_wake(due_time);
            }
            let fallback = self.topics.take_fallback(key.1).expect("the topic has a due time");
            self.topics.raise_token(key, &fallback.event);
            let mut entry = self.create_entry(link, fallback, false);
            if !self.has_free_window(link) || self.entries.len() >= 2 * MAX_DELIVERY_COUNT {
                entry.delivery.qos = QoS::AtMostOnce;
            }
            self.entries.push(entry);
            self.send_packet(link, self.entries.len() - 1);
        }
    }

    /// Queues each packet that may be sent. The caller writes them to the socket at once.
    pub fn send_packets(&mut self, link: &mut Link) {
        let mut index = 0;
        while index < self.entries.len() && link.packets.has_write_capacity() {
            let entry_count = self.entries.len();
            if self.entries[index].stage != Stage::Delivered {
                match self.check_entry(link, index) {
                    Ok(true) => self.send_packet(link, index),
                    Ok(false) => self.discard_stalled_command(link, index),
                    Err(reason) => self.discard_entry(link, index, reason),
                }
            }
            index += usize::from(self.entries.len() == entry_count);
        }
        if self.entries.is_empty() {
            self.entries = Vec::new();
        }
    }

    /// Returns whether the entry's next packet may be sent now, or why it must never be.
    fn check_entry(&mut self, link: &mut Link, index: usize) -> Result<bool, DropReason> {
        let entry = &mut self.entries[index];
        if entry.delivery.expiry_time.is_some_and(|time| time <= Instant::now()) {
            entry.delivery = entry.delivery.create_fallback().ok_or_else(create_expiry_reason)?;
            self.topics.raise_token(entry.key, &entry.delivery.event);
        }
        if !entry.delivery.is_command() && has_unread_acknowledgements(link) {
            entry.delivery.qos = QoS::AtMostOnce;
        }
        if self.is_record_bypassed && entry.is_tracked() {
            entry.bypass_record();
        }
        let (entry, now) = (&self.entries[index], link.now);
        let lacks_window = entry.stage < Stage::AwaitingReceipt
            && entry.delivery.qos != QoS::AtMostOnce
            && !self.has_free_window(link);
        if lacks_window && now < entry.wait_time {
            (self.entries[index].wait_time, self.entries[index].verified_until) = (now, now);
        }
        let entry = &self.entries[index];
        if entry.is_superseded && entry.wait_time <= now {
            return Err(create_cancellation_reason());
        }
        let is_command = entry.delivery.is_command();
        // A value that has passed a command must not wait for two outages to end.
        let is_committed = entry.is_unrecorded || link.record.is_committed(entry.revision);
        let needs_floor = entry.has_passed_command && (is_committed || is_record_stalled(link));
        let is_verified = match is_command {
            true => now < entry.verified_until,
            false => !needs_floor || self.is_cell_stalled(entry.key.0, now),
        };
        let is_blocked = entry.stage == Stage::AwaitingReceipt
            || (!is_committed && !needs_floor)
            || self.entries[..index].iter().any(|earlier| earlier.blocks_entry(entry));
        if !is_blocked && !lacks_window {
            if !is_verified {
                let floor =
                    if needs_floor { entry.delivery.event.token } else { Default::default() };
                self.unverified_cells.push((entry.delivery.cell.clone(), floor));
            } else if !entry.waits_for_log() {
                return Ok(true);
            }
        } else if !is_blocked && !entry.delivery.is_command() && self.has_unreleased_exchange(now) {
            // Exchanges that wait for the record or for a cell must not keep a value from the client.
            self.entries[index].delivery.qos = QoS::AtMostOnce;
            return self.check_entry(link, index);
        }
        let times = [entry.wait_time, entry.queue_time + MAX_DELAY];
        let times = times.into_iter().chain(entry.delivery.expiry_time);
        times.filter(|&time| time > now).for_each(|time| link.request_wake(time));
        Ok(false)
    }

    fn has_unreleased_exchange(&self, now: Instant) -> bool {
        let is_late = |entry: &Entry| entry.queue_time + MAX_DELAY <= now;
        self.entries.iter().any(|entry| entry.stage == Stage::Received && is_late(entry))
    }

    /// Discards the entry at `index` if it is a stalled command that a value of its cell waits for,
    /// unless its delivery log or a new connection can still deliver it.
    fn discard_stalled_command(&mut self, link: &mut Link, index: usize) {
        let entry = &self.entries[index];
        let is_waiting_value = |later: &Entry| {
            later.shares_order(entry)
                && later.stage == Stage::Unsent
                && !later.delivery.is_command()
        };
        let offset = self.entries[index..].iter().position(is_waiting_value);
        let Some(offset) = offset.filter(|_| entry.delivery.is_command()) else { return };
        let value_time = self.entries[index + offset].queue_time;
        let is_uncommitted = !link.record.is_committed(entry.revision);
        if is_uncommitted && link.record.is_loaded() && self.waits_for_record(link) {
            self.is_record_bypassed = true;
            return link.request_wake(link.now);
        }
        if is_uncommitted && !entry.is_unrecorded && link.record.is_unavailable(link.now) {
            self.entries[index].bypass_record();
            return link.request_wake(link.now);
        }
        let waits_for_client = entry.stage == Stage::AwaitingReceipt;
        let lacks_window = || {
            entry.stage < Stage::AwaitingReceipt
                && !self.has_free_window(link)
                && self.has_unreleased_exchange(link.now)
        };
        let deadline = if waits_for_client {
            Some(entry.progress_time + RECEIPT_TIMEOUT)
        } else if lacks_window() {
            Some(entry.progress_time + STALL_TIMEOUT)
        } else {
            self.stall_times.get(&entry.key.0).copied()
        };
        let min_wait = if waits_for_client { MIN_VALUE_WAIT } else { PASSING_TIMEOUT };
        let can_resend = waits_for_client
            && entry.is_tracked()
            && !entry.is_loaded
            && !has_unread_acknowledgements(link);
        match deadline.map(|deadline| deadline.max(value_time + min_wait)) {
            Some(deadline) if deadline <= link.now && can_resend => self.needs_reconnection = true,
            Some(deadline) if deadline <= link.now => {
                let revision = record_gap(link, &entry.delivery.topic, PASSED_COMMAND_MESSAGE);
                let value = &mut self.entries[index + offset];
                (value.delivery.follows_gap, value.revision) = (true, revision);
                value.has_passed_command = link.record.is_persistent();
                self.remove_entry(&mut link.record, index);
            }
            Some(deadline) => link.request_wake(deadline),
            None => {}
        }
    }

    fn has_free_window(&self, link: &Link) -> bool {
        let window_size =
            get_receive_maximum(link).saturating_sub(self.abandoned_ids.count_ids()).max(1);
        let is_open = |entry: &&Entry| entry.stage >= Stage::AwaitingReceipt;
        self.entries.len() < window_size
            || self.entries.iter().filter(is_open).count() < window_size
    }

    fn send_packet(&mut self, link: &mut Link, index: usize) {
        let is_bridge = self.is_bridge(link);
        let Entry { delivery, key, packet_id, stage, progress_time, .. } = &mut self.entries[index];
        if *stage == Stage::Received {
            link.packets.queue_packet(Packet::PublishRelease(create_release(*packet_id)));
        } else {
            let mut publish =
                delivery.build_publish(link, *packet_id, *stage == Stage::AwaitingResend);
            if is_bridge {
                self.topics.update_retained_message(link, *key, delivery, &mut publish);
            }
            if !link.packets.queue_packet(publish) {
                let message = "the event exceeds the client's Maximum Packet Size";
                return self.discard_entry(link, index, DropReason::new("too_large", message));
            }
            link.session.server.metrics.deliveries.inc();
            if delivery.qos == QoS::ExactlyOnce {
                if *stage == Stage::AwaitingResend {
                    insert_resent_id(&mut self.resent_ids, &mut link.record, *packet_id);
                }
                (*stage, *progress_time) = (Stage::AwaitingReceipt, link.now);
                return;
            }
        }
        *stage = Stage::Delivered;
        self.topics.replace_fallback(*key, delivery);
        (delivery.event.payload, delivery.event.fallback) = (Bytes::new(), None);
        if delivery.qos == QoS::AtMostOnce {
            self.complete_entry(&mut link.record, index);
        }
    }

    fn find_sent_entry(&self, packet_id: NonZeroU16) -> Option<usize> {
        self.entries
            .iter()
            .position(|entry| entry.packet_id == packet_id && entry.stage != Stage::Unsent)
    }

    fn discard_entry(&mut self, link: &mut Link, index: usize, reason: DropReason) {
        let entry = &self.entries[index];
        let reason = if entry.may_be_released { create_unconfirmed_reason() } else { reason };
        link.session.record_skipped_delivery(&entry.delivery.topic, &reason);
        if self.is_bridge(link) {
            let Delivery { topic, event, .. } = &entry.delivery;
            self.topics.end_earlier_values(link, entry.key, topic, event);
        }
        self.remove_entry(&mut link.record, index);
    }

    fn remove_entry(&mut self, record: &mut RecordWriter, index: usize) {
        let entry = self.entries.remove(index);
        self.is_exhausted &= !entry.delivery.is_command();
        let is_unreleased = !matches!(entry.stage, Stage::Unsent | Stage::Delivered);
        if entry.delivery.qos == QoS::ExactlyOnce && is_unreleased {
            self.abandoned_ids.insert(record, EntryKey::AbandonedIds, entry.packet_id);
        }
        if entry.is_tracked() {
            record.delete_entry(EntryKey::Delivery(entry.packet_id));
        }
        if entry.delivery.follows_gap {
            let next = self.entries.iter_mut().find(|other| other.stage == Stage::Unsent);
            *next.map_or(&mut self.has_gap, |next| &mut next.delivery.follows_gap) = true;
        }
    }

    fn create_entry(&mut self, link: &Link, delivery: Delivery, is_tracked: bool) -> Entry {
        self.last_number += 1;
        Entry {
            key: build_topic_key(&delivery.cell, &delivery.topic),
            packet_id: self.allocate_packet_id(link, is_tracked),
            number: self.last_number,
            payload_bytes: delivery.event.payload.len(),
            delivery,
            stage: Stage::Unsent,
            is_single_attempt: false,
            is_loaded: false,
            may_be_released: false,
            is_superseded: false,
            is_unrecorded: false,
            is_logged: false,
            has_passed_command: false,
            revision: Revision::default(),
            queue_time: link.now,
            progress_time: link.now,
            wait_time: link.now,
            verified_until: link.now,
        }
    }

    fn allocate_packet_id(&mut self, link: &Link, is_tracked: bool) -> NonZeroU16 {
        let first_id = if is_tracked { MIN_TRACKED_ID } else { 1 };
        let mut offset = *self.last_id_offset.get_or_insert_with(rand::random);
        loop {
            offset = offset.wrapping_add(1) % (MIN_TRACKED_ID - 1);
            // Reusing the IDs bounds the number of keys that wait for a stalled record.
            if !is_record_stalled(link) {
                self.last_id_offset = Some(offset);
            }
            let packet_id = NonZeroU16::new(first_id + offset).expect("first_id is positive");
            if !self.abandoned_ids.contains(packet_id)
                && !self.resent_ids.contains(packet_id)
                && self.completions.iter().all(|(_, update)| update.packet_id != packet_id)
                && self.entries.iter().all(|entry| entry.packet_id != packet_id)
            {
                return packet_id;
            }
        }
    }
}

pub fn create_invalid_topic_reason() -> DropReason {
    DropReason::new(
        "invalid_topic",
        "the topic has '+', '#', a control character or a noncharacter",
    )
}

pub fn create_expiry_reason() -> DropReason {
    DropReason::new("expired", "the event expired before delivery")
}

pub fn create_cancellation_reason() -> DropReason {
    DropReason::new("superseded", "a newer event of the topic has cancelled the command")
}

pub fn create_unconfirmed_reason() -> DropReason {
    DropReason::new("unconfirmed", "the command may have arrived, so it is not sent again")
}
