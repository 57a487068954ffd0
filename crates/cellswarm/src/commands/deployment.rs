//! `cellswarm deployment`: lists and rolls back deployments, and removes types.

use anyhow::{Context, Result, bail};
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{DeploymentInfo, DeploymentList, RemovedType, RollbackRequest};
use cellswarm_client::{Client, Method};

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
    /// List the current deployment of each type
    List {
        /// List the history of this type instead
        #[arg(long = "type", value_name = "TYPE")]
        type_name: Option<String>,
    },
    /// Deploy an earlier module again. The cells' state is not rolled back
    Rollback {
        /// Name of the cell type
        #[arg(long = "type", value_name = "TYPE")]
        type_name: String,
        /// Number of the deployment to restore [default: the previous one; required after a rollback]
        #[arg(long, value_name = "NUMBER")]
        to: Option<u32>,
        /// Roll back although that module lacks methods that pending timers or sends may need
        #[arg(long)]
        force: bool,
    },
    /// Remove a type that has no cells and no routes
    Remove {
        /// Name of the cell type
        #[arg(long = "type", value_name = "TYPE")]
        type_name: String,
    },
}

pub async fn run(Arguments { action, connection, output }: Arguments) -> Result<()> {
    let client = connection.create_client()?;
    match action {
        Action::List { type_name } => {
            let list = match type_name {
                Some(type_name) => fetch_history(&client, &type_name).await?,
                None => DeploymentList { deployments: client.list_types().await?.types },
            };
            output.print_result(&list, |list| format_deployments(&list.deployments))
        }
        Action::Remove { type_name } => {
            let path = format_path(paths::TYPE, &[&type_name]);
            let removed: RemovedType =
                client.send_bytes(Method::DELETE, &path, Default::default()).await?;
            output.print_result(&removed, |removed| format!("Removed type {}", removed.type_name))
        }
        Action::Rollback { type_name, to, force } => {
            let deployment = roll_back_type(&client, &type_name, to, force).await?;
            output.print_result(&deployment, |deployment| format_deployments([deployment]))
        }
    }
}

async fn fetch_history(client: &Client, type_name: &str) -> Result<DeploymentList> {
    Ok(client.get_json(&format_path(paths::TYPE_DEPLOYMENTS, &[type_name])).await?)
}

/// The request names an absolute number, so that a retry cannot roll back twice.
async fn roll_back_type(
    client: &Client,
    type_name: &str,
    number: Option<u32>,
    is_forced: bool,
) -> Result<DeploymentInfo> {
    let history = fetch_history(client, type_name).await?.deployments;
    // The previous deployment is then the one that the rollback has removed.
    if let (None, Some(restored)) = (number, history.last().and_then(|current| current.rollback_of))
    {
        bail!(
            "type \"{type_name}\" is already rolled back to deployment {restored}; to restore \
             another, pass --to with a number from `cellswarm deployment list --type {type_name}`"
        );
    }
    let previous_number = history.iter().nth_back(1).map(|previous| previous.deployment);
    let deployment = number.or(previous_number).with_context(|| {
        format!(
            "type \"{type_name}\" has no earlier deployment; use `cellswarm deploy` to replace it"
        )
    })?;
    let path = format_path(paths::TYPE_ROLLBACK, &[type_name]) + &format!("?force={is_forced}");
    Ok(client.send_json(Method::POST, &path, &RollbackRequest { deployment }).await?)
}

pub fn format_deployments<'a>(deployments: impl IntoIterator<Item = &'a DeploymentInfo>) -> String {
    let rows = deployments.into_iter().map(|info| {
        let origin = info.rollback_of.map(|number| format!(" (restores {number})"));
        let methods: Vec<_> = info.methods.iter().map(|method| method.name.as_str()).collect();
        [
            info.type_name.clone(),
            format!("{}{}", info.deployment, origin.unwrap_or_default()),
            info.deployed_at.clone().unwrap_or_default(),
            format!("{:.12}", info.module_hash),
            info.module_bytes.to_string(),
            methods.join(","),
        ]
    });
    format_table(["TYPE", "DEPLOYMENT", "TIME", "MODULE", "BYTES", "METHODS"], rows)
}
