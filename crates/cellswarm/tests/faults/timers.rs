//! Timers fire although nobody calls their cell.

use std::time::Duration;

use anyhow::Result;
use cellswarm_testbed::{NodeFault, Testbed, Ticker, wait_until};

use crate::harness::Scenario;

const PERIOD: Duration = Duration::from_secs(1);

/// Waits for more ticks than can have been committed, but not yet sent, before the fault.
async fn check_new_ticks(testbed: &Testbed, ticker: Ticker) -> Result<()> {
    let expected_count = ticker.list_sent_ids().await?.len() + 3;
    wait_until("the timer fires", async || {
        Ok(ticker.list_sent_ids().await?.len() >= expected_count)
    })
    .await?;
    ticker.stop_and_check(testbed).await
}

#[test]
fn fault_19_timer_fires_after_its_host_dies() {
    Scenario::new(6).run_steps(async |testbed| {
        let ticker = Ticker::start(testbed, "failover", PERIOD).await?;
        let [a, ..] = testbed.list_replicas(&ticker.cell).await?;
        testbed.inject_fault(&[a], NodeFault::PowerLoss)?;
        check_new_ticks(testbed, ticker).await
    });
}

#[test]
fn fault_19_timer_fires_after_site_restart() {
    Scenario::new(6).run_steps(async |testbed| {
        let ticker = Ticker::start(testbed, "restart", PERIOD).await?;
        testbed.inject_fault(&testbed.list_healthy_nodes(), NodeFault::PowerLoss)?;
        testbed.end_all_faults().await?;
        check_new_ticks(testbed, ticker).await
    });
}
