//! An MQTT client with a session, which checks the order and the packet IDs of what it executes.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU16;

use cellswarm_delivery::{Message, Qos};
use cellswarm_types::{CellId, FencingToken, Timestamp};

/// A cell and the token of one of its events.
pub type EventKey = (CellId, FencingToken);

pub enum Packet {
    Publish(CellId, Box<Message>, Option<NonZeroU16>),
    Release(NonZeroU16),
}

pub enum Acknowledgement {
    Receipt(NonZeroU16),
    Completion(NonZeroU16),
}

#[derive(Default)]
pub struct Client {
    /// Otherwise it executes a QoS 2 publish when it arrives.
    pub executes_at_release: bool,
    /// True if no command may be executed twice.
    pub expects_once: bool,
    pub held: BTreeMap<NonZeroU16, (CellId, Box<Message>)>,
    /// The IDs with which a held PUBLISH has arrived again.
    pub resent_ids: BTreeSet<NonZeroU16>,
    pub executed: BTreeSet<EventKey>,
    /// The topics on which it has executed commands.
    pub executed_topics: BTreeSet<(FencingToken, String)>,
    pub last_tokens: BTreeMap<CellId, FencingToken>,
    /// By topic: the expiry of the last event on this connection, if that has a fallback.
    pub fallback_times: BTreeMap<String, Timestamp>,
}

impl Client {
    pub fn receive_packet(&mut self, packet: Packet) -> Option<Acknowledgement> {
        match packet {
            Packet::Publish(cell, message, Some(packet_id)) if message.qos == Qos::ExactlyOnce => {
                if let Some((held_cell, held)) = self.held.get(&packet_id) {
                    let is_resend = (*held_cell, held.event.token) == (cell, message.event.token);
                    assert!(
                        is_resend,
                        "invariant 5: packet ID {packet_id} is held for another command"
                    );
                    self.resent_ids.insert(packet_id);
                } else {
                    assert!(
                        !self.resent_ids.contains(&packet_id),
                        "invariant 5: resent packet ID {packet_id} is reused"
                    );
                    if !self.executes_at_release {
                        self.execute_message(cell, &message);
                    }
                    self.held.insert(packet_id, (cell, message));
                }
                Some(Acknowledgement::Receipt(packet_id))
            }
            Packet::Publish(cell, message, packet_id) => {
                self.execute_message(cell, &message);
                packet_id.map(Acknowledgement::Completion)
            }
            Packet::Release(packet_id) => {
                if let Some((cell, message)) =
                    self.held.remove(&packet_id).filter(|_| self.executes_at_release)
                {
                    self.execute_message(cell, &message);
                }
                Some(Acknowledgement::Completion(packet_id))
            }
        }
    }

    pub fn execute_message(&mut self, cell: CellId, message: &Message) {
        let (token, last_token) = (message.event.token, self.last_tokens.entry(cell).or_default());
        self.executed.insert((cell, token));
        if message.is_command() {
            let is_first = self.executed_topics.insert((token, message.topic.clone()));
            assert!(
                token >= *last_token,
                "invariant 2: command {token} follows event {last_token}"
            );
            assert!(
                is_first || !self.expects_once,
                "invariant 2: command {token} is executed twice"
            );
        }
        *last_token = token.max(*last_token);
        self.fallback_times.remove(&message.topic);
        if let Some(time) = message.expiry_time.filter(|_| message.event.fallback.is_some()) {
            self.fallback_times.insert(message.topic.clone(), time);
        }
    }
}
