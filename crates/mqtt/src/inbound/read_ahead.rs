//! Lets a connection read the packets behind publishes that cannot start.
//!
//! The client's acknowledgements, its DISCONNECT and its silence are all behind those publishes in
//! the stream. So they are held in memory, and discarded unacknowledged as the last resort.
//!
//! # Invariant
//!
//! Publishes start in order of arrival, and none starts after an earlier one was discarded.

use std::collections::VecDeque;
use std::time::Duration;

use cellswarm_control::Reservation;
use rmqtt_codec::types::Publish;
use tokio::time::Instant;

use super::{CALL_OVERHEAD_BYTES, MAX_BLOCKING_TIME, count_publish_bytes};
use crate::wire::FixedHeader;

const MAX_HELD_BYTES: usize = 1 << 20;

/// What a connection does with its next packet.
#[derive(Clone, Copy, PartialEq)]
pub enum PacketHandling {
    Start,
    Hold,
    Discard,
    /// The packet stays in the socket.
    Wait,
}

/// A publish that has been read, and has not started.
pub struct ReceivedPublish {
    pub publish: Box<Publish>,
    pub header: FixedHeader,
    pub arrival: super::Arrival,
}

pub struct ReadAhead {
    publishes: VecDeque<ReceivedPublish>,
    byte_count: usize,
    reservation: Reservation,
    /// Since when a publish has waited, and none has started.
    blocked_since: Option<Instant>,
    has_discarded: bool,
}

impl ReadAhead {
    pub fn new(reservation: Reservation) -> Self {
        Self {
            publishes: VecDeque::new(),
            byte_count: 0,
            reservation,
            blocked_since: None,
            has_discarded: false,
        }
    }

    pub fn list_publishes(&self) -> impl ExactSizeIterator<Item = &Publish> {
        self.publishes.iter().map(|received| &*received.publish)
    }

    pub fn is_empty(&self) -> bool {
        self.publishes.is_empty()
    }

    pub fn has_discarded(&self) -> bool {
        self.has_discarded
    }

    /// Decides on the PUBLISH of `header`, which cannot start. Without room to hold it, it is
    /// discarded once no publish has started for `discard_timeout`.
    pub fn select_handling(
        &mut self,
        header: FixedHeader,
        now: Instant,
        discard_timeout: Option<Duration>,
    ) -> PacketHandling {
        let blocked_duration = now - *self.blocked_since.get_or_insert(now);
        let byte_count = self.byte_count + header.count_buffered_bytes() + CALL_OVERHEAD_BYTES;
        if !self.has_discarded
            && (!self.is_empty() || blocked_duration >= MAX_BLOCKING_TIME)
            && byte_count <= MAX_HELD_BYTES
            && self.reservation.try_resize(byte_count)
        {
            return PacketHandling::Hold;
        }
        self.has_discarded |= discard_timeout.is_some_and(|timeout| blocked_duration >= timeout);
        if self.has_discarded { PacketHandling::Discard } else { PacketHandling::Wait }
    }

    pub fn push_publish(&mut self, received: ReceivedPublish) {
        self.byte_count += count_publish_bytes(&received.publish);
        self.publishes.push_back(received);
    }

    /// Removes the oldest publish, if `can_start` accepts it.
    pub fn pop_publish(
        &mut self,
        can_start: impl FnOnce(&Publish) -> bool,
    ) -> Option<ReceivedPublish> {
        let received = self.publishes.pop_front_if(|received| can_start(&received.publish))?;
        self.byte_count -= count_publish_bytes(&received.publish);
        if self.publishes.is_empty() {
            self.publishes = VecDeque::new();
        }
        self.record_start();
        Some(received)
    }

    /// Call it whenever a publish starts.
    pub fn record_start(&mut self) {
        self.blocked_since = None;
        self.reservation.try_resize(self.byte_count);
    }
}
