//! Starts etcd or NATS, and the owners in front of it.

mod etcd;
mod layout;
mod nats;
mod nats_mqtt;
mod store;

use std::fs::File;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cellswarm_load::LoadGenerator;
use futures_util::future::try_join_all;
use tokio::net::TcpStream;

use crate::Options;
use crate::machines::Machines;
use crate::owner::OwnerTarget;
use crate::scenario::Scenario;
use crate::system::RunningSystem;
pub use etcd::Etcd;
use layout::{Group, Member, assign_groups};
pub use nats::Nats;
pub use store::Store;

pub const MAX_GROUP_COUNT: usize = 15;
/// Below the launcher's range, and enough for `MAX_GROUP_COUNT` groups.
const FIRST_PORTS: Range<u16> = 2000..11_000;
const PORT_COUNT: u16 = 300;
const STARTUP_TIMEOUT: Duration = Duration::from_secs(45);
const NATS_JOIN_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_NATS_RESTARTS: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// In a failover run, owners retry this quickly, so that they notice the new leader at once.
const FAILOVER_ATTEMPT_TIMEOUT_MS: u64 = 100;
const ATTEMPT_TIMEOUT_MS: u64 = 10_000;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Peer {
    Etcd,
    Nats,
}

/// Dropping it kills the process.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub struct PeerLauncher<'a> {
    pub peer: Peer,
    pub scenario: &'a Scenario,
    pub machines: &'a Machines,
    pub options: &'a Options,
}

impl PeerLauncher<'_> {
    /// NATS keeps all MQTT messages in one stream, so with devices, `group_count` multiplies their
    /// number instead.
    pub async fn start_system(&self, group_count: usize) -> Result<RunningSystem> {
        let stream_count = if self.scenario.has_devices { 1 } else { group_count };
        let addresses = &self.machines.addresses;
        let groups = assign_groups(self.peer, stream_count, addresses, find_free_ports()?);
        let mut servers = self.start_servers(&groups)?;
        // About one NATS 2.10 process in 100 never sends a Raft message, and so joins no cluster
        // until it is restarted (journal/peer-comparison.md).
        for _ in 0..MAX_NATS_RESTARTS {
            let create_streams =
                async || try_join_all(groups.iter().map(nats::create_stream)).await;
            if matches!(self.peer, Peer::Etcd)
                || self.retry_until_ready(NATS_JOIN_TIMEOUT, create_streams).await.is_ok()
            {
                break;
            }
            eprintln!("  a NATS server has not joined within {NATS_JOIN_TIMEOUT:?}; restarting");
            servers.clear();
            servers = self.start_servers(&groups)?;
        }
        let mut server_pids = vec![Vec::new(); addresses.len()];
        for (node_index, process) in &servers {
            server_pids[*node_index].push(process.0.id());
        }
        if self.scenario.has_devices {
            let group = &groups[0];
            self.retry_until_ready(STARTUP_TIMEOUT, async || {
                nats_mqtt::prepare_broker(group).await
            })
            .await?;
            let generator =
                nats_mqtt::start_generator(group, &self.scenario.workload, group_count)?;
            return Ok(RunningSystem { generator, server_pids, _processes: Box::new(servers) });
        }
        let owners = try_join_all(groups.iter().map(|group| self.start_owner(group))).await?;
        let generator = LoadGenerator::start(&self.scenario.workload, || {
            Ok(OwnerTarget::new(groups.iter().map(|group| group.owner_address)))
        })?;
        Ok(RunningSystem { generator, server_pids, _processes: Box::new((servers, owners)) })
    }

    /// Returns each process with the index of its node.
    fn start_servers(&self, groups: &[Group]) -> Result<Vec<(usize, Process)>> {
        let (mut servers, mut names) = (Vec::new(), std::collections::HashSet::new());
        for group in groups {
            for member in group.members.iter().filter(|member| names.insert(&member.name)) {
                servers.push((member.node_index, self.start_server(groups, group, member)?));
            }
        }
        Ok(servers)
    }

    fn start_server(&self, groups: &[Group], group: &Group, member: &Member) -> Result<Process> {
        let data_directory = self.machines.directory.path().join(&member.name);
        let (program, arguments) = match self.peer {
            Peer::Etcd => ("etcd", etcd::build_arguments(group, member, &data_directory)),
            Peer::Nats => {
                let config = nats::build_config(groups, member, &data_directory, self.scenario);
                let config_path = data_directory.with_extension("conf");
                std::fs::write(&config_path, config)?;
                ("nats-server", vec![format!("--config={}", config_path.display())])
            }
        };
        let mut command =
            self.build_command(self.machines.build_server_prefix(member.node_index))?;
        command.arg(self.options.peer_directory.join(program)).args(arguments);
        Ok(Process(command.spawn()?))
    }

    /// Waits for the leader of `group`, then starts the owner and waits until it listens.
    async fn start_owner(&self, group: &Group) -> Result<Process> {
        self.retry_until_ready(STARTUP_TIMEOUT, async || match self.peer {
            Peer::Etcd => etcd::prepare_group(group).await,
            Peer::Nats => nats::prepare_group(group).await,
        })
        .await?;
        let leader = &group.members[0];
        let (member, attempt_timeout_ms) = match self.scenario.fault_signal {
            Some(_) if leader.node_index == 0 => (&group.members[1], FAILOVER_ATTEMPT_TIMEOUT_MS),
            _ => (leader, ATTEMPT_TIMEOUT_MS),
        };
        let mut command = self.build_command(self.machines.build_link_prefix(leader.node_index))?;
        command.arg(std::env::current_exe()?).arg("owner").args([
            format!("{:?}", self.peer).to_lowercase(),
            group.owner_address.to_string(),
            member.client_address.to_string(),
            group.index.to_string(),
            (self.scenario.state_kib << 10).to_string(),
            attempt_timeout_ms.to_string(),
        ]);
        let process = Process(command.spawn()?);
        let connect_to_owner = async || Ok(TcpStream::connect(group.owner_address).await?);
        self.retry_until_ready(STARTUP_TIMEOUT, connect_to_owner).await?;
        Ok(process)
    }

    /// Returns a command whose process the kernel kills when this one exits.
    fn build_command(&self, prefix: Vec<String>) -> Result<Command> {
        let log_file = File::options().create(true).append(true).open(self.get_log_path())?;
        let mut command = Command::new("setpriv");
        command.arg("--pdeathsig=KILL").args(prefix).stdout(Stdio::null()).stderr(log_file);
        Ok(command)
    }

    fn get_log_path(&self) -> std::path::PathBuf {
        self.machines.directory.path().join("peers.log")
    }

    async fn retry_until_ready<T>(
        &self,
        timeout: Duration,
        operation: impl AsyncFn() -> Result<T>,
    ) -> Result<()> {
        let deadline = Instant::now() + timeout;
        loop {
            let attempt = tokio::time::timeout(10 * POLL_INTERVAL, operation()).await;
            let Err(error) = attempt.unwrap_or_else(|error| Err(error.into())) else {
                return Ok(());
            };
            if Instant::now() > deadline {
                let log = std::fs::read_to_string(self.get_log_path())?;
                let last_line = log.lines().last().unwrap_or_default();
                let peer = self.peer;
                return Err(error.context(format!("{peer:?} is not ready; it logged: {last_line}")));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Returns the first of `PORT_COUNT` consecutive loopback ports that are not in use.
fn find_free_ports() -> Result<u16> {
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    std::iter::repeat_with(|| rand::random_range(FIRST_PORTS))
        .take(FIRST_PORTS.len())
        .find(|&first_port| (first_port..first_port + PORT_COUNT).all(is_free))
        .with_context(|| format!("{FIRST_PORTS:?} has no {PORT_COUNT} consecutive free ports"))
}
