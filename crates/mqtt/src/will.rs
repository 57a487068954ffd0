//! A client's will: a publish that any node can run after the connection has been lost.
//!
//! # Invariant
//!
//! A will uses the last sequences of its connection's epoch. So it takes effect once however many
//! nodes run it, and in no cell after a publish of the client's next connection.
//!
//! A request cannot be withdrawn. So a will is submitted only once its cell has answered a read, and
//! no later connection was found after that answer.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use bytes::Bytes;
use cellswarm_control::Deadline;
use cellswarm_types::{
    CellError, CellId, ErrorCode, MessageId, Operation, Request, SenderId, SenderKind, SwarmTime,
};
use futures_util::future::join_all;
use parking_lot::Mutex;
use rmqtt_codec::types::{Publish, QoS};
use rmqtt_codec::v5::LastWill;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::MqttServer;
use crate::epoch::ConnectionEpoch;
use crate::inbound::{
    CallPosition, ResolvedCall, convert_to_seconds, has_catalog_miss, resolve_publish,
};
use crate::peers::Successor;
use crate::retry::{OPERATION_TIMEOUT, is_temporary_failure};
use crate::session::Session;
use crate::session_store::{ClientKey, Owner, SessionRecord};

/// It doubles with each further attempt.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
/// If a will has waited for longer, its record may be returning from an outage, and may lack a
/// connection that was accepted during it.
const MAX_UNCHECKED_DELAY: Duration = Duration::from_millis(500);

/// Covers the lead of an epoch, and that of this node's swarm clock over the cell's.
const CLOCK_MARGIN_MS: u64 = 1000;

const MAX_PARTLY_FINISHED_WILLS: usize = 3584;

/// The cells that have run a will which still waits for others. They may forget its message ID.
#[derive(Default)]
pub struct FinishedWillCalls(Mutex<HashMap<(ClientKey, ConnectionEpoch), Vec<CellId>>>);

/// The connection that a will belongs to.
pub struct EndedConnection {
    pub client_key: ClientKey,
    pub epoch: ConnectionEpoch,
    /// What its record must still contain. `None` if that is unavailable, or has no room.
    pub owner: Option<Owner>,
    /// `None` unless this node saw it end.
    pub end_time: Option<Instant>,
}

impl EndedConnection {
    /// True if the client has sent DISCONNECT or connected again, although its record may lack that.
    fn is_will_discarded(&self, server: &MqttServer) -> bool {
        server.get_announcement(self.client_key).min_will_epoch > self.epoch
    }

    /// Fails with `conflict` if the record has changed, and with a transient error if the client has
    /// a later connection that the record lacks, or may have one.
    async fn verify_last_connection(&self, server: &MqttServer) -> Result<(), CellError> {
        let &Self { client_key, epoch, owner, end_time } = self;
        let is_recent = end_time.is_some_and(|time| time.elapsed() < MAX_UNCHECKED_DELAY);
        let successor = match is_recent && owner.is_some() {
            true => Successor::Unknown,
            false => server.find_successor(client_key, epoch).await,
        };
        let is_last = match owner {
            Some(owner) => {
                SessionRecord { control: server.control.clone(), client_key }
                    .verify_owner(&owner)
                    .await?;
                successor != Successor::Present
            }
            // The client of an isolated node has probably moved, which only its record can tell.
            None => successor == Successor::Absent && !server.is_isolated(),
        };
        if is_last
            && !self.is_will_discarded(server)
            && !server.registry.has_later_connection(client_key, epoch)
        {
            return Ok(());
        }
        Err(ErrorCode::Unavailable.with_message("the client may have connected again"))
    }

    /// Returns a time that no earlier run of the will precedes. The record's disconnection time may
    /// follow one, because a node also runs a will while that record has no majority.
    fn get_min_run_time(&self, server: &MqttServer) -> Result<SwarmTime, CellError> {
        let time = match self.end_time {
            Some(time) => server.get_swarm_time().saturating_sub(time.elapsed().as_millis() as u64),
            None => server.control.swarm.get_genesis()?.creation_time + self.epoch.get_swarm_age(),
        };
        Ok(time.saturating_sub(CLOCK_MARGIN_MS))
    }

    /// A cell evicts an idle connection after 10 minutes, so the request also gets the ID of a session.
    /// Its sender differs from that of the receipts, whose low watermark it must not raise. That ID has
    /// `min_run_time`, so a cell that has evicted the session too refuses a repetition.
    fn build_request(
        &self,
        mut call: ResolvedCall,
        sequence: u64,
        (issue_time, min_run_time): (SwarmTime, SwarmTime),
    ) -> Request {
        let sender = SenderId(xxh3_64_with_seed(&self.client_key.0, !call.route_hash.by_effect));
        call.request.original_id.get_or_insert(Box::new(MessageId {
            kind: SenderKind::Session { issued_at_s: convert_to_seconds(min_run_time) },
            retry_window: Some(0),
            ..MessageId::new(sender, self.epoch.get_will_sequences().start)
        }));
        let position =
            CallPosition { sequence, oldest_sequence: sequence, predecessor: None, issue_time };
        call.build_request(self.client_key, position)
    }

    /// The outer error is that of [`Self::verify_last_connection`].
    async fn submit_request(
        &self,
        server: &MqttServer,
        request: Request,
    ) -> Result<Result<(), CellError>, CellError> {
        let (node, mut attempt_timeout) = (server.control.node(), FIRST_ATTEMPT_TIMEOUT);
        loop {
            let read = Request::new(request.cell.clone(), Operation::GetVersion);
            match node.submit(read, OPERATION_TIMEOUT).await {
                Err(error) if error.code.is_transient() => return Ok(Err(error)),
                _ => self.verify_last_connection(server).await?,
            }
            match node.submit(request.clone(), attempt_timeout).await {
                Err(error)
                    if error.code == ErrorCode::Unavailable
                        && attempt_timeout < OPERATION_TIMEOUT / 2 =>
                {
                    attempt_timeout *= 2
                }
                result => return Ok(result.map(drop)),
            }
        }
    }
}

/// This format is stored.
#[derive(Serialize, Deserialize)]
pub struct Will {
    token_key: String,
    client_label: String,
    topic: String,
    payload: Bytes,
    is_retained: bool,
    user_properties: Vec<(String, String)>,
    pub delay_seconds: u32,
}

impl Will {
    pub fn new(session: &Session, will: &LastWill) -> Self {
        let properties = will.user_properties.iter();
        Self {
            token_key: session.credential.catalog_key().into(),
            client_label: session.client_label.to_string(),
            topic: will.topic.to_string(),
            payload: Bytes::copy_from_slice(&will.message),
            is_retained: will.retain,
            user_properties: properties
                .map(|(key, value)| (key.to_string(), value.to_string()))
                .collect(),
            delay_seconds: will.will_delay_interval_sec.unwrap_or(0),
        }
    }

    fn to_publish(&self) -> Publish {
        let properties = self.user_properties.iter();
        let properties: Vec<_> =
            properties.map(|(key, value)| (key.as_str().into(), value.as_str().into())).collect();
        Publish {
            dup: false,
            retain: self.is_retained,
            qos: QoS::AtMostOnce,
            topic: self.topic.as_str().into(),
            packet_id: None,
            payload: self.payload.clone(),
            properties: Some(properties.into()),
        }
    }

    /// Fails with `conflict` if the record has changed, and otherwise only with a transient error,
    /// after which the caller may run the will again.
    pub async fn run_calls(
        &self,
        server: &MqttServer,
        connection: &EndedConnection,
    ) -> Result<(), CellError> {
        if connection.is_will_discarded(server) {
            return Ok(());
        }
        let deadline = Deadline::after(OPERATION_TIMEOUT);
        let record_drop =
            |reason| server.record_dropped_publish(&self.client_label, &self.topic, &reason);
        let handle_error = |error: CellError| {
            if is_temporary_failure(&error) {
                return Err(ErrorCode::Unavailable.with_message(error.message));
            }
            record_drop(error.into());
            Ok(())
        };
        let credential =
            match server.control.authorizer.authenticate_key(&self.token_key, deadline).await {
                Ok(credential) => credential,
                Err(error) => return handle_error(error),
            };
        let publish = self.to_publish();
        let resolve_will = || {
            let resolution = resolve_publish(server, &credential, &publish, None, &[]);
            Deadline::after(OPERATION_TIMEOUT).run("resolving a will", resolution)
        };
        let ((mut routes, mut calls), mut result) = (resolve_will().await?, Ok(()));
        if calls.iter().all(Result::is_err) || has_catalog_miss(&calls) {
            let confirmation =
                deadline.run("confirming the routes of a will", server.confirm_routes());
            result = confirmation.await.map(drop);
            (routes, calls) = resolve_will().await?;
        }
        let key = (connection.client_key, connection.epoch);
        let times = (server.get_swarm_time(), connection.get_min_run_time(server)?);
        let mut requests = BTreeMap::<CellId, Vec<Request>>::new();
        let mut drop_reasons = Vec::new();
        for (call, sequence) in calls.into_iter().zip(connection.epoch.get_will_sequences()) {
            match call.map(|call| connection.build_request(call, sequence, times)) {
                Ok(request) => requests.entry(request.cell.id()).or_default().push(request),
                Err(reason) => drop_reasons.push(reason),
            }
        }
        let mut finished_cells =
            server.finished_will_calls.0.lock().remove(&key).unwrap_or_default();
        requests.retain(|cell, _| !finished_cells.contains(cell));
        let may_have_stale_routes = server.may_have_stale_catalog();
        let call_cell = |requests: Vec<Request>| async {
            if may_have_stale_routes {
                let (cell, deadline) =
                    (requests[0].cell.clone(), Deadline::after(OPERATION_TIMEOUT));
                let read =
                    server.confirm_catalog_at_cell(cell, connection.client_key, deadline).await;
                if read.is_err_and(|error| is_temporary_failure(&error))
                    || server.get_routes().revision != routes.revision
                {
                    return Err(ErrorCode::Unavailable.with_message("the routes may have changed"));
                }
            }
            for request in requests {
                match connection.submit_request(server, request).await? {
                    Ok(()) => _ = server.metrics.committed_publishes.inc(),
                    Err(error) => handle_error(error)?,
                }
            }
            Ok(())
        };
        let cells: Vec<_> = requests.keys().copied().collect();
        let outcomes = join_all(requests.into_values().map(call_cell)).await;
        for (cell, outcome) in cells.into_iter().zip(outcomes) {
            finished_cells.extend(outcome.is_ok().then_some(cell));
            result = result.and(outcome);
        }
        if result.is_ok() {
            drop_reasons.into_iter().for_each(record_drop);
        } else if !finished_cells.is_empty() {
            let mut wills = server.finished_will_calls.0.lock();
            if wills.len() == MAX_PARTLY_FINISHED_WILLS {
                wills.clear();
            }
            wills.insert(key, finished_cells);
        }
        result
    }
}
