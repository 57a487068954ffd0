//! `cellswarm decommission`: moves a node's replicas to other nodes, then removes it.

use anyhow::{Result, ensure};
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{MemberInfo, MemberMode};
use cellswarm_client::Method;
use serde_json::json;

use crate::maintenance::{MaintenanceArguments, MaintenanceClient, find_member};
use crate::output::OutputArguments;
use crate::progress::create_progress_bar;

#[derive(clap::Args)]
pub struct Arguments {
    /// Name of the node
    node: String,
    /// Remove a node that is down at once; its cells are then repaired from their other replicas
    #[arg(long)]
    dead: bool,
    #[command(flatten)]
    maintenance: MaintenanceArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(Arguments { node, dead, maintenance, output }: Arguments) -> Result<()> {
    let swarm = maintenance.create_client_with_fallback()?;
    let member = find_member(&swarm.client.list_members().await?.members, &node)?;
    if !dead {
        move_replicas(&swarm, &member).await?;
    }
    let path = format_path(paths::MEMBER, &[&node]);
    swarm.client.send_bytes::<()>(Method::DELETE, &path, Default::default()).await?;
    output.print_result(&json!({"removed": node}), |_| {
        format!("Removed {node}. It can join again only with an empty data directory")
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
