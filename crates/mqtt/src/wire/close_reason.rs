//! The reason code and message with which the server closes a connection.

use cellswarm_types::{CellError, ErrorCode};
use rmqtt_codec::error::DecodeError;
use rmqtt_codec::v5::{Disconnect, DisconnectReasonCode};

#[derive(Debug, PartialEq)]
pub struct CloseReason {
    pub code: DisconnectReasonCode,
    pub message: String,
}

impl CloseReason {
    pub fn new(code: DisconnectReasonCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string() }
    }

    pub fn new_protocol_error(message: impl ToString) -> Self {
        Self::new(DisconnectReasonCode::ProtocolError, message)
    }

    pub fn new_isolation() -> Self {
        Self::new(
            DisconnectReasonCode::ServerBusy,
            "this node reaches no majority of the swarm; connect to another node",
        )
    }

    pub fn new_takeover() -> Self {
        Self::new(
            DisconnectReasonCode::SessionTakenOver,
            "a newer connection has the same client ID, or the swarm declared this node failed",
        )
    }
}

impl From<CloseReason> for Disconnect {
    fn from(CloseReason { code, message }: CloseReason) -> Self {
        Self { reason_code: code, reason_string: Some(message.into()), ..Self::default() }
    }
}

impl From<CellError> for CloseReason {
    fn from(error: CellError) -> Self {
        let code = match error.code {
            ErrorCode::Unauthorized | ErrorCode::Forbidden => DisconnectReasonCode::NotAuthorized,
            ErrorCode::Overloaded | ErrorCode::Unavailable => DisconnectReasonCode::ServerBusy,
            _ => DisconnectReasonCode::ImplementationSpecificError,
        };
        Self::new(code, error)
    }
}

impl From<DecodeError> for CloseReason {
    fn from(error: DecodeError) -> Self {
        let code = match error {
            DecodeError::MaxSizeExceeded { .. } => DisconnectReasonCode::PacketTooLarge,
            _ => DisconnectReasonCode::MalformedPacket,
        };
        Self::new(code, error)
    }
}
