//! `cellswarm restore`: loads a backup into a swarm without user cells. Each step is idempotent, so
//! running the command again resumes it.

use anyhow::{Context, Result};
use bytes::Bytes;
use cellswarm_api::RestoreState;
use cellswarm_api::paths::{self, format_path};
use cellswarm_client::{CellName, Client, Method};
use cellswarm_types::{Value, get_generation};
use futures_util::stream::{self, TryStreamExt};
use serde::de::IgnoredAny;
use serde_json::json;

use crate::backup_file::{BackupReader, CellRecord, Manifest};
use crate::progress::create_progress_bar;
use crate::transfer::{MAX_CONCURRENT_CELLS, Pacer, TransferArguments};

#[derive(clap::Args)]
pub struct Arguments {
    /// Lowest generation to use. Set it above that of any recovery or restore since the backup
    #[arg(long, value_name = "NUMBER", default_value = "1")]
    min_generation: u64,
    #[command(flatten)]
    transfer: TransferArguments,
}

/// A backup whose every record has been decoded.
struct VerifiedBackup {
    reader: BackupReader,
    cell_count: u64,
    highest_generation: u64,
    cells_with_pending_work: Vec<CellName>,
}

pub async fn run(Arguments { min_generation, transfer }: Arguments) -> Result<()> {
    let client = transfer.create_client()?;
    let backup = BackupReader::open(&transfer.file).and_then(verify_records);
    let mut backup =
        backup.with_context(|| format!("cannot restore {}", transfer.file.display()))?;
    let request = RestoreState {
        checksum: backup.reader.checksum.clone(),
        generation: min_generation.max(backup.highest_generation + 1),
    };
    let RestoreState { generation, .. } =
        client.send_json(Method::PUT, paths::RESTORE, &request).await?;
    let restoration = async {
        import_records(&client, &transfer.create_pacer(), &mut backup.reader).await?;
        finish_restore(&client, &backup.cells_with_pending_work).await
    };
    restoration.await.context("the restore is incomplete; run the same command to resume it")?;
    let cell_count = backup.cell_count;
    transfer
        .output
        .print_result(&json!({"cell_count": cell_count, "generation": generation}), |_| {
            format!("Restored {cell_count} cells in generation {generation}")
        })
}

fn verify_records(mut reader: BackupReader) -> Result<VerifiedBackup> {
    let Manifest { types, cell_count, .. } = reader.read_manifest()?;
    for _ in types {
        reader.read_record::<Bytes>()?;
    }
    let (mut highest_generation, mut cells_with_pending_work) = (0, Vec::new());
    for _ in 0..cell_count {
        let CellRecord { name, version, value } = reader.read_record()?;
        highest_generation = highest_generation.max(get_generation(version));
        if Value::decode(&value)?.has_pending_work() {
            cells_with_pending_work.push(name);
        }
    }
    Ok(VerifiedBackup { reader, cell_count, highest_generation, cells_with_pending_work })
}

async fn import_records(client: &Client, pacer: &Pacer, reader: &mut BackupReader) -> Result<()> {
    let Manifest { types, routes, cell_count } = reader.read_manifest()?;
    let upload_record = async |template, type_name: &str, instance_name: &str, body: Bytes| {
        let source = types.iter().find(|deployment| deployment.type_name == type_name);
        let number = source.map_or(0, |source| source.deployment);
        let path = format_path(template, &[type_name, instance_name]);
        pacer.charge_value(body.len()).await;
        client
            .send_bytes::<()>(Method::PUT, &format!("{path}?source_deployment={number}"), body)
            .await
    };
    for type_name in types.iter().map(|deployment| &deployment.type_name) {
        let upload = upload_record(paths::MODULE, type_name, "", reader.read_record()?);
        upload.await.with_context(|| format!("cannot restore type {type_name}"))?;
    }
    for (name, route) in routes {
        let path = format_path(paths::ROUTE, &[&name]);
        let upload = client.send_bytes::<IgnoredAny>(Method::PUT, &path, route.into());
        upload.await.with_context(|| format!("cannot restore route {name}"))?;
    }
    let progress = create_progress_bar("Restoring cells", cell_count);
    let import_cell = async |CellRecord { name, value, .. }| {
        let upload = upload_record(paths::VALUE, name.type_name(), name.instance_name(), value);
        upload.await.with_context(|| format!("cannot restore cell {name}"))
    };
    let records = progress.wrap_iter(0..cell_count).map(|_| reader.read_record());
    stream::iter(records).try_for_each_concurrent(MAX_CONCURRENT_CELLS, import_cell).await
}

/// Starts the timers and sends, now that each destination exists, and admits calls.
async fn finish_restore(client: &Client, suspended_cells: &[CellName]) -> Result<()> {
    let send_deletion =
        async |path: String| client.send_bytes::<()>(Method::DELETE, &path, Bytes::new()).await;
    let progress = create_progress_bar("Starting timers", suspended_cells.len() as u64);
    let suspension_paths = progress.wrap_iter(suspended_cells.iter()).map(|name| {
        Ok(format_path(paths::VALUE_SUSPENSION, &[name.type_name(), name.instance_name()]))
    });
    stream::iter(suspension_paths)
        .try_for_each_concurrent(MAX_CONCURRENT_CELLS, &send_deletion)
        .await?;
    Ok(send_deletion(paths::RESTORE.to_owned()).await?)
}
