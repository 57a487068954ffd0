//! Starts or resumes the nodes of a local cluster, initializes the swarm and waits for readiness.
//!
//! # Invariant
//!
//! `cluster.json` is written only when every node serves every type, and is removed when the cluster
//! stops. Scripts treat its existence as readiness.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use cellswarm_api::InitRequest;
use cellswarm_client::{Client, ClientConfig, Protocol};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::options::select_zone;
use crate::ports::PortReservation;
use crate::process::KEY_FILE_NAME;
use crate::{
    CLUSTER_FILE_NAME, ClusterFile, ClusterOptions, NodeOptions, NodeProcess, Signal, SwarmSetup,
    read_json_file, write_private_json_file,
};

const RESUME_FILE_NAME: &str = "resume.json";
const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const REPORTED_LOG_LINES: usize = 10;
const MAX_JOIN_ADDRESSES: usize = 16;

/// What a later run in the same directory reuses.
#[derive(Default, Serialize, Deserialize)]
struct ResumeState {
    /// `None` until the swarm is initialized.
    token: Option<String>,
    /// By node name.
    first_ports: BTreeMap<String, u16>,
    zone_count: Option<usize>,
}

/// Dropping it kills the nodes, which loses no acknowledged message.
pub struct LocalCluster {
    pub nodes: Vec<NodeProcess>,
    options: ClusterOptions,
    state: ResumeState,
    _directory_lock: File,
}

impl LocalCluster {
    /// Starts a new cluster, or resumes the one in `options.directory`, and waits until it is ready.
    pub async fn start(options: ClusterOptions) -> Result<Self> {
        let mut cluster = Self::new(options)?;
        cluster.start_swarm().await?;
        Ok(cluster)
    }

    /// Locks the directory and reserves ports, but starts nothing. The caller can then adjust
    /// `nodes` before [`Self::start_swarm`].
    pub fn new(mut options: ClusterOptions) -> Result<Self> {
        options.directory = std::path::absolute(&options.directory)?;
        let _directory_lock = lock_directory(&options.directory)?;
        let mut state: ResumeState =
            read_json_file(&options.directory.join(RESUME_FILE_NAME))?.unwrap_or_default();
        state.zone_count = options.zone_count.or(state.zone_count);
        let nodes = std::mem::take(&mut options.nodes);
        let mut cluster = Self { nodes: Vec::new(), options, state, _directory_lock };
        cluster.remove_cluster_file();
        cluster.add_nodes(nodes)?;
        Ok(cluster)
    }

    /// Returns the node count of the initialized cluster in `directory`, if there is one.
    pub fn read_node_count(directory: &Path) -> Result<Option<usize>> {
        let state = read_json_file::<ResumeState>(&directory.join(RESUME_FILE_NAME))?;
        Ok(state.map(|state| state.first_ports.len()))
    }

    /// Reserves ports for more nodes, and returns them without starting them.
    pub fn add_nodes(
        &mut self,
        nodes: impl IntoIterator<Item = NodeOptions>,
    ) -> Result<&mut [NodeProcess]> {
        let first_index = self.nodes.len();
        for mut options in nodes {
            if let Some(zone_count) = self.state.zone_count.filter(|_| options.zone.is_empty()) {
                options.zone = select_zone(self.nodes.len(), zone_count);
            }
            let ports =
                PortReservation::acquire(self.state.first_ports.get(&options.name).copied())?;
            self.state.first_ports.insert(options.name.clone(), ports.first_port);
            self.nodes.push(NodeProcess::new(&self.options, options, ports));
        }
        let addresses: Vec<_> =
            self.nodes.iter().take(MAX_JOIN_ADDRESSES).map(NodeProcess::listen_address).collect();
        for node in &mut self.nodes[first_index..] {
            let own_address = node.listen_address();
            let other_addresses =
                addresses.iter().copied().filter(|address| *address != own_address);
            node.options.join_addresses.get_or_insert_with(|| other_addresses.collect());
        }
        Ok(&mut self.nodes[first_index..])
    }

    /// Starts every node, initializes a new swarm, deploys missing types and writes `cluster.json`.
    pub async fn start_swarm(&mut self) -> Result<()> {
        if !self.key_file_path().exists() {
            SwarmSetup { binary: &self.options.binary, key_file: &self.key_file_path() }
                .create_key_file()
                .await?;
        }
        self.nodes.iter_mut().try_for_each(NodeProcess::start_process)?;
        let urls = self.list_urls();
        tokio::select! {
            result = prepare_swarm(&self.options, &mut self.state, &urls) => result?,
            error = wait_for_exit(&mut self.nodes) => return Err(error),
            () = sleep(STARTUP_TIMEOUT) => bail!(
                "the cluster is not ready after {STARTUP_TIMEOUT:?}; see the log files in {}",
                self.options.directory.display()
            ),
        }
        let nodes = self.nodes.iter().map(NodeProcess::build_entry).collect();
        let cluster_file = ClusterFile { token: self.token().to_owned(), nodes };
        write_private_json_file(&self.cluster_file_path(), &cluster_file)
    }

    /// The admin token. It is empty until the swarm is initialized.
    pub fn token(&self) -> &str {
        self.state.token.as_deref().unwrap_or_default()
    }

    pub fn key_file_path(&self) -> PathBuf {
        self.options.directory.join(KEY_FILE_NAME)
    }

    pub fn cluster_file_path(&self) -> PathBuf {
        self.options.directory.join(CLUSTER_FILE_NAME)
    }

    pub fn list_urls(&self) -> Vec<String> {
        self.nodes.iter().map(NodeProcess::url).collect()
    }

    pub fn build_client_config(&self) -> ClientConfig {
        create_client_config(&self.list_urls(), self.token())
    }

    fn remove_cluster_file(&self) {
        let _ = std::fs::remove_file(self.cluster_file_path());
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.remove_cluster_file();
        // The nodes exit concurrently. Dropping each one then waits for it.
        for node in &self.nodes {
            let _ = node.send_signal(Signal::KILL);
        }
    }
}

/// Allows plain HTTP, which stays on this machine also if a node is in another network namespace.
fn create_client_config(urls: &[String], token: &str) -> ClientConfig {
    let mut config = ClientConfig::new(urls, token);
    config.tls.allow_plain_http = true;
    config
}

fn lock_directory(directory: &Path) -> Result<File> {
    let path = directory.display();
    let file = std::fs::create_dir_all(directory).and_then(|()| File::open(directory));
    let file = file.with_context(|| format!("cannot create the directory {path}"))?;
    ensure!(
        file.try_lock().is_ok(),
        "another cluster is running in {path}; stop it, or pass another --data-dir"
    );
    Ok(file)
}

async fn prepare_swarm(
    options: &ClusterOptions,
    state: &mut ResumeState,
    urls: &[String],
) -> Result<()> {
    let token = match &state.token {
        Some(token) => token.clone(),
        None => state.token.insert(initialize_swarm(options, urls).await?).clone(),
    };
    write_private_json_file(&options.directory.join(RESUME_FILE_NAME), state)?;
    let create_client = |url: &String| {
        Client::new(ClientConfig {
            timeout: STARTUP_TIMEOUT,
            protocol: Protocol::Http,
            use_direct_routing: false,
            ..create_client_config(std::slice::from_ref(url), &token)
        })
    };
    for url in urls {
        let client = create_client(url)?;
        client.wait_until_ready().await?;
        while count_live_members(&client).await? < urls.len() {
            sleep(POLL_INTERVAL).await;
        }
    }
    create_client(&urls[0])?
        .deploy_missing_types(&options.types)
        .await
        .context("cannot deploy the cell types")
}

async fn count_live_members(client: &Client) -> Result<usize> {
    Ok(client
        .list_members()
        .await?
        .members
        .iter()
        .filter(|member| member.status == "alive")
        .count())
}

/// Returns the admin token.
async fn initialize_swarm(options: &ClusterOptions, urls: &[String]) -> Result<String> {
    let ClusterOptions { replica_count, directory_count, .. } = *options;
    let request = InitRequest { replica_count, directory_count, node_count: urls.len() };
    let url = urls.first().context("the cluster has no nodes")?;
    let setup =
        SwarmSetup { binary: &options.binary, key_file: &options.directory.join(KEY_FILE_NAME) };
    setup.initialize_swarm(url, &request, STARTUP_TIMEOUT / 2).await
}

/// Waits until a node exits, and returns an error with the end of its log.
async fn wait_for_exit(nodes: &mut [NodeProcess]) -> anyhow::Error {
    loop {
        for node in &mut *nodes {
            let Some(status) = node.poll_exit() else { continue };
            let log = std::fs::read_to_string(node.log_path()).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            return anyhow!(
                "{} exited during startup ({status}); {} ends with:\n{}",
                node.options.name,
                node.log_path().display(),
                lines[lines.len().saturating_sub(REPORTED_LOG_LINES)..].join("\n")
            );
        }
        sleep(POLL_INTERVAL).await;
    }
}
