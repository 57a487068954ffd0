//! Queues the publishes to one client, in order and within its receive window.

use std::collections::{BTreeSet, VecDeque};
use std::num::NonZeroU16;

use rmqtt_codec::types::{Publish, QoS};
use rmqtt_codec::v5::DisconnectReasonCode;

use crate::wire::CloseReason;

const MAX_UNACKNOWLEDGED_COUNT: u16 = 64;
const MAX_QUEUED_BYTES: usize = 512 << 10;

pub struct DeliveryQueue {
    queued: VecDeque<Publish>,
    queued_bytes: usize,
    unacknowledged: BTreeSet<NonZeroU16>,
    window_size: usize,
    last_packet_id: NonZeroU16,
}

fn count_bytes(publish: &Publish) -> usize {
    size_of::<Publish>() + publish.topic.len() + publish.payload.len()
}

impl DeliveryQueue {
    pub fn new(receive_maximum: Option<NonZeroU16>) -> Self {
        Self {
            queued: VecDeque::new(),
            queued_bytes: 0,
            unacknowledged: BTreeSet::new(),
            window_size: receive_maximum
                .map_or(u16::MAX, NonZeroU16::get)
                .min(MAX_UNACKNOWLEDGED_COUNT)
                .into(),
            last_packet_id: NonZeroU16::MAX,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queued.is_empty()
    }

    pub fn push_publishes(&mut self, publishes: Vec<Publish>) -> Result<(), CloseReason> {
        self.queued_bytes += publishes.iter().map(count_bytes).sum::<usize>();
        self.queued.extend(publishes);
        if self.queued_bytes > MAX_QUEUED_BYTES {
            let message = format!(
                "undelivered events exceed {MAX_QUEUED_BYTES} bytes; subscribe to fewer topics at once"
            );
            return Err(CloseReason::new(DisconnectReasonCode::QuotaExceeded, message));
        }
        Ok(())
    }

    /// Returns the next publish, with its packet ID, unless the window is full.
    pub fn poll_publish(&mut self) -> Option<Publish> {
        if self.unacknowledged.len() >= self.window_size {
            return None;
        }
        let mut publish = self.queued.pop_front()?;
        self.queued_bytes -= count_bytes(&publish);
        while publish.qos != QoS::AtMostOnce && publish.packet_id.is_none() {
            self.last_packet_id = self.last_packet_id.checked_add(1).unwrap_or(NonZeroU16::MIN);
            publish.packet_id =
                self.unacknowledged.insert(self.last_packet_id).then_some(self.last_packet_id);
        }
        Some(publish)
    }

    pub fn handle_acknowledgement(&mut self, packet_id: NonZeroU16) {
        self.unacknowledged.remove(&packet_id);
    }
}
