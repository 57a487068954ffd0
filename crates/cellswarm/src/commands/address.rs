//! `cellswarm address`: adds, lists and removes floating addresses.

use anyhow::Result;
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{AddressList, AddressPool, AddressRange, FloatingAddress};
use cellswarm_client::Method;

use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, format_table};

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
    /// Add unused addresses of the nodes' subnet to the pool
    Add {
        /// One IPv4 address, or a range such as 10.0.0.200-10.0.0.215
        #[arg(value_name = "FIRST-LAST")]
        range: AddressRange,
        /// Let only the nodes of this zone hold the addresses
        #[arg(long)]
        zone: Option<String>,
    },
    /// List the addresses, with the node that holds each
    List,
    /// Remove addresses from the pool, and reset their connections
    Remove {
        /// One IPv4 address, or a range
        #[arg(value_name = "FIRST-LAST")]
        range: AddressRange,
    },
}

pub async fn run(Arguments { action, connection, output }: Arguments) -> Result<()> {
    let client = connection.create_client()?;
    let (method, range, zone) = match action {
        Action::Add { range, zone } => (Method::PUT, range, zone),
        Action::Remove { range } => (Method::DELETE, range, None),
        Action::List => {
            return output
                .print_result(&client.get_json(paths::ADDRESSES).await?, format_addresses);
        }
    };
    let path = format_range_path(&range.to_string(), zone.as_deref());
    let pool: AddressPool = client.send_bytes(method, &path, Default::default()).await?;
    output.print_result(&pool, |pool| {
        format!("Floating addresses in the pool: {}", pool.addresses.len())
    })
}

/// Returns the path that adds or removes `range`.
pub fn format_range_path(range: &str, zone: Option<&str>) -> String {
    let query = zone.map(|zone| format_path("/{zone}", &[zone]).replacen('/', "?zone=", 1));
    format_path(paths::ADDRESS_RANGE, &[range]) + &query.unwrap_or_default()
}

fn format_addresses(list: &AddressList) -> String {
    let rows =
        list.addresses.iter().map(|FloatingAddress { address, zone, nodes, connection_count }| {
            let nodes = if nodes.is_empty() { "none".into() } else { nodes.join(",") };
            [
                address.to_string(),
                nodes,
                connection_count.to_string(),
                zone.clone().unwrap_or_default(),
            ]
        });
    format_table(["ADDRESS", "NODE", "CONNECTIONS", "ZONE"], rows)
}
