//! Injects a fault during a dose, and measures when each affected cell answers again.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cellswarm_client::{CellName, Client, ClientConfig};
use cellswarm_launcher::{ClusterOptions, LocalCluster, Network, Signal};
use futures_util::future::try_join_all;
use serde::Serialize;

use super::farm::Bed;
use super::{POLL_INTERVAL, REQUEST_TIMEOUT};

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    Host,
    PowerDomain,
    Pause,
    Partition,
}

impl Fault {
    pub const ALL: [Self; 4] = [Self::Host, Self::PowerDomain, Self::Pause, Self::Partition];

    pub fn get_description(self) -> &'static str {
        match self {
            Self::Host => "Kill the host of a running pump",
            Self::PowerDomain => "Kill a whole power domain",
            Self::Pause => "Pause a host, then resume it",
            Self::Partition => "Partition a power domain from the other nodes, then heal",
        }
    }
}

pub struct Failover {
    pub node_indices: Vec<usize>,
    pub node_names: Vec<String>,
    /// For each cell that the nodes hosted, the time from the fault to the answer of a quorum read.
    pub durations: Vec<Duration>,
}

/// A cluster whose traffic between nodes crosses a proxy, so a partition needs no privileges.
pub struct FaultCluster {
    pub cluster: LocalCluster,
    network: Network,
}

impl FaultCluster {
    pub async fn start(options: ClusterOptions) -> Result<Self> {
        let (mut cluster, network) = (LocalCluster::new(options)?, Network::new(rand::random()));
        for (index, node) in cluster.nodes.iter_mut().enumerate() {
            node.options.join_addresses = Some(network.list_proxy_addresses());
            let address = network.attach_node(index, node.listen_address()).await?;
            node.options.extra_arguments.push(format!("--advertise={address}"));
        }
        cluster.start_swarm().await?;
        Ok(Self { cluster, network })
    }

    /// Returns a client of the nodes whose index satisfies `is_included`.
    pub fn create_client(&self, is_included: impl Fn(&usize) -> bool) -> Result<Client> {
        let nodes = &self.cluster.nodes;
        let urls = (0..nodes.len()).filter(is_included).map(|index| nodes[index].url());
        let defaults = ClientConfig::new(urls, self.cluster.token());
        Ok(Client::new(ClientConfig {
            timeout: REQUEST_TIMEOUT,
            use_direct_routing: false,
            ..defaults
        })?)
    }

    pub async fn inject_fault(&mut self, fault: Fault, beds: &[Bed]) -> Result<Failover> {
        let client = self.create_client(|_| true)?;
        let host_index = self.select_host(&client, beds).await?;
        let cells: Vec<_> = beds.iter().flat_map(|bed| &bed.cells).collect();
        let hosts = try_join_all(cells.iter().map(|cell| self.find_host(&client, cell))).await?;
        let nodes = &mut self.cluster.nodes;
        let is_affected = |&index: &usize| match fault {
            Fault::Host | Fault::Pause => index == host_index,
            Fault::PowerDomain | Fault::Partition => {
                nodes[index].options.power == nodes[host_index].options.power
            }
        };
        let node_indices: Vec<_> = (0..nodes.len()).filter(is_affected).collect();
        let node_names =
            node_indices.iter().map(|&index| nodes[index].options.name.clone()).collect();
        let fault_time = Instant::now();
        for &index in &node_indices {
            match fault {
                Fault::Host | Fault::PowerDomain => nodes[index].send_signal(Signal::KILL)?,
                Fault::Pause => nodes[index].send_signal(Signal::STOP)?,
                Fault::Partition => self.network.isolate_group(&node_indices),
            }
        }
        let client = self.create_client(|index| !node_indices.contains(index))?;
        let affected = cells.iter().zip(hosts).filter(|(_, host)| node_indices.contains(host));
        let durations = try_join_all(affected.map(async |(cell, _)| {
            let host = self.find_host(&client, cell).await?;
            ensure!(!node_indices.contains(&host), "{cell} reports a faulty node as its host");
            Ok(fault_time.elapsed())
        }))
        .await?;
        Ok(Failover { node_indices, node_names, durations })
    }

    /// Ends `fault`, and waits until its nodes are ready.
    pub async fn restore_nodes(&mut self, fault: Fault, node_indices: &[usize]) -> Result<()> {
        for &index in node_indices {
            match fault {
                Fault::Host | Fault::PowerDomain => self.cluster.nodes[index].start_process()?,
                Fault::Pause => self.cluster.nodes[index].send_signal(Signal::CONT)?,
                Fault::Partition => self.network.heal_links(),
            }
            self.create_client(|&other| other == index)?.wait_until_ready().await?;
        }
        Ok(())
    }

    /// Waits for a node that hosts a running pump and also serves the connection of a relay.
    async fn select_host(&self, client: &Client, beds: &[Bed]) -> Result<usize> {
        loop {
            for bed in beds.iter().filter(|bed| bed.is_pump_on()) {
                let host_index = self.find_host(client, &bed.cells[2]).await?;
                if beds.iter().any(|bed| bed.relay_node_index.get() == host_index) {
                    return Ok(host_index);
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn find_host(&self, client: &Client, cell: &CellName) -> Result<usize> {
        let info =
            client.inspect_cell(cell).await.with_context(|| format!("{cell} does not answer"))?;
        let index = self.cluster.nodes.iter().position(|node| node.options.name == info.host);
        index.with_context(|| format!("{cell} reports the unknown host {}", info.host))
    }
}
