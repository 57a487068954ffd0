//! `cluster.json`: the description of a running local cluster. External scripts read its fields.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The data directory of `dev`, relative to the current directory.
pub const DEFAULT_DATA_DIRECTORY: &str = ".cellswarm";
pub const CLUSTER_FILE_NAME: &str = "cluster.json";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterFile {
    pub token: String,
    pub nodes: Vec<NodeEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeEntry {
    pub name: String,
    pub url: String,
    pub mqtt: String,
    pub pid: u32,
    pub power: String,
    pub rack: String,
    #[serde(default)]
    pub zone: String,
    pub data_dir: PathBuf,
    /// The argument vector that starts this node on the same ports.
    pub command: Vec<String>,
}

impl ClusterFile {
    pub fn list_urls(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.url.clone()).collect()
    }
}

/// Parses the JSON file at `path`. Returns `None` if it does not exist.
pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let content = match std::fs::read(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    serde_json::from_slice(&content)
        .with_context(|| format!("{} is malformed; correct or delete it", path.display()))
}

/// Atomically replaces the file at `path` with `value` as JSON, with mode 0600.
pub fn write_private_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    let write_file = || -> Result<()> {
        let directory = path.parent().context("the path has no parent directory")?;
        std::fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        writeln!(file, "{}", serde_json::to_string_pretty(value)?)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(())
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
