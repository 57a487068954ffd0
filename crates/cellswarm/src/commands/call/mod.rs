//! `cellswarm call`: sends one message and prints the reply.

mod all_cells;
mod progress_file;

use std::io::Read;

use anyhow::{Context, Result, anyhow, ensure};
use cellswarm_client::{CellName, Client, ClientConfig, ClientError, ExplicitId, Message, Reply};
use cellswarm_types::MAX_PAYLOAD_BYTES;
use serde::Serialize;
use serde::de::IgnoredAny;

use self::all_cells::BulkCall;
use crate::connection::ConnectionArguments;
use crate::output::OutputArguments;
use crate::payload::Payload;

#[derive(clap::Args)]
pub struct Arguments {
    /// The cell, or with --all a pattern such as 'bed/room-3-*'
    #[arg(value_name = "TYPE/NAME")]
    cell: String,
    method: String,
    /// The payload, or `-` to send the bytes of stdin unchanged [default: empty]
    #[arg(value_name = "JSON", allow_negative_numbers = true)]
    payload: Option<String>,
    /// Call every existing cell that matches, and print one JSON line for each
    #[arg(long, conflicts_with = "sender")]
    all: bool,
    /// With --all: send a new message to every cell, which is the default
    #[arg(long, requires = "all")]
    restart: bool,
    /// With --all: continue the last run of this command on this computer, which failed or was
    /// interrupted, so that it takes effect once in each cell
    #[arg(long, requires = "all", conflicts_with = "restart")]
    resume: bool,
    /// Sender of the message ID. Repeating a command with the same ID takes effect once
    #[arg(long, requires = "sequence")]
    sender: Option<String>,
    /// Sequence number of the message ID
    #[arg(long, requires = "sender")]
    sequence: Option<u64>,
    /// For a short-lived sender: a version of the cell that it saw before the first attempt
    #[arg(long, requires = "sender", value_name = "VERSION")]
    since: Option<u64>,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct CallResult {
    version: u64,
    host: Option<String>,
    is_duplicate: bool,
    #[serde(flatten)]
    payload: Payload,
}

impl From<Reply> for CallResult {
    fn from(reply: Reply) -> Self {
        Self {
            version: reply.version,
            host: reply.host.map(|host| host.to_string()),
            is_duplicate: reply.is_duplicate,
            payload: Payload::from_bytes(&reply.body),
        }
    }
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { cell, method, .. } = &arguments;
    let payload = read_payload(arguments.payload.as_deref())?;
    if arguments.all {
        let client = Client::new(ClientConfig {
            audits_calls: true,
            ..arguments.connection.resolve_config()?
        })?;
        let call = BulkCall {
            client,
            pattern: cell.parse()?,
            method: method.clone(),
            payload: payload.into(),
        };
        return call.call_cells(arguments.resume).await;
    }
    let cell: &CellName = &cell.parse()?;
    let client = arguments.connection.create_client()?;
    ensure!(
        !cell.as_str().contains('*') || client.get_version(cell).await? > 0,
        "no cell has the name {cell}; pass --all to call every cell that matches it"
    );
    let mut message = match arguments.sender.clone().zip(arguments.sequence) {
        Some((sender, sequence)) => Message::with_id(
            cell,
            method,
            payload,
            ExplicitId { sender, sequence, since: arguments.since },
        ),
        None => client.prepare_message(cell, method, payload).await?,
    };
    let reply = client.send_message(&mut message).await.map_err(|error| match error {
        ClientError::OutcomeUnknown(_) => anyhow!(
            "{error}\nTo retry safely, repeat the command with {}",
            format_id_flags(message.get_id())
        ),
        error => error.into(),
    })?;
    arguments.output.print_result(&CallResult::from(reply), |result| result.payload.to_string())
}

fn read_payload(argument: Option<&str>) -> Result<Vec<u8>> {
    let mut payload = Vec::new();
    match argument {
        None => {}
        Some("-") => {
            let mut input = std::io::stdin().take(MAX_PAYLOAD_BYTES as u64 + 1);
            input.read_to_end(&mut payload).context("cannot read the payload from stdin")?;
            ensure!(
                input.limit() > 0,
                "the payload on stdin exceeds the limit of {MAX_PAYLOAD_BYTES} bytes"
            );
        }
        Some(text) => {
            serde_json::from_str::<IgnoredAny>(text).context(
                r#"the payload is not JSON (quote it for the shell, as in '{"key": "a"}')"#,
            )?;
            payload.extend_from_slice(text.as_bytes());
        }
    }
    Ok(payload)
}

fn format_id_flags(ExplicitId { sender, sequence, since }: ExplicitId) -> String {
    let since_flag = since.map(|since| format!(" --since {since}")).unwrap_or_default();
    format!("--sender '{}' --sequence {sequence}{since_flag}", sender.replace('\'', r"'\''"))
}
