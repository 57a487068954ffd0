//! Decides whether a connection reads its next publish, and reserves the memory for that.

use std::time::Duration;

use rmqtt_codec::types::{Publish, QoS};
use rmqtt_codec::v5::DisconnectReasonCode;

use super::read_ahead::PacketHandling;
use super::{CALL_OVERHEAD_BYTES, MAX_PENDING_PUBLISHES, PublishQueue, UNRESERVED_BYTES};
use crate::connection::ConnectionContext;
use crate::pattern::is_valid_topic;
use crate::retry::compute_retry_delay;
use crate::route_table::MAX_ROUTE_COUNT;
use crate::wire::{CloseReason, FixedHeader};

/// Checks the rules whose violation the standard answers with a disconnection.
pub(super) fn validate_publish(publish: &Publish) -> Result<(), CloseReason> {
    let properties = publish.properties.as_ref();
    if properties.is_some_and(|properties| properties.topic_alias.is_some()) {
        Err(CloseReason::new(
            DisconnectReasonCode::TopicAliasInvalid,
            "the Topic Alias Maximum is 0",
        ))
    } else if properties.is_some_and(|properties| !properties.subscription_ids.is_empty()) {
        Err(CloseReason::new_protocol_error("a client's PUBLISH has a subscription identifier"))
    } else if !is_valid_topic(&publish.topic) {
        let message = "a topic must not be empty or contain '+', '#' or U+0000";
        Err(CloseReason::new(DisconnectReasonCode::TopicNameInvalid, message))
    } else {
        Ok(())
    }
}

impl PublishQueue {
    pub fn is_full(&self) -> bool {
        self.resolution.is_some()
            || self.find_next_outdated_index().is_some()
            || self.active_bytes >= self.window.get_limit()
            || self.is_exhausted()
    }

    /// True if the epoch has too few sequences left for another publish.
    pub(super) fn is_exhausted(&self) -> bool {
        self.unused_sequences.end - self.unused_sequences.start < MAX_ROUTE_COUNT as u64
    }

    /// Decides on the packet of `header`, and reserves its memory. See [`ReadAhead::select_handling`].
    pub fn select_handling(
        &mut self,
        connection: &mut ConnectionContext,
        header: FixedHeader,
        discard_timeout: Option<Duration>,
    ) -> PacketHandling {
        let is_blocked = header.is_publish()
            && (self.is_full() || !self.read_ahead.is_empty() || self.read_ahead.has_discarded());
        if !is_blocked && self.reserve_memory(header) {
            return PacketHandling::Start;
        }
        self.resends.record_delay(connection.now);
        // Nothing wakes the connection when a memory budget has room again.
        connection
            .request_wake(connection.now + compute_retry_delay(if is_blocked { 3 } else { 1 }));
        match header.is_publish() {
            true => self.read_ahead.select_handling(header, connection.now, discard_timeout),
            false => PacketHandling::Wait,
        }
    }

    /// Returns false if the token's memory budget has no room for the packet of `header` now.
    fn reserve_memory(&mut self, header: FixedHeader) -> bool {
        let byte_count = header.count_buffered_bytes() + CALL_OVERHEAD_BYTES;
        if !header.is_publish() && byte_count <= UNRESERVED_BYTES {
            return true;
        }
        let is_reserved = self.reservation.try_resize(self.active_bytes + byte_count);
        self.incoming_bytes = if is_reserved { byte_count } else { 0 };
        is_reserved
    }

    /// Call it when the packet for which memory was reserved has been handled.
    pub fn release_packet_memory(&mut self) {
        if self.resolution.is_none() {
            self.incoming_bytes = 0;
        }
    }

    /// Fails if the client may send no further publish at QoS 1 or 2 (MQTT 5, section 4.9).
    pub(super) fn check_receive_maximum(&self) -> Result<(), CloseReason> {
        let limit = usize::from(MAX_PENDING_PUBLISHES.get())
            .saturating_sub(self.receipts.count_open_exchanges());
        if self.pending.len() + self.count_held_publishes() < limit {
            return Ok(());
        }
        let pending = self.pending.iter().filter(|other| other.publish.qos == QoS::AtLeastOnce);
        let held = self.read_ahead.list_publishes();
        let held = held.filter(|other| other.qos != QoS::AtMostOnce && !other.dup);
        if pending.count() + held.count() < limit {
            return Ok(());
        }
        let message = format!("more than {MAX_PENDING_PUBLISHES} publishes are unacknowledged");
        Err(CloseReason::new(DisconnectReasonCode::ReceiveMaximumExceeded, message))
    }
}
