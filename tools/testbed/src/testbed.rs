//! Starts a cluster under load, with a proxy on every link and a FUSE disk under every node, and
//! checks the recorded history at the end.

use std::fmt::Display;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use cellswarm_checker::{Command, Limits, NodeIndex, Operation, Report, Workload, check_history};
use cellswarm_client::{Client, ClientConfig};
use cellswarm_examples::{FAULTY, KV, TICKER};
use cellswarm_fault_disk::{DiskFault, FaultDisk};
use cellswarm_launcher::{ClusterOptions, LocalCluster, NodeOptions, NodeProcess};
use cellswarm_types::{CellName, Timestamp};
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::RngExt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::{Clients, DataDirectory, Network, NodeFault};

const SYNC_DELAY_MS: std::ops::RangeInclusive<u64> = 3..=15;
const MAX_CONCURRENT_DELIVERIES: usize = 32;

#[derive(Clone, Debug)]
pub struct TestbedOptions {
    /// The path of the `cellswarm` binary.
    pub binary: PathBuf,
    pub node_count: usize,
    /// The number of cells under load, and also the number of idle cells.
    pub cell_count: usize,
    pub messages_per_second: u32,
    /// `None` keeps the nodes' default.
    pub grace_period: Option<Duration>,
    /// Seeds the workload and the faults. The timing of real processes is not reproducible.
    pub seed: u64,
}

pub(crate) struct NodeState {
    pub disk: FaultDisk,
    pub fault: Option<NodeFault>,
    /// True if the node never returns.
    pub is_destroyed: bool,
}

pub struct Testbed {
    pub clients: Clients,
    pub network: Network,
    /// The cells under load, busiest first.
    pub cells: Vec<CellName>,
    /// Cells that got one message at the start.
    pub idle_cells: Vec<CellName>,
    pub(crate) options: TestbedOptions,
    /// Declared before `nodes`, so that the processes exit before their disks are unmounted.
    pub(crate) cluster: LocalCluster,
    pub(crate) nodes: Vec<NodeState>,
    directory: PathBuf,
}

/// Returns the names `kv/PREFIX-0` to `kv/PREFIX-(count - 1)`.
pub fn create_cell_names(prefix: &str, count: usize) -> Vec<CellName> {
    let create_name = |index| CellName::new("kv", &format!("{prefix}-{index}"));
    (0..count).map(|index| create_name(index).expect("prefix is a valid name")).collect()
}

impl Testbed {
    /// Runs `scenario` on a new cluster under load, ends all faults, reads every key and checks the
    /// history. On any failure the nodes' logs and the history are kept, and the error names them.
    pub async fn run_scenario(
        options: TestbedOptions,
        scenario: impl AsyncFnOnce(&mut Self) -> Result<()>,
    ) -> Result<Report> {
        // Each HTTP request to a paused node holds a file descriptor.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let directory = tempfile::Builder::new().prefix("cellswarm-testbed-").tempdir()?.keep();
        println!("node logs: {}", directory.display());
        let mut testbed = Self::new(options, directory.clone())?;
        let result = testbed.run_under_load(scenario).await;
        let history = testbed.clients.lock_history().clone();
        drop(testbed);
        let report = check_history(&history, &Limits::default());
        if result.is_ok() && report.is_valid() {
            std::fs::remove_dir_all(&directory)?;
            return Ok(report);
        }
        std::fs::write(directory.join("history.json"), serde_json::to_vec(&history)?)?;
        let summary = format!("see the logs and history in {}\n{report}", directory.display());
        Err(result.err().unwrap_or_else(|| anyhow!("a promise was violated")).context(summary))
    }

    fn new(options: TestbedOptions, directory: PathBuf) -> Result<Self> {
        let binary = &options.binary;
        ensure!(binary.is_file(), "{} does not exist; run `cargo build` first", binary.display());
        let types = vec![("kv", KV), ("faulty", FAULTY), ("ticker", TICKER)];
        Ok(Self {
            clients: Clients::new(),
            network: Network::new(options.seed),
            cells: create_cell_names("busy", options.cell_count),
            idle_cells: create_cell_names("idle", options.cell_count),
            cluster: LocalCluster::new(ClusterOptions {
                types,
                ..ClusterOptions::new(binary, &directory, 0)
            })?,
            nodes: Vec::new(),
            options,
            directory,
        })
    }

    async fn run_under_load(
        &mut self,
        scenario: impl AsyncFnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.start_cluster().await.context("cannot start the cluster")?;
        let TestbedOptions { messages_per_second, seed, .. } = self.options;
        let load = self.clients.start_mixed_load(
            self.create_library_client()?,
            self.cells.clone(),
            messages_per_second,
            seed,
        );
        tokio::time::sleep(Duration::from_secs(1)).await;
        self.print_step("the scenario starts");
        // A failed scenario also gets its final reads, so that the verdict on durability is true.
        let result = scenario(self).await.and(self.end_all_faults().await);
        load.stop_sending().await;
        let result = self.check_processes().and(result);
        let final_reads = Workload::list_final_reads(&self.clients.lock_history().messages);
        result.and(self.deliver_commands(final_reads).await)
    }

    async fn start_cluster(&mut self) -> Result<()> {
        for index in 0..self.options.node_count {
            self.configure_node(NodeOptions::new(index)).await?;
        }
        self.cluster.start_swarm().await?;
        for (node, process) in self.cluster.nodes.iter().enumerate() {
            self.clients.add_node(node, &process.url(), self.cluster.token())?;
        }
        self.write_to_cells(&self.list_all_cells()).await
    }

    async fn configure_node(&mut self, mut options: NodeOptions) -> Result<NodeIndex> {
        let node = self.nodes.len();
        let seed = self.options.seed.wrapping_add(node as u64);
        let disk = FaultDisk::mount(&self.directory.join(format!("disk-{}", node + 1)), seed)?;
        disk.set_sync_delay(Box::new(|random| {
            Duration::from_millis(random.random_range(SYNC_DELAY_MS))
        }));
        options.data_directory = disk.mount_point().join("data");
        options.join_addresses = Some(self.network.list_proxy_addresses());
        self.nodes.push(NodeState { disk, fault: None, is_destroyed: false });
        self.cluster.add_nodes([options])?;
        if let Some(grace_period) = self.options.grace_period {
            self.set_flag(node, "--grace-period-seconds", grace_period.as_secs());
        }
        self.assign_new_address(node).await?;
        Ok(node)
    }

    /// Adds a stopped node in the power domain, rack and zone of `sibling`. Start it with
    /// [`Self::restore_nodes`].
    pub async fn add_node(&mut self, sibling: NodeIndex) -> Result<NodeIndex> {
        let NodeOptions { power, rack, zone, .. } = self.get_process(sibling).options.clone();
        let node = self
            .configure_node(NodeOptions { power, rack, zone, ..NodeOptions::new(self.nodes.len()) })
            .await?;
        self.inject_fault(&[node], NodeFault::Kill)?;
        self.clients.add_node(node, &self.cluster.nodes[node].url(), self.cluster.token())?;
        Ok(node)
    }

    /// Closes the address of `node`, and returns the one that it advertises from its next start.
    pub async fn assign_new_address(&mut self, node: NodeIndex) -> Result<std::net::SocketAddr> {
        let address =
            self.network.attach_node(node, self.cluster.nodes[node].listen_address()).await?;
        self.set_flag(node, "--advertise", address);
        Ok(address)
    }

    /// Sets a flag of `cellswarm node` for the next start of `node`.
    pub fn set_flag(&mut self, node: NodeIndex, flag: &str, value: impl Display) {
        let arguments = &mut self.get_process(node).options.extra_arguments;
        arguments.retain(|argument| !argument.starts_with(&format!("{flag}=")));
        arguments.push(format!("{flag}={value}"));
    }

    pub fn get_process(&mut self, node: NodeIndex) -> &mut NodeProcess {
        &mut self.cluster.nodes[node]
    }

    pub fn get_disk(&self, node: NodeIndex) -> &FaultDisk {
        &self.nodes[node].disk
    }

    pub fn get_data_directory(&self, node: NodeIndex) -> DataDirectory<'_> {
        DataDirectory { path: self.cluster.nodes[node].data_directory(), disk: self.get_disk(node) }
    }

    /// Returns a client with default settings and the URLs of all nodes.
    pub fn create_library_client(&self) -> Result<Client> {
        Ok(Client::new(self.build_client_config())?)
    }

    pub fn build_client_config(&self) -> ClientConfig {
        self.cluster.build_client_config()
    }

    pub fn list_all_cells(&self) -> Vec<CellName> {
        [&self.cells[..], &self.idle_cells].concat()
    }

    /// Gets one write acknowledged by each of `cells`.
    pub async fn write_to_cells(&self, cells: &[CellName]) -> Result<()> {
        self.deliver_commands(
            cells.iter().map(|cell| Command::new(cell, "probe", Operation::Add(1))).collect(),
        )
        .await
    }

    async fn deliver_commands(&self, commands: Vec<Command>) -> Result<()> {
        let ingresses = self.list_healthy_nodes();
        let deliveries =
            stream::iter(commands).map(|command| self.clients.deliver_command(command, &ingresses));
        deliveries.buffer_unordered(MAX_CONCURRENT_DELIVERIES).map_ok(drop).try_collect().await
    }

    /// Prints `description` with the time on the history's clock.
    pub fn print_step(&self, description: impl Display) {
        println!(
            "{:9.3} s  {description}",
            (self.clients.get_time() - Timestamp::default()).as_secs_f64()
        );
    }
}

impl Drop for Testbed {
    /// A process that waits for a stalled disk cannot be killed.
    fn drop(&mut self) {
        self.nodes.iter().for_each(|node| node.disk.set_fault(Some(DiskFault::Offline)));
    }
}
