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
mod arrival;
mod call_order;
mod calls;
mod pinned_routes;
mod read_ahead;
mod receipts;
mod resends;
mod resolution;
mod route_check;
mod window;
mod zone_refusal;

use std::collections::VecDeque;
use std::num::NonZeroU16;
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use arrival::Arrival;
use call_order::CallOrder;
pub use calls::CALL_TIMEOUT;
use calls::{CallQueue, CallState};
use cellswarm_control::Reservation;
use cellswarm_types::prefetch::prefetch_memory;
use cellswarm_types::{CellId, ErrorCode};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
pub use read_ahead::PacketHandling;
use read_ahead::{ReadAhead, ReceivedPublish};
use receipts::{Receipt, Receipts};
use resends::ResendFilter;
pub use resolution::{
    CallPosition, ResolvedCall, convert_to_seconds, has_catalog_miss, resolve_publish,
};
use resolution::{RouteResults, is_empty_retained, try_resolve_publish};
use rmqtt_codec::types::{Publish, QoS};
use rmqtt_codec::v5::{DisconnectReasonCode, Packet, PublishAck, PublishAckReason};
use route_check::{RouteCheck, has_changed_route, has_gained_route};
use smallvec::SmallVec;
use tokio::time::Instant;
use window::{MIN_WINDOW_BYTES, PublishWindow};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::connection::ConnectionContext;
use crate::drops::DropReason;
use crate::epoch::ConnectionEpoch;
use crate::pattern::is_valid_topic;
use crate::retry::compute_retry_delay;
use crate::route_table::{MAX_ROUTE_COUNT, RESERVED_TOPIC_PREFIX, RouteTable};
use crate::session::Session;
use crate::session_store::Revision;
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
/// From this age on, a publish is stalled, and every acknowledgement may pass it.
const MAX_BLOCKING_TIME: Duration = Duration::from_secs(1);

type Resolution = (Box<Publish>, Progress, Arc<RouteTable>, RouteResults<ResolvedCall>);

/// What a publish keeps if a change of the routes makes it resolve again.
#[derive(Default)]
struct Progress {
    /// Numbers the publishes of a connection.
    arrival_index: u64,
    arrival: Arrival,
    /// The routes of the original of a QoS 2 resend, if they are no longer current.
    pinned_routes: Option<Arc<RouteTable>>,
    /// The hashes of the names of the routes that have a call.
    called_routes: SmallVec<[u64; 1]>,
    /// The cells that those calls may change.
    called_cells: SmallVec<[CellId; 1]>,
    has_committed_call: bool,
    /// Set once its receipt is in a batch of the record.
    receipt_revision: Option<Revision>,
    /// The most severe reason among its routes.
    drop_reason: Option<Box<DropReason>>,
    /// How often a QoS 2 publish was repeated on this connection.
    resend_count: u8,
}

/// Whether the routes that resolved a publish permit its acknowledgement.
enum RouteState {
    Accepted,
    /// It calls nothing, or names an unknown method. These reasons apply once the catalog is confirmed.
    Unconfirmed(Vec<DropReason>),
    /// Its calls stalled, so this node may have been cut off. The deadline is set when they end.
    Suspect(Option<Instant>),
    /// It must resolve again.
    Outdated,
}

struct PendingPublish {
    publish: Box<Publish>,
    arrival_time: Instant,
    /// When it counts as stalled. Behind an older call to its cell, that is earlier than by its age.
    stall_time: Instant,
    is_stalled: bool,
    sequences: Range<u64>,
    open_call_count: usize,
    progress: Progress,
    routes: Arc<RouteTable>,
    /// True if `routes` may have been replaced before the publish arrived.
    may_have_stale_routes: bool,
    route_state: RouteState,
    needs_receipt: bool,
    /// True if it has gained routes after the calls of its earlier routes had ended.
    has_earlier_calls: bool,
    /// Set once the failure of a QoS 2 publish is in the record's next batch.
    failure_revision: Option<Revision>,
    byte_count: usize,
}

impl PendingPublish {
    fn record_drop(&mut self, session: &Session, reason: DropReason) {
        session.record_dropped_publish(&self.publish.topic, &reason);
        let drop_reason = &mut self.progress.drop_reason;
        if drop_reason.as_ref().is_none_or(|other| u8::from(other.code) < u8::from(reason.code)) {
            *drop_reason = Some(reason.into());
        }
    }

    fn accept_routes(&mut self, session: &Session) {
        if let RouteState::Unconfirmed(reasons) =
            std::mem::replace(&mut self.route_state, RouteState::Accepted)
        {
            reasons.into_iter().for_each(|reason| self.record_drop(session, reason));
        }
    }

    /// True if it may be dropped without a confirmation of the catalog, rather than block others.
    fn is_expendable(&self) -> bool {
        self.publish.qos == QoS::AtMostOnce
            && matches!(self.route_state, RouteState::Unconfirmed(_))
    }

    /// Removes its calls, unless it has none or one was submitted. Returns true on success.
    fn withdraw_calls(&mut self, calls: &mut CallQueue) -> bool {
        let call_count = self.progress.called_routes.len();
        if call_count == 0 || calls.count_unsubmitted_calls(&self.sequences) < call_count {
            return false;
        }
        self.discard_calls(calls);
        true
    }

    /// None of its calls may have been submitted.
    fn discard_calls(&mut self, calls: &mut CallQueue) {
        calls.remove_calls(&self.sequences);
        self.progress.called_routes.clear();
        self.progress.called_cells.clear();
        (self.open_call_count, self.progress.drop_reason) = (0, None);
    }

    /// Returns false if it was outdated already.
    fn mark_outdated(&mut self) -> bool {
        let state = std::mem::replace(&mut self.route_state, RouteState::Outdated);
        !matches!(state, RouteState::Outdated)
    }

    /// Returns the reason, if its PUBREC ends the exchange.
    fn get_final_failure(&self, connection: &ConnectionContext) -> Option<&DropReason> {
        self.progress.drop_reason.as_deref().filter(|reason| {
            self.publish.qos == QoS::ExactlyOnce
                && is_failure_code(reason.code)
                && connection.packets.is_version_5()
        })
    }
}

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

    pub fn is_full(&self) -> bool {
        self.resolution.is_some()
            || self.find_next_outdated_index().is_some()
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

    /// Fails if the client may send no further publish at QoS 1 or 2 (MQTT 5, section 4.9).
    fn check_receive_maximum(&self) -> Result<(), CloseReason> {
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

    /// Makes the unsubmitted publishes after `arrival_index` resolve again, so that they follow it.
    fn withdraw_later_publishes(&mut self, session: &Session, arrival_index: u64) {
        let routes = session.server.get_routes();
        for pending in &mut self.pending {
            let routes = pending.progress.pinned_routes.as_ref().unwrap_or(&routes);
            if pending.progress.arrival_index > arrival_index
                && pending.open_call_count > 0
                && !has_changed_route(&pending.routes, routes, &pending.publish.topic)
                && pending.withdraw_calls(&mut self.calls)
            {
                self.outdated_count += usize::from(pending.mark_outdated());
            }
        }
    }

    /// True if a publish after `arrival_index` has a call of `cell`, or may have had one.
    fn has_later_call(&self, cell: CellId, arrival_index: u64) -> bool {
        let Some(order) = self.call_order.as_ref().filter(|_| arrival_index < self.arrival_count)
        else {
            return false;
        };
        order.has_later_call(cell, arrival_index)
            || self.pending.iter().any(|PendingPublish { progress, .. }| {
                progress.arrival_index > arrival_index && progress.called_cells.contains(&cell)
            })
    }

    /// Returns the oldest outdated publish that can resolve again now.
    fn find_next_outdated_index(&self) -> Option<usize> {
        if self.outdated_count == 0 || self.resolution.is_some() {
            return None;
        }
        let outdated = self.pending.iter().enumerate().filter(|(_, pending)| {
            matches!(pending.route_state, RouteState::Outdated) && pending.open_call_count == 0
        });
        outdated.min_by_key(|(_, pending)| pending.progress.arrival_index).map(|(index, _)| index)
    }

    /// Once a call of a publish is submitted, the publish only gains routes. After any other change it
    /// could take effect twice.
    fn mark_outdated_publishes(&mut self, session: &Session) {
        if self.pending.is_empty() {
            return;
        }
        let routes = session.server.get_routes();
        if std::mem::replace(&mut self.route_revision, routes.revision) == routes.revision {
            return;
        }
        for pending in
            self.pending.iter_mut().filter(|other| other.routes.revision < routes.revision)
        {
            let topic = &pending.publish.topic;
            let routes = pending.progress.pinned_routes.as_ref().unwrap_or(&routes).clone();
            let has_route = routes.match_topic(topic).next().is_some();
            let has_changed = has_changed_route(&pending.routes, &routes, topic);
            let has_calls = !pending.progress.called_routes.is_empty();
            let is_outdated = match pending.route_state {
                RouteState::Unconfirmed(_) if !(has_calls && has_changed) => has_route,
                RouteState::Accepted if !pending.may_have_stale_routes => false,
                _ => {
                    has_calls
                        && pending.failure_revision.is_none()
                        && has_gained_route(&pending.routes, &routes, topic)
                }
            };
            // A removal may have followed the publish, so it must not drop it.
            let is_replaced = pending.may_have_stale_routes && has_changed && has_route;
            if (is_replaced && pending.withdraw_calls(&mut self.calls)) || is_outdated {
                self.outdated_count += usize::from(pending.mark_outdated());
            }
        }
    }

    /// Treats a catalog that does not answer like a cell that does not.
    fn check_unconfirmed_publishes(
        &mut self,
        connection: &mut ConnectionContext,
    ) -> Result<(), CloseReason> {
        let Some(start_time) = self.route_check.get_read_start_time() else { return Ok(()) };
        if connection.now < start_time + CALL_TIMEOUT {
            connection.request_wake(start_time + CALL_TIMEOUT);
            return Ok(());
        }
        let mut is_any_waiting = false;
        // A zone that is cut off follows the routes that it knows, so that its other publishes have room.
        let is_zone_cut_off = connection.session.server.control.node().is_zone_cut_off();
        for pending in &mut self.pending {
            let is_unconfirmed = matches!(pending.route_state, RouteState::Unconfirmed(_));
            if pending.is_expendable() || (is_zone_cut_off && is_unconfirmed) {
                pending.accept_routes(&connection.session);
            }
            is_any_waiting |= matches!(pending.route_state, RouteState::Unconfirmed(_));
        }
        if is_any_waiting {
            if connection.session.server.is_isolated() {
                return Err(CloseReason::new_isolation());
            }
            connection.request_wake(connection.now + MAX_BLOCKING_TIME);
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

    /// Returns true if any call had a result.
    fn poll_results(
        &mut self,
        context: &mut Context,
        connection: &ConnectionContext,
    ) -> Result<bool, CloseReason> {
        let mut has_result = false;
        while let Poll::Ready(outcomes) =
            self.calls.poll_outcomes(context, &connection.session, connection.now)
        {
            has_result = true;
            for (sequence, outcome) in outcomes? {
                self.handle_outcome(&connection.session, sequence, outcome);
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
        pending.progress.has_committed_call |= outcome.is_ok();
        match outcome {
            Ok(()) => _ = session.server.metrics.committed_publishes.inc(),
            Err(reason) => pending.record_drop(session, reason),
        }
    }

    fn store_receipts(&mut self, connection: &mut ConnectionContext) {
        for pending in self.pending.iter_mut().filter(|pending| pending.needs_receipt) {
            pending.needs_receipt = false;
            let PendingPublish { publish, sequences, progress, routes, has_earlier_calls, .. } =
                pending;
            if let Some(reason) = self.receipts.get_failure_reason(publish) {
                self.calls.remove_calls(sequences);
                *progress = Progress {
                    arrival_index: progress.arrival_index,
                    drop_reason: Some(reason.into()),
                    ..Progress::default()
                };
                let state = std::mem::replace(&mut pending.route_state, RouteState::Accepted);
                self.outdated_count -= usize::from(matches!(state, RouteState::Outdated));
                pending.open_call_count = 0;
                continue;
            }
            let packet_id = publish.packet_id.expect("a QoS 2 publish has a packet ID");
            // A client that was told of no session may have discarded its packet IDs.
            let may_be_resent =
                publish.dup || self.is_session_present || progress.receipt_revision.is_some();
            let mut receipt = match self.receipts.find_receipt(publish) {
                Some(stored) if may_be_resent => stored.clone(),
                _ => Receipt::new(
                    publish,
                    sequences.start,
                    connection.session.server.get_swarm_time(),
                ),
            };
            if *has_earlier_calls {
                // It only gains routes.
            } else if receipt.shares_connection(sequences.start) {
                // This connection has withdrawn the calls of the pinned routes before their submission.
                receipt.routes = Default::default();
            } else if progress.pinned_routes.is_none()
                && let Some(table) = receipt.routes.build_replacement(routes, &publish.topic)
            {
                // It was resolved before the record was loaded, or the routes have changed since.
                progress.pinned_routes = Some(table.into());
                pending.discard_calls(&mut self.calls);
                self.outdated_count += usize::from(pending.mark_outdated());
                // The later publishes must follow it.
                return;
            }
            if receipt.legacy_calls.is_empty() {
                receipt.routes.pin_routes(routes, &publish.topic, &progress.called_routes);
            }
            let revision =
                self.receipts.store_receipt(&mut connection.record, packet_id, receipt.clone());
            let revision = revision.max(progress.receipt_revision.unwrap_or_default());
            progress.receipt_revision = Some(revision);
            let calls = self.calls.release_calls(sequences, revision, |route_hash| {
                self.receipts.build_message_id(&receipt, connection.session.client_key, route_hash)
            });
            for sequence in receipt.legacy_calls.list_substitutes(&calls) {
                self.calls.remove_calls(&(sequence..sequence + 1));
                pending.open_call_count -= 1;
                let message = "the original of this resend may have run before its route changed";
                pending.record_drop(
                    &connection.session,
                    ErrorCode::AlreadyApplied.with_message(message).into(),
                );
            }
        }
    }

    fn schedule_stall_check(&mut self, time: Instant) {
        self.next_stall_time = Some(self.next_stall_time.map_or(time, |other| other.min(time)));
    }

    /// Takes the stalled publishes out of the limits of the active ones, so that they do not block
    /// the publishes to other cells. Beyond their own limit, MQTT 5 permits refusing them.
    fn mark_stalled_publishes(&mut self, connection: &ConnectionContext) {
        for index in 0..self.pending.len() {
            let pending = &mut self.pending[index];
            let stall_time = pending.stall_time;
            if pending.is_stalled {
                continue;
            } else if connection.now < stall_time {
                self.schedule_stall_check(stall_time);
                continue;
            }
            if pending.open_call_count > 0
                && matches!(pending.route_state, RouteState::Accepted)
                && !pending.publish.topic.starts_with(RESERVED_TOPIC_PREFIX)
            {
                pending.route_state = RouteState::Suspect(None);
                self.route_check.request_confirmation(pending.arrival_time);
            }
            if self.stalled_count < MAX_STALLED_PUBLISHES
                && self.stalled_reservation.try_resize(self.stalled_bytes + pending.byte_count)
            {
                pending.is_stalled = true;
                self.active_bytes -= pending.byte_count;
                self.stalled_count += 1;
                self.stalled_bytes += pending.byte_count;
            } else if pending.is_expendable() {
                pending.accept_routes(&connection.session);
            } else {
                let sequences = pending.sequences.clone();
                self.schedule_stall_check(stall_time);
                if connection.packets.is_version_5()
                    && (self.pending.len() - self.stalled_count > MIN_ACTIVE_PUBLISHES / 2
                        || self.active_bytes > MIN_WINDOW_BYTES / 2)
                {
                    for (sequence, outcome) in self.calls.cancel_unavailable_calls(sequences) {
                        self.handle_outcome(&connection.session, sequence, outcome);
                    }
                }
            }
        }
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
