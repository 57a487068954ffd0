//! The errors of the client, classified by what the caller may assume about the effect.

use std::error::Error;
use std::time::Duration;

use cellswarm_types::{CellError, ErrorCode};

/// A write that fails with any variant except `OutcomeUnknown`, `InvalidReply` and the codes
/// `already_applied` and `reply_expired` has not changed the cell's state and never will.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    #[error("{0}")]
    InvalidArgument(String),
    /// The error response of a node, or the one that a node would send for an invalid request.
    #[error(transparent)]
    Rejected(#[from] CellError),
    /// No connection was established, so the request was not sent.
    #[error("cannot connect to {url}: {cause}; check the URL and that the node is running")]
    Unreachable { url: String, cause: String },
    /// The connection failed, or its data was malformed, after the request was sent.
    #[error("no valid response from {url}: {cause}")]
    Interrupted { url: String, cause: String },
    #[error("no response within {} ms; run `cellswarm status` to check the nodes", .0.as_millis())]
    Timeout(Duration),
    /// An attempt may have taken effect, or may still do so. The field is the last error.
    #[error("the outcome is unknown: {0}")]
    OutcomeUnknown(Box<ClientError>),
    /// The request succeeded, but its reply is not JSON of the expected type.
    #[error("the request succeeded, but its reply cannot be parsed: {0}")]
    InvalidReply(String),
}

impl ClientError {
    /// Returns the API's error code. A missing response or an unknown outcome is `unavailable`.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::InvalidArgument(_) => ErrorCode::InvalidRequest,
            Self::Rejected(error) => error.code,
            _ => ErrorCode::Unavailable,
        }
    }

    /// True if sending the same request again may succeed.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::OutcomeUnknown(cause) => cause.is_transient(),
            Self::InvalidReply(_) => false,
            _ => self.get_code().is_transient(),
        }
    }

    /// True if the attempt that failed with this error may nevertheless take effect.
    pub(crate) fn is_ambiguous(&self) -> bool {
        match self {
            Self::InvalidArgument(_) | Self::Unreachable { .. } => false,

            _ => self.get_code() == ErrorCode::Unavailable,
        }
    }

    /// True if the error comes from the cell's deduplication table, so it holds for all attempts.
    pub(crate) fn is_recorded_outcome(&self) -> bool {
        use ErrorCode::*;
        matches!(
            self.get_code(),
            HandlerError
                | HandlerTrapped
                | StateTooLarge
                | AlreadyApplied
                | ReplyExpired
                | SequenceReused
        ) || matches!(self, Self::Rejected(error) if error.is_duplicate)
    }
}

/// Returns the innermost source of `error`: the outer messages of hyper's errors name no cause.
pub(crate) fn describe_root_cause(error: &(dyn Error + 'static)) -> String {
    error.source().map_or_else(|| error.to_string(), describe_root_cause)
}
