//! Initializes the swarm, and returns the settings with which clients reach it over TLS.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use cellswarm_board::NetworkLayout;
use cellswarm_client::api::InitResponse;
use cellswarm_client::{Client, ClientConfig, Protocol};
use cellswarm_examples::{BLOB, FAULTY};
use cellswarm_launcher::run_command;
use futures_util::future::try_join_all;
use tokio::process::Command;

use crate::boards::{NodePaths, format_board_url};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(180);

pub async fn create_key_file(binary: &Path, path: &Path) -> Result<()> {
    run_command(Command::new(binary).arg("keygen").arg(path)).await.map(drop)
}

/// Every machine runs `init` through board 0: a repeated `init` only issues another token.
pub async fn initialize_swarm(
    paths: &NodePaths<'_>,
    layout: &NetworkLayout,
) -> Result<ClientConfig> {
    let run_with_key = async |arguments: &[&str]| {
        run_command(
            Command::new(paths.binary).args(arguments).arg("--key-file").arg(paths.key_file),
        )
        .await
    };
    let mut config = ClientConfig::new((0..layout.board_count).map(format_board_url), "");
    config.tls.ca_certificate =
        Some(String::from_utf8(run_with_key(&["key", "export-ca"]).await?)?);
    if layout.machine_index > 0 {
        create_board_client(&config, 0, STARTUP_TIMEOUT)?.wait_until_ready().await?;
    }
    let url_flag = format!("--url={}", format_board_url(0));
    let node_count_flag = format!("--nodes={}", layout.board_count);
    let timeout_flag = format!("--timeout={}", STARTUP_TIMEOUT.as_secs());
    let output =
        run_with_key(&["init", "--json", &url_flag, &node_count_flag, &timeout_flag]).await?;
    config.token = serde_json::from_slice::<InitResponse>(&output)?.token;
    let boards = layout.list_boards(layout.machine_index);
    try_join_all(boards.map(async |index| {
        let result = create_board_client(&config, index, STARTUP_TIMEOUT)?.wait_until_ready().await;
        result.with_context(|| format!("board {index} is not ready"))
    }))
    .await?;
    deploy_types(&create_board_client(&config, 0, STARTUP_TIMEOUT)?, layout).await?;
    Ok(config)
}

/// The first machine deploys the types, and the others wait for them.
async fn deploy_types(client: &Client, layout: &NetworkLayout) -> Result<()> {
    let types = [("blob", BLOB), ("faulty", FAULTY)];
    if layout.machine_index == 0 {
        client.deploy_missing_types(&types).await.context("cannot deploy the cell types")?;
    }
    while client.list_types().await?.types.len() < types.len() {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    Ok(())
}

/// Returns a client that connects to one board only.
pub fn create_board_client(
    config: &ClientConfig,
    index: usize,
    timeout: Duration,
) -> Result<Client> {
    Ok(Client::new(ClientConfig {
        timeout,
        protocol: Protocol::Http,
        use_direct_routing: false,
        tls: config.tls.clone(),
        ..ClientConfig::new([format_board_url(index)], &config.token)
    })?)
}
