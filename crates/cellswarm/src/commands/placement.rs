//! `cellswarm placement`: adds, lists and removes the rules that keep cells in a zone or on a node.

use anyhow::Result;
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{RuleDefinition, RuleList};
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
    /// Add a rule, or replace the rule of that name. Existing cells move in the background
    Add {
        /// Name for `placement list` and `placement remove`
        name: String,
        /// Cells, such as 'bed/{room}_*'. A capture ends at the next literal character
        #[arg(long, value_name = "PATTERN")]
        cell: String,
        /// Zone that stores the cells, which may use the captures, such as '{room}'
        #[arg(long, required_unless_present = "node", conflicts_with = "node")]
        zone: Option<String>,
        /// Node that hosts the cells, with followers among its neighbors, such as '{board}'
        #[arg(long)]
        node: Option<String>,
        /// Also if a zone is unknown, or cannot survive the loss of one of its power domains
        #[arg(long)]
        force: bool,
    },
    /// List the rules
    List,
    /// Remove a rule. Its cells spread over the site
    Remove {
        /// Name from `placement list`
        name: String,
    },
}

pub async fn run(Arguments { action, connection, output }: Arguments) -> Result<()> {
    let client = connection.create_client()?;
    match action {
        Action::Add { name, cell, zone, node, force } => {
            let path = format!("{}?force={force}", format_path(paths::PLACEMENT_RULE, &[&name]));
            let rule: RuleDefinition =
                client.send_json(Method::PUT, &path, &RuleDefinition { cell, zone, node }).await?;
            output.print_result(&rule, |_| {
                format!("Added the placement rule {name}. `cellswarm status` counts the cells that have yet to move.")
            })
        }
        Action::List => {
            output.print_result(&client.get_json(paths::PLACEMENT_RULES).await?, format_rules)
        }
        Action::Remove { name } => {
            let path = format_path(paths::PLACEMENT_RULE, &[&name]);
            let rule: RuleDefinition =
                client.send_bytes(Method::DELETE, &path, Default::default()).await?;
            output.print_result(&rule, |_| format!("Removed the placement rule {name}."))
        }
    }
}

fn format_rules(list: &RuleList) -> String {
    let rows = list.rules.clone().into_iter().map(|(name, RuleDefinition { cell, zone, node })| {
        [name, cell, zone.unwrap_or_default(), node.unwrap_or_default()]
    });
    format_table(["NAME", "CELL", "ZONE", "NODE"], rows)
}
