//! The pending fallback of each topic. It is in memory only, so sending it needs no other node.

use std::collections::{BTreeMap, BTreeSet};

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellName, Timestamp};

use crate::{Delivery, Environment, Message, Qos, QueueKey, hash_topic, release_empty_map};

struct Fallback {
    due_time: Timestamp,
    cell: CellName,
    message: Message,
}

/// By hash of the topic alone, because a route can move a topic to another cell.
#[derive(Default)]
pub(crate) struct Fallbacks {
    entries: BTreeMap<u64, Box<Fallback>>,
    due_times: BTreeSet<(Timestamp, u64)>,
    heap_bytes: usize,
}

impl Fallbacks {
    /// Replaces the pending fallback of the topic of `sent` with that of `sent`, if it has one.
    pub fn replace_fallback(&mut self, cell: &CellName, sent: &Message) {
        let topic_hash = hash_topic(&sent.topic);
        self.take_fallback(topic_hash);
        if let Some(due_time) = sent.expiry_time
            && let Some(mut message) = sent.create_fallback()
        {
            message.has_retain_flag = message.retains_as_published;
            self.heap_bytes += message.count_heap_bytes();
            self.due_times.insert((due_time, topic_hash));
            self.entries
                .insert(topic_hash, Fallback { due_time, cell: cell.clone(), message }.into());
        }
    }

    fn take_fallback(&mut self, topic_hash: u64) -> Option<Box<Fallback>> {
        let fallback = self.entries.remove(&topic_hash)?;
        self.due_times.remove(&(fallback.due_time, topic_hash));
        self.heap_bytes -= fallback.message.count_heap_bytes();
        release_empty_map(&mut self.entries);
        Some(fallback)
    }

    fn select_topics(&self, is_selected: impl Fn(&CellName, &Message) -> bool) -> Vec<u64> {
        let entries = self.entries.iter();
        let selected = entries.filter(|(_, entry)| is_selected(&entry.cell, &entry.message));
        selected.map(|(&topic_hash, _)| topic_hash).collect()
    }

    pub fn count_bytes(&self) -> usize {
        self.entries.len() * size_of::<(Fallback, [u64; 4])>() + self.heap_bytes
    }
}

impl Delivery {
    pub fn has_pending_fallback(&self) -> bool {
        !self.fallbacks.entries.is_empty()
    }

    /// Discards the pending fallbacks for which `is_obsolete` holds.
    pub fn remove_fallbacks(&mut self, is_obsolete: impl Fn(&CellName, &Message) -> bool) {
        for topic_hash in self.fallbacks.select_topics(is_obsolete) {
            self.fallbacks.take_fallback(topic_hash);
        }
    }

    /// Sends each fallback that is due, or all if `is_early`. A fallback precedes every unsent event
    /// of its topic, so it waits for none.
    pub fn send_fallbacks(&mut self, environment: &mut impl Environment, is_early: bool) {
        if is_mutation_active("fallback_waits_for_cell")
            && self.queues.values().any(|queue| queue.request.is_some())
        {
            return;
        }
        while let Some(&(due_time, topic_hash)) = self.fallbacks.due_times.first() {
            if !is_early && environment.get_time() < due_time {
                return environment.request_wake(due_time);
            }
            self.send_fallback(environment, topic_hash);
        }
    }

    /// Sends the fallbacks of `cell` before they are due.
    pub(crate) fn send_cell_fallbacks(
        &mut self,
        environment: &mut impl Environment,
        cell: &CellName,
    ) {
        for topic_hash in self.fallbacks.select_topics(|other, _| other == cell) {
            self.send_fallback(environment, topic_hash);
        }
    }

    fn send_fallback(&mut self, environment: &mut impl Environment, topic_hash: u64) {
        let Some(fallback) = self.fallbacks.take_fallback(topic_hash) else { return };
        let Fallback { cell, mut message, .. } = *fallback;
        if !self.has_free_window(&message) {
            message.qos = Qos::AtMostOnce;
        }
        let key = QueueKey { cell: cell.id(), group: None };
        if let Err(cause) = self.send_publish(environment, key, &cell, &mut message, None) {
            environment.report_drop(&cell, &message.topic, Some(&message.event), cause);
        }
    }
}
