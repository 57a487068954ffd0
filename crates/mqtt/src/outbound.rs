//! Queues the publishes to one client, in order and within its receive window.

use std::collections::{BTreeSet, VecDeque};
use std::num::NonZeroU16;

use cellswarm_control::{MemoryBudget, Reservation};
use rmqtt_codec::types::{Publish, QoS};
use rmqtt_codec::v5::DisconnectReasonCode;

use crate::wire::CloseReason;

const MAX_UNACKNOWLEDGED_COUNT: u16 = 64;
const MAX_QUEUED_BYTES: usize = 512 << 10;
/// A queue this short needs none of the budget, so slow readers cannot block its events.
const UNRESERVED_BYTES: usize = 16 << 10;

pub struct DeliveryQueue {
    reservation: Reservation,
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
    pub fn new(receive_maximum: Option<NonZeroU16>, budget: &MemoryBudget) -> Self {
        Self {
            reservation: budget.create_reservation(UNRESERVED_BYTES),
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
        publishes.into_iter().try_for_each(|publish| self.push_publish(publish))
    }

    fn push_publish(&mut self, publish: Publish) -> Result<(), CloseReason> {
        self.queued_bytes += count_bytes(&publish);
        if self.queued_bytes > MAX_QUEUED_BYTES {
            let message = format!(
                "undelivered events exceed {MAX_QUEUED_BYTES} bytes; subscribe to fewer topics at once"
            );
            return Err(CloseReason::new(DisconnectReasonCode::QuotaExceeded, message));
        }
        if !self.reservation.try_resize(self.queued_bytes) {
            let message = "this token's memory for undelivered events is in use; reconnect later";
            return Err(CloseReason::new(DisconnectReasonCode::ServerBusy, message));
        }
        self.queued.push_back(publish);
        Ok(())
    }

    /// Returns the next publish, with its packet ID, unless the window is full.
    pub fn poll_publish(&mut self) -> Option<Publish> {
        if self.unacknowledged.len() >= self.window_size {
            return None;
        }
        let mut publish = self.queued.pop_front()?;
        self.queued_bytes -= count_bytes(&publish);
        self.reservation.try_resize(self.queued_bytes);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_queues_share_the_budget_and_short_ones_need_none() {
        let publish = Publish {
            dup: false,
            retain: false,
            qos: QoS::AtMostOnce,
            topic: "pump".into(),
            packet_id: None,
            payload: vec![0; UNRESERVED_BYTES / 2].into(),
            properties: None,
        };
        let budget = MemoryBudget::new(3 * count_bytes(&publish) - UNRESERVED_BYTES);
        let fill_queue = |publish_count| {
            let mut queue = DeliveryQueue::new(None, &budget);
            queue.push_publishes(vec![publish.clone(); publish_count]).ok().map(|()| queue)
        };
        let mut slow_queue = fill_queue(3).unwrap();
        assert!(fill_queue(2).is_none() && fill_queue(1).is_some());
        slow_queue.poll_publish().unwrap();
        assert!(fill_queue(2).is_some());
    }
}
