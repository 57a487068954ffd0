//! The packet loop of one authenticated connection.
//!
//! # Invariant
//!
//! A success is acknowledged only after its commit. A publish that was read runs even if the
//! connection has ended, because a QoS 0 client may disconnect right after sending it.

use std::collections::BTreeSet;
use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_api::Scope;
use cellswarm_control::Deadline;
use cellswarm_types::{CellError, ErrorCode};
use rmqtt_codec::types::{Publish, QoS};
use rmqtt_codec::v5::{
    Connect, Disconnect, DisconnectReasonCode, LastWill, Packet, PublishAck, PublishAckReason,
    Subscribe, SubscribeAck, Unsubscribe, UnsubscribeAck,
};
use tokio::time::{Instant, sleep_until};

use crate::inbound::{Completion, PublishQueue};
use crate::outbound::DeliveryQueue;
use crate::session::{OPERATION_TIMEOUT, Session, create_takeover_error, retry_overloaded};
use crate::subscriptions::Subscriptions;
use crate::wire::{CloseReason, PacketStream, create_release};

/// Reason codes from this value up report a failure (MQTT 5, section 2.4).
const MIN_FAILURE_CODE: u8 = 0x80;

pub struct Connection {
    packets: PacketStream,
    session: Arc<Session>,
    publishes: PublishQueue,
    /// The QoS 2 publishes that await their PUBREL. The 16-bit ID bounds the size.
    unreleased_ids: BTreeSet<NonZeroU16>,
    subscriptions: Subscriptions,
    deliveries: DeliveryQueue,
    will: Option<LastWill>,
    /// Zero disables the timeout.
    idle_timeout: Duration,
}

impl Connection {
    pub fn new(packets: PacketStream, session: Arc<Session>, connect: Connect) -> Self {
        Self {
            packets,
            publishes: PublishQueue::new(session.clone()),
            unreleased_ids: BTreeSet::new(),
            subscriptions: Subscriptions::new(session.clone()),
            deliveries: DeliveryQueue::new(
                connect.receive_max,
                &session.credential.memory.responses,
            ),
            session,
            will: connect.last_will,
            idle_timeout: Duration::from_secs(connect.keep_alive.into()) * 3 / 2,
        }
    }

    pub async fn serve_client(mut self) {
        let session = self.session.clone();
        let server = &session.server;
        let result = tokio::select! {
            biased;
            () = server.shutdown.cancelled() => {
                Err(CloseReason::new(DisconnectReasonCode::ServerShuttingDown, "the node is stopping"))
            }
            () = session.takeover.cancelled() => Err(create_takeover_error().into()),
            error = server.control.wait_for_revocation(&session.credential) => Err(error.into()),
            result = self.exchange_packets() => result,
        };
        // A client would resend unacknowledged publishes, and those without an ID would run twice.
        while server.shutdown.is_cancelled()
            && let Some(completion) = self.publishes.wait_for_completion().await
            && self.acknowledge_publish(completion).await.is_ok()
        {}
        if let Err(CloseReason { code, message }) = result {
            session.log_disconnection(&message);
            server
                .metrics
                .fenced_connections
                .inc_by((code == DisconnectReasonCode::SessionTakenOver).into());
            let disconnect = Disconnect {
                reason_code: code,
                reason_string: Some(message.into()),
                ..Disconnect::default()
            };
            _ = self.packets.send_packet(disconnect).await;
        }
        drop((self.packets, self.subscriptions));
        finish_session(&session, self.publishes, self.will).await;
    }

    /// Returns `Ok` when the client has closed the connection.
    async fn exchange_packets(&mut self) -> Result<(), CloseReason> {
        let mut catalog = self.session.server.control.watch_catalog();
        let mut idle_since = Instant::now();
        loop {
            let is_reading = !self.publishes.is_full();
            let has_idle_timeout = is_reading && !self.idle_timeout.is_zero();
            // The timeout comes last, so that a packet that is already buffered prevents it.
            tokio::select! {
                biased;
                Some(completion) = self.publishes.wait_for_completion() => {
                    self.acknowledge_publish(completion).await?;
                }
                Ok(()) = catalog.changed() => {
                    self.subscriptions.refresh_filters();
                    self.subscriptions.update_feeds(&mut self.deliveries).await?;
                }
                batch = self.subscriptions.receive_publishes(), if self.deliveries.is_empty() => {
                    self.deliveries.push_publishes(batch?)?;
                }
                packet = self.packets.receive_packet(), if is_reading => {
                    match packet? {
                        None => return Ok(()),
                        Some(Packet::Disconnect(Disconnect { reason_code, .. })) => {
                            self.will.take_if(|_| reason_code == DisconnectReasonCode::NormalDisconnection);
                            return Ok(());
                        }
                        Some(packet) => self.handle_packet(packet).await?,
                    }
                    idle_since = Instant::now();
                }
                () = sleep_until(idle_since + self.idle_timeout), if has_idle_timeout => {
                    let message = format!("no packet arrived for {:?}", self.idle_timeout);
                    return Err(CloseReason::new(DisconnectReasonCode::KeepAliveTimeout, message));
                }
            }
            if !is_reading {
                idle_since = Instant::now();
            }
            self.send_deliveries().await?;
        }
    }

    async fn send_deliveries(&mut self) -> Result<(), CloseReason> {
        while let Some(publish) = self.deliveries.poll_publish() {
            let packet_id = publish.packet_id;
            if self.packets.send_or_discard_packet(publish).await? {
                self.session.server.metrics.deliveries.inc();
            } else if let Some(packet_id) = packet_id {
                // No acknowledgement follows, so the ID would occupy the window permanently.
                self.deliveries.handle_acknowledgement(packet_id);
            }
        }
        Ok(())
    }

    async fn handle_packet(&mut self, packet: Packet) -> Result<(), CloseReason> {
        let response = match packet {
            Packet::Publish(publish) => return Ok(self.handle_publish(&publish)?),
            Packet::PublishRelease(release) => {
                self.unreleased_ids.remove(&release.packet_id);
                Packet::PublishComplete(create_release(release.packet_id))
            }
            Packet::PublishReceived(ack) if u8::from(ack.reason_code) < MIN_FAILURE_CODE => {
                Packet::PublishRelease(create_release(ack.packet_id))
            }
            Packet::PublishAck(PublishAck { packet_id, .. })
            | Packet::PublishReceived(PublishAck { packet_id, .. })
            | Packet::PublishComplete(rmqtt_codec::v5::PublishAck2 { packet_id, .. }) => {
                self.deliveries.handle_acknowledgement(packet_id);
                return Ok(());
            }
            Packet::Subscribe(subscribe) => self.handle_subscribe(subscribe).await?.into(),
            Packet::Unsubscribe(Unsubscribe { packet_id, topic_filters, .. }) => {
                let status = topic_filters
                    .iter()
                    .map(|filter| self.subscriptions.remove_filter(filter))
                    .collect();
                self.subscriptions.update_feeds(&mut self.deliveries).await?;
                UnsubscribeAck { packet_id, properties: Vec::new(), reason_string: None, status }
                    .into()
            }
            Packet::PingRequest => Packet::PingResponse,
            _ => return Err(CloseReason::new_unexpected_packet()),
        };
        self.packets.send_packet(response).await
    }

    fn handle_publish(&mut self, publish: &Publish) -> Result<(), CellError> {
        let packet_id = publish.packet_id.filter(|_| publish.qos == QoS::ExactlyOnce);
        if packet_id.is_some_and(|packet_id| !self.unreleased_ids.insert(packet_id)) {
            self.publishes.push_duplicate(publish);
            return Ok(());
        }
        self.publishes.push_publish(publish)
    }

    async fn handle_subscribe(
        &mut self,
        subscribe: Subscribe,
    ) -> Result<SubscribeAck, CloseReason> {
        let Session { server, credential, .. } = &*self.session;
        let authorize_request =
            || async { server.control.authorize(credential, Scope::Read, None) };
        retry_overloaded(Deadline::after(OPERATION_TIMEOUT), authorize_request).await?;
        let filters = subscribe.topic_filters.iter();
        let status = filters
            .map(|(filter, options)| self.subscriptions.add_filter(filter, *options))
            .collect();
        self.subscriptions.update_feeds(&mut self.deliveries).await?;
        Ok(SubscribeAck {
            packet_id: subscribe.packet_id,
            properties: Vec::new(),
            reason_string: None,
            status,
        })
    }

    async fn acknowledge_publish(&mut self, completion: Completion) -> Result<(), CloseReason> {
        let Completion { qos, packet_id, result, .. } = completion;
        // MQTT 3.1.1 can refuse a publish only by closing the connection. A handler's error is a
        // committed answer, and a client that resent the publish would reconnect forever.
        let must_close_to_refuse = packet_id.is_some() && !self.packets.is_version_5();
        let (reason_code, reason_string) = match result {
            Ok(0) => (PublishAckReason::NoMatchingSubscribers, None),
            Ok(_) => (PublishAckReason::Success, None),
            Err(error)
                if error.code.is_transient()
                    || (must_close_to_refuse && error.code != ErrorCode::HandlerError) =>
            {
                return Err(error.into());
            }
            Err(error) => (convert_error_code(error.code), Some(error.to_string().into())),
        };
        let Some(packet_id) = packet_id else { return Ok(()) };
        if reason_string.is_some() && self.packets.is_version_5() {
            self.unreleased_ids.remove(&packet_id);
        }
        let ack = PublishAck { packet_id, reason_code, reason_string, properties: Vec::new() };
        let create_packet =
            if qos == QoS::ExactlyOnce { Packet::PublishReceived } else { Packet::PublishAck };
        self.packets.send_packet(create_packet(ack)).await
    }
}

fn convert_error_code(code: ErrorCode) -> PublishAckReason {
    match code {
        ErrorCode::Unauthorized | ErrorCode::Forbidden => PublishAckReason::NotAuthorized,
        ErrorCode::InvalidRequest | ErrorCode::UnknownType | ErrorCode::UnknownMethod => {
            PublishAckReason::TopicNameInvalid
        }
        ErrorCode::StateTooLarge | ErrorCode::OutboxFull | ErrorCode::TooManySenders => {
            PublishAckReason::QuotaExceeded
        }
        _ => PublishAckReason::ImplementationSpecificError,
    }
}

/// Runs the remaining publishes, and then the will unless the client has connected again.
async fn finish_session(session: &Session, mut publishes: PublishQueue, will: Option<LastWill>) {
    while publishes.wait_for_completion().await.is_some() {}
    let is_fenced =
        session.release_ownership().await.is_err_and(|error| error.code == ErrorCode::Conflict);
    let Some(will) = will.filter(|_| !is_fenced && !session.takeover.is_cancelled()) else {
        return;
    };
    let LastWill { qos, retain, topic, message: payload, user_properties, .. } = will;
    let publish = Publish {
        dup: false,
        retain,
        qos,
        topic,
        packet_id: None,
        payload,
        properties: Some(user_properties.into()),
    };
    match publishes.push_publish(&publish) {
        Ok(()) => drop(publishes.wait_for_completion().await),
        Err(error) => session.log_failed_publish(&publish.topic, &error),
    }
}
