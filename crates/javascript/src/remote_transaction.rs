//! The child's view of the transaction that the node holds. Changes are buffered, and reads are
//! served from a cache where possible, so most runs need no round trip besides their task.
//!
//! # Invariant
//!
//! Each cached entry is what the node would answer after it has applied the buffered commands.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellswarm_engine::script::protocol::{
    Command, Failure, HostCall, MAX_PREFETCHED_KEYS, Query, RunTask, Slice,
};
use cellswarm_handler_api::RandomSequence;
use cellswarm_types::{CalendarTime, CellError, KeyState, codec};
use serde::de::DeserializeOwned;

use crate::channel::Channel;

const MAX_BUFFERED_BYTES: usize = 128 << 10;
/// The node keeps the keys that each method has read last, so long ones are omitted.
const MAX_PREDICTED_KEY_BYTES: usize = 128;

pub fn query_node<T: DeserializeOwned>(
    channel: &mut Channel,
    query: Query,
) -> Result<T, CellError> {
    channel.append_call(&HostCall::Query(query))?;
    channel.send_frame();
    let mut answer = Vec::new();
    channel.receive_frame(&mut answer);
    codec::decode(&answer).expect("the node has the same executable")
}

pub struct RemoteTransaction {
    channel: Channel,
    pub cell: String,
    pub calendar: CalendarTime,
    pub random: RandomSequence,
    /// `None` means that the key is absent.
    cache: BTreeMap<Bytes, Option<Bytes>>,
    /// True if every key that is not in `cache` is absent.
    is_cache_complete: bool,
    read_keys: Vec<String>,
    query_count: usize,
    max_query_count: usize,
    is_synchronous: bool,
    has_read_time: bool,
}

impl RemoteTransaction {
    pub fn new(channel: Channel, task: &RunTask) -> Self {
        let copy = |slice: Slice| Bytes::copy_from_slice(slice.0);
        Self {
            channel,
            cell: task.cell.to_owned(),
            calendar: task.calendar.clone(),
            random: RandomSequence::new(task.random_seed),
            cache: task
                .state
                .entries
                .iter()
                .map(|(key, value)| (copy(*key), value.map(copy)))
                .collect(),
            is_cache_complete: task.state.is_complete,
            read_keys: Vec::new(),
            query_count: 0,
            max_query_count: task.state.max_query_count,
            is_synchronous: task.is_synchronous,
            has_read_time: false,
        }
    }

    /// The error may be that of an earlier command.
    pub fn send_command(&mut self, command: Command) -> Result<(), CellError> {
        let copy = Bytes::copy_from_slice;
        match command {
            Command::PutValue { key, value } => {
                _ = self.cache.insert(copy(key.as_bytes()), Some(copy(value.0)))
            }
            Command::DeleteValue { key } => _ = self.cache.remove(key.as_bytes()),
            Command::WriteRange { key, .. } => {
                self.cache.remove(key.as_bytes());
                self.is_cache_complete = false;
            }
            _ => {}
        }
        let buffered_bytes = self.channel.append_call(&HostCall::Command(command))?;
        if self.is_synchronous || buffered_bytes > MAX_BUFFERED_BYTES {
            return self.send_query(Query::Status);
        }
        Ok(())
    }

    pub fn send_query<T: DeserializeOwned>(&mut self, query: Query) -> Result<T, CellError> {
        query_node(&mut self.channel, query)
    }

    pub fn get_value(&mut self, key: String) -> Result<Option<Bytes>, CellError> {
        let value = match self.cache.get(key.as_bytes()) {
            Some(value) => value.clone(),
            None if self.is_cache_complete => None,
            None => self.fetch_value(&key)?,
        };
        if self.read_keys.len() < MAX_PREFETCHED_KEYS
            && key.len() <= MAX_PREDICTED_KEY_BYTES
            && !self.read_keys.contains(&key)
        {
            self.read_keys.push(key);
        }
        Ok(value)
    }

    pub fn read_time(&mut self) -> Result<&CalendarTime, CellError> {
        if !std::mem::replace(&mut self.has_read_time, true) {
            self.send_command(Command::ReadTime)?;
        }
        Ok(&self.calendar)
    }

    pub fn finish(mut self, result: Result<(), Failure>) -> Channel {
        let read_keys =
            self.read_keys.iter().filter(|_| self.query_count > 0).map(String::as_str).collect();
        self.channel.append_message(&HostCall::Finish { result, read_keys });
        self.channel.send_frame();
        self.channel
    }

    fn fetch_value(&mut self, key: &str) -> Result<Option<Bytes>, CellError> {
        self.query_count += 1;
        if self.query_count.is_multiple_of(self.max_query_count + 1) {
            self.cache = self.send_query::<Vec<KeyState>>(Query::State)?.into_iter().collect();
            self.is_cache_complete = true;
            return Ok(self.cache.get(key.as_bytes()).cloned().flatten());
        }
        let value: Option<Bytes> =
            self.send_query(Query::Value { key, offset: 0, length: usize::MAX })?;
        // Only present keys are cached, so the state's limits bound the cache.
        if value.is_some() {
            self.cache.insert(Bytes::copy_from_slice(key.as_bytes()), value.clone());
        }
        Ok(value)
    }
}
