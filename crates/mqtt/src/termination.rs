//! Ends a connection: finishes its publishes, records the disconnection and runs its will.
//!
//! Whatever is left undone here, because the node stops or the record is unavailable, a sweep does.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use cellswarm_types::{CellError, ErrorCode};
use rmqtt_codec::v5::{Disconnect, DisconnectReasonCode};
use tokio::time::timeout;

use crate::connection::Link;
use crate::epoch::ConnectionEpoch;
use crate::inbound::{CALL_TIMEOUT, PublishQueue};
use crate::retry::{OPERATION_TIMEOUT, retry_transient};
use crate::session_store::Owner;
use crate::will::Will;
use crate::wire::{CloseReason, PacketStream};

/// 30 days. It is also the expiry of a persistent 3.1.1 session.
pub const MAX_SESSION_EXPIRY_SECONDS: u32 = 30 * 24 * 3600;
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// If a DISCONNECT is not recorded, a sweep runs the will that it should have discarded.
const WILL_REMOVAL_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Termination {
    pub epoch: ConnectionEpoch,
    pub will: Option<Arc<Will>>,
    pub has_stored_will: bool,
    pub expiry_seconds: u32,
}

impl Termination {
    /// Applies the Session Expiry Interval of a DISCONNECT.
    pub fn set_expiry(&mut self, expiry_seconds: u32) -> Result<(), CloseReason> {
        if self.expiry_seconds == 0 && expiry_seconds > 0 {
            return Err(CloseReason::new_protocol_error(
                "the Session Expiry Interval was 0 in CONNECT",
            ));
        }
        self.expiry_seconds = expiry_seconds.min(MAX_SESSION_EXPIRY_SECONDS);
        Ok(())
    }

    /// `reason` is `None` if the client has closed the connection.
    pub async fn close_connection(
        self,
        link: &mut Link,
        mut publishes: PublishQueue,
        reason: Option<CloseReason>,
    ) {
        let server = link.session.server.clone();
        // A client would resend unacknowledged publishes, and those at QoS 1 would run twice.
        if server.shutdown.is_cancelled() {
            drain_publishes(link, &mut publishes).await;
        }
        if let Some(CloseReason { code, message }) = reason {
            tracing::info!(
                client = &*link.session.client_label,
                reason = message,
                "closing an MQTT connection"
            );
            server
                .metrics
                .fenced_connections
                .inc_by((code == DisconnectReasonCode::SessionTakenOver).into());
            link.packets.queue_packet(Disconnect {
                reason_code: code,
                reason_string: Some(message.into()),
                ..Disconnect::default()
            });
        }
        _ = timeout(CLOSE_TIMEOUT, link.packets.close_gracefully()).await;
        // Without a permit the socket stays open, so that the connection limit bounds these tasks.
        let permit = server.termination_permits.try_acquire();
        if permit.is_ok() {
            link.packets = PacketStream::new(tokio::io::empty());
        }
        // A QoS 0 client may disconnect right after its publish.
        drain_publishes(link, &mut publishes).await;
        if let Some(delay) = self.end_session(link).await {
            server.sweeper.schedule_sweep(link.session.client_key.get_shard_index(), delay);
        }
    }

    /// Returns the delay after which a sweep must continue.
    async fn end_session(&self, link: &mut Link) -> Option<Duration> {
        let session = link.session.clone();
        // The client of a stopping node keeps its will, and has until the sweep to reconnect.
        if session.server.shutdown.is_cancelled() && self.will.is_some() {
            _ = link.record.flush_changes().await;
            return None;
        }
        let issue_time = session.server.get_swarm_time();
        let is_will_discarded = self.has_stored_will && self.will.is_none();
        let max_duration = if is_will_discarded { WILL_REMOVAL_TIMEOUT } else { OPERATION_TIMEOUT };
        let owner = match timeout(max_duration, self.record_disconnection(link)).await {
            Ok(Ok(owner)) => Some(owner?),
            Ok(Err(error)) if error.code == ErrorCode::Conflict => return None,
            Ok(Err(_)) | Err(_) => None,
        };
        let Some(will) = &self.will else { return owner.is_none().then_some(OPERATION_TIMEOUT) };
        let delay_seconds = will.delay_seconds.min(self.expiry_seconds);
        if delay_seconds > 0 {
            return Some(Duration::from_secs(delay_seconds.into()));
        }
        if will.run_calls(&session.server, session.client_key, self.epoch, issue_time).await.is_ok()
            && let Some(owner) = owner
            && session
                .get_record()
                .replace_owner(&owner, &Owner { will_delay_seconds: None, ..owner })
                .await
                .is_ok()
        {
            return None;
        }
        Some(OPERATION_TIMEOUT)
    }

    /// Returns the new value of the owner, unless the client has no record.
    async fn record_disconnection(&self, link: &mut Link) -> Result<Option<Owner>, CellError> {
        let disconnect_time = Some(link.session.server.control.node().read_clock().get_instant());
        let Some(connected) = link.record.flush_changes().await? else { return Ok(None) };
        let owner = Owner {
            disconnect_time,
            expiry_seconds: self.expiry_seconds,
            will_delay_seconds: self.will.as_ref().map(|will| will.delay_seconds),
            ..connected
        };
        let record = link.session.get_record();
        retry_transient(|| record.replace_owner(&connected, &owner)).await?;
        Ok(Some(owner))
    }
}

async fn drain_publishes(link: &mut Link, publishes: &mut PublishQueue) {
    let drain = poll_fn(|context| {
        link.start_poll();
        while let Poll::Ready(Ok(_)) = link.record.poll_writes(context) {}
        publishes.poll_progress(context, link)?;
        if let Poll::Ready(Ok(_)) = link.record.poll_writes(context) {
            context.waker().wake_by_ref();
        }
        _ = link.packets.poll_flush(context);
        link.finish_poll(context);
        if publishes.is_empty() { Poll::Ready(Ok(())) } else { Poll::Pending }
    });
    match timeout(CALL_TIMEOUT, drain).await {
        Ok(Ok(())) => {}
        Ok(Err(CloseReason { message, .. })) => {
            publishes.abandon_publishes(&link.session, &message)
        }
        Err(_) => {
            publishes.abandon_publishes(&link.session, "its cell or its session did not answer")
        }
    }
}
