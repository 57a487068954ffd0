//! The operations of the example type `kv`, and their JSON payloads and replies.

use std::fmt;
use std::sync::Arc;

use cellswarm_types::CellName;
use serde::{Deserialize, Serialize};
use serde_json::json;

/// One operation on one key of one cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    pub cell: CellName,
    pub key: Arc<str>,
    pub operation: Operation,
}

/// The checks require that a key is absent when the history starts, that it is used only as a
/// counter (`Add`), a list (`Append`) or a register (the other writes), and that no two messages
/// write the same value to a list or register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Get,
    Add(u64),
    Append(u64),
    Put(u64),
    CompareAndSwap { expected: Option<u64>, value: u64 },
    Delete,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    /// The value of a counter or register. `None` is an absent key of any kind.
    Scalar(Option<u64>),
    List(Vec<u64>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The value of the key after a `Get`, `Add`, `Put` or `Delete`.
    Value(Value),
    /// The length of the list after an `Append`.
    Length(u64),
    /// The result of a `CompareAndSwap`, and the value of the key after it.
    Swap { is_swapped: bool, value: Option<u64> },
}

impl Operation {
    /// True if this operation, when it succeeds, sets a register to `result`.
    pub(crate) fn writes_to_register(self, result: Option<u64>) -> bool {
        match self {
            Self::Put(value) | Self::CompareAndSwap { value, .. } => result == Some(value),
            Self::Delete => result.is_none(),
            Self::Get | Self::Add(_) | Self::Append(_) => false,
        }
    }
}

impl Reply {
    /// Returns the value of a counter or register after the operation.
    pub(crate) fn get_scalar(&self) -> Option<u64> {
        match self {
            Self::Value(Value::Scalar(value)) | Self::Swap { value, .. } => *value,
            Self::Value(Value::List(_)) | Self::Length(_) => None,
        }
    }

    /// Returns the list that a `Get` read. Every other reply has no elements.
    pub(crate) fn get_elements(&self) -> &[u64] {
        match self {
            Self::Value(Value::List(elements)) => elements,
            _ => &[],
        }
    }
}

impl Command {
    pub fn new(cell: &CellName, key: &str, operation: Operation) -> Self {
        Self { cell: cell.clone(), key: key.into(), operation }
    }

    pub fn is_read_only(&self) -> bool {
        self.operation == Operation::Get
    }

    pub fn get_method(&self) -> &'static str {
        match self.operation {
            Operation::Get => "get",
            Operation::Add(_) => "add",
            Operation::Append(_) => "append",
            Operation::Put(_) => "put",
            Operation::CompareAndSwap { .. } => "cas",
            Operation::Delete => "delete",
        }
    }

    pub fn encode_payload(&self) -> Vec<u8> {
        let key = &self.key;
        let payload = match self.operation {
            Operation::Get | Operation::Delete => json!({ "key": key }),
            Operation::Add(amount) => json!({ "key": key, "amount": amount }),
            Operation::Append(value) | Operation::Put(value) => {
                json!({ "key": key, "value": value })
            }
            Operation::CompareAndSwap { expected, value } => {
                json!({ "key": key, "expected": expected, "value": value })
            }
        };
        payload.to_string().into_bytes()
    }

    /// Returns `None` if `body` is not a valid reply to this command.
    pub(crate) fn decode_reply(&self, body: &[u8]) -> Option<Reply> {
        let body: serde_json::Value = serde_json::from_slice(body).ok()?;
        let decode_scalar = || Option::<u64>::deserialize(body.get("value")?).ok();
        Some(match self.operation {
            Operation::Get if body.get("value")?.is_array() => {
                Reply::Value(Value::List(Vec::deserialize(body.get("value")?).ok()?))
            }
            Operation::Get | Operation::Add(_) | Operation::Put(_) => {
                Reply::Value(Value::Scalar(decode_scalar()?))
            }
            Operation::Append(_) => Reply::Length(body.get("length")?.as_u64()?),
            Operation::CompareAndSwap { .. } => {
                Reply::Swap { is_swapped: body.get("swapped")?.as_bool()?, value: decode_scalar()? }
            }
            Operation::Delete => Reply::Value(Value::Scalar(None)),
        })
    }
}

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} on key {:?} of {}", self.operation, self.key, self.cell)
    }
}
