//! `cellswarm doctor`: lists the swarm's problems, each with its remedy.

use anyhow::{Result, ensure};
use cellswarm_api::{Finding, Severity, SwarmStatus, paths};
use serde_json::json;

use crate::connection::ConnectionArguments;
use crate::member_probe::list_waiting_names;
use crate::output::OutputArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let SwarmStatus { mut findings, nodes, .. } =
        arguments.connection.create_client()?.get_json(paths::STATUS).await?;
    // The other nodes cannot tell a waiting node from one that is down.
    let absent = nodes.iter().filter(|node| node.health.is_none()).map(|node| &node.member);
    let config = arguments.connection.resolve_config()?;
    let waiting_names = list_waiting_names(&config, &Vec::from_iter(absent)).await;
    findings.splice(..0, describe_waiting_nodes(&waiting_names));
    arguments
        .output
        .print_result(&json!({ "findings": findings }), |_| format_findings(&findings))?;
    let has_error = findings.iter().any(|finding| finding.severity == Severity::Error);
    ensure!(!has_error, "the swarm has errors; apply the listed remedies");
    Ok(())
}

fn describe_waiting_nodes(names: &[String]) -> Option<Finding> {
    (!names.is_empty()).then(|| Finding {
        severity: Severity::Error,
        code: "waiting_for_upgrade".into(),
        message: format!("Restarted with a new release, and waiting: {}", names.join(", ")),
        remedy:
            "Their disks are unchanged. Install that release everywhere and run `cellswarm reboot \
                 --together`, or install the previous release on them again."
                .into(),
    })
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
