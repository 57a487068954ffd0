//! `cellswarm client`: lists and deletes MQTT clients, and resets the sequence of a replaced device.

use anyhow::Result;
use cellswarm_api::{ClientList, ClientState};
use cellswarm_calendar::format_unix_time;
use cellswarm_client::CellName;

use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, escape_control_characters, format_table};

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
    /// List the MQTT clients with their last contact, in order of ID
    List {
        /// List only the clients that are not connected
        #[arg(long)]
        offline: bool,
        /// List only the clients whose ID or token name contains this text
        #[arg(long, value_name = "TEXT")]
        search: Option<String>,
    },
    /// Delete a client with its session: subscriptions, waiting commands and will
    Delete {
        /// The client ID, or the key from `client list --json`
        #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
        id: String,
        /// Also if it is connected, which disconnects it
        #[arg(long)]
        force: bool,
    },
    /// Let a replaced device start its sequence again. Disconnect the old device first
    ResetSequence {
        /// The sender name in the device's message IDs
        #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
        sender: String,
        /// The cell that the device sends to
        #[arg(long, value_name = "TYPE/NAME")]
        cell: CellName,
    },
}

pub async fn run(Arguments { action, connection, output }: Arguments) -> Result<()> {
    let client = connection.create_client()?;
    match action {
        Action::List { offline, search } => {
            let list = client.list_clients(offline, search.as_deref()).await?;
            output.print_result(&list, format_clients)
        }
        Action::Delete { id, force } => {
            output.print_result(&client.delete_client(&id, force).await?, |deleted| {
                let client_id = escape_control_characters(&deleted.client_id);
                format!("Deleted the client {client_id} of the token {}", deleted.token_name)
            })
        }
        Action::ResetSequence { sender, cell } => {
            output.print_result(&client.reset_sender(&cell, &sender).await?, |reset| {
                format!(
                    "{cell} has discarded the sequences of {sender}, up to {}",
                    reset.highest_sequence
                )
            })
        }
    }
}

fn format_clients(list: &ClientList) -> String {
    let rows = list.clients.iter().cloned().map(|client| {
        let state = match client.state {
            ClientState::Connected => "connected",
            ClientState::Disconnected => "disconnected",
            ClientState::Lost => "lost",
            ClientState::Unknown => "unknown",
        };
        [
            client.client_id,
            client.token_name,
            state.into(),
            format_unix_time(client.last_seen_ms),
            client.node.unwrap_or_default(),
            if client.is_persistent { "persistent" } else { "clean" }.into(),
        ]
    });
    let mut paragraphs = vec![match list.clients.len() {
        0 => "No clients were found".to_owned(),
        _ => format_table(["CLIENT", "TOKEN", "STATE", "LAST SEEN", "NODE", "SESSION"], rows),
    }];
    if !list.unreachable_nodes.is_empty() {
        paragraphs.push(format!(
            "The list is incomplete. These nodes did not answer, and may have connections: {}",
            list.unreachable_nodes.join(", ")
        ));
    }
    if list.unavailable_cell_count > 0 {
        paragraphs.push(format!(
            "The list is incomplete. It lacks the offline clients of {} session cells that did not \
             answer. See `cellswarm status`.",
            list.unavailable_cell_count
        ));
    }
    paragraphs.join("\n\n")
}
