//! Recognizes a QoS 1 resend that is read after the PUBACK of its original has been sent.
//!
//! ESP-IDF resends an unacknowledged publish each second on the same connection. Such a copy can
//! cross the PUBACK on the network, or wait in the socket while the connection is throttled.
//!
//! # Invariant
//!
//! No new message is taken for a resend, because a first attempt never has the DUP flag
//! (MQTT-4.3.2-2 of version 5).

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use rmqtt_codec::types::Publish;
use tokio::time::Instant;
use xxhash_rust::xxh3::Xxh3Default;

/// A client whose publish is acknowledged within this time has not resent it.
pub const MIN_RESEND_DELAY: Duration = Duration::from_millis(500);
/// Covers several TCP retransmissions of a resend.
const RETENTION_DURATION: Duration = Duration::from_secs(10);
const MAX_HASH_COUNT: usize = 256;

/// The acknowledged QoS 1 publishes of a connection that has recently been delayed.
#[derive(Default)]
pub struct ResendFilter {
    expiry_time: Option<Instant>,
    hashes: VecDeque<u32>,
}

impl ResendFilter {
    /// Call it when the client may have waited long enough to resend a publish.
    pub fn record_delay(&mut self, now: Instant) {
        self.expiry_time = Some(now + RETENTION_DURATION);
    }

    pub fn record_acknowledgement(&mut self, publish: &Publish, now: Instant) {
        if !self.is_active(now) {
            *self = Self::default();
            return;
        }
        if self.hashes.len() == MAX_HASH_COUNT {
            self.hashes.pop_front();
        }
        self.hashes.push_back(hash_publish(publish));
    }

    pub fn is_acknowledged(&self, publish: &Publish, now: Instant) -> bool {
        self.is_active(now) && self.hashes.contains(&hash_publish(publish))
    }

    fn is_active(&self, now: Instant) -> bool {
        self.expiry_time.is_some_and(|time| now < time)
    }
}

fn hash_publish(publish: &Publish) -> u32 {
    let mut hasher = Xxh3Default::new();
    (publish.packet_id, &*publish.topic, &*publish.payload).hash(&mut hasher);
    hasher.finish() as u32
}
