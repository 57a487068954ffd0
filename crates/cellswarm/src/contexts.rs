//! The user's file of named contexts: the URLs and token of each swarm.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use cellswarm_client::TlsSettings;
use cellswarm_launcher::{read_json_file, write_private_json_file};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Context {
    pub urls: Vec<String>,
    pub token: String,
    #[serde(flatten)]
    pub tls: TlsSettings,
}

#[derive(Default, Serialize, Deserialize)]
pub struct ContextFile {
    pub default: Option<String>,
    pub contexts: BTreeMap<String, Context>,
}

impl ContextFile {
    pub fn load() -> Result<Self> {
        Ok(read_json_file(&get_file_path()?)?.unwrap_or_default())
    }

    pub fn save(&self) -> Result<()> {
        write_private_json_file(&get_file_path()?, self)
    }

    pub fn get_context(&self, name: &str) -> Result<&Context> {
        self.contexts.get(name).with_context(|| {
            format!("context \"{name}\" does not exist; run `cellswarm context list`")
        })
    }
}

fn get_file_path() -> Result<PathBuf> {
    Ok(get_user_directory("XDG_CONFIG_HOME", ".config")?.join("contexts.json"))
}

/// Returns this program's directory under `$variable`, or else under `~/default_directory`.
pub fn get_user_directory(variable: &str, default_directory: &str) -> Result<PathBuf> {
    let base_directory = std::env::var_os(variable)
        .filter(|directory| !directory.is_empty())
        .map(PathBuf::from)
        .or_else(|| Some(std::env::home_dir()?.join(default_directory)))
        .with_context(|| format!("cannot locate ~/{default_directory}; set HOME or {variable}"))?;
    Ok(base_directory.join("cellswarm"))
}
