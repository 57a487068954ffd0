//! `cellswarm restore`: loads a backup into a swarm without user cells. Each step is idempotent, so
//! running the command again resumes it.

use std::net::Ipv4Addr;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{
    RestoreOutcome, RestoreState, RestoredType, TimeSourceSetting, TimeStatus, TimeZoneSetting,
};
use cellswarm_client::{CellName, Client, ErrorCode, Method, append_query};
use cellswarm_control::get_observed_time;
use cellswarm_types::version::MIN_CLUSTER_VERSION;
use cellswarm_types::{CellPattern, SwarmTime, Value, get_generation};
use futures_util::stream::{self, TryStreamExt};
use serde::de::IgnoredAny;
use serde_json::json;

use super::restore_cells::restore_cells;
use crate::backup_file::{BackupReader, CellRecord, Manifest, TypeRecord};
use crate::progress::create_progress_bar;
use crate::transfer::{MAX_CONCURRENT_CELLS, Pacer, TransferArguments, retry_request};

#[derive(clap::Args)]
pub struct Arguments {
    /// Lowest generation to use. Set it above that of any recovery or restore since the backup
    #[arg(long, value_name = "NUMBER", default_value = "1")]
    min_generation: u64,
    /// Also restore the backup's tokens, including any that were revoked after it
    #[arg(long)]
    keep_tokens: bool,
    /// Only put the state of the matching cells back, in a running swarm; repeatable
    #[arg(long = "cell", value_name = "PATTERN", conflicts_with_all = ["min_generation", "keep_tokens"])]
    patterns: Vec<CellPattern>,
    /// With --cell: restore a cell although its one-shot timers or sends are pending, or its
    /// code has a lower stateVersion than the backup
    #[arg(long, requires = "patterns")]
    force: bool,
    #[command(flatten)]
    transfer: TransferArguments,
}

/// A backup whose every record has been decoded.
struct VerifiedBackup {
    reader: BackupReader,
    cell_count: u64,
    has_tokens: bool,
    highest_generation: u64,
    latest_time: SwarmTime,
    cells_with_pending_work: Vec<CellName>,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { min_generation, keep_tokens, patterns, force, transfer } = arguments;
    if !patterns.is_empty() {
        return restore_cells(&transfer, &patterns, force).await;
    }
    let client = transfer.create_client()?;
    let backup = BackupReader::open(&transfer.file).and_then(verify_records);
    let mut backup =
        backup.with_context(|| format!("cannot restore {}", transfer.file.display()))?;
    ensure!(
        backup.has_tokens || !keep_tokens,
        "{} is from a release before 0.3.0 and has no tokens; restore it without --keep-tokens",
        transfer.file.display()
    );
    let status = super::upgrade::read_upgrade_status(&client).await?;
    ensure!(
        status.is_none_or(|status| backup
            .reader
            .fits_cluster_version(status.cluster_version.max(MIN_CLUSTER_VERSION))),
        "{} is from a later cluster version; install its release, and run `cellswarm upgrade finalize`",
        transfer.file.display()
    );
    let request = RestoreState {
        checksum: backup.reader.checksum.clone(),
        generation: min_generation.max(backup.highest_generation + 1),
        outcome: None,
    };
    let RestoreState { checksum, generation, outcome } =
        client.send_json(Method::PUT, paths::RESTORE, &request).await?;
    let was_imported = outcome.is_some();
    let restoration = async {
        let manifest = backup.reader.read_manifest()?;
        let outcome = match outcome {
            Some(outcome) => {
                if keep_tokens && !outcome.has_tokens {
                    import_tokens(&client, &manifest).await?;
                }
                outcome
            }
            None => {
                let pacer = transfer.create_pacer();
                import_placement_rules(&client, &manifest).await?;
                import_types_and_cells(&client, &pacer, &manifest, &mut backup).await?;
                import_settings(&client, &manifest).await?;
                if keep_tokens {
                    import_tokens(&client, &manifest).await?;
                }
                // Devices connect to these addresses, and need the routes and tokens at once.
                let conflicting_addresses = import_addresses(&client, &manifest).await?;
                RestoreOutcome { has_tokens: keep_tokens, conflicting_addresses }
            }
        };
        let state = RestoreState { checksum, generation, outcome: Some(outcome.clone()) };
        finish_restore(&client, &state, &backup.cells_with_pending_work).await?;
        anyhow::Ok(outcome)
    };
    let RestoreOutcome { conflicting_addresses, .. } = restoration
        .await
        .context("the restore is incomplete; run the same command to resume it")?;
    if was_imported {
        eprintln!("An earlier run had imported this backup. The cells keep their changes since.");
    }
    let cell_count = backup.cell_count;
    let report = json!({"cell_count": cell_count, "generation": generation});
    transfer.output.print_result(&report, |_| {
        format!(
            "Restored {cell_count} cells in generation {generation}. Run `cellswarm doctor` to \
             check that the restored settings fit these nodes."
        )
    })?;
    // If the outcome stays, another run with this file only reports it again.
    _ = client.send_bytes::<()>(Method::DELETE, paths::RESTORE_OUTCOME, Bytes::new()).await;
    ensure!(
        conflicting_addresses.is_empty(),
        "the swarm is restored and serves calls, but lacks the floating addresses that other \
         machines use: {}; free them, then run `cellswarm address add`",
        conflicting_addresses.join(", ")
    );
    Ok(())
}

fn verify_records(mut reader: BackupReader) -> Result<VerifiedBackup> {
    let Manifest { types, token_pages, .. } = reader.read_manifest()?;
    for _ in types {
        reader.read_record::<Bytes>()?;
    }
    let mut backup = VerifiedBackup {
        reader,
        cell_count: 0,
        has_tokens: !token_pages.is_empty(),
        highest_generation: 0,
        latest_time: 0,
        cells_with_pending_work: Vec::new(),
    };
    while let Some(CellRecord { name, version, value }) = backup.reader.read_cell()? {
        let value = Value::decode(&value)?;
        backup.cell_count += 1;
        backup.highest_generation = backup.highest_generation.max(get_generation(version));
        backup.latest_time = backup.latest_time.max(get_observed_time(&value));
        if value.has_pending_work() {
            backup.cells_with_pending_work.push(name);
        }
    }
    backup.highest_generation = backup.highest_generation.max(backup.reader.read_generation()?);
    Ok(backup)
}

/// Adds the rules that do not conflict with the destination's own, which were made for its zones.
async fn import_placement_rules(client: &Client, manifest: &Manifest) -> Result<()> {
    let own_rules = client.get_json::<cellswarm_api::RuleList>(paths::PLACEMENT_RULES).await?.rules;
    for (name, rule) in
        manifest.placement_rules.iter().filter(|(name, _)| !own_rules.contains_key(*name))
    {
        let path = format!("{}?force=true", format_path(paths::PLACEMENT_RULE, &[name]));
        match client.send_bytes::<IgnoredAny>(Method::PUT, &path, rule.clone().into()).await {
            Err(error) if error.get_code() == ErrorCode::Conflict => {
                eprintln!(
                    "Skipping the backup's placement rule {name}, which overlaps one of this swarm"
                )
            }
            result => {
                _ = result.with_context(|| format!("cannot restore placement rule {name}"))?
            }
        }
    }
    Ok(())
}

/// The reader of `backup` must be at the end of `manifest`.
async fn import_types_and_cells(
    client: &Client,
    pacer: &Pacer,
    manifest: &Manifest,
    backup: &mut VerifiedBackup,
) -> Result<()> {
    let format_import_path = |template, type_name: &str, instance_name: &str| {
        let source = manifest.types.iter().find(|source| source.type_name == type_name);
        let number = source.map_or(0, |source| source.deployment);
        format!("{}?source_deployment={number}", format_path(template, &[type_name, instance_name]))
    };
    let mut catalog_revision = 0;
    for (index, TypeRecord { type_name, deployment }) in manifest.types.iter().enumerate() {
        let rollout = serde_json::to_string(&manifest.parse_rollout(index)?)?;
        let path = append_query(
            &format_path(paths::MODULE, &[type_name]),
            &[("source_deployment", deployment.to_string()), ("rollout", rollout)],
        );
        let module = backup.reader.read_record::<Bytes>()?;
        pacer.charge_value(module.len()).await;
        let upload = client.send_bytes::<RestoredType>(Method::PUT, &path, module);
        let restored = upload.await.with_context(|| format!("cannot restore type {type_name}"))?;
        catalog_revision = restored.catalog_revision;
    }
    let query = format!("&catalog_revision={catalog_revision}&source_time={}", backup.latest_time);
    let import_cell = async |CellRecord { name, value, .. }| {
        let path =
            format_import_path(paths::VALUE, name.type_name(), name.instance_name()) + &query;
        pacer.charge_value(value.len()).await;
        let upload = retry_request(|| client.send_bytes::<()>(Method::PUT, &path, value.clone()));
        upload.await.with_context(|| format!("cannot restore cell {name}"))
    };
    let progress = create_progress_bar("Restoring cells", backup.cell_count);
    let records = progress.wrap_iter(std::iter::from_fn(|| backup.reader.read_cell().transpose()));
    stream::iter(records.fuse()).try_for_each_concurrent(MAX_CONCURRENT_CELLS, import_cell).await
}

/// Adds the floating addresses to the pool, and returns those that another machine uses.
async fn import_addresses(client: &Client, manifest: &Manifest) -> Result<Vec<String>> {
    let get_zone = |address: &Ipv4Addr| manifest.address_zones.get(address).map(String::as_str);
    let ranges = manifest.floating_addresses.chunk_by(|left, right| {
        left.to_bits() + 1 == right.to_bits() && get_zone(left) == get_zone(right)
    });
    let (mut ranges, mut conflicting_addresses) = (Vec::from_iter(ranges.rev()), Vec::new());
    while let Some(range) = ranges.pop() {
        let text = format!("{}-{}", range[0], range[range.len() - 1]);
        let path = super::address::format_range_path(&text, get_zone(&range[0]));
        match client.send_bytes::<IgnoredAny>(Method::PUT, &path, Bytes::new()).await {
            Ok(_) => {}
            Err(error) if error.get_code() != ErrorCode::Conflict => {
                return Err(error).context(format!("cannot restore the floating addresses {text}"));
            }
            Err(_) if range.len() == 1 => conflicting_addresses.push(range[0].to_string()),
            Err(_) => ranges.extend(range.rchunks(range.len().div_ceil(2))),
        }
    }
    Ok(conflicting_addresses)
}

async fn import_settings(client: &Client, manifest: &Manifest) -> Result<()> {
    if let Some(zone) = manifest.time_zone.clone() {
        let setting = TimeZoneSetting { zone };
        let upload = client.send_json::<IgnoredAny>(Method::PUT, paths::TIME_ZONE, &setting);
        upload.await.with_context(|| format!("cannot restore the time zone {}", setting.zone))?;
    }
    if let Some(nodes) = manifest.time_sources.clone() {
        let setting = TimeSourceSetting { nodes };
        // Choosing sources ends the priority of `time set`, even if they are the same ones.
        if client.get_json::<TimeStatus>(paths::TIME).await?.time_sources != setting.nodes {
            let upload = client.send_json::<IgnoredAny>(Method::PUT, paths::TIME_SOURCES, &setting);
            upload.await.context("cannot restore the time sources")?;
        }
    }
    for (name, route) in manifest.routes.clone() {
        let path = format_path(paths::ROUTE, &[&name]);
        let upload = client.send_bytes::<IgnoredAny>(Method::PUT, &path, route.into());
        upload.await.with_context(|| format!("cannot restore route {name}"))?;
    }
    Ok(())
}

async fn import_tokens(client: &Client, manifest: &Manifest) -> Result<()> {
    for page in manifest.token_pages.iter().cloned() {
        let upload =
            client.send_bytes::<IgnoredAny>(Method::POST, paths::TOKEN_BACKUP, page.into());
        upload.await.context("cannot restore the tokens")?;
    }
    Ok(())
}

/// Starts the timers and sends, now that each destination exists, and admits calls. The nodes do
/// the same after the first request, but must visit every cell to find `suspended_cells`.
async fn finish_restore(
    client: &Client,
    state: &RestoreState,
    suspended_cells: &[CellName],
) -> Result<()> {
    let send_deletion = async |path: String| {
        retry_request(|| client.send_bytes::<()>(Method::DELETE, &path, Bytes::new())).await
    };
    retry_request(|| client.send_json::<()>(Method::PUT, paths::RESTORE_OUTCOME, state)).await?;
    let progress = create_progress_bar("Starting timers", suspended_cells.len() as u64);
    let suspension_paths = progress.wrap_iter(suspended_cells.iter()).map(|name| {
        Ok(format_path(paths::VALUE_SUSPENSION, &[name.type_name(), name.instance_name()]))
    });
    stream::iter(suspension_paths)
        .try_for_each_concurrent(MAX_CONCURRENT_CELLS, &send_deletion)
        .await?;
    send_deletion(paths::RESTORE.to_owned()).await
}
