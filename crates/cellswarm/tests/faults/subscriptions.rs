//! Subscribers receive bursts of events whole, also through faults.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use cellswarm_client::{CellName, Client, Notification, PatternNotification};
use cellswarm_testbed::{NodeFault, Testbed, retry_until_success};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use crate::harness::Scenario;

const SCRIPT: &str = "export default {
    raise(cell) { cell.emit('reading', 0); cell.emit('alarm', 'dry'); },
    burst(cell) {
        const start = cell.state.get('count') ?? 0;
        for (let index = 0; index < 250; index++) cell.emit('tick', start + index);
        cell.state.put('count', start + 250);
    },
};";
const EVENT_COUNT: usize = 2000;
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(90);

async fn deploy_script(testbed: &Testbed) -> Result<Client> {
    let client = testbed.create_library_client()?;
    retry_until_success("the type is deployed", async || {
        Ok(client.deploy_type("source", SCRIPT).await?)
    })
    .await?;
    Ok(client)
}

/// Calls `method` of all `cells` concurrently, and retries each call with its message ID.
async fn call_cells(client: &Client, cells: &[CellName], method: &str) -> Result<()> {
    let call_cell = async |cell| {
        let mut message = retry_until_success("the message has an ID", async || {
            Ok(client.prepare_message(cell, method, "null").await?)
        })
        .await?;
        retry_until_success("the call succeeds", async || {
            Ok(client.send_message(&mut message).await?)
        })
        .await
        .map(drop)
    };
    stream::iter(cells).map(Ok).try_for_each_concurrent(None, call_cell).await
}

#[test]
fn subscriber_gets_the_alarms_of_all_cells_while_a_strip_fails() {
    Scenario::new(10).run_steps(async |testbed| {
        let client = deploy_script(testbed).await?;
        let cells: Vec<CellName> =
            (0..EVENT_COUNT).map(|index| format!("source/{index}").parse().unwrap()).collect();
        let strip = testbed.list_power_domain(0);
        let survivor = testbed.get_client(testbed.list_healthy_nodes_except(&strip)[0]);
        let mut subscription =
            survivor.subscribe_to_pattern(&"source/*".parse()?, Some("alarm"), None).await?;
        let receive_alarms = async {
            let mut missing_cells = BTreeSet::from_iter(&cells);
            while !missing_cells.is_empty() {
                let result = timeout(DELIVERY_TIMEOUT, subscription.receive_notification()).await;
                match result.with_context(|| format!("no alarm of {missing_cells:?}"))?? {
                    PatternNotification::Event(cell, event) => {
                        assert!(missing_cells.remove(&cell) && event.name == "alarm", "{event:?}");
                        if missing_cells.len() == EVENT_COUNT * 3 / 4 {
                            testbed.inject_fault(&strip, NodeFault::PowerLoss)?;
                        }
                    }
                    PatternNotification::Unavailable(_) => {}
                    PatternNotification::Gap(cell) => bail!("gap in {cell}"),
                }
            }
            Ok(())
        };
        tokio::try_join!(call_cells(&client, &cells, "raise"), receive_alarms).map(drop)
    });
}

#[test]
fn connected_subscriber_gets_a_burst_that_its_cell_does_not_store() {
    Scenario::new(6).run_steps(async |testbed| {
        let (client, cell) = (deploy_script(testbed).await?, "source/burst".parse()?);
        let mut of_pattern = client.subscribe_to_pattern(&"source/*".parse()?, None, None).await?;
        let mut of_cell = client.subscribe_to_events(&cell, None);
        while of_cell.cursor().is_none() {
            let _ = timeout(Duration::from_secs(1), of_cell.receive_notification()).await;
        }
        let start = of_cell.cursor();
        call_cells(&client, &vec![cell.clone(); EVENT_COUNT / 250], "burst").await?;
        for number in 0..EVENT_COUNT {
            let notification = timeout(DELIVERY_TIMEOUT, of_cell.receive_notification()).await??;
            let Notification::Event(event) = notification else {
                bail!("gap before event {number}")
            };
            assert_eq!(event.payload, number.to_string());
            let notification =
                timeout(DELIVERY_TIMEOUT, of_pattern.receive_notification()).await??;
            assert_eq!(notification, PatternNotification::Event(cell.clone(), event));
        }
        let mut resumed = client.subscribe_to_events(&cell, start);
        assert_eq!(resumed.receive_notification().await?, Notification::Gap);
        Ok(())
    });
}
