//! The message that a method is handling.

use serde::{Deserialize, Serialize};

/// The result of [`crate::Cell::get_message`]. Sends, timers and callbacks inherit `caller`,
/// `cause_id` and `received_at` from the run that has made them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Message {
    pub kind: MessageKind,
    /// The `TYPE/NAME` of the cell that has made a send.
    pub source: Option<String>,
    /// The name of the token of the chain's first message, if that is a tracked call.
    pub caller: Option<String>,
    /// Identifies the chain's first message.
    pub cause_id: String,
    /// When that message reached the swarm, in Unix milliseconds.
    pub received_at: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MessageKind {
    /// From a client or a device.
    Call,
    Send,
    Timer,
    Callback,
}
