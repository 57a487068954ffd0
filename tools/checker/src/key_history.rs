//! Groups messages by cell and key, and reduces the attempts of each message to one interval.

use std::collections::BTreeMap;
use std::fmt;

use cellswarm_types::{CellName, Timestamp, Version};

use crate::{Message, Operation, Reply};

/// A message with a known reply. It took effect between `call_time` and `return_time`.
#[derive(Clone, Copy, Debug)]
pub struct CompletedCall<'a> {
    pub message: &'a Message,
    pub call_time: Timestamp,
    pub return_time: Timestamp,
    pub version: Version,
    pub reply: &'a Reply,
}

/// A write without a known reply. It takes effect at most once, at any time after `call_time`.
#[derive(Clone, Copy, Debug)]
pub struct IndeterminateWrite {
    pub operation: Operation,
    pub call_time: Timestamp,
}

/// The messages to one key of one cell.
#[derive(Debug, Default)]
pub struct KeyHistory<'a> {
    pub messages: Vec<&'a Message>,
    /// In order of version.
    pub completed_calls: Vec<CompletedCall<'a>>,
    /// In order of call time.
    pub indeterminate_writes: Vec<IndeterminateWrite>,
}

/// Returns each successful attempt of a read, or the first successful attempt of a write.
pub fn list_completed_calls(message: &Message) -> Vec<CompletedCall<'_>> {
    let is_read = message.command.is_read_only();
    let calls = message.attempts.iter().filter_map(|attempt| {
        let success = attempt.outcome.as_success()?;
        Some(CompletedCall {
            message,
            call_time: if is_read { attempt.start_time } else { message.get_call_time()? },
            return_time: attempt.end_time,
            version: success.version,
            reply: &success.reply,
        })
    });
    if is_read {
        calls.collect()
    } else {
        Vec::from_iter(calls.min_by_key(|call| call.return_time))
    }
}

pub fn group_by_cell(messages: &[Message]) -> BTreeMap<&CellName, Vec<&Message>> {
    let mut cells = BTreeMap::<_, Vec<_>>::new();
    for message in messages {
        cells.entry(&message.command.cell).or_default().push(message);
    }
    cells
}

pub fn group_by_key<'a>(messages: &[&'a Message]) -> impl Iterator<Item = KeyHistory<'a>> {
    let mut keys = BTreeMap::<&str, KeyHistory>::new();
    for &message in messages {
        let key = keys.entry(&message.command.key).or_default();
        let calls = list_completed_calls(message);
        if calls.is_empty()
            && !message.command.is_read_only()
            && let Some(call_time) = message.get_call_time()
        {
            let operation = message.command.operation;
            key.indeterminate_writes.push(IndeterminateWrite { operation, call_time });
        }
        key.completed_calls.extend(calls);
        key.messages.push(message);
    }
    keys.into_values().map(|mut key| {
        key.completed_calls.sort_by_key(|call| call.version);
        key.indeterminate_writes.sort_by_key(|write| write.call_time);
        key
    })
}

impl CompletedCall<'_> {
    pub fn get_operation(&self) -> Operation {
        self.message.command.operation
    }
}

impl fmt::Display for CompletedCall<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { message, call_time, return_time, version, reply } = self;
        write!(
            formatter,
            "{message} at {}..{} µs with {reply:?} and version {version}",
            call_time.0, return_time.0
        )
    }
}
