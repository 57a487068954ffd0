//! A phase in which nodes stop at different times and return in any order, with right, absent,
//! saved and wrong wall clocks, while cells set timers and read the time.

use std::collections::BTreeMap;
use std::time::Duration;

use cellswarm_types::codec::{decode, encode};
use cellswarm_types::{CalendarTime, Operation, Request, TimerSchedule, UnixTime};

use crate::network::MAX_LONG_DELAY;
use crate::random::Random;
use crate::time_check::create_clock_cell_name;
use crate::true_clock::WallClockKind::{Absent, Right, Saved, Wrong};
use crate::{Crash, Simulation};

const CELL_COUNT: usize = 2;
const PERIODIC_TIMER: &str = "periodic";
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct OutagePhase<'a> {
    simulation: &'a mut Simulation,
    random: Random,
    /// The latest calendar time that each cell has returned.
    read_times: BTreeMap<usize, UnixTime>,
}

impl<'a> OutagePhase<'a> {
    pub fn new(simulation: &'a mut Simulation, random: Random) -> Self {
        Self { simulation, random, read_times: BTreeMap::new() }
    }

    /// Starts and ends with a converged swarm.
    pub fn run_phase(mut self) {
        let has_right_majority = self.assign_wall_clocks();
        self.simulation.network.parameters = self.simulation.parameters.network;
        for _ in 0..self.random.draw_element(&[1, 1, 2]) {
            let nodes = self.simulation.list_nodes();
            let stop_count = nodes.len() - self.random.draw_element(&[0, 0, 0, 1]);
            let stopped_nodes = self.random.draw_subset(nodes, stop_count);
            self.use_clocks();
            for &node in &stopped_nodes {
                self.simulation.crash_node(node, Crash::PowerLoss);
                self.stagger_step();
            }
            self.simulation.run_for(self.random.draw_milliseconds(&[0, 3000, 20_000, 120_000]));
            for node in self.random.draw_subset(stopped_nodes, stop_count) {
                self.simulation.start_node(node);
                self.stagger_step();
            }
            self.use_clocks();
        }
        self.simulation.network.parameters = Default::default();
        // A delayed request could otherwise set the periodic timer again after its cancellation.
        self.simulation.run_for(3 * MAX_LONG_DELAY);
        let is_verified = |simulation: &Simulation| {
            simulation
                .list_processes()
                .all(|(_, process)| process.runtime.read_clock().calendar.is_verified)
        };
        assert!(
            !has_right_majority || self.simulation.run_until(VERIFICATION_TIMEOUT, is_verified),
            "liveness: a majority of right wall clocks did not verify calendar time"
        );
        for cell_index in 0..CELL_COUNT {
            let cancellation = [(PERIODIC_TIMER.to_owned(), None)];
            let is_cancelled = (0..10).any(|_| self.call_cell(cell_index, &cancellation).is_some());
            assert!(is_cancelled, "liveness: clock cell {cell_index} is unavailable");
        }
        self.simulation.run_liveness_phase();
    }

    /// Takes effect at each node's next start. Returns true if a majority is right.
    fn assign_wall_clocks(&mut self) -> bool {
        let kinds: &[_] = self.random.draw_element(&[
            &[Right][..],
            &[Absent],
            &[Saved],
            &[Right, Right, Absent, Saved],
        ]);
        let node_count = self.simulation.nodes.len();
        let wrong_count = self.random.draw_index(node_count.div_ceil(2));
        let wrong_nodes = self.random.draw_subset(self.simulation.list_nodes(), wrong_count);
        for (index, node) in self.simulation.nodes.iter_mut().enumerate() {
            node.wall_clock.kind =
                if wrong_nodes.contains(&index) { Wrong } else { self.random.draw_element(kinds) };
        }
        self.simulation.nodes.iter().filter(|node| node.wall_clock.kind == Right).count()
            > node_count / 2
    }

    fn stagger_step(&mut self) {
        if self.random.draw_bool(0.3) {
            self.simulation.run_for(self.random.draw_milliseconds(&[300, 3000, 15_000]));
            self.use_clocks();
        }
    }

    /// Sets timers on each available cell, and reads its time.
    fn use_clocks(&mut self) {
        for cell_index in 0..CELL_COUNT {
            let delay_ms = self.random.draw_element(&[2000, 10_000, 30_000]);
            let mut timers =
                vec![(self.simulation.now.0.to_string(), Some(TimerSchedule::Delay { delay_ms }))];
            if self.random.draw_bool(0.5) {
                let schedule = TimerSchedule::Period { delay_ms: 1000, period_ms: 4000 };
                timers.push((PERIODIC_TIMER.into(), Some(schedule)));
            }
            if self.call_cell(cell_index, &timers).is_some() {
                self.call_cell(cell_index, &[]);
            }
        }
    }

    /// Calls a read-only method if `timers` is empty. Returns `None` if the call fails.
    fn call_cell(
        &mut self,
        cell_index: usize,
        timers: &[(String, Option<TimerSchedule>)],
    ) -> Option<()> {
        let running_nodes = self.simulation.list_processes().map(|(node, _)| node).collect();
        let ingress = self.random.draw_subset(running_nodes, 1).pop()?;
        let operation = Operation::Call {
            method: if timers.is_empty() { "get" } else { "set" }.into(),
            payload: encode(timers).into(),
            is_read_only: timers.is_empty(),
            min_deployment: 0,
        };
        let request = Request::new(create_clock_cell_name(cell_index), operation);
        let response = self.simulation.execute_request(ingress, request).ok()?;
        let CalendarTime { unix_ms, .. } = decode(&response.body).expect("replies arrive intact");
        let previous_ms = self.read_times.insert(cell_index, unix_ms).unwrap_or(0);
        assert!(
            unix_ms >= previous_ms,
            "time went back: clock cell {cell_index} read {unix_ms} after {previous_ms}"
        );
        Some(())
    }
}
