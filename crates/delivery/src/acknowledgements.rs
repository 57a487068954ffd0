//! The client's window: the publishes that it has yet to acknowledge.

use std::num::NonZeroU16;

use cellswarm_types::{CellName, FencingToken};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::packet_ids::MIN_EXCHANGE_ID;
use crate::queue::{Entry, Stage};
use crate::{Delivery, DropCause, Environment, Message, Qos, QueueKey, hash_topic};

/// Values and commands each have these limits. One publish may exceed that on bytes.
const MAX_IN_FLIGHT_COUNT: usize = 64;
const MAX_IN_FLIGHT_BYTES: usize = 16 << 10;

pub(crate) struct InFlight {
    queue: QueueKey,
    /// The token and the hash of the topic, for a command.
    command: Option<(FencingToken, u64)>,
    payload_bytes: usize,
    follows_gap: bool,
}

impl Delivery {
    pub(crate) fn has_free_window(&self, message: &Message) -> bool {
        let window_size =
            self.settings.receive_maximum.saturating_sub(self.packet_ids.count_abandoned());
        let same_kind = || {
            self.in_flight.values().filter(|other| other.command.is_some() == message.is_command())
        };
        // The exchanges of a stalled cell must leave room for the commands of others.
        let limit_factor = if self.load.has_stalled_exchange { 4 } else { 1 };
        message.qos == Qos::AtMostOnce
            || (self.in_flight.len() < window_size.max(1)
                && same_kind().count() < MAX_IN_FLIGHT_COUNT
                && same_kind().map(|other| other.payload_bytes).sum::<usize>()
                    < limit_factor * MAX_IN_FLIGHT_BYTES)
    }

    /// Returns the packet ID of a publish at QoS 1. It follows from the event and the topic, so that
    /// the next connection resends a command with the same one, although no cell has stored it.
    fn derive_packet_id(&self, key: QueueKey, message: &Message) -> Option<NonZeroU16> {
        let FencingToken { version, index } = message.event.token;
        let seed = key.cell.0 ^ version.rotate_left(u16::BITS) ^ u64::from(index);
        let hash = xxh3_64_with_seed(message.topic.as_bytes(), seed) as u16;
        let ids = (0..MIN_EXCHANGE_ID).map(|offset| hash.wrapping_add(offset) % MIN_EXCHANGE_ID);
        ids.filter_map(NonZeroU16::new).find(|packet_id| !self.in_flight.contains_key(packet_id))
    }

    /// `exchange_id` is set at QoS 2.
    pub(crate) fn send_publish(
        &mut self,
        environment: &mut impl Environment,
        key: QueueKey,
        cell: &CellName,
        message: &mut Message,
        exchange_id: Option<NonZeroU16>,
    ) -> Result<(), DropCause> {
        let packet_id = match message.qos {
            Qos::AtMostOnce => None,
            _ => exchange_id.or_else(|| self.derive_packet_id(key, message)),
        };
        let position = self.positions.get_mut(&key.cell);
        message.follows_gap =
            self.has_gap || position.as_ref().is_some_and(|position| position.has_gap);
        environment.send_publish(cell, message, packet_id)?;
        position.into_iter().for_each(|position| position.has_gap = false);
        self.has_gap = false;
        if let Some(packet_id) = packet_id {
            let command =
                message.is_command().then(|| (message.event.token, hash_topic(&message.topic)));
            let (payload_bytes, follows_gap) = (message.event.payload.len(), message.follows_gap);
            self.in_flight
                .insert(packet_id, InFlight { queue: key, command, payload_bytes, follows_gap });
        }
        Ok(())
    }

    pub(crate) fn send_release(
        &mut self,
        environment: &mut impl Environment,
        key: QueueKey,
        packet_id: NonZeroU16,
    ) {
        environment.send_release(packet_id);
        // An earlier connection may have sent the PUBLISH.
        let released = InFlight {
            queue: key,
            command: Some(Default::default()),
            payload_bytes: 0,
            follows_gap: false,
        };
        self.in_flight.entry(packet_id).or_insert(released);
    }

    /// Returns the unfinished entry that `packet_id` names, and records that its client has answered.
    fn find_entry(
        &mut self,
        environment: &impl Environment,
        packet_id: NonZeroU16,
    ) -> Option<&mut Entry> {
        let in_flight = self.in_flight.get(&packet_id)?;
        let queue = self.queues.get_mut(&in_flight.queue)?;
        queue.progress_time = environment.get_time();
        queue.entries.iter_mut().find(|entry| {
            let is_named = match entry.packet_id {
                Some(other_id) => other_id == packet_id,
                None => in_flight.command == Some((entry.get_fencing_token(), entry.topic_hash)),
            };
            is_named && (Stage::Published..Stage::Finished).contains(&entry.stage)
        })
    }

    /// Handles a PUBREC that reports success. Returns false if no exchange can have `packet_id`.
    pub fn handle_receipt(
        &mut self,
        environment: &mut impl Environment,
        packet_id: NonZeroU16,
    ) -> bool {
        match self.find_entry(environment, packet_id).filter(|entry| entry.packet_id.is_some()) {
            Some(entry) if entry.stage == Stage::Released => environment.send_release(packet_id),
            Some(entry) => entry.stage = Stage::Received,
            // The exchange is abandoned, or belongs to a cell that has yet to be read.
            None => return packet_id.get() >= MIN_EXCHANGE_ID,
        }
        true
    }

    /// Handles PUBACK, PUBCOMP, or a PUBREC that reports a failure.
    pub fn handle_completion(&mut self, environment: &mut impl Environment, packet_id: NonZeroU16) {
        if let Some(entry) = self.find_entry(environment, packet_id) {
            entry.stage = Stage::Finished;
        }
        let Some(InFlight { queue: key, follows_gap: true, .. }) =
            self.in_flight.remove(&packet_id)
        else {
            return;
        };
        let queue = self.queues.get(&key).or_else(|| self.idle_queues.get(&key));
        let has_later_gap = self.positions.get(&key.cell).is_some_and(|position| position.has_gap);
        if let Some(cell) = queue
            .filter(|queue| queue.state.has_gap && !has_later_gap)
            .map(|queue| queue.cell.clone())
        {
            self.change_registration(&cell, key.group, |registration| {
                registration.clears_gap = true
            });
        }
    }
}
