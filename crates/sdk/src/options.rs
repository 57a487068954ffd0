//! The options of events and sends, and the payloads of the callbacks of a send.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::timer::convert_to_ms;

/// The argument of [`crate::Cell::emit_with_options`]. By default an event is retained as the
/// current value of its name, and never expires.
#[derive(Clone, Copy, Debug)]
pub struct EventOptions {
    pub(crate) is_retained: bool,
    pub(crate) expires_in_ms: Option<u64>,
}

impl Default for EventOptions {
    fn default() -> Self {
        Self { is_retained: true, expires_in_ms: None }
    }
}

impl EventOptions {
    /// `false` makes the event a one-shot command, which is never replayed as a current value.
    pub fn with_retain(self, is_retained: bool) -> Self {
        Self { is_retained, ..self }
    }

    /// The event is never delivered later than `lifetime` after this run.
    pub fn with_expiry(self, lifetime: Duration) -> Self {
        Self { expires_in_ms: Some(convert_to_ms(lifetime)), ..self }
    }
}

/// The argument of [`crate::Cell::send_with_options`].
#[derive(Clone, Copy, Debug, Default)]
pub struct SendOptions<'a> {
    pub(crate) on_reply: Option<&'a str>,
    pub(crate) on_error: Option<&'a str>,
    pub(crate) expires_in_ms: Option<u64>,
}

impl<'a> SendOptions<'a> {
    /// Calls `method` of this cell with a [`SendReply`] if the message takes effect.
    pub fn with_reply_method(self, method: &'a str) -> Self {
        Self { on_reply: Some(method), ..self }
    }

    /// Calls `method` of this cell with a [`SendError`] if the message has no effect.
    pub fn with_error_method(self, method: &'a str) -> Self {
        Self { on_error: Some(method), ..self }
    }

    /// The message has no effect unless its run ends, and its commit starts, within `lifetime` of this run.
    pub fn with_expiry(self, lifetime: Duration) -> Self {
        Self { expires_in_ms: Some(convert_to_ms(lifetime)), ..self }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendReply<Payload = Value, Reply = Value> {
    pub destination: String,
    pub method: String,
    pub payload: Payload,
    pub reply: Reply,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendError<Payload = Value> {
    pub destination: String,
    pub method: String,
    pub payload: Payload,
    /// An error code, such as `handler_error` or `expired`.
    pub error: String,
    pub message: String,
}
