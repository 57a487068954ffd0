//! A site of two halves that share an uplink, under an open-loop load of writes without retries.

use std::ops::Range;
use std::time::Duration;

use cellswarm_checker::{Command, NodeIndex, Operation};
use cellswarm_simulator::{Parameters, Simulation, Uplink};
use cellswarm_types::{CellName, Timestamp};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::script::*;

pub const STRIP_COUNT: usize = 7;
const CREATIONS_PER_NODE_SECOND: u32 = 20;

pub struct Site {
    pub simulation: Simulation,
    pub cells: Vec<CellName>,
    /// The nodes outside the strip that faults affect.
    pub ingresses: Vec<NodeIndex>,
    random: Xoshiro256PlusPlus,
}

impl Site {
    pub fn create_parameters(node_count: usize) -> Parameters {
        let mut parameters = Parameters {
            seed: read_seed(),
            node_count,
            power_domain_count: STRIP_COUNT,
            directory_count: 16,
            log_bytes: 1 << 20,
            ..Parameters::default()
        };
        parameters.engine.timer_delay = None;
        parameters.load.subscriber_count = 0;
        parameters.load.mean_message_interval = SECOND;
        parameters
    }

    pub fn new(parameters: Parameters, cell_count: usize) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(parameters.seed);
        let creation_interval = SECOND / CREATIONS_PER_NODE_SECOND / parameters.node_count as u32;
        let simulation = Simulation::new(parameters);
        let cells = (0..cell_count).map(|index| create_cell_name(&format!("bed-{index}")));
        let mut site = Self { simulation, cells: cells.collect(), ingresses: Vec::new(), random };
        site.ingresses = site.simulation.list_other_nodes(&site.list_strip());
        for index in 0..cell_count {
            site.send_write(index);
            site.simulation.run_for(creation_interval);
        }
        site.simulation.start_load();
        site.simulation.run_for(2 * SECOND);
        site
    }

    pub fn list_strip(&self) -> Vec<NodeIndex> {
        self.simulation.list_nodes().into_iter().filter(|node| node % STRIP_COUNT == 5).collect()
    }

    pub fn list_first_half(&self) -> Vec<NodeIndex> {
        (0..self.simulation.list_nodes().len() / 2).collect()
    }

    pub fn set_uplink(&mut self, bits_per_second: u64, max_queue_delay: Duration) {
        let uplink = Uplink { bits_per_second, max_queue_delay };
        self.simulation.set_uplink(&self.list_first_half(), uplink);
    }

    /// Returns the bits per second that `rate` writes per second take in each direction of the uplink.
    pub fn measure_uplink_use(&mut self, rate: u32) -> u64 {
        const DURATION_SECONDS: u32 = 3;
        self.set_uplink(1_000_000_000, SECOND);
        self.run_load(rate, SECOND);
        let initial_bytes = self.simulation.get_uplink_statistics().carried_bytes;
        self.run_load(rate, DURATION_SECONDS * SECOND);
        let byte_count = self.simulation.get_uplink_statistics().carried_bytes - initial_bytes;
        byte_count * 8 / 2 / u64::from(DURATION_SECONDS)
    }

    /// Sends `rate` writes per second to random cells for `duration`, and returns that interval.
    pub fn run_load(&mut self, rate: u32, duration: Duration) -> Range<Timestamp> {
        let interval = self.simulation.now()..self.simulation.now() + duration;
        while self.simulation.now() < interval.end {
            let index = self.random.random_range(0..self.cells.len());
            self.send_write(index);
            let gap = (SECOND / rate).mul_f64(-(1.0 - self.random.random::<f64>()).ln());
            self.simulation.run_for(gap.min(interval.end - self.simulation.now()));
        }
        interval
    }

    fn send_write(&mut self, cell_index: usize) {
        let command = Command::new(&self.cells[cell_index], "counter", Operation::Add(1));
        self.send_command(command, false);
    }

    /// Sends `command` through a random ingress, and returns its message index.
    pub fn send_command(&mut self, command: Command, has_id: bool) -> usize {
        let message_index = self.simulation.add_message(command, has_id);
        let ingress = self.ingresses[self.random.random_range(0..self.ingresses.len())];
        self.simulation.send_message(ingress, message_index);
        message_index
    }
}
