//! `cellswarm init`: forms a new swarm from running nodes, and prints an admin token.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Error, Result};
use cellswarm_api::{
    DEFAULT_DIRECTORY_COUNT, DEFAULT_REPLICA_COUNT, InitRequest, InitResponse, paths,
};
use cellswarm_client::{Client, ClientConfig, ClientError, Method, Protocol, TlsSettings};
use cellswarm_control::{KeyFile, derive_authority_seed, derive_init_token};
use cellswarm_server::export_authority_certificate;

use super::keygen::DEFAULT_KEY_FILE;
use crate::output::OutputArguments;
use crate::parsers::parse_seconds;

#[derive(clap::Args)]
pub struct Arguments {
    /// The swarm key that the nodes use
    #[arg(long, env = "CELLSWARM_KEY_FILE", value_name = "FILE", default_value = DEFAULT_KEY_FILE)]
    key_file: PathBuf,
    /// URLs of nodes; the connection always uses TLS
    #[arg(long = "url", value_name = "URL", env = "CELLSWARM_URL", value_delimiter = ',')]
    #[arg(default_value = "https://127.0.0.1:7401")]
    urls: Vec<String>,
    /// Replicas of each cell: 3, 5 or 7. It cannot change later
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_REPLICA_COUNT)]
    replicas: usize,
    /// Wait until this many nodes have joined [default: --replicas]
    #[arg(long, value_name = "COUNT")]
    nodes: Option<usize>,
    /// System cells that list the other cells. It cannot change later
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_DIRECTORY_COUNT)]
    directory_cells: u32,
    /// Time limit, including the wait for nodes
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_seconds)]
    timeout: Duration,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let key = KeyFile::load(&arguments.key_file)?.key;
    let ca_certificate = Some(export_authority_certificate(&derive_authority_seed(&key))?);
    let urls = arguments.urls.iter().map(|url| url.replacen("http://", "https://", 1));
    let client = Client::new(ClientConfig {
        tls: TlsSettings { ca_certificate, allow_plain_http: false },
        timeout: arguments.timeout,
        protocol: Protocol::Http,
        use_direct_routing: false,
        ..ClientConfig::new(urls, derive_init_token(&key))
    })?;
    let request = InitRequest {
        replica_count: arguments.replicas,
        directory_count: arguments.directory_cells,
        node_count: arguments.nodes.unwrap_or_default(),
    };
    let result = client.send_json(Method::POST, paths::INIT, &request).await;
    let swarm: InitResponse = result.map_err(describe_failure)?;
    arguments.output.print_result(&swarm, |swarm| {
        format!(
            "Swarm {} is initialized, with {} first nodes and {} replicas of each cell.\n\
             This admin token is shown only once:\n\nexport CELLSWARM_TOKEN={}",
            swarm.swarm_id, swarm.node_count, swarm.replica_count, swarm.token
        )
    })
}

/// An unknown outcome needs no warning, because a repeated `init` resumes.
fn describe_failure(error: ClientError) -> Error {
    match error {
        ClientError::OutcomeUnknown(cause) => {
            Error::new(*cause).context("init did not finish; it is safe to run it again")
        }
        ClientError::Unreachable { .. } => {
            Error::new(error).context("no node with the key in --key-file answered")
        }
        _ => error.into(),
    }
}
