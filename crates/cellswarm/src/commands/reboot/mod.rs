//! `cellswarm reboot`: restarts or upgrades the nodes, one power domain at a time.
//!
//! # Invariant
//!
//! The operator's command runs for a batch only directly after every affected cell has confirmed a
//! current majority without that batch.

mod order;
mod together;

use std::iter::zip;
use std::net::SocketAddr;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cellswarm_api::{MemberActivity, MemberInfo, MemberMode};
use cellswarm_client::ClientConfig;
use futures_util::future::{join_all, try_join_all};
use hex::FromHex;
use serde::Serialize;
use tokio::process::Command;
use tokio::time::{Instant, timeout};

use crate::maintenance::{MaintenanceArguments, MaintenanceClient, find_member, list_names};
use crate::member_probe::list_waiting_names;
use crate::output::OutputArguments;

/// A batch that still blocks cells after this long is split. Hand-overs block them only briefly.
const SPLIT_DELAY: Duration = Duration::from_secs(3);
/// The longest time between the check of a batch's majorities and its commands.
const MAX_CHECK_AGE: Duration = Duration::from_secs(3);
const WAITING_CHECK_INTERVAL: Duration = Duration::from_secs(1);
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
    /// Restart all nodes at once, which stops the site. An upgrade from 0.5.0 or earlier needs this,
    /// and converts the disks once the nodes have returned
    #[arg(long, conflicts_with = "nodes")]
    together: bool,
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

enum Inspection {
    Restart { uptime: Duration },
    Skip { reason: String },
}

struct Reboot {
    arguments: Arguments,
    swarm: MaintenanceClient,
    config: ClientConfig,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the reboot stopped, because {0} has a new release with another wire version, and waits with its \
     disk unchanged. This upgrade needs `cellswarm reboot --together`. To serve without it, install the \
     previous release on the waiting nodes again"
)]
struct IncompatibleRelease(String);

pub async fn run(arguments: Arguments) -> Result<()> {
    let (swarm, config) =
        (arguments.maintenance.create_client()?, arguments.maintenance.resolve_config()?);
    let reboot = Reboot { swarm, config, arguments };
    let report = match reboot.arguments.together {
        true => reboot.restart_together().await?,
        false => reboot.restart_in_batches().await?,
    };
    reboot.arguments.output.print_result(&report, |Report { batches, skipped }| {
        format!(
            "Restarted {} nodes in {} batches, and skipped {}",
            batches.concat().len(),
            batches.len(),
            skipped.len()
        )
    })
}

/// The advice for an [`IncompatibleRelease`] replaces that to resume.
fn add_advice(error: anyhow::Error, remaining_names: &str) -> anyhow::Error {
    if error.is::<IncompatibleRelease>() {
        return error;
    }
    error.context(format!("the reboot stopped (resume it with --nodes {remaining_names})"))
}

fn parse_hash(text: &str) -> Result<String> {
    let hash = <[u8; 32]>::from_hex(text).context("a SHA-256 has 64 hexadecimal digits")?;
    Ok(hex::encode(hash))
}

fn has_restarted(previous: &MemberActivity, current: &MemberActivity) -> bool {
    current.boot_count > previous.boot_count || current.replica_id != previous.replica_id
}

impl Reboot {
    async fn restart_in_batches(&self) -> Result<Report> {
        let mut report = Report::default();
        let members = self.select_members(&mut report).await?;
        // The next batch is the last element.
        let mut pending: Vec<_> =
            members.chunk_by(|left, right| left.power == right.power).rev().collect();
        while let Some(&batch) = pending.last() {
            let remaining_names = list_names(&pending.concat()).join(",");
            pending.pop();
            if batch.len() > 1 && self.wait_for_majorities(batch, SPLIT_DELAY).await.is_err() {
                let (first_half, second_half) = batch.split_at(batch.len() / 2);
                pending.extend([second_half, first_half]);
                continue;
            }
            eprintln!("Restarting {}", list_names(batch).join(", "));
            if let Err(error) = self.restart_batch(batch).await {
                let activate = |name| self.swarm.set_mode(name, MemberMode::Active);
                join_all(batch.iter().map(|member| activate(&member.name))).await;
                return Err(add_advice(error, &remaining_names));
            }
            report.batches.push(list_names(batch));
        }
        Ok(report)
    }

    /// Returns the members to restart, in that order.
    async fn select_members(&self, report: &mut Report) -> Result<Vec<MemberInfo>> {
        let nodes = &self.arguments.nodes;
        let mut members = self.swarm.client.list_members().await?.members;
        nodes.iter().try_for_each(|name| find_member(&members, name).map(drop))?;
        let down: Vec<_> = members.iter().filter(|member| member.status == "down").collect();
        self.check_none_waiting(&down).await?;
        members.retain(|member| nodes.is_empty() || nodes.contains(&member.name));
        let inspections = members
            .iter()
            .map(|member| self.swarm.wait_until(async || self.inspect_member(member).await));
        let mut selected = Vec::new();
        for (member, inspection) in zip(&members, try_join_all(inspections).await?) {
            match inspection {
                Inspection::Restart { uptime } => selected.push((member.clone(), uptime)),
                Inspection::Skip { reason } => {
                    eprintln!("Skipping {}, which {reason}", member.name);
                    report.skipped.push(member.name.clone());
                }
            }
        }
        Ok(order::order_members(&selected))
    }

    async fn inspect_member(&self, member: &MemberInfo) -> Result<Inspection> {
        let skip_if_absent = |MemberInfo { status, .. }: &MemberInfo| {
            let is_present = matches!(status.as_str(), "alive" | "draining");
            (!is_present).then(|| Inspection::Skip { reason: format!("is {status}") })
        };
        if let Some(skip) = skip_if_absent(member) {
            return Ok(skip);
        }
        let activity = match self.swarm.get_activity(&member.name).await {
            Ok(activity) => activity,
            // Gossip may not have reported its failure when the members were listed.
            Err(error) => {
                let members = self.swarm.client.list_members().await?.members;
                return skip_if_absent(&find_member(&members, &member.name)?).ok_or(error);
            }
        };
        if !self.has_expectation() || self.compare_build(&activity)?.is_some() {
            return Ok(Inspection::Restart { uptime: Duration::from_millis(activity.uptime_ms) });
        }
        let reason = match &self.arguments.expect_version {
            Some(version) if self.arguments.expect_sha256.is_empty() => format!(
                "runs version {version}; use --expect-sha256 to install another build of that version"
            ),
            _ => "runs the expected executable".into(),
        };
        Ok(Inspection::Skip { reason })
    }

    async fn check_none_waiting(&self, members: &[&MemberInfo]) -> Result<(), IncompatibleRelease> {
        let names = list_waiting_names(&self.config, members).await;
        if names.is_empty() { Ok(()) } else { Err(IncompatibleRelease(names.join(", "))) }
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
        let detect_waiting = async {
            loop {
                tokio::time::sleep(WAITING_CHECK_INTERVAL).await;
                if let Err(error) = self.check_none_waiting(&[member]).await {
                    return error;
                }
            }
        };
        tokio::select! {
            result = self.swarm.wait_until(check_restart) => result.context(
                "if its log reports another wire version or a storage format, the swarm's cluster \
                 version excludes its release",
            )?,
            error = detect_waiting => return Err(error.into()),
        }
        match self.find_build_mismatch(name).await? {
            Some(mismatch) => bail!("{name} runs {mismatch}"),
            None => Ok(()),
        }
    }

    /// Describes what node `name` runs, unless that satisfies --expect-version and --expect-sha256.
    async fn find_build_mismatch(&self, name: &str) -> Result<Option<String>> {
        self.swarm
            .wait_until(async || self.compare_build(&self.swarm.get_activity(name).await?))
            .await
    }

    fn has_expectation(&self) -> bool {
        self.arguments.expect_version.is_some() || !self.arguments.expect_sha256.is_empty()
    }

    /// Fails while the node is computing its SHA-256.
    fn compare_build(&self, activity: &MemberActivity) -> Result<Option<String>> {
        let Arguments { expect_version, expect_sha256, .. } = &self.arguments;
        let MemberActivity { software_version, executable_hash, .. } = activity;
        if let Some(expected) = expect_version
            && software_version != expected
        {
            return Ok(Some(format!("version {software_version}, not {expected}")));
        }
        if expect_sha256.is_empty() {
            return Ok(None);
        }
        if VERSIONS_WITHOUT_HASH.iter().any(|prefix| software_version.starts_with(prefix)) {
            return Ok(Some(format!("version {software_version}, which reports no SHA-256")));
        }
        let hash = executable_hash.as_ref();
        let hash = hash.context("the node has not reported the SHA-256 of its executable")?;
        Ok((!expect_sha256.contains(hash))
            .then(|| format!("an executable with the unexpected SHA-256 {hash}")))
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
