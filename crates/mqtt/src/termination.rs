//! Ends a connection: finishes its publishes, records the disconnection and runs its will.
//!
//! Whatever is left undone here, because the node stops or the record is unavailable, a sweep does.
//! A sweep knows only the wills that are stored, so a connection with a will waits for its record.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use cellswarm_api::ClientState;
use cellswarm_types::{CellError, ErrorCode};
use futures_util::FutureExt;
use rmqtt_codec::v5::{Disconnect, DisconnectReasonCode};
use tokio::time::{Instant, sleep, timeout};

use crate::announcements::Announcement;
use crate::connection::ConnectionContext;
use crate::epoch::ConnectionEpoch;
use crate::inbound::{CALL_TIMEOUT, PublishQueue};
use crate::retry::{OPERATION_TIMEOUT, retry_transient};
use crate::session::Session;
use crate::session_store::{LocalWill, Owner, encode_value};
use crate::shedding::RECONNECT_TIMEOUT;
use crate::will::{EndedConnection, Will};
use crate::wire::{CloseReason, PacketStream};

/// 30 days. It is also the expiry of a persistent 3.1.1 session.
pub const MAX_SESSION_EXPIRY_SECONDS: u32 = 30 * 24 * 3600;
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// A DISCONNECT that is not in the record after this long goes to this node's disk.
const LOCAL_DISCARD_DELAY: Duration = Duration::from_millis(250);

pub struct Termination {
    pub connection_id: u64,
    pub epoch: ConnectionEpoch,
    pub is_clean_start: bool,
    pub will: Option<Arc<Will>>,
    /// True if CONNECT had a will, also after a DISCONNECT has discarded it.
    pub has_declared_will: bool,
    pub expiry_seconds: u32,
    /// True if the node has closed the connection to spread its load.
    pub is_shed: bool,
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

    /// Makes the will, or its absence after a DISCONNECT, survive a restart of this node.
    pub async fn store_local_will(&self, session: &Session) -> Result<(), CellError> {
        self.store_local_entry(session, self.will.as_deref()).await
    }

    async fn store_local_entry(
        &self,
        session: &Session,
        will: Option<&Will>,
    ) -> Result<(), CellError> {
        session
            .server
            .local_wills
            .store_entry(self.build_local_entry(session, will), self.has_declared_will)
            .await
    }

    /// Tells the live nodes what the record may lack about this connection.
    pub fn announce_state(&self, session: &Session, has_ended: bool) {
        let entry = self.build_local_entry(session, self.will.as_deref());
        let node = Some(session.server.control.node().get_replica_id());
        let announcement = Announcement { node, ..entry.build_announcement(has_ended) };
        session.server.announce_connection(session.client_key, self.epoch, announcement);
    }

    fn build_local_entry(&self, session: &Session, will: Option<&Will>) -> LocalWill {
        LocalWill {
            client_key: session.client_key,
            connection_id: self.connection_id,
            epoch: self.epoch,
            is_clean_start: self.is_clean_start,
            expiry_seconds: self.expiry_seconds,
            will: will.map(|will| (will.delay_seconds, encode_value(will))),
            is_abandoned: false,
        }
    }

    /// `reason` is `None` if the client has closed the connection.
    pub async fn close_connection(
        self,
        shared: &mut ConnectionContext,
        publishes: PublishQueue,
        reason: Option<CloseReason>,
    ) {
        let (session, is_claimed) = (shared.session.clone(), shared.record.is_claimed());
        let is_discarded = self.has_declared_will && self.will.is_none();
        // A minority expects no answer from the record, and closes the socket after its own write.
        let is_urgent = is_discarded && session.server.control.node().may_be_isolated();
        let mut store_discard = pin!(
            async {
                if is_discarded {
                    if is_claimed && !is_urgent {
                        sleep(LOCAL_DISCARD_DELAY).await;
                    }
                    self.announce_state(&session, true);
                    _ = self.store_local_will(&session).await;
                }
            }
            .fuse()
        );
        if is_urgent {
            _ = timeout(CLOSE_TIMEOUT, &mut store_discard).await;
        }
        tokio::select! {
            biased;
            () = store_discard.then(|()| std::future::pending()) => {}
            () = self.finish_connection(shared, publishes, reason) => {}
        }
        let Session { server, client_key, .. } = &*session;
        if !shared.record.is_unanswered() {
            server.local_wills.remove_entry_if(*client_key, self.connection_id, |_| true);
        } else if server.local_wills.abandon_entry(*client_key, self.connection_id) {
            server.sweeper.schedule_abandoned_sweep(*client_key, self.has_declared_will);
        }
    }

    async fn finish_connection(
        &self,
        shared: &mut ConnectionContext,
        mut publishes: PublishQueue,
        reason: Option<CloseReason>,
    ) {
        let server = shared.session.server.clone();
        // A client would resend unacknowledged publishes, and those at QoS 1 would run twice.
        if server.shutdown.is_cancelled() {
            drain_publishes(shared, &mut publishes).await;
        }
        // The client's next connection makes its own claim, which this one would only delay.
        if reason == Some(CloseReason::new_isolation()) && !self.has_declared_will {
            shared.record.abandon_claim();
        }
        if let Some(reason) = reason {
            let reason = self.verify_reason(&shared.session, reason).await;
            tracing::info!(
                client = &*shared.session.client_label,
                reason = reason.message,
                "closing an MQTT connection"
            );
            server
                .metrics
                .fenced_connections
                .inc_by((reason.code == DisconnectReasonCode::SessionTakenOver).into());
            shared.packets.queue_packet(Disconnect::from(reason));
        }
        _ = timeout(CLOSE_TIMEOUT, shared.packets.close_gracefully()).await;
        // Without a permit the socket stays open, so that the connection limit bounds these tasks.
        let permit = server.termination_permits.try_acquire();
        if permit.is_ok() {
            shared.packets = PacketStream::new(tokio::io::empty());
        }
        // A QoS 0 client may disconnect right after its publish.
        drain_publishes(shared, &mut publishes).await;
        if let Some(delay) = self.end_session(shared).await {
            server.sweeper.schedule_client_sweep(shared.session.client_key, delay);
        }
    }

    /// Replaces Session Taken Over if the record shows no later connection, because some clients
    /// do not reconnect after that code.
    async fn verify_reason(&self, session: &Session, reason: CloseReason) -> CloseReason {
        let confirmation = session.confirm_takeover(self.connection_id, self.epoch);
        if reason.code != DisconnectReasonCode::SessionTakenOver {
            return reason;
        }
        match timeout(CLOSE_TIMEOUT, confirmation).await {
            Ok(Ok(None)) => {
                let message = "the swarm ended this connection during an outage; connect again";
                CloseReason::new(DisconnectReasonCode::ServerBusy, message)
            }
            Ok(Ok(Some(owner))) if owner.is_deletion() => {
                let message = "an operator has deleted this client";
                CloseReason::new(DisconnectReasonCode::AdministrativeAction, message)
            }
            _ => reason,
        }
    }

    /// Returns the delay after which a sweep must continue.
    async fn end_session(&self, shared: &mut ConnectionContext) -> Option<Duration> {
        let (session, end_time) = (shared.session.clone(), Some(Instant::now()));
        // The record still names this connection meanwhile, so the next one discards the will.
        if self.is_shed && self.will.is_some() {
            _ = timeout(RECONNECT_TIMEOUT, session.server.shutdown.cancelled()).await;
        }
        // The client of a stopping node keeps its will, and has until the sweep to reconnect.
        if session.server.shutdown.is_cancelled() && self.will.is_some() {
            _ = shared.record.flush_changes().await;
            return None;
        }
        let run_will = async |will: &Will, owner| {
            let (client_key, epoch) = (session.client_key, self.epoch);
            let connection = EndedConnection { client_key, epoch, owner, end_time };
            will.run_calls(&session.server, &connection).await
        };
        let delay_seconds =
            self.will.as_ref().map_or(0, |will| will.delay_seconds.min(self.expiry_seconds));
        // Any other record only takes space, so the next periodic sweep is soon enough.
        let sweep_delay =
            (self.has_declared_will || shared.record.is_persistent()).then_some(OPERATION_TIMEOUT);
        // A successor may end before its claim, which would leave the discarded will in the record.
        let must_discard_will = self.will.is_none() && shared.record.is_claimed();
        let mut disconnection = pin!(self.record_disconnection(shared));
        let mut has_run_will = false;
        let result = loop {
            if let Ok(result) = timeout(OPERATION_TIMEOUT, &mut disconnection).await {
                break result;
            }
            if !self.has_declared_will || (session.has_successor() && !must_discard_will) {
                return sweep_delay;
            } else if let Some(will) = self.will.as_ref().filter(|_| delay_seconds == 0)
                && !has_run_will
                && !session.server.is_isolated()
                && run_will(will, None).await.is_ok()
            {
                // A sweep would run it again after its cell has forgotten the message ID.
                has_run_will = true;
                _ = self.store_local_entry(&session, None).await;
            }
        };
        let Some(will) = &self.will else {
            let needs_sweep = result.is_err_and(|error| error.code != ErrorCode::Conflict);
            return needs_sweep.then_some(OPERATION_TIMEOUT);
        };
        let owner = match result {
            Ok(owner) => owner?,
            Err(error) => {
                // Without a record there is no session, so the will is due (MQTT-3.1.2-8).
                if error.code != ErrorCode::Conflict && !has_run_will {
                    _ = retry_transient(|| async {
                        if session.has_successor() { Ok(()) } else { run_will(will, None).await }
                    })
                    .await;
                }
                return Some(OPERATION_TIMEOUT);
            }
        };
        if delay_seconds > 0 {
            return Some(Duration::from_secs(delay_seconds.into()));
        }
        if (has_run_will || run_will(will, Some(owner)).await.is_ok())
            && session
                .get_record()
                .replace_owner(&owner, &Owner { will_delay_seconds: None, ..owner }, None)
                .await
                .is_ok()
        {
            return None;
        }
        Some(OPERATION_TIMEOUT)
    }

    /// Returns the new value of the owner, unless the client has no record.
    async fn record_disconnection(
        &self,
        shared: &mut ConnectionContext,
    ) -> Result<Option<Owner>, CellError> {
        let disconnect_time = Some(shared.session.server.control.node().read_clock().get_instant());
        let record = shared.session.get_record();
        let (connected, expiry_seconds) = match shared.record.flush_changes().await {
            Ok(Some(owner)) => (owner, self.expiry_seconds),
            Ok(None) => return Ok(None),
            // A claim or batch that fails can leave a stored will, which only the record may settle.
            Err(error) if error.code != ErrorCode::Conflict && self.has_declared_will => {
                let stored = retry_transient(|| record.read_owner()).await?;
                if stored.is_some_and(|owner| owner.epoch > self.epoch) {
                    return Err(ErrorCode::Conflict.with_message("the client has connected again"));
                }
                let owner = stored
                    .filter(|owner| owner.connection_id == self.connection_id)
                    .ok_or(error)?;
                (owner, owner.expiry_seconds.min(self.expiry_seconds))
            }
            Err(error) => return Err(error),
        };
        let owner = Owner {
            disconnect_time,
            expiry_seconds,
            will_delay_seconds: self.will.as_ref().map(|will| will.delay_seconds),
            ..connected
        };
        let contact = (shared.session.has_client_id || connected.expiry_seconds > 0)
            .then(|| shared.session.build_last_contact(ClientState::Disconnected, &owner));
        match self.will {
            Some(_) => {
                retry_transient(|| record.replace_owner(&connected, &owner, contact)).await?
            }
            // Nothing follows a success or a conflict, so no read needs to tell them apart.
            None => retry_transient(|| record.write_owner(&connected, &owner, contact)).await?,
        }
        Ok(Some(owner))
    }
}

/// Gives up after [`CALL_TIMEOUT`], unless publishes that were read ahead have started meanwhile.
async fn drain_publishes(shared: &mut ConnectionContext, publishes: &mut PublishQueue) {
    let message = loop {
        let held_count = publishes.count_held_publishes();
        match timeout(CALL_TIMEOUT, finish_publishes(shared, publishes)).await {
            Ok(Ok(())) => return,
            Ok(Err(CloseReason { message, .. })) => break message,
            Err(_)
                if publishes.count_held_publishes() < held_count
                    && !shared.session.server.shutdown.is_cancelled() => {}
            Err(_) => break "its cell or its session did not answer".into(),
        }
    };
    publishes.abandon_publishes(&shared.session, &message)
}

async fn finish_publishes(
    shared: &mut ConnectionContext,
    publishes: &mut PublishQueue,
) -> Result<(), CloseReason> {
    poll_fn(|context| {
        shared.start_poll();
        while let Poll::Ready(Ok(_)) = shared.record.poll_writes(context) {}
        publishes.poll_progress(context, shared)?;
        if let Poll::Ready(Ok(_)) = shared.record.poll_writes(context) {
            context.waker().wake_by_ref();
        }
        _ = shared.packets.poll_flush(context);
        shared.finish_poll(context);
        if publishes.is_empty() { Poll::Ready(Ok(())) } else { Poll::Pending }
    })
    .await
}
