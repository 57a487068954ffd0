//! `cellswarm key`: rotates the swarm key and exports its CA certificate.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cellswarm_api::{KeyRotationRequest, KeyRotationStatus, paths};
use cellswarm_client::Method;
use cellswarm_control::{KeyFile, derive_authority_seed};
use cellswarm_server::export_authority_certificate;
use serde_json::json;

use super::keygen::DEFAULT_KEY_FILE;
use crate::connection::ConnectionArguments;
use crate::output::OutputArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Replace the swarm key on every node, with no downtime
    Rotate(RotateArguments),
    /// Print the CA certificate with which clients verify nodes. It is not secret
    ExportCa {
        /// The swarm key
        #[arg(long, env = "CELLSWARM_KEY_FILE", value_name = "FILE")]
        #[arg(default_value = DEFAULT_KEY_FILE)]
        key_file: PathBuf,
    },
}

#[derive(clap::Args)]
struct RotateArguments {
    /// File of the new key, created if absent. Pass the same file to resume a rotation
    new_key_file: PathBuf,
    /// Retire the old key even if nodes are down. They cannot rejoin without the new key file
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { action, output }: Arguments) -> Result<()> {
    match action {
        Action::Rotate(arguments) => rotate_key(arguments, output).await,
        Action::ExportCa { key_file } => {
            let seed = derive_authority_seed(&KeyFile::load(&key_file)?.key);
            let pem = export_authority_certificate(&seed)?;
            output.print_result(&json!({"certificate": pem}), |_| pem.trim_end().to_owned())
        }
    }
}

async fn rotate_key(arguments: RotateArguments, output: OutputArguments) -> Result<()> {
    let client = arguments.connection.create_client()?;
    let path = &arguments.new_key_file;
    let has_key_file = path.exists();
    let key_file = if has_key_file { KeyFile::load(path)? } else { KeyFile::create(path)? };
    let request = KeyRotationRequest { key: key_file.key.to_text(), force: arguments.force };
    let result = client.send_json(Method::PUT, paths::KEY, &request).await;
    let status: KeyRotationStatus = result.context("the rotation did not finish")?;
    // With a new file, only an earlier attempt of this request can have installed the key.
    if has_key_file && status.is_unchanged {
        let message = format!(
            "no key was retired: {} was already the swarm's only key. To rotate again, pass a file that does not exist",
            path.display()
        );
        ensure!(!arguments.force, message);
        return output.print_result(&status, |_| message.clone());
    }
    output.print_result(&status, |status| {
        let old_key_state = if status.is_complete { "retired" } else { "still accepted" };
        let summary = format!("The swarm uses {}. The old key is {old_key_state}.", path.display());
        match status.unconfirmed_members.as_slice() {
            [] => summary,
            names => format!("{summary}\nNodes that may lack the new key: {}", names.join(", ")),
        }
    })?;
    ensure!(
        status.is_complete,
        "the rotation is incomplete; repeat this command when those nodes are back, or add \
         --force and copy the new key file to them"
    );
    Ok(())
}
