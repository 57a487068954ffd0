//! The faults and operator actions that a schedule can apply.

use std::time::Duration;

use cellswarm_checker::{NodeIndex, NodeOutage};
use cellswarm_membership::{Mode, Profile};
use cellswarm_storage::{DiskFault, FileSystem, MemoryFileSystem, OpenMode};
use cellswarm_types::Timestamp;

use super::Simulation;
use crate::network::create_address;
use crate::node::Node;
use crate::{BoardFault, Corruption, Crash, LinkFault, LinkState, Uplink};

impl Simulation {
    /// Starts a node with an empty disk and a profile that `edit_profile` may change.
    pub fn add_node(&mut self, edit_profile: impl FnOnce(&mut Profile)) -> NodeIndex {
        let index = self.nodes.len();
        self.nodes.push(Node::new(
            index,
            &self.parameters,
            self.true_clock.clone(),
            self.random.split_generator(),
        ));
        edit_profile(&mut self.nodes[index].profile);
        self.start_node(index);
        index
    }

    /// Does nothing if `node` is running or destroyed.
    pub fn start_node(&mut self, node: NodeIndex) {
        self.open_node(node, OpenMode::Normal);
    }

    pub(super) fn open_node(&mut self, node: NodeIndex, mode: OpenMode) {
        if self.nodes[node].process.is_none() && !self.nodes[node].is_destroyed {
            let node_count = self.nodes.len();
            self.nodes[node].start_process(self.now, &self.parameters, node_count, mode);
        }
    }

    pub fn crash_node(&mut self, node: NodeIndex, crash: Crash) {
        tracing::info!(time = self.now.0, node, ?crash);
        self.set_paused(node, false);
        self.nodes[node].crash_process(crash);
        self.clients.history.node_outages.push(NodeOutage { node, interval: self.now..self.now });
        self.clients.handle_crash(self.now, node);
        self.subscribers.handle_crash(node);
    }

    /// Stops `node` permanently.
    pub fn destroy_node(&mut self, node: NodeIndex) {
        self.crash_node(node, Crash::PowerLoss);
        self.nodes[node].is_destroyed = true;
    }

    /// Suspends or resumes the process of `node`. Its inputs queue up meanwhile.
    pub fn set_paused(&mut self, node: NodeIndex, is_paused: bool) {
        const UNKNOWN_END: Timestamp = Timestamp(u64::MAX);
        if std::mem::replace(&mut self.nodes[node].is_paused, is_paused) == is_paused {
            return;
        }
        tracing::info!(time = self.now.0, node, is_paused);
        let outages = &mut self.clients.history.node_outages;
        if is_paused {
            outages.push(NodeOutage { node, interval: self.now..UNKNOWN_END });
        } else if let Some(outage) = outages.iter_mut().rfind(|outage| outage.node == node) {
            outage.interval.end = self.now;
        }
    }

    /// Advances the clock of `node` by `jump` and sets its rate, if the node is running.
    pub fn skew_clock(&mut self, node: NodeIndex, jump: Duration, rate_percent: u64) {
        if !jump.is_zero() || rate_percent != 100 {
            self.true_clock.has_faulty_monotonic_clock.set(true);
        }
        self.apply_skew(node, jump, rate_percent);
    }

    /// Advances true time and every clock by `duration`, as if all processes were paused that long.
    pub(crate) fn skip_time(&mut self, duration: Duration) {
        self.true_clock.skipped_duration.update(|skipped| skipped + duration);
        self.list_nodes().into_iter().for_each(|node| self.apply_skew(node, duration, 100));
    }

    fn apply_skew(&mut self, node: NodeIndex, jump: Duration, rate_percent: u64) {
        let now = self.now;
        if self.nodes[node].process.is_some() {
            self.wake_process(node).clock.apply_skew(now, jump, rate_percent);
        }
    }

    /// Gives a stopped node the address that it has after `change_count` changes.
    pub fn change_address(&mut self, node: NodeIndex, change_count: u32) {
        self.nodes[node].profile.node_address = create_address(node, change_count);
    }

    /// Does nothing if `node` is not running.
    pub fn set_mode(&mut self, node: NodeIndex, mode: Mode) {
        if self.nodes[node].process.is_some() {
            tracing::info!(time = self.now.0, node, ?mode);
            self.wake_process(node).runtime.get_membership_mut().set_mode(mode);
        }
    }

    /// Sets the state of the direction from each of `sources` to each of `destinations`.
    pub fn set_links(
        &mut self,
        sources: &[NodeIndex],
        destinations: &[NodeIndex],
        state: LinkState,
    ) {
        tracing::info!(time = self.now.0, ?sources, ?destinations, ?state);
        self.network.set_links(self.now, sources, destinations, state);
        self.deliver_arrivals();
    }

    /// Sets the state of both directions between `side` and all other nodes.
    pub fn set_partition(&mut self, side: &[NodeIndex], state: LinkState) {
        let other_side = self.list_other_nodes(side);
        self.set_links(side, &other_side, state);
        self.set_links(&other_side, side, state);
    }

    /// Replaces the degradation of the CPU and the disk of `node`.
    pub fn set_board_fault(&mut self, node: NodeIndex, fault: BoardFault) {
        tracing::info!(time = self.now.0, node, ?fault);
        self.nodes[node].fault = fault;
    }

    /// Replaces the degradation of the link of `node`.
    pub fn set_link_fault(&mut self, node: NodeIndex, fault: LinkFault) {
        tracing::info!(time = self.now.0, node, ?fault);
        self.network.link_faults.insert(node, fault);
    }

    /// Puts `nodes` behind one `uplink`, or changes it. That is no fault, so `end_faults` keeps it.
    pub fn set_uplink(&mut self, nodes: &[NodeIndex], uplink: Uplink) {
        tracing::info!(time = self.now.0, ?nodes, ?uplink);
        self.network.set_uplink(nodes, uplink);
    }

    pub fn list_other_nodes(&self, excluded: &[NodeIndex]) -> Vec<NodeIndex> {
        (0..self.nodes.len()).filter(|node| !excluded.contains(node)).collect()
    }

    pub fn heal_network(&mut self) {
        let nodes = self.list_nodes();
        self.set_links(&nodes, &nodes, LinkState::Open);
    }

    pub fn set_disk_fault(&mut self, node: NodeIndex, fault: Option<DiskFault>) {
        tracing::info!(time = self.now.0, node, ?fault);
        self.nodes[node].set_disk_fault(fault);
    }

    pub fn set_disk_stalled(&mut self, node: NodeIndex, is_disk_stalled: bool) {
        tracing::info!(time = self.now.0, node, is_disk_stalled);
        self.nodes[node].is_disk_stalled = is_disk_stalled;
    }

    /// An unusable engine runs no handler, as if it lacked the module. A restart ends the fault.
    pub fn set_engine_usable(&mut self, node: NodeIndex, is_usable: bool) {
        self.wake_process(node).engine_state.is_unusable.set(!is_usable);
    }

    /// Returns an image of the durable contents of the disk of `node`.
    pub fn clone_disk(&self, node: NodeIndex) -> MemoryFileSystem {
        self.nodes[node].file_system.clone_disk()
    }

    /// Stops `node`, and gives it an empty disk or an earlier image.
    pub fn replace_disk(&mut self, node: NodeIndex, disk: MemoryFileSystem) {
        tracing::info!(time = self.now.0, node, "replacing the disk");
        self.crash_node(node, Crash::PowerLoss);
        self.nodes[node].file_system = disk;
        self.nodes[node].rules = Default::default();
        self.nodes[node].has_damaged_data = true;
    }

    /// Damages a file of `node` whose name contains `name_pattern`.
    ///
    /// Damage above the recorded synced position is indistinguishable from a torn write, and is
    /// outside the promises. So this does nothing unless the store can first record that position.
    pub fn corrupt_file(&mut self, node: NodeIndex, name_pattern: &str, corruption: Corruption) {
        let Node { process, file_system, has_damaged_data, has_damaged_file, .. } =
            &mut self.nodes[node];
        if let Some(process) = process
            && process.disk.store.record_synced_position().is_ok()
        {
            corruption.damage_file(file_system, name_pattern, &mut self.random);
            (*has_damaged_data, *has_damaged_file) = (true, true);
            process.disk.may_have_damaged_values = true;
        }
    }

    /// Flips a bit of each occurrence of `bytes` in the data files of the stopped `node`.
    pub fn corrupt_stored_bytes(&mut self, node: NodeIndex, bytes: &[u8]) {
        let Node { file_system, has_damaged_file, .. } = &mut self.nodes[node];
        let flip_bits = |content: &mut Vec<u8>| {
            for offset in 0..content.len() {
                content[offset] ^= u8::from(content[offset..].starts_with(bytes));
            }
        };
        for name in file_system.list_files().expect("listing cannot fail in memory") {
            if name.contains(".data-") {
                file_system.corrupt_file(&name, flip_bits).expect("the file was just listed");
            }
        }
        *has_damaged_file = true;
    }

    /// Ends every fault except the destruction of nodes.
    pub fn end_faults(&mut self) {
        self.end_faults_among(&self.list_nodes());
    }

    pub(crate) fn end_faults_among(&mut self, nodes: &[NodeIndex]) {
        self.set_links(nodes, nodes, LinkState::Open);
        self.announce_rules(nodes);
        for &node in nodes {
            self.network.link_faults.remove(&node);
            self.nodes[node].fault = BoardFault::default();
            self.skew_clock(node, Duration::ZERO, 100);
            self.set_disk_fault(node, None);
            self.set_disk_stalled(node, false);
            self.set_paused(node, false);
            self.start_node(node);
        }
    }
}
