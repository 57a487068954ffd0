//! `cellswarm deploy`: deploys or upgrades a cell type.

use std::path::PathBuf;

use anyhow::{Context, Result};
use cellswarm_api::MethodInfo;
pub(crate) use cellswarm_javascript::read_module;
use cellswarm_types::{CanarySelector, CellPattern};

use super::deployment::format_deployments;
use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, escape_control_characters};

#[derive(clap::Args)]
#[command(mut_arg("timeout", |timeout| timeout.default_value("60")))]
pub struct Arguments {
    /// WebAssembly module, or JavaScript or TypeScript source, whose imports are bundled
    file: PathBuf,
    /// Name of the cell type
    #[arg(long = "type", value_name = "TYPE")]
    type_name: String,
    /// Deploy a canary to the cells that match, such as 'doser/room-3-*'. May be repeated
    #[arg(long, value_name = "PATTERN")]
    cells: Vec<CellPattern>,
    /// Deploy a canary to this percentage of the type's cells
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=100))]
    percent: Option<u8>,
    /// Deploy although the module lacks methods that pending timers or sends may need, or has a
    /// lower stateVersion
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let describe_failure = || format!("cannot deploy {}", arguments.file.display());
    let module = read_module(&arguments.file).with_context(describe_failure)?;
    let client = arguments.connection.create_client()?;
    let selector =
        CanarySelector { cells: arguments.cells, percent: arguments.percent.unwrap_or(0) };
    let deployment = if selector != CanarySelector::default() {
        client.deploy_canary(&arguments.type_name, module, &selector, arguments.force).await
    } else if arguments.force {
        client.force_deploy_type(&arguments.type_name, module).await
    } else {
        client.deploy_type(&arguments.type_name, module).await
    };
    let deployment = deployment.with_context(describe_failure)?;
    print_payload_warnings(&deployment.type_name, &deployment.methods);
    arguments.output.print_result(&deployment, |deployment| format_deployments([deployment]))
}

/// Names each method whose payload the node cannot check completely.
pub(super) fn print_payload_warnings(type_name: &str, methods: &[MethodInfo]) {
    for method in methods {
        if let Some(reason) = method.payload_warning.as_deref().map(escape_control_characters) {
            eprintln!(
                "warning: the payload of {type_name}.{} is not fully checked: {reason}",
                method.name
            );
        }
    }
}
