//! Many cells send to one. `CELLSWARM_TEST_SOURCE_COUNT` sets their number.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellswarm_client::{Client, ClientConfig};
use cellswarm_launcher::{ClusterOptions, LocalCluster};
use cellswarm_testbed::{NodeFault, wait_until};
use cellswarm_types::{CellName, ErrorCode};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};

use crate::harness::Scenario;

const BINARY: &str = env!("CARGO_BIN_EXE_cellswarm");
/// More than the 16,384 plain senders of a cell.
const DEFAULT_SOURCE_COUNT: u64 = 17_000;
/// Each source adds this and its index, so a lost and a repeated send do not cancel out.
const BASE_AMOUNT: u64 = 10_000_000_000;
const REPORTER_SOURCE: &str = r#"
export default {
  report(cell, amount) {
    if (!cell.state.get("hasReported")) cell.send("kv/summary", "add", { key: "total", amount });
    cell.state.put("hasReported", true);
  },
};"#;

async fn report_from_sources(client: &Client, indexes: Range<u64>) -> Result<()> {
    let report = async |index| {
        let (cell, amount) = (CellName::new("reporter", &format!("{index}"))?, BASE_AMOUNT + index);
        // `report` is idempotent, so a new message ID is safe.
        while let Err(error) = client.call_json::<Value>(&cell, "report", &amount).await {
            let code = error.get_code();
            ensure!(code.is_transient() || code == ErrorCode::SequenceExpired, error);
        }
        Ok(())
    };
    stream::iter(indexes).map(Ok).try_for_each_concurrent(256, report).await
}

async fn check_total(client: &Client, source_count: u64) -> Result<()> {
    let expected_total: u64 = (0..source_count).map(|index| BASE_AMOUNT + index).sum();
    let get_total = async || {
        let reply: Value =
            client.call_json(&"kv/summary".parse()?, "get", &json!({"key": "total"})).await?;
        anyhow::Ok(reply["value"].as_u64().unwrap_or(0))
    };
    let mut total = 0;
    while total < expected_total {
        let description = format!("the total rises from {total} toward {expected_total}");
        wait_until(&description, async || Ok(get_total().await? > total)).await?;
        // Longer than the longest delay before the repetition of a send.
        tokio::time::sleep(Duration::from_secs(2)).await;
        total = get_total().await?;
    }
    ensure!(total == expected_total, "the total is {total}, not {expected_total}");
    Ok(())
}

async fn run_transfer(config: ClientConfig, subcommand: &str, path: &Path) -> Result<()> {
    let mut command = std::process::Command::new(BINARY);
    command.args([subcommand, "--max-rate=1000000"]).arg(path);
    command.env("CELLSWARM_URL", config.urls.join(",")).env("CELLSWARM_TOKEN", config.token);
    let output = tokio::task::spawn_blocking(move || command.output()).await??;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    print!("{}", String::from_utf8_lossy(&output.stdout));
    Ok(())
}

#[test]
fn fault_25_sends_of_many_cells_take_effect_once() {
    let count = std::env::var("CELLSWARM_TEST_SOURCE_COUNT")
        .map_or(DEFAULT_SOURCE_COUNT, |text| text.parse().unwrap());
    Scenario::new(5).run_steps(async |testbed| {
        let directory = tempfile::tempdir()?;
        let backup_path = directory.path().join("site.backup");
        let client = testbed.create_library_client()?.with_timeout(Duration::from_secs(30));
        client.deploy_type("reporter", REPORTER_SOURCE).await?;
        report_from_sources(&client, 0..count / 4).await?;

        let [host, ..] = testbed.list_replicas(&"kv/summary".parse()?).await?;
        testbed.inject_fault(&[host], NodeFault::PowerLoss)?;
        let deployment = async {
            Ok(client.deploy_type("reporter", format!("{REPORTER_SOURCE} // Second.")).await?)
        };
        tokio::try_join!(report_from_sources(&client, count / 4..count / 3), deployment)?;
        testbed.restore_nodes(&[host]).await?;

        let backup = run_transfer(testbed.build_client_config(), "backup", &backup_path);
        let failover = async {
            tokio::time::sleep(Duration::from_secs(3)).await;
            testbed.inject_fault(&[(host + 1) % 5], NodeFault::PowerLoss)
        };
        tokio::try_join!(report_from_sources(&client, count / 3..count), backup, failover)?;
        check_total(&client, count).await?;
        testbed.print_step("every send has taken effect");

        let options =
            ClusterOptions { replica_count: 3, ..ClusterOptions::new(BINARY, directory.path(), 3) };
        let restored = LocalCluster::start(options).await?;
        run_transfer(restored.build_client_config(), "restore", &backup_path).await?;
        let client =
            Client::new(restored.build_client_config())?.with_timeout(Duration::from_secs(30));
        report_from_sources(&client, count / 3..count).await?;
        check_total(&client, count).await
    });
}
