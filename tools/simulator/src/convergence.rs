//! The state that a swarm must reach by itself once faults and load have ended.

use std::collections::BTreeMap;
use std::time::Duration;

use cellswarm_checker::NodeIndex;
use cellswarm_protocol::ReplicaSummary;
use cellswarm_types::{CellName, PeerStatus, ReplicaId, Section, Table, ValueStatus};

use crate::Simulation;

/// Exceeds the time for which a member in a crash loop or in hold-down gets no cells back.
pub(crate) const MAX_STARTING_PERIOD: Duration = Duration::from_secs(400);

type Replicas = BTreeMap<NodeIndex, ReplicaSummary>;

/// Returns the state of each cell, or a description of what has not converged.
pub(crate) fn check_convergence(
    simulation: &Simulation,
) -> Result<BTreeMap<CellName, Table>, String> {
    check_membership(simulation)?;
    let directories = (0..simulation.parameters.directory_count).map(CellName::new_directory);
    let mut cells: BTreeMap<_, _> = directories.map(|name| (name, Replicas::new())).collect();
    for (node, process) in simulation.list_processes() {
        if process.runtime.get_statistics().unsynced_bytes > 0 {
            return Err(format!("a log is not idle: node {node} has unsynced records"));
        }
        for replica in process.runtime.list_replicas() {
            cells.entry(replica.header.name.clone()).or_default().insert(node, replica);
        }
    }
    for (cell, replicas) in &cells {
        check_replicas(simulation, cell, replicas).map_err(|cause| {
            let lines = replicas.iter().map(|(node, replica)| {
                format!("\n  node {node} ({}): {replica:?}", get_replica_id(simulation, *node))
            });
            format!("{cause}: {cell} ({}){}", cell.id(), lines.collect::<String>())
        })?;
    }
    let request_count = simulation.sum_statistic(|statistics| {
        statistics.pending_request_count + statistics.held_request_count
    });
    if request_count > 0 || simulation.clients.has_pending_attempts() {
        return Err(format!("requests are unanswered: the nodes hold {request_count}"));
    }
    cells
        .iter()
        .map(|(cell, replicas)| Ok((cell.clone(), load_state(simulation, cell, replicas)?)))
        .collect()
}

/// Returns a cell whose host is not its preferred member, even if that member is `Starting`.
pub(crate) fn find_cell_on_fallback_host(simulation: &Simulation) -> Option<CellName> {
    simulation.list_processes().find_map(|(node, process)| {
        let mut hosted = process.runtime.list_replicas().filter(|replica| replica.is_host);
        let host = get_replica_id(simulation, node);
        hosted
            .find(|replica| replica.header.config.members[0] != host)
            .map(|replica| replica.header.name)
    })
}

fn get_replica_id(simulation: &Simulation, node: NodeIndex) -> ReplicaId {
    simulation.nodes[node].profile.replica
}

fn check_membership(simulation: &Simulation) -> Result<(), String> {
    for (observer, _) in simulation.list_processes() {
        for (index, node) in simulation.nodes.iter().enumerate() {
            let status = simulation.get_membership(observer).get_peer_status(node.profile.replica);
            if status.is_alive() != node.process.is_some() {
                return Err(format!(
                    "a member table is wrong: node {observer} has node {index} as {status:?}"
                ));
            }
            // A cell of the next phase could otherwise start with a destroyed replica.
            let member = simulation.get_membership(observer).get_member(node.profile.replica);
            if !status.is_alive() && member.is_some_and(|member| member.is_in_placement()) {
                return Err(format!(
                    "a member table is wrong: node {observer} still places cells on node {index}"
                ));
            }
        }
    }
    Ok(())
}

fn check_replicas(
    simulation: &Simulation,
    cell: &CellName,
    replicas: &Replicas,
) -> Result<(), &'static str> {
    let hosts: Vec<_> = replicas.iter().filter(|(_, replica)| replica.is_host).collect();
    let [(&host, ReplicaSummary { header, current_voters, .. })] = hosts[..] else {
        return Err("a cell does not have exactly one host");
    };
    let members = &header.config.members;
    let is_target =
        |(node, _)| simulation.get_membership(node).select_move_target(cell, members) == *members;
    // A member that has restarted repeatedly stays `Starting` for minutes, and one that has degraded repeatedly `Degraded`.
    let status = simulation.get_membership(host).get_peer_status(members[0]);
    let is_host_preferred = get_replica_id(simulation, host) == members[0]
        || matches!(status, PeerStatus::Starting | PeerStatus::Degraded);
    let conditions = [
        (simulation.list_processes().all(is_target), "a cell is not on its target"),
        (
            replicas.values().all(|replica| replica.header == *header),
            "the records of a cell differ",
        ),
        (replicas.len() == simulation.parameters.replica_count, "a member has no record"),
        (current_voters.len() == replicas.len(), "a host considers a current follower lagging"),
        (is_host_preferred, "the preferred member is not the host"),
        (
            matches!(
                header.status,
                ValueStatus::Idle | ValueStatus::IdleWithErrors | ValueStatus::Deleted
            ),
            "a cell has timers, sends or a seal pending",
        ),
    ];
    conditions.into_iter().find(|(is_met, _)| !is_met).map_or(Ok(()), |(_, cause)| Err(cause))
}

/// Asserts that `replicas`, whose headers are equal, store equal values.
fn load_state(
    simulation: &Simulation,
    cell: &CellName,
    replicas: &Replicas,
) -> Result<Table, String> {
    let holders = simulation.list_processes().filter(|(node, _)| replicas.contains_key(node));
    let mut values = Vec::new();
    for (node, process) in holders {
        let value = process.disk.store.load_value(cell.id()).expect("the store is intact");
        if value.is_none() && process.disk.may_have_damaged_values {
            return Err(format!("a damaged value is not repaired: {cell} on node {node}"));
        }
        values.push(value);
    }
    values.dedup();
    let [Some(value)] = &values[..] else {
        panic!("divergence: replicas of {cell} store different values under one value ID");
    };
    Ok(value[Section::State].clone())
}
