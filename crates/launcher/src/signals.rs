//! Waits for the signals that stop a foreground command.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// Returns at the next SIGINT or SIGTERM.
pub async fn wait_for_termination() -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        result = tokio::signal::ctrl_c() => Ok(result?),
        _ = terminate.recv() => Ok(()),
    }
}
