//! The flags that select a swarm, shared by all client commands.
//!
//! # Invariant
//!
//! A stored token is sent only to the URLs stored with it, unless the user names its context.
//! Otherwise `--url` would disclose one site's token to another site.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, Result};
use cellswarm_client::{Client, ClientConfig, Protocol};
use cellswarm_launcher::{CLUSTER_FILE_NAME, ClusterFile, DEFAULT_DATA_DIRECTORY, read_json_file};

use crate::contexts::{Context, ContextFile};
use crate::parsers::parse_seconds;
use crate::tls_arguments::TlsArguments;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectionArguments {
    /// URLs of nodes [default: those of the dev cluster in ./.cellswarm, or of the context]
    #[arg(long = "url", value_name = "URL", env = "CELLSWARM_URL", value_delimiter = ',')]
    #[arg(global = true)]
    urls: Vec<String>,
    /// API token
    #[arg(long, env = "CELLSWARM_TOKEN", hide_env_values = true, global = true)]
    token: Option<String>,
    /// Named context that supplies the URLs and token
    #[arg(long, env = "CELLSWARM_CONTEXT", global = true)]
    context: Option<String>,
    /// Time limit of each request, including its retries
    #[arg(long, env = "CELLSWARM_TIMEOUT", value_name = "SECONDS", default_value = "10")]
    #[arg(value_parser = parse_seconds, global = true)]
    timeout: Duration,
    #[command(flatten)]
    tls: TlsArguments,
}

impl ConnectionArguments {
    /// Returns a copy in which `context`, if any, replaces `--context`.
    pub fn with_context(&self, context: Option<String>) -> Self {
        Self { context: context.or_else(|| self.context.clone()), ..self.clone() }
    }

    /// Returns a client for a few requests, which does not pay for a member list or an upgrade.
    pub fn create_client(&self) -> Result<Client> {
        let config = self.resolve_config()?;
        Ok(Client::new(ClientConfig {
            protocol: Protocol::Http,
            use_direct_routing: false,
            audits_calls: true,
            ..config
        })?)
    }

    pub fn resolve_config(&self) -> Result<ClientConfig> {
        let Context { urls, token, tls } = self.resolve_context()?;
        let tls = self.tls.override_settings(tls)?;
        Ok(ClientConfig { timeout: self.timeout, tls, ..ClientConfig::new(urls, token) })
    }

    /// Returns `None` if a URL and a token, or the dev cluster, select the swarm.
    pub fn find_context_name(&self) -> Result<Option<String>> {
        Ok(match &self.context {
            _ if !self.urls.is_empty() && self.token.is_some() => None,
            Some(name) => Some(name.clone()),
            None if Path::new(DEFAULT_DATA_DIRECTORY).join(CLUSTER_FILE_NAME).exists() => None,
            None => ContextFile::load()?.default,
        })
    }

    /// Returns the URLs and token. Flags override the stored context.
    fn resolve_context(&self) -> Result<Context> {
        if let (false, Some(token)) = (self.urls.is_empty(), &self.token) {
            if let Some(name) = &self.context {
                eprintln!(
                    "warning: ignoring context \"{name}\", because a URL and a token are set"
                );
            }
            return Ok(Context {
                urls: self.urls.clone(),
                token: token.clone(),
                tls: Default::default(),
            });
        }
        let stored = self.load_stored_context()?;
        if self.urls.is_empty() {
            let stored = stored.context(
                "no swarm is selected; pass --url and --token, run `cellswarm context use NAME`, \
                 or run `cellswarm dev` in this directory",
            )?;
            return Ok(Context { token: self.token.clone().unwrap_or(stored.token), ..stored });
        }
        let is_applicable = |stored: &Context| {
            self.context.is_some() || self.urls.iter().all(|url| stored.urls.contains(url))
        };
        let stored = stored
            .filter(is_applicable)
            .context("--url requires a token; pass --token or set CELLSWARM_TOKEN")?;
        Ok(Context { urls: self.urls.clone(), ..stored })
    }

    /// Returns the named context, else the local dev cluster, else the default context.
    fn load_stored_context(&self) -> Result<Option<Context>> {
        let path = Path::new(DEFAULT_DATA_DIRECTORY).join(CLUSTER_FILE_NAME);
        if self.context.is_none()
            && let Some(cluster) = read_json_file::<ClusterFile>(&path)?
        {
            return Ok(Some(Context {
                urls: cluster.list_urls(),
                token: cluster.token,
                tls: Default::default(),
            }));
        }
        let file = ContextFile::load()?;
        let name = self.context.as_ref().or(file.default.as_ref());
        name.map(|name| file.get_context(name).cloned()).transpose()
    }
}
