//! Retries, and senders with unusual sequences.

use std::time::Duration;

use anyhow::Result;
use cellswarm_checker::Operation::{Add, Get};
use cellswarm_client::{Client, ClientError, ExplicitId, Message, Reply};
use cellswarm_testbed::{LinkConditions, MessageIndex, NodeFault, Testbed};
use cellswarm_types::{CellName, ErrorCode};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use serde_json::{Value, json};

use crate::harness::*;

/// Retries `message` through all healthy nodes at once, and expects its stored reply from each.
async fn assert_stored_reply(testbed: &Testbed, message: MessageIndex) -> Result<()> {
    let nodes = testbed.list_healthy_nodes();
    let retries = nodes.chunks(1).map(|ingress| testbed.clients.deliver_message(message, ingress));
    for outcome in try_join_all(retries).await? {
        let success = outcome.as_success().map(|success| (&success.reply, success.is_duplicate));
        assert_eq!(success, Some((&create_scalar_reply(1), true)));
    }
    Ok(())
}

#[test]
fn fault_17_retries_after_lost_reply_have_one_effect() {
    Scenario::new(7).with_short_grace_period().run_steps(async |testbed| {
        let cell = TargetCell::new(testbed).await?;
        let [a, b, ..] = cell.replicas;
        let ingress = testbed.list_healthy_nodes_except(&cell.replicas)[0];
        cell.apply_operation(testbed, Get, &[ingress]).await?;
        testbed.network.set_links(&testbed.list_healthy_nodes(), &[ingress], LinkConditions::CUT);
        let message = testbed.clients.create_message(cell.create_command(Add(1)));
        assert!(
            testbed
                .clients
                .send_attempt(message, ingress, Duration::from_secs(1))
                .await
                .is_retryable()
        );
        assert_eq!(cell.apply_operation(testbed, Get, &[b]).await?, create_scalar_reply(1));
        testbed.network.heal_links();
        assert_stored_reply(testbed, message).await?;

        testbed.inject_fault(&[a], NodeFault::Kill)?;
        assert_stored_reply(testbed, message).await?;
        testbed.wait_until_repaired().await?;
        assert!(!testbed.list_replicas(&cell.name).await?.contains(&a));
        assert_stored_reply(testbed, message).await
    });
}

/// A counter that messages with chosen IDs increase. Their errors are correct outcomes, so they are
/// outside the history.
struct Counter {
    client: Client,
    cell: CellName,
}

impl Counter {
    fn new(testbed: &Testbed, cell: &CellName) -> Result<Self> {
        let client = testbed.create_library_client()?.with_timeout(Duration::from_secs(30));
        Ok(Self { client, cell: cell.clone() })
    }

    async fn add_amount(&self, id: ExplicitId, amount: u64) -> Result<Reply, ErrorCode> {
        let payload = json!({ "key": "total", "amount": amount }).to_string();
        self.send_until_admitted(Message::with_id(&self.cell, "add", payload, id)).await
    }

    async fn get_total(&self) -> Value {
        let message =
            Message::with_id(&self.cell, "get", r#"{"key":"total"}"#, create_id("reader", 0));
        self.send_until_admitted(message).await.unwrap().parse_json::<Value>().unwrap()["value"]
            .take()
    }

    async fn send_until_admitted(&self, mut message: Message) -> Result<Reply, ErrorCode> {
        loop {
            let result =
                self.client.send_message(&mut message).await.map_err(|error| match error {
                    ClientError::OutcomeUnknown(last_error) => last_error.get_code(),
                    error => error.get_code(),
                });
            if result != Err(ErrorCode::Overloaded) {
                return result;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Adds 1 with each of `ids`, retries them all, and asserts that each took effect once.
    async fn assert_single_effects(&self, ids: Vec<ExplicitId>) {
        let send_all = || {
            stream::iter(&ids)
                .map(|id| self.add_amount(id.clone(), 1))
                .buffered(32)
                .collect::<Vec<_>>()
        };
        for result in send_all().await {
            assert!(matches!(result, Ok(_) | Err(ErrorCode::AlreadyApplied)), "{result:?}");
        }
        for result in send_all().await {
            use ErrorCode::{AlreadyApplied, SequenceExpired};
            assert!(
                matches!(
                    result,
                    Ok(Reply { is_duplicate: true, .. }) | Err(AlreadyApplied | SequenceExpired)
                ),
                "{result:?}"
            );
        }
        assert_eq!(self.get_total().await, ids.len());
    }
}

#[test]
fn fault_18_restarted_sequence_is_never_silently_dropped() {
    Scenario::new(5).run_steps(async |testbed| {
        let cell = TargetCell::new(testbed).await?;
        let counter = Counter::new(testbed, &cell.name)?;
        for sequence in 0..5 {
            counter.add_amount(create_id("sensor", sequence), 1).await.unwrap();
        }
        testbed.inject_fault(&cell.replicas[..1], NodeFault::Kill)?;
        assert!(counter.add_amount(create_id("sensor", 0), 1).await.unwrap().is_duplicate);
        assert_eq!(
            counter.add_amount(create_id("sensor", 0), 10).await,
            Err(ErrorCode::SequenceReused)
        );
        counter.add_amount(create_id("sensor", 5), 10).await.unwrap();
        assert_eq!(counter.get_total().await, 15);
        Ok(())
    });
}

#[test]
fn fault_18_sequence_shared_among_cells_has_bounded_size() {
    Scenario::new(5).run_steps(async |testbed| {
        let check_cell = async |index: usize| {
            let cell = &testbed.idle_cells[index];
            let sequences = (index as u64..20_000).step_by(4);
            Counter::new(testbed, cell)?
                .assert_single_effects(
                    sequences.map(|sequence| create_id("gateway", sequence)).collect(),
                )
                .await;
            let sender_bytes = testbed.inspect_cell(cell).await?.sender_bytes;
            assert!(sender_bytes < 5000, "{sender_bytes} bytes for 5,000 messages of one sender");
            anyhow::Ok(())
        };
        try_join_all((0..4).map(check_cell)).await.map(drop)
    });
}

#[test]
fn fault_18_thousands_of_senders_have_bounded_size() {
    const SENDER_COUNT: u64 = 8000;
    Scenario::new(5).run_steps(async |testbed| {
        let cell = &testbed.idle_cells[0];
        let ids = (0..SENDER_COUNT).map(|index| create_id(&format!("sensor-{index}"), 7));
        Counter::new(testbed, cell)?.assert_single_effects(ids.collect()).await;
        let sender_bytes = testbed.inspect_cell(cell).await?.sender_bytes;
        assert!(
            sender_bytes < 64 * SENDER_COUNT,
            "{sender_bytes} bytes for {SENDER_COUNT} senders"
        );
        Ok(())
    });
}
