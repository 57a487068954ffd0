//! Answers a client's CONNECT packet. The password is the token.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cellswarm_control::{Credential, Deadline};
use cellswarm_types::{CellError, ErrorCode};
use futures_util::FutureExt;
use futures_util::future::{OptionFuture, join_all};
use rmqtt_codec::error::DecodeError;
use rmqtt_codec::types::QoS;
use rmqtt_codec::v5::{Connect, ConnectAck, ConnectAckReason, Packet};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::MqttServer;
use crate::connection::{Connection, ConnectionContext, SessionTerms};
use crate::drops::DropReason;
use crate::inbound::{MAX_PENDING_PUBLISHES, PublishQueue};
use crate::outbound::SessionCopy;
use crate::pattern::is_valid_topic;
use crate::retry::OPERATION_TIMEOUT;
use crate::session::Session;
use crate::session_store::{Claim, ClaimRequest, Owner, RecordWriter, ZoneCopy};
use crate::termination::{CLOSE_TIMEOUT, MAX_SESSION_EXPIRY_SECONDS, Termination};
use crate::will::Will;
use crate::wire::PacketStream;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// After this long, a client is accepted although its record has not answered.
const CLAIM_TIMEOUT: Duration = ClaimRequest::MIN_PROVISIONAL_DELAY;
/// The same for a client that asks to resume a session. It outlasts most failovers. The record's
/// replicas are then asked for the session's filters.
const RESUMING_CLAIM_TIMEOUT: Duration = Duration::from_millis(2000);

/// How long the CONNACK of a clean start without its record waits for this node's disk.
const STORE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The same for its zone's cell.
const ZONE_WRITE_TIMEOUT: Duration = Duration::from_millis(500);

const BRIDGE_WILL_PREFIX: &str = "$SYS/broker/connection/";

/// Why the listener does not admit a connection.
#[derive(Clone, Copy, Debug)]
pub enum Refusal {
    Unencrypted,
    OverLimit,
    OutOfMemory,
    /// The node has just started, and leaves devices to those that start later.
    InitialLimit,
}

struct ConnectError(ConnectAckReason, String);

impl From<CellError> for ConnectError {
    fn from(error: CellError) -> Self {
        let code = match error.code {
            ErrorCode::Unauthorized => ConnectAckReason::BadUserNameOrPassword,
            ErrorCode::StateTooLarge => ConnectAckReason::QuotaExceeded,
            _ => ConnectAckReason::ServerUnavailable,
        };
        Self(code, error.message)
    }
}

impl From<DecodeError> for ConnectError {
    fn from(error: DecodeError) -> Self {
        let (code, advice) = match error {
            DecodeError::InvalidProtocol | DecodeError::UnsupportedProtocolLevel => {
                (ConnectAckReason::UnsupportedProtocolVersion, "use MQTT 3.1.1 or 5")
            }
            DecodeError::InvalidClientId => (
                ConnectAckReason::ClientIdentifierNotValid,
                "a persistent session needs a client ID",
            ),
            DecodeError::MaxSizeExceeded { .. } => {
                (ConnectAckReason::PacketTooLarge, "shorten the will")
            }
            _ => (ConnectAckReason::MalformedPacket, "the first packet must be a valid CONNECT"),
        };
        Self(code, format!("{error}; {advice}"))
    }
}

/// When this node read a CONNECT, and how long that had been in the socket.
#[derive(Clone, Copy)]
struct Arrival {
    read_time: Instant,
    socket_delay: Duration,
}

struct Admission {
    session: Arc<Session>,
    record: RecordWriter,
    termination: Termination,
    is_session_present: bool,
    /// Set if the record has not answered, or lacks filters.
    record_copy: Option<SessionCopy>,
}

/// Returns `None` if the connection must be closed.
pub async fn accept_client(
    server: Arc<MqttServer>,
    mut packets: PacketStream,
    refusal: Option<Refusal>,
) -> Option<Box<Connection>> {
    let connect = match timeout(CONNECT_TIMEOUT, poll_fn(|context| packets.poll_connect(context)))
        .await
        .ok()?
    {
        Ok(connect) => connect?,
        Err(error) => return refuse_client(&server, packets, "", error.into()).await,
    };
    let arrival = Arrival { read_time: Instant::now(), socket_delay: packets.get_input_age() };
    // A CONNECT that waited at a paused node must not take over from the client's next connection.
    if !connect.client_id.is_empty() && packets.is_abandoned().await {
        report_unread_publishes(&server, &mut packets, &connect, refusal).await;
        let error = ConnectError(
            ConnectAckReason::UnspecifiedError,
            "the client closed the connection before CONNACK".into(),
        );
        return refuse_client(&server, packets, &connect.client_id, error).await;
    }
    let Admission { session, record, termination, is_session_present, record_copy } =
        match admit_client(&server, &mut packets, &connect, arrival, refusal).await {
            Ok(admission) => admission,
            Err(error) => return refuse_client(&server, packets, &connect.client_id, error).await,
        };
    if packets.is_bridge() && !packets.is_version_5() {
        tracing::warn!(
            client = &*session.client_label,
            "an MQTT 3.1.1 bridge can deliver a command after its expiry; set \
             `bridge_protocol_version mqttv50`"
        );
    }
    // No Maximum Packet Size is stated: a larger publish is discarded visibly here, not in the client.
    packets.queue_packet(ConnectAck {
        session_present: is_session_present,
        session_expiry_interval_secs: Some(termination.expiry_seconds),
        assigned_client_id: connect
            .client_id
            .is_empty()
            .then(|| session.client_label.as_ref().into()),
        receive_max: MAX_PENDING_PUBLISHES,
        max_qos: QoS::ExactlyOnce,
        subscription_identifiers_available: false,
        ..ConnectAck::default()
    });
    let publishes = PublishQueue::new(&session, termination.epoch, is_session_present);
    let Termination { connection_id, epoch, expiry_seconds, .. } = termination;
    let (is_resumed, is_bridge) =
        (is_session_present, packets.is_bridge() || has_bridge_will(&connect));
    let terms = SessionTerms { connection_id, epoch, expiry_seconds, is_resumed, is_bridge };
    let shared = ConnectionContext::new(session, packets, record, terms, connect.receive_max);
    let keep_alive = Duration::from_secs(connect.keep_alive.into());
    Some(Connection::new(shared, publishes, termination, keep_alive, record_copy).into())
}

/// Records a drop for each publish behind the CONNECT of a closed connection, if its token is valid.
async fn report_unread_publishes(
    server: &MqttServer,
    packets: &mut PacketStream,
    connect: &Connect,
    refusal: Option<Refusal>,
) {
    let mut topics = Vec::new();
    while let Ok(Some(header)) = poll_fn(|context| packets.poll_header(context)).await
        && let Ok(Some(packet)) =
            poll_fn(|context| packets.poll_packet(context, header, true)).await
    {
        if let Packet::Publish(publish) = packet {
            topics.push(publish.topic);
        }
    }
    if topics.is_empty() || authenticate_client(server, connect, refusal).await.is_err() {
        return;
    }
    let message =
        "the client closed the connection before CONNACK; wait for it, or send DISCONNECT";
    let reason = DropReason::new("connection_closed", message);
    let client_label = format!("{:.80}", &*connect.client_id);
    topics.iter().for_each(|topic| server.record_dropped_publish(&client_label, topic, &reason));
}

async fn refuse_client(
    server: &MqttServer,
    mut packets: PacketStream,
    client_id: &str,
    ConnectError(reason_code, reason): ConnectError,
) -> Option<Box<Connection>> {
    server.metrics.refused_connections.inc();
    tracing::info!(client = format!("{client_id:.80}"), reason, "refused an MQTT connection");
    packets.queue_packet(ConnectAck {
        reason_code,
        reason_string: Some(reason.into()),
        ..ConnectAck::default()
    });
    _ = timeout(CLOSE_TIMEOUT, packets.close_gracefully()).await;
    None
}

fn validate_connect(connect: &Connect, refusal: Option<Refusal>) -> Result<(), ConnectError> {
    let (code, reason) = match refusal {
        Some(Refusal::Unencrypted) => (
            ConnectAckReason::NotAuthorized,
            "plain MQTT is accepted only on loopback; use TLS on this port with the certificate \
             from `cellswarm key export-ca`, or start the node with --allow-plain-mqtt",
        ),
        Some(Refusal::OverLimit) => (
            ConnectAckReason::ServerBusy,
            "this node has reached --max-connections; connect to another node",
        ),
        Some(Refusal::OutOfMemory) => (
            ConnectAckReason::ServerBusy,
            "this node has no memory for another connection; connect to another node",
        ),
        Some(Refusal::InitialLimit) => (
            ConnectAckReason::ServerBusy,
            "this node has just started, and has its share of devices; connect to another node",
        ),
        None if connect.auth_method.is_some() => {
            (ConnectAckReason::BadAuthenticationMethod, "send the token as the password")
        }
        None if connect.client_id.contains('\0') => {
            (ConnectAckReason::MalformedPacket, "the client ID contains U+0000")
        }
        None if connect.last_will.as_ref().is_some_and(|will| !is_valid_topic(&will.topic)) => {
            (ConnectAckReason::TopicNameInvalid, "the will's topic is empty or has a wildcard")
        }
        None => return Ok(()),
    };
    Err(ConnectError(code, reason.into()))
}

async fn authenticate_client(
    server: &MqttServer,
    connect: &Connect,
    refusal: Option<Refusal>,
) -> Result<Arc<Credential>, ConnectError> {
    validate_connect(connect, refusal)?;
    let token = String::from_utf8_lossy(connect.password.as_deref().unwrap_or_default());
    Ok(server.control.authorizer.authenticate(&token, Deadline::after(OPERATION_TIMEOUT)).await?)
}

async fn admit_client(
    server: &Arc<MqttServer>,
    packets: &mut PacketStream,
    connect: &Connect,
    arrival: Arrival,
    refusal: Option<Refusal>,
) -> Result<Admission, ConnectError> {
    let credential = authenticate_client(server, connect, refusal).await?;
    packets.record_authentication();
    server.control.time.wait_for_clocks().await;
    let swarm_id = server.control.swarm.get_genesis()?.swarm_id;
    let session = Session::new(server.clone(), credential, swarm_id, &connect.client_id);
    Ok(open_session(session.into(), connect, arrival).await?)
}

fn has_bridge_will(connect: &Connect) -> bool {
    connect.last_will.as_ref().is_some_and(|will| will.topic.starts_with(BRIDGE_WILL_PREFIX))
}

/// With MQTT 5, a bridge of Mosquitto 2.0 cannot state a Session Expiry Interval, so `cleansession false`
/// would lose the commands that are emitted while it is away. The topic of its will identifies it.
fn select_session_expiry(connect: &Connect) -> u32 {
    match connect.session_expiry_interval_secs {
        0 if has_bridge_will(connect) && !connect.clean_start => MAX_SESSION_EXPIRY_SECONDS,
        seconds => seconds.min(MAX_SESSION_EXPIRY_SECONDS),
    }
}

async fn open_session(
    session: Arc<Session>,
    connect: &Connect,
    arrival: Arrival,
) -> Result<Admission, CellError> {
    let server = session.server.clone();
    let will = connect.last_will.as_ref().map(|will| Arc::new(Will::new(&session, will)));
    let expiry_seconds = select_session_expiry(connect);
    let connection_id = rand::random();
    let age = arrival.read_time.elapsed() + arrival.socket_delay;
    let mut request = ClaimRequest {
        session: session.clone(),
        record: session.get_record(),
        connection_id,
        is_clean_start: connect.clean_start,
        expiry_seconds,
        will: will.clone(),
        arrival_time: server.get_swarm_time().saturating_sub(age.as_millis() as u64),
        socket_delay: arrival.socket_delay,
        previous_owner: Default::default(),
        provisional_epoch: None,
        attempted_epoch: Default::default(),
    };
    let claim_timeout = if connect.clean_start { CLAIM_TIMEOUT } else { RESUMING_CLAIM_TIMEOUT };
    let may_resume = !connect.clean_start && !connect.client_id.is_empty();
    let find_copy = || async {
        sleep(claim_timeout).await;
        if !may_resume {
            return (None, false);
        }
        let client_key = session.client_key;
        tokio::join!(
            server.find_newest_copy(client_key),
            server.has_unrecorded_session_end(client_key)
        )
    };
    let (mut is_provisional, mut previous_owner) = (false, None);
    let (epoch, is_session_present, claim, record_copy) = if connect.client_id.is_empty()
        && will.is_none()
        && expiry_seconds == 0
    {
        (server.convert_to_epoch(0)?, false, None, None)
    } else {
        let claim_record = async {
            tokio::select! {
                biased;
                claim = request.claim_record() => claim.map(Ok),
                copy = find_copy() => Ok(Err(copy)),
            }
        };
        let read_zone_copy = may_resume.then(|| server.read_zone_copy(session.client_key));
        let (outcome, zone_copy) = tokio::join!(claim_record, OptionFuture::from(read_zone_copy));
        let is_zone_unavailable = matches!(zone_copy, Some(Err(_)));
        let zone_copy = zone_copy.and_then(Result::ok).flatten();
        let clock = server.control.node().read_clock();
        let is_zone_copy_newer = |owner: Option<Owner>, copy: &ZoneCopy| {
            owner.is_none_or(|owner| owner.epoch <= copy.epoch)
        };
        previous_owner = *request.previous_owner.lock();
        match outcome? {
            Ok(claim) => {
                let zone_copy = zone_copy.filter(|copy| {
                    is_zone_copy_newer(previous_owner, copy)
                        && claim.is_resumed()
                        && copy.count_unrecorded_filters() > 0
                });
                (
                    claim.owner.epoch,
                    claim.is_resumed(),
                    Some(std::future::ready(Ok(claim)).boxed()),
                    zone_copy.map(SessionCopy::Zone),
                )
            }
            Err((copy, has_unrecorded_end)) => {
                let owner = copy.as_ref().map(|copy| copy.owner);
                let zone_copy = zone_copy.filter(|copy| is_zone_copy_newer(owner, copy));
                let has_copy = copy.is_some() || zone_copy.is_some();
                let known = server.get_announcement(session.client_key);
                let has_expired = zone_copy.as_ref().is_some_and(|copy| !copy.is_resumable(&clock));
                // The record may lack a session that has begun while its zone was cut off.
                let needs_record = zone_copy
                    .as_ref()
                    .is_none_or(|copy| copy.count_unrecorded_filters() < copy.filters.len().max(1));
                let record_copy = match zone_copy {
                    Some(copy) => (!has_expired && copy.epoch >= known.min_session_epoch)
                        .then_some(SessionCopy::Zone(copy)),
                    None => copy
                        .and_then(|copy| copy.into_record(&server, session.client_key))
                        .map(SessionCopy::Replica),
                };
                tracing::info!(
                    client = &*session.client_label,
                    "accepting an MQTT client whose session record is unavailable"
                );
                server.metrics.provisional_connections.inc();
                is_provisional = true;
                // A client that is told of no session discards its half of each QoS 2 exchange,
                // so only the record or a known end of the session may say that.
                let has_ended =
                    has_expired || (known.has_session_ended() && (has_copy || has_unrecorded_end));
                let is_present =
                    may_resume && ((expiry_seconds > 0 && !has_ended) || record_copy.is_some());
                session.relies_on_stored_session.store(
                    is_present && (needs_record || record_copy.is_none()),
                    Ordering::Relaxed,
                );
                let lacks_zone_copy = is_present && is_zone_unavailable && record_copy.is_none();
                session.lacks_zone_copy.store(lacks_zone_copy, Ordering::Relaxed);
                (
                    request.assign_provisional_epoch()?,
                    is_present,
                    Some(complete_claim(request).boxed()),
                    record_copy,
                )
            }
        }
    };
    let is_persistent = expiry_seconds > 0 || is_session_present;
    session.record_acceptance(epoch, expiry_seconds > 0);
    let termination = Termination {
        connection_id,
        epoch,
        is_clean_start: connect.clean_start,
        has_declared_will: will.is_some(),
        will,
        expiry_seconds,
        is_shed: false,
    };
    if !is_session_present && !connect.client_id.is_empty() {
        let ending =
            end_zone_copies(&session, ZoneCopy::new(epoch, expiry_seconds), previous_owner);
        if let Some(ending) = ending.filter(|_| is_provisional) {
            _ = timeout(ZONE_WRITE_TIMEOUT, ending).await;
        }
    }
    if is_provisional {
        let store = termination.store_local_will(&session);
        if termination.has_declared_will {
            store.await?;
        } else {
            // The write continues after the timeout.
            _ = timeout(if connect.clean_start { STORE_TIMEOUT } else { Duration::ZERO }, store)
                .await;
        }
        termination.announce_state(&session, false);
    }
    Ok(Admission {
        record: RecordWriter::new(session.clone(), claim, is_persistent),
        termination,
        session,
        is_session_present,
        record_copy,
    })
}

/// Starts to end the client's previous session in this node's zone, and in that of `previous_owner`.
fn end_zone_copies(
    session: &Session,
    copy: ZoneCopy,
    previous_owner: Option<Owner>,
) -> Option<JoinHandle<()>> {
    let (server, client_key) = (session.server.clone(), session.client_key);
    let previous_owner = previous_owner.filter(|owner| owner.expiry_seconds > 0);
    let previous_zone = previous_owner.and_then(|owner| server.find_zone(owner.node));
    let zones =
        BTreeSet::from_iter(previous_zone.into_iter().chain(server.control.node().get_zone()));
    (!zones.is_empty()).then(|| {
        tokio::spawn(async move {
            join_all(zones.iter().map(|zone| server.end_zone_copy(zone, client_key, copy.clone())))
                .await;
        })
    })
}

/// Finishes the claim of a connection that has been accepted.
async fn complete_claim(request: ClaimRequest) -> Result<Claim, CellError> {
    let claim = request.claim_record().await?;
    let Session { server, client_key, .. } = &*request.session;
    // The record now has the will, also if a DISCONNECT has discarded it.
    server.local_wills.remove_entry_if(*client_key, request.connection_id, |entry| {
        entry.will.is_some() || request.will.is_none()
    });
    Ok(claim)
}
