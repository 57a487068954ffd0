//! What a connection knows of its topics, in memory only: the last token, and the pending fallback.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::{CellId, CellName, Event, FencingToken, SwarmTime};
use rmqtt_codec::types::{Publish, QoS};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::delivery::Delivery;
use crate::MqttServer;
use crate::connection::Link;
use crate::session::Signal;

/// The time that connections get to write their fallbacks.
const EARLY_FALLBACK_DURATION: Duration = Duration::from_millis(100);
/// Bounds the memory of a bridge that has very many topics.
const MAX_RETAINED_STATE_COUNT: usize = 16_384;

/// A cell, and the hash of a topic.
pub type TopicKey = (CellId, u64);

pub fn build_topic_key(cell: &CellName, topic: &str) -> TopicKey {
    (cell.id(), xxh3_64(topic.as_bytes()))
}

impl MqttServer {
    /// Makes each connection that has pending fallbacks send them and close. Call it when this node
    /// is cut off, before its connections are reset.
    pub async fn send_fallbacks_early(self: Arc<Self>) {
        self.registry.signal_all_clients(Signal::CutOff);
        sleep(EARLY_FALLBACK_DURATION).await;
    }
}

/// The retained message of one topic at a bridged broker.
#[derive(Clone, Copy)]
struct RetainedState {
    is_retained: bool,
    cell: CellId,
    /// That of the retained value. Without one, the values of `cell` up to this token have ended.
    token: FencingToken,
}

#[derive(Default)]
pub struct Topics {
    /// With the `replay_number` for which the topic last got its current value.
    tokens: BTreeMap<TopicKey, (FencingToken, SwarmTime, u32)>,
    /// By hash of the topic alone, because a route can move a topic to another cell.
    fallbacks: BTreeMap<u64, (Instant, Box<Delivery>)>,
    due_times: BTreeSet<(Instant, TopicKey)>,
    fallback_bytes: usize,
    /// By hash of the topic.
    retained_states: BTreeMap<u64, RetainedState>,
}

impl Topics {
    pub fn get_token(&self, key: TopicKey) -> Option<FencingToken> {
        self.tokens.get(&key).map(|(token, ..)| *token)
    }

    /// Returns the time of the last event of the topic `key`.
    pub fn get_event_time(&self, key: TopicKey) -> Option<SwarmTime> {
        self.tokens.get(&key).map(|(_, time, _)| *time)
    }

    /// True if some topic of `cell` has got an event with `token` or a higher one.
    pub fn has_reached(&self, cell: CellId, token: FencingToken) -> bool {
        self.get_last_token(cell) >= Some(token)
    }

    /// Returns the highest token of the topics of `cell`.
    pub fn get_last_token(&self, cell: CellId) -> Option<FencingToken> {
        self.tokens.range((cell, 0)..=(cell, u64::MAX)).map(|(_, (token, ..))| *token).max()
    }

    pub fn raise_token(&mut self, key: TopicKey, event: &Event) {
        let (token, time, _) = self.tokens.entry(key).or_default();
        (*token, *time) = (event.token, event.swarm_time).max((*token, *time));
    }

    pub fn list_tokens(&self) -> impl Iterator<Item = (TopicKey, (FencingToken, SwarmTime))> {
        self.tokens.iter().map(|(&key, &(token, time, _))| (key, (token, time)))
    }

    pub fn count_tokens(&self) -> usize {
        self.tokens.len()
    }

    pub fn get_replay_number(&self, key: TopicKey) -> u32 {
        self.tokens.get(&key).map_or(0, |(.., replay_number)| *replay_number)
    }

    /// Does nothing unless the topic `key` has a token.
    pub fn record_replay(&mut self, key: TopicKey, replay_number: u32) {
        self.tokens.entry(key).and_modify(|(.., last_number)| *last_number = replay_number);
    }

    pub fn remove_tokens(&mut self, is_obsolete: impl Fn(CellId, SwarmTime) -> bool) {
        self.tokens.retain(|(cell, _), (_, time, _)| !is_obsolete(*cell, *time));
    }

    /// Replaces the pending fallback of the topic `key` with that of `delivered`, if it has one.
    pub fn replace_fallback(&mut self, key: TopicKey, delivered: &Delivery) {
        self.take_fallback(key.1);
        if let Some(due_time) = delivered.expiry_time
            && let Some(mut fallback) = delivered.create_fallback()
        {
            fallback.follows_gap = false;
            fallback.has_retain_flag = fallback.retains_as_published;
            self.fallback_bytes += fallback.count_heap_bytes();
            self.due_times.insert((due_time, key));
            self.fallbacks.insert(key.1, (due_time, fallback.into()));
        }
    }

    /// Returns the due time and the topic of the earliest fallback.
    pub fn get_next_fallback(&self) -> Option<(Instant, TopicKey)> {
        self.due_times.first().copied()
    }

    pub fn take_fallback(&mut self, topic_hash: u64) -> Option<Delivery> {
        let (due_time, fallback) = self.fallbacks.remove(&topic_hash)?;
        self.due_times.remove(&(due_time, (fallback.cell.id(), topic_hash)));
        self.fallback_bytes -= fallback.count_heap_bytes();
        Some(*fallback)
    }

    pub fn remove_fallbacks(&mut self, is_obsolete: impl Fn(&Delivery) -> bool) {
        let obsolete = self.fallbacks.iter().filter(|(_, (_, fallback))| is_obsolete(fallback));
        for topic_hash in Vec::from_iter(obsolete.map(|(topic_hash, _)| *topic_hash)) {
            self.take_fallback(topic_hash);
        }
    }

    fn set_retained_state(&mut self, key: TopicKey, token: FencingToken, is_retained: bool) {
        let (cell, topic_hash) = key;
        if self.retained_states.len() < MAX_RETAINED_STATE_COUNT
            || self.retained_states.contains_key(&topic_hash)
        {
            self.retained_states.insert(topic_hash, RetainedState { is_retained, cell, token });
        }
    }

    /// Call it before `publish` of `delivery` goes to a bridge. A message without RETAIN would leave the
    /// value that it replaces in place (MQTT-3.3.1-12). A topic that has only commands is never cleared.
    /// A value that has ended while it was queued loses its RETAIN flag.
    pub fn update_retained_message(
        &mut self,
        link: &mut Link,
        key: TopicKey,
        delivery: &Delivery,
        publish: &mut Publish,
    ) {
        let (state, token) = (self.retained_states.get(&key.1), delivery.event.token);
        if state
            .is_some_and(|state| !state.is_retained && state.cell == key.0 && token <= state.token)
        {
            publish.retain = false;
        } else if publish.retain {
            self.set_retained_state(key, token, true);
        } else if state.map_or(!delivery.is_command(), |state| state.is_retained) {
            clear_retained_message(link, &delivery.topic);
            // The value of `delivery` has not ended, so a later SUBSCRIBE gets it with RETAIN.
            self.set_retained_state(key, FencingToken::default(), false);
        }
    }

    /// Deletes the bridged broker's message on `topic`, unless it follows the ended value `token`.
    pub fn end_retained_value(
        &mut self,
        link: &mut Link,
        key: TopicKey,
        topic: &str,
        token: FencingToken,
    ) {
        let state = self.retained_states.get(&key.1);
        if state.is_some_and(|state| state.cell == key.0 && token < state.token) {
            return;
        }
        if state.is_none_or(|state| state.is_retained) {
            clear_retained_message(link, topic);
        }
        self.set_retained_state(key, token, false);
    }

    /// Call it for an `event` that is not sent. It has still replaced the earlier values of `topic`.
    pub fn end_earlier_values(
        &mut self,
        link: &mut Link,
        key: TopicKey,
        topic: &str,
        event: &Event,
    ) {
        let (state, token) = (self.retained_states.get(&key.1), event.token);
        if state.is_some_and(|state| state.cell != key.0 || token < state.token) {
            return;
        }
        if state.map_or(event.is_retained, |state| state.is_retained) {
            clear_retained_message(link, topic);
        }
        let previous_token = match token.index.checked_sub(1) {
            Some(index) => FencingToken { index, ..token },
            None => FencingToken::at_end_of(token.version.saturating_sub(1)),
        };
        self.set_retained_state(key, previous_token, false);
    }

    pub fn count_bytes(&self) -> usize {
        self.tokens.len() * size_of::<(TopicKey, FencingToken, SwarmTime, u32)>()
            + self.fallbacks.len() * size_of::<([(Instant, TopicKey); 2], Delivery)>()
            + self.fallback_bytes
            + self.retained_states.len() * size_of::<(u64, RetainedState)>()
    }
}

/// An empty retained publish deletes the retained message (MQTT-3.3.1-10).
fn clear_retained_message(link: &mut Link, topic: &str) {
    link.packets.queue_packet(Publish {
        dup: false,
        retain: true,
        qos: QoS::AtMostOnce,
        topic: topic.into(),
        packet_id: None,
        payload: Bytes::new(),
        properties: None,
    });
}
