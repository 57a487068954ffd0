//! A call whose reply a later run gives. See journal/deferred-replies.md.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::cause::parse_hexadecimal_id;
use crate::codec::encode;
use crate::{CellError, ErrorCode, UnixTime};

pub const MAX_PENDING_REPLIES: usize = 256;
pub const DEFAULT_REPLY_LIFETIME_MS: u64 = 60_000;
/// Far below the time for which a cell keeps a silent sender.
pub const MAX_REPLY_LIFETIME_MS: u64 = 86_400_000;

/// Its text form has 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplyId(pub u64);

impl ReplyId {
    /// Returns the ID of the run that has these inputs.
    pub fn from_run(cell: &str, seed: u64, now: UnixTime) -> Self {
        Self(xxh3_64(&encode(&(seed, now, cell))))
    }
}

impl fmt::Display for ReplyId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for ReplyId {
    type Err = CellError;

    fn from_str(text: &str) -> Result<Self, CellError> {
        parse_hexadecimal_id("reply ID", text).map(Self)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deferral {
    pub id: ReplyId,
    pub lifetime_ms: u64,
}

pub fn create_reply_expiry_error(method: &str, lifetime_ms: u64) -> CellError {
    ErrorCode::ReplyExpired.with_message(format!(
        "the call of {method} took effect, but its deferred reply was not given: its {lifetime_ms} ms \
         have passed, or the cell was deleted; do not repeat it with a new message ID"
    ))
}

pub fn create_pending_limit_error() -> CellError {
    ErrorCode::Overloaded.with_message(format!(
        "the cell already has {MAX_PENDING_REPLIES} deferred replies pending; this attempt had no \
         effect, retry after a delay"
    ))
}

impl CellError {
    /// Returns a host's answer to a call that has taken effect, and whose reply may take another
    /// `remaining_ms`. Only an ingress receives it. It adds the text if its deadline passes.
    ///
    /// The answer to a retry has `sequence`. It is no stored outcome, so it never has `is_duplicate`.
    pub fn from_pending_reply(remaining_ms: u64) -> Self {
        let retry_after_ms = Some(remaining_ms.try_into().unwrap_or(u32::MAX));
        Self { retry_after_ms, ..ErrorCode::Unavailable.with_message("") }
    }

    pub fn is_pending_reply(&self) -> bool {
        self.code == ErrorCode::Unavailable
            && self.message.is_empty()
            && self.retry_after_ms.is_some()
    }
}
