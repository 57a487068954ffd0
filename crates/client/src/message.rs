//! A message with its ID, and the reply to it.

use std::fmt;

use bytes::Bytes;
use cellswarm_types::{
    CellName, ErrorCode, MAX_PAYLOAD_BYTES, MessageId, ReplicaId, SenderId, Version,
    validate_identifier,
};
use serde::de::DeserializeOwned;

use crate::ClientError;
use crate::attempts::AttemptHistory;
use crate::sender::SequenceLease;

/// One call of a method. It takes effect at most once, however often it is sent.
pub struct Message {
    pub(crate) cell: CellName,
    method: String,
    payload: Bytes,
    pub(crate) identity: Identity,
    pub(crate) history: AttemptHistory,
}

/// A message ID that can be stored, and used again in another process.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExplicitId {
    pub sender: String,
    pub sequence: u64,
    /// `None` for a plain sender: one that stores its own counter and that cells never evict.
    pub since: Option<Version>,
}

pub(crate) enum Identity {
    /// Chosen by the caller.
    Explicit(ExplicitId),
    /// Assigned by the client's short-lived sender.
    Assigned(SequenceLease),
}

impl Message {
    pub fn with_id(
        cell: &CellName,
        method: &str,
        payload: impl Into<Bytes>,
        id: ExplicitId,
    ) -> Self {
        Self::new(cell, method, payload.into(), Identity::Explicit(id))
    }

    pub(crate) fn new(cell: &CellName, method: &str, payload: Bytes, identity: Identity) -> Self {
        let history = AttemptHistory::default();
        Self { cell: cell.clone(), method: method.to_owned(), payload, identity, history }
    }

    pub fn get_id(&self) -> ExplicitId {
        let MessageId { sequence, since, .. } = self.identity.get_message_id();
        ExplicitId { sender: self.identity.sender_name().to_owned(), sequence, since }
    }

    /// Turns the result of the last attempt into one that holds for all attempts.
    pub(crate) fn classify_result(
        &mut self,
        result: Result<Reply, ClientError>,
    ) -> Result<Reply, ClientError> {
        let is_explicit = matches!(self.identity, Identity::Explicit(_));
        match result {
            Ok(reply) => {
                // In a failover, a node's own retransmission returns a stored reply.
                let is_repeated = is_explicit || self.history.sent_count > 1;
                Ok(Reply { is_duplicate: reply.is_duplicate && is_repeated, ..reply })
            }
            Err(error) => {
                // Another process may have sent an explicit ID.
                let is_open =
                    error.is_transient() || error.get_code() == ErrorCode::SequenceExpired;
                self.history.possible_effect_count += u32::from(is_explicit && is_open);
                Err(self.history.classify_error(error))
            }
        }
    }

    /// Validates the message. Returns its request, and the history that each attempt updates.
    pub(crate) fn build_request(
        &mut self,
    ) -> Result<(CellRequest<'_>, &mut AttemptHistory), ClientError> {
        validate_identifier("method name", &self.method)?;
        if self.payload.len() > MAX_PAYLOAD_BYTES {
            let message = format!(
                "the payload has {} bytes, above the limit of {MAX_PAYLOAD_BYTES}",
                self.payload.len()
            );
            return Err(ErrorCode::TooLarge.with_message(message).into());
        }
        let call = Call { method: &self.method, payload: &self.payload, identity: &self.identity };
        Ok((CellRequest { cell: &self.cell, call: Some(call) }, &mut self.history))
    }
}

impl Identity {
    pub fn sender_name(&self) -> &str {
        match self {
            Self::Explicit(id) => &id.sender,
            Self::Assigned(lease) => lease.sender_name(),
        }
    }

    pub fn get_message_id(&self) -> MessageId {
        match self {
            Self::Explicit(id) => MessageId {
                since: id.since,
                ..MessageId::new(SenderId::from_name(&id.sender), id.sequence)
            },
            Self::Assigned(lease) => lease.message_id,
        }
    }
}

/// A request that both protocols can carry.
#[derive(Clone, Copy)]
pub(crate) struct CellRequest<'a> {
    pub cell: &'a CellName,
    /// `None` reads only the cell's version and host.
    pub call: Option<Call<'a>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Call<'a> {
    pub method: &'a str,
    pub payload: &'a Bytes,
    pub identity: &'a Identity,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reply {
    pub body: Bytes,
    /// The version that a write created or that a read saw.
    pub version: Version,
    /// The node that ran the handler.
    pub host: Option<HostId>,
    /// True if this is the stored reply of an earlier attempt.
    pub is_duplicate: bool,
}

impl Reply {
    pub fn parse_json<T: DeserializeOwned>(&self) -> Result<T, ClientError> {
        parse_json(&self.body)
    }
}

pub(crate) fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, ClientError> {
    serde_json::from_slice(body).map_err(|error| ClientError::InvalidReply(error.to_string()))
}

pub(crate) fn encode_json(value: &impl serde::Serialize) -> Result<Bytes, ClientError> {
    serde_json::to_vec(value).map(Bytes::from).map_err(|error| {
        ClientError::InvalidArgument(format!("the payload cannot be encoded as JSON: {error}"))
    })
}

/// HTTP identifies a host by its node name, and the binary protocol by its replica ID.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum HostId {
    Name(String),
    Replica(ReplicaId),
}

impl fmt::Display for HostId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Name(name) => name.fmt(formatter),
            Self::Replica(replica) => replica.fmt(formatter),
        }
    }
}
