//! The state machine of one authenticated connection. It needs one task and one timer.
//!
//! # Invariant
//!
//! Neither overload nor an unavailable cell closes a connection. It stops reading instead, and keeps
//! the client's keep-alive satisfied. The exception is a client whose deliveries or will depend on
//! packets behind more publishes than the node can hold. An idle connection may also be shed.

use std::num::NonZeroU16;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::Duration;

use cellswarm_types::prefetch::prefetch_memory;
use cellswarm_types::{CellError, ErrorCode};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture};
use rmqtt_codec::types::QoS;
use rmqtt_codec::v5::{Disconnect, DisconnectReasonCode, Packet, PublishAck, PublishAck2};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::drops::DropReason;
use crate::epoch::ConnectionEpoch;
use crate::inbound::{CALL_TIMEOUT, PacketHandling, PublishQueue};
use crate::outbound::{Outbound, SessionCopy};
use crate::output_memory::OutputMemory;
use crate::session::{Session, Signal};
use crate::session_store::{EntryKey, RecordEvent, RecordWriter, ZoneCopy};
use crate::shedding::{CLIENT_CLOSE_TIMEOUT, SheddingState};
use crate::termination::Termination;
use crate::wire::{CloseReason, FixedHeader, PacketStream, is_failure_code};

/// A cell remembers a newer connection of the client for 10 minutes. A node that was suspended for
/// the sum of these two durations closes the connection without reading what arrived before.
const MAX_WAKE_INTERVAL: Duration = Duration::from_secs(120);
const MAX_WAKE_LATENESS: Duration = Duration::from_secs(120);
/// Lets the node's other tasks run during a flood.
const MAX_PACKETS_PER_POLL: usize = 64;
/// After [`CALL_TIMEOUT`], publishes at QoS 0 and with MQTT 5 make room by themselves.
const DISCARD_TIMEOUT: Duration = CALL_TIMEOUT.saturating_add(Duration::from_secs(2));

/// Finds a takeover whose node failed before it notified this one.
const MEAN_VERIFICATION_INTERVAL: Duration = Duration::from_secs(120);

/// An isolated node that knows none of a session's filters waits this long for the client to use it.
const FIRST_USE_TIMEOUT: Duration = Duration::from_secs(1);

/// What the handshake has settled.
#[derive(Clone, Copy)]
pub struct SessionTerms {
    pub connection_id: u64,
    pub epoch: ConnectionEpoch,
    pub expiry_seconds: u32,
    /// True if CONNACK has reported a session.
    pub is_resumed: bool,
    /// True if CONNECT has the flag or the will of a bridge.
    pub is_bridge: bool,
}

/// What the inbound and the outbound half of a connection share.
pub struct ConnectionContext {
    pub session: Arc<Session>,
    pub packets: PacketStream,
    pub record: RecordWriter,
    pub terms: SessionTerms,
    pub receive_maximum: Option<NonZeroU16>,
    /// Since when every poll has left packets of the client unread.
    pub throttled_since: Option<Instant>,
    /// The time of the current poll.
    pub now: Instant,
    /// The earliest time that was requested during the current poll.
    wake_time: Instant,
    timer: Pin<Box<Sleep>>,
}

impl ConnectionContext {
    pub fn new(
        session: Arc<Session>,
        packets: PacketStream,
        record: RecordWriter,
        terms: SessionTerms,
        receive_maximum: Option<NonZeroU16>,
    ) -> Self {
        let now = Instant::now();
        Self {
            session,
            packets,
            record,
            terms,
            receive_maximum,
            throttled_since: None,
            now,
            wake_time: now,
            timer: Box::pin(sleep_until(now)),
        }
    }

    /// Requests a poll at `time` or earlier. Each poll must repeat the request.
    pub fn request_wake(&mut self, time: Instant) {
        self.wake_time = self.wake_time.min(time);
    }

    pub fn start_poll(&mut self) {
        self.now = Instant::now();
        self.wake_time = self.now + MAX_WAKE_INTERVAL;
    }

    /// A timer that is too early stays, so that traffic does not reset it for each packet.
    pub fn finish_poll(&mut self, context: &mut Context) {
        if self.timer.deadline() <= self.now || self.wake_time < self.timer.deadline() {
            self.timer.as_mut().reset(self.wake_time);
        }
        if self.timer.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum ReadState {
    AwaitingClient,
    /// A queue or the memory budget is full.
    Throttled,
    Closed,
}

pub struct Connection {
    shared: ConnectionContext,
    publishes: PublishQueue,
    /// `None` until the client has a subscription.
    outbound: Option<Box<Outbound>>,
    output_memory: OutputMemory,
    termination: Termination,
    /// Zero disables the timeout.
    keep_alive: Duration,
    /// When the last packet arrived, or reading was last throttled.
    last_read_time: Instant,
    last_ping_response_time: Instant,
    next_verification_time: Instant,
    read_state: ReadState,
    shedding_state: SheddingState,
    /// Set while the filters are unknown, and the client has neither subscribed nor published.
    first_use_deadline: Option<Instant>,
    /// Set while the session has resumed without any copy, and its zone has yet to answer.
    zone_read: Option<BoxFuture<'static, Option<ZoneCopy>>>,
}

pub fn convert_record_error(error: CellError) -> CloseReason {
    if error.code == ErrorCode::Conflict { CloseReason::new_takeover() } else { error.into() }
}

fn draw_verification_time(now: Instant) -> Instant {
    now + MEAN_VERIFICATION_INTERVAL.mul_f64(rand::random_range(0.5..1.5))
}

impl Connection {
    pub fn new(
        mut shared: ConnectionContext,
        publishes: PublishQueue,
        termination: Termination,
        keep_alive: Duration,
        record_copy: Option<SessionCopy>,
    ) -> Self {
        shared.session.server.metrics.connections.inc();
        let outbound = record_copy.and_then(|copy| {
            let mut outbound = Box::new(Outbound::new(&shared));
            outbound.load_record_copy(&mut shared, copy).is_ok().then_some(outbound)
        });
        let has_unknown_filters =
            outbound.is_none() && shared.session.relies_on_stored_session.load(Ordering::Relaxed);
        let Session { server, client_key, lacks_zone_copy, .. } = &*shared.session;
        Self {
            zone_read: (lacks_zone_copy.load(Ordering::Relaxed))
                .then(|| server.clone().wait_for_zone_copy(*client_key).boxed()),
            first_use_deadline: has_unknown_filters.then(|| shared.now + FIRST_USE_TIMEOUT),
            last_read_time: shared.now,
            last_ping_response_time: shared.now,
            next_verification_time: draw_verification_time(shared.now),
            output_memory: OutputMemory::new(&shared),
            shared,
            publishes,
            outbound,
            termination,
            keep_alive,
            read_state: ReadState::AwaitingClient,
            shedding_state: SheddingState::NotSelected,
        }
    }

    /// Returns `Ok` when the client has closed the connection.
    pub fn poll_exchange(&mut self, context: &mut Context) -> Poll<Result<(), CloseReason>> {
        prefetch_memory(self);
        prefetch_memory(&*self.shared.session);
        prefetch_memory(&*self.shared.timer);
        self.outbound.as_deref().into_iter().for_each(prefetch_memory);
        self.publishes.prefetch_queues();
        self.shared.start_poll();
        if self.shared.now > self.shared.timer.deadline() + MAX_WAKE_LATENESS {
            return Err(CloseReason::new(
                DisconnectReasonCode::ServerBusy,
                "the node was suspended",
            ))
            .into();
        }
        if let SheddingState::Closing { deadline, .. } = self.shedding_state {
            return self.poll_client_close(context, deadline).map(Ok);
        }
        self.handle_signals(context)?;
        if self.next_verification_time <= self.shared.now {
            self.next_verification_time = draw_verification_time(self.shared.now);
            self.shared.record.request_verification();
        }
        self.poll_record(context)?;
        self.read_state = self.read_packets(context)?;
        if self.read_state == ReadState::Throttled {
            self.shared.packets.record_read_pause();
        }
        self.shared.throttled_since = (self.read_state == ReadState::Throttled)
            .then(|| self.shared.throttled_since.unwrap_or(self.shared.now));
        // The end of the stream is behind publishes that cannot run, and the will must not wait for them.
        let is_unreadable =
            self.read_state == ReadState::Throttled && self.publishes.has_unavailable_cell();
        if self.read_state == ReadState::Closed
            || (is_unreadable && self.shared.packets.has_write_failed())
        {
            return Ok(()).into();
        }
        let was_full = self.is_any_queue_full();
        self.publishes.poll_progress(context, &mut self.shared)?;
        self.publishes.check_discarded_publishes()?;
        if let Some(outbound) = &mut self.outbound {
            outbound.poll_progress(context, &mut self.shared)?;
        }
        self.check_keep_alive()?;
        self.check_first_use()?;
        self.check_zone_copy(context)?;
        let was_write_blocked = !self.shared.packets.has_write_capacity();
        _ = self.shared.packets.poll_flush(context);
        if self.poll_record(context)?
            || (was_full && !self.is_any_queue_full())
            || (was_write_blocked && self.shared.packets.has_write_capacity())
        {
            context.waker().wake_by_ref();
        }
        self.output_memory.charge_output(&mut self.shared, self.outbound.as_deref())?;
        if self.shedding_state == SheddingState::Candidate {
            self.shed_connection_if_idle(context);
        }
        self.shared.finish_poll(context);
        Poll::Pending
    }

    /// Closes this side, so that the client chooses a node again, unless that would interrupt an exchange.
    fn shed_connection_if_idle(&mut self, context: &Context) {
        let (shared, outbound) = (&mut self.shared, self.outbound.as_deref());
        let is_idle = self.read_state == ReadState::AwaitingClient
            && self.publishes.is_empty()
            && self.publishes.receipts.count_open_exchanges() == 0
            && shared.record.is_idle()
            && shared.packets.is_idle()
            && outbound.is_none_or(Outbound::is_idle);
        if !is_idle {
            return;
        }
        self.shedding_state = SheddingState::NotSelected;
        let Session { server, client_key, client_label, has_client_id, .. } = &*shared.session;
        // Without a client ID, the node could not tell that the client has returned. A bridge
        // would publish its retained messages again.
        if *has_client_id
            && !shared.terms.is_bridge
            && outbound.is_none_or(|outbound| outbound.tolerates_reconnection(shared))
            && server.shedder.try_shed_client(shared.now, *client_key)
        {
            tracing::info!(client = &**client_label, "shedding an MQTT connection");
            server.metrics.shed_connections.inc();
            // It gets no DISCONNECT, because libmosquitto does not connect again after one.
            let deadline = shared.now + CLIENT_CLOSE_TIMEOUT;
            self.shedding_state = SheddingState::Closing { deadline, is_skipping: false };
            self.termination.is_shed = true;
            context.waker().wake_by_ref();
        }
    }

    /// Reads what a shed client has sent before it saw the end of the stream.
    fn poll_client_close(&mut self, context: &mut Context, deadline: Instant) -> Poll<()> {
        _ = self.shared.packets.poll_shutdown(context);
        let (read_state, was_full) = (self.read_packets(context), self.publishes.is_full());
        if matches!(read_state, Ok(ReadState::Closed) | Err(_))
            || self.publishes.poll_progress(context, &mut self.shared).is_err()
            || deadline <= self.shared.now
        {
            return Poll::Ready(());
        } else if was_full && !self.publishes.is_full() {
            context.waker().wake_by_ref();
        }
        self.shared.request_wake(deadline);
        self.shared.finish_poll(context);
        Poll::Pending
    }

    pub async fn close_connection(self: Box<Self>, result: Result<(), CloseReason>) {
        let Self { mut shared, mut publishes, outbound, output_memory, termination, .. } = *self;
        shared.session.record_close();
        publishes.receipts.restore_uncompleted(&mut shared.record);
        let final_updates = outbound.map(|mut outbound| {
            // The client may reach no other node before its values expire.
            if result == Err(CloseReason::new_isolation()) {
                outbound.send_fallbacks_early(&mut shared);
            }
            outbound.store_progress(&mut shared)
        });
        drop(output_memory);
        let closing = termination.close_connection(&mut shared, publishes, result.err());
        tokio::join!(OptionFuture::from(final_updates), closing);
        shared.session.server.metrics.connections.dec();
    }

    fn handle_signals(&mut self, context: &Context) -> Result<(), CloseReason> {
        let session = &self.shared.session;
        let is_stateful = self.termination.has_declared_will || self.shared.record.is_persistent();
        for signal in session.take_signals(context) {
            match signal {
                Signal::Shutdown => {
                    return Err(CloseReason::new(
                        DisconnectReasonCode::ServerShuttingDown,
                        "the node is stopping",
                    ));
                }
                Signal::Superseded => {
                    self.termination.will = None;
                    return Err(CloseReason::new_takeover());
                }
                Signal::VerifyStatefulOwnership if !is_stateful => {}
                Signal::VerifyStatelessOwnership if is_stateful => {}
                Signal::VerifyOwnership
                | Signal::VerifyStatefulOwnership
                | Signal::VerifyStatelessOwnership => _ = self.shared.record.request_verification(),
                Signal::CatalogChanged if session.credential.is_revoked() => {
                    return Err(CloseReason::new(
                        DisconnectReasonCode::NotAuthorized,
                        "the token is revoked",
                    ));
                }
                Signal::CatalogChanged => {
                    self.outbound
                        .iter_mut()
                        .for_each(|outbound| outbound.refresh_routes(&self.shared));
                }
                Signal::Isolated
                    if self
                        .outbound
                        .as_ref()
                        .is_some_and(|outbound| outbound.feeds.has_unavailable_feed()) =>
                {
                    return Err(CloseReason::new_isolation());
                }
                Signal::CutOff
                    if self
                        .outbound
                        .as_ref()
                        .is_some_and(|outbound| outbound.has_pending_fallback()) =>
                {
                    return Err(CloseReason::new_isolation());
                }
                Signal::Isolated | Signal::CutOff => {}
                Signal::ShedIfIdle => self.shedding_state = SheddingState::Candidate,
            }
        }
        Ok(())
    }

    /// Returns true if the record has loaded or committed something.
    fn poll_record(&mut self, context: &mut Context) -> Result<bool, CloseReason> {
        let mut has_progress = false;
        while let Poll::Ready(event) = self.shared.record.poll_event(context) {
            has_progress = true;
            let RecordEvent::Loaded(entries) = event.map_err(convert_record_error)? else {
                continue;
            };
            self.shared.session.signal_other_connections();
            for (key, value) in &entries {
                if let EntryKey::Receipt(packet_id) = key {
                    self.publishes.receipts.load_receipt(*packet_id, value)?;
                }
            }
            if self.outbound.is_some() || !entries.is_empty() {
                let (outbound, shared) = self.get_outbound();
                outbound.load_record(shared, &entries)?;
            }
        }
        if let Some(time) =
            self.shared.record.get_stall_time().filter(|&time| time > self.shared.now)
        {
            self.shared.request_wake(time);
        }
        Ok(has_progress)
    }

    fn get_outbound(&mut self) -> (&mut Outbound, &mut ConnectionContext) {
        (self.outbound.get_or_insert_with(|| Outbound::new(&self.shared).into()), &mut self.shared)
    }

    fn is_subscription_queue_full(&self) -> bool {
        self.shared.record.is_full()
            || self.outbound.as_ref().is_some_and(|outbound| outbound.subscriptions.is_full())
    }

    fn is_any_queue_full(&self) -> bool {
        self.publishes.is_full() || self.is_subscription_queue_full()
    }

    fn read_packets(&mut self, context: &mut Context) -> Result<ReadState, CloseReason> {
        if self.read_state == ReadState::Throttled {
            self.last_read_time = self.shared.now;
            self.shared.session.record_contact(self.shared.now);
        }
        for _ in 0..MAX_PACKETS_PER_POLL {
            if !self.shared.packets.has_response_capacity() {
                return Ok(ReadState::AwaitingClient);
            }
            let Poll::Ready(header) = self.shared.packets.poll_header(context)? else {
                return Ok(ReadState::AwaitingClient);
            };
            let Some(header) = header else { return Ok(ReadState::Closed) };
            let is_filter_starting =
                |outbound: &Outbound| outbound.subscriptions.is_filter_starting(self.shared.now);
            if (header.is_subscription_change() && self.is_subscription_queue_full())
                || ((header.is_publish() || header.is_unsubscribe())
                    && self.outbound.as_deref().is_some_and(is_filter_starting))
            {
                return Ok(ReadState::Throttled);
            }
            let discard_timeout = self.get_discard_timeout();
            let handling =
                self.publishes.select_handling(&mut self.shared, header, discard_timeout);
            if handling == PacketHandling::Wait {
                return Ok(ReadState::Throttled);
            }
            let skips_payload = handling == PacketHandling::Discard;
            let Poll::Ready(packet) =
                self.shared.packets.poll_packet(context, header, skips_payload)?
            else {
                return Ok(ReadState::AwaitingClient);
            };
            let Some(packet) = packet else { return Ok(ReadState::Closed) };
            self.shared.session.record_packet(self.shared.now);
            match packet {
                Packet::Disconnect(disconnect) => {
                    return self.handle_disconnect(&disconnect).map(|()| ReadState::Closed);
                }
                packet => self.handle_packet(packet, header, handling)?,
            }
            self.publishes.poll_resolution(context, &mut self.shared);
            self.publishes.release_packet_memory();
            self.last_read_time = self.shared.now;
        }
        context.waker().wake_by_ref();
        Ok(ReadState::AwaitingClient)
    }

    /// Returns how long publishes that cannot start may hide the client's acknowledgements, or the
    /// silence that triggers its will.
    fn get_discard_timeout(&self) -> Option<Duration> {
        if self.outbound.as_ref().is_some_and(|outbound| outbound.has_backlog()) {
            return Some(DISCARD_TIMEOUT);
        }
        (self.termination.will.is_some() && !self.keep_alive.is_zero())
            .then(|| DISCARD_TIMEOUT.max(self.keep_alive))
    }

    fn handle_packet(
        &mut self,
        packet: Packet,
        header: FixedHeader,
        handling: PacketHandling,
    ) -> Result<(), CloseReason> {
        // The client resends a publish that has no acknowledgement, and later ones must not pass it.
        if let SheddingState::Closing { is_skipping, .. } = &mut self.shedding_state {
            let Packet::Publish(publish) = &packet else { return Ok(()) };
            *is_skipping |= publish.qos != QoS::AtMostOnce;
            if *is_skipping {
                let message = "this node has shed the connection to spread its load";
                let reason = DropReason::new("connection_closed", message);
                self.shared.session.record_dropped_publish(&publish.topic, &reason);
                return Ok(());
            }
        }
        match packet {
            Packet::Publish(publish) => {
                self.first_use_deadline = None;
                self.publishes.push_publish(&mut self.shared, publish, header, handling)?
            }
            Packet::PublishRelease(release) => {
                self.publishes.handle_release(&mut self.shared, release.packet_id)?
            }
            Packet::PingRequest => self.send_ping_response(),
            packet => self.handle_subscriber_packet(packet)?,
        }
        Ok(())
    }

    fn handle_subscriber_packet(&mut self, packet: Packet) -> Result<(), CloseReason> {
        self.first_use_deadline.take_if(|_| matches!(packet, Packet::Subscribe(_)));
        let (outbound, shared) = self.get_outbound();
        match packet {
            Packet::PublishReceived(ack) if !is_failure_code(ack.reason_code) => {
                outbound.handle_receipt(shared, ack.packet_id)
            }
            Packet::PublishAck(PublishAck { packet_id, .. })
            | Packet::PublishReceived(PublishAck { packet_id, .. })
            | Packet::PublishComplete(PublishAck2 { packet_id, .. }) => {
                outbound.handle_completion(shared, packet_id)
            }
            Packet::Subscribe(subscribe) if subscribe.id.is_some() => {
                let code = DisconnectReasonCode::SubscriptionIdentifiersNotSupported;
                return Err(CloseReason::new(code, "subscription identifiers are not available"));
            }
            Packet::Subscribe(subscribe) => {
                shared.session.relies_on_stored_session.store(false, Ordering::Relaxed);
                outbound.handle_subscribe(shared, subscribe)
            }
            Packet::Unsubscribe(unsubscribe) => outbound.handle_unsubscribe(shared, unsubscribe),
            _ => {
                return Err(CloseReason::new_protocol_error(
                    "the packet type is not valid in this state",
                ));
            }
        }
        Ok(())
    }

    fn handle_disconnect(&mut self, disconnect: &Disconnect) -> Result<(), CloseReason> {
        self.publishes.receipts.discard_completions();
        if let Some(expiry_seconds) = disconnect.session_expiry_interval_secs {
            self.termination.set_expiry(expiry_seconds)?;
        }
        if disconnect.reason_code == DisconnectReasonCode::NormalDisconnection {
            self.termination.will = None;
        }
        Ok(())
    }

    fn send_ping_response(&mut self) {
        self.shared.packets.queue_packet(Packet::PingResponse);
        self.last_ping_response_time = self.shared.now;
    }

    /// Sends a client that this node cannot serve to another node.
    fn check_first_use(&mut self) -> Result<(), CloseReason> {
        self.first_use_deadline.take_if(|_| self.shared.record.is_loaded());
        let Some(deadline) = &mut self.first_use_deadline else { return Ok(()) };
        if *deadline <= self.shared.now {
            if self.shared.session.server.is_isolated() {
                return Err(CloseReason::new_isolation());
            }
            *deadline = self.shared.now + FIRST_USE_TIMEOUT;
        }
        self.shared.request_wake(*deadline);
        Ok(())
    }

    /// Fails once the zone proves to have filters that this connection lacks. The next one loads them.
    fn check_zone_copy(&mut self, context: &mut Context) -> Result<(), CloseReason> {
        self.zone_read.take_if(|_| self.shared.record.is_loaded());
        let Some(Poll::Ready(copy)) = self.zone_read.as_mut().map(|read| read.poll_unpin(context))
        else {
            return Ok(());
        };
        self.zone_read = None;
        let is_known = |text: &str| {
            self.outbound.as_ref().is_some_and(|outbound| outbound.subscriptions.has_filter(text))
        };
        if copy.iter().flat_map(|copy| &copy.filters).all(|(text, ..)| is_known(text)) {
            return Ok(());
        }
        let message = "the session's filters were unavailable at CONNECT; connect again";
        Err(CloseReason::new(DisconnectReasonCode::ImplementationSpecificError, message))
    }

    fn check_keep_alive(&mut self) -> Result<(), CloseReason> {
        let (now, timeout) = (self.shared.now, self.keep_alive * 3 / 2);
        if self.keep_alive.is_zero() {
            return Ok(());
        } else if self.read_state == ReadState::Throttled {
            // The client's PINGREQ waits behind the unread packets, so it is answered in advance.
            if now >= self.last_ping_response_time + self.keep_alive / 2 {
                self.send_ping_response();
            }
            self.shared.request_wake(self.last_ping_response_time + self.keep_alive / 2);
        } else if now < self.last_read_time + timeout {
            self.shared.request_wake(self.last_read_time + timeout);
        } else {
            return Err(CloseReason::new(
                DisconnectReasonCode::KeepAliveTimeout,
                format!("no packet arrived for {timeout:?}"),
            ));
        }
        Ok(())
    }
}
