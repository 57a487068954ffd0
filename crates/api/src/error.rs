//! The body of every error response.

use cellswarm_types::{CellError, ErrorCode, SequenceDetails};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    #[schema(value_type = String, example = "unavailable")]
    pub error: ErrorCode,
    pub message: String,
    /// On a sequence error: the highest sequence of the sender that the cell has applied.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub highest_sequence: Option<u64>,
    /// On a sequence error: a committed version of the cell, usable as a new `Cell-Since`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
    /// On `overloaded`: the milliseconds to wait before the next attempt.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u32>,
}

impl From<CellError> for ErrorBody {
    fn from(error: CellError) -> Self {
        Self {
            error: error.code,
            message: error.message,
            highest_sequence: error.sequence.map(|details| details.highest_sequence),
            version: error.sequence.map(|details| details.version),
            retry_after_ms: error.retry_after_ms,
        }
    }
}

impl ErrorBody {
    /// `is_duplicate` is the value of the response's `Cell-Duplicate` header.
    pub fn into_cell_error(self, is_duplicate: bool) -> CellError {
        let sequence = self.highest_sequence.map(|highest_sequence| SequenceDetails {
            highest_sequence,
            version: self.version.unwrap_or_default(),
        });
        CellError {
            code: self.error,
            message: self.message,
            is_duplicate,
            sequence,
            retry_after_ms: self.retry_after_ms,
        }
    }
}
