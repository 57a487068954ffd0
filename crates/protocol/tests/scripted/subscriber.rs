//! A subscriber on one node of a scripted cluster.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellswarm_types::*;

use crate::cluster::*;

pub struct TestSubscriber {
    node_index: usize,
    pub id: SubscriptionId,
    pub updates: Vec<UpdateKind>,
}

pub fn create_interest(cells: &str) -> Interest {
    Interest::new(cells.parse().unwrap())
}

pub fn create_event(name: &str, payload: impl ToString) -> EmittedEvent {
    EmittedEvent::new(name, Bytes::from(payload.to_string()))
}

/// Returns a call whose run has exactly `effects`.
pub fn create_effects_call(cell: &str, effects: &Effects) -> Request {
    create_call(cell, "apply_effects", codec::encode(effects))
}

pub fn create_emit_call(cell: &str, events: impl IntoIterator<Item = EmittedEvent>) -> Request {
    create_effects_call(
        cell,
        &Effects { events: events.into_iter().collect(), ..Effects::default() },
    )
}

/// Makes one quorum read of the events and current values of [`CELL`].
pub fn read_batch(cluster: &mut ScriptedCluster, start: EventPosition) -> EventBatch {
    let operation = Operation::ReadEvents {
        stream: EventStream::Events,
        start,
        current_values: CurrentValues::Always,
    };
    let response = cluster.execute_request(8, create_request(CELL, operation)).unwrap();
    response.decode_body::<LocatedBatch>().unwrap().batch
}

pub fn send_command(
    cluster: &mut ScriptedCluster,
    node_index: usize,
    command: SubscriptionCommand,
) {
    let TestNode { protocol, environment, .. } = &mut cluster.nodes[node_index];
    protocol.handle_subscription_command(environment, command);
}

impl TestSubscriber {
    /// Returns after the first update. `subscriber_id` must be unique on the node.
    pub fn subscribe(
        cluster: &mut ScriptedCluster,
        node_index: usize,
        subscriber_id: u32,
        interest: Interest,
    ) -> Self {
        let id = SubscriptionId::new(SubscriberId(subscriber_id), 0, &interest.cells);
        send_command(cluster, node_index, SubscriptionCommand::Subscribe(id, Box::new(interest)));
        let mut subscriber = Self { node_index, id, updates: Vec::new() };
        for _ in 0..5000 {
            subscriber.read_for(cluster, 1);
            if !subscriber.updates.is_empty() {
                return subscriber;
            }
        }
        panic!("the subscription on node {node_index} had no update within 5 s");
    }

    /// Runs the cluster. No other subscriber of the node may be waiting for updates.
    pub fn read_for(&mut self, cluster: &mut ScriptedCluster, milliseconds: u64) {
        for _ in 0..milliseconds {
            let command = SubscriptionCommand::RequestUpdates(self.id.subscriber());
            send_command(cluster, self.node_index, command);
            cluster.run_for(1);
            for (subscriber, updates) in
                cluster.nodes[self.node_index].protocol.take_update_batches()
            {
                assert_eq!(subscriber, self.id.subscriber());
                self.updates.extend(updates.unwrap().into_iter().map(|update| update.kind));
            }
        }
    }

    pub fn list_batches(&self) -> impl Iterator<Item = &EventBatch> {
        self.updates.iter().filter_map(|update| match update {
            UpdateKind::Batch(batch) => Some(batch),
            _ => None,
        })
    }

    /// Returns the trimmed payloads of each cell that had any, with "gap" for each gap.
    pub fn group_payloads(&self) -> BTreeMap<String, Vec<String>> {
        let mut payloads = BTreeMap::<_, Vec<_>>::new();
        for batch in self.list_batches() {
            let texts = batch.events.iter().map(|event| str::from_utf8(&event.payload).unwrap());
            for text in batch.gap.map(|_| "gap").into_iter().chain(texts) {
                payloads.entry(batch.cell.to_string()).or_default().push(text.trim().to_owned());
            }
        }
        payloads
    }

    /// Returns the payloads of [`CELL`].
    pub fn list_payloads(&self) -> Vec<String> {
        self.group_payloads().remove(CELL).unwrap_or_default()
    }
}
