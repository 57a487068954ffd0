//! `cellswarm drain`: moves a node's cells to other hosts, or returns the node to service.

use anyhow::Result;
use cellswarm_api::MemberMode;

use crate::maintenance::MaintenanceArguments;
use crate::output::OutputArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// Name of the node
    node: String,
    /// End the node's draining or decommissioning
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    maintenance: MaintenanceArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(Arguments { node, undo, maintenance, output }: Arguments) -> Result<()> {
    let swarm = maintenance.create_client()?;
    if undo {
        swarm.set_mode(&node, MemberMode::Active).await?;
        return output
            .print_result(&swarm.get_activity(&node).await?, |_| format!("{node} is in service"));
    }
    output.print_result(&swarm.drain_node(&node).await?, |_| {
        format!("{node} hosts no cell until it restarts or you run `cellswarm drain --undo`")
    })
}
