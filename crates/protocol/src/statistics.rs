//! What the protocol reports about itself.

use std::collections::BTreeMap;
use std::time::Duration;

use cellswarm_types::{ErrorSource, FailureSummary, LatencyHistogram, RecordHeader, ReplicaSet};
use serde::{Deserialize, Serialize};

/// The fields that end in `_total` count from the start of the node; the others are gauges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statistics {
    /// Excludes the dormant replicas.
    pub replica_count: u64,
    /// The part of `replica_count` that is packed.
    pub packed_replica_count: u64,
    pub dormant_replica_count: u64,
    /// What counts toward `max_replica_count`.
    pub stored_cell_count: u64,
    pub hosted_cell_count: u64,
    pub tombstone_count: u64,
    /// The requests that this node has taken as an ingress and not ended.
    pub pending_request_count: u64,
    /// The requests that this node's replicas have admitted and not answered or relayed.
    pub held_request_count: u64,
    pub subscription_count: u64,
    pub resident_value_bytes: u64,
    /// The last sample of the load signal.
    pub queue_delay: Duration,
    /// What congestion adds to the round trips of several paths.
    pub shared_link_delay: Duration,
    /// How many small requests the ingress may have in flight.
    pub window_size: u64,
    /// True while the node refuses requests because of its load.
    pub is_shedding_load: bool,
    /// The node refuses new cells when `stored_cell_count` reaches this number.
    pub max_replica_count: Option<u64>,
    pub is_under_memory_pressure: bool,
    /// Hosted cells that wait for a reconfiguration or for the catch-up of a live replica.
    pub pending_repair_count: u64,
    /// From submission to result, of clients' calls since the start of the node.
    pub request_latency: LatencyHistogram,
    pub writes_total: u64,
    pub reads_total: u64,
    pub duplicates_total: u64,
    pub overloaded_total: u64,
    pub unavailable_total: u64,
    pub ballots_total: u64,
    pub activations_total: u64,
    /// The activations of cells that had lost their host.
    pub takeovers_total: u64,
    /// From the start of a takeover's campaign to its first commit.
    pub takeover_duration_total: Duration,
    pub max_takeover_duration: Duration,
    /// The claims that this node gave up without a successor.
    pub resignations_total: u64,
    pub handovers_total: u64,
    pub reconfigurations_total: u64,
    pub retransmissions_total: u64,
    pub value_loads_total: u64,
    /// The runs that were repeated because a page of their state was not in memory.
    pub page_misses_total: u64,
    pub page_reads_total: u64,
    /// The reads of pages that a load of the whole value had to replace.
    pub failed_page_reads_total: u64,
    /// Stored values that differed from their host's.
    pub damaged_values_total: u64,
    pub snapshot_bytes_total: u64,
    pub timer_firings_total: u64,
    /// Timers of hosted cells whose last run failed, and that will be retried.
    pub failing_timer_count: u64,
    pub parked_timer_count: u64,
    /// Some of the hosted cells whose sends have stalled in a cycle of full outboxes.
    pub deadlocked_cells: Vec<String>,
    /// The failures in hosted cells, by cell type and [`ErrorSource`].
    pub cell_errors_total: BTreeMap<String, [u64; ErrorSource::ALL.len()]>,
}

impl Statistics {
    /// Counts the requests and timers that this node has run as a host.
    pub fn count_messages(&self) -> u64 {
        self.writes_total + self.reads_total + self.timer_firings_total
    }
}

impl Statistics {
    pub(crate) fn add_error_counts(
        &mut self,
        type_name: &str,
        counts: [u64; ErrorSource::ALL.len()],
    ) {
        if counts.iter().any(|&count| count > 0) {
            let totals = self.cell_errors_total.entry(type_name.to_owned()).or_default();
            std::iter::zip(totals, counts).for_each(|(total, count)| *total += count);
        }
    }
}

/// One record that this node stores.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSummary {
    pub header: RecordHeader,
    pub is_host: bool,
    /// Whether the config equalled the target when they were last compared.
    pub is_on_target: bool,
    /// On the host: the voters that keep up with its proposals. Elsewhere empty.
    pub current_voters: ReplicaSet,
    /// The requests and timers that this node has run for the cell since it became the host.
    pub message_count: u64,
    /// Present on the host, once it has examined the value.
    pub failures: Option<FailureSummary>,
}
