//! `cellswarm apply`: makes swarms match a file of types, routes, placement rules and the time zone.

mod canaries;
mod changes;
mod site_file;
mod variables;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cellswarm_client::Client;
use futures_util::{StreamExt, stream};
use serde::Serialize;

use self::changes::{Change, Plan};
use self::site_file::SiteFile;
use crate::connection::ConnectionArguments;
use crate::contexts::ContextFile;
use crate::output::OutputArguments;

const MAX_CONCURRENT_SWARMS: usize = 8;

#[derive(clap::Args)]
#[command(mut_arg("timeout", |timeout| timeout.default_value("60")))]
pub struct Arguments {
    /// TOML file with `time_zone`, `[types]`, `[routes]` and `[placement]`
    file: PathBuf,
    /// Give `${KEY}` in the file this value; repeatable
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = variables::parse_assignment)]
    assignments: Vec<(String, String)>,
    /// Check and show the changes without making them
    #[arg(long)]
    dry_run: bool,
    /// Apply the file to every stored context
    #[arg(long, conflicts_with_all = ["urls", "token"])]
    all_contexts: bool,
    /// Deploy a module even if it removes a method or lowers stateVersion;
    /// accept a placement rule as `placement add --force` does
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Default, Serialize)]
struct SwarmReport {
    context: Option<String>,
    is_dry_run: bool,
    /// The changes that were made, or that a run without `--dry-run` would make.
    changes: Vec<Change>,
    kept_types: Vec<String>,
    error: Option<String>,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let contexts: Vec<_> = match arguments.all_contexts {
        true => ContextFile::load()?.contexts.into_keys().map(Some).collect(),
        false => vec![None],
    };
    ensure!(!contexts.is_empty(), "no context is stored; see `cellswarm context`");
    let overrides = arguments.assignments.iter().cloned().collect();
    let load_file = |context: Option<String>| {
        let name = arguments.connection.with_context(context.clone()).find_context_name()?;
        let file =
            SiteFile::load(&arguments.file, name.as_deref(), &overrides).with_context(|| {
                let suffix = context.as_ref().map(|name| format!(" for context {name}"));
                format!("cannot read {}{}", arguments.file.display(), suffix.unwrap_or_default())
            })?;
        Ok((context, file))
    };
    let files = contexts.into_iter().map(load_file).collect::<Result<Vec<_>>>()?;
    let create_report = async |(context, file): (Option<String>, SiteFile)| {
        let client = arguments.connection.with_context(context.clone()).create_client();
        let mut report =
            SwarmReport { context, is_dry_run: arguments.dry_run, ..SwarmReport::default() };
        let result =
            async { update_swarm(&client?, &file, arguments.force, &mut report).await }.await;
        SwarmReport { error: result.err().map(|error| format!("{error:#}")), ..report }
    };
    let mut reports = stream::iter(files).map(create_report).buffered(MAX_CONCURRENT_SWARMS);
    let mut failures = Vec::new();
    while let Some(report) = reports.next().await {
        arguments.output.print_result(&report, format_report)?;
        let prefix = report.context.map(|name| format!("{name}: ")).unwrap_or_default();
        failures.extend(report.error.map(|error| prefix + &error));
    }
    ensure!(
        failures.is_empty(),
        "{}\nCorrect the cause, and repeat the command to make the remaining changes",
        failures.join("\n")
    );
    Ok(())
}

async fn update_swarm(
    client: &Client,
    file: &SiteFile,
    force: bool,
    report: &mut SwarmReport,
) -> Result<()> {
    let plan = Plan::compute(client, file, force).await?;
    report.kept_types.clone_from(&plan.kept_types);
    if !report.is_dry_run {
        plan.stage_modules(client).await?;
    }
    for change in plan.changes {
        let is_made = report.changes.last().is_some_and(|last| last.has_same_request(&change));
        if !report.is_dry_run && !is_made {
            change.send_request(client).await?;
        }
        report.changes.push(change);
    }
    Ok(())
}

fn format_report(report: &SwarmReport) -> String {
    let heading = report.context.iter().map(|name| format!("[{name}]"));
    let kept_types =
        report.kept_types.iter().map(|name| format!("  type {name} is kept, because it has cells"));
    let summary = match (report.changes.len(), &report.error) {
        (count, Some(_)) => format!("Failed after {count} changes"),
        (0, None) => "No changes".to_owned(),
        (count, None) if report.is_dry_run => format!("Changes to make: {count}"),
        (count, None) => format!("Changes made: {count}"),
    };
    let lines = heading.chain(report.changes.iter().map(Change::to_string)).chain(kept_types);
    lines.chain([summary]).collect::<Vec<_>>().join("\n")
}
