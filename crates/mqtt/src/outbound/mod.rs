//! Connects the [`Delivery`] of a connection to its socket, its session's record and its node.
//!
//! `subscriptions` has the filters, `feeds` brings the events of their cells, and `environment` performs
//! the I/O that the state machine asks for.

mod bridge;
mod environment;
mod feeds;
mod filter;
mod filter_list;
mod group_starts;
mod legacy_progress;
mod removed_filters;
mod spare_supply;
mod subscriptions;
mod zone_writer;

use std::num::NonZeroU16;
use std::task::{Context, Poll};
use std::time::Duration;

use bridge::Bridge;
use bytes::Bytes;
use cellswarm_delivery::{CloseCause, Delivery, RecordChange, Settings};
use cellswarm_types::{CellError, CellName, ConsumerOwner, Update, UpdateKind};
use environment::{ConnectionEnvironment, Reply, Requests};
use feeds::Feeds;
pub use filter::{
    FilterSource, StoredFilter, get_group, list_topics, select_cells, split_share_name,
};
use futures_util::StreamExt;
use futures_util::future::{OptionFuture, join};
use rmqtt_codec::v5::{
    DisconnectReasonCode, Packet, PublishAck2, PublishAck2Reason, Subscribe, Unsubscribe,
};
use subscriptions::TopicSubscriptions;
use tokio::time::{Instant, sleep, timeout};

use crate::MqttServer;
use crate::connection::ConnectionContext;
use crate::session::Signal;
use crate::session_store::{EntryKey, RecordCopy, ZoneCopy, decode_value};
use crate::shedding::{CellTypeMask, RECONNECT_TIMEOUT};
use crate::wire::{CloseReason, create_release};

/// Lets the node's other tasks run during a burst.
const MAX_UPDATES_PER_POLL: usize = 128;
/// The assumed Receive Maximum in MQTT 3.1.1. With this many exchanges, Mosquitto discards publishes.
const VERSION_3_RECEIVE_MAXIMUM: usize = 20;
/// The limit on open and abandoned QoS 2 exchanges in MQTT 3.1.1.
const VERSION_3_ABANDONED_LIMIT: usize = 16;
/// The same in MQTT 5, whatever the Receive Maximum. It leaves most packet IDs free.
const MAX_ABANDONED_LIMIT: usize = 8192;
/// Bounds the size of a session's record.
const MAX_ASSIGNED_BLOCK_COUNT: usize = 1024;
/// The time that connections get to write their fallbacks.
const EARLY_FALLBACK_DURATION: Duration = Duration::from_millis(100);
/// The time that the cells get to store the progress of a connection that has ended.
const FINAL_UPDATE_TIMEOUT: Duration = Duration::from_secs(3);

impl MqttServer {
    /// Makes each connection that has pending fallbacks send them and close. Call it when this node
    /// is cut off, before its connections are reset.
    pub async fn send_fallbacks_early(self: std::sync::Arc<Self>) {
        self.registry.signal_all_clients(Signal::CutOff);
        sleep(EARLY_FALLBACK_DURATION).await;
    }
}

impl From<CloseCause> for CloseReason {
    fn from(cause: CloseCause) -> Self {
        match cause {
            CloseCause::Conflict => Self::new_takeover(),
            CloseCause::Unanswered => Self::new(
                DisconnectReasonCode::ImplementationSpecificError,
                "a value waits for a command that the client has not acknowledged; connect again",
            ),
        }
    }
}

/// What a connection knows of its session besides the record.
pub enum SessionCopy {
    Replica(RecordCopy),
    Zone(ZoneCopy),
}

pub struct Outbound {
    delivery: Delivery,
    pub subscriptions: TopicSubscriptions,
    pub feeds: Feeds,
    requests: Requests,
    bridge: Bridge,
    /// The types of the cells whose batches have arrived.
    cell_types: CellTypeMask,
    /// The zero of the timestamps of `delivery`.
    start_time: Instant,
}

impl Outbound {
    pub fn new(connection: &ConnectionContext) -> Self {
        let receive_maximum =
            usize::from(connection.receive_maximum.map_or(u16::MAX, NonZeroU16::get));
        let (exchange_capacity, abandoned_limit) = match connection.packets.is_version_5() {
            true => [(receive_maximum - 1).clamp(1, MAX_ABANDONED_LIMIT); 2].into(),
            false => (VERSION_3_RECEIVE_MAXIMUM - 1, VERSION_3_ABANDONED_LIMIT),
        };
        let subscriptions = TopicSubscriptions::new(connection);
        let delivery = Delivery::new(Settings {
            consumer_key: connection
                .record
                .is_persistent()
                .then_some(connection.session.client_key.0),
            owner: ConsumerOwner {
                epoch: connection.terms.epoch.into(),
                id: connection.terms.connection_id,
            },
            start: subscriptions.start_time,
            session_expiry: Duration::from_secs(connection.terms.expiry_seconds.into()),
            receive_maximum,
            exchange_capacity,
            abandoned_limit,
            reclaim_threshold: MAX_ASSIGNED_BLOCK_COUNT,
            has_zone: connection.session.server.control.node().get_zone().is_some(),
        });
        Self {
            delivery,
            subscriptions,
            feeds: Feeds::new(connection),
            requests: Requests::default(),
            bridge: Bridge::default(),
            cell_types: CellTypeMask::default(),
            start_time: connection.now,
        }
    }

    fn split_environment<'a>(
        &'a mut self,
        connection: &'a mut ConnectionContext,
    ) -> (&'a mut Delivery, ConnectionEnvironment<'a>) {
        let Self { delivery, subscriptions, requests, bridge, start_time, .. } = self;
        let start_time = *start_time;
        (
            delivery,
            ConnectionEnvironment {
                connection,
                subscriptions,
                requests,
                bridge,
                start_time,
                holds_packets: false,
            },
        )
    }

    /// Uses a copy of a record that is not loaded.
    pub fn load_record_copy(
        &mut self,
        connection: &mut ConnectionContext,
        copy: SessionCopy,
    ) -> Result<(), CellError> {
        match copy {
            SessionCopy::Replica(copy) => {
                self.load_packet_ids(&copy.entries)?;
                self.subscriptions.load_copy(connection, &mut self.feeds, &copy, FilterSource::Copy)
            }
            SessionCopy::Zone(copy) => {
                self.load_packet_ids(&copy.entries)?;
                self.subscriptions.load_zone_copy(connection, &mut self.feeds, copy)
            }
        }
    }

    pub fn load_record(
        &mut self,
        connection: &mut ConnectionContext,
        entries: &[(EntryKey, Bytes)],
    ) -> Result<(), CellError> {
        self.load_packet_ids(entries)?;
        if entries.iter().any(|(key, _)| *key == EntryKey::Gap) {
            self.delivery.mark_session_gap();
        }
        self.subscriptions.load_record(connection, &mut self.feeds, entries)
    }

    fn load_packet_ids(&mut self, entries: &[(EntryKey, Bytes)]) -> Result<(), CellError> {
        let packet_ids = &mut self.delivery.packet_ids;
        for (key, value) in entries {
            match *key {
                EntryKey::PacketIdBlock(index) => {
                    let cell: CellName = decode_value(value)?;
                    packet_ids.load_entry(RecordChange::Block { index, cell: Some(&cell) });
                }
                EntryKey::AbandonedIds(page_index) => {
                    packet_ids.load_entry(RecordChange::AbandonedIds {
                        page_index,
                        page: decode_value(value)?,
                    })
                }
                EntryKey::ResentIds(page_index) => packet_ids
                    .load_entry(RecordChange::ResentIds { page_index, page: decode_value(value)? }),
                EntryKey::Delivery(packet_id) => packet_ids.exclude_id(packet_id),
                _ => {}
            }
        }
        Ok(())
    }

    pub fn handle_subscribe(&mut self, connection: &mut ConnectionContext, subscribe: Subscribe) {
        let mut options = subscribe.topic_filters.iter().map(|(_, options)| options);
        self.bridge.is_version_5_bridge |=
            options.any(|options| options.no_local && options.retain_as_published);
        self.requests.group_search = None;
        self.subscriptions.handle_subscribe(
            connection,
            (&mut self.feeds, &mut self.delivery),
            subscribe,
        );
    }

    pub fn handle_unsubscribe(
        &mut self,
        connection: &mut ConnectionContext,
        unsubscribe: Unsubscribe,
    ) {
        self.subscriptions.handle_unsubscribe(connection, unsubscribe);
    }

    pub fn refresh_routes(&mut self, connection: &ConnectionContext) {
        self.subscriptions.refresh_routes(connection, &mut self.feeds);
    }

    /// Handles a PUBREC that reports success.
    pub fn handle_receipt(&mut self, connection: &mut ConnectionContext, packet_id: NonZeroU16) {
        let (delivery, mut environment) = self.split_environment(connection);
        if !delivery.handle_receipt(&mut environment, packet_id) {
            let reason_code = PublishAck2Reason::PacketIdNotFound;
            connection.packets.queue_packet(Packet::PublishRelease(PublishAck2 {
                reason_code,
                ..create_release(packet_id)
            }));
        }
    }

    /// Handles PUBACK, PUBCOMP, or a PUBREC that reports a failure.
    pub fn handle_completion(&mut self, connection: &mut ConnectionContext, packet_id: NonZeroU16) {
        let (delivery, mut environment) = self.split_environment(connection);
        delivery.handle_completion(&mut environment, packet_id);
    }

    pub fn has_pending_fallback(&self) -> bool {
        self.delivery.has_pending_fallback()
    }

    /// True if some event is not yet acknowledged.
    pub fn has_backlog(&self) -> bool {
        self.delivery.has_backlog()
    }

    /// False if the client could miss a command while it reconnects. A pattern would be read from every node.
    pub fn tolerates_reconnection(&self, connection: &ConnectionContext) -> bool {
        let queues_commands = u64::from(connection.terms.expiry_seconds)
            >= RECONNECT_TIMEOUT.as_secs()
            && !self.subscriptions.has_qos_0_filter();
        !self.feeds.has_pattern()
            && (queues_commands
                || !connection.session.server.shedder.has_command_type(self.cell_types))
    }

    /// True if every cell is available, and no event, fallback or SUBACK is pending.
    pub fn is_idle(&self) -> bool {
        !(self.has_backlog()
            || self.has_pending_fallback()
            || self.feeds.is_starting()
            || self.feeds.has_unavailable_feed()
            || self.subscriptions.has_pending_acknowledgement())
    }

    /// Returns the memory that depends on the connection's events.
    pub fn count_bytes(&self) -> usize {
        self.delivery.count_bytes() + self.feeds.count_received_bytes() + self.bridge.count_bytes()
    }

    pub fn send_fallbacks_early(&mut self, connection: &mut ConnectionContext) {
        let (delivery, mut environment) = self.split_environment(connection);
        delivery.send_fallbacks(&mut environment, true);
    }

    /// Stores the progress of a connection that has ended, so that no acknowledged command is sent again.
    pub fn store_progress(
        mut self: Box<Self>,
        connection: &mut ConnectionContext,
    ) -> impl Future<Output = ()> + use<> {
        self.requests = Requests::default();
        let (delivery, mut environment) = self.split_environment(connection);
        delivery.store_final_progress(&mut environment);
        let zone_write = OptionFuture::from(self.subscriptions.finish_zone_copy(connection));
        let requests = futures_util::stream::iter(self.requests.futures).flatten();
        async { _ = timeout(FINAL_UPDATE_TIMEOUT, join(requests.count(), zone_write)).await }
    }

    pub fn poll_progress(
        &mut self,
        context: &mut Context,
        connection: &mut ConnectionContext,
    ) -> Result<(), CloseReason> {
        let is_bridge = self.bridge.is_bridge(connection);
        if self.subscriptions.apply_changes(
            connection,
            &mut self.feeds,
            &mut self.delivery,
            is_bridge,
        ) {
            let (delivery, mut environment) = self.split_environment(connection);
            delivery.handle_selection_change(&mut environment);
        }
        self.subscriptions.poll_zone_copy(context, connection);
        environment::request_throttling_wake(connection);
        for _ in 0..MAX_UPDATES_PER_POLL {
            while self.poll_reply(context, connection)? {}
            self.advance_delivery(connection)?;
            let has_written = !connection.packets.has_write_capacity()
                && connection.packets.poll_flush(context).is_ready();
            // The first poll of a new request submits it.
            if has_written || self.poll_reply(context, connection)? {
                continue;
            }
            if !self.delivery.has_capacity() || !self.poll_update(context, connection)? {
                return self.feeds.check_pattern_deadline(connection);
            }
        }
        self.advance_delivery(connection)?;
        context.waker().wake_by_ref();
        Ok(())
    }

    fn advance_delivery(&mut self, connection: &mut ConnectionContext) -> Result<(), CloseReason> {
        let (delivery, environment) = self.split_environment(connection);
        let is_registering = delivery.is_registering(&environment);
        let holds_packets =
            self.subscriptions.send_acknowledgements(connection, &self.feeds, is_registering);
        self.subscriptions.acknowledge_removals(connection, &self.delivery);
        let (delivery, environment) = self.split_environment(connection);
        let mut environment = ConnectionEnvironment { holds_packets, ..environment };
        let result = delivery.advance(&mut environment);
        if result == Err(CloseCause::Unanswered) {
            delivery.send_fallbacks(&mut environment, true);
        } else if holds_packets && is_registering && !delivery.is_registering(&environment) {
            connection.request_wake(connection.now);
        }
        Ok(result?)
    }

    /// Returns false if no cell has replied.
    fn poll_reply(
        &mut self,
        context: &mut Context,
        connection: &mut ConnectionContext,
    ) -> Result<bool, CloseReason> {
        let Some(reply) = self.requests.poll_reply(context)? else { return Ok(false) };
        let (delivery, mut environment) = self.split_environment(connection);
        match reply {
            Reply::Consumer(key, reply)
                if delivery.needs_group_start(&environment, key, &reply) =>
            {
                environment.request_group_start(key, reply)
            }
            Reply::Consumer(key, reply) => delivery.handle_reply(&mut environment, key, *reply)?,
            Reply::Group(key, reply, start) => {
                delivery.handle_group_start(key, start);
                delivery.handle_reply(&mut environment, key, *reply)?
            }
            Reply::Events(batch) => {
                environment.clear_ended_values(&batch);
                delivery.handle_read(&mut environment, *batch)
            }
            Reply::SpareBlocks(numbers) => {
                delivery.handle_spare_blocks(numbers);
                // The next write shows whether the zone needs more.
                self.subscriptions.mark_zone_copy_outdated();
            }
        }
        Ok(true)
    }

    /// Returns false if no feed has an update.
    fn poll_update(
        &mut self,
        context: &mut Context,
        connection: &mut ConnectionContext,
    ) -> Result<bool, CloseReason> {
        let Poll::Ready(update) = self.feeds.poll_update(context, connection)? else {
            return Ok(false);
        };
        if let Some(Update { subscription, kind: UpdateKind::Batch(batch) }) = update
            && connection.session.credential.covers_cell(&batch.cell)
        {
            connection.session.server.shedder.record_batch(&batch, &mut self.cell_types);
            let (delivery, mut environment) = self.split_environment(connection);
            environment.clear_ended_values(&batch);
            delivery.handle_batch(&mut environment, subscription.index().wrapping_add(1), batch);
        }
        Ok(true)
    }
}
