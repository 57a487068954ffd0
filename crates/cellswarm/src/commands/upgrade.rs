//! `cellswarm upgrade`: shows the members' releases, and starts or finalizes an upgrade.

use anyhow::{Context, Result, ensure};
use cellswarm_api::{MemberRelease, UpgradeState, UpgradeStatus, paths};
use cellswarm_client::{Client, ClientConfig, ClientError, Method};
use cellswarm_types::ErrorCode;
use futures_util::future::join_all;
use serde_json::json;

use crate::connection::ConnectionArguments;
use crate::member_probe::MemberProbe;
use crate::output::{OutputArguments, format_table};

const EARLIER_RELEASE_MESSAGE: &str = "the node runs 0.5.0 or earlier, which has no cluster version; \
    install this release on every board, and run `cellswarm reboot --together`";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the cluster version, each member's release, and the next step
    Status,
    /// Raise the cluster version to that of the members' release. After it, a downgrade needs a backup
    Finalize,
    /// Let waiting nodes convert their disks of 0.5.0 or earlier. After it, a downgrade needs a backup
    Start,
}

pub async fn run(Arguments { action, connection, output }: Arguments) -> Result<()> {
    let client = connection.create_client()?;
    let status = read_upgrade_status(&client).await?.context(EARLIER_RELEASE_MESSAGE)?;
    match action {
        Action::Status => output.print_result(&status, format_status),
        Action::Finalize => {
            let status = client.send_json(Method::PUT, paths::UPGRADE_FINALIZATION, &()).await;
            output.print_result(&status.context("the upgrade is not finalized")?, format_status)
        }
        Action::Start => {
            if status.state == UpgradeState::Waiting {
                check_site_has_stopped(&connection.resolve_config()?, &status.members).await?;
            }
            start_upgrade(&client).await?;
            output.print_result(&json!({"is_started": true}), |_| {
                "The upgrade has started. Each waiting node converts its disk when it reaches a \
                 converted one; follow them with `cellswarm upgrade status`."
                    .into()
            })
        }
    }
}

/// A converted node could not join the majority that still runs the previous release.
async fn check_site_has_stopped(config: &ClientConfig, members: &[MemberRelease]) -> Result<()> {
    let probes =
        members.iter().filter_map(|release| MemberProbe::new(config, &release.member).ok());
    let states = join_all(probes.map(async |probe| probe.read_state().await)).await;
    let running_count = states.iter().filter(|state| state.runs_without_cluster_version()).count();
    ensure!(
        2 * running_count <= members.len(),
        "nothing was converted, because {running_count} of {} nodes run the previous release; install \
         this release on them, and run `cellswarm reboot --together`",
        members.len()
    );
    Ok(())
}

/// Returns `None` if the node's release has no cluster version.
pub async fn read_upgrade_status(client: &Client) -> Result<Option<UpgradeStatus>, ClientError> {
    match client.get_json(paths::UPGRADE).await {
        Err(error) if error.get_code() == ErrorCode::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub async fn start_upgrade(client: &Client) -> Result<(), ClientError> {
    client.send_json(Method::PUT, paths::UPGRADE_START, &()).await
}

fn format_status(UpgradeStatus { cluster_version, advice, members, .. }: &UpgradeStatus) -> String {
    let format_version =
        |version: Option<u16>| version.map_or("-".into(), |version| version.to_string());
    let format_row = |release: &MemberRelease| {
        [
            release.member.name.clone(),
            release.member.status.clone(),
            release.release.clone(),
            format_version(release.cluster_version),
            format_version(release.max_cluster_version),
        ]
    };
    let header = ["NAME", "STATUS", "RELEASE", "WRITES", "SUPPORTS"];
    let table = format_table(header, members.iter().map(format_row));
    format!("{table}\n\nCluster version {cluster_version}. {advice}")
}
