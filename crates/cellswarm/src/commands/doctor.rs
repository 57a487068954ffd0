//! `cellswarm doctor`: lists the swarm's problems, each with its remedy.

use anyhow::{Result, ensure};
use cellswarm_api::{Finding, Severity, SwarmStatus, paths};
use serde_json::json;

use crate::connection::ConnectionArguments;
use crate::output::OutputArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let SwarmStatus { findings, .. } =
        arguments.connection.create_client()?.get_json(paths::STATUS).await?;
    arguments
        .output
        .print_result(&json!({ "findings": findings }), |_| format_findings(&findings))?;
    let has_error = findings.iter().any(|finding| finding.severity == Severity::Error);
    ensure!(!has_error, "the swarm has errors; apply the listed remedies");
    Ok(())
}

fn format_findings(findings: &[Finding]) -> String {
    if findings.is_empty() {
        return "No problems found.".into();
    }
    let format_finding = |Finding { severity, code, message, remedy }: &Finding| {
        format!("{severity:?} [{code}] {message}\n  {remedy}")
    };
    findings.iter().map(format_finding).collect::<Vec<_>>().join("\n")
}
