//! `cellswarm backup`: copies every cell, type and MQTT route of a running swarm to a file.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, ensure};
use cellswarm_api::RouteList;
use cellswarm_api::paths::{self, format_path};
use cellswarm_client::{CellName, Client};
use cellswarm_types::codec;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use serde::Serialize;

use super::cell::list_all_cells;
use crate::backup_file::{BackupWriter, CellRecord, Manifest};
use crate::progress::create_progress_bar;
pub use crate::transfer::TransferArguments as Arguments;
use crate::transfer::{MAX_CONCURRENT_CELLS, Pacer};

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
    let mut writer = BackupWriter::create(&arguments.file)?;
    let names = list_all_cells(&client, None).await.context("cannot list every cell")?;
    let manifest = Manifest {
        types: client.list_types().await?.types,
        routes: export_routes(&client).await?,
        cell_count: names.len() as u64,
    };
    writer.write_record(&manifest)?;
    for deployment in &manifest.types {
        let module =
            client.get_bytes(&format_path(paths::MODULE, &[&deployment.type_name])).await?;
        writer.write_record(&module)?;
        pacer.charge_value(module.len()).await;
    }
    let progress = create_progress_bar("Copying cells", manifest.cell_count);
    let exports = stream::iter(&names).map(|name| export_cell(&client, &pacer, name));
    let mut records = exports.buffer_unordered(MAX_CONCURRENT_CELLS);
    while let Some(record) = records.try_next().await? {
        writer.write_record(&record)?;
        progress.inc(1);
    }
    // A cell that has run a later deployment would refuse the module in the file.
    ensure!(
        client.list_types().await?.types == manifest.types,
        "a type was deployed during the backup; run it again"
    );
    Ok(Report {
        cell_count: manifest.cell_count,
        type_count: manifest.types.len(),
        file_bytes: writer.commit_file()?,
    })
}

async fn export_routes(client: &Client) -> Result<BTreeMap<String, String>> {
    let RouteList { routes } = client.get_json(paths::ROUTES).await?;
    routes.into_iter().map(|(name, route)| Ok((name, serde_json::to_string(&route)?))).collect()
}

async fn export_cell(client: &Client, pacer: &Pacer, name: &str) -> Result<CellRecord> {
    let name: CellName = name.parse()?;
    let path = format_path(paths::VALUE, &[name.type_name(), name.instance_name()]);
    let body = client.get_bytes(&path).await.with_context(|| format!("cannot read cell {name}"))?;
    pacer.charge_value(body.len()).await;
    let (version, value) = codec::decode(&body)?;
    Ok(CellRecord { name, version, value })
}
