//! `cellswarm tail`: follows the events and log lines of one cell, or of all that match a pattern.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use cellswarm_client::{
    CellEvent, CellName, CellPattern, Client, ClientError, FencingToken, Notification,
    PatternNotification,
};
use cellswarm_types::{CellSelector, validate_identifier};
use serde::Serialize;

use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, escape_control_characters};
use crate::payload::Payload;

const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// A cell, or a pattern in which '*' matches any text, such as 'doser/*'
    #[arg(value_name = "TYPE/NAME")]
    cells: CellSelector,
    /// Follow only this stream [default: both]
    #[arg(long)]
    only: Option<Stream>,
    /// Follow only the events of this name
    #[arg(long, value_name = "NAME", conflicts_with = "only")]
    event: Option<String>,
    /// Start after this event ID; 0-0-0 includes all stored events, also of a pattern [default: only new events]
    #[arg(long, value_name = "ID")]
    after: Option<FencingToken>,
    /// Start with the current value of each event name
    #[arg(long, conflicts_with = "after")]
    current: bool,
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
struct Line {
    cell: CellName,
    #[serde(flatten)]
    content: Content,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
enum Content {
    Event {
        id: String,
        time: String,
        name: String,
        #[serde(flatten)]
        payload: Payload,
        #[serde(skip_serializing_if = "Option::is_none")]
        expires_in_ms: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        fallback: Option<Payload>,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        is_fallback: bool,
        #[serde(skip_serializing_if = "Option::is_none")]
        cause_id: Option<String>,
    },
    Log {
        id: String,
        time: String,
        text: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        cause_id: Option<String>,
    },
    Gap {
        stream: Stream,
    },
}

pub async fn run(arguments: Arguments) -> Result<()> {
    if let Some(name) = &arguments.event {
        validate_identifier("event name", name)?;
    }
    let client = arguments.connection.create_client()?;
    let Err(error) = tokio::try_join!(
        follow_stream(&client, Stream::Events, &arguments),
        follow_stream(&client, Stream::Logs, &arguments)
    );
    Err(error)
}

async fn follow_stream(
    client: &Client,
    stream: Stream,
    arguments: &Arguments,
) -> Result<Infallible> {
    let only = if arguments.event.is_some() { Some(Stream::Events) } else { arguments.only };
    match &arguments.cells {
        _ if only.is_some_and(|only| only != stream) => std::future::pending().await,
        CellSelector::Cell(cell) => follow_cell(client, cell, stream, arguments).await,
        CellSelector::Pattern(pattern) => follow_pattern(client, pattern, stream, arguments).await,
    }
}

async fn follow_cell(
    client: &Client,
    cell: &CellName,
    stream: Stream,
    arguments: &Arguments,
) -> Result<Infallible> {
    let mut subscription = match stream {
        Stream::Events if arguments.current => client.subscribe_to_current_values(cell, None),
        Stream::Events => client.subscribe_to_events(cell, arguments.after),
        Stream::Logs => client.subscribe_to_logs(cell, arguments.after),
    };
    loop {
        let content =
            match retry_transient_errors(async || subscription.receive_notification().await).await?
            {
                Notification::Event(event)
                    if arguments.event.as_ref().is_some_and(|name| *name != event.name) =>
                {
                    continue;
                }
                Notification::Event(event) => convert_event(stream, event),
                Notification::Gap => Content::Gap { stream },
            };
        let line = Line { cell: cell.clone(), content };
        arguments.output.print_result(&line, |line| format_content(&line.content, ""))?;
    }
}

async fn follow_pattern(
    client: &Client,
    pattern: &CellPattern,
    stream: Stream,
    arguments: &Arguments,
) -> Result<Infallible> {
    let convert_token = |token| {
        (token == FencingToken::default()).then_some(0).context(
            "an event ID belongs to one cell, so with a pattern --after accepts only 0-0-0",
        )
    };
    let after = arguments.after.map(convert_token).transpose()?;
    let mut subscription = retry_transient_errors(async || match stream {
        Stream::Events if arguments.current => {
            client.subscribe_to_pattern_values(pattern, arguments.event.as_deref(), None).await
        }
        Stream::Events => {
            client.subscribe_to_pattern(pattern, arguments.event.as_deref(), after).await
        }
        Stream::Logs => client.subscribe_to_pattern_logs(pattern, after).await,
    })
    .await?;
    loop {
        let line = match retry_transient_errors(async || subscription.receive_notification().await)
            .await?
        {
            PatternNotification::Event(cell, event) => {
                Line { cell, content: convert_event(stream, event) }
            }
            PatternNotification::Gap(cell) => Line { cell, content: Content::Gap { stream } },
            PatternNotification::Unavailable(cell) => {
                eprintln!(
                    "warning: cell {cell} is unavailable; its output follows when it returns"
                );
                continue;
            }
        };
        let prefix = format!("{}  ", line.cell);
        arguments.output.print_result(&line, |line| format_content(&line.content, &prefix))?;
    }
}

async fn retry_transient_errors<T>(
    mut operation: impl AsyncFnMut() -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    loop {
        match operation().await {
            Err(error) if error.is_transient() => eprintln!("warning: {error}; retrying"),
            result => return result,
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

fn convert_event(stream: Stream, event: CellEvent) -> Content {
    let CellEvent { token, time, name, payload, expires_in, fallback, is_fallback, cause_id } =
        event;
    let (id, time) = (token.to_string(), format!("{time:.3}"));
    match stream {
        Stream::Events => Content::Event {
            id,
            time,
            name,
            payload: Payload::from_bytes(&payload),
            expires_in_ms: expires_in.map(|lifetime| lifetime.as_millis() as u64),
            fallback: fallback.as_deref().map(Payload::from_bytes),
            is_fallback,
            cause_id,
        },
        Stream::Logs => Content::Log {
            id,
            time,
            text: String::from_utf8_lossy(&payload).into_owned(),
            cause_id,
        },
    }
}

/// `prefix` names the cell, if there are many.
fn format_content(content: &Content, prefix: &str) -> String {
    match content {
        Content::Event {
            id,
            time,
            name,
            payload,
            expires_in_ms,
            fallback,
            is_fallback,
            cause_id,
        } => {
            let mut text = format!("{time}  {prefix}{id}  event  {name}  {payload}");
            text.extend(
                expires_in_ms.map(|lifetime_ms| format!("  (expires in {lifetime_ms} ms)")),
            );
            text.extend(fallback.iter().map(|fallback| format!("  (falls back to {fallback})")));
            text.extend(is_fallback.then_some("  (fallback)"));
            text.extend(cause_id.iter().map(|id| format!("  (cause {id})")));
            text
        }
        Content::Log { id, time, text, .. } => {
            format!("{time}  {prefix}{id}  log    {}", escape_control_characters(text))
        }
        Content::Gap { stream: Stream::Events } => {
            format!("{prefix}gap: some events have expired or are no longer stored")
        }
        Content::Gap { stream: Stream::Logs } => {
            format!("{prefix}gap: some log lines are no longer stored")
        }
    }
}
