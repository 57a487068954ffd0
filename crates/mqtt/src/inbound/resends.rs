//! Recognizes a QoS 1 resend that is read after the PUBACK of its original has been sent.
//!
//! ESP-IDF resends an unacknowledged publish each second on the same connection. Such a copy can
//! cross the PUBACK on the network, or wait in the socket while the connection is throttled. The
//! node cannot observe a delay in the network, so it records every acknowledgement.
//!
//! espMqttClient ignores a PUBACK or PUBREC that is out of order, and all later ones, and resends those
//! publishes after 10 s. Only such a client gets a second PUBACK. See
//! journal/acknowledgement-order.md.
//!
//! # Invariant
//!
//! No new message is taken for a resend, because a first attempt never has the DUP flag
//! (MQTT-4.3.2-2 of version 5).

use std::num::NonZeroU16;
use std::time::Duration;

use rmqtt_codec::types::Publish;
use tokio::time::Instant;

use super::hash_content;

/// The listener closes a connection whose output is unacknowledged for this long.
const RETENTION_DURATION: Duration = Duration::from_secs(60);
/// Twice the largest window that a client may use with MQTT 5.
const MAX_GENERATION_LENGTH: usize = 2048;

/// A resend that crosses its PUBACK arrives sooner after it, unless the connection is throttled.
const MIN_IGNORED_DURATION: Duration = Duration::from_secs(5);

/// How the client has treated the first acknowledgement that passed an earlier publish.
#[derive(Default, PartialEq)]
enum ReorderingState {
    #[default]
    Untested,
    Sent {
        key: PublishKey,
        sent_at: Instant,
    },
    /// The client has reused that packet ID.
    Accepted,
    Ignored,
}

/// The acknowledged QoS 1 publishes of a connection.
#[derive(Default)]
pub struct ResendFilter {
    /// The first acknowledgement after this time starts a new generation.
    rotation_time: Option<Instant>,
    /// The current generation, then the previous one.
    generations: [Vec<PublishKey>; 2],
    reordering: ReorderingState,
}

/// A packet ID, and a hash of the topic and payload.
type PublishKey = (Option<NonZeroU16>, u16);

impl ResendFilter {
    /// Call it while the connection is throttled, because resends then wait in its socket.
    pub fn record_delay(&mut self, now: Instant) {
        self.rotation_time = Some(now + RETENTION_DURATION);
        if let ReorderingState::Sent { sent_at, .. } = &mut self.reordering {
            *sent_at = now;
        }
    }

    /// Call it when the acknowledgement of `publish` passes an earlier publish that needs one.
    pub fn record_reordering(&mut self, publish: &Publish, now: Instant) {
        if self.reordering == ReorderingState::Untested {
            self.reordering = ReorderingState::Sent { key: build_key(publish), sent_at: now };
        }
    }

    /// Call it for each publish that is read.
    pub fn record_publish(&mut self, publish: &Publish, now: Instant) {
        let ReorderingState::Sent { key, sent_at } = self.reordering else { return };
        if publish.packet_id != key.0 {
        } else if !publish.dup {
            self.reordering = ReorderingState::Accepted;
        } else if build_key(publish) == key && now >= sent_at + MIN_IGNORED_DURATION {
            self.reordering = ReorderingState::Ignored;
        }
    }

    /// True if the client has ignored an acknowledgement that was out of order.
    pub fn requires_order(&self) -> bool {
        self.reordering == ReorderingState::Ignored
    }

    pub fn record_acknowledgement(&mut self, publish: &Publish, now: Instant) {
        let [current, previous] = &mut self.generations;
        if current.len() == MAX_GENERATION_LENGTH
            || self.rotation_time.is_none_or(|time| time <= now)
        {
            *previous = std::mem::take(current);
            self.rotation_time = Some(now + RETENTION_DURATION);
        }
        current.push(build_key(publish));
    }

    pub fn is_acknowledged(&self, publish: &Publish) -> bool {
        let key = build_key(publish);
        self.generations.iter().any(|generation| generation.contains(&key))
    }
}

fn build_key(publish: &Publish) -> PublishKey {
    (publish.packet_id, hash_content(publish) as u16)
}
