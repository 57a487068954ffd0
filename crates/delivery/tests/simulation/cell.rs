//! A linearizable cell with few stored events, so that gaps are frequent.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellswarm_types::{
    CellName, ClockReading, Consumer, ConsumerChange, ConsumerKey, ConsumerReply, ConsumerRequest,
    DeliveryLog, EndedValue, Event, EventBatch, EventPosition, Expiry, FencingToken, Timestamp,
    Version,
};

pub struct Cell {
    pub name: CellName,
    /// It answers no request before this time.
    pub outage_end: Timestamp,
    version: Version,
    /// Every event, as the hosts push them.
    pub log: Vec<Event>,
    /// The events of `log` before this index are dropped.
    pub first_stored_index: usize,
    capacity: usize,
    /// The values before this index have ended.
    deletion_index: usize,
    consumers: BTreeMap<ConsumerKey, Consumer>,
    pub legacy_log: DeliveryLog,
    pub write_count: usize,
}

fn has_expired(event: &Event, clock: &ClockReading) -> bool {
    event.get_remaining_lifetime(clock).is_some_and(|lifetime| lifetime.is_zero())
}

/// Returns the last of `events` for each name.
fn select_last<'a>(events: impl Iterator<Item = &'a Event>) -> Vec<Event> {
    BTreeMap::from_iter(events.map(|event| (&event.name, event.clone()))).into_values().collect()
}

impl Cell {
    pub fn new(index: usize, capacity: usize) -> Self {
        Self {
            name: format!("pump/{index}").parse().unwrap(),
            outage_end: Timestamp::default(),
            version: 1,
            log: Vec::new(),
            first_stored_index: 0,
            capacity,
            deletion_index: 0,
            consumers: BTreeMap::new(),
            legacy_log: DeliveryLog::default(),
            write_count: 0,
        }
    }

    /// A value with a lifetime also gets a fallback.
    pub fn emit_event(
        &mut self,
        clock: &ClockReading,
        name: &str,
        is_retained: bool,
        lifetime_ms: Option<u64>,
    ) -> FencingToken {
        self.version += 1;
        let token = FencingToken { version: self.version, index: 0 };
        self.log.push(Event {
            is_retained,
            expiry: lifetime_ms
                .map(|lifetime_ms| Expiry { start: clock.get_instant(), lifetime_ms }.into()),
            emitted_at: (!is_retained).then(|| clock.get_instant().into()),
            fallback: lifetime_ms.filter(|_| is_retained).map(|_| Bytes::new()),
            ..Event::new(token, clock.swarm_time, name.into(), Bytes::new())
        });
        self.first_stored_index =
            self.first_stored_index.max(self.log.len().saturating_sub(self.capacity));
        token
    }

    pub fn delete_events(&mut self) {
        (self.first_stored_index, self.deletion_index) = (self.log.len(), self.log.len());
    }

    fn list_current_values(&self, clock: &ClockReading) -> Vec<Event> {
        let values = select_last(self.log[self.deletion_index..].iter())
            .into_iter()
            .filter(|event| event.is_retained);
        values
            .filter_map(|value| {
                if has_expired(&value, clock) { value.create_fallback() } else { Some(value) }
            })
            .collect()
    }

    /// Returns the push of the event at `index` of the log.
    pub fn create_push(&self, index: usize) -> EventBatch {
        let event = self.log[index].clone();
        let base_version = self.log[..index].last().map_or(0, |previous| previous.token.version);
        let cursor = FencingToken::at_end_of(event.token.version);
        EventBatch {
            events: vec![event],
            base_version,
            ..EventBatch::new(self.name.clone(), cursor)
        }
    }

    pub fn read_events(&self, clock: &ClockReading, start: EventPosition) -> EventBatch {
        let start_index = self.log.partition_point(|event| match start {
            EventPosition::Now => true,
            EventPosition::After(token) => event.token <= token,
            EventPosition::Since(time) => event.swarm_time < time,
        });
        let stored = self.log[start_index.max(self.first_stored_index)..].iter().cloned();
        let (mut expired_commands, events): (Vec<_>, _) =
            stored.partition(|event| has_expired(event, clock));
        expired_commands.retain(|event| !event.is_retained);
        EventBatch {
            events,
            expired_commands,
            current_values: Some(self.list_current_values(clock)),
            gap: self
                .log
                .get(start_index..self.first_stored_index)
                .and_then(|missed| Some(missed.last()?.token)),
            last_commands: <[_; 2]>::from(
                self.log.split_at(start_index.max(self.first_stored_index)),
            )
            .into_iter()
            .flat_map(|events| select_last(events.iter().filter(|event| !event.is_retained)))
            .collect(),
            base_version: self.log[..start_index].last().map_or(0, |event| event.token.version),
            ..EventBatch::new(self.name.clone(), FencingToken::at_end_of(self.version))
        }
    }

    pub fn access_consumer(
        &mut self,
        clock: &ClockReading,
        request: &ConsumerRequest,
    ) -> ConsumerReply {
        let mut reply = ConsumerReply::default();
        if let Some(key) = request.key {
            let stored = self.consumers.get(&key);
            let (update_time, update_version) = (clock.swarm_time, self.version + 1);
            let initial = Consumer {
                owner: request.owner,
                update_time,
                update_version,
                ..Consumer::default()
            };
            if let Some(changed) = request.change.apply(stored, initial) {
                assert!(
                    stored.is_none_or(|stored| stored.cursor <= changed.cursor),
                    "invariant 1: a cursor has decreased"
                );
                (self.version, self.write_count) = (update_version, self.write_count + 1);
                self.consumers.insert(key, changed);
            }
            reply.consumer = self.consumers.get(&key).cloned();
            let is_update = matches!(request.change, ConsumerChange::Update { .. });
            reply.legacy_log = (!is_update).then(|| self.legacy_log.clone());
        }
        let cursor = reply.consumer.as_ref().map(|consumer| consumer.cursor).unwrap_or_default();
        let is_unread = |event: &&Event| !event.is_retained && event.token > cursor;
        if let Some(through) = request.commands_through {
            let (dropped, stored) = self.log.split_at(self.first_stored_index);
            let commands =
                stored.iter().filter(is_unread).filter(|command| command.token <= through);
            (reply.expired_commands, reply.commands) =
                commands.cloned().partition(|command| has_expired(command, clock));
            reply.dropped_commands = select_last(dropped.iter().filter(is_unread));
        }
        if let Some(after) = request.values_after {
            let values = select_last(
                self.log.iter().filter(|event| event.is_retained && event.token > after),
            );
            reply.last_values = values
                .into_iter()
                .map(|Event { name, token, .. }| EndedValue { name, token })
                .collect();
        }
        reply
    }
}
