//! Runs a graph of cells under faults until it is idle, and checks what became of every send.

use cellswarm_types::*;

use super::cell_type::*;
use crate::cluster::*;

/// No cell has counted anything for this long in a graph that has stopped.
const PROGRESS_TIMEOUT_S: u64 = 150;
const FAULT_DURATION_MS: u64 = 12_000;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// The nodes whose bits are set reach only each other.
    Partition(u16),
    /// The node loses power, and restarts when the fault ends.
    Crash(usize),
    /// The node continues when the fault ends.
    Pause(usize),
}

#[derive(Debug, Default)]
pub struct Graph {
    pub plans: Vec<CellPlan>,
    /// The first of each cell's five consecutive nodes.
    pub first_nodes: Vec<usize>,
    /// One follows the other, and the first precedes the load.
    pub faults: Vec<Fault>,
}

#[derive(Debug, Default)]
pub struct Summary {
    pub sent_count: u32,
    /// The sends that failed at their destination.
    pub cycle_failure_count: usize,
    /// The sends that failed at their source.
    pub refusal_count: usize,
    pub was_deadlock_reported: bool,
    pub duration_s: u64,
}

impl Graph {
    fn is_reachable(&self, from: usize, to: usize) -> bool {
        let mut reached = vec![from];
        for position in 0..self.plans.len() {
            let Some(&index) = reached.get(position) else { break };
            for destination in &self.plans[index].destinations {
                if !reached.contains(destination) {
                    reached.push(*destination);
                }
            }
        }
        reached.contains(&to)
    }

    fn has_cycle(&self) -> bool {
        let mut plans = self.plans.iter().enumerate();
        plans.any(|(index, plan)| plan.destinations.iter().any(|&to| self.is_reachable(to, index)))
    }

    /// True if a cycle through the cell `index` can make more sends than it receives.
    fn is_amplifying(&self, index: usize) -> bool {
        self.plans.iter().enumerate().any(|(other, plan)| {
            plan.factor > 1 && self.is_reachable(index, other) && self.is_reachable(other, index)
        })
    }

    fn create_cluster(&self) -> ScriptedCluster {
        let mut cluster = ScriptedCluster::new();
        for (index, (plan, first_node)) in
            std::iter::zip(&self.plans, &self.first_nodes).enumerate()
        {
            let request = create_call(&get_cell_name(index), "configure", codec::encode(plan));
            for node in &mut cluster.nodes {
                let target = (0..5).map(|offset| get_replica((first_node + offset) % NODE_COUNT));
                node.environment.cell_targets.insert(request.cell.id(), target.collect());
            }
            cluster.execute_request(0, request).unwrap();
        }
        cluster.run_for(2000);
        for index in 0..self.plans.len() {
            cluster.execute_request(0, create_call(&get_cell_name(index), "start", "")).unwrap();
        }
        cluster
    }

    /// Clients add their load for 1 s. A cell counts the requests that it accepts.
    fn submit_client_load(&self, cluster: &mut ScriptedCluster) {
        for run_index in 0..20 {
            for (index, plan) in self.plans.iter().enumerate() {
                let Some((origin, _)) = plan.load.filter(|load| run_index < load.1) else {
                    continue;
                };
                let kind = SenderKind::Connection { issued_at_s: 0, predecessor: None };
                let message_id = match origin {
                    Origin::Call => None,
                    Origin::Publish => {
                        Some(MessageId { kind, ..MessageId::new(SenderId(1), run_index.into()) })
                    }
                    _ => continue,
                };
                let request =
                    Request { message_id, ..create_call(&get_cell_name(index), "load", "") };
                cluster.submit_request(self.first_nodes[index], request);
            }
            cluster.run_for(50);
        }
    }

    /// Panics if the graph breaks a promise of docs/cells.md.
    pub fn run_and_check(&self) -> Summary {
        let (cluster, mut summary) = (&mut self.create_cluster(), Summary::default());
        self.faults.first().inspect(|fault| fault.start_fault(cluster));
        self.submit_client_load(cluster);
        for fault in &self.faults {
            fault.start_fault(cluster);
            cluster.run_for(FAULT_DURATION_MS);
            fault.end_fault(cluster);
        }
        let counters = self.wait_until_idle(cluster, &mut summary);
        for (index, cell_counters) in counters.iter().enumerate() {
            self.check_cell(index, &counters);
            let failures = &cell_counters.failures;
            summary.sent_count += cell_counters.sent.values().sum::<u32>();
            summary.cycle_failure_count += failures.iter().filter(|failure| failure.2).count();
            summary.refusal_count += failures.iter().filter(|failure| !failure.2).count();
        }
        assert!(!is_deadlock_reported(cluster), "an idle graph is reported as deadlocked");
        assert!(self.has_cycle() || !summary.was_deadlock_reported, "false report of a deadlock");
        summary
    }

    fn wait_until_idle(
        &self,
        cluster: &mut ScriptedCluster,
        summary: &mut Summary,
    ) -> Vec<Counters> {
        let (mut last_counters, mut progress_time_s) = (Vec::new(), 0);
        loop {
            for _ in 0..100 {
                cluster.run_for(10);
                summary.was_deadlock_reported |= is_deadlock_reported(cluster);
            }
            summary.duration_s += 1;
            let cells: Option<Vec<_>> =
                (0..self.plans.len()).map(|index| read_cell(cluster, index)).collect();
            let (descriptions, counters): (Vec<_>, Vec<_>) = cells.into_iter().flatten().unzip();
            for error in descriptions.iter().flat_map(|cell| &cell.errors) {
                assert!(error.method != "stop", "a stop was blocked: {error:?}");
            }
            if !counters.is_empty() && counters != last_counters {
                (last_counters, progress_time_s) = (counters, summary.duration_s);
            } else if !counters.is_empty()
                && descriptions.iter().all(|cell| cell.outbox_count == 0 && cell.timers.is_empty())
            {
                return counters;
            }
            let outbox_counts: Vec<_> = descriptions.iter().map(|cell| cell.outbox_count).collect();
            assert!(
                summary.duration_s - progress_time_s < PROGRESS_TIMEOUT_S,
                "the graph has stopped, with outboxes of {outbox_counts:?}"
            );
        }
    }

    fn check_cell(&self, index: usize, counters: &[Counters]) {
        let (plan, own) = (&self.plans[index], &counters[index]);
        assert_eq!(own.reordered_count, 0, "cell {index} got sends twice or out of order");
        assert_eq!(own.stop_count, count_expected_stops(plan), "stops of cell {index}");
        for (&destination, &sent_count) in &own.sent {
            let received_count =
                counters[destination].received.get(&index).map_or(0, |entry| entry.0);
            let failed_count =
                own.failures.iter().filter(|failure| failure.0 == destination).count();
            assert_eq!(
                sent_count,
                received_count + failed_count as u32,
                "sends from {index} to {destination} were lost without a report"
            );
        }
        assert_eq!(own.missing_reply_count, 0, "callbacks of cell {index}");
        for &(destination, origin, has_left) in &own.failures {
            let is_allowed = match origin {
                _ if has_left => self.is_reachable(destination, index) && self.is_amplifying(index),
                // Only a fault or a deadlock stalls a destination.
                Origin::RepeatingTimer | Origin::OneShotTimer | Origin::Callback => {
                    !self.faults.is_empty() || self.has_cycle()
                }
                Origin::Call
                | Origin::Publish
                | Origin::Forward
                | Origin::Stop
                | Origin::Report => false,
            };
            let side = if has_left { "destination" } else { "source" };
            assert!(
                is_allowed,
                "a send of {origin:?} from {index} to {destination} failed at its {side}"
            );
        }
    }
}

impl Fault {
    fn start_fault(self, cluster: &mut ScriptedCluster) {
        match self {
            Self::Partition(side) => cluster.set_filter(move |from, to, _| {
                if (side >> from ^ side >> to) & 1 == 0 { Action::Deliver } else { Action::Drop }
            }),
            Self::Crash(index) | Self::Pause(index) => {
                cluster.nodes[index].is_running = false;
                cluster.set_status(index, PeerStatus::Down);
            }
        }
    }

    fn end_fault(self, cluster: &mut ScriptedCluster) {
        match self {
            Self::Partition(_) => return cluster.set_filter(|_, _, _| Action::Deliver),
            Self::Crash(index) => cluster.restart_node(index),
            Self::Pause(index) => cluster.nodes[index].is_running = true,
        }
        (0..NODE_COUNT).for_each(|index| cluster.set_status(index, PeerStatus::Stable));
    }
}

fn is_deadlock_reported(cluster: &ScriptedCluster) -> bool {
    cluster.nodes.iter().any(|node| !node.protocol.get_statistics().deadlocked_cells.is_empty())
}

/// Returns `None` while the cell is unavailable.
fn read_cell(cluster: &mut ScriptedCluster, index: usize) -> Option<(CellDescription, Counters)> {
    let name = get_cell_name(index);
    let description = cluster.execute_request(0, create_request(&name, Operation::Inspect)).ok()?;
    let state = cluster.execute_request(0, create_call(&name, "get", "")).ok()?;
    Some((description.decode_body().unwrap(), state.decode_body::<CellState>().unwrap().counters))
}
