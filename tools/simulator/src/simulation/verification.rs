//! The liveness phase and the final checks of a run.

use std::collections::BTreeMap;
use std::time::Duration;

use cellswarm_checker::{EventHistory, Limits, Report, Workload, check_history};
use cellswarm_types::{CellName, Table};

use super::Simulation;
use crate::NetworkParameters;
use crate::convergence::{MAX_STARTING_PERIOD, check_convergence, find_cell_on_fallback_host};
use crate::engine::{check_effects, list_emitted_ids};
use crate::network::MAX_LONG_DELAY;

const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(90);
const CONVERGENCE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
const STARTING_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// What a run without a violation did.
#[derive(Clone, Debug)]
pub struct Summary {
    /// A hash of the content and time of every datagram.
    pub digest: u64,
    pub simulated_time: Duration,
    pub datagram_count: u64,
    /// The sum of the final epochs of all cells.
    pub reconfiguration_count: u64,
    /// The reads of pages by the processes that run at the end, and how many of them have failed.
    pub page_read_count: u64,
    pub failed_page_read_count: u64,
    pub report: Report,
}

impl Simulation {
    /// Ends the faults and the load, requires the swarm to converge and every cell to answer, and
    /// checks the whole history. Panics on a violation.
    pub fn verify_run(mut self) -> Summary {
        self.run_liveness_phase();
        // A delayed copy of a request that has timed out may still take effect.
        self.run_for(MAX_LONG_DELAY);
        let mut states = self.wait_for_convergence();
        let deadline = self.now + MAX_STARTING_PERIOD;
        while let Some(cell) = find_cell_on_fallback_host(&self) {
            assert!(self.now < deadline, "liveness: {cell} has not returned to its preferred host");
            self.run_for(STARTING_CHECK_INTERVAL);
            states = self.wait_for_convergence();
        }
        self.read_final_values();
        self.record_event_histories(&states);
        let report = check_history(&self.clients.history, &Limits::default());
        assert!(report.is_valid(), "history: {:?}\n{report}", report.list_violated_promises());
        check_effects(&states);
        let replicas =
            self.list_processes().flat_map(|(_, process)| process.runtime.list_replicas());
        Summary {
            digest: self.network.digest,
            simulated_time: Duration::from_micros(self.now.0),
            datagram_count: self.network.datagram_count,
            reconfiguration_count: replicas
                .filter(|replica| replica.is_host)
                .map(|replica| replica.header.config.epoch)
                .sum(),
            page_read_count: self.sum_statistic(|statistics| statistics.page_reads_total),
            failed_page_read_count: self
                .sum_statistic(|statistics| statistics.failed_page_reads_total),
            report,
        }
    }

    /// Ends the faults and the load, and returns the state of each cell once the swarm has converged.
    pub fn run_liveness_phase(&mut self) -> BTreeMap<CellName, Table> {
        tracing::info!(time = self.now.0, "liveness phase");
        self.clients.stop_load();
        self.relay.is_running = false;
        self.network.parameters = NetworkParameters::default();
        self.end_faults();
        self.wait_for_convergence()
    }

    pub(super) fn wait_for_convergence(&mut self) -> BTreeMap<CellName, Table> {
        let deadline = self.now + CONVERGENCE_TIMEOUT;
        loop {
            self.run_for(CONVERGENCE_CHECK_INTERVAL);
            assert!(self.exit_errors.is_empty(), "liveness: nodes exited: {:?}", self.exit_errors);
            match check_convergence(self) {
                Ok(states) => return states,
                Err(cause) => assert!(self.now < deadline, "liveness: {cause}"),
            }
        }
    }

    fn read_final_values(&mut self) {
        let ingresses: Vec<_> = self.list_processes().map(|(index, _)| index).collect();
        for command in Workload::list_final_reads(&self.clients.history.messages) {
            let ingress = self.random.draw_element(&ingresses);
            let message_index = self.add_message(command.clone(), false);
            let outcome = self.execute_message(ingress, message_index);
            assert!(
                outcome.is_acknowledged(),
                "liveness: final read got {outcome:?} through node {ingress}: {command}"
            );
        }
    }

    fn record_event_histories(&mut self, states: &BTreeMap<CellName, Table>) {
        for (cell, state) in states {
            if let Some(&last_id) = list_emitted_ids(state).last() {
                let has_arrived = self.run_until(DELIVERY_TIMEOUT, |simulation| {
                    simulation.subscribers.has_received(cell, last_id)
                });
                assert!(has_arrived, "liveness: a subscriber lacks event {last_id} of {cell}");
            }
            let deliveries = self.subscribers.list_deliveries(cell);
            self.clients.history.events.push(EventHistory {
                cell: cell.clone(),
                committed_ids: list_emitted_ids(state),
                subscriptions: deliveries.into_iter().map(Vec::from).collect(),
            });
        }
    }
}
