//! Initializes the swarm, and returns the settings with which clients reach it over TLS.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use cellswarm_board::NetworkLayout;
use cellswarm_client::api::{InitRequest, RuleDefinition, RuleList, paths};
use cellswarm_client::{Client, ClientConfig, Method, Protocol};
use cellswarm_examples::{BLOB, FAULTY};
use cellswarm_launcher::SwarmSetup;
use cellswarm_load::{CounterMethods, SENSOR_SOURCE, SensorMethods, format_type_name};
use futures_util::future::try_join_all;

use crate::boards::{NodePaths, format_board_url};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(180);

/// Every machine runs `init` through board 0: a repeated `init` only issues another token.
pub async fn initialize_swarm(
    paths: &NodePaths<'_>,
    layout: &NetworkLayout,
    sensor_type_count: u64,
    rules: &BTreeMap<String, RuleDefinition>,
) -> Result<ClientConfig> {
    let setup = SwarmSetup { binary: paths.binary, key_file: paths.key_file };
    let mut config = ClientConfig::new((0..layout.board_count).map(format_board_url), "");
    config.tls.ca_certificate = Some(setup.export_ca_certificate().await?);
    if layout.machine_index > 0 {
        create_board_client(&config, 0, STARTUP_TIMEOUT)?.wait_until_ready().await?;
    }
    let request = InitRequest { node_count: layout.board_count, ..InitRequest::default() };
    config.token = setup.initialize_swarm(&format_board_url(0), &request, STARTUP_TIMEOUT).await?;
    let boards = layout.list_boards(layout.machine_index);
    try_join_all(boards.map(async |index| {
        let result = create_board_client(&config, index, STARTUP_TIMEOUT)?.wait_until_ready().await;
        result.with_context(|| format!("board {index} is not ready"))
    }))
    .await?;
    let client = create_board_client(&config, 0, STARTUP_TIMEOUT)?;
    // The other machines wait for the types, and so for the rules.
    if layout.machine_index == 0 && !rules.is_empty() {
        let list = RuleList { rules: rules.clone() };
        let upload = client.send_json::<RuleList>(Method::PUT, paths::PLACEMENT_RULES, &list);
        upload.await.context("cannot set the placement rules")?;
    }
    deploy_types(&client, layout, sensor_type_count).await?;
    Ok(config)
}

/// The first machine deploys the types, and the others wait for them.
async fn deploy_types(
    client: &Client,
    layout: &NetworkLayout,
    sensor_type_count: u64,
) -> Result<()> {
    let sensor_names = Vec::from_iter(
        (0..sensor_type_count)
            .map(|index| format_type_name(SensorMethods::TYPE_NAME, index, sensor_type_count)),
    );
    let mut types = vec![("blob", BLOB), ("faulty", FAULTY)];
    types.extend(sensor_names.iter().map(|name| (&**name, SENSOR_SOURCE)));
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
