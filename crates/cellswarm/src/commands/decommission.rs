//! `cellswarm decommission`: moves the replicas of nodes elsewhere, then removes those nodes.

use anyhow::{Result, ensure};
use cellswarm_api::paths;
use cellswarm_api::{MemberInfo, MemberMode, MemberSelection, SwarmStatus};
use cellswarm_client::Method;
use cellswarm_control::check_remaining_count;
use serde_json::json;

use crate::maintenance::{MaintenanceArguments, MaintenanceClient};
use crate::output::OutputArguments;
use crate::progress::create_progress_bar;

#[derive(clap::Args)]
#[command(mut_arg("timeout", |timeout| timeout.default_value("60")))]
pub struct Arguments {
    /// Names of the nodes
    #[arg(required_unless_present = "power_domain")]
    nodes: Vec<String>,
    /// With --dead: every node of this power domain
    #[arg(long = "power", value_name = "LABEL", requires = "dead")]
    power_domain: Option<String>,
    /// Remove nodes that are down at once; their cells are then repaired from the other replicas
    #[arg(long)]
    dead: bool,
    #[command(flatten)]
    maintenance: MaintenanceArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(
    Arguments { nodes, power_domain, dead, maintenance, output }: Arguments,
) -> Result<()> {
    let swarm = maintenance.create_client_with_fallback()?;
    let members = swarm.client.list_members().await?.members;
    if !dead {
        let selected = check_selection(&swarm, members, &nodes).await?;
        for member in &selected {
            swarm.set_mode(&member.name, MemberMode::Decommissioning).await?;
        }
        for member in &selected {
            move_replicas(&swarm, member).await?;
        }
    }
    let names = remove_members(&swarm, MemberSelection { nodes, power_domain }).await?;
    let name_list = names.join(", ");
    output.print_result(&json!({"removed": name_list, "nodes": names}), |_| {
        format!(
            "Removed {name_list}. A removed node can join again only with an empty data directory"
        )
    })
}

async fn remove_members(
    swarm: &MaintenanceClient,
    selection: MemberSelection,
) -> Result<Vec<String>> {
    Ok(swarm.client.send_json(Method::PUT, paths::REMOVED_MEMBERS, &selection).await?)
}

/// Returns the members that `names` selects. Fails unless all of them can leave together.
async fn check_selection(
    swarm: &MaintenanceClient,
    members: Vec<MemberInfo>,
    names: &[String],
) -> Result<Vec<MemberInfo>> {
    let (selected, others): (Vec<_>, Vec<_>) =
        members.into_iter().partition(|member| names.contains(&member.name));
    // The list omits removed members, so only the node can tell those from mistyped names.
    let mut unlisted_names = names.to_vec();
    unlisted_names.retain(|name| selected.iter().all(|member| member.name != *name));
    if !unlisted_names.is_empty() {
        remove_members(swarm, MemberSelection { nodes: unlisted_names, power_domain: None })
            .await?;
    }
    for MemberInfo { name, status, .. } in &selected {
        ensure!(
            !matches!(status.as_str(), "down" | "evicted"),
            "{name} is {status}; start it, or pass --dead if it will never return"
        );
        swarm.get_activity(name).await?;
    }
    let is_staying =
        |member: &&MemberInfo| !matches!(member.status.as_str(), "evicted" | "decommissioning");
    let status: SwarmStatus = swarm.client.get_json(paths::STATUS).await?;
    check_remaining_count(others.iter().filter(is_staying).count(), status.replica_count)?;
    Ok(selected)
}

async fn move_replicas(swarm: &MaintenanceClient, member: &MemberInfo) -> Result<()> {
    let name = &member.name;
    let initial_count = swarm.get_activity(name).await?.replica_count;
    let progress = create_progress_bar("Moving replicas", initial_count);
    let check_completion = async || {
        let replica_count = swarm.get_activity(name).await?.replica_count;
        progress.set_position(initial_count.saturating_sub(replica_count));
        ensure!(replica_count == 0, "{name} still holds {replica_count} replicas");
        let cell_count = swarm.check_stop(std::slice::from_ref(member)).await?.cell_count;
        ensure!(cell_count == 0, "{name} is still a voter of {cell_count} cells");
        Ok(())
    };
    swarm.wait_until(check_completion).await
}
