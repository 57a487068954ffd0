//! Decides when each publish is acknowledged, and in which order.
//!
//! The standard prescribes that order only for a client (MQTT-4.6.0-2). Some clients expect it of a
//! server too, so only a slow publish is passed. See journal/acknowledgement-order.md.
//!
//! # Invariant
//!
//! Before a publish is stalled, no later one of its cell is acknowledged. Otherwise its resend on a new
//! connection would take effect last.

use std::collections::BTreeSet;
use std::time::Duration;

use rmqtt_codec::types::{Publish, QoS};
use rmqtt_codec::v5::{Packet, PublishAck, PublishAckReason};
use tokio::time::Instant;

use super::receipts::Receipt;
use super::{MAX_BLOCKING_TIME, PendingPublish, Progress, PublishQueue, RouteState};
use crate::connection::ConnectionContext;
use crate::wire::is_failure_code;

/// From this age on, a publish does not delay the PUBACKs for other cells. Few publishes take longer,
/// and those behind them are still answered within 250 ms.
const MAX_ORDERING_TIME: Duration = Duration::from_millis(150);
/// How long a stalled publish whose calls have ended waits for the confirmation of its routes.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

impl PublishQueue {
    pub(super) fn send_acknowledgements(&mut self, connection: &mut ConnectionContext) {
        while !self.pending.is_empty() && self.settle_publish(connection, 0) {
            self.finish_publish(connection, 0);
        }
        match self.pending.front() {
            Some(oldest) => self.pass_slow_publishes(connection, oldest.arrival_time),
            None => {
                self.pending.shrink_to(4);
                self.next_stall_time = None;
                self.call_order.take_if(|_| self.resolution.is_none());
            }
        }
    }

    /// Otherwise a second answer could acknowledge a new publish that reuses the packet ID of `resend`.
    pub(super) fn repeat_ignored_acknowledgement(
        &self,
        connection: &mut ConnectionContext,
        resend: &Publish,
    ) {
        if let (true, QoS::AtLeastOnce, Some(packet_id)) =
            (self.resends.requires_order(), resend.qos, resend.packet_id)
            && self.pending.iter().all(|pending| pending.publish.packet_id != resend.packet_id)
        {
            let ack = PublishAck { packet_id, ..Default::default() };
            connection.packets.queue_packet(Packet::PublishAck(ack));
        }
    }

    /// Acknowledges what may pass the oldest publish, which arrived at `oldest_time`.
    fn pass_slow_publishes(&mut self, connection: &mut ConnectionContext, oldest_time: Instant) {
        if self.pending.iter().skip(1).all(|pending| pending.open_call_count > 0) {
            return;
        } else if connection.now < oldest_time + MAX_ORDERING_TIME {
            return connection.request_wake(oldest_time + MAX_ORDERING_TIME);
        }
        let is_oldest_stalled = connection.now >= oldest_time + MAX_BLOCKING_TIME;
        if !is_oldest_stalled {
            connection.request_wake(oldest_time + MAX_BLOCKING_TIME);
        }
        let (mut index, mut blocked_cells, mut is_out_of_order) = (0, BTreeSet::new(), false);
        while let Some(pending) = self.pending.get(index) {
            let (qos, cells) = (pending.publish.qos, &pending.progress.called_cells);
            let needs_acknowledgement = qos != QoS::AtMostOnce;
            let is_stalled = is_oldest_stalled && connection.now >= pending.stall_time;
            // Other publishes may gain cells.
            let has_known_cells = matches!(pending.route_state, RouteState::Accepted);
            let is_reordering = needs_acknowledgement && is_out_of_order;
            let may_pass = !(is_reordering && self.resends.requires_order())
                && (is_oldest_stalled || qos != QoS::ExactlyOnce)
                && !cells.iter().any(|cell| blocked_cells.contains(cell));
            if may_pass && self.settle_publish(connection, index) {
                if is_reordering {
                    self.resends.record_reordering(&self.pending[index].publish, connection.now);
                }
                self.finish_publish(connection, index);
                continue;
            } else if !is_oldest_stalled && !has_known_cells {
                return;
            } else if !is_stalled {
                blocked_cells.extend(self.pending[index].progress.called_cells.iter().copied());
            }
            is_out_of_order |= needs_acknowledgement;
            index += 1;
        }
    }

    fn finish_publish(&mut self, connection: &mut ConnectionContext, index: usize) {
        let pending = self.remove_publish(index);
        if index > 0 || self.call_order.is_some() {
            let order = self.call_order.get_or_insert_default();
            for &cell in &pending.progress.called_cells {
                order.record_call(cell, pending.progress.arrival_index);
            }
        }
        self.acknowledge_publish(connection, pending);
    }

    /// Takes the steps that precede an acknowledgement. Returns true if it may be sent.
    fn settle_publish(&mut self, connection: &mut ConnectionContext, index: usize) -> bool {
        let pending = &mut self.pending[index];
        if pending.open_call_count > 0 || pending.needs_receipt {
            return false;
        }
        let is_confirmed = self.route_check.is_confirmed(pending.arrival_time);
        match &mut pending.route_state {
            RouteState::Outdated => return false,
            RouteState::Unconfirmed(_) if !is_confirmed => return false,
            RouteState::Suspect(deadline) if !is_confirmed => {
                let deadline = *deadline.get_or_insert(connection.now + CONFIRMATION_TIMEOUT);
                if connection.now < deadline {
                    connection.request_wake(deadline);
                    return false;
                }
            }
            _ => {}
        }
        pending.accept_routes(&connection.session);
        if pending.failure_revision.is_none()
            && let Some((reason, packet_id)) =
                pending.get_final_failure(connection).zip(pending.publish.packet_id)
        {
            let time = connection.session.server.get_swarm_time();
            let receipt = Receipt::new(&pending.publish, pending.sequences.start, time);
            pending.failure_revision = Some(self.receipts.store_failure(
                &mut connection.record,
                packet_id,
                receipt,
                reason,
            ));
        }
        pending.failure_revision.is_none_or(|revision| connection.record.is_committed(revision))
    }

    fn acknowledge_publish(&mut self, connection: &mut ConnectionContext, pending: PendingPublish) {
        let Some(packet_id) = pending.publish.packet_id else { return };
        let Progress { drop_reason, has_committed_call, resend_count, .. } = pending.progress;
        let reason =
            drop_reason.filter(|reason| is_failure_code(reason.code) || !has_committed_call);
        let reason_code = reason.as_ref().map_or(PublishAckReason::Success, |reason| reason.code);
        let reason_string = reason.map(|reason| {
            reason.message.replace(crate::pattern::is_disallowed_character, " ").into()
        });
        let ack = PublishAck { packet_id, reason_code, reason_string, properties: Vec::new() };
        if pending.publish.qos == QoS::AtLeastOnce {
            self.resends.record_acknowledgement(&pending.publish, connection.now);
            connection.packets.queue_packet(Packet::PublishAck(ack));
            return;
        }
        let is_failure = pending.failure_revision.is_some();
        self.receipts.record_acknowledgement(packet_id, is_failure, pending.publish.dup);
        // A failure frees the packet ID, so a second one could refuse a new publish.
        let copy_count = if is_failure { 1 } else { usize::from(resend_count) + 1 };
        for ack in std::iter::repeat_n(ack, copy_count) {
            connection.packets.queue_packet(Packet::PublishReceived(ack));
        }
    }
}
