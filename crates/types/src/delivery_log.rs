//! What a cell stores about the delivery of its one-shot commands to one persistent MQTT client.

use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

use crate::FencingToken;

/// The variants are stored, and ordered by progress. Each commits before the packet that it permits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DeliveryStage {
    /// The PUBLISH may have been sent, and may be sent again with the same packet ID.
    Published,
    /// The PUBLISH may have been sent, and must not be sent again.
    PublishedOnce,
    /// The PUBREL may have been sent.
    Released,
    /// PUBACK or PUBCOMP has arrived.
    Completed,
}

/// One command on one topic. This format is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandDelivery {
    pub topic_hash: u64,
    pub token: FencingToken,
    pub packet_id: NonZeroU16,
    pub stage: DeliveryStage,
    /// True if the exchange has continued without the session's record.
    pub is_unrecorded: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeliveryLog {
    /// Another connection has cancelled the undelivered commands up to this token.
    pub floor: FencingToken,
    /// A command up to this token may have been sent although `deliveries` lacks it.
    pub horizon: FencingToken,
    /// The open exchanges of each topic, and its last completed one.
    pub deliveries: Vec<CommandDelivery>,
}

impl DeliveryLog {
    /// Returns the delivery of the command `token`, or else a later, completed one of its topic.
    pub fn find_delivery(&self, topic_hash: u64, token: FencingToken) -> Option<CommandDelivery> {
        let mut deliveries = self.deliveries.iter().filter(|other| other.topic_hash == topic_hash);
        let is_later = |other: &&CommandDelivery| {
            other.stage == DeliveryStage::Completed && other.token > token
        };
        let exact = deliveries.clone().find(|other| other.token == token);
        exact.or_else(|| deliveries.find(is_later)).copied()
    }

    /// Merges all open exchanges of one connection, and those that it has completed. A late or
    /// repeated call reverts nothing, and the first packet ID of a command stays.
    pub fn merge_deliveries(&mut self, updates: &[CommandDelivery]) {
        let (completed, open): (Vec<CommandDelivery>, Vec<_>) =
            updates.iter().partition(|update| update.stage == DeliveryStage::Completed);
        let get_key = |delivery: &CommandDelivery| (delivery.topic_hash, delivery.token);
        for mut update in open.iter().chain(&completed).copied() {
            if let Some(stored) = self.find_delivery(update.topic_hash, update.token) {
                let is_other_exchange = stored.packet_id != update.packet_id
                    && (update.stage < DeliveryStage::Released || update.stage == stored.stage);
                if stored.token != update.token || stored.stage > update.stage || is_other_exchange
                {
                    continue;
                }
                update.is_unrecorded |= stored.is_unrecorded;
            }
            self.deliveries.retain(|other| get_key(other) != get_key(&update));
            self.deliveries.push(update);
        }
        // The connection has discarded any earlier exchange that it does not list.
        self.deliveries.retain(|stored| {
            let is_later = |update: &CommandDelivery| {
                update.topic_hash == stored.topic_hash && update.token > stored.token
            };
            !completed.iter().any(is_later)
                || open.iter().any(|update| get_key(update) == get_key(stored))
        });
    }
}
