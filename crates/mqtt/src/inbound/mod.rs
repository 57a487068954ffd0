//! Runs the publishes of one connection as calls, and acknowledges them.
//!
//! # Invariants
//!
//! A publish is acknowledged only when each of its calls has committed or can never succeed. A
//! permanent failure is always acknowledged, because MQTT 3.1.1 clients would otherwise resend it,
//! and everything after it, for ever. A transient failure delays the acknowledgement.
//!
//! A publish that calls nothing is acknowledged only after a quorum read has confirmed the catalog.

mod acknowledgements;
mod admission;
mod arrival;
mod call_order;
mod calls;
mod outcomes;
mod pending_publish;
mod pinned_routes;
mod read_ahead;
mod receipts;
mod resends;
mod resolution;
mod route_changes;
mod route_check;
mod stalls;
mod window;
mod zone_refusal;

use std::collections::VecDeque;
use std::num::NonZeroU16;
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use admission::validate_publish;
use arrival::Arrival;
use call_order::CallOrder;
pub use calls::CALL_TIMEOUT;
use calls::{CallQueue, CallState};
use cellswarm_control::Reservation;
use cellswarm_types::ErrorCode;
use cellswarm_types::prefetch::prefetch_memory;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use pending_publish::{PendingPublish, Progress, RouteState};
pub use read_ahead::PacketHandling;
use read_ahead::{ReadAhead, ReceivedPublish};
use receipts::Receipts;
use resends::ResendFilter;
pub use resolution::{
    CallPosition, ResolvedCall, convert_to_seconds, has_catalog_miss, resolve_publish,
};
use resolution::{RouteResults, is_empty_retained, try_resolve_publish};
use rmqtt_codec::types::{Publish, QoS};
use rmqtt_codec::v5::{DisconnectReasonCode, Packet, PublishAck, PublishAckReason};
use route_check::RouteCheck;
use tokio::time::Instant;
use window::PublishWindow;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::connection::ConnectionContext;
use crate::drops::DropReason;
use crate::epoch::ConnectionEpoch;
use crate::retry::compute_retry_delay;
use crate::route_table::RouteTable;
use crate::session::Session;
use crate::wire::{CloseReason, FixedHeader, MAX_PACKET_BYTES};

/// Includes the *stalled* publishes, whose cell has not answered for [`MAX_BLOCKING_TIME`].
pub const MAX_PENDING_PUBLISHES: NonZeroU16 = NonZeroU16::new(1024).unwrap();
/// The part of them that stalled publishes cannot occupy.
const MIN_ACTIVE_PUBLISHES: usize = 64;
const MAX_STALLED_PUBLISHES: usize = MAX_PENDING_PUBLISHES.get() as usize - MIN_ACTIVE_PUBLISHES;
/// An estimate of the memory of a call without its payload.
const CALL_OVERHEAD_BYTES: usize = 1024;
/// One small publish needs none of the token's budget, so a flood cannot block its other devices.
const UNRESERVED_BYTES: usize = CALL_OVERHEAD_BYTES + 512;
/// From this age on, a publish is stalled, and every acknowledgement may pass it.
const MAX_BLOCKING_TIME: Duration = Duration::from_secs(1);

type Resolution = (Box<Publish>, Progress, Arc<RouteTable>, RouteResults<ResolvedCall>);

pub struct PublishQueue {
    pub receipts: Receipts,
    /// The newest publish, until its calls are known. Nothing may overtake it.
    resolution: Option<BoxFuture<'static, Resolution>>,
    arrival_count: u64,
    /// Present since a publish has passed another, until none is pending.
    call_order: Option<Box<CallOrder>>,
    resends: ResendFilter,
    read_ahead: ReadAhead,
    route_check: RouteCheck,
    /// The catalog revision with which the pending publishes were last compared.
    route_revision: u64,
    /// The pending publishes in [`RouteState::Outdated`]. Those without open calls precede new ones.
    outdated_count: usize,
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
    /// When [`Self::refuse_remote_publishes`] next examines the stalled publishes.
    refusal_time: Instant,
    has_refused_publish: bool,
    is_session_present: bool,
}

impl PublishQueue {
    pub fn new(session: &Session, epoch: ConnectionEpoch, is_session_present: bool) -> Self {
        Self {
            receipts: Receipts::default(),
            resolution: None,
            arrival_count: 0,
            call_order: None,
            resends: ResendFilter::default(),
            read_ahead: ReadAhead::new(session.server.stalled_publish_budget.create_reservation(0)),
            route_check: RouteCheck::default(),
            route_revision: 0,
            outdated_count: 0,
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
            refusal_time: Instant::now(),
            has_refused_publish: false,
            is_session_present,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty() && self.resolution.is_none() && self.read_ahead.is_empty()
    }

    /// Starts to load the oldest publishes and calls into the CPU cache.
    pub fn prefetch_queues(&self) {
        self.pending.iter().take(2).for_each(prefetch_memory);
        self.calls.prefetch_calls();
    }

    /// Returns the number of publishes that have been read ahead, and have not started.
    pub fn count_held_publishes(&self) -> usize {
        self.read_ahead.list_publishes().len()
    }

    pub fn has_unavailable_cell(&self) -> bool {
        self.calls.has_unavailable_cell()
    }

    /// `handling` is from [`Self::select_handling`]. [`Self::poll_progress`] must follow.
    pub fn push_publish(
        &mut self,
        connection: &mut ConnectionContext,
        publish: Box<Publish>,
        header: FixedHeader,
        handling: PacketHandling,
    ) -> Result<(), CloseReason> {
        validate_publish(&publish)?;
        if connection.packets.is_version_5() && publish.qos != QoS::AtMostOnce && !publish.dup {
            self.check_receive_maximum()?;
        }
        let received =
            ReceivedPublish { arrival: Arrival::new(connection, &publish), publish, header };
        match handling {
            PacketHandling::Start => {
                self.read_ahead.record_start();
                self.start_publish(connection, received)?
            }
            PacketHandling::Hold => self.read_ahead.push_publish(received),
            PacketHandling::Discard | PacketHandling::Wait => {
                connection.session.record_dropped_publish(
                    &received.publish.topic,
                    &DropReason::new("connection_closed", create_discard_reason().message),
                )
            }
        }
        Ok(())
    }

    /// The queue must not be full.
    fn start_publish(
        &mut self,
        connection: &mut ConnectionContext,
        ReceivedPublish { publish, header, arrival }: ReceivedPublish,
    ) -> Result<(), CloseReason> {
        self.arrival_count += 1;
        let mut progress =
            Progress { arrival_index: self.arrival_count, arrival, ..Progress::default() };
        self.resends.record_publish(&publish, connection.now);
        if self.is_answered_resend(&publish) {
            self.repeat_ignored_acknowledgement(connection, &publish);
        } else if let (QoS::ExactlyOnce, Some(packet_id)) = (publish.qos, publish.packet_id)
            && !self.receipts.insert_packet_id(packet_id)?
        {
            match self
                .pending
                .iter_mut()
                .find(|pending| pending.publish.packet_id == Some(packet_id))
            {
                Some(PendingPublish { progress, .. }) => {
                    progress.resend_count = progress.resend_count.saturating_add(1)
                }
                None => {
                    _ = connection.packets.queue_packet(Packet::PublishReceived(PublishAck {
                        packet_id,
                        ..Default::default()
                    }))
                }
            }
        } else if header.is_oversized() {
            let error = ErrorCode::TooLarge.with_message(format!(
                "the packet is {} bytes, above the limit of {MAX_PACKET_BYTES}",
                header.packet_bytes
            ));
            let routes = connection.session.server.get_routes();
            let reason = match routes.match_topic(&publish.topic).next() {
                Some(_) => error.into(),
                None => DropReason::new("unrouted", "no route matches the topic"),
            };
            self.add_calls(connection, (publish, progress, routes, [Err(reason)].into()), true);
        } else {
            if publish.qos == QoS::ExactlyOnce
                && (publish.dup || self.is_session_present)
                && let Some(receipt) = self.receipts.find_receipt(&publish)
            {
                let routes = connection.session.server.get_routes();
                progress.pinned_routes =
                    receipt.routes.build_replacement(&routes, &publish.topic).map(Arc::new);
            }
            let Session { server, credential, .. } = &*connection.session;
            if progress.pinned_routes.is_none()
                && let Some((routes, calls)) = try_resolve_publish(server, credential, &publish)
            {
                self.add_calls(connection, (publish, progress, routes, calls), false);
            } else {
                self.start_resolution(connection, publish, progress);
            }
        }
        Ok(())
    }

    fn start_resolution(
        &mut self,
        connection: &ConnectionContext,
        publish: Box<Publish>,
        progress: Progress,
    ) {
        let session = Arc::clone(&connection.session);
        self.resolution = Some(Box::pin(async move {
            let Session { server, credential, .. } = &*session;
            let Progress { pinned_routes, called_routes, .. } = &progress;
            let (routes, calls) = resolve_publish(
                server,
                credential,
                &publish,
                pinned_routes.as_ref(),
                called_routes,
            )
            .await;
            (publish, progress, routes, calls)
        }));
    }

    /// True if this connection answers, or has answered, the original of `publish` for both.
    fn is_answered_resend(&self, publish: &Publish) -> bool {
        let is_original = |PendingPublish { publish: other, .. }: &PendingPublish| {
            (other.packet_id, other.qos, &other.topic, &other.payload)
                == (publish.packet_id, publish.qos, &publish.topic, &publish.payload)
        };
        match publish.qos {
            QoS::AtLeastOnce if publish.dup => {
                self.pending.iter().any(is_original) || self.resends.is_acknowledged(publish)
            }
            QoS::ExactlyOnce => self.receipts.is_failure_sent(publish),
            _ => false,
        }
    }

    pub fn handle_release(
        &mut self,
        connection: &mut ConnectionContext,
        packet_id: NonZeroU16,
    ) -> Result<(), CloseReason> {
        if self.pending.iter().any(|pending| pending.publish.packet_id == Some(packet_id)) {
            return Err(CloseReason::new_protocol_error(format!(
                "PUBREL {packet_id} precedes its PUBREC"
            )));
        }
        self.receipts.handle_release(&mut connection.record, packet_id)
    }

    /// Queues the calls of the newest publish, if they are known now.
    pub fn poll_resolution(&mut self, context: &mut Context, connection: &mut ConnectionContext) {
        if let Some(Poll::Ready(resolution)) =
            self.resolution.as_mut().map(|resolution| resolution.poll_unpin(context))
        {
            (self.resolution, self.incoming_bytes) = (None, 0);
            let is_final = is_empty_retained(&resolution.0);
            self.add_calls(connection, resolution, is_final);
        }
    }

    /// Processes results, starts calls and queues acknowledgements.
    pub fn poll_progress(
        &mut self,
        context: &mut Context,
        connection: &mut ConnectionContext,
    ) -> Result<(), CloseReason> {
        self.window.advance_time(connection.now);
        self.poll_resolution(context, connection);
        self.start_waiting_publishes(context, connection)?;
        self.route_check.poll_read(context, &connection.session.server, connection.now);
        if connection.record.is_persistent() && connection.record.is_loaded() {
            self.store_receipts(connection);
        }
        self.refuse_remote_publishes(connection);
        // The last poll for results must follow the last submission, to register the waker.
        loop {
            self.mark_outdated_publishes(&connection.session);
            if let Some(time) =
                self.calls.submit_calls(&connection.session, &connection.record, connection.now)
            {
                connection.request_wake(time);
            }
            if !self.poll_results(context, connection)? {
                break;
            }
        }
        if self.next_stall_time.take_if(|time| *time <= connection.now).is_some() {
            self.mark_stalled_publishes(connection);
            self.route_check.poll_read(context, &connection.session.server, connection.now);
        }
        self.mark_outdated_publishes(&connection.session);
        self.check_unconfirmed_publishes(connection)?;
        self.send_acknowledgements(connection);
        if self.find_next_outdated_index().is_some() {
            context.waker().wake_by_ref();
        } else if !self.read_ahead.is_empty() && !self.is_full() {
            connection.request_wake(connection.now + compute_retry_delay(0));
        }
        if self.stalled_count > 0 && connection.packets.is_version_5() {
            connection.request_wake(self.refusal_time.max(connection.now));
        }
        if let Some(time) = self.next_stall_time.filter(|&time| time > connection.now) {
            connection.request_wake(time);
        }
        self.receipts.send_completions(&connection.record, &mut connection.packets);
        self.reservation.try_resize(self.active_bytes + self.incoming_bytes);
        if self.is_exhausted() && self.is_empty() {
            let message = "the connection has used all of its sequence numbers; reconnect";
            return Err(CloseReason::new(DisconnectReasonCode::MaximumConnectTime, message));
        }
        Ok(())
    }

    /// Fails once the client should reconnect, in order to resend the discarded publishes.
    pub fn check_discarded_publishes(&self) -> Result<(), CloseReason> {
        let has_capacity = || self.read_ahead.is_empty() && !self.is_full();
        match self.read_ahead.has_discarded()
            && (self.is_empty() || (has_capacity() && self.has_unavailable_cell()))
        {
            true => Err(create_discard_reason()),
            false => Ok(()),
        }
    }

    /// Starts the outdated publishes, and then those that were read ahead.
    fn start_waiting_publishes(
        &mut self,
        context: &mut Context,
        connection: &mut ConnectionContext,
    ) -> Result<(), CloseReason> {
        self.mark_outdated_publishes(&connection.session);
        while let Some(index) = self.find_next_outdated_index() {
            self.outdated_count -= 1;
            let PendingPublish { publish, progress, .. } = self.remove_publish(index);
            self.call_order.get_or_insert_default();
            self.withdraw_later_publishes(&connection.session, progress.arrival_index);
            self.start_resolution(connection, publish, progress);
            self.poll_resolution(context, connection);
        }
        while !self.is_full()
            && let Some(received) = self.read_ahead.pop_publish(|publish| {
                self.reservation.try_resize(self.active_bytes + count_publish_bytes(publish))
            })
        {
            self.start_publish(connection, received)?;
            self.poll_resolution(context, connection);
        }
        Ok(())
    }

    /// Reports the publishes whose outcome this connection will not learn.
    pub fn abandon_publishes(&mut self, session: &Session, close_reason: &str) {
        let message =
            format!("the connection ended before the publish was confirmed: {close_reason}");
        let reason = DropReason::new("connection_closed", message);
        (self.calls, self.resolution) = (CallQueue::default(), None);
        self.outdated_count = 0;
        for pending in self.pending.drain(..) {
            if pending.open_call_count > 0
                || matches!(pending.route_state, RouteState::Unconfirmed(_) | RouteState::Outdated)
            {
                session.record_dropped_publish(&pending.publish.topic, &reason);
            }
        }
        while let Some(ReceivedPublish { publish, .. }) = self.read_ahead.pop_publish(|_| true) {
            session.record_dropped_publish(&publish.topic, &reason);
        }
    }

    /// `is_final` is true if no catalog would give the publish a call.
    fn add_calls(
        &mut self,
        connection: &ConnectionContext,
        resolution: Resolution,
        is_final: bool,
    ) {
        let (publish, mut progress, routes, mut calls) = resolution;
        let needs_receipt = publish.qos == QoS::ExactlyOnce && connection.record.is_persistent();
        let state = if needs_receipt {
            CallState::AwaitingReceipt
        } else {
            CallState::Ready(Default::default())
        };
        let (is_qos_0, issue_time) =
            (publish.qos == QoS::AtMostOnce, connection.session.server.get_swarm_time());
        let sequences =
            self.unused_sequences.start..self.unused_sequences.start + calls.len() as u64;
        self.unused_sequences.start = sequences.end;
        let start_times = calls
            .iter()
            .flatten()
            .filter_map(|call| self.calls.get_oldest_start_time(call.request.cell.id()));
        let (mut start_time, mut route_state) = (start_times.min(), RouteState::Accepted);
        let byte_count = count_publish_bytes(&publish) * calls.len();
        let had_calls = !progress.called_routes.is_empty();
        for result in &mut calls {
            let Ok(ResolvedCall { request, route_hash }) = result else { continue };
            let cell = request.operation.needs_message_id().then(|| request.cell.id());
            progress.arrival.apply_to_request(request);
            progress.called_routes.push(route_hash.by_name);
            if cell.is_some_and(|cell| self.has_later_call(cell, progress.arrival_index)) {
                *result = Err(create_superseded_reason(had_calls));
            } else {
                progress.called_cells.extend(cell);
            }
        }
        let is_unconfirmed =
            !is_final && (progress.called_routes.is_empty() || has_catalog_miss(&calls));
        if is_unconfirmed {
            let reasons = calls.iter().filter_map(|result| result.as_ref().err());
            route_state = RouteState::Unconfirmed(reasons.cloned().collect());
            calls.retain(|result| result.is_ok());
            start_time = self.route_check.get_read_start_time();
            self.route_check.request_confirmation(connection.now);
        }
        let mut pending = PendingPublish {
            stall_time: start_time.unwrap_or(connection.now) + MAX_BLOCKING_TIME,
            is_stalled: false,
            byte_count,
            publish,
            arrival_time: connection.now,
            sequences: sequences.clone(),
            open_call_count: 0,
            progress,
            routes,
            may_have_stale_routes: connection.session.server.may_have_stale_catalog(),
            route_state,
            needs_receipt,
            has_earlier_calls: had_calls,
            failure_revision: None,
        };
        for (call, sequence) in calls.into_iter().zip(sequences) {
            match call.and_then(|call| {
                self.calls.push_call(sequence, call, issue_time, connection.now, is_qos_0, state)
            }) {
                Ok(()) => pending.open_call_count += 1,
                Err(reason) => pending.record_drop(&connection.session, reason),
            }
        }
        self.active_bytes += pending.byte_count;
        self.schedule_stall_check(pending.stall_time);
        self.pending.push_back(pending);
    }

    fn remove_publish(&mut self, index: usize) -> PendingPublish {
        let pending = self.pending.remove(index).expect("the index is in range");
        if pending.is_stalled {
            self.stalled_count -= 1;
            self.stalled_bytes -= pending.byte_count;
            self.stalled_reservation.try_resize(self.stalled_bytes);
        } else {
            self.active_bytes -= pending.byte_count;
            self.window.record_completion(pending.byte_count);
        }
        pending
    }
}

/// It is no failure of a publish that `has_other_calls`, because the route may be newer than that.
fn create_superseded_reason(has_other_calls: bool) -> DropReason {
    let message = "a later publish had called the cell before this node learned the route";
    let reason = DropReason::new("superseded", message);
    match has_other_calls {
        true => reason,
        false => DropReason { code: PublishAckReason::ImplementationSpecificError, ..reason },
    }
}

/// The Message Expiry Interval includes the time for which `publish` may have been in the socket.
fn create_discard_reason() -> CloseReason {
    let message =
        "too many publishes waited, so later ones were not run; connect again to resend them";
    CloseReason::new(DisconnectReasonCode::ServerBusy, message)
}

/// Hashes the topic and the payload. Receipts store the result.
fn hash_content(publish: &Publish) -> u32 {
    xxh3_64_with_seed(&publish.payload, xxh3_64(publish.topic.as_bytes())) as u32
}

fn count_publish_bytes(publish: &Publish) -> usize {
    let properties = publish.properties.iter().flat_map(|properties| &properties.user_properties);
    let property_bytes: usize = properties
        .map(|property| size_of_val(property) + property.0.len() + property.1.len())
        .sum();
    CALL_OVERHEAD_BYTES + publish.topic.len() + publish.payload.len() + property_bytes
}
