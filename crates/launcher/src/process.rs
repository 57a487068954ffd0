//! One node of a local cluster, as a child process that can be stopped and started again.

use std::fs::File;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal};

use crate::ports::PortReservation;
use crate::{ClusterOptions, NodeEntry, NodeOptions};

pub(crate) const KEY_FILE_NAME: &str = "swarm.key";
const LAUNCHER_PID_VARIABLE: &str = "CELLSWARM_LAUNCHER_PID";

/// Makes a node that a launcher started die with the launcher's thread. The node calls this itself,
/// because a `pre_exec` hook would make the launcher fork, which stalls all of its threads.
pub fn bind_lifetime_to_launcher() -> Result<()> {
    if let Ok(launcher_pid) = std::env::var(LAUNCHER_PID_VARIABLE) {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        let parent_pid = std::os::unix::process::parent_id().to_string();
        ensure!(parent_pid == launcher_pid, "the launcher (PID {launcher_pid}) has exited");
    }
    Ok(())
}

/// Dropping it kills the process.
pub struct NodeProcess {
    pub options: NodeOptions,
    pub(crate) ports: PortReservation,
    binary: PathBuf,
    cluster_directory: PathBuf,
    child: Option<Child>,
}

impl NodeProcess {
    pub(crate) fn new(
        cluster: &ClusterOptions,
        options: NodeOptions,
        ports: PortReservation,
    ) -> Self {
        let (binary, cluster_directory) = (cluster.binary.clone(), cluster.directory.clone());
        Self { options, ports, binary, cluster_directory, child: None }
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.http_address())
    }

    pub fn http_address(&self) -> SocketAddr {
        (self.options.ip_address, self.ports.http_address().port()).into()
    }

    /// The UDP address for traffic between nodes.
    pub fn listen_address(&self) -> SocketAddr {
        (self.options.ip_address, self.ports.listen_address().port()).into()
    }

    pub fn mqtt_address(&self) -> SocketAddr {
        (self.options.ip_address, self.ports.mqtt_address().port()).into()
    }

    pub fn data_directory(&self) -> PathBuf {
        self.cluster_directory.join(&self.options.data_directory)
    }

    /// The file that receives stdout and stderr of every run.
    pub fn log_path(&self) -> PathBuf {
        self.cluster_directory.join(format!("{}.log", self.options.name))
    }

    /// Returns `None` after the process was killed or its exit was polled.
    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Starts the process, after killing a running one. The kernel kills it when the
    /// calling thread exits, so it cannot become an orphan. Do not call this in `spawn_blocking`.
    pub fn start_process(&mut self) -> Result<()> {
        self.kill_process();
        let log_file = File::options().create(true).append(true).open(self.log_path())?;
        let arguments = self.build_command();
        let mut command = Command::new(&arguments[0]);
        command.args(&arguments[1..]).envs(self.options.environment.iter().cloned());
        command.stdin(Stdio::null()).stdout(log_file.try_clone()?).stderr(log_file);
        // Ctrl-C then reaches only the launcher.
        command.process_group(0);
        // A local cluster starts as a whole, so no node of an earlier release remains.
        command.env("CELLSWARM_CONVERT_DATA", "true");
        command.env(LAUNCHER_PID_VARIABLE, std::process::id().to_string());
        let child =
            command.spawn().with_context(|| format!("cannot run {}", self.binary.display()))?;
        self.child = Some(child);
        Ok(())
    }

    /// Sends SIGKILL if the process runs, and waits for its exit.
    pub fn kill_process(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let child = self.child.as_ref();
        let child = child.with_context(|| format!("{} is not running", self.options.name))?;
        Ok(rustix::process::kill_process(Pid::from_child(child), signal)?)
    }

    /// Reaps the process if it has exited. Returns each exit status once.
    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        Some(status)
    }

    pub(crate) fn build_entry(&self) -> NodeEntry {
        NodeEntry {
            name: self.options.name.clone(),
            url: self.url(),
            mqtt: self.mqtt_address().to_string(),
            pid: self.pid().expect("cluster.json is written while every node runs"),
            power: self.options.power.clone(),
            rack: self.options.rack.clone(),
            zone: self.options.zone.clone(),
            data_dir: self.data_directory(),
            command: self.build_command(),
        }
    }

    fn build_command(&self) -> Vec<String> {
        let join_addresses = self.options.join_addresses.iter().flatten();
        let flags = [
            ("--name", self.options.name.clone()),
            ("--data-dir", self.data_directory().display().to_string()),
            ("--key-file", self.cluster_directory.join(KEY_FILE_NAME).display().to_string()),
            ("--listen", self.listen_address().to_string()),
            ("--http", self.http_address().to_string()),
            ("--mqtt", self.mqtt_address().to_string()),
            ("--join", join_addresses.map(SocketAddr::to_string).collect::<Vec<_>>().join(",")),
            ("--power", self.options.power.clone()),
            ("--rack", self.options.rack.clone()),
            ("--zone", self.options.zone.clone()),
        ];
        let flags = flags.into_iter().filter(|(_, value)| !value.is_empty());
        let mut command = self.options.command_prefix.clone();
        command.extend([self.binary.display().to_string(), "node".to_owned()]);
        command.extend(flags.flat_map(|(flag, value)| [flag.to_owned(), value]));
        command.extend_from_slice(&self.options.extra_arguments);
        command
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.kill_process();
    }
}
