//! What a connection knows of its topics, in memory only: the last token, and the pending fallback.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cellswarm_types::{CellId, CellName, Event, FencingToken, SwarmTime};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::delivery::Delivery;
use crate::MqttServer;
use crate::session::Signal;

/// The time that connections get to write their fallbacks.
const EARLY_FALLBACK_DURATION: Duration = Duration::from_millis(100);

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

#[derive(Default)]
pub struct Topics {
    tokens: BTreeMap<TopicKey, (FencingToken, SwarmTime)>,
    fallbacks: BTreeMap<TopicKey, (Instant, Box<Delivery>)>,
    due_times: BTreeSet<(Instant, TopicKey)>,
    fallback_bytes: usize,
}

impl Topics {
    pub fn get_token(&self, key: TopicKey) -> Option<FencingToken> {
        self.tokens.get(&key).map(|(token, _)| *token)
    }

    /// True if some topic of `cell` has got an event with `token` or a higher one.
    pub fn has_reached(&self, cell: CellId, token: FencingToken) -> bool {
        self.tokens.range((cell, 0)..=(cell, u64::MAX)).any(|(_, (last, _))| *last >= token)
    }

    pub fn raise_token(&mut self, key: TopicKey, event: &Event) {
        let entry = self.tokens.entry(key).or_default();
        *entry = (event.token, event.swarm_time).max(*entry);
    }

    pub fn remove_tokens(&mut self, is_obsolete: impl Fn(CellId, SwarmTime) -> bool) {
        self.tokens.retain(|(cell, _), (_, time)| !is_obsolete(*cell, *time));
    }

    /// Replaces the pending fallback of the topic `key` with that of `delivered`, if it has one.
    pub fn replace_fallback(&mut self, key: TopicKey, delivered: &Delivery) {
        self.take_fallback(key);
        if let Some(due_time) = delivered.expiry_time
            && let Some(fallback) = delivered.create_fallback()
        {
            self.fallback_bytes += fallback.count_heap_bytes();
            self.due_times.insert((due_time, key));
            self.fallbacks.insert(key, (due_time, fallback.into()));
        }
    }

    /// Returns the due time and the topic of the earliest fallback.
    pub fn get_next_fallback(&self) -> Option<(Instant, TopicKey)> {
        self.due_times.first().copied()
    }

    pub fn take_fallback(&mut self, key: TopicKey) -> Option<Delivery> {
        let (due_time, fallback) = self.fallbacks.remove(&key)?;
        self.due_times.remove(&(due_time, key));
        self.fallback_bytes -= fallback.count_heap_bytes();
        Some(*fallback)
    }

    pub fn remove_fallbacks(&mut self, is_obsolete: impl Fn(&Delivery) -> bool) {
        let obsolete = self.fallbacks.iter().filter(|(_, (_, fallback))| is_obsolete(fallback));
        for key in Vec::from_iter(obsolete.map(|(key, _)| *key)) {
            self.take_fallback(key);
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.tokens.len() * size_of::<(TopicKey, FencingToken, SwarmTime)>()
            + self.fallbacks.len() * size_of::<([(Instant, TopicKey); 2], Delivery)>()
            + self.fallback_bytes
    }
}
