//! `cellswarm keygen`: creates a swarm key.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use cellswarm_control::KeyFile;
use serde_json::json;

use crate::output::OutputArguments;

pub const DEFAULT_KEY_FILE: &str = "swarm.key";

#[derive(clap::Args)]
pub struct Arguments {
    /// File to create, readable only by its owner
    #[arg(default_value = DEFAULT_KEY_FILE)]
    file: PathBuf,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run(Arguments { file, output }: Arguments) -> Result<()> {
    let path = file.display().to_string();
    ensure!(!file.exists(), "{path} exists and may be the key of a swarm; choose another file");
    KeyFile::create(&file)?;
    output.print_result(&json!({"key_file": path}), |_| {
        format!("Wrote {path}. Copy it to every node and keep it secret.")
    })
}
