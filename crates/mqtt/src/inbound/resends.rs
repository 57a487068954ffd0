//! Recognizes a QoS 1 resend that is read after the PUBACK of its original has been sent.
//!
//! ESP-IDF resends an unacknowledged publish each second on the same connection. Such a copy can
//! cross the PUBACK on the network, or wait in the socket while the connection is throttled. The
//! node cannot observe a delay in the network, so it records every acknowledgement.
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

/// The acknowledged QoS 1 publishes of a connection.
#[derive(Default)]
pub struct ResendFilter {
    /// The first acknowledgement after this time starts a new generation.
    rotation_time: Option<Instant>,
    /// The current generation, then the previous one.
    generations: [Vec<PublishKey>; 2],
}

/// A packet ID, and a hash of the topic and payload.
type PublishKey = (Option<NonZeroU16>, u16);

impl ResendFilter {
    /// Call it while the connection is throttled, because resends then wait in its socket.
    pub fn record_delay(&mut self, now: Instant) {
        self.rotation_time = Some(now + RETENTION_DURATION);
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
