//! Injects and ends the faults of nodes, and records them in the history.

use std::time::Duration;

use anyhow::{Result, bail};
use cellswarm_checker::{HostFailure, NodeIndex, NodeOutage, QuorumLoss};
use cellswarm_fault_disk::DiskFault;
use cellswarm_launcher::Signal;
use cellswarm_types::{CellName, Timestamp};
use tokio::net::TcpStream;

use crate::{Testbed, wait_until};

/// The end of an outage that is still in progress.
const OPEN_END: Timestamp = Timestamp(u64::MAX);
const START_POLL_INTERVAL: Duration = Duration::from_millis(2);
const START_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeFault {
    /// SIGKILL: connections close, and unsynced writes survive.
    Kill,
    /// SIGSTOP.
    Pause,
    /// The process stops without closing any connection, and its disk loses unsynced writes.
    PowerLoss,
    /// The process keeps running.
    Disk(DiskFault),
}

impl Testbed {
    pub fn list_healthy_nodes(&self) -> Vec<NodeIndex> {
        self.list_healthy_nodes_except(&[])
    }

    pub fn list_healthy_nodes_except(&self, excluded: &[NodeIndex]) -> Vec<NodeIndex> {
        (0..self.nodes.len())
            .filter(|node| self.nodes[*node].fault.is_none() && !excluded.contains(node))
            .collect()
    }

    /// Returns the healthy nodes in the power domain of `node`.
    pub fn list_power_domain(&self, node: NodeIndex) -> Vec<NodeIndex> {
        let get_power = |node: NodeIndex| &self.cluster.nodes[node].options.power;
        self.list_healthy_nodes()
            .into_iter()
            .filter(|&other| get_power(other) == get_power(node))
            .collect()
    }

    pub fn inject_fault(&mut self, nodes: &[NodeIndex], fault: NodeFault) -> Result<()> {
        self.check_processes()?;
        self.print_step(format!("{fault:?} at node indexes {nodes:?}"));
        for &node in nodes {
            if !matches!(fault, NodeFault::Disk(_)) {
                let interval = self.clients.get_time()..OPEN_END;
                self.clients.lock_history().node_outages.push(NodeOutage { node, interval });
            }
            let (process, state) = (&mut self.cluster.nodes[node], &mut self.nodes[node]);
            state.fault = Some(fault);
            match fault {
                NodeFault::Kill => {
                    state.disk.set_fault(None);
                    process.kill_process();
                }
                NodeFault::Pause => process.send_signal(Signal::STOP)?,
                NodeFault::PowerLoss => {
                    process.send_signal(Signal::STOP)?;
                    state.disk.lose_power()?;
                }
                NodeFault::Disk(disk_fault) => state.disk.set_fault(Some(disk_fault)),
            }
        }
        Ok(())
    }

    /// Injects `fault`, then measures the failover of every cell, busy or idle, that `nodes` hosted.
    /// The idle cells get no request during the `idle_time` before the fault.
    pub async fn fail_hosts(
        &mut self,
        nodes: &[NodeIndex],
        fault: NodeFault,
        idle_time: Duration,
    ) -> Result<()> {
        let cells = self.list_hosted_cells(nodes).await?;
        tokio::time::sleep(idle_time).await;
        self.inject_fault(nodes, fault)?;
        self.measure_failover(&cells).await
    }

    /// Records that the hosts of `cells` have just failed, and writes to each cell.
    pub async fn measure_failover(&self, cells: &[CellName]) -> Result<()> {
        let time = self.clients.get_time();
        let failures = cells.iter().map(|cell| HostFailure { cell: cell.clone(), time });
        self.clients.lock_history().host_failures.extend(failures);
        self.write_to_cells(cells).await
    }

    /// Records that from `start_time` until now, `ingresses` could reach no majority of `cell`.
    pub fn record_quorum_loss(
        &self,
        cell: &CellName,
        ingresses: &[NodeIndex],
        start_time: Timestamp,
    ) {
        let interval = start_time..self.clients.get_time();
        let loss = QuorumLoss { cell: cell.clone(), ingresses: ingresses.to_vec(), interval };
        self.clients.lock_history().quorum_losses.push(loss);
    }

    /// Kills `nodes` for good.
    pub fn destroy_nodes(&mut self, nodes: &[NodeIndex]) -> Result<()> {
        nodes.iter().for_each(|&node| self.nodes[node].is_destroyed = true);
        self.inject_fault(nodes, NodeFault::Kill)
    }

    /// Ends the faults of `nodes`, and waits until each accepts connections.
    pub async fn restore_nodes(&mut self, nodes: &[NodeIndex]) -> Result<()> {
        self.print_step(format!("restoring node indexes {nodes:?}"));
        for &node in nodes {
            let (process, state) = (&mut self.cluster.nodes[node], &mut self.nodes[node]);
            match state.fault.take() {
                Some(NodeFault::Kill | NodeFault::PowerLoss) => {
                    process.kill_process();
                    state.disk.set_fault(None);
                    process.start_process()?;
                }
                Some(NodeFault::Pause) => process.send_signal(Signal::CONT)?,
                Some(NodeFault::Disk(_)) | None => state.disk.set_fault(None),
            }
        }
        for &node in nodes {
            tokio::time::timeout(START_TIMEOUT, self.wait_for_listener(node)).await??;
            // A connection from before the restart must not fail an attempt after the outage.
            self.clients.add_node(node, &self.cluster.nodes[node].url(), self.cluster.token())?;
            let (now, outages) =
                (self.clients.get_time(), &mut self.clients.lock_history().node_outages);
            for outage in outages.iter_mut().filter(|outage| outage.node == node) {
                outage.interval.end = outage.interval.end.min(now);
            }
        }
        Ok(())
    }

    async fn wait_for_listener(&mut self, node: NodeIndex) -> Result<()> {
        let address = self.get_process(node).http_address();
        while TcpStream::connect(address).await.is_err() {
            self.check_processes()?;
            tokio::time::sleep(START_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Starts the killed `node`, expects it to exit with a failure, and returns its output.
    pub async fn start_failing_node(&mut self, node: NodeIndex) -> Result<String> {
        let process = self.get_process(node);
        let earlier_length = std::fs::read(process.log_path()).map_or(0, |log| log.len());
        process.start_process()?;
        wait_until("the node exits with a failure", async || {
            Ok(process.poll_exit().is_some_and(|status| !status.success()))
        })
        .await?;
        Ok(std::fs::read_to_string(process.log_path())?.split_off(earlier_length))
    }

    /// Heals the network and restores every node that is not destroyed.
    pub async fn end_all_faults(&mut self) -> Result<()> {
        self.network.heal_links();
        let is_restorable =
            |&node: &NodeIndex| self.nodes[node].fault.is_some() && !self.nodes[node].is_destroyed;
        self.restore_nodes(&Vec::from_iter((0..self.nodes.len()).filter(is_restorable))).await
    }

    /// Fails if a node has exited by itself.
    pub(crate) fn check_processes(&mut self) -> Result<()> {
        for (process, state) in self.cluster.nodes.iter_mut().zip(&self.nodes) {
            if let Some(status) = process.poll_exit().filter(|_| !state.is_destroyed) {
                bail!(
                    "{} exited unexpectedly ({status}); see {}",
                    process.options.name,
                    process.log_path().display()
                );
            }
        }
        Ok(())
    }
}
