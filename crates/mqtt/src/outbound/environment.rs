//! Performs the I/O of a [`cellswarm_delivery::Delivery`].

use std::num::{NonZeroU16, NonZeroU32};
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use cellswarm_api::{EVENT_GAP_PROPERTY, EVENT_ID_PROPERTY, headers};
use cellswarm_control::{Control, Deadline};
use cellswarm_delivery::{
    DropCause, Environment, FilterStart, GroupStart, Match, Message, Qos, QueueKey, RecordChange,
    RecordStatus, Uncertainty,
};
use cellswarm_types::{
    CellError, CellName, CellSelector, ClockReading, ConsumerReply, ConsumerRequest, ErrorCode,
    Event, EventBatch, EventPosition, Interest, Operation, SwarmTime, Timestamp, UpdateKind,
};
use futures_util::future::{BoxFuture, Shared};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use rmqtt_codec::types::{Publish, QoS};
use rmqtt_codec::v5::{Packet, PublishProperties};
use tokio::time::{Instant, sleep};

use super::bridge::Bridge;
use super::filter::list_topics;
use super::group_starts::{GroupStarts, find_group_starts};
use super::subscriptions::TopicSubscriptions;
use crate::connection::ConnectionContext;
use crate::drops::DropReason;
use crate::pattern::is_deliverable_topic;
use crate::payload::convert_outbound_payload;
use crate::retry::{OPERATION_TIMEOUT, retry_transient};
use crate::session_store::{EntryKey, take_spare_blocks};
use crate::wire::create_release;

/// From then on, values go out at QoS 0 while the client's packets wait behind its publishes.
const THROTTLING_TIMEOUT: Duration = Duration::from_secs(1);
/// Nodes exchange their timelines at least every 2 s.
const TIMELINE_TIMEOUT: Duration = Duration::from_secs(3);
const TIMELINE_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub enum Reply {
    Consumer(QueueKey, Box<ConsumerReply>),
    Group(QueueKey, Box<ConsumerReply>, GroupStart),
    Events(Box<EventBatch>),
    SpareBlocks(Range<u16>),
}

/// The requests to cells that are in flight. An idle connection has no allocation for them.
#[derive(Default)]
pub struct Requests {
    pub futures: Option<FuturesUnordered<BoxFuture<'static, Result<Reply, CellError>>>>,
    /// It has started after the last SUBSCRIBE, and serves all cells.
    pub group_search: Option<Shared<BoxFuture<'static, Arc<GroupStarts>>>>,
}

impl Requests {
    fn start_request(
        &mut self,
        request: impl Future<Output = Result<Reply, CellError>> + Send + 'static,
    ) {
        self.futures.get_or_insert_default().push(request.boxed());
    }

    pub fn poll_reply(&mut self, context: &mut Context) -> Result<Option<Reply>, CellError> {
        match self.futures.as_mut().map(|requests| requests.poll_next_unpin(context)) {
            Some(Poll::Ready(Some(result))) => return result.map(Some),
            Some(Poll::Ready(None)) => *self = Self::default(),
            Some(Poll::Pending) | None => {}
        }
        Ok(None)
    }
}

async fn access_consumer(
    control: Arc<Control>,
    cell: CellName,
    request: ConsumerRequest,
) -> Result<ConsumerReply, CellError> {
    let submit_operation = || {
        let operation = Operation::AccessConsumer(request.clone().into());
        control.swarm.submit_operation(cell.clone(), operation, Deadline::after(OPERATION_TIMEOUT))
    };
    let reply: ConsumerReply = match retry_transient(submit_operation).await {
        Err(error) if error.code == ErrorCode::UnknownCell => ConsumerReply::default(),
        result => result?.decode_body()?,
    };
    // The host has an upper bound of the age of these commands, so this node only lacks a timeline.
    let has_undated_expiry = || {
        let mut expiries = reply.commands.iter().filter_map(|command| command.expiry.as_deref());
        expiries.any(|expiry| control.node().read_clock().has_unknown_outage_since(expiry.start))
    };
    let deadline = Instant::now() + TIMELINE_TIMEOUT;
    while has_undated_expiry() && Instant::now() < deadline {
        sleep(TIMELINE_POLL_INTERVAL).await;
    }
    Ok(reply)
}

/// Returns the current values of `cell`, and its events from `start` on. Waits while it is unavailable.
async fn read_events(
    control: Arc<Control>,
    cell: CellName,
    start: EventPosition,
) -> Result<EventBatch, CellError> {
    let mut subscriber = control.node().create_subscriber();
    subscriber.subscribe(Interest {
        start,
        includes_current_values: true,
        ..Interest::new(CellSelector::Cell(cell))
    });
    loop {
        if let UpdateKind::Batch(batch) = subscriber.receive_update().await?.kind {
            return Ok(batch);
        }
    }
}

pub struct ConnectionEnvironment<'a> {
    pub connection: &'a mut ConnectionContext,
    pub subscriptions: &'a TopicSubscriptions,
    pub requests: &'a mut Requests,
    pub bridge: &'a mut Bridge,
    /// The zero of all timestamps.
    pub start_time: Instant,
    /// True while a SUBACK must precede further packets.
    pub holds_packets: bool,
}

impl ConnectionEnvironment<'_> {
    fn convert_to_timestamp(&self, time: Instant) -> Timestamp {
        Timestamp::default() + (time - self.start_time)
    }

    /// Returns `reply` again as a [`Reply::Group`].
    pub fn request_group_start(&mut self, key: QueueKey, reply: Box<ConsumerReply>) {
        let control = &self.connection.session.server.control;
        let start_search = || find_group_starts(control.clone()).boxed().shared();
        let search = self.requests.group_search.get_or_insert_with(start_search).clone();
        self.requests.start_request(async move {
            Ok(Reply::Group(key, reply, search.await.get_start(key.group.unwrap_or_default())))
        });
    }

    /// Deletes a bridge's retained messages on the topics whose last values have ended.
    pub fn clear_ended_values(&mut self, batch: &EventBatch) {
        if !self.bridge.is_bridge(self.connection) {
            return;
        }
        for ended in &batch.ended_values {
            let event = Event::new(ended.token, 0, ended.name.clone(), Bytes::new());
            for Match { topic, .. } in self.match_event(&batch.cell, &event) {
                let current =
                    batch.current_values.iter().flatten().map(|value| (&value.name, value.token));
                let mut values = current
                    .chain(batch.ended_values.iter().map(|value| (&value.name, value.token)));
                if is_deliverable_topic(&topic)
                    && !values.any(|(name, token)| {
                        token > ended.token && self.has_topic(&batch.cell, name, &topic)
                    })
                {
                    self.bridge.end_retained_value(
                        self.connection,
                        &batch.cell,
                        &topic,
                        ended.token,
                    );
                }
            }
        }
    }

    fn build_publish(&self, message: &Message, packet_id: Option<NonZeroU16>) -> Publish {
        // A packet that is too long loses them in this order.
        let ids = [
            (headers::CAUSE_ID, message.event.cause_id.map(|id| id.to_string())),
            (EVENT_ID_PROPERTY, Some(message.event.token.to_string())),
        ];
        let mut user_properties = Vec::from_iter(
            ids.into_iter().filter_map(|(name, id)| Some((name.into(), id?.into()))),
        );
        user_properties
            .extend(message.follows_gap.then(|| (EVENT_GAP_PROPERTY.into(), "true".into())));
        let message_expiry_interval = message.expiry_time.map(|time| {
            let seconds = (time - self.get_time()).as_secs().try_into().unwrap_or(u32::MAX);
            NonZeroU32::new(seconds).unwrap_or(NonZeroU32::MIN)
        });
        // A bridged 3.1.1 broker would retain the value beyond its expiry.
        let may_be_retained = !(message.is_command()
            || (message.expiry_time.is_some() && self.connection.packets.is_bridge()));
        Publish {
            dup: message.is_duplicate && packet_id.is_some(),
            retain: message.has_retain_flag && may_be_retained,
            qos: match message.qos {
                Qos::AtMostOnce => QoS::AtMostOnce,
                Qos::AtLeastOnce => QoS::AtLeastOnce,
                Qos::ExactlyOnce => QoS::ExactlyOnce,
            },
            topic: message.topic.as_str().into(),
            packet_id,
            payload: message.event.payload.clone(),
            properties: Some(PublishProperties {
                user_properties,
                message_expiry_interval,
                ..Default::default()
            }),
        }
    }
}

impl Environment for ConnectionEnvironment<'_> {
    fn get_time(&self) -> Timestamp {
        self.convert_to_timestamp(Instant::now())
    }

    fn read_clock(&self) -> ClockReading {
        self.connection.session.server.control.node().read_clock()
    }

    fn request_wake(&mut self, time: Timestamp) {
        if let Some(time) = self.start_time.checked_add(time - Timestamp::default()) {
            self.connection.request_wake(time);
        }
    }

    fn match_event(&self, cell: &CellName, event: &Event) -> Vec<Match> {
        self.subscriptions.match_event(self.connection, cell, event)
    }

    fn has_topic(&self, cell: &CellName, name: &str, topic: &str) -> bool {
        let mut routes = self.subscriptions.routes.list_event_routes();
        routes.any(|route| {
            list_topics(route, cell, name)
                .is_some_and(|topics| topics.match_filter(topic).is_some())
        })
    }

    fn may_miss_command(&self, cell: &CellName, record: &Event) -> bool {
        self.subscriptions.may_miss_command(cell, record, &self.read_clock())
    }

    fn list_removed_filters(&self) -> Vec<FilterStart> {
        self.subscriptions.removed_filters.list_committed()
    }

    fn get_uncertainty(&self) -> Option<Uncertainty> {
        let (since, known_until) = self.subscriptions.get_uncertainty(self.connection)?;
        Some(Uncertainty { since: self.convert_to_timestamp(since), known_until })
    }

    fn convert_payload(&self, matched: &Match, payload: &Bytes) -> Result<Bytes, DropCause> {
        if !is_deliverable_topic(&matched.topic) {
            let message = "the topic has '+', '#', a control character or a noncharacter";
            return Err(DropCause::new("invalid_topic", message));
        }
        let route = self.subscriptions.routes.list_event_routes().nth(matched.route_index);
        match route.filter(|route| route.name.is_some()) {
            None => Ok(payload.clone()),
            Some(route) => convert_outbound_payload(&route.definition, payload)
                .map_err(|reason| DropCause { name: reason.name, message: reason.message.into() }),
        }
    }

    fn get_session_epoch(&self) -> u64 {
        self.subscriptions.session_epoch.into()
    }

    fn get_min_unconfirmed_start(&self) -> SwarmTime {
        self.subscriptions.copy_time
    }

    fn has_write_capacity(&self) -> bool {
        !self.holds_packets && self.connection.packets.has_write_capacity()
    }

    fn has_unread_acknowledgements(&self) -> bool {
        self.connection
            .throttled_since
            .is_some_and(|time| time + THROTTLING_TIMEOUT <= self.connection.now)
    }

    fn send_publish(
        &mut self,
        cell: &CellName,
        message: &Message,
        packet_id: Option<NonZeroU16>,
    ) -> Result<(), DropCause> {
        let mut publish = self.build_publish(message, packet_id);
        if self.bridge.is_bridge(self.connection) {
            self.bridge.update_retained_message(self.connection, cell, message, &mut publish);
        }
        if !self.connection.packets.queue_packet(publish) {
            return Err(DropCause::new(
                "too_large",
                "the event exceeds the client's Maximum Packet Size",
            ));
        }
        self.connection.session.server.metrics.deliveries.inc();
        Ok(())
    }

    fn send_release(&mut self, packet_id: NonZeroU16) {
        self.connection.packets.queue_packet(Packet::PublishRelease(create_release(packet_id)));
    }

    fn report_drop(
        &mut self,
        cell: &CellName,
        topic: &str,
        event: Option<&Event>,
        cause: DropCause,
    ) {
        self.connection.session.server.metrics.event_gaps.inc_by(cause.is_gap().into());
        self.connection
            .session
            .record_skipped_delivery(topic, &DropReason::new(cause.name, cause.message));
        if let Some(event) =
            event.filter(|_| self.bridge.is_bridge(self.connection) && is_deliverable_topic(topic))
        {
            self.bridge.end_earlier_values(self.connection, cell, topic, event);
        }
    }

    fn get_process_id(&self) -> u64 {
        let server = &self.connection.session.server;
        let boot_count = server.get_incarnation().map_or(0, |incarnation| incarnation.boot_count);
        server.control.node().get_replica_id().0.wrapping_add(boot_count)
    }

    fn is_process_alive(&self, process_id: u64) -> bool {
        self.connection.session.server.control.swarm.get_members().iter().any(|member| {
            member.is_alive()
                && member.profile.replica.0.wrapping_add(member.incarnation.boot_count)
                    == process_id
        })
    }

    fn submit_request(&mut self, key: QueueKey, cell: &CellName, request: ConsumerRequest) {
        let reply =
            access_consumer(self.connection.session.server.control.clone(), cell.clone(), request);
        self.requests.start_request(async move { Ok(Reply::Consumer(key, reply.await?.into())) });
    }

    fn read_events(&mut self, cell: &CellName, start: EventPosition) {
        let batch =
            read_events(self.connection.session.server.control.clone(), cell.clone(), start);
        self.requests.start_request(async { Ok(Reply::Events(batch.await?.into())) });
    }

    fn get_record_status(&self) -> RecordStatus {
        match &self.connection.record {
            record if !record.is_loaded() => RecordStatus::Unloaded,
            record if record.is_unavailable(self.connection.now) => RecordStatus::Stalled,
            _ => RecordStatus::Available,
        }
    }

    fn change_record(&mut self, change: RecordChange) -> u64 {
        let record = &mut self.connection.record;
        let revision = match change {
            RecordChange::Block { index, cell: Some(cell) } => {
                record.put_entry(EntryKey::PacketIdBlock(index), cell)
            }
            RecordChange::Block { index, cell: None } => {
                record.delete_entry(EntryKey::PacketIdBlock(index))
            }
            RecordChange::AbandonedIds { page_index, page } => {
                record.put_entry(EntryKey::AbandonedIds(page_index), &page)
            }
            RecordChange::ResentIds { page_index, page: 0 } => {
                record.delete_entry(EntryKey::ResentIds(page_index))
            }
            RecordChange::ResentIds { page_index, page } => {
                record.put_entry(EntryKey::ResentIds(page_index), &page)
            }
        };
        revision.0
    }

    fn is_record_committed(&self, revision: u64) -> bool {
        self.connection.record.is_committed(crate::session_store::Revision(revision))
    }

    fn request_spare_blocks(&mut self, count: u16) {
        let (session, epoch) = (self.connection.session.clone(), self.subscriptions.session_epoch);
        self.requests.start_request(async move {
            let control = &session.server.control;
            let zone = control.node().get_zone().unwrap_or_default();
            let numbers = take_spare_blocks(control, (&zone, session.client_key), epoch, count).await;
            let log_error = |error: &CellError| tracing::warn!(%error, "cannot take spare packet IDs from the zone");
            Ok(Reply::SpareBlocks(numbers.inspect_err(log_error).unwrap_or_default()))
        });
    }
}

/// Requests a poll at the time from which [`Environment::has_unread_acknowledgements`] holds.
pub fn request_throttling_wake(connection: &mut ConnectionContext) {
    if let Some(time) = connection
        .throttled_since
        .map(|time| time + THROTTLING_TIMEOUT)
        .filter(|&time| connection.now < time)
    {
        connection.request_wake(time);
    }
}
