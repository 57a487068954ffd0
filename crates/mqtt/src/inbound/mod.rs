//! Runs the publishes of one connection as calls, and acknowledges them.
//!
//! # Invariants
//!
//! A publish is acknowledged only when each of its calls has committed or can never succeed. A
//! permanent failure is always acknowledged, because MQTT 3.1.1 clients would otherwise resend it,
//! and everything after it, for ever. A transient failure delays the acknowledgement.

mod calls;
mod receipts;
mod resends;
mod resolution;
mod window;

use std::collections::VecDeque;
use std::num::NonZeroU16;
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

pub use calls::CALL_TIMEOUT;
use calls::{CallQueue, CallState};
use cellswarm_control::Reservation;
use cellswarm_types::ErrorCode;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use receipts::{Receipt, Receipts};
use resends::{MIN_RESEND_DELAY, ResendFilter};
pub use resolution::{CallPosition, MissCache, resolve_publish};
use resolution::{ResolvedCall, RouteResults};
use rmqtt_codec::types::{Publish, QoS};
use rmqtt_codec::v5::{DisconnectReasonCode, Packet, PublishAck, PublishAckReason};
use tokio::time::Instant;
use window::{MIN_WINDOW_BYTES, PublishWindow};

use crate::connection::Link;
use crate::drops::DropReason;
use crate::epoch::ConnectionEpoch;
use crate::pattern::is_valid_topic;
use crate::route_table::MAX_ROUTE_COUNT;
use crate::session::Session;
use crate::wire::{CloseReason, FixedHeader, MAX_PACKET_BYTES, is_failure_code};

/// Includes the *stalled* publishes, whose cell has not answered for [`MAX_BLOCKING_TIME`].
pub const MAX_PENDING_PUBLISHES: NonZeroU16 = NonZeroU16::new(1024).unwrap();
/// The part of them that stalled publishes cannot occupy.
const MIN_ACTIVE_PUBLISHES: usize = 64;
const MAX_STALLED_PUBLISHES: usize = MAX_PENDING_PUBLISHES.get() as usize - MIN_ACTIVE_PUBLISHES;
/// An estimate of the memory of a call without its payload.
const CALL_OVERHEAD_BYTES: usize = 1024;
/// One small publish needs none of the token's budget, so a flood cannot block its other devices.
const UNRESERVED_BYTES: usize = CALL_OVERHEAD_BYTES + 512;
/// Acknowledgements are sent in order of arrival, except that they pass a publish of this age.
const MAX_BLOCKING_TIME: Duration = Duration::from_secs(1);

type Resolution = (Box<Publish>, RouteResults<ResolvedCall>, MissCache);

struct PendingPublish {
    publish: Box<Publish>,
    arrival_time: Instant,
    /// When it counts as stalled. Behind an older call to its cell, that is earlier than by its age.
    stall_time: Instant,
    is_stalled: bool,
    sequences: Range<u64>,
    open_call_count: usize,
    has_committed_call: bool,
    needs_receipt: bool,
    /// The most severe reason among its routes.
    drop_reason: Option<Box<DropReason>>,
    /// Above 1 if a QoS 2 publish was repeated on this connection.
    copy_count: u8,
    byte_count: usize,
}

impl PendingPublish {
    fn record_drop(&mut self, session: &Session, reason: DropReason) {
        session.record_dropped_publish(&self.publish.topic, &reason);
        if self
            .drop_reason
            .as_ref()
            .is_none_or(|other| u8::from(other.code) < u8::from(reason.code))
        {
            self.drop_reason = Some(reason.into());
        }
    }
}

pub struct PublishQueue {
    pub receipts: Receipts,
    /// The newest publish, until its calls are known. Nothing may overtake it.
    resolution: Option<BoxFuture<'static, Resolution>>,
    misses: MissCache,
    resends: ResendFilter,
    pending: VecDeque<PendingPublish>,
    calls: CallQueue,
    unused_sequences: Range<u64>,
    /// The memory of the pending publishes that are not stalled.
    active_bytes: usize,
    window: PublishWindow,
    /// The memory of the packet that is being read or resolved.
    incoming_bytes: usize,
    reservation: Reservation,
    /// No pending publish becomes stalled before this time.
    next_stall_time: Option<Instant>,
    stalled_count: usize,
    stalled_bytes: usize,
    stalled_reservation: Reservation,
    is_session_present: bool,
}

impl PublishQueue {
    pub fn new(session: &Session, epoch: ConnectionEpoch, is_session_present: bool) -> Self {
        Self {
            receipts: Receipts::default(),
            resolution: None,
            misses: MissCache::default(),
            resends: ResendFilter::default(),
            pending: VecDeque::new(),
            calls: CallQueue::default(),
            unused_sequences: epoch.get_publish_sequences(),
            active_bytes: 0,
            window: PublishWindow::new(Instant::now()),
            incoming_bytes: 0,
            reservation: session.credential.memory.requests.create_reservation(UNRESERVED_BYTES),
            next_stall_time: None,
            stalled_count: 0,
            stalled_bytes: 0,
            stalled_reservation: session.server.stalled_publish_budget.create_reservation(0),
            is_session_present,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty() && self.resolution.is_none()
    }

    pub fn is_full(&self) -> bool {
        self.resolution.is_some()
            || self.active_bytes >= self.window.get_limit()
            || self.is_exhausted()
    }

    pub fn has_unavailable_cell(&self) -> bool {
        self.calls.has_unavailable_cell()
    }

    /// True if the epoch has too few sequences left for another publish.
    fn is_exhausted(&self) -> bool {
        self.unused_sequences.end - self.unused_sequences.start < MAX_ROUTE_COUNT as u64
    }

    /// Returns false if the token's memory budget has no room for the packet of `header` now.
    pub fn reserve_memory(&mut self, header: FixedHeader) -> bool {
        let byte_count = header.count_buffered_bytes() + CALL_OVERHEAD_BYTES;
        if !header.is_publish() && byte_count <= UNRESERVED_BYTES {
            return true;
        }
        let is_reserved = self.reservation.try_resize(self.active_bytes + byte_count);
        self.incoming_bytes = if is_reserved { byte_count } else { 0 };
        if !is_reserved {
            self.resends.record_delay(Instant::now());
        }
        is_reserved
    }

    /// Call it when the packet for which memory was reserved has been handled.
    pub fn release_packet_memory(&mut self) {
        if self.resolution.is_none() {
            self.incoming_bytes = 0;
        }
    }

    /// The queue must not be full. [`Self::poll_progress`] must follow.
    pub fn push_publish(
        &mut self,
        link: &mut Link,
        publish: Box<Publish>,
        header: FixedHeader,
    ) -> Result<(), CloseReason> {
        validate_publish(&publish)?;
        if let (QoS::ExactlyOnce, Some(packet_id)) = (publish.qos, publish.packet_id)
            && !self.receipts.insert_packet_id(packet_id)?
        {
            match self
                .pending
                .iter_mut()
                .find(|pending| pending.publish.packet_id == Some(packet_id))
            {
                Some(original) => original.copy_count = original.copy_count.saturating_add(1),
                None => {
                    _ = link.packets.queue_packet(Packet::PublishReceived(PublishAck {
                        packet_id,
                        ..Default::default()
                    }))
                }
            }
        } else if self.is_qos_1_resend(&publish, link.now) {
            // A second PUBACK could acknowledge a new publish that reuses the packet ID.
        } else if header.is_oversized() {
            let error = ErrorCode::TooLarge.with_message(format!(
                "the packet is {} bytes, above the limit of {MAX_PACKET_BYTES}",
                header.packet_bytes
            ));
            let reason = match link.session.server.get_routes().match_topic(&publish.topic).next() {
                Some(_) => error.into(),
                None => DropReason::new("unrouted", "no route matches the topic"),
            };
            self.add_calls(link, publish, [Err(reason)].into());
        } else {
            let (session, mut misses) =
                (Arc::clone(&link.session), std::mem::take(&mut self.misses));
            self.resolution = Some(Box::pin(async move {
                let calls =
                    resolve_publish(&session.server, &session.credential, &publish, &mut misses)
                        .await;
                (publish, calls, misses)
            }));
        }
        Ok(())
    }

    fn is_qos_1_resend(&self, publish: &Publish, now: Instant) -> bool {
        let is_original = |PendingPublish { publish: other, .. }: &PendingPublish| {
            (other.packet_id, other.qos, &other.topic, &other.payload)
                == (publish.packet_id, publish.qos, &publish.topic, &publish.payload)
        };
        publish.dup
            && publish.qos == QoS::AtLeastOnce
            && (self.pending.iter().any(is_original) || self.resends.is_acknowledged(publish, now))
    }

    pub fn handle_release(
        &mut self,
        link: &mut Link,
        packet_id: NonZeroU16,
    ) -> Result<(), CloseReason> {
        if self.pending.iter().any(|pending| pending.publish.packet_id == Some(packet_id)) {
            return Err(CloseReason::new_protocol_error(format!(
                "PUBREL {packet_id} precedes its PUBREC"
            )));
        }
        self.receipts.handle_release(&mut link.record, packet_id)
    }

    /// Queues the calls of the newest publish, if they are known now.
    pub fn poll_resolution(&mut self, context: &mut Context, link: &mut Link) {
        if let Some(Poll::Ready((publish, calls, misses))) =
            self.resolution.as_mut().map(|resolution| resolution.poll_unpin(context))
        {
            (self.resolution, self.misses, self.incoming_bytes) = (None, misses, 0);
            self.add_calls(link, publish, calls);
        }
    }

    /// Processes results, starts calls and queues acknowledgements.
    pub fn poll_progress(
        &mut self,
        context: &mut Context,
        link: &mut Link,
    ) -> Result<(), CloseReason> {
        self.window.advance_time(link.now);
        if self.is_full() {
            self.resends.record_delay(link.now);
        }
        self.poll_resolution(context, link);
        if link.record.is_persistent() && link.record.is_loaded() {
            self.store_receipts(link);
        }
        // The last poll for results must follow the last submission, to register the waker.
        loop {
            if let Some(time) = self.calls.submit_calls(&link.session, &link.record, link.now) {
                link.request_wake(time);
            }
            if !self.poll_results(context, link)? {
                break;
            }
        }
        if self.next_stall_time.take_if(|time| *time <= link.now).is_some() {
            self.mark_stalled_publishes(link);
        }
        self.send_acknowledgements(link);
        if let Some(time) = self.next_stall_time.filter(|&time| time > link.now) {
            link.request_wake(time);
        }
        self.receipts.send_completions(&link.record, &mut link.packets);
        self.reservation.try_resize(self.active_bytes + self.incoming_bytes);
        if self.is_exhausted() && self.is_empty() {
            let message = "the connection has used all of its sequence numbers; reconnect";
            return Err(CloseReason::new(DisconnectReasonCode::MaximumConnectTime, message));
        }
        Ok(())
    }

    /// Reports the publishes whose outcome this connection will not learn.
    pub fn abandon_publishes(&mut self, session: &Session, close_reason: &str) {
        let message =
            format!("the connection ended before the publish was confirmed: {close_reason}");
        let reason = DropReason::new("connection_closed", message);
        (self.calls, self.resolution) = (CallQueue::default(), None);
        for pending in self.pending.drain(..).filter(|pending| pending.open_call_count > 0) {
            session.record_dropped_publish(&pending.publish.topic, &reason);
        }
    }

    fn add_calls(&mut self, link: &Link, publish: Box<Publish>, calls: RouteResults<ResolvedCall>) {
        let needs_receipt = publish.qos == QoS::ExactlyOnce && link.record.is_persistent();
        let state = if needs_receipt {
            CallState::AwaitingReceipt
        } else {
            CallState::Ready(Default::default())
        };
        let (is_qos_0, issue_time) =
            (publish.qos == QoS::AtMostOnce, link.session.server.get_swarm_time());
        let sequences =
            self.unused_sequences.start..self.unused_sequences.start + calls.len() as u64;
        self.unused_sequences.start = sequences.end;
        let start_times = calls
            .iter()
            .flatten()
            .filter_map(|call| self.calls.get_oldest_start_time(call.request.cell.id()));
        let mut pending = PendingPublish {
            stall_time: start_times.min().unwrap_or(link.now) + MAX_BLOCKING_TIME,
            is_stalled: false,
            byte_count: count_publish_bytes(&publish) * calls.len(),
            publish,
            arrival_time: link.now,
            sequences: sequences.clone(),
            open_call_count: 0,
            has_committed_call: false,
            needs_receipt,
            drop_reason: None,
            copy_count: 1,
        };
        for (call, sequence) in calls.into_iter().zip(sequences) {
            match call.and_then(|call| {
                self.calls.push_call(sequence, call, issue_time, link.now, is_qos_0, state)
            }) {
                Ok(()) => pending.open_call_count += 1,
                Err(reason) => pending.record_drop(&link.session, reason),
            }
        }
        pending.needs_receipt &= pending.open_call_count > 0;
        self.active_bytes += pending.byte_count;
        self.schedule_stall_check(pending.stall_time);
        self.pending.push_back(pending);
    }

    /// Returns true if any call had a result.
    fn poll_results(&mut self, context: &mut Context, link: &Link) -> Result<bool, CloseReason> {
        let mut has_result = false;
        while let Poll::Ready(outcomes) = self.calls.poll_outcomes(context, &link.session, link.now)
        {
            has_result = true;
            for (sequence, outcome) in outcomes? {
                self.handle_outcome(&link.session, sequence, outcome);
            }
        }
        Ok(has_result)
    }

    fn handle_outcome(
        &mut self,
        session: &Session,
        sequence: u64,
        outcome: Result<(), DropReason>,
    ) {
        let index = self.pending.partition_point(|pending| pending.sequences.end <= sequence);
        let pending = &mut self.pending[index];
        pending.open_call_count -= 1;
        pending.has_committed_call |= outcome.is_ok();
        match outcome {
            Ok(()) => _ = session.server.metrics.committed_publishes.inc(),
            Err(reason) => pending.record_drop(session, reason),
        }
    }

    fn store_receipts(&mut self, link: &mut Link) {
        for pending in self.pending.iter_mut().filter(|pending| pending.needs_receipt) {
            pending.needs_receipt = false;
            let PendingPublish { publish, sequences, .. } = &*pending;
            let packet_id = publish.packet_id.expect("a QoS 2 publish has a packet ID");
            let receipt =
                Receipt::new(publish, sequences.start, link.session.server.get_swarm_time());
            // A client that was told of no session may have discarded its packet IDs.
            let may_be_resent = publish.dup || self.is_session_present;
            let (receipt, revision) =
                self.receipts.store_receipt(&mut link.record, packet_id, receipt, may_be_resent);
            self.calls.assign_message_ids(sequences, revision, |route_hash| {
                self.receipts.build_message_id(receipt, link.session.client_key, route_hash)
            });
        }
    }

    fn schedule_stall_check(&mut self, time: Instant) {
        self.next_stall_time = Some(self.next_stall_time.map_or(time, |other| other.min(time)));
    }

    /// Takes the stalled publishes out of the limits of the active ones, so that they do not block
    /// the publishes to other cells. Beyond their own limit, MQTT 5 permits refusing them.
    fn mark_stalled_publishes(&mut self, link: &Link) {
        for index in 0..self.pending.len() {
            let pending = &mut self.pending[index];
            if pending.is_stalled || pending.open_call_count == 0 {
                continue;
            }
            let stall_time = pending.stall_time;
            if link.now < stall_time {
                self.schedule_stall_check(stall_time);
            } else if self.stalled_count < MAX_STALLED_PUBLISHES
                && self.stalled_reservation.try_resize(self.stalled_bytes + pending.byte_count)
            {
                pending.is_stalled = true;
                self.active_bytes -= pending.byte_count;
                self.stalled_count += 1;
                self.stalled_bytes += pending.byte_count;
            } else {
                let sequences = pending.sequences.clone();
                self.schedule_stall_check(stall_time);
                if link.packets.is_version_5()
                    && (self.pending.len() - self.stalled_count > MIN_ACTIVE_PUBLISHES / 2
                        || self.active_bytes > MIN_WINDOW_BYTES / 2)
                {
                    for (sequence, outcome) in self.calls.cancel_unavailable_calls(sequences) {
                        self.handle_outcome(&link.session, sequence, outcome);
                    }
                }
            }
        }
    }

    fn send_acknowledgements(&mut self, link: &mut Link) {
        let mut index = 0;
        while let Some(pending) = self.pending.get(index) {
            let unblock_time = pending.arrival_time + MAX_BLOCKING_TIME;
            if pending.open_call_count == 0 {
                let pending = self.pending.remove(index).expect("the index is in range");
                self.acknowledge_publish(link, pending);
            } else if index > 0 || unblock_time <= link.now {
                index += 1;
            } else {
                return link.request_wake(unblock_time);
            }
        }
        if self.pending.is_empty() {
            self.pending.shrink_to(4);
            self.next_stall_time = None;
        }
    }

    fn acknowledge_publish(&mut self, link: &mut Link, pending: PendingPublish) {
        if pending.is_stalled {
            self.stalled_count -= 1;
            self.stalled_bytes -= pending.byte_count;
            self.stalled_reservation.try_resize(self.stalled_bytes);
        } else {
            self.active_bytes -= pending.byte_count;
            self.window.record_completion(pending.byte_count);
        }
        let Some(packet_id) = pending.publish.packet_id else { return };
        let reason = pending
            .drop_reason
            .filter(|reason| is_failure_code(reason.code) || !pending.has_committed_call);
        let reason_code = reason.as_ref().map_or(PublishAckReason::Success, |reason| reason.code);
        let reason_string =
            reason.map(|reason| reason.message.replace(char::is_control, " ").into());
        let ack = PublishAck { packet_id, reason_code, reason_string, properties: Vec::new() };
        if pending.publish.qos == QoS::AtLeastOnce {
            if link.now >= pending.arrival_time + MIN_RESEND_DELAY {
                self.resends.record_delay(link.now);
            }
            self.resends.record_acknowledgement(&pending.publish, link.now);
            link.packets.queue_packet(Packet::PublishAck(ack));
            return;
        }
        // No PUBREL follows a PUBREC that reports a failure (MQTT-4.3.3-9).
        if is_failure_code(reason_code) && link.packets.is_version_5() {
            self.receipts.remove_packet_id(&mut link.record, packet_id);
        }
        for ack in std::iter::repeat_n(ack, pending.copy_count.into()) {
            link.packets.queue_packet(Packet::PublishReceived(ack));
        }
    }
}

fn count_publish_bytes(publish: &Publish) -> usize {
    let properties = publish.properties.iter().flat_map(|properties| &properties.user_properties);
    let property_bytes: usize = properties
        .map(|property| size_of_val(property) + property.0.len() + property.1.len())
        .sum();
    CALL_OVERHEAD_BYTES + publish.topic.len() + publish.payload.len() + property_bytes
}

/// Checks the rules whose violation the standard answers with a disconnection.
fn validate_publish(publish: &Publish) -> Result<(), CloseReason> {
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
