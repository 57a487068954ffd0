//! `cellswarm reboot`: restarts or upgrades the nodes, one power domain at a time.
//!
//! # Invariant
//!
//! The operator's command runs for a batch only directly after every affected cell has confirmed a
//! current majority without that batch.

use std::iter::zip;
use std::net::SocketAddr;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cellswarm_api::{MemberActivity, MemberInfo, MemberMode};
use futures_util::future::{join_all, try_join_all};
use hex::FromHex;
use serde::Serialize;
use tokio::process::Command;
use tokio::time::{Instant, timeout};

use crate::maintenance::{MaintenanceArguments, MaintenanceClient, find_member, list_names};
use crate::output::OutputArguments;

/// A batch that still blocks cells after this long is split. Hand-overs block them only briefly.
const SPLIT_DELAY: Duration = Duration::from_secs(3);
/// The longest time between the check of a batch's majorities and its commands.
const MAX_CHECK_AGE: Duration = Duration::from_secs(3);
const VERSIONS_WITHOUT_HASH: [&str; 4] = ["0.1.", "0.2.", "0.3.", "0.4."];

#[derive(clap::Args)]
pub struct Arguments {
    /// Program and arguments that restart one node, run without a shell. The environment has
    /// REBOOT_NODE_NAME and REBOOT_NODE_IP, which also replace {name} and {ip} in the arguments
    #[arg(last = true, required = true)]
    command: Vec<String>,
    /// Restart only these nodes
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    nodes: Vec<String>,
    /// Skip nodes that run this release, and stop if a node returns with another
    #[arg(long, value_name = "VERSION")]
    expect_version: Option<String>,
    /// Like --expect-version, for one build: the SHA-256 of its executable. Separate those for
    /// several CPU architectures by commas
    #[arg(long, value_name = "HASH", value_delimiter = ',', value_parser = parse_hash)]
    expect_sha256: Vec<String>,
    #[command(flatten)]
    maintenance: MaintenanceArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Default, Serialize)]
struct Report {
    batches: Vec<Vec<String>>,
    skipped: Vec<String>,
}

struct Reboot {
    arguments: Arguments,
    swarm: MaintenanceClient,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let reboot = Reboot { swarm: arguments.maintenance.create_client()?, arguments };
    let mut report = Report::default();
    let members = reboot.select_members(&mut report).await?;
    // The next batch is the last element.
    let mut pending: Vec<_> =
        members.chunk_by(|left, right| left.power == right.power).rev().collect();
    while let Some(&batch) = pending.last() {
        let remaining_names = list_names(&pending.concat()).join(",");
        pending.pop();
        if batch.len() > 1 && reboot.wait_for_majorities(batch, SPLIT_DELAY).await.is_err() {
            let (first_half, second_half) = batch.split_at(batch.len() / 2);
            pending.extend([second_half, first_half]);
            continue;
        }
        eprintln!("Restarting {}", list_names(batch).join(", "));
        let result = reboot.restart_batch(batch).await;
        if result.is_err() {
            join_all(
                batch.iter().map(|member| reboot.swarm.set_mode(&member.name, MemberMode::Active)),
            )
            .await;
        }
        result.with_context(|| {
            format!("the reboot stopped (resume it with --nodes {remaining_names})")
        })?;
        report.batches.push(list_names(batch));
    }
    reboot.arguments.output.print_result(&report, |Report { batches, skipped }| {
        format!(
            "Restarted {} nodes in {} batches, and skipped {}",
            members.len(),
            batches.len(),
            skipped.len()
        )
    })
}

fn parse_hash(text: &str) -> Result<String> {
    let hash = <[u8; 32]>::from_hex(text).context("a SHA-256 has 64 hexadecimal digits")?;
    Ok(hex::encode(hash))
}

fn has_restarted(previous: &MemberActivity, current: &MemberActivity) -> bool {
    current.boot_count > previous.boot_count || current.replica_id != previous.replica_id
}

impl Reboot {
    /// Returns the members to restart, in order of power domain and rack.
    async fn select_members(&self, report: &mut Report) -> Result<Vec<MemberInfo>> {
        let Arguments { nodes, expect_version, expect_sha256, .. } = &self.arguments;
        let mut members = self.swarm.client.list_members().await?.members;
        nodes.iter().try_for_each(|name| find_member(&members, name).map(drop))?;
        members.retain(|member| nodes.is_empty() || nodes.contains(&member.name));
        members.sort_by_key(|member| (member.power.clone(), member.rack.clone()));
        for MemberInfo { name, status, .. } in &members {
            if !matches!(status.as_str(), "alive" | "draining") {
                eprintln!("Skipping {name}, which is {status}");
                report.skipped.push(name.clone());
            } else if (expect_version.is_some() || !expect_sha256.is_empty())
                && self.find_build_mismatch(name).await?.is_none()
            {
                match expect_version {
                    Some(version) if expect_sha256.is_empty() => eprintln!(
                        "Skipping {name}, which runs version {version}; use --expect-sha256 to \
                         install another build of that version"
                    ),
                    _ => eprintln!("Skipping {name}, which runs the expected executable"),
                }
                report.skipped.push(name.clone());
            }
        }
        members.retain(|member| !report.skipped.contains(&member.name));
        Ok(members)
    }

    async fn restart_batch(&self, batch: &[MemberInfo]) -> Result<()> {
        let swarm = &self.swarm;
        let activities = self.prepare_batch(batch).await?;
        // A failure cancels no other command, which could leave a node partly upgraded.
        let restarts = batch
            .iter()
            .zip(&activities)
            .map(|(member, activity)| self.restart_node(member, activity));
        join_all(restarts).await.into_iter().collect::<Result<()>>()?;
        let check_catch_up = async || {
            let lagging_count = swarm.check_stop(batch).await?.lagging_cell_count;
            ensure!(lagging_count == 0, "the restarted nodes lag in {lagging_count} cells");
            Ok(())
        };
        swarm.wait_until(check_catch_up).await
    }

    /// Drains `batch` and waits for majorities without it. Returns its activities after that wait,
    /// so that a restart during the wait is not mistaken for the result of the command.
    async fn prepare_batch(&self, batch: &[MemberInfo]) -> Result<Vec<MemberActivity>> {
        let (swarm, start_time) = (&self.swarm, Instant::now());
        let read_activities =
            || try_join_all(batch.iter().map(|member| swarm.get_activity(&member.name)));
        loop {
            let previous =
                try_join_all(batch.iter().map(|member| swarm.drain_node(&member.name))).await?;
            self.wait_for_majorities(batch, swarm.wait_timeout).await?;
            // A node that restarted is active again, and a wait for it would outdate the check.
            if let Ok(Ok(current)) = timeout(MAX_CHECK_AGE, read_activities()).await
                && !zip(&previous, &current).any(|(old, new)| has_restarted(old, new))
            {
                return Ok(current);
            }
            ensure!(
                start_time.elapsed() < swarm.wait_timeout,
                "a node among {} restarted or stopped answering before its command ran",
                list_names(batch).join(", ")
            );
            swarm.wait_until(async || read_activities().await).await?;
        }
    }

    async fn wait_for_majorities(
        &self,
        batch: &[MemberInfo],
        wait_timeout: Duration,
    ) -> Result<()> {
        let swarm = MaintenanceClient { wait_timeout, ..self.swarm.clone() };
        let check_majorities = async || {
            let blocking_count = swarm.check_stop(batch).await?.blocking_cell_count;
            ensure!(
                blocking_count == 0,
                "{blocking_count} cells have no current majority without {}; start or replace the nodes that are down",
                list_names(batch).join(", ")
            );
            Ok(())
        };
        swarm.wait_until(check_majorities).await
    }

    async fn restart_node(&self, member: &MemberInfo, previous: &MemberActivity) -> Result<()> {
        let name = &member.name;
        self.run_command(member).await.with_context(|| format!("the command for {name} failed"))?;
        let check_restart = async || {
            let activity = self.swarm.get_activity(name).await?;
            ensure!(has_restarted(previous, &activity), "{name} has not restarted");
            Ok(())
        };
        self.swarm.wait_until(check_restart).await?;
        match self.find_build_mismatch(name).await? {
            Some(mismatch) => bail!("{name} runs {mismatch}"),
            None => Ok(()),
        }
    }

    /// Describes what node `name` runs, unless that satisfies --expect-version and --expect-sha256.
    async fn find_build_mismatch(&self, name: &str) -> Result<Option<String>> {
        let Arguments { expect_version, expect_sha256, .. } = &self.arguments;
        let compare_build = async || {
            let MemberActivity { software_version, executable_hash, .. } =
                self.swarm.get_activity(name).await?;
            if let Some(expected) = expect_version
                && software_version != *expected
            {
                return Ok(Some(format!("version {software_version}, not {expected}")));
            }
            if expect_sha256.is_empty() {
                return Ok(None);
            }
            if VERSIONS_WITHOUT_HASH.iter().any(|prefix| software_version.starts_with(prefix)) {
                return Ok(Some(format!("version {software_version}, which reports no SHA-256")));
            }
            let hash = executable_hash.with_context(|| {
                format!("{name} has not reported the SHA-256 of its executable")
            })?;
            Ok((!expect_sha256.contains(&hash))
                .then(|| format!("an executable with the unexpected SHA-256 {hash}")))
        };
        self.swarm.wait_until(compare_build).await
    }

    async fn run_command(&self, MemberInfo { name, address, .. }: &MemberInfo) -> Result<()> {
        let ip_address = address.parse::<SocketAddr>()?.ip().to_string();
        let (program, templates) =
            self.arguments.command.split_first().expect("clap requires a command");
        let mut command = Command::new(program);
        command.args(
            templates
                .iter()
                .map(|template| template.replace("{ip}", &ip_address).replace("{name}", name)),
        );
        command.env("REBOOT_NODE_NAME", name).env("REBOOT_NODE_IP", &ip_address);
        command.stdin(Stdio::null()).stdout(std::io::stderr()).kill_on_drop(true);
        let status = timeout(self.swarm.wait_timeout, command.status()).await;
        let status =
            status.with_context(|| format!("{program} did not exit within --wait-timeout"))?;
        let status = status.with_context(|| format!("cannot run {program}"))?;
        ensure!(status.success(), "{program} ended with {status}");
        Ok(())
    }
}
