//! The node's Prometheus metrics.
//!
//! Lower crates keep plain counters, which each scrape copies. No metric has a label that grows
//! with the number of cells or members.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use axum::http::StatusCode;
use cellswarm_node::{DiskHealth, NodeStatistics};
use cellswarm_types::{DegradationCause, ErrorSource};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::{Metric, Registry};

use crate::state::ServerState;

const LATENCY_BUCKET_SECONDS: [f64; 11] =
    [0.001, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0];

pub struct HttpMetrics {
    responses: Family<[(&'static str, u16); 1], Counter>,
    latency: Histogram,
}

impl Default for HttpMetrics {
    fn default() -> Self {
        Self { responses: Family::default(), latency: Histogram::new(LATENCY_BUCKET_SECONDS) }
    }
}

impl HttpMetrics {
    /// Counts responses of `overloaded` that took no time.
    pub fn record_refusals(&self, refusal_count: u64) {
        if refusal_count > 0 {
            let labels = [("status", StatusCode::TOO_MANY_REQUESTS.as_u16())];
            self.responses.get_or_create(&labels).inc_by(refusal_count);
        }
    }

    pub fn record_response(&self, status: StatusCode, latency: Duration) {
        self.responses.get_or_create(&[("status", status.as_u16())]).inc();
        self.latency.observe(latency.as_secs_f64());
    }
}

pub fn encode_metrics(state: &ServerState, statistics: &NodeStatistics) -> String {
    let mut registry = Registry::with_prefix("cellswarm");
    register_server_metrics(&mut registry, state);
    state.mqtt.metrics.register_metrics(&mut registry);
    state.sinks.metrics.register_metrics(&mut registry);
    register_cell_metrics(&mut registry, statistics);
    register_error_metrics(&mut registry, state, statistics);
    register_network_metrics(&mut registry, statistics);
    register_disk_metrics(&mut registry, statistics);
    register_health_metrics(&mut registry, statistics);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("writing to a String cannot fail");
    text
}

/// Each row is a name, a description and a value.
fn register_rows<T, M: Metric, const N: usize>(
    registry: &mut Registry,
    create_metric: fn(T) -> M,
    rows: [(&str, &str, T); N],
) {
    for (name, description, value) in rows {
        registry.register(name, description, create_metric(value));
    }
}

fn register_server_metrics(registry: &mut Registry, state: &ServerState) {
    let HttpMetrics { responses, latency } = &state.metrics;
    registry.register("http_responses", "HTTP responses by status", responses.clone());
    registry.register("http_latency_seconds", "Time until the response headers", latency.clone());
    let members = state.control.swarm.get_members();
    let live_count = members.iter().filter(|member| member.is_alive()).count();
    let degraded_count = members.iter().filter_map(|member| member.get_degradation()).count();
    let connections = &state.connection_limit;
    let is_time_verified = state.control.node().read_clock().calendar.is_verified;
    let gauges = [
        ("connections", "Open client connections", connections.count_connections() as u64),
        ("max_connections", "Limit on client connections", connections.max_connections as u64),
        ("members", "Known members", members.len() as u64),
        ("live_members", "Members that gossip reports alive", live_count as u64),
        ("degraded_members", "Live members that are degraded", degraded_count as u64),
        ("time_verified", "0 while calendar time is unverified", is_time_verified.into()),
        (
            "audit_queued_entries",
            "Actions that the audit log still lacks",
            state.control.audit.count_queued_audit_entries(),
        ),
        (
            "catalog_revision",
            "Revision of tokens and types",
            state.control.catalog.get_catalog().revision,
        ),
    ];
    register_rows(registry, ConstGauge::new, gauges);
}

fn register_cell_metrics(registry: &mut Registry, statistics: &NodeStatistics) {
    let cells = &statistics.runtime.protocol;
    let gauges = [
        ("replicas", "Stored replicas", cells.replica_count),
        ("packed_replicas", "Idle replicas in their packed form", cells.packed_replica_count),
        ("dormant_replicas", "Replicas of deleted cells", cells.dormant_replica_count),
        ("hosted_cells", "Hosted cells", cells.hosted_cell_count),
        ("tombstones", "Replicas that have moved away", cells.tombstone_count),
        ("pending_requests", "Requests in progress", cells.pending_request_count),
        ("subscriptions", "Subscriptions to a cell or a pattern", cells.subscription_count),
        ("pending_repairs", "Hosted cells that await repair", cells.pending_repair_count),
        ("failing_timers", "Failed timers that will be retried", cells.failing_timer_count),
        ("parked_timers", "Failed timers that wait for an operator", cells.parked_timer_count),
        ("resident_value_bytes", "Memory of cached cell values", cells.resident_value_bytes),
        (
            "shedding_load",
            "1 while refusing requests",
            statistics.runtime.protocol.is_shedding_load.into(),
        ),
    ];
    register_rows(registry, ConstGauge::new, gauges);
    let counters = [
        ("writes", "Writes run as host", cells.writes_total),
        ("reads", "Reads run as host", cells.reads_total),
        ("duplicates", "Retries answered from deduplication records", cells.duplicates_total),
        ("overloaded", "Requests refused as overloaded", cells.overloaded_total),
        ("unavailable", "Requests that ended as unavailable", cells.unavailable_total),
        ("ballots", "Ballots prepared", cells.ballots_total),
        ("activations", "Cells activated", cells.activations_total),
        ("handovers", "Cells handed to another host", cells.handovers_total),
        ("reconfigurations", "Changes of replica sets", cells.reconfigurations_total),
        ("retransmissions", "Protocol messages sent again", cells.retransmissions_total),
        ("value_loads", "Cell values read from disk", cells.value_loads_total),
        ("page_misses", "Runs repeated for a page that was not in memory", cells.page_misses_total),
        ("page_reads", "Reads of pages of cells' states", cells.page_reads_total),
        (
            "failed_page_reads",
            "Page reads replaced by a value's load",
            cells.failed_page_reads_total,
        ),
        ("damaged_values", "Cell values that failed their checksum", cells.damaged_values_total),
        ("snapshot_bytes", "Bytes of whole values sent", cells.snapshot_bytes_total),
        ("takeovers", "Activations of cells that had lost their host", cells.takeovers_total),
        ("resignations", "Cells given up without a successor", cells.resignations_total),
        ("timer_firings", "Timers fired", cells.timer_firings_total),
    ];
    register_rows(registry, ConstCounter::new, counters);
    let queue_delay = ConstGauge::new(cells.queue_delay.as_secs_f64());
    registry.register("queue_delay_seconds", "Wait for the CPU, link or disk", queue_delay);
    let link_delay = ConstGauge::new(cells.shared_link_delay.as_secs_f64());
    registry.register("shared_link_delay_seconds", "Wait for a link that peers share", link_delay);
    let window_size = ConstGauge::new(cells.window_size);
    registry.register("admission_window", "Small requests that may be in flight", window_size);
    let total_time = ConstCounter::new(cells.takeover_duration_total.as_secs_f64());
    registry.register("takeover_seconds", "Time from campaign to first commit", total_time);
    let max_time = ConstGauge::new(cells.max_takeover_duration.as_secs_f64());
    registry.register("takeover_max_seconds", "Longest takeover since the start", max_time);
}

fn register_error_metrics(
    registry: &mut Registry,
    state: &ServerState,
    statistics: &NodeStatistics,
) {
    let errors = Family::<[(&str, String); 2], Counter>::default();
    // Each series starts at zero, because `increase` misses the first value of a new one.
    for type_name in state.control.catalog.get_catalog().types.keys() {
        let totals = statistics.runtime.protocol.cell_errors_total.get(type_name);
        for source in ErrorSource::ALL {
            let labels = [("type", type_name.clone()), ("source", source.as_str().to_owned())];
            errors
                .get_or_create(&labels)
                .inc_by(totals.map_or(0, |totals| totals[source as usize]));
        }
    }
    registry.register("cell_errors", "Failed calls, timers and sends of hosted cells", errors);

    let [runs, failures] = [(); 2].map(|()| Family::<[(&str, String); 2], Counter>::default());
    for info in state.control.catalog.get_catalog().list_active_deployments() {
        let types = state.control.node().get_type_registry();
        let counts = types.get_run_counts(&info.type_name, info.deployment);
        let labels =
            [("type", info.type_name.clone()), ("deployment", info.deployment.to_string())];
        runs.get_or_create(&labels).inc_by(counts.run_count);
        failures.get_or_create(&labels).inc_by(counts.failure_count);
    }
    registry.register("deployment_runs", "Runs of methods", runs);
    registry.register("deployment_failures", "Runs of methods that have failed", failures);
}

fn register_network_metrics(registry: &mut Registry, statistics: &NodeStatistics) {
    let (network, gossip) = (&statistics.runtime.transport, &statistics.runtime.membership);
    let counters = [
        ("sent_bytes", "Bytes sent to nodes", network.sent_bytes),
        ("sent_packets", "Packets sent to nodes", network.sent_packets),
        ("mtu_reductions", "Reductions of the MTU of a path", network.mtu_reductions),
        ("received_bytes", "Bytes received from nodes", network.received_bytes),
        ("received_packets", "Packets received from nodes", network.received_packets),
        ("invalid_packets", "Malformed or unauthenticated packets", network.invalid_packets),
        ("wrong_key_handshakes", "Handshakes with another key", network.wrong_key_handshakes),
        ("gossip_bytes", "Bytes of gossip sent", gossip.sent_byte_count),
        ("suspicions", "Peers that this node declared down", gossip.suspicion_count),
        ("refutations", "Wrong reports about this node", gossip.refutation_count),
    ];
    register_rows(registry, ConstCounter::new, counters);
    let queue_delay = ConstGauge::new(statistics.runtime.send_queue_delay.as_secs_f64());
    registry.register("send_queue_delay_seconds", "Queueing delay of live traffic", queue_delay);
}

fn register_health_metrics(registry: &mut Registry, statistics: &NodeStatistics) {
    let degraded = Family::<[(&str, &str); 1], Gauge>::default();
    let delays = Family::<[(&str, &str); 1], Gauge<f64, AtomicU64>>::default();
    for (cause, delay) in DegradationCause::ALL.into_iter().zip(statistics.runtime.delays) {
        let labels = [("cause", cause.get_name())];
        degraded.get_or_create(&labels).set((statistics.runtime.degradation == Some(cause)).into());
        delays.get_or_create(&labels).set(delay.as_secs_f64());
    }
    registry.register("degraded", "1 while this node is degraded by the cause", degraded);
    registry.register("health_delay_seconds", "Mean delay from the cause in the last 3 s", delays);
}

fn register_disk_metrics(registry: &mut Registry, statistics: &NodeStatistics) {
    let NodeStatistics { runtime, storage } = statistics;
    let is_healthy = runtime.disk_health == DiskHealth::Healthy;
    let gauges = [
        ("disk_healthy", "0 while the disk is stalled, full or failed", is_healthy.into()),
        ("disk_unsynced_bytes", "Log bytes that await a sync", runtime.unsynced_bytes as u64),
    ];
    register_rows(registry, ConstGauge::new, gauges);
    let counters = [
        ("disk_written_bytes", "Bytes written, in whole pages", storage.written_bytes),
        ("disk_commits", "Syncs of the log", storage.commit_count),
        ("disk_records", "Records appended to the log", storage.record_count),
        ("disk_checkpoints", "Checkpoints of the log", storage.checkpoint_count),
        ("disk_folds", "Partitions rewritten with their deltas applied", storage.fold_count),
        ("disk_reads", "Reads of files, cached or not", storage.read_count),
        ("disk_failures", "Failed disk operations", storage.failure_count),
    ];
    register_rows(registry, ConstCounter::new, counters);
    let commit_time = ConstCounter::new(storage.total_commit_duration.as_secs_f64());
    registry.register("disk_commit_seconds", "Time spent writing and syncing the log", commit_time);
}
