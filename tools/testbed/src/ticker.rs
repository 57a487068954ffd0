//! Drives a `ticker` cell, whose timer emits events and sends, and checks what it produced.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellswarm_checker::{Delivery, EventHistory};
use cellswarm_client::{Client, Notification};
use cellswarm_types::{CellName, FencingToken};
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::clients::RETRY_DELAY;
use crate::{Testbed, retry_until_success, wait_until};

pub struct Ticker {
    pub cell: CellName,
    /// The `kv` cell to which each tick sends its ID.
    destination: CellName,
    client: Client,
    subscriptions: Vec<watch::Receiver<Vec<Delivery>>>,
    subscriber_tasks: JoinSet<Result<()>>,
}

impl Ticker {
    /// Creates the cell `ticker/NAME` with a timer of `period`.
    pub async fn start(testbed: &Testbed, name: &str, period: Duration) -> Result<Self> {
        let ticker = Self {
            cell: CellName::new("ticker", name)?,
            destination: CellName::new("kv", name)?,
            client: testbed.create_library_client()?,
            subscriptions: Vec::new(),
            subscriber_tasks: JoinSet::new(),
        };
        ticker.call_idempotent(&ticker.cell, "start", json!(period.as_millis())).await?;
        Ok(ticker)
    }

    /// Records every event that a subscription through `client` delivers, from the first.
    pub fn add_subscriber(&mut self, client: &Client) {
        let mut subscription =
            client.subscribe_to_events(&self.cell, Some(FencingToken::default()));
        let (sender, receiver) = watch::channel(Vec::new());
        self.subscriptions.push(receiver);
        self.subscriber_tasks.spawn(async move {
            loop {
                let delivery = match subscription.receive_notification().await {
                    Ok(Notification::Event(event)) => Delivery::Event {
                        token: event.token,
                        id: serde_json::from_slice(&event.payload)?,
                    },
                    Ok(Notification::Gap) => Delivery::Gap,
                    Err(error) => {
                        ensure!(error.get_code().is_transient(), error);
                        tokio::time::sleep(RETRY_DELAY).await;
                        continue;
                    }
                };
                sender.send_modify(|deliveries| deliveries.push(delivery));
            }
        });
    }

    /// Returns the IDs that the destination has received. The ticker itself gets no request.
    pub async fn list_sent_ids(&self) -> Result<Vec<u64>> {
        let mut reply =
            self.call_idempotent(&self.destination, "get", json!({ "key": "ids" })).await?;
        Ok(serde_json::from_value::<Option<_>>(reply["value"].take())?.unwrap_or_default())
    }

    /// Stops the timer, checks that each tick was sent once and in order and that each subscriber
    /// reaches the last event, and adds the subscriptions to the history.
    pub async fn stop_and_check(mut self, testbed: &Testbed) -> Result<()> {
        self.call_idempotent(&self.cell, "stop", json!({})).await?;
        let committed_ids: Vec<u64> =
            serde_json::from_value(self.call_idempotent(&self.cell, "get", json!({})).await?)?;
        let last_id = *committed_ids.last().context("the timer never fired")?;
        wait_until("the last tick is sent", async || {
            Ok(self.list_sent_ids().await?.contains(&last_id))
        })
        .await?;
        let sent_ids = self.list_sent_ids().await?;
        ensure!(sent_ids == committed_ids, "sent {sent_ids:?}, but committed {committed_ids:?}");

        let is_last =
            |delivery: &Delivery| matches!(delivery, Delivery::Event { id, .. } if *id == last_id);
        let result = wait_until("each subscriber has the last event", async || {
            Ok(self.subscriptions.iter().all(|deliveries| deliveries.borrow().iter().any(is_last)))
        })
        .await;
        self.subscriber_tasks
            .try_join_next()
            .transpose()?
            .transpose()
            .context("a subscriber failed")?;
        let subscriptions =
            self.subscriptions.iter().map(|deliveries| deliveries.borrow().clone()).collect();
        testbed.clients.lock_history().events.push(EventHistory {
            cell: self.cell,
            committed_ids,
            subscriptions,
        });
        result
    }

    async fn call_idempotent(
        &self,
        cell: &CellName,
        method: &str,
        payload: Value,
    ) -> Result<Value> {
        let reply = retry_until_success(&format!("{cell} answers {method}"), async || {
            Ok(self.client.call(cell, method, payload.to_string()).await?)
        })
        .await?;
        Ok(if reply.body.is_empty() { Value::Null } else { reply.parse_json()? })
    }
}
