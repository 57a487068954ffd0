//! `cellswarm decommission`: moves the replicas of nodes elsewhere, then removes those nodes.

use std::time::Duration;

use anyhow::{Result, ensure};
use cellswarm_api::paths;
use cellswarm_api::{MemberInfo, MemberMode, MemberSelection, SwarmStatus};
use cellswarm_client::{ClientError, Method};
use cellswarm_control::check_remaining_count;
use cellswarm_types::{CellError, ErrorCode};
use serde_json::json;

use crate::maintenance::{MaintenanceArguments, MaintenanceClient};
use crate::output::OutputArguments;
use crate::progress::create_progress_bar;

const MEMBER_POLL_INTERVAL: Duration = Duration::from_secs(2);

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
    let selection = MemberSelection { nodes, power_domain };
    let names = if dead {
        remove_members(&swarm, selection).await?
    } else {
        let SwarmStatus { replica_count, .. } = swarm.client.get_json(paths::STATUS).await?;
        let selected = check_selection(&swarm, members, &selection.nodes, replica_count).await?;
        let result = decommission_members(&swarm, &selected, selection, replica_count).await;
        // Concurrent commands can all pass `check_selection`, and then be refused.
        if result.as_ref().is_err_and(is_conflict) {
            restore_modes(&swarm, &selected).await;
        }
        result?
    };
    let name_list = names.join(", ");
    output.print_result(&json!({"removed": name_list, "nodes": names}), |_| {
        format!(
            "Removed {name_list}. A removed node can join again only with an empty data directory"
        )
    })
}

async fn decommission_members(
    swarm: &MaintenanceClient,
    selected: &[MemberInfo],
    selection: MemberSelection,
    replica_count: usize,
) -> Result<Vec<String>> {
    for member in selected {
        swarm.set_mode(&member.name, MemberMode::Decommissioning).await?;
    }
    for member in selected {
        tokio::select! {
            result = move_replicas(swarm, member) => result?,
            error = wait_for_node_shortage(swarm, &selection.nodes, replica_count) => {
                return Err(error.into());
            }
        }
    }
    remove_members(swarm, selection).await
}

async fn wait_for_node_shortage(
    swarm: &MaintenanceClient,
    leaving_names: &[String],
    replica_count: usize,
) -> CellError {
    loop {
        tokio::time::sleep(MEMBER_POLL_INTERVAL).await;
        if let Ok(list) = swarm.client.list_members().await
            && let Err(error) = check_remaining_members(&list.members, leaving_names, replica_count)
        {
            return error;
        }
    }
}

fn check_remaining_members(
    members: &[MemberInfo],
    leaving_names: &[String],
    replica_count: usize,
) -> Result<(), CellError> {
    let is_staying = |MemberInfo { name, status, .. }: &&MemberInfo| {
        !leaving_names.contains(name) && !matches!(status.as_str(), "evicted" | "decommissioning")
    };
    check_remaining_count(members.iter().filter(is_staying).count(), replica_count)
}

fn is_conflict(error: &anyhow::Error) -> bool {
    let local_code = error.downcast_ref::<CellError>().map(|error| error.code);
    local_code.or(error.downcast_ref().map(ClientError::get_code)) == Some(ErrorCode::Conflict)
}

/// Gives `members` the modes that they had when they were listed.
async fn restore_modes(swarm: &MaintenanceClient, members: &[MemberInfo]) {
    for MemberInfo { name, status, .. } in members {
        let mode = match status.as_str() {
            "alive" => MemberMode::Active,
            "draining" => MemberMode::Draining,
            _ => continue,
        };
        if let Err(error) = swarm.set_mode(name, mode).await {
            eprintln!(
                "warning: {name} may still be decommissioning ({error:#}); run `cellswarm drain {name} --undo`"
            );
        }
    }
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
    replica_count: usize,
) -> Result<Vec<MemberInfo>> {
    let mut selected = members.clone();
    selected.retain(|member| names.contains(&member.name));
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
    check_remaining_members(&members, names, replica_count)?;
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
