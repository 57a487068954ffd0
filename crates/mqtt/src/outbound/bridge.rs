//! Keeps the retained messages of a bridged broker equal to the current values.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellswarm_delivery::{Message, hash_topic};
use cellswarm_types::{CellId, CellName, Event, FencingToken};
use rmqtt_codec::types::{Publish, QoS};

use crate::connection::ConnectionContext;

/// Bounds the memory of a bridge that has very many topics.
const MAX_RETAINED_STATE_COUNT: usize = 32_768;
/// From this count on, only a retained value adds a state, so deleted cells cannot take all of them.
const MAX_ENDED_STATE_COUNT: usize = MAX_RETAINED_STATE_COUNT / 2;

/// A cell, and the hash of a topic.
type TopicKey = (CellId, u64);

/// The retained message of one topic at a bridged broker.
#[derive(Clone, Copy)]
struct RetainedState {
    is_retained: bool,
    cell: CellId,
    /// That of the retained value. Without one, the values of `cell` up to this token have ended.
    token: FencingToken,
}

#[derive(Default)]
pub struct Bridge {
    /// MQTT 5 has no bridge flag. A bridge subscribes with No Local and Retain As Published instead.
    pub is_version_5_bridge: bool,
    /// By hash of the topic.
    retained_states: BTreeMap<u64, RetainedState>,
}

impl Bridge {
    pub fn is_bridge(&self, connection: &ConnectionContext) -> bool {
        self.is_version_5_bridge || connection.packets.is_bridge()
    }

    fn set_retained_state(&mut self, key: TopicKey, token: FencingToken, is_retained: bool) {
        let (cell, topic_hash) = key;
        let max_count = if is_retained { MAX_RETAINED_STATE_COUNT } else { MAX_ENDED_STATE_COUNT };
        if self.retained_states.len() < max_count || self.retained_states.contains_key(&topic_hash)
        {
            self.retained_states.insert(topic_hash, RetainedState { is_retained, cell, token });
        }
    }

    /// Call it before `publish` of `message` goes to a bridge. A message without RETAIN would leave the
    /// value that it replaces in place (MQTT-3.3.1-12). A topic that has only commands is never cleared.
    /// A value that has ended while it was queued loses its RETAIN flag.
    pub fn update_retained_message(
        &mut self,
        connection: &mut ConnectionContext,
        cell: &CellName,
        message: &Message,
        publish: &mut Publish,
    ) {
        let key = (cell.id(), hash_topic(&message.topic));
        let (state, token) = (self.retained_states.get(&key.1), message.event.token);
        if state
            .is_some_and(|state| !state.is_retained && state.cell == key.0 && token <= state.token)
        {
            publish.retain = false;
        } else if publish.retain {
            self.set_retained_state(key, token, true);
        } else if state.map_or(!message.is_command(), |state| state.is_retained) {
            clear_retained_message(connection, &message.topic);
            // The value of `message` has not ended, so a later SUBSCRIBE gets it with RETAIN.
            self.set_retained_state(key, FencingToken::default(), false);
        }
    }

    /// Deletes the bridged broker's message on `topic`, unless it follows the ended value `token`.
    pub fn end_retained_value(
        &mut self,
        connection: &mut ConnectionContext,
        cell: &CellName,
        topic: &str,
        token: FencingToken,
    ) {
        let key = (cell.id(), hash_topic(topic));
        let state = self.retained_states.get(&key.1);
        if state.is_some_and(|state| state.cell == key.0 && token < state.token) {
            return;
        }
        if state.is_none_or(|state| state.is_retained) {
            clear_retained_message(connection, topic);
        }
        self.set_retained_state(key, token, false);
    }

    /// Call it for an `event` that is not sent. It has still replaced the earlier values of `topic`.
    pub fn end_earlier_values(
        &mut self,
        connection: &mut ConnectionContext,
        cell: &CellName,
        topic: &str,
        event: &Event,
    ) {
        let key = (cell.id(), hash_topic(topic));
        let (state, token) = (self.retained_states.get(&key.1), event.token);
        if state.is_some_and(|state| state.cell != key.0 || token < state.token) {
            return;
        }
        if state.map_or(event.is_retained, |state| state.is_retained) {
            clear_retained_message(connection, topic);
        }
        let previous_token = match token.index.checked_sub(1) {
            Some(index) => FencingToken { index, ..token },
            None => FencingToken::at_end_of(token.version.saturating_sub(1)),
        };
        self.set_retained_state(key, previous_token, false);
    }

    pub fn count_bytes(&self) -> usize {
        self.retained_states.len() * size_of::<(u64, RetainedState)>()
    }
}

/// An empty retained publish deletes the retained message (MQTT-3.3.1-10).
fn clear_retained_message(connection: &mut ConnectionContext, topic: &str) {
    connection.packets.queue_packet(Publish {
        dup: false,
        retain: true,
        qos: QoS::AtMostOnce,
        topic: topic.into(),
        packet_id: None,
        payload: Bytes::new(),
        properties: None,
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deleted_cells_leave_room_for_retained_values() {
        let (mut bridge, token) = (Bridge::default(), FencingToken::default());
        let live_hash = MAX_RETAINED_STATE_COUNT as u64;
        for hash in 0..=live_hash {
            bridge.set_retained_state((CellId(hash), hash), token, hash == live_hash);
        }
        assert!(bridge.retained_states[&live_hash].is_retained);
    }
}
