//! The promise of an answer within 5 s, while a large site returns from a blackout in disorder.

use std::time::Duration;

use cellswarm_checker::{Command, NodeIndex, Operation};
use cellswarm_simulator::{BoardFault, CpuCosts, Crash};
use cellswarm_types::{CellName, Timestamp};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::script::*;
use crate::site::{STRIP_COUNT, Site};

const STEP: Duration = Duration::from_millis(100);
const CELLS_PER_NODE: usize = 170;
const USUAL_RATE: u32 = 33;

/// Measures how long one cell takes to answer, from each change that leaves it with a majority.
struct Probe {
    cell: CellName,
    members: Vec<NodeIndex>,
    has_majority: bool,
    /// Since when an answer is due, and the index of the last message.
    wait: Option<(Timestamp, usize)>,
    max_wait: Duration,
}

impl Probe {
    fn advance(&mut self, site: &mut Site, has_strip_failed: bool) {
        let now = site.simulation.now();
        let live_count = self.members.iter().filter(|node| site.ingresses.contains(node)).count();
        let had_majority = std::mem::replace(&mut self.has_majority, live_count >= 3);
        if let Some((since, index)) = self.wait {
            let message = &site.simulation.get_history().messages[index];
            let answer_time = message.get_acknowledgement_time();
            self.max_wait = self.max_wait.max(answer_time.unwrap_or(now) - since);
            if answer_time.is_some() || !self.has_majority {
                self.wait = None;
            } else if !message.attempts.is_empty() {
                self.wait = Some((since, self.send_message(site)));
            }
        }
        if self.has_majority && (!had_majority || has_strip_failed) {
            self.wait = Some((now, self.send_message(site)));
        }
    }

    fn send_message(&self, site: &mut Site) -> usize {
        site.send_command(Command::new(&self.cell, "counter", Operation::Add(1)), true)
    }
}

/// Strips return over 15 s, and their boards 5 to 20 s later. Two boards never return. As the last
/// ones boot, two strips fail for 8 s. A tenth of the disks sync in 40 ms.
fn measure_waits(node_count: usize, seed: u64) -> Vec<Duration> {
    let mut parameters = Site::create_parameters(node_count);
    (parameters.seed, parameters.directory_count) = (seed, 64);
    parameters.cpu_costs = CpuCosts { handler_run: Duration::from_micros(300), ..CpuCosts::BOARD };
    let mut site = Site::new(parameters, node_count * CELLS_PER_NODE);
    let create_probe = |cell: &CellName| Probe {
        cell: cell.clone(),
        members: site.simulation.list_target_nodes(cell),
        has_majority: false,
        wait: None,
        max_wait: Duration::ZERO,
    };
    let mut probes = Vec::from_iter(site.cells.iter().step_by(10).map(create_probe));
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let boot_steps =
        Vec::from_iter((0..node_count).map(|node| {
            node % STRIP_COUNT * 150 / (STRIP_COUNT - 1) + random.random_range(50..200)
        }));
    let failure_steps = 310..390;
    for node in 0..node_count {
        let sync_delay = Duration::from_millis(if node % 10 == 9 { 30 } else { 0 });
        let fault = BoardFault { sync_delay: sync_delay..sync_delay, ..BoardFault::default() };
        site.simulation.set_board_fault(node, fault);
    }
    for step in 0..480 {
        let is_powered = |&node: &NodeIndex| {
            !matches!(node, 3 | 11)
                && step >= boot_steps[node]
                && !(failure_steps.contains(&step) && node % STRIP_COUNT < 2)
        };
        let powered_nodes = Vec::from_iter((0..node_count).filter(is_powered));
        for node in 0..node_count {
            if powered_nodes.contains(&node) {
                site.simulation.start_node(node);
            } else if step == 0 || site.ingresses.contains(&node) {
                site.simulation.crash_node(node, Crash::PowerLoss);
            }
        }
        site.ingresses = powered_nodes;
        probes.iter_mut().for_each(|probe| probe.advance(&mut site, step == failure_steps.start));
        // The devices of the boards that are down move to the others, up to four times their own.
        match node_count.min(4 * site.ingresses.len()) as u32 {
            0 => site.simulation.run_for(STEP),
            count => _ = site.run_load(USUAL_RATE * count, STEP),
        }
    }
    let mut waits = Vec::from_iter(probes.iter().map(|probe| probe.max_wait));
    waits.sort();
    waits
}

#[track_caller]
fn assert_waits(waits: &[Duration]) {
    let [median, maximum] = [waits[waits.len() / 2], waits[waits.len() - 1]];
    println!("the median wait was {median:?}, and the longest {maximum:?}");
    assert!(!median.is_zero() && maximum <= 5 * SECOND);
}

#[test]
fn cells_answer_within_5_s_of_their_majority() {
    assert_waits(&measure_waits(28, 0));
}

#[test]
fn cells_of_100_boards_answer_within_5_s_of_their_majority() {
    assert_waits(&measure_waits(100, 0));
}
