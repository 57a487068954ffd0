//! Runs the `cellswarm` commands that set up a new swarm.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellswarm_api::{InitRequest, InitResponse};
use tokio::process::Command;

pub struct SwarmSetup<'a> {
    /// The path of the `cellswarm` binary.
    pub binary: &'a Path,
    pub key_file: &'a Path,
}

impl SwarmSetup<'_> {
    pub async fn create_key_file(&self) -> Result<()> {
        run_command(Command::new(self.binary).arg("keygen").arg(self.key_file)).await.map(drop)
    }

    pub async fn export_ca_certificate(&self) -> Result<String> {
        Ok(String::from_utf8(run_command(&mut self.build_command(&["key", "export-ca"])).await?)?)
    }

    /// Runs `init` through `url`, and returns the admin token.
    pub async fn initialize_swarm(
        &self,
        url: &str,
        request: &InitRequest,
        timeout: Duration,
    ) -> Result<String> {
        let mut command = self.build_command(&["init", "--json", "--url", url]);
        command.arg(format!("--nodes={}", request.node_count));
        command.arg(format!("--replicas={}", request.replica_count));
        command.arg(format!("--directory-cells={}", request.directory_count));
        command.arg(format!("--timeout={}", timeout.as_secs()));
        Ok(serde_json::from_slice::<InitResponse>(&run_command(&mut command).await?)?.token)
    }

    fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(self.binary);
        command.args(arguments).arg("--key-file").arg(self.key_file);
        command
    }
}

/// Returns the stdout of `command`, or its stderr as the error.
async fn run_command(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.kill_on_drop(true).output().await;
    let output = output.with_context(|| format!("cannot run {:?}", command.as_std()))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{:?} failed:\n{}", command.as_std(), message.trim_end());
    Ok(output.stdout)
}
