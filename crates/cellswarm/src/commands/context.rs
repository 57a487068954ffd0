//! `cellswarm context`: edits the named contexts.

use anyhow::Result;
use cellswarm_client::{Client, ClientConfig};
use serde_json::json;

use crate::contexts::{Context, ContextFile};
use crate::output::{OutputArguments, format_table};
use crate::tls_arguments::TlsArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Add or replace a context
    Set {
        name: String,
        /// URLs of some of the swarm's nodes
        #[arg(long = "url", value_name = "URL", value_delimiter = ',', required = true)]
        urls: Vec<String>,
        /// API token
        #[arg(long, env = "CELLSWARM_TOKEN", hide_env_values = true)]
        token: String,
        #[command(flatten)]
        tls: TlsArguments,
    },
    /// Make a context the default
    Use { name: String },
    /// Clear the default
    Unset,
    /// Remove a context
    Remove { name: String },
    /// List the contexts, without their tokens
    List,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let mut file = ContextFile::load()?;
    match arguments.action {
        Action::List => return print_contexts(&file, arguments.output),
        Action::Set { name, urls, token, tls } => {
            let tls = tls.override_settings(Default::default())?;
            // Refuses a URL or certificate with which no command could connect.
            Client::new(ClientConfig { tls: tls.clone(), ..ClientConfig::new(&urls, &token) })?;
            file.contexts.insert(name, Context { urls, token, tls });
        }
        Action::Use { name } => {
            file.get_context(&name)?;
            file.default = Some(name);
        }
        Action::Unset => file.default = None,
        Action::Remove { name } => {
            file.get_context(&name)?;
            file.contexts.remove(&name);
            file.default.take_if(|default| *default == name);
        }
    }
    file.save()?;
    print_contexts(&file, arguments.output)
}

fn print_contexts(file: &ContextFile, output: OutputArguments) -> Result<()> {
    let contexts = file.contexts.iter();
    let entries =
        contexts.clone().map(|(name, context)| json!({"name": name, "urls": context.urls}));
    let document = json!({"default": file.default, "contexts": entries.collect::<Vec<_>>()});
    output.print_result(&document, |_| {
        let rows = contexts.map(|(name, context)| {
            let marker = if file.default.as_ref() == Some(name) { "*" } else { "" };
            [name.clone(), marker.to_owned(), context.urls.join(",")]
        });
        format_table(["NAME", "DEFAULT", "URLS"], rows)
    })
}
