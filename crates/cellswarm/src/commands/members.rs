//! `cellswarm members`: lists the nodes.

use anyhow::Result;

use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let list = arguments.connection.create_client()?.list_members().await?;
    arguments.output.print_result(&list, |list| {
        let rows = list.members.iter().cloned().map(|member| {
            let (weight, http_address) =
                (member.weight.to_string(), member.http_address.unwrap_or_default());
            [
                member.name,
                member.degradation.map_or(member.status, |cause| format!("degraded: {cause}")),
                member.power,
                member.rack,
                member.zone,
                weight,
                member.address,
                http_address,
            ]
        });
        format_table(["NAME", "STATUS", "POWER", "RACK", "ZONE", "WEIGHT", "ADDRESS", "HTTP"], rows)
    })
}
