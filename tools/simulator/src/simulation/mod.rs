//! The simulated swarm and its event loop. `control` injects faults, and `verification` ends a run.

mod control;
mod rules;
mod verification;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_checker::{Command, History, NodeIndex, Outcome};
use cellswarm_membership::{Genesis, Membership, MembershipError, PlacementRules};
use cellswarm_protocol::{ReplicaSummary, Statistics};
use cellswarm_runtime::StopReason;
use cellswarm_types::{CellName, CellResult, ClockReading, DegradationCause, Request, Timestamp};
pub use verification::Summary;

use crate::clients::Clients;
use crate::network::{Network, get_node_index};
use crate::node::{Input, Node, Outputs, Process};
use crate::random::Random;
use crate::relay::Relay;
use crate::subscribers::Subscribers;
use crate::true_clock::{START_TIME, TrueClock};
use crate::{Crash, Parameters, UplinkStatistics};

/// The timeout of a scripted attempt: the promised failover time.
const SCRIPTED_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Simulation {
    pub(crate) parameters: Parameters,
    pub(crate) now: Timestamp,
    pub(crate) nodes: Vec<Node>,
    pub(crate) network: Network,
    pub(crate) clients: Clients,
    subscribers: Subscribers,
    pub(crate) relay: Relay,
    /// The node that last logged a step of an activation, a transfer or a reconfiguration.
    pub(crate) transitioning_node: Option<NodeIndex>,
    /// The rules that the catalog has committed last.
    rules: Arc<PlacementRules>,
    true_clock: Rc<TrueClock>,
    random: Random,
    /// The fatal errors with which nodes have exited.
    exit_errors: Vec<(NodeIndex, MembershipError)>,
}

impl Simulation {
    /// Starts and initializes a swarm. No client is running yet.
    pub fn new(parameters: Parameters) -> Self {
        if let Ok(level) = std::env::var("CELLSWARM_TRACE") {
            let level: tracing::Level = level.parse().expect("CELLSWARM_TRACE is a log level");
            _ = tracing_subscriber::fmt().with_max_level(level).without_time().try_init();
        }
        tracing::info!(?parameters);
        let mut random = Random::new(parameters.seed);
        let mut simulation = Self {
            now: Timestamp(0),
            nodes: Vec::new(),
            network: Network::new(random.split_generator()),
            clients: Clients::new(&parameters, random.split_generator()),
            subscribers: Subscribers::new(Random::new(!parameters.seed)),
            relay: Relay::new(Random::new(parameters.seed.rotate_left(1))),
            transitioning_node: None,
            rules: Arc::default(),
            true_clock: Rc::default(),
            random,
            exit_errors: Vec::new(),
            parameters,
        };
        for _ in 0..simulation.parameters.node_count {
            simulation.add_node(|_| {});
        }
        simulation.initialize_swarm();
        simulation
    }

    fn initialize_swarm(&mut self) {
        let genesis = Arc::new(Genesis {
            swarm_id: self.random.draw_seed(),
            creation_time: START_TIME,
            replica_count: self.parameters.replica_count,
            directory_count: self.parameters.directory_count,
            members: self.nodes.iter().map(|node| node.profile.to_placement_member()).collect(),
        });
        self.wake_process(0).runtime.accept_genesis(genesis).expect("the genesis record is valid");
        self.wait_for_convergence();
    }

    pub fn now(&self) -> Timestamp {
        self.now
    }

    /// Starts the clients, the subscribers and the background network faults.
    pub fn start_load(&mut self) {
        self.network.parameters = self.parameters.network;
        self.clients.start_load(self.now);
        self.subscribers.start_subscribers(self.parameters.load.subscriber_count);
    }

    /// Stops the clients' new messages and retries, until the next [`Self::start_load`].
    pub fn pause_load(&mut self) {
        self.clients.stop_load();
    }

    pub fn set_message_interval(&mut self, mean_interval: Duration) {
        self.clients.parameters.mean_message_interval = mean_interval;
    }

    /// True if every subscriber to `cell` has received the event `id`.
    pub fn has_delivered_event(&self, cell: &CellName, id: u64) -> bool {
        self.subscribers.has_received(cell, id)
    }

    pub fn get_history(&self) -> &History {
        &self.clients.history
    }

    /// For declaring host failures and quorum losses to the checker.
    pub fn get_history_mut(&mut self) -> &mut History {
        &mut self.clients.history
    }

    /// Adds `command` to the history, and returns its message index. A message with `has_id` may
    /// be sent repeatedly, and running clients retry it.
    pub fn add_message(&mut self, command: Command, has_id: bool) -> usize {
        self.clients.add_message(command, has_id)
    }

    /// Starts one attempt to deliver a message.
    pub fn send_message(&mut self, ingress: NodeIndex, message_index: usize) {
        self.clients.send_message(
            self.now,
            &mut self.nodes,
            ingress,
            message_index,
            SCRIPTED_TIMEOUT,
        );
    }

    /// Makes one attempt to deliver a message that has no other attempt in progress.
    pub fn execute_message(&mut self, ingress: NodeIndex, message_index: usize) -> Outcome {
        let count_attempts =
            |simulation: &Self| simulation.get_history().messages[message_index].attempts.len();
        let attempt_index = count_attempts(self);
        self.send_message(ingress, message_index);
        let has_ended = self.run_until(2 * SCRIPTED_TIMEOUT, |simulation| {
            count_attempts(simulation) > attempt_index
        });
        assert!(
            has_ended,
            "liveness: node {ingress} did not end message {message_index} by its deadline"
        );
        self.get_history().messages[message_index].attempts[attempt_index].outcome.clone()
    }

    /// Makes one attempt to deliver `request`, which the history does not record.
    pub fn execute_request(&mut self, ingress: NodeIndex, request: Request) -> CellResult {
        self.clients.send_unrecorded_request(
            self.now,
            &mut self.nodes,
            ingress,
            request,
            SCRIPTED_TIMEOUT,
        );
        self.run_until(2 * SCRIPTED_TIMEOUT, |simulation| {
            simulation.clients.unrecorded_result.is_some()
        });
        self.clients.unrecorded_result.take().expect("a request ends by its deadline")
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Runs until `condition` holds after an event, and returns false if `timeout` passes first.
    pub fn run_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.now + timeout;
        while !condition(self) {
            let mut next = (self.clients.get_next_time().unwrap_or(Timestamp(u64::MAX)), None);
            for (index, node) in self.nodes.iter().enumerate() {
                if let Some(time) = node.get_next_time().filter(|&time| time < next.0) {
                    next = (time, Some(index));
                }
            }
            let network_time = self.network.get_next_time().filter(|&time| time < next.0);
            next.0 = network_time.unwrap_or(next.0);
            self.now = next.0.clamp(self.now, deadline);
            self.true_clock.now.set(self.now);
            match next {
                (time, _) if time > deadline => return false,
                _ if network_time.is_some() => {
                    self.network.forward_next_datagram();
                    self.deliver_arrivals();
                }
                (_, Some(index)) => self.run_node(index),
                (_, None) => self.clients.run_next_task(self.now, &mut self.nodes),
            }
        }
        true
    }

    pub fn list_nodes(&self) -> Vec<NodeIndex> {
        (0..self.nodes.len()).collect()
    }

    /// Returns the record of `cell` in the memory of `node`, if that node is running.
    pub fn get_replica(&self, node: NodeIndex, cell: &CellName) -> Option<ReplicaSummary> {
        self.nodes[node]
            .process
            .as_ref()?
            .runtime
            .list_replicas()
            .find(|replica| replica.header.name == *cell)
    }

    /// Returns the nodes of the latest config of `cell`, in order of host preference.
    pub fn list_members(&self, cell: &CellName) -> Vec<NodeIndex> {
        let replicas = (0..self.nodes.len()).filter_map(|node| self.get_replica(node, cell));
        let config =
            replicas.map(|replica| replica.header.config).max_by_key(|config| config.epoch);
        let find_node =
            |replica| self.nodes.iter().position(|node| node.profile.replica == replica);
        config.unwrap_or_default().members.into_iter().filter_map(find_node).collect()
    }

    /// Like [`Self::list_members`] for a cell that is on its target, but in constant time.
    pub fn list_target_nodes(&self, cell: &CellName) -> Vec<NodeIndex> {
        let find_node =
            |replica| self.nodes.iter().position(|node| node.profile.replica == replica);
        self.get_membership(0).select_target(cell).into_iter().filter_map(find_node).collect()
    }

    pub fn read_clock(&self, node: NodeIndex) -> ClockReading {
        let process = self.nodes[node].process.as_ref().expect("the node is running");
        let reading = process.runtime.read_clock();
        let age = process.clock.to_local_time(self.now) - reading.now;
        reading.add_duration(age)
    }

    /// Returns the cells that a running node hosts.
    pub fn list_hosted_cells(&self) -> Vec<CellName> {
        let replicas =
            self.list_processes().flat_map(|(_, process)| process.runtime.list_replicas());
        replicas.filter(|replica| replica.is_host).map(|replica| replica.header.name).collect()
    }

    pub fn get_membership(&self, node: NodeIndex) -> &Membership {
        self.nodes[node].process.as_ref().expect("the node is running").runtime.get_membership()
    }

    /// Returns the nodes that count themselves as degraded.
    pub fn list_degradations(&self) -> impl Iterator<Item = (NodeIndex, DegradationCause)> {
        self.list_processes().filter_map(|(node, process)| {
            Some((node, process.runtime.get_membership().get_local_member().get_degradation()?))
        })
    }

    pub fn get_statistics(&self, node: NodeIndex) -> cellswarm_runtime::Statistics {
        self.nodes[node].process.as_ref().expect("the node is running").runtime.get_statistics()
    }

    /// True once the rollback check of `node` has ended.
    pub fn is_disk_verified(&self, node: NodeIndex) -> bool {
        self.nodes[node].process.as_ref().is_some_and(|process| process.runtime.is_disk_verified())
    }

    pub fn count_pending_attempts(&self) -> usize {
        self.clients.count_pending_attempts()
    }

    pub fn get_uplink_statistics(&self) -> UplinkStatistics {
        self.network.uplink_statistics
    }

    /// Sums one statistic over the running processes.
    pub fn sum_statistic(&self, get_field: impl Fn(Statistics) -> u64) -> u64 {
        self.list_processes()
            .map(|(_, process)| get_field(process.runtime.get_statistics().protocol))
            .sum()
    }

    /// An exit that a test does not take with this method fails the run.
    pub fn take_exit_errors(&mut self) -> Vec<(NodeIndex, MembershipError)> {
        std::mem::take(&mut self.exit_errors)
    }

    pub(crate) fn list_processes(&self) -> impl Iterator<Item = (NodeIndex, &Process)> {
        self.nodes
            .iter()
            .enumerate()
            .filter_map(|(index, node)| Some((index, node.process.as_ref()?)))
    }

    /// Returns the process of `node`, and schedules a batch that acts on the caller's changes.
    pub(crate) fn wake_process(&mut self, node: NodeIndex) -> &mut Process {
        let process = self.nodes[node].process.as_mut().expect("the node is running");
        process.wake_time = self.now;
        process
    }

    fn run_node(&mut self, index: NodeIndex) {
        let _span = tracing::info_span!("batch", time = self.now.0, node = index).entered();
        let node = &mut self.nodes[index];
        node.sample_wall_clock(self.now);
        let Some(process) = &mut node.process else { return };
        let Outputs { results, has_transition } =
            process.run_batch(self.now, node.is_disk_stalled, &node.fault, &mut self.network);
        let stop_reason = process.runtime.get_stop_reason().cloned();
        self.subscribers.receive_updates(self.now, process);
        self.relay.submit_due_request(self.now, process);
        self.subscribers.connect_subscribers(self.now, &mut self.nodes);
        if has_transition {
            self.transitioning_node = Some(index);
        }
        for (request_id, result) in results {
            if !self.relay.check_result(&self.true_clock, request_id, &result) {
                self.clients.finish_attempt(self.now, index, request_id, Some(result));
            }
        }
        self.deliver_arrivals();
        if let Some(reason) = stop_reason {
            self.handle_stop(index, reason);
        }
    }

    fn handle_stop(&mut self, node: NodeIndex, reason: StopReason) {
        tracing::info!(%reason, "stopped");
        self.crash_node(node, Crash::Kill);
        if let StopReason::Membership(error) = reason {
            return self.exit_errors.push((node, error));
        }
        assert!(
            self.nodes[node].has_damaged_data,
            "storage: undamaged node {node} stopped: {reason}"
        );
        self.open_node(node, reason.get_open_mode().expect("only membership errors end a node"));
    }

    fn deliver_arrivals(&mut self) {
        for (time, datagram) in self.network.arrivals.drain(..) {
            let Node { profile, process, .. } =
                &mut self.nodes[get_node_index(datagram.destination)];
            if let Some(process) =
                process.as_mut().filter(|_| profile.node_address == datagram.destination)
            {
                process.schedule_input(time, Input::Datagram(datagram));
            }
        }
    }
}
