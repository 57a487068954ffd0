//! A temporary working directory in which commands run, isolated from the user's contexts.

use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use cellswarm_launcher::{
    ClusterFile, ClusterOptions, DEFAULT_DATA_DIRECTORY, LocalCluster, read_json_file,
};
use serde_json::Value;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use tokio::time::timeout;

const BINARY: &str = env!("CARGO_BIN_EXE_cellswarm");
const TIMEOUT: Duration = Duration::from_secs(180);
pub const ADD_PAYLOAD: &str = r#"{"key":"count","amount":1}"#;

pub struct Project {
    directory: TempDir,
}

/// A command that runs in the background. Dropping it sends SIGKILL.
pub struct BackgroundCommand {
    pub child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Project {
    pub fn new() -> Self {
        Self { directory: TempDir::new().unwrap() }
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    /// Starts a cluster where commands find it by default.
    pub async fn start_cluster(&self) -> LocalCluster {
        let mut options = ClusterOptions::new(BINARY, self.get_path(DEFAULT_DATA_DIRECTORY), 5);
        options.directory_count = 8;
        options.types = cellswarm_examples::EXAMPLE_TYPES.to_vec();
        LocalCluster::start(options).await.unwrap()
    }

    pub fn read_cluster_file(&self) -> Option<ClusterFile> {
        read_json_file(&self.get_path(".cellswarm/cluster.json")).unwrap()
    }

    /// Returns the stdout of a command that must succeed.
    pub async fn run_command(&self, command_line: &str) -> String {
        let output = self.build_command(command_line).output().await.unwrap();
        assert!(output.status.success(), "{command_line}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    pub async fn run_json_command(&self, command_line: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{command_line} --json")).await).unwrap()
    }

    pub async fn assert_failure(&self, command_line: &str, expected_text: &str) {
        let output = self.build_command(command_line).output().await.unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(matches!(output.status.code(), Some(1 | 2)), "{command_line}: {output:?}");
        assert!(message.contains(expected_text), "{command_line}: {message}");
    }

    pub fn spawn_command(&self, command_line: &str) -> BackgroundCommand {
        let mut child = self.build_command(command_line).stdout(Stdio::piped()).spawn().unwrap();
        BackgroundCommand { lines: BufReader::new(child.stdout.take().unwrap()).lines(), child }
    }

    pub fn build_command(&self, command_line: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(command_line.split(' ')).current_dir(&self.directory).kill_on_drop(true);
        command.env_clear().env("XDG_CONFIG_HOME", self.get_path("config"));
        command.env("XDG_STATE_HOME", self.get_path("state"));
        command
    }
}

impl BackgroundCommand {
    pub async fn read_json_line(&mut self) -> Value {
        let line = timeout(TIMEOUT, self.lines.next_line()).await.unwrap().unwrap();
        serde_json::from_str(&line.expect("the command has exited")).unwrap()
    }
}
