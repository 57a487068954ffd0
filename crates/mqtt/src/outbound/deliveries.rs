//! Sends publishes to one client, in order and within its receive window, until it acknowledges them.
//!
//! # Invariants
//!
//! A *tracked* delivery is in the session's record before its PUBLISH is sent, and is marked as
//! received there before its PUBREL is sent, so any node can continue its exchange. Nothing is sent,
//! resent or released after it has expired, or after a newer value of its topic: some clients act
//! only on the PUBREL.

use std::num::{NonZeroU16, NonZeroU32};

use cellswarm_api::{EVENT_GAP_PROPERTY, EVENT_ID_PROPERTY};
use cellswarm_types::{CellName, Event, FencingToken};
use rmqtt_codec::types::{Publish, QoS};
use rmqtt_codec::v5::{Packet, PublishAck2, PublishAck2Reason, PublishProperties};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::abandoned_ids::AbandonedIds;
use super::compute_expiry_time;
use crate::connection::Link;
use crate::drops::DropReason;
use crate::session_store::{EntryKey, RecordWriter, Revision};
use crate::wire::create_release;

const MAX_DELIVERY_COUNT: usize = 64;
/// Also bounds the size of a session's record. One delivery may exceed it.
const MAX_DELIVERY_BYTES: usize = 16 << 10;
/// Tracked deliveries use the packet IDs from here up. The others use those below, so they need not
/// know the record.
const MIN_TRACKED_ID: u16 = 0x8000;

/// This format is stored.
#[derive(Serialize, Deserialize)]
pub struct Delivery {
    pub cell: CellName,
    pub topic: String,
    /// Its payload is the one for the client.
    pub event: Event,
    pub qos: QoS,
    pub has_retain_flag: bool,
    pub follows_gap: bool,
}

/// The value of [`EntryKey::Delivery`]: the delivery's number, whether its PUBREC has arrived, and
/// the delivery.
pub type StoredDelivery = (u64, bool, Delivery);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Unsent,
    /// An earlier connection may have sent the PUBLISH.
    AwaitingResend,
    Sent,
    /// PUBREC has arrived, and PUBREL is next.
    Received,
    Released,
}

struct Entry {
    delivery: Delivery,
    number: u64,
    packet_id: NonZeroU16,
    expiry_time: Option<Instant>,
    stage: Stage,
    /// The next packet waits for it.
    revision: Revision,
    /// False for a stored delivery until it has been compared with its cell's current values.
    is_verified: bool,
}

impl Entry {
    fn is_tracked(&self) -> bool {
        self.packet_id.get() >= MIN_TRACKED_ID
    }

    /// True if the client could act on this tracked delivery after the event `token` of `topic`.
    fn is_superseded_by(&self, cell: &CellName, topic: &str, token: FencingToken) -> bool {
        let Self { delivery, stage, .. } = self;
        let has_arrived =
            matches!((stage, delivery.qos), (Stage::Released, _) | (Stage::Sent, QoS::AtLeastOnce));
        self.is_tracked()
            && !has_arrived
            && delivery.event.token < token
            && delivery.cell == *cell
            && delivery.topic == topic
    }

    fn store_state(&mut self, record: &mut RecordWriter) {
        if self.is_tracked() {
            let stored = (self.number, self.stage == Stage::Received, &self.delivery);
            self.revision = record.put_entry(EntryKey::Delivery(self.packet_id), &stored);
        }
    }

    fn build_publish(&self, now: Instant) -> Publish {
        let Delivery { topic, event, qos, has_retain_flag, follows_gap, .. } = &self.delivery;
        let mut user_properties = vec![(EVENT_ID_PROPERTY.into(), event.token.to_string().into())];
        user_properties.extend(follows_gap.then(|| (EVENT_GAP_PROPERTY.into(), "true".into())));
        let message_expiry_interval = self.expiry_time.map(|time| {
            NonZeroU32::new((time - now).as_secs().try_into().unwrap_or(u32::MAX))
                .unwrap_or(NonZeroU32::MIN)
        });
        Publish {
            dup: self.stage == Stage::AwaitingResend,
            retain: *has_retain_flag,
            qos: *qos,
            topic: topic.as_str().into(),
            packet_id: (*qos != QoS::AtMostOnce).then_some(self.packet_id),
            payload: event.payload.clone(),
            properties: Some(PublishProperties {
                user_properties,
                message_expiry_interval,
                ..Default::default()
            }),
        }
    }
}

pub struct DeliveryQueue {
    /// In order of sending.
    entries: Vec<Entry>,
    pub abandoned_ids: AbandonedIds,
    /// The discarded values that may become current again, for the caller to take. The flag is true
    /// if the client cannot have received the value.
    pub missed_values: Vec<(Delivery, bool)>,
    window_size: usize,
    last_number: u64,
}

impl DeliveryQueue {
    pub fn new(receive_maximum: Option<NonZeroU16>) -> Self {
        let window_size = receive_maximum.map_or(u16::MAX, NonZeroU16::get).into();
        Self {
            entries: Vec::new(),
            abandoned_ids: AbandonedIds::default(),
            missed_values: Vec::new(),
            window_size,
            last_number: 0,
        }
    }

    /// Tracked and untracked deliveries each have their own capacity.
    pub fn has_capacity(&self, is_tracked: bool) -> bool {
        let entries = self
            .entries
            .iter()
            .filter(|entry| entry.is_verified && entry.is_tracked() == is_tracked);
        entries.clone().count() < MAX_DELIVERY_COUNT
            && entries.map(|entry| entry.delivery.event.payload.len()).sum::<usize>()
                < MAX_DELIVERY_BYTES
    }

    pub fn push_delivery(
        &mut self,
        link: &mut Link,
        mut delivery: Delivery,
        expiry_time: Option<Instant>,
        is_tracked: bool,
    ) {
        if self.abandoned_ids.is_full() {
            delivery.qos = delivery.qos.min(QoS::AtLeastOnce);
        }
        let packet_id = self.allocate_packet_id(is_tracked);
        let mut entry = Entry {
            delivery,
            number: self.last_number,
            packet_id,
            expiry_time,
            stage: Stage::Unsent,
            revision: Revision::default(),
            is_verified: true,
        };
        entry.store_state(&mut link.record);
        self.entries.push(entry);
    }

    /// Adds a delivery of an earlier connection. It waits for [`Self::mark_verified`].
    pub fn load_delivery(
        &mut self,
        packet_id: NonZeroU16,
        stored: StoredDelivery,
        expiry_time: Option<Instant>,
    ) {
        let (number, is_received, delivery) = stored;
        let stage = if is_received { Stage::Received } else { Stage::AwaitingResend };
        let index =
            self.entries.partition_point(|other| !other.is_verified && other.number < number);
        self.last_number = self.last_number.max(number);
        let revision = Revision::default();
        self.entries.insert(
            index,
            Entry { delivery, number, packet_id, expiry_time, stage, revision, is_verified: false },
        );
    }

    pub fn list_unverified_cells(&self) -> impl Iterator<Item = &CellName> {
        self.entries.iter().filter(|entry| !entry.is_verified).map(|entry| &entry.delivery.cell)
    }

    /// Lets the stored deliveries of `cell` continue, except values that are no longer current.
    pub fn mark_verified(&mut self, link: &mut Link, cell: &CellName, current_values: &[Event]) {
        let is_outdated = |Entry { delivery, is_verified, .. }: &Entry| {
            let is_current = current_values.iter().any(|value| value.token == delivery.event.token);
            !is_verified && delivery.cell == *cell && delivery.event.is_retained && !is_current
        };
        while let Some(index) = self.entries.iter().position(is_outdated) {
            self.discard_expired_entry(
                link,
                index,
                DropReason::new("superseded", "the value is no longer current"),
            );
        }
        for entry in self.entries.iter_mut().filter(|entry| entry.delivery.cell == *cell) {
            // The stored expiry may be the due time of a timer that has ended since.
            if let Some(value) =
                current_values.iter().find(|value| value.token == entry.delivery.event.token)
            {
                entry.expiry_time = compute_expiry_time(link, value);
            }
            entry.is_verified = true;
        }
    }

    /// Discards the tracked deliveries that could reach the client after the value `token` of `topic`.
    pub fn discard_superseded(
        &mut self,
        link: &mut Link,
        cell: &CellName,
        topic: &str,
        token: FencingToken,
    ) {
        let is_superseded = |entry: &Entry| entry.is_superseded_by(cell, topic, token);
        while let Some(index) = self.entries.iter().position(is_superseded) {
            self.discard_entry(
                link,
                index,
                DropReason::new("superseded", "the topic has a newer current value"),
            );
        }
    }

    /// Handles PUBACK, PUBCOMP, or a PUBREC that reports a failure.
    pub fn handle_completion(&mut self, record: &mut RecordWriter, packet_id: NonZeroU16) {
        if let Some(index) = self.find_sent_entry(packet_id)
            && self.entries.remove(index).is_tracked()
        {
            record.delete_entry(EntryKey::Delivery(packet_id));
        }
    }

    /// Handles a PUBREC that reports success.
    pub fn handle_receipt(&mut self, link: &mut Link, packet_id: NonZeroU16) {
        if let Some(index) = self.find_sent_entry(packet_id) {
            self.entries[index].stage = Stage::Received;
            self.entries[index].store_state(&mut link.record);
        } else if !self.abandoned_ids.contains(packet_id) {
            let reason_code = PublishAck2Reason::PacketIdNotFound;
            link.packets.queue_packet(Packet::PublishRelease(PublishAck2 {
                reason_code,
                ..create_release(packet_id)
            }));
        }
    }

    /// Queues each packet that may be sent. The caller writes them to the socket at once.
    pub fn send_packets(&mut self, link: &mut Link) {
        let is_record_unavailable = link.record.is_unavailable(link.now);
        if is_record_unavailable {
            self.untrack_current_values(link);
            self.discard_overtaken(link);
        }
        let is_open =
            |entry: &&Entry| matches!(entry.stage, Stage::Sent | Stage::Received | Stage::Released);
        let mut free_window =
            self.window_size.saturating_sub(self.entries.iter().filter(is_open).count());
        let mut index = 0;
        while index < self.entries.len() && link.packets.has_write_capacity() {
            if free_window > 0
                && link.record.is_persistent()
                && self.is_overtaking(&self.entries[index])
            {
                free_window = 0;
            }
            let entry = &mut self.entries[index];
            let is_committed = link.record.is_committed(entry.revision);
            let now = if entry.expiry_time.is_some() { Instant::now() } else { link.now };
            match entry.stage {
                Stage::Sent | Stage::Released => {}
                _ if !entry.is_verified => {}
                _ if entry.expiry_time.is_some_and(|time| time <= now) => {
                    self.discard_expired_entry(
                        link,
                        index,
                        DropReason::new("expired", "the event expired before its delivery"),
                    );
                    continue;
                }

                Stage::Received
                    if is_committed
                        || (is_record_unavailable && entry.delivery.event.is_retained) =>
                {
                    link.packets
                        .queue_packet(Packet::PublishRelease(create_release(entry.packet_id)));
                    entry.stage = Stage::Released;
                }
                Stage::Received => {}
                _ if !is_committed && is_record_unavailable => {}
                _ if !is_committed || free_window == 0 => free_window = 0,
                _ if !link.packets.queue_packet(entry.build_publish(now)) => {
                    self.discard_entry(
                        link,
                        index,
                        DropReason::new(
                            "too_large",
                            "the event exceeds the client's Maximum Packet Size",
                        ),
                    );
                    continue;
                }
                _ => {
                    link.session.server.metrics.deliveries.inc();
                    if entry.delivery.qos == QoS::AtMostOnce {
                        self.entries.remove(index);
                        continue;
                    }
                    entry.stage = Stage::Sent;
                    free_window -= 1;
                }
            }
            index += 1;
        }
        if self.entries.is_empty() {
            self.entries = Vec::new();
        }
    }

    /// True if `entry` needs no record, and could therefore pass an older delivery of its topic.
    fn is_overtaking(&self, entry: &Entry) -> bool {
        let Delivery { cell, topic, event, .. } = &entry.delivery;
        entry.stage == Stage::Unsent
            && !entry.is_tracked()
            && self.entries.iter().any(|other| other.is_superseded_by(cell, topic, event.token))
    }

    /// Discards the deliveries that would make a newer event of their topic wait for the record.
    fn discard_overtaken(&mut self, link: &mut Link) {
        while let Some(Entry { delivery, .. }) =
            self.entries.iter().find(|entry| self.is_overtaking(entry))
        {
            let (cell, topic, token) =
                (delivery.cell.clone(), delivery.topic.clone(), delivery.event.token);
            self.discard_superseded(link, &cell, &topic, token);
        }
    }

    /// Lets the unsent current values pass the record, at QoS 1.
    fn untrack_current_values(&mut self, link: &mut Link) {
        while let Some(index) = self.entries.iter().position(|entry| {
            entry.stage == Stage::Unsent
                && entry.delivery.event.is_retained
                && !link.record.is_committed(entry.revision)
        }) {
            let Entry { delivery, packet_id, expiry_time, .. } = self.entries.remove(index);
            link.record.delete_entry(EntryKey::Delivery(packet_id));
            self.push_delivery(
                link,
                Delivery { qos: QoS::AtLeastOnce, ..delivery },
                expiry_time,
                false,
            );
        }
    }

    fn find_sent_entry(&self, packet_id: NonZeroU16) -> Option<usize> {
        self.entries
            .iter()
            .position(|entry| entry.packet_id == packet_id && entry.stage != Stage::Unsent)
    }

    fn discard_expired_entry(&mut self, link: &mut Link, index: usize, reason: DropReason) {
        let Entry { delivery, stage, .. } = self.discard_entry(link, index, reason);
        let has_successor = self.entries[index..].iter().any(|other| {
            other.delivery.cell == delivery.cell && other.delivery.topic == delivery.topic
        });
        if delivery.event.is_retained && !has_successor {
            let is_new = stage == Stage::Unsent && delivery.qos == QoS::ExactlyOnce;
            self.missed_values.push((delivery, is_new));
        }
    }

    fn discard_entry(&mut self, link: &mut Link, index: usize, reason: DropReason) -> Entry {
        let entry = self.entries.remove(index);
        link.session.record_skipped_delivery(&entry.delivery.topic, &reason);
        let key = EntryKey::Delivery(entry.packet_id);
        if entry.delivery.qos == QoS::ExactlyOnce && entry.stage != Stage::Unsent {
            self.abandoned_ids.insert(&mut link.record, entry.packet_id);
        }
        if entry.is_tracked() {
            link.record.delete_entry(key);
        }
        entry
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
