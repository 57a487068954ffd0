//! The flags that say how a client protects its token in transit.

use std::path::PathBuf;

use anyhow::{Context, Result};
use cellswarm_client::TlsSettings;
use clap::builder::BoolishValueParser;

#[derive(Clone, clap::Args)]
pub struct TlsArguments {
    /// The swarm's CA certificate for https:// URLs, from `cellswarm key export-ca`
    #[arg(long, env = "CELLSWARM_CA_FILE", value_name = "FILE", global = true)]
    ca_file: Option<PathBuf>,
    /// Permit http:// URLs beyond loopback, which send the token in clear text
    #[arg(long, env = "CELLSWARM_ALLOW_PLAIN_HTTP", global = true)]
    #[arg(value_parser = BoolishValueParser::new())]
    allow_plain_http: bool,
}

impl TlsArguments {
    /// Returns `settings` with the flags applied.
    pub fn override_settings(&self, mut settings: TlsSettings) -> Result<TlsSettings> {
        if let Some(path) = &self.ca_file {
            let describe_failure = || format!("cannot read --ca-file {}", path.display());
            settings.ca_certificate =
                Some(std::fs::read_to_string(path).with_context(describe_failure)?);
        }
        settings.allow_plain_http |= self.allow_plain_http;
        Ok(settings)
    }
}
