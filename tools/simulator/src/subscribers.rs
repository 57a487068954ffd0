//! Subscribers that each stay on one node until it crashes, and then resume on another.
//!
//! They filter only what a resumed pattern repeats, so the checker sees what the node delivered.

use std::collections::BTreeMap;

use cellswarm_checker::{Delivery, NodeIndex};
use cellswarm_types::codec::decode;
use cellswarm_types::{
    CellName, CellSelector, EventBatch, EventPosition, FencingToken, Interest, SubscriberId,
    SubscriptionCommand, SubscriptionId, Timestamp, Update, UpdateKind,
};

use crate::engine::create_cell_name;
use crate::node::{Input, Node, Process};
use crate::random::Random;

struct Subscriber {
    cells: CellSelector,
    node: Option<NodeIndex>,
    /// What a pattern had received before it resumed.
    start_cursors: BTreeMap<CellName, FencingToken>,
    /// The cursor and the deliveries of each cell.
    streams: BTreeMap<CellName, (FencingToken, Vec<Delivery>)>,
}

pub(crate) struct Subscribers {
    /// By ID.
    subscribers: Vec<Subscriber>,
    random: Random,
}

impl Subscribers {
    pub fn new(random: Random) -> Self {
        Self { subscribers: Vec::new(), random }
    }

    /// Adds subscribers until there are `count`. Every second one follows all cells.
    pub fn start_subscribers(&mut self, count: usize) {
        for index in self.subscribers.len()..count {
            let cells = match index % 2 {
                0 => CellSelector::Cell(create_cell_name(index / 2)),
                _ => "kv/*".parse().expect("the pattern is valid"),
            };
            self.subscribers.push(Subscriber {
                cells,
                node: None,
                start_cursors: BTreeMap::new(),
                streams: BTreeMap::new(),
            });
        }
    }

    /// Gives each subscriber without a node one attempt to subscribe through a random node.
    pub fn connect_subscribers(&mut self, now: Timestamp, nodes: &mut [Node]) {
        for (id, subscriber) in (0..).map(SubscriberId).zip(&mut self.subscribers) {
            if subscriber.node.is_some() {
                continue;
            }
            let node = self.random.draw_index(nodes.len());
            let process = nodes[node].process.as_mut().filter(|process| process.is_initialized);
            let Some(process) = process else { continue };
            subscriber.node = Some(node);
            subscriber.start_cursors =
                subscriber.streams.iter().map(|(cell, stream)| (cell.clone(), stream.0)).collect();
            let cursor = match &subscriber.cells {
                CellSelector::Cell(cell) => subscriber.start_cursors.remove(cell),
                CellSelector::Pattern(_) => None,
            };
            let start = cursor.map_or(EventPosition::Since(0), EventPosition::After);
            let interest = Interest {
                event_name: Some("appended".to_owned()),
                start,
                ..Interest::new(subscriber.cells.clone())
            };
            let subscription = SubscriptionId::new(id, 0, &interest.cells);
            let command = SubscriptionCommand::Subscribe(subscription, Box::new(interest));
            process.schedule_input(now, Input::Subscription(command));
            process
                .schedule_input(now, Input::Subscription(SubscriptionCommand::RequestUpdates(id)));
        }
    }

    /// Records the updates that the last batch of `process` delivered, and asks for more.
    pub fn receive_updates(&mut self, now: Timestamp, process: &mut Process) {
        for (id, updates) in process.runtime.take_update_batches() {
            for Update { kind, .. } in updates.expect("the patterns fit the memory budget") {
                tracing::debug!(time = now.0, ?id, ?kind, "update");
                if let UpdateKind::Batch(batch) = kind {
                    self.subscribers[id.0 as usize].accept_batch(batch);
                }
            }
            process
                .schedule_input(now, Input::Subscription(SubscriptionCommand::RequestUpdates(id)));
        }
    }

    pub fn handle_crash(&mut self, node: NodeIndex) {
        for subscriber in &mut self.subscribers {
            subscriber.node.take_if(|own_node| *own_node == node);
        }
    }

    /// Returns what each subscriber to `cell` has received from it.
    pub fn list_deliveries(&self, cell: &CellName) -> Vec<&[Delivery]> {
        let subscribers = self.subscribers.iter().filter(|subscriber| match &subscriber.cells {
            CellSelector::Cell(name) => name == cell,
            CellSelector::Pattern(pattern) => pattern.matches_cell(cell),
        });
        subscribers
            .map(|subscriber| subscriber.streams.get(cell).map_or(&[][..], |stream| &stream.1))
            .collect()
    }

    /// True if each subscriber to `cell` has received the event `id`.
    pub fn has_received(&self, cell: &CellName, id: u64) -> bool {
        let is_event = |delivery: &Delivery| matches!(*delivery, Delivery::Event { id: other, .. } if other == id);
        self.list_deliveries(cell).iter().all(|deliveries| deliveries.iter().rev().any(is_event))
    }
}

impl Subscriber {
    fn accept_batch(&mut self, mut batch: EventBatch) {
        if let Some(&start) = self.start_cursors.get(&batch.cell) {
            batch.events.retain(|event| event.token > start);
            batch.gap.take_if(|gap| *gap <= start);
        }
        let (cursor, deliveries) = self.streams.entry(batch.cell).or_default();
        deliveries.extend(batch.gap.map(|_| Delivery::Gap));
        for event in batch.events {
            let id = decode(&event.payload).expect("the payload is an effect ID");
            deliveries.push(Delivery::Event { token: event.token, id });
        }
        *cursor = batch.cursor;
    }
}
