//! The child's view of the transaction that the node holds. Changes are buffered, and reads are
//! served from a cache where possible, so most runs need no round trip besides their task.
//!
//! # Invariant
//!
//! Each cached entry is what the node would answer after it has applied the buffered commands.

use std::sync::Arc;

use bytes::Bytes;
use cellswarm_engine::script::protocol::{
    Command, Failure, HostCall, MAX_PREFETCHED_KEYS, Query, RunTask, get_range,
};
use cellswarm_handler_api::{RandomSequence, encode_message};
use cellswarm_types::{
    CalendarTime, CellError, ContentId, ErrorCode, KeyState, MessageContext, ReplyId, codec,
};
use serde::de::DeserializeOwned;

use crate::channel::Channel;
use crate::state_cache::StateCache;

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
    random_seed: u64,
    message: MessageContext,
    pub tracks_causes: bool,
    cache: StateCache,
    next_state_id: ContentId,
    /// The encoded keys that the run has read first.
    read_keys: Vec<u8>,
    read_count: usize,
    has_missed_value: bool,
    has_written_state: bool,
    has_failed_query: bool,
    is_synchronous: bool,
    has_read_time: bool,
}

impl RemoteTransaction {
    pub fn new(channel: Channel, task: &RunTask, zone: Arc<str>, cache: StateCache) -> Self {
        Self {
            channel,
            cell: task.cell.to_owned(),
            calendar: CalendarTime {
                unix_ms: task.unix_ms,
                is_verified: task.is_time_verified,
                zone,
            },
            random: RandomSequence::new(task.random_seed),
            random_seed: task.random_seed,
            message: MessageContext::clone(&task.message),
            tracks_causes: false,
            cache,
            next_state_id: task.next_state_id,
            read_keys: Vec::new(),
            read_count: 0,
            has_missed_value: false,
            has_written_state: false,
            has_failed_query: false,
            is_synchronous: task.is_synchronous,
            has_read_time: false,
        }
    }

    /// The error may be that of an earlier command.
    pub fn send_command(&mut self, command: Command) -> Result<(), CellError> {
        let call = HostCall::Command(command);
        self.channel.append_call(&call)?;
        if let HostCall::Command(command) = &call
            && command.writes_state()
        {
            self.has_written_state = true;
            self.cache.apply_command(command);
        }
        if self.is_synchronous || self.channel.is_frame_full() {
            return self.send_query(Query::Status);
        }
        Ok(())
    }

    pub fn get_value(&mut self, key: &str) -> Result<Option<&[u8]>, CellError> {
        if self.cache.is_complete() {
            return Ok(self.cache.get_entry(key).flatten());
        }
        if self.read_count < MAX_PREFETCHED_KEYS && key.len() <= MAX_PREDICTED_KEY_BYTES {
            self.read_count += 1;
            codec::encode_into(key, &mut self.read_keys);
        }
        if !self.try_cache_entry(key)? {
            self.has_missed_value = true;
            let query = Query::Value { key, offset: 0, length: usize::MAX };
            // Only present keys are cached, so the state's limits bound the cache.
            if let Some(value) = self.send_query::<Option<Bytes>>(query)? {
                self.cache.insert_entry(key.as_bytes(), Some(value.into()));
            }
        }
        Ok(self.cache.get_entry(key).flatten())
    }

    pub fn get_length(&mut self, key: &str) -> Result<Option<usize>, CellError> {
        if !self.try_cache_entry(key)? {
            return self.send_query(Query::Length { key });
        }
        Ok(self.cache.get_entry(key).flatten().map(<[u8]>::len))
    }

    pub fn read_range(
        &mut self,
        key: &str,
        offset: usize,
        length: usize,
    ) -> Result<Option<Bytes>, CellError> {
        if !self.try_cache_entry(key)? {
            return self.send_query(Query::Value { key, offset, length });
        }
        let value = self.cache.get_entry(key).flatten();
        Ok(value.map(|value| Bytes::copy_from_slice(get_range(value, offset, length))))
    }

    pub fn list_keys(&mut self, prefix: &str) -> Result<Vec<String>, CellError> {
        let decode_key = |key: &[u8]| String::from_utf8_lossy(key).into_owned();
        if let Some(keys) = self.cache.list_keys(prefix) {
            return Ok(keys.map(decode_key).collect());
        }
        self.handle_miss()?;
        let keys: Vec<Bytes> = self.send_query(Query::Keys { prefix })?;
        Ok(keys.iter().map(|key| decode_key(key)).collect())
    }

    pub fn read_time(&mut self) -> Result<&CalendarTime, CellError> {
        if !std::mem::replace(&mut self.has_read_time, true) {
            self.send_command(Command::ReadTime)?;
        }
        Ok(&self.calendar)
    }

    /// Returns the run's message as a JSON object.
    pub fn read_message(&mut self) -> Result<String, CellError> {
        if !self.tracks_causes {
            return Err(ErrorCode::HandlerError.with_message(
                "cell.message is read, but the calls of this type do not carry it; add \
                 `export const tracksCauses = true`",
            ));
        }
        if self.message.cause.is_none() {
            self.send_command(Command::StartTracking)?;
        }
        Ok(encode_message(&mut self.message, &self.cell, self.random_seed, self.calendar.unix_ms))
    }

    pub fn defer_reply(&mut self, lifetime_ms: Option<u64>) -> Result<String, CellError> {
        self.send_command(Command::DeferReply { lifetime_ms })?;
        Ok(ReplyId::from_run(&self.cell, self.random_seed, self.calendar.unix_ms).to_string())
    }

    /// Also returns the state that the run leaves. If that is unknown, no run may inherit it.
    pub fn finish(mut self, result: Result<(), Failure>) -> (Channel, Option<StateCache>) {
        let (mut read_keys, mut encoded_keys) = (Vec::new(), &self.read_keys[..]);
        while self.has_missed_value
            && let Ok(key) = codec::decode_next(&mut encoded_keys)
        {
            read_keys.extend((!read_keys.contains(&key)).then_some(key));
        }
        let is_known = !self.has_failed_query && (result.is_ok() || !self.has_written_state);
        if self.has_written_state {
            self.cache.id = self.next_state_id;
        }
        self.channel.append_message(&HostCall::Finish { result, read_keys });
        (self.channel, is_known.then_some(self.cache))
    }

    fn send_query<T: DeserializeOwned>(&mut self, query: Query) -> Result<T, CellError> {
        query_node(&mut self.channel, query).inspect_err(|_| self.has_failed_query = true)
    }

    /// Returns false if the caller must ask the node about `key`.
    fn try_cache_entry(&mut self, key: &str) -> Result<bool, CellError> {
        Ok(self.cache.get_entry(key).is_some() || self.handle_miss()?)
    }

    /// Returns true if it has fetched the whole state.
    fn handle_miss(&mut self) -> Result<bool, CellError> {
        let needs_state = self.cache.record_miss();
        if needs_state {
            for (key, value) in self.send_query::<Vec<KeyState>>(Query::State)? {
                self.cache.insert_entry(&key, value.map(Vec::from));
            }
            self.cache.mark_complete();
        }
        Ok(needs_state)
    }
}
