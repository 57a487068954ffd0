//! The errors that clients receive.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Version;

macro_rules! define_error_codes {
    ($($variant:ident = ($text:literal, $status:literal),)*) => {
        /// Stored replies contain these codes, so new variants go last.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum ErrorCode {
            $(#[serde(rename = $text)] $variant,)*
        }

        impl ErrorCode {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            pub fn as_str(self) -> &'static str {
                match self { $(Self::$variant => $text,)* }
            }

            pub fn to_http_status(self) -> u16 {
                match self { $(Self::$variant => $status,)* }
            }
        }
    };
}

define_error_codes! {
    InvalidRequest = ("invalid_request", 400),
    Unauthorized = ("unauthorized", 401),
    Forbidden = ("forbidden", 403),
    TooLarge = ("too_large", 413),
    UnknownType = ("unknown_type", 404),
    UnknownMethod = ("unknown_method", 404),
    UnknownCell = ("unknown_cell", 404),
    SequenceReused = ("sequence_reused", 409),
    TooManySenders = ("too_many_senders", 409),
    AlreadyApplied = ("already_applied", 409),
    SequenceExpired = ("sequence_expired", 409),
    HandlerError = ("handler_error", 422),
    HandlerTrapped = ("handler_trapped", 422),
    StateTooLarge = ("state_too_large", 422),
    Overloaded = ("overloaded", 429),
    Unavailable = ("unavailable", 503),
    Conflict = ("conflict", 409),
    NotFound = ("not_found", 404),
    OutboxFull = ("outbox_full", 422),
    MethodNotAllowed = ("method_not_allowed", 405),
    Expired = ("expired", 410),
    NodeFull = ("node_full", 507),
    SinkRefused = ("sink_refused", 502),
    OutcomeUnknown = ("outcome_unknown", 504),
    ReplyExpired = ("reply_expired", 409),
}

impl ErrorCode {
    /// True if sending the same request again may succeed.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::Unavailable | Self::Overloaded)
    }

    pub fn with_message(self, message: impl Into<String>) -> CellError {
        CellError {
            code: self,
            message: message.into(),
            is_duplicate: false,
            sequence: None,
            retry_after_ms: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{}: {message}", code.as_str())]
pub struct CellError {
    pub code: ErrorCode,
    pub message: String,
    /// True if this is the stored outcome of an earlier attempt.
    pub is_duplicate: bool,
    /// Present on `sequence_reused`, `already_applied` and `sequence_expired`.
    pub sequence: Option<SequenceDetails>,
    /// On `overloaded`: how long to wait before the next attempt, if the node can tell.
    pub retry_after_ms: Option<u32>,
}

impl CellError {
    /// Returns the shortest wait before the next attempt.
    pub fn get_retry_delay(&self) -> Duration {
        Duration::from_millis(self.retry_after_ms.unwrap_or(0).into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceDetails {
    pub highest_sequence: u64,
    /// A committed version of the cell, usable as a new `since`.
    pub version: Version,
}
