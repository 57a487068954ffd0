//! `cellswarm backup`: copies the cells, types, tokens and settings of a running swarm to a file.
//!
//! # Invariant
//!
//! The backup ends with a listing, taken after every snapshot in the file, that shows no further
//! cell with a snapshot. So it has each cell with which those snapshots have exchanged a send.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{
    BackupId, CellListQuery, RestoredRollout, RouteList, RuleList, SinkList, StartedBackup,
    StoredTokenPage,
};
use cellswarm_client::{CellName, Client, Method};
use cellswarm_types::version::{ClusterVersion, MIN_CLUSTER_VERSION, get_max_cluster_version};
use cellswarm_types::{Value, codec};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::cell::collect_cell_pages;
use super::upgrade::read_upgrade_status;
use crate::backup_file::{BackupWriter, CellRecord, Manifest, TypeRecord};
use crate::progress::create_progress_bar;
pub use crate::transfer::TransferArguments as Arguments;
use crate::transfer::{MAX_CONCURRENT_CELLS, Pacer, retry_request};

#[derive(Serialize)]
struct Report {
    cell_count: u64,
    type_count: usize,
    file_bytes: u64,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let path = arguments.file.display();
    // Handling the signal lets the writer delete its temporary file.
    let result = tokio::select! {
        result = write_backup(&arguments) => result,
        _ = cellswarm_launcher::wait_for_termination() => Err(anyhow!("interrupted by a signal")),
    };
    let report = result.with_context(|| format!("no backup was written to {path}"))?;
    arguments.output.print_result(&report, |Report { cell_count, type_count, file_bytes }| {
        format!("Wrote {cell_count} cells and {type_count} types to {path} ({file_bytes} bytes)")
    })
}

async fn write_backup(arguments: &Arguments) -> Result<Report> {
    let (client, pacer) = (arguments.create_client()?, arguments.create_pacer());
    let version = read_required_version(&client).await?;
    ensure!(
        version <= get_max_cluster_version(),
        "the swarm has cluster version {version}; use the command line of its release"
    );
    let mut writer = BackupWriter::create(&arguments.file, version)?;
    let StartedBackup {
        backup,
        generation,
        time_zone,
        time_sources,
        floating_addresses,
        address_zones,
    } = retry_request(|| client.send_bytes(Method::POST, paths::BACKUPS, Bytes::new())).await?;
    let type_list = retry_request(|| client.list_types()).await?;
    let deployments = type_list.types.iter().chain(&type_list.canaries);
    let rollouts = deployments.clone().map(|info| {
        let stable = type_list.types.iter().find(|stable| stable.type_name == info.type_name);
        serde_json::to_string(&RestoredRollout {
            canary: stable.map(|stable| stable.deployment).zip(info.canary.clone()),
            equivalent_deployments: info.equivalent_deployments.clone(),
        })
    });
    let types = deployments.map(|current| TypeRecord {
        type_name: current.type_name.clone(),
        deployment: current.deployment,
    });
    let manifest = Manifest {
        types: types.collect(),
        rollouts: rollouts.collect::<Result<_, _>>()?,
        routes: encode_entries(read_json::<RouteList>(&client, paths::ROUTES).await?.routes)?,
        placement_rules: encode_entries(
            read_json::<RuleList>(&client, paths::PLACEMENT_RULES).await?.rules,
        )?,
        time_zone: Some(time_zone),
        time_sources: Some(time_sources),
        floating_addresses,
        address_zones,
        token_pages: export_tokens(&client).await.context("cannot read the tokens")?,
    };
    writer.write_record(&manifest)?;
    for sink in read_json::<SinkList>(&client, paths::SINKS).await?.sinks {
        eprintln!(
            "note: sink {} has secrets, so the backup omits it; add it before a restore",
            sink.name
        );
    }
    for TypeRecord { type_name, deployment } in &manifest.types {
        let path = format!("{}?deployment={deployment}", format_path(paths::MODULE, &[type_name]));
        let module = retry_request(|| client.get_bytes(&path)).await?;
        writer.write_record(&module)?;
        pacer.charge_value(module.len()).await;
    }
    let cell_count = export_cells(&client, &pacer, BackupId { backup }, &mut writer).await?;
    writer.write_record(&generation)?;
    // A cell that has run a later deployment would refuse the module in the file.
    ensure!(
        retry_request(|| client.list_types()).await? == type_list,
        "a type was deployed during the backup; run it again"
    );
    ensure!(
        read_required_version(&client).await? == version,
        "an upgrade was finalized during the backup; run it again"
    );
    Ok(Report { cell_count, type_count: type_list.types.len(), file_bytes: writer.commit_file()? })
}

/// Returns a version that no value of the swarm exceeds.
async fn read_required_version(client: &Client) -> Result<ClusterVersion> {
    let status = retry_request(|| read_upgrade_status(client)).await?;
    Ok(status
        .map_or(MIN_CLUSTER_VERSION, |status| status.required_version.max(MIN_CLUSTER_VERSION)))
}

async fn read_json<T: DeserializeOwned>(client: &Client, path: &str) -> Result<T> {
    retry_request(|| client.get_json(path)).await
}

fn encode_entries(entries: BTreeMap<String, impl Serialize>) -> Result<BTreeMap<String, String>> {
    entries.into_iter().map(|(name, entry)| Ok((name, serde_json::to_string(&entry)?))).collect()
}

async fn export_tokens(client: &Client) -> Result<Vec<String>> {
    let (mut pages, mut next_index) = (Vec::new(), Some(0));
    while let Some(index) = next_index {
        let page: StoredTokenPage =
            read_json(client, &format!("{}?page={index}", paths::TOKEN_BACKUP)).await?;
        next_index = page.next_page;
        if !page.tokens.is_empty() {
            pages.push(serde_json::to_string(&page)?);
        }
    }
    Ok(pages)
}

/// Writes the cells, and returns their number.
async fn export_cells(
    client: &Client,
    pacer: &Pacer,
    id: BackupId,
    writer: &mut BackupWriter,
) -> Result<u64> {
    let progress = create_progress_bar("Copying cells", 0);
    // A deleted cell still has the entries that keep retries and sends from taking effect twice.
    let query = CellListQuery { include_deleted: Some(true), ..CellListQuery::default() };
    let (mut listed_names, mut cell_count) = (BTreeSet::new(), 0);
    loop {
        let mut names = retry_request(|| collect_cell_pages(client, query.clone()))
            .await
            .context("cannot list every cell")?;
        names.retain(|name| listed_names.insert(name.clone()));
        progress.inc_length(names.len() as u64);
        let exports = stream::iter(&names).map(|name| export_cell(client, pacer, id, name));
        let (mut records, previous_count) =
            (exports.buffer_unordered(MAX_CONCURRENT_CELLS), cell_count);
        while let Some(record) = records.try_next().await? {
            if record.is_some() {
                writer.write_record(&record)?;
                cell_count += 1;
            }
            progress.inc(1);
        }
        if cell_count == previous_count {
            writer.write_record(&None::<CellRecord>)?;
            return Ok(cell_count);
        }
    }
}

/// Returns `None` if the cell was empty at its snapshot.
async fn export_cell(
    client: &Client,
    pacer: &Pacer,
    BackupId { backup }: BackupId,
    name: &str,
) -> Result<Option<CellRecord>> {
    let name: CellName = name.parse()?;
    let [value_path, snapshot_path] = [paths::VALUE, paths::VALUE_SNAPSHOT].map(|template| {
        format!(
            "{}?backup={backup}",
            format_path(template, &[name.type_name(), name.instance_name()])
        )
    });
    let body = retry_request(|| client.get_bytes(&value_path))
        .await
        .with_context(|| format!("cannot read cell {name}"))?;
    // A snapshot that is not released expires.
    _ = client.send_bytes::<()>(Method::DELETE, &snapshot_path, Bytes::new()).await;
    pacer.charge_value(body.len()).await;
    let (version, value): (_, Bytes) = codec::decode(&body)?;
    Ok((value != Value::default().encode()).then_some(CellRecord { name, version, value }))
}
