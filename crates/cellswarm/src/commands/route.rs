//! `cellswarm route`: adds, lists and removes the routes between MQTT topics and cells.

use anyhow::{Context, Result};
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{DropList, Route, RouteList};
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
    /// Add a route on every node, or replace the route of that name
    Add {
        /// Name for `route list` and `route remove`
        name: String,
        /// Topic with at most one capture in each level, such as 'farm/{bed}/ph'
        #[arg(long)]
        topic: String,
        /// Cell, which may use the topic's captures, such as 'grow-bed/{bed}'
        #[arg(long, value_name = "TYPE/NAME")]
        cell: String,
        /// Method that a publish to the topic calls
        #[arg(long, required_unless_present = "event", conflicts_with = "event")]
        method: Option<String>,
        /// Event that is published to the topic
        #[arg(long)]
        event: Option<String>,
        /// Pass on only this part of a JSON payload, such as /AM2301/Temperature
        #[arg(long, value_name = "POINTER")]
        field: Option<String>,
        /// Replace a payload or field value, such as true=ON; may be repeated
        #[arg(long = "map", value_name = "FROM=TO", value_parser = parse_replacement)]
        values: Vec<(String, String)>,
    },
    /// List the routes
    List,
    /// List the MQTT messages that the nodes have recently dropped, with the reasons
    Drops,
    /// Remove a route on every node
    Remove {
        /// Name from `route list`
        name: String,
        /// Also if one-shot commands wait for it, which are then dropped and reported
        #[arg(long)]
        force: bool,
    },
}

pub async fn run(Arguments { action, connection, output }: Arguments) -> Result<()> {
    let client = connection.create_client()?;
    match action {
        Action::Add { name, topic, cell, method, event, field, values } => {
            let route =
                Route { topic, cell, method, event, field, values: values.into_iter().collect() };
            let route: Route =
                client.send_json(Method::PUT, &format_path(paths::ROUTE, &[&name]), &route).await?;
            output.print_result(&route, |_| format!("Added the route {name}."))
        }
        Action::List => output.print_result(&client.get_json(paths::ROUTES).await?, format_routes),
        Action::Drops => {
            output.print_result(&client.get_json(paths::MQTT_DROPS).await?, format_drops)
        }
        Action::Remove { name, force } => {
            let path = format!("{}?force={force}", format_path(paths::ROUTE, &[&name]));
            let route: Route = client.send_bytes(Method::DELETE, &path, Default::default()).await?;
            output.print_result(&route, |_| format!("Removed the route {name}."))
        }
    }
}

fn parse_replacement(text: &str) -> Result<(String, String)> {
    let (original, replacement) =
        text.split_once('=').context("expected FROM=TO, such as true=ON")?;
    Ok((original.into(), replacement.into()))
}

fn format_drops(list: &DropList) -> String {
    let rows = list.drops.iter().cloned().map(|drops| {
        let (age, count) = (format!("{} s ago", drops.age_ms / 1000), drops.count.to_string());
        [age, count, drops.node, drops.client_id, drops.topic, drops.reason, drops.message]
    });
    let table =
        format_table(["LAST", "COUNT", "NODE", "CLIENT", "TOPIC", "REASON", "MESSAGE"], rows);
    match &list.unreachable_nodes[..] {
        [] => table,
        nodes => format!("{table}\nThese nodes did not answer: {}", nodes.join(", ")),
    }
}

fn format_routes(list: &RouteList) -> String {
    let rows = list.routes.iter().map(|(name, route)| {
        let Route { topic, cell, method, event, field, values } = route.clone();
        let replacements =
            values.iter().map(|(original, replacement)| format!("{original}={replacement}"));
        let conversion: Vec<_> = field.into_iter().chain(replacements).collect();
        [
            name.clone(),
            topic,
            cell,
            method.unwrap_or_default(),
            event.unwrap_or_default(),
            conversion.join(" "),
        ]
    });
    format_table(["NAME", "TOPIC", "CELL", "METHOD", "EVENT", "PAYLOAD"], rows)
}
