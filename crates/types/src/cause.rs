//! Why a handler runs: its message, and the first message of that one's chain. See journal/causes.md.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::encode;
use crate::{CellError, CellName, ErrorCode, UnixTime};

/// Identifies the first message of a chain. Its text form has 16 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CauseId(pub [u8; 8]);

impl CauseId {
    pub fn from_identity(identity: &impl Serialize) -> Self {
        Self(xxh3_64(&encode(identity)).to_be_bytes())
    }

    /// Turns the ID that the ingress has computed into that of the run. After a reset of a sender, an
    /// equal message is another one, and only the cell knows the sender's `reset_count`.
    pub fn add_resets(self, reset_count: u16) -> Self {
        Self(u64::from_be_bytes(self.0).wrapping_add(reset_count.into()).to_be_bytes())
    }

    /// True if [`Self::add_resets`] can return `other`.
    pub fn may_become(self, other: Self) -> bool {
        u64::from_be_bytes(other.0).wrapping_sub(u64::from_be_bytes(self.0)) <= u16::MAX.into()
    }
}

impl fmt::Display for CauseId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", u64::from_be_bytes(self.0))
    }
}

impl fmt::Debug for CauseId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for CauseId {
    type Err = CellError;

    fn from_str(text: &str) -> Result<Self, CellError> {
        parse_hexadecimal_id("cause ID", text).map(|number| Self(number.to_be_bytes()))
    }
}

pub(crate) fn parse_hexadecimal_id(kind: &str, text: &str) -> Result<u64, CellError> {
    let has_valid_form = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
    u64::from_str_radix(text, 16).ok().filter(|_| has_valid_form).ok_or_else(|| {
        ErrorCode::InvalidRequest
            .with_message(format!("{kind} \"{text:.80}\" must have 16 hexadecimal digits"))
    })
}

/// The first message of a chain. The sends, timers and callbacks of a run inherit it. It is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause {
    pub id: CauseId,
    /// The name of the token of a call.
    pub caller: Option<String>,
    pub received_at: UnixTime,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MessageKind {
    #[default]
    Call,
    Send,
    Timer,
    Callback,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageContext {
    pub kind: MessageKind,
    /// The cell that has made a send.
    pub source: Option<CellName>,
    /// `None` if the message is not tracked.
    pub cause: Option<Arc<Cause>>,
}

impl MessageContext {
    /// Returns the context of a call that runs at `now`. The clock of its ingress may be ahead of that.
    pub fn from_call(cause: Option<&Arc<Cause>>, now: UnixTime) -> Self {
        let limit_time = |cause: &Arc<Cause>| match cause.received_at > now {
            true => Arc::new(Cause { received_at: now, ..Cause::clone(cause) }),
            false => cause.clone(),
        };
        Self { cause: cause.map(limit_time), ..Self::default() }
    }

    /// Returns the cause. If there is none, a chain starts with the run that has these inputs.
    pub fn get_or_create_cause(&mut self, cell: &str, seed: u64, now: UnixTime) -> &Arc<Cause> {
        self.cause.get_or_insert_with(|| {
            let id = CauseId::from_identity(&(cell, seed, now));
            Arc::new(Cause { id, caller: None, received_at: now })
        })
    }

    /// Fails unless the message may run the private `method` of `cell`.
    pub fn check_private_access(&self, cell: &str, method: &str) -> Result<(), CellError> {
        match self.kind {
            MessageKind::Timer | MessageKind::Callback => Ok(()),
            _ if self.source.as_ref().is_some_and(|source| source.as_str() == cell) => Ok(()),
            _ => Err(create_private_method_error(method)),
        }
    }
}

pub fn create_private_method_error(method: &str) -> CellError {
    ErrorCode::UnknownMethod.with_message(format!(
        "method \"{method}\" is private: only the timers, callbacks and sends of its own cell can run it"
    ))
}
