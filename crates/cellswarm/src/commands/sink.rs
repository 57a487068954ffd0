//! `cellswarm sink`: adds, lists and removes the HTTP endpoints of cells and of event streams.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{Sink, SinkFormat, SinkInfo, SinkList};
use cellswarm_client::Method;

use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Add a sink on every node, or replace the sink of that name
    Add(AddArguments),
    /// List the sinks without their secrets, and the progress of their streams
    List(ConnectionArguments),
    /// Remove a sink. Its pending sends fail
    Remove {
        /// Name from `sink list`
        name: String,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

/// `--url` is the sink's here, so that of the nodes has another name.
#[derive(clap::Args)]
#[command(mut_arg("urls", |urls| urls.long("swarm-url")))]
struct AddArguments {
    /// Cells send to it as "$sink/NAME"
    name: String,
    /// The endpoint. Only its scheme, host and port are ever shown
    #[arg(long)]
    url: String,
    /// A header of each request, such as 'Authorization: Token 123'; repeatable
    #[arg(long = "header", value_name = "NAME: VALUE")]
    headers: Vec<String>,
    /// PEM certificates to trust for the endpoint, instead of those of the boards
    #[arg(long, value_name = "FILE")]
    endpoint_ca_file: Option<PathBuf>,
    /// Also post the events of these cells, such as 'bed/*'
    #[arg(long, value_name = "PATTERN")]
    events: Option<String>,
    /// Post only the events of this name
    #[arg(long, requires = "events")]
    event: Option<String>,
    /// Format of the posted events
    #[arg(long, requires = "events", value_parser = ["json", "influx"])]
    format: Option<String>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { action, output }: Arguments) -> Result<()> {
    match action {
        Action::Add(arguments) => {
            let (sink, name) = (create_sink(&arguments)?, &arguments.name);
            cellswarm_sinks::validate_sink(name, &sink)?;
            let (client, path) =
                (arguments.connection.create_client()?, format_path(paths::SINK, &[name]));
            let info: SinkInfo = client.send_json(Method::PUT, &path, &sink).await?;
            output.print_result(&info, |_| format!("Added the sink {name}."))
        }
        Action::List(connection) => output
            .print_result(&connection.create_client()?.get_json(paths::SINKS).await?, format_sinks),
        Action::Remove { name, connection } => {
            let (client, path) = (connection.create_client()?, format_path(paths::SINK, &[&name]));
            let info: SinkInfo =
                client.send_bytes(Method::DELETE, &path, Default::default()).await?;
            output.print_result(&info, |_| format!("Removed the sink {name}."))
        }
    }
}

fn create_sink(arguments: &AddArguments) -> Result<Sink> {
    let mut headers = BTreeMap::new();
    // An error of clap would show the value.
    for header in &arguments.headers {
        let (name, value) =
            header.split_once(':').context("--header must have the form 'NAME: VALUE'")?;
        let previous = headers.insert(name.trim().to_owned(), value.trim().to_owned());
        ensure!(previous.is_none(), "--header {name} is repeated; join its values with a comma");
    }
    let read_file = |path: &PathBuf| {
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
    };
    let is_influx = arguments.format.as_deref() == Some("influx");
    Ok(Sink {
        url: arguments.url.clone(),
        headers,
        ca_certificate: arguments.endpoint_ca_file.as_ref().map(read_file).transpose()?,
        events: arguments.events.clone(),
        event: arguments.event.clone(),
        format: if is_influx { SinkFormat::Influx } else { SinkFormat::Json },
    })
}

fn format_sinks(list: &SinkList) -> String {
    let rows = list.sinks.iter().cloned().map(|sink| {
        let events = Vec::from_iter(sink.events.into_iter().chain(sink.event)).join(" ");
        let progress = sink.stream.map(|stream| {
            let error = stream.error.map(|error| format!("; waiting: {error}")).unwrap_or_default();
            format!(
                "on {}, cursor {} s old, {} events, {} gaps, {} refused batches{error}",
                stream.node,
                stream.cursor_age_ms / 1000,
                stream.event_count,
                stream.gap_count,
                stream.refused_batch_count
            )
        });
        [sink.name, sink.origin, sink.header_names.join(","), events, progress.unwrap_or_default()]
    });
    format_table(["NAME", "ENDPOINT", "HEADERS", "EVENTS", "STREAM"], rows)
}
