//! `cellswarm decommission`: moves the replicas of nodes elsewhere, then removes those nodes.

use anyhow::{Result, ensure};
use cellswarm_api::paths;
use cellswarm_api::{MemberInfo, MemberMode, MemberSelection};
use cellswarm_client::Method;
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
        for member in members.iter().filter(|member| nodes.contains(&member.name)) {
            move_replicas(&swarm, member).await?;
        }
    }
    let request = MemberSelection { nodes, power_domain };
    let names: Vec<String> =
        swarm.client.send_json(Method::PUT, paths::REMOVED_MEMBERS, &request).await?;
    let name_list = names.join(", ");
    output.print_result(&json!({"removed": name_list, "nodes": names}), |_| {
        format!(
            "Removed {name_list}. A removed node can join again only with an empty data directory"
        )
    })
}

async fn move_replicas(swarm: &MaintenanceClient, member: &MemberInfo) -> Result<()> {
    let MemberInfo { name, status, .. } = member;
    ensure!(
        !matches!(status.as_str(), "down" | "evicted"),
        "{name} is {status}; start it, or pass --dead if it will never return"
    );
    let initial_count = swarm.get_activity(name).await?.replica_count;
    swarm.set_mode(name, MemberMode::Decommissioning).await?;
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
