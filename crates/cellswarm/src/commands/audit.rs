//! `cellswarm audit`: lists operators' actions.

use anyhow::Result;
use cellswarm_api::{AuditList, AuditQuery};
use cellswarm_calendar::format_unix_time;

use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    /// List only entries of this recent period, such as 12h or 1d, or from this RFC 3339 time on
    #[arg(long, value_name = "DURATION|TIME")]
    since: Option<String>,
    /// List only the actions of the tokens with this name
    #[arg(long, value_name = "NAME")]
    caller: Option<String>,
    /// List only the entries whose action or target contains this text
    #[arg(long, value_name = "TEXT")]
    search: Option<String>,
    /// List only the call with this cause ID
    #[arg(long, value_name = "ID")]
    cause: Option<String>,
    /// Maximum number of entries, of which the newest are listed
    #[arg(long, value_name = "COUNT", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { since, caller, search, cause, limit, connection, output } = arguments;
    let query = AuditQuery { since, caller, search, cause, after: None, limit: Some(limit) };
    let list = connection.create_client()?.list_audit_entries(query).await?;
    output.print_result(&list, format_entries)
}

fn format_entries(list: &AuditList) -> String {
    let rows = list.entries.iter().cloned().map(|entry| {
        [
            format_unix_time(entry.time_ms),
            entry.caller,
            entry.action,
            entry.target,
            entry.details,
            entry.outcome.unwrap_or("unknown".into()),
            entry.cause_id.unwrap_or_default(),
        ]
    });
    let mut paragraphs = vec![match list.entries.len() {
        0 => "No entries were found".to_owned(),
        _ => format_table(
            ["TIME", "CALLER", "ACTION", "TARGET", "DETAILS", "OUTCOME", "CAUSE"],
            rows,
        ),
    }];
    if list.next.is_some() {
        paragraphs.push("Older entries may follow. Raise --limit.".into());
    }
    if let Some(time_ms) = list.evicted_through_ms {
        let time = format_unix_time(time_ms);
        paragraphs.push(format!("The log is full. Entries up to {time} may have been evicted."));
    }
    if !list.is_complete {
        paragraphs.push(
            "The list is incomplete: a cell of the log or a node did not answer. See `cellswarm status`."
                .into(),
        );
    } else if let count @ 1.. = list.down_node_count {
        paragraphs.push(format!("Nodes that are down ({count}) may hold further entries."));
    }
    paragraphs.join("\n\n")
}
