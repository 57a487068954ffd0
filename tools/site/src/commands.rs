//! Runs and times a scenario's operator commands during its load.

use std::path::Path;
use std::process::Stdio;
use std::time::{Instant, SystemTime};

use anyhow::Result;
use cellswarm_client::ClientConfig;
use tokio::process::Command;

use crate::faults::sleep_until;

/// Runs `binary` with each of `command_lines` in turn, from `start_time`. Returns the seconds
/// that each took, or `None` if it failed.
pub async fn time_commands(
    binary: &Path,
    command_lines: &[String],
    config: &ClientConfig,
    start_time: SystemTime,
) -> Result<Vec<Option<f64>>> {
    let ca_file = tempfile::NamedTempFile::new()?;
    std::fs::write(&ca_file, config.tls.ca_certificate.as_deref().unwrap_or_default())?;
    let mut durations = Vec::new();
    sleep_until(start_time).await;
    for command_line in command_lines {
        let mut command = Command::new(binary);
        command.args(command_line.split(' ')).stdout(Stdio::null()).kill_on_drop(true);
        command.env("CELLSWARM_URL", config.urls.join(",")).env("CELLSWARM_TOKEN", &config.token);
        let command_start_time = Instant::now();
        let status = command.env("CELLSWARM_CA_FILE", ca_file.path()).status().await?;
        durations.push(status.success().then(|| command_start_time.elapsed().as_secs_f64()));
    }
    Ok(durations)
}
