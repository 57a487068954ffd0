//! `cellswarm tail`: follows the events and log lines of a cell.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use cellswarm_client::{CellEvent, CellName, FencingToken, Notification, Subscription};
use serde::Serialize;

use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, escape_control_characters};
use crate::payload::Payload;

const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(value_name = "TYPE/NAME")]
    cell: CellName,
    /// Follow only this stream [default: both]
    #[arg(long)]
    only: Option<Stream>,
    /// Start after this event ID; 0-0-0 includes all stored events [default: only new events]
    #[arg(long, value_name = "ID")]
    after: Option<FencingToken>,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Clone, Copy, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
enum Stream {
    Events,
    Logs,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
enum Line {
    Event {
        id: String,
        name: String,
        #[serde(flatten)]
        payload: Payload,
    },
    Log {
        id: String,
        text: String,
    },
    Gap {
        stream: Stream,
    },
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.connection.create_client()?;
    let events = client.subscribe_to_events(&arguments.cell, arguments.after);
    let logs = client.subscribe_to_logs(&arguments.cell, arguments.after);
    let Err(error) = tokio::try_join!(
        follow_stream(Stream::Events, events, &arguments),
        follow_stream(Stream::Logs, logs, &arguments)
    );
    Err(error)
}

async fn follow_stream(
    stream: Stream,
    mut subscription: Subscription,
    arguments: &Arguments,
) -> Result<Infallible> {
    if arguments.only.is_some_and(|only| only != stream) {
        return std::future::pending().await;
    }
    loop {
        match subscription.receive_notification().await {
            Ok(notification) => {
                arguments.output.print_result(&build_line(stream, notification), format_line)?;
            }
            Err(error) if error.is_transient() => {
                eprintln!("warning: {error}; retrying");
                tokio::time::sleep(RETRY_DELAY).await;
            }
            Err(error) => return Err(error.into()),
        }
    }
}

fn build_line(stream: Stream, notification: Notification) -> Line {
    let Notification::Event(CellEvent { token, name, payload }) = notification else {
        return Line::Gap { stream };
    };
    let id = token.to_string();
    match stream {
        Stream::Events => Line::Event { id, name, payload: Payload::from_bytes(&payload) },
        Stream::Logs => Line::Log { id, text: String::from_utf8_lossy(&payload).into_owned() },
    }
}

fn format_line(line: &Line) -> String {
    match line {
        Line::Event { id, name, payload } => format!("{id}  event  {name}  {payload}"),
        Line::Log { id, text } => format!("{id}  log    {}", escape_control_characters(text)),
        Line::Gap { stream: Stream::Events } => "gap: some events are no longer stored".into(),
        Line::Gap { stream: Stream::Logs } => "gap: some log lines are no longer stored".into(),
    }
}
