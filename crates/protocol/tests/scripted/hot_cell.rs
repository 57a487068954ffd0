//! A cell that gets requests from every node. Node 0 is its host, and nodes 1 to 4 its followers.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use cellswarm_protocol::Message;
use cellswarm_types::{ErrorCode, LogRecord};
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::*;

const INGRESSES: Range<usize> = 1..NODE_COUNT;
const NON_REPLICAS: Range<usize> = 5..NODE_COUNT;
const SYNC_INTERVAL_MS: u64 = 50;

#[derive(Default)]
struct Network {
    loss_percent: u64,
    /// The messages that have brought requests to node 0, by sender.
    request_message_counts: [usize; NODE_COUNT],
    /// The replies that node 0 has sent.
    reply_count: usize,
    isolated_nodes: &'static [usize],
}

#[derive(Default)]
struct Outcomes {
    /// In milliseconds, ascending.
    latencies: Vec<u64>,
    refusal_count: usize,
}

impl Outcomes {
    fn get_latency(&self, percentile: usize) -> u64 {
        self.latencies[(self.latencies.len() - 1) * percentile / 100]
    }
}

struct HotCell {
    cluster: ScriptedCluster,
    network: Rc<RefCell<Network>>,
    sync_interval_ms: u64,
    answer_count: usize,
}

impl HotCell {
    fn new() -> Self {
        let (mut cluster, mut draw_count) = (ScriptedCluster::with_active_host(), 0u64);
        let network = Rc::<RefCell<Network>>::default();
        let shared_network = network.clone();
        cluster.set_filter(move |from, to, message| {
            let network = &mut *shared_network.borrow_mut();
            let has_requests = matches!(message, Message::Request(_) | Message::Requests(_));
            network.request_message_counts[from] += usize::from(to == 0 && has_requests);
            network.reply_count += match (from, message) {
                (0, Message::Reply(_)) => 1,
                (0, Message::Bundle(bundle)) => bundle.decode_messages().count(),
                _ => 0,
            };
            draw_count += 1;
            let is_lost = xxh3_64(&draw_count.to_le_bytes()) % 100 < network.loss_percent
                || network.isolated_nodes.contains(&from) != network.isolated_nodes.contains(&to);
            if is_lost { Action::Drop } else { Action::Deliver }
        });
        let mut cell =
            Self { cluster, network, sync_interval_ms: SYNC_INTERVAL_MS, answer_count: 0 };
        cell.run_load(INGRESSES, 2000, 400);
        cell.network.take();
        cell
    }

    /// Sends `rate` requests per second for `duration_ms`, and waits for their results. Checks that
    /// exactly the answered ones took effect, each once.
    fn run_load(&mut self, ingresses: Range<usize>, rate: u64, duration_ms: u64) -> Outcomes {
        let (mut outcomes, mut pending, mut sent_count) = (Outcomes::default(), Vec::new(), 0);
        let (cluster, mut ingresses) = (&mut self.cluster, ingresses.cycle());
        for time_ms in 1.. {
            while sent_count < duration_ms.min(time_ms) * rate / 1000 {
                let call = create_call(CELL, "append_quietly", "b");
                pending.push((cluster.submit_request(ingresses.next().unwrap(), call), time_ms));
                sent_count += 1;
            }
            let is_syncing = time_ms.is_multiple_of(self.sync_interval_ms);
            cluster.nodes.iter_mut().for_each(|node| node.is_syncing = is_syncing);
            cluster.run_for(1);
            pending.retain(|((ingress, request_id), start_ms)| {
                match cluster.nodes[*ingress].environment.results.remove(request_id) {
                    None => return true,
                    Some(Ok(_)) => outcomes.latencies.push(time_ms - start_ms),
                    Some(Err(error)) => {
                        assert_eq!(error.code, ErrorCode::Overloaded, "{error}");
                        outcomes.refusal_count += 1;
                    }
                }
                false
            });
            if time_ms >= duration_ms && pending.is_empty() {
                break;
            }
        }
        cluster.nodes.iter_mut().for_each(|node| node.is_syncing = true);
        self.answer_count += outcomes.latencies.len();
        assert_eq!(cluster.call(9, "get", "").unwrap().len(), 1 + self.answer_count);
        outcomes.latencies.sort_unstable();
        outcomes
    }

    fn assert_load_is_held(&mut self, ingresses: Range<usize>) {
        let outcomes = self.run_load(ingresses, 2000, 500);
        assert_eq!(outcomes.refusal_count, 0);
        assert!(outcomes.get_latency(100) < 120, "{} ms", outcomes.get_latency(100));
    }
}

#[test]
fn host_gets_few_messages_and_only_from_its_followers() {
    let mut cell = HotCell::new();
    cell.assert_load_is_held(INGRESSES);
    let Network { request_message_counts: counts, reply_count, .. } = cell.network.take();
    assert_eq!(counts[NON_REPLICAS], [0; 5]);
    assert!(counts.iter().sum::<usize>() < 200, "{counts:?}");
    // One for each write, and one for the final read.
    assert_eq!(reply_count, 1001);
}

#[test]
fn host_runs_requests_in_few_batches_and_forecasts_each_once() {
    let mut cell = HotCell::new();
    cell.cluster.nodes[0].environment.forecast_lengths.clear();
    cell.assert_load_is_held(INGRESSES);
    let lengths = &cell.cluster.nodes[0].environment.forecast_lengths;
    assert!(
        lengths.len() < 40 && (990..=1001).contains(&lengths.iter().sum::<usize>()),
        "{lengths:?}"
    );
}

#[test]
fn cell_that_cools_down_or_has_one_ingress_uses_the_direct_route() {
    for (ingresses, rate) in [(INGRESSES, 50), (9..10, 1000)] {
        let mut cell = HotCell::new();
        cell.run_load(ingresses, rate, 1500);
        cell.network.take();
        cell.run_load(9..10, 10, 1000);
        let counts = cell.network.take().request_message_counts;
        assert!(counts[..9] == [0; 9] && counts[9] >= 10, "{counts:?}");
    }
}

#[test]
fn lost_messages_cause_little_delay_and_few_copies_at_the_host() {
    for keeps_bundles in [false, true] {
        let mut cell = HotCell::new();
        cell.cluster.keeps_bundles = keeps_bundles;
        cell.network.borrow_mut().loss_percent = 2;
        let outcomes = cell.run_load(INGRESSES, 2000, 3000);
        assert_eq!(outcomes.refusal_count, 0);
        assert!(outcomes.get_latency(99) < 170, "{} ms", outcomes.get_latency(99));
        let reply_count = cell.network.take().reply_count;
        assert!(reply_count < 6200, "{reply_count} replies to 6,000 requests");
    }
}

#[test]
fn failed_proxy_costs_only_a_retry() {
    for proxy in 1..5 {
        let mut cell = HotCell::new();
        let count_ballots =
            |cell: &HotCell| cell.cluster.sum_statistic(|statistics| statistics.ballots_total);
        let initial_ballot_count = count_ballots(&cell);
        cell.cluster.nodes[proxy].is_running = false;
        let outcomes = cell.run_load(NON_REPLICAS, 500, 1500);
        assert_eq!(outcomes.refusal_count, 0);
        assert!(outcomes.get_latency(100) < 400, "{} ms", outcomes.get_latency(100));

        cell.network.take();
        cell.run_load(NON_REPLICAS, 500, 500);
        assert_eq!(cell.network.take().request_message_counts[NON_REPLICAS], [0; 5]);
        assert_eq!(count_ballots(&cell), initial_ballot_count);
    }
}

#[test]
fn rate_returns_after_the_host_is_cut_off_and_after_the_heal() {
    let mut cell = HotCell::new();
    for isolated_nodes in [&[0, 1][..], &[]] {
        cell.network.borrow_mut().isolated_nodes = isolated_nodes;
        let outcomes = cell.run_load(2..NODE_COUNT, 2000, 2000);
        assert!(outcomes.get_latency(100) < 2000, "{} ms", outcomes.get_latency(100));
        cell.assert_load_is_held(2..NODE_COUNT);
    }
}

#[test]
fn takeover_needs_no_load_of_the_value() {
    let mut cell = HotCell::new();
    cell.run_load(INGRESSES, 1000, 1000);
    let count_loads =
        |cell: &HotCell| cell.cluster.sum_statistic(|statistics| statistics.value_loads_total);
    let initial_load_count = count_loads(&cell);
    cell.cluster.nodes[0].is_running = false;
    assert!(cell.run_load(INGRESSES, 1000, 1000).latencies.len() > 500);
    assert_eq!(count_loads(&cell), initial_load_count);
}

#[test]
fn other_cells_leave_a_briefly_congested_host_until_its_hot_cell_cools_down() {
    let mut cell = HotCell::new();
    cell.cluster.execute_request(9, create_call(OTHER_CELL, "append", "")).unwrap();
    let count_cells =
        |cell: &HotCell| cell.cluster.nodes[0].protocol.get_statistics().hosted_cell_count;
    let initial_count = count_cells(&cell);
    for (is_congested, duration_ms) in [(true, 500), (false, 2000)] {
        cell.cluster.nodes[0].environment.is_congested = is_congested;
        cell.run_load(INGRESSES, 1000, duration_ms);
    }
    // One of the other two has had no message since, so its hand-over would gain nothing.
    assert_eq!((count_cells(&cell), initial_count), (2, 3));
    cell.cluster.run_for(10_000);
    assert_eq!(count_cells(&cell), initial_count);
}

#[test]
fn replicas_store_the_value_anew_after_many_deltas() {
    let mut cell = HotCell::new();
    let count_values = |cell: &HotCell| {
        let records = cell.cluster.nodes.iter().flat_map(|node| &node.environment.log);
        records.filter(|record| matches!(record, LogRecord::Replace { .. })).count()
    };
    let expected_count = count_values(&cell) + 5;
    for _ in 0..60 {
        if count_values(&cell) < expected_count {
            cell.run_load(INGRESSES, 4000, 1000);
        }
    }
    assert_eq!(count_values(&cell), expected_count);
    (0..5).for_each(|index| cell.cluster.restart_node(index));
    assert_eq!(cell.run_load(INGRESSES, 10, 1000).latencies.len(), 10);
}

#[test]
fn proxies_refuse_what_a_slow_host_cannot_answer() {
    let mut cell = HotCell::new();
    cell.run_load(INGRESSES, 8000, 500);
    cell.network.take();
    cell.sync_interval_ms = 250;
    let Outcomes { latencies, refusal_count } = cell.run_load(INGRESSES, 8000, 2000);
    let reply_count = cell.network.take().reply_count;
    assert!(refusal_count > 5000 && latencies.len() > 1500, "{} answers", latencies.len());
    assert!(reply_count < latencies.len() * 21 / 20, "{reply_count} replies of the host");
}

/// The handler takes 2 ms, so the cell can answer 500 messages/s. It is offered 300, as MQTT publishes are.
#[test]
#[should_panic(expected = "known issue: the backlog of an outage delays new publishes")]
fn known_issue_busy_cell_is_late_for_over_5_s_after_an_outage() {
    const HEAL_TIME_MS: u64 = 8000;
    const PROBE_TIME_MS: u64 = HEAL_TIME_MS + 5000;
    let mut cluster = ScriptedCluster::with_active_host();
    let mut run_count = 0;
    for time_ms in 0..PROBE_TIME_MS + 250 {
        cluster.nodes[2..5].iter_mut().for_each(|node| node.is_running = time_ms >= HEAL_TIME_MS);
        if let index @ 0..3 = time_ms % 10 {
            let TestNode { protocol, environment, .. } = &mut cluster.nodes[7 + index as usize];
            let (request, timeout) =
                (create_call(CELL, "defer", ""), std::time::Duration::from_secs(60));
            protocol.submit_request(
                environment,
                time_ms,
                request,
                timeout,
                cellswarm_protocol::OverloadPolicy::Wait,
            );
        }
        for TestNode { protocol, environment, .. } in
            cluster.nodes.iter_mut().filter(|_| time_ms % 2 == 0)
        {
            for run_id in std::mem::take(&mut environment.deferred_run_ids) {
                let outcome = cellswarm_types::RunOutcome::new(1, Ok(Default::default()));
                protocol.handle_run_outcome(environment, run_id, outcome);
                run_count += 1;
            }
        }
        cluster.run_for(1);
    }
    assert!(run_count > 1500, "the cell has run only {run_count} messages since the heal");
    let results = [0, 1, 2].map(|index| {
        cluster.nodes[7 + index].environment.results.get(&(PROBE_TIME_MS + index as u64))
    });
    assert!(results.iter().flatten().all(|result| result.is_ok()), "{results:?}");
    let late_count = results.iter().filter(|result| result.is_none()).count();
    assert!([0, results.len()].contains(&late_count), "{late_count} of the ingresses are late");
    assert_eq!(late_count, 0, "known issue: the backlog of an outage delays new publishes");
}
