//! Sends deliveries to one client, within its receive window, until it acknowledges them.
//!
//! # Invariants
//!
//! A *tracked* command is in the session's record before its PUBLISH is sent, and is marked as
//! received there before its PUBREL is sent, so any node can continue its exchange. Nothing is sent,
//! resent or released after its expiry or cancellation, because some clients act only on the PUBREL.
//! Deliveries of one cell keep their order, except that values pass commands after [`MAX_DELAY`].

use std::num::NonZeroU16;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::{CellName, Event, FencingToken};
use rmqtt_codec::types::QoS;
use rmqtt_codec::v5::{Packet, PublishAck2, PublishAck2Reason};
use tokio::time::Instant;

use super::abandoned_ids::AbandonedIds;
use super::delivery::{Delivery, StoredDelivery};
use super::topics::{TopicKey, Topics, build_topic_key};
use crate::connection::Link;
use crate::drops::DropReason;
use crate::session_store::{EntryKey, RecordWriter, Revision};
use crate::wire::create_release;

/// A command *waits* from this age on, or once the client's window is full. A retained event of its
/// topic then cancels it, so it is sent or released only within this time after a read of its cell.
pub const MAX_DELAY: Duration = Duration::from_secs(1);
/// Values and commands each have this capacity.
const MAX_DELIVERY_COUNT: usize = 64;
/// Also bounds the size of a session's record. One delivery may exceed it.
const MAX_DELIVERY_BYTES: usize = 16 << 10;
/// The limit on open and abandoned QoS 2 exchanges. With 20, Mosquitto discards further publishes.
const MAX_EXCHANGE_COUNT: usize = 16;
/// The limit on commands whose outcome is unknown if the connection ends.
const MAX_SINGLE_ATTEMPT_COUNT: usize = 4;
/// Tracked commands use the packet IDs from here up, so other deliveries need not know the record.
const MIN_TRACKED_ID: u16 = 0x8000;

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
    /// True if a retained event follows this command on its topic.
    is_superseded: bool,
    /// The next packet waits for it.
    revision: Revision,
    queue_time: Instant,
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
        }
    }

    /// True if the next packet of `later` must wait for this entry.
    fn blocks_entry(&self, later: &Self, now: Instant) -> bool {
        if self.key.0 != later.key.0 || self.stage == Stage::Delivered {
            false
        } else if !later.delivery.is_command() {
            !self.delivery.is_command() || now < self.queue_time + MAX_DELAY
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
    pub topics: Topics,
    pub abandoned_ids: AbandonedIds,
    /// The cells that the caller must read, and then pass to [`Self::mark_verified`].
    pub unverified_cells: Vec<CellName>,
    /// True if the next delivery must tell the client that events are lost.
    pub has_gap: bool,
    last_number: u64,
}

fn get_receive_maximum(link: &Link) -> usize {
    link.receive_maximum.map_or(u16::MAX, NonZeroU16::get).into()
}

impl DeliveryQueue {
    pub fn has_capacity(&self, link: &Link, event: &Event) -> bool {
        let is_same_kind = |entry: &&Entry| entry.delivery.event.is_retained == event.is_retained;
        let entries = self.entries.iter().filter(is_same_kind);
        let max_exchange_count = match self.get_exchange_limit(link, event) {
            0 => MAX_SINGLE_ATTEMPT_COUNT,
            limit => limit,
        };
        entries.clone().count() < MAX_DELIVERY_COUNT
            && entries.map(|entry| entry.payload_bytes).sum::<usize>() < MAX_DELIVERY_BYTES
            && (event.is_retained || self.count_exchanges() < max_exchange_count)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    fn count_exchanges(&self) -> usize {
        let is_exchange =
            |entry: &&Entry| entry.is_single_attempt || entry.delivery.qos == QoS::ExactlyOnce;
        self.entries.iter().filter(is_exchange).count()
    }

    /// Returns how many QoS 2 exchanges may be open with that of `command`, so that the client's
    /// window has a free slot even if all are abandoned. Commands that expire get only half.
    fn get_exchange_limit(&self, link: &Link, command: &Event) -> usize {
        let limit = (get_receive_maximum(link) - 1).clamp(1, MAX_EXCHANGE_COUNT);
        let limit = if command.expiry.is_some() { limit.div_ceil(2) } else { limit };
        limit.saturating_sub(self.abandoned_ids.count_ids())
    }

    /// Returns the heap memory of the queue.
    pub fn count_bytes(&self) -> usize {
        let entry_bytes = self.entries.iter().map(|entry| entry.delivery.count_heap_bytes());
        self.entries.capacity() * size_of::<Entry>()
            + entry_bytes.sum::<usize>()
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
        delivery.follows_gap = std::mem::take(&mut self.has_gap);
        let is_tracked =
            is_command && delivery.qos != QoS::AtMostOnce && link.record.is_persistent();
        let wait_time = link.now + MAX_DELAY.saturating_sub(age);
        let mut entry = Entry {
            is_single_attempt,
            wait_time,
            verified_until: wait_time,
            ..self.create_entry(link, delivery, is_tracked)
        };
        entry.store_state(&mut link.record);
        self.entries.push(entry);
    }

    /// Adds a delivery of an earlier connection. Call it in descending order of `number`.
    pub fn load_delivery(
        &mut self,
        link: &mut Link,
        packet_id: NonZeroU16,
        (number, is_published, stored): (u64, bool, StoredDelivery),
    ) {
        let delivery = Delivery::from_stored(link, stored);
        let (is_command, qos) = (delivery.is_command(), delivery.qos);
        let stage = if is_published { Stage::Received } else { Stage::AwaitingResend };
        self.last_number = self.last_number.max(number);
        let entry = Entry { number, packet_id, stage, ..self.create_entry(link, delivery, true) };
        self.entries.insert(0, entry);
        if !is_command {
            // Disk format 3 also stored values.
            self.remove_entry(&mut link.record, 0);
        } else if is_published && qos != QoS::ExactlyOnce {
            self.discard_entry(link, 0, create_unconfirmed_reason());
        }
    }

    /// Records that the retained event `token` follows the earlier commands of the topic `key`.
    pub fn mark_superseded(&mut self, key: TopicKey, token: FencingToken) {
        for entry in self.entries.iter_mut().filter(|entry| entry.key == key) {
            entry.is_superseded |=
                entry.delivery.is_command() && entry.delivery.event.token < token;
        }
    }

    pub fn mark_verified(&mut self, link: &Link, cell: &CellName) {
        for entry in self.entries.iter_mut().filter(|entry| entry.delivery.cell == *cell) {
            entry.verified_until = link.now + MAX_DELAY;
        }
    }

    /// Handles PUBACK, PUBCOMP, or a PUBREC that reports a failure.
    pub fn handle_completion(&mut self, record: &mut RecordWriter, packet_id: NonZeroU16) {
        if let Some(index) = self.find_sent_entry(packet_id) {
            self.entries[index].stage = Stage::Delivered;
            self.remove_entry(record, index);
        }
    }

    /// Handles a PUBREC that reports success.
    pub fn handle_receipt(&mut self, link: &mut Link, packet_id: NonZeroU16) {
        let reason_code = match self.find_sent_entry(packet_id) {
            Some(index) if self.entries[index].stage == Stage::Delivered => {
                PublishAck2Reason::Success
            }
            Some(index) => {
                self.entries[index].stage = Stage::Received;
                return self.entries[index].store_state(&mut link.record);
            }
            None if !link.record.is_loaded() || self.abandoned_ids.contains(packet_id) => return,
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
            let fallback = self.topics.take_fallback(key).expect("the topic has a due time");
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
                    Ok(false) => {}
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
            let create_reason = || DropReason::new("expired", "the event expired before delivery");
            entry.delivery = entry.delivery.create_fallback().ok_or_else(create_reason)?;
            self.topics.raise_token(entry.key, &entry.delivery.event);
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
        let is_verified = !entry.delivery.is_command() || now < entry.verified_until;
        let is_blocked = entry.stage == Stage::AwaitingReceipt
            || !link.record.is_committed(entry.revision)
            || self.entries[..index].iter().any(|earlier| earlier.blocks_entry(entry, now));
        // Exchanges that wait for the record or for a cell must not keep a value from the client.
        let is_stalled =
            |other: &Entry| other.stage == Stage::Received && other.queue_time + MAX_DELAY <= now;
        if !is_blocked && !lacks_window {
            self.unverified_cells.extend((!is_verified).then(|| entry.delivery.cell.clone()));
            if is_verified {
                return Ok(true);
            }
        } else if !is_blocked && !entry.delivery.is_command() && self.entries.iter().any(is_stalled)
        {
            self.entries[index].delivery.qos = QoS::AtMostOnce;
            return Ok(true);
        }
        let times = [entry.wait_time, entry.queue_time + MAX_DELAY];
        let times = times.into_iter().chain(entry.delivery.expiry_time);
        times.filter(|&time| time > now).for_each(|time| link.request_wake(time));
        Ok(false)
    }

    fn has_free_window(&self, link: &Link) -> bool {
        let window_size =
            get_receive_maximum(link).saturating_sub(self.abandoned_ids.count_ids()).max(1);
        let is_open = |entry: &&Entry| entry.stage >= Stage::AwaitingReceipt;
        self.entries.len() < window_size
            || self.entries.iter().filter(is_open).count() < window_size
    }

    fn send_packet(&mut self, link: &mut Link, index: usize) {
        let Entry { delivery, key, packet_id, stage, .. } = &mut self.entries[index];
        if *stage == Stage::Received {
            link.packets.queue_packet(Packet::PublishRelease(create_release(*packet_id)));
        } else {
            let publish = delivery.build_publish(link, *packet_id, *stage == Stage::AwaitingResend);
            if !link.packets.queue_packet(publish) {
                let message = "the event exceeds the client's Maximum Packet Size";
                return self.discard_entry(link, index, DropReason::new("too_large", message));
            }
            link.session.server.metrics.deliveries.inc();
            if std::mem::take(&mut delivery.follows_gap) && !self.has_gap {
                link.record.delete_entry(EntryKey::Gap);
            }
            if delivery.qos == QoS::ExactlyOnce {
                *stage = Stage::AwaitingReceipt;
                return;
            }
        }
        *stage = Stage::Delivered;
        self.topics.replace_fallback(*key, delivery);
        (delivery.event.payload, delivery.event.fallback) = (Bytes::new(), None);
        if delivery.qos == QoS::AtMostOnce {
            self.entries.remove(index);
        }
    }

    fn find_sent_entry(&self, packet_id: NonZeroU16) -> Option<usize> {
        self.entries
            .iter()
            .position(|entry| entry.packet_id == packet_id && entry.stage != Stage::Unsent)
    }

    fn discard_entry(&mut self, link: &mut Link, index: usize, reason: DropReason) {
        link.session.record_skipped_delivery(&self.entries[index].delivery.topic, &reason);
        self.remove_entry(&mut link.record, index);
    }

    fn remove_entry(&mut self, record: &mut RecordWriter, index: usize) {
        let entry = self.entries.remove(index);
        let is_unreleased = !matches!(entry.stage, Stage::Unsent | Stage::Delivered);
        if entry.delivery.qos == QoS::ExactlyOnce && is_unreleased {
            self.abandoned_ids.insert(record, entry.packet_id);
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
        Entry {
            key: build_topic_key(&delivery.cell, &delivery.topic),
            packet_id: self.allocate_packet_id(is_tracked),
            number: self.last_number,
            payload_bytes: delivery.event.payload.len(),
            delivery,
            stage: Stage::Unsent,
            is_single_attempt: false,
            is_superseded: false,
            revision: Revision::default(),
            queue_time: link.now,
            wait_time: link.now,
            verified_until: link.now,
        }
    }

    fn allocate_packet_id(&mut self, is_tracked: bool) -> NonZeroU16 {
        let first_id = if is_tracked { MIN_TRACKED_ID } else { 1 };
        loop {
            let offset = (self.last_number % u64::from(MIN_TRACKED_ID - 1)) as u16;
            self.last_number += 1;
            let packet_id = NonZeroU16::new(first_id + offset).expect("first_id is positive");
            if !self.abandoned_ids.contains(packet_id)
                && self.entries.iter().all(|entry| entry.packet_id != packet_id)
            {
                return packet_id;
            }
        }
    }
}

pub fn create_cancellation_reason() -> DropReason {
    DropReason::new("superseded", "a newer event of the topic has cancelled the command")
}

pub fn create_unconfirmed_reason() -> DropReason {
    DropReason::new("unconfirmed", "the command may have arrived, so it is not sent again")
}
