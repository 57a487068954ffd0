//! The safety phase: a random schedule of overlapping faults.
//!
//! # Invariant
//!
//! The schedule stays within what the promises assume. Between two converged states, less than half
//! of the replica count loses data, and every peer can detect a rolled-back disk.

mod availability;
pub(crate) mod outages;
mod rules;

use std::collections::BTreeSet;
use std::time::Duration;

use cellswarm_checker::{NodeIndex, NodeOutage};
use cellswarm_membership::Mode;
use cellswarm_storage::{DiskFault, MemoryFileSystem};
use cellswarm_types::Timestamp;

use crate::convergence::MAX_STARTING_PERIOD;
use crate::engine::create_cell_name;
use crate::random::Random;
use crate::{BoardFault, Corruption, Crash, Interruptions, LinkFault, LinkState, Simulation};

const MAX_NODE_COUNT: usize = 10;
const MIN_DEGRADATION_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Isolation,
    Partition,
    OneWayPartition,
    PartialPartition,
    Pause,
    ClockSkew,
    Crash,
    MajorityPowerLoss,
    SitePowerLoss,
    DiskError,
    DiskStall,
    Degradation,
    Relabel,
    Drain,
    Decommission,
    Join,
    Corruption,
    Wipe,
    Destruction,
    Rollback,
    RuleChange,
}

impl Fault {
    /// Each fault with its relative frequency in a schedule that enables it.
    const WEIGHTS: [(Self, usize); 19] = [
        (Self::Isolation, 6),
        (Self::Partition, 4),
        (Self::OneWayPartition, 4),
        (Self::PartialPartition, 6),
        (Self::Pause, 3),
        (Self::ClockSkew, 2),
        (Self::Crash, 6),
        (Self::MajorityPowerLoss, 1),
        (Self::SitePowerLoss, 1),
        (Self::DiskError, 2),
        (Self::DiskStall, 4),
        (Self::Degradation, 3),
        (Self::Relabel, 3),
        (Self::Drain, 2),
        (Self::Decommission, 2),
        (Self::Join, 2),
        (Self::Corruption, 1),
        (Self::Wipe, 1),
        (Self::Destruction, 1),
    ];
}

type Recovery = Box<dyn FnOnce(&mut Simulation)>;

pub(crate) struct FaultSchedule<'a> {
    simulation: &'a mut Simulation,
    random: Random,
    /// The enabled faults, each repeated according to its weight.
    faults: Vec<Fault>,
    max_fault_duration: Duration,
    recoveries: Vec<(Timestamp, Recovery)>,
    /// The nodes that may have lost data in this phase.
    damaged_nodes: BTreeSet<NodeIndex>,
    /// The nodes that were destroyed or decommissioned in any phase.
    departed_nodes: BTreeSet<NodeIndex>,
    rollback_image: Option<(NodeIndex, MemoryFileSystem)>,
}

impl<'a> FaultSchedule<'a> {
    pub fn new(simulation: &'a mut Simulation, random: Random) -> Self {
        Self {
            simulation,
            random,
            faults: Vec::new(),
            max_fault_duration: Duration::ZERO,
            recoveries: Vec::new(),
            damaged_nodes: BTreeSet::new(),
            departed_nodes: BTreeSet::new(),
            rollback_image: None,
        }
    }

    /// Runs a safety phase and a liveness phase on a converged swarm.
    pub fn run_phases(&mut self) {
        self.enable_faults();
        self.skip_starting_periods();
        self.simulation.start_load();
        let max_gap = self.random.draw_milliseconds(&[150, 400, 1000, 2500]);
        self.max_fault_duration = max_gap * self.random.draw_element(&[1, 2, 4]);
        let end_time = self.simulation.now + self.random.draw_milliseconds(&[3000, 6000, 10_000]);
        while self.simulation.now < end_time {
            let node = self.wait_for_next_fault(max_gap);
            let fault = self.random.draw_element(&self.faults);
            self.inject_fault(fault, node);
        }
        self.check_availability();
        self.recoveries.drain(..).for_each(|(_, recovery)| recovery(self.simulation));
        // A restart verifies the headers and the log, and convergence requires intact values. So no
        // latent corruption carries over to the next phase.
        for node in std::mem::take(&mut self.damaged_nodes) {
            self.simulation.crash_node(node, Crash::PowerLoss);
        }
        self.simulation.run_liveness_phase();
        self.skip_starting_periods();
    }

    /// Usually advances every clock so that hosts must hand cells back to their preferred members.
    fn skip_starting_periods(&mut self) {
        if self.random.draw_bool(0.75) {
            self.simulation.skip_time(MAX_STARTING_PERIOD);
        }
    }

    /// Each phase enables a random subset, because some bugs need the absence of a fault.
    fn enable_faults(&mut self) {
        let enabled_count = 2 + self.random.draw_index(Fault::WEIGHTS.len());
        let weights = self.random.draw_subset(Fault::WEIGHTS.to_vec(), enabled_count);
        self.faults = weights.into_iter().flat_map(|(fault, weight)| vec![fault; weight]).collect();
        if self.simulation.parameters.zone_count > 0 {
            self.faults.extend(vec![Fault::RuleChange; self.faults.len().div_ceil(4)]);
            self.change_rules();
        }
        self.rollback_image = None;
        if self.random.draw_bool(0.1) {
            // A node with a new or damaged disk has no observation to detect the rollback with.
            self.faults
                .retain(|fault| ![Fault::Join, Fault::Corruption, Fault::Wipe].contains(fault));
            self.faults.extend([Fault::Rollback; 3]);
            self.prepare_rollback();
        }
    }

    /// Takes a disk image, and lets every peer persist an observation of a later boot.
    fn prepare_rollback(&mut self) {
        let running_nodes: Vec<_> =
            self.simulation.list_processes().map(|(node, _)| node).collect();
        let node = self.random.draw_element(&running_nodes);
        self.simulation.crash_node(node, Crash::PowerLoss);
        self.rollback_image = Some((node, self.simulation.clone_disk(node)));
        self.simulation.start_node(node);
        self.simulation.run_for(Duration::from_secs(15));
        for node in running_nodes {
            self.simulation.wake_process(node).runtime.flush_files();
        }
        self.simulation.run_for(Duration::from_secs(1));
    }

    /// Returns the node to aim the next fault at. Half of the faults closely follow a step of an
    /// activation, a transfer or a reconfiguration, which uniform timing would rarely hit.
    fn wait_for_next_fault(&mut self, max_gap: Duration) -> NodeIndex {
        let follows_transition = self.random.draw_bool(0.5);
        let fault_time = self.simulation.now
            + if follows_transition { max_gap } else { self.random.draw_duration(max_gap) };
        self.simulation.transitioning_node = None;
        while self.simulation.now < fault_time {
            let next_time =
                self.recoveries.iter().map(|(time, _)| *time).fold(fault_time, Timestamp::min);
            let get_trigger = |simulation: &Simulation| {
                simulation.transitioning_node.filter(|_| follows_transition)
            };
            self.simulation.run_until(next_time - self.simulation.now, |simulation| {
                get_trigger(simulation).is_some()
            });
            if let Some(node) = get_trigger(self.simulation) {
                let parameters = &self.simulation.parameters;
                let round_duration = parameters.max_disk_latency + parameters.network.max_latency;
                self.simulation.run_for(self.random.draw_duration(2 * round_duration));
                return node;
            }
            let now = self.simulation.now;
            self.recoveries
                .extract_if(.., |(time, _)| *time <= now)
                .for_each(|(_, recovery)| recovery(self.simulation));
        }
        self.draw_target_node()
    }

    /// Returns the host of the busiest cell half of the time, and otherwise any node.
    fn draw_target_node(&mut self) -> NodeIndex {
        let mut candidates = self.simulation.list_nodes();
        let busiest_cell = create_cell_name(0);
        for node in self.simulation.list_nodes() {
            if self
                .simulation
                .get_replica(node, &busiest_cell)
                .is_some_and(|replica| replica.is_host)
            {
                candidates.extend(vec![node; self.simulation.nodes.len()]);
            }
        }
        self.random.draw_element(&candidates)
    }

    fn inject_fault(&mut self, fault: Fault, node: NodeIndex) {
        tracing::info!(time = self.simulation.now.0, ?fault, node);
        let node_count = self.simulation.nodes.len();
        match fault {
            Fault::Isolation
            | Fault::Partition
            | Fault::OneWayPartition
            | Fault::PartialPartition => self.partition_network(fault, node),
            Fault::Pause => {
                self.simulation.set_paused(node, true);
                self.schedule_recovery(move |simulation| simulation.set_paused(node, false));
            }
            Fault::ClockSkew => {
                let jump = self.random.draw_milliseconds(&[0, 300, 5000, 120_000]);
                // A fast clock shortens every timeout, which provokes competing ballots.
                self.simulation.skew_clock(
                    node,
                    jump,
                    self.random.draw_element(&[85, 115, 400, 1500]),
                );
                self.schedule_recovery(move |simulation| {
                    simulation.skew_clock(node, Duration::ZERO, 100)
                });
            }
            Fault::Crash => {
                let crash =
                    self.random.draw_element(&[Crash::Kill, Crash::PowerLoss, Crash::PowerLoss]);
                self.restart_node(node, crash);
            }
            Fault::MajorityPowerLoss => self.cut_power(node_count / 2 + 1),
            Fault::SitePowerLoss => self.cut_power(node_count),
            Fault::DiskError => {
                let fault = self.random.draw_element(&[
                    DiskFault::Full,
                    DiskFault::ReadOnly,
                    DiskFault::FailingSync,
                ]);
                self.simulation.set_disk_fault(node, Some(fault));
                self.schedule_recovery(move |simulation| {
                    simulation.set_disk_fault(node, None);
                    simulation.start_node(node);
                });
            }
            Fault::DiskStall => {
                self.simulation.set_disk_stalled(node, true);
                self.schedule_recovery(move |simulation| simulation.set_disk_stalled(node, false));
            }
            Fault::Degradation => self.degrade_node(node),
            Fault::RuleChange => self.change_rules(),
            Fault::Relabel | Fault::Drain | Fault::Decommission | Fault::Join => {
                self.change_membership(fault, node)
            }
            Fault::Corruption | Fault::Wipe | Fault::Destruction => self.destroy_data(fault, node),
            Fault::Rollback => {
                if let Some((node, image)) = self.rollback_image.take()
                    && self.reserve_data_loss(node)
                {
                    self.replace_disk(node, image);
                }
            }
        }
    }

    /// Lasts long enough for a verdict, so that takeovers from a working host meet the other faults.
    fn degrade_node(&mut self, node: NodeIndex) {
        let (mut board, mut link) = (BoardFault::default(), LinkFault::default());
        let duration = self.random.draw_milliseconds(&[300, 700]);
        match self.random.draw_index(4) {
            0 => board.pauses = Some(Interruptions { duration, period: Duration::from_secs(1) }),
            1 => board.sync_delay = duration..2 * duration,
            2 => link.delay = duration / 10..duration / 2,
            _ => link.loss_probability = 0.4,
        }
        // A paused ingress cannot meet a deadline, so the checker must know of the pauses.
        let (now, outages) =
            (self.simulation.now, &mut self.simulation.clients.history.node_outages);
        let outage_index = board.pauses.map(|_| outages.len());
        outages.extend(outage_index.map(|_| NodeOutage { node, interval: now..now }));
        self.simulation.set_board_fault(node, board);
        self.simulation.set_link_fault(node, link);
        let time = now + MIN_DEGRADATION_DURATION + self.draw_fault_duration();
        let recovery = move |simulation: &mut Simulation| {
            if let Some(index) = outage_index {
                simulation.clients.history.node_outages[index].interval.end = simulation.now;
            }
            simulation.set_board_fault(node, BoardFault::default());
            simulation.set_link_fault(node, LinkFault::default());
        };
        self.recoveries.push((time, Box::new(recovery)));
    }

    fn draw_fault_duration(&mut self) -> Duration {
        let max_duration = self.max_fault_duration / self.random.draw_element(&[1, 1, 1, 50]);
        self.random.draw_duration(max_duration)
    }

    fn schedule_recovery(&mut self, recovery: impl FnOnce(&mut Simulation) + 'static) {
        let time = self.simulation.now + self.draw_fault_duration();
        self.recoveries.push((time, Box::new(recovery)));
    }

    /// Each direction of each link heals by itself, so that old messages meet nodes that have moved on
    /// while their sender still knows nothing of it.
    fn partition_network(&mut self, fault: Fault, node: NodeIndex) {
        let nodes = self.simulation.list_nodes();
        let side_size =
            if fault == Fault::Partition { 1 + self.random.draw_index(nodes.len() / 2) } else { 0 };
        let mut side = self.random.draw_subset(nodes.clone(), side_size);
        side.push(node);
        let is_outbound = self.random.draw_bool(0.5);
        let state = self.random.draw_element(&[LinkState::Dropping, LinkState::Buffering]);
        let duration = self.draw_fault_duration();
        let max_extra_duration = duration * self.random.draw_element(&[0, 1]);
        for (source, destination) in
            nodes.iter().flat_map(|&source| nodes.iter().map(move |&node| (source, node)))
        {
            let is_crossing = side.contains(&source) != side.contains(&destination);
            let is_cut = match fault {
                Fault::PartialPartition => {
                    self.random.draw_bool(if is_crossing { 0.6 } else { 0.15 })
                }
                Fault::OneWayPartition => is_crossing && side.contains(&source) == is_outbound,
                _ => is_crossing,
            };
            if is_cut {
                self.simulation.set_links(&[source], &[destination], state);
                let time =
                    self.simulation.now + duration + self.random.draw_duration(max_extra_duration);
                self.recoveries.push((
                    time,
                    Box::new(move |simulation| {
                        simulation.set_links(&[source], &[destination], LinkState::Open)
                    }),
                ));
            }
        }
    }

    fn restart_node(&mut self, node: NodeIndex, crash: Crash) {
        self.simulation.crash_node(node, crash);
        if self.random.draw_bool(0.1) {
            self.simulation.nodes[node].interrupt_recovery(&self.simulation.parameters);
        }
        self.schedule_recovery(move |simulation| simulation.start_node(node));
    }

    fn cut_power(&mut self, node_count: usize) {
        for node in self.random.draw_subset(self.simulation.list_nodes(), node_count) {
            self.restart_node(node, Crash::PowerLoss);
        }
    }

    fn change_membership(&mut self, fault: Fault, node: NodeIndex) {
        let weight = self.random.draw_element(&[1, 100, 10_000]);
        match fault {
            Fault::Join if self.simulation.nodes.len() < MAX_NODE_COUNT => {
                self.simulation.add_node(|profile| profile.weight = weight);
            }
            Fault::Relabel => {
                self.restart_node(node, Crash::Kill);
                let profile = &mut self.simulation.nodes[node].profile;
                profile.power = Some(format!("power-{}", self.random.draw_index(MAX_NODE_COUNT)));
                profile.weight = weight;
            }
            Fault::Drain if !self.departed_nodes.contains(&node) => {
                self.simulation.set_mode(node, Mode::Draining);
                self.schedule_recovery(move |simulation| simulation.set_mode(node, Mode::Active));
            }
            Fault::Decommission if self.reserve_departure(node, 1) => {
                self.simulation.set_mode(node, Mode::Decommissioning)
            }
            _ => {}
        }
    }

    fn destroy_data(&mut self, fault: Fault, node: NodeIndex) {
        match fault {
            _ if !self.reserve_data_loss(node) => {}
            Fault::Corruption => {
                self.simulation.corrupt_file(node, "", self.random.draw_element(&Corruption::ALL))
            }
            Fault::Destruction
                if self.reserve_departure(node, self.simulation.parameters.replica_count) =>
            {
                self.simulation.destroy_node(node)
            }
            _ => self.replace_disk(node, MemoryFileSystem::default()),
        }
    }

    fn replace_disk(&mut self, node: NodeIndex, disk: MemoryFileSystem) {
        self.simulation.replace_disk(node, disk);
        self.schedule_recovery(move |simulation| simulation.start_node(node));
    }

    /// Returns true, and counts `node`, if every cell keeps a majority without its data.
    fn reserve_data_loss(&mut self, node: NodeIndex) -> bool {
        self.damaged_nodes.len() < self.simulation.parameters.replica_count / 2
            && self.damaged_nodes.insert(node)
    }

    /// Returns true, and counts `node`, if enough members for a full target remain without it.
    fn reserve_departure(&mut self, node: NodeIndex, min_zone_size: usize) -> bool {
        let remaining_count = self.simulation.nodes.len() - self.departed_nodes.len();
        remaining_count > self.simulation.parameters.replica_count
            && self.can_leave_zone(node, min_zone_size)
            && self.departed_nodes.insert(node)
    }
}
