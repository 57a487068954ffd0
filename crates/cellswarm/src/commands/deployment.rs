//! `cellswarm deployment`: lists, promotes and rolls back deployments, and removes types.

use anyhow::{Context, Result, bail};
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{
    DeploymentInfo, DeploymentList, PromotionRequest, RemovedType, RollbackRequest, TypeList,
    TypeStatus,
};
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
    /// List the current deployment and the canary of each type
    List {
        /// List the history of this type instead
        #[arg(long = "type", value_name = "TYPE")]
        type_name: Option<String>,
    },
    /// Count the runs and failures of a type's current deployment and of its canary
    Status {
        /// Name of the cell type
        #[arg(long = "type", value_name = "TYPE")]
        type_name: String,
    },
    /// Make a type's canary the deployment of all its cells
    Promote {
        /// Name of the cell type
        #[arg(long = "type", value_name = "TYPE")]
        type_name: String,
        /// Promote although the canary lacks methods that pending timers or sends may need, or has a
        /// lower stateVersion
        #[arg(long)]
        force: bool,
    },
    /// End a canary, or else deploy an earlier module again. The cells' state is not rolled back
    Rollback {
        /// Name of the cell type
        #[arg(long = "type", value_name = "TYPE")]
        type_name: String,
        /// Number of the deployment to restore [default: the previous one; required after a rollback]
        #[arg(long, value_name = "NUMBER")]
        to: Option<u32>,
        /// Roll back although that module lacks methods that pending timers or sends may need, or has a
        /// lower stateVersion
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
                None => {
                    let TypeList { types, canaries } = client.list_types().await?;
                    let mut deployments = [types, canaries].concat();
                    deployments.sort_by(|left, right| left.type_name.cmp(&right.type_name));
                    DeploymentList { deployments }
                }
            };
            output.print_result(&list, |list| format_deployments(&list.deployments))
        }
        Action::Status { type_name } => {
            let status = client.get_json(&format_path(paths::TYPE_STATUS, &[&type_name])).await?;
            output.print_result(&status, format_status)
        }
        Action::Promote { type_name, force } => {
            let deployment = promote_canary(&client, &type_name, force).await?;
            output.print_result(&deployment, |deployment| format_deployments([deployment]))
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

/// The request names the canary's number, so that it cannot promote one that has replaced it.
async fn promote_canary(
    client: &Client,
    type_name: &str,
    is_forced: bool,
) -> Result<DeploymentInfo> {
    let last = fetch_history(client, type_name).await?.deployments.pop();
    let canary = last.filter(|last| last.canary.is_some()).with_context(|| {
        format!("type \"{type_name}\" has no canary; start one with `cellswarm deploy --percent`")
    })?;
    let path = format_path(paths::TYPE_PROMOTION, &[type_name]) + &format!("?force={is_forced}");
    let request = PromotionRequest { deployment: canary.deployment };
    Ok(client.send_json(Method::POST, &path, &request).await?)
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
    let previous = history.iter().rev().skip(1).find(|previous| previous.canary.is_none());
    let previous_number = previous.map(|previous| previous.deployment);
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
            format_cells(info),
            info.deployed_at.clone().unwrap_or_default(),
            format!("{:.12}", info.module_hash),
            info.module_bytes.to_string(),
            methods.join(","),
        ]
    });
    format_table(["TYPE", "DEPLOYMENT", "CELLS", "TIME", "MODULE", "BYTES", "METHODS"], rows)
}

fn format_cells(info: &DeploymentInfo) -> String {
    info.canary.as_ref().map_or("all".into(), |selector| format!("canary: {selector}"))
}

fn format_status(status: &TypeStatus) -> String {
    let rows = status.deployments.iter().map(|deployment| {
        let percentage =
            100.0 * deployment.failure_count as f64 / deployment.run_count.max(1) as f64;
        [
            deployment.info.deployment.to_string(),
            format_cells(&deployment.info),
            deployment.run_count.to_string(),
            format!("{} ({percentage:.2}%)", deployment.failure_count),
        ]
    });
    let note = if status.is_complete { "" } else { "\n\nSome nodes did not report their counts." };
    format_table(["DEPLOYMENT", "CELLS", "RUNS", "FAILURES"], rows) + note
}
