//! Calls to cells whose values are on a disk that cannot keep up with them.

use std::collections::{BTreeMap, VecDeque};

use cellswarm_protocol::{Protocol, Settings};
use cellswarm_types::{CellId, ErrorCode, Value};

use crate::cluster::*;

const CELL_COUNT: usize = 990;
const LOAD_INTERVAL_MS: u64 = 10;

/// Completes the loads of `node` in order, one per [`LOAD_INTERVAL_MS`].
#[derive(Default)]
struct SlowDisk {
    node: usize,
    loads: VecDeque<(CellId, u64, Option<Value>)>,
    max_queue_length: usize,
}

impl SlowDisk {
    fn run_interval(&mut self, cluster: &mut ScriptedCluster) {
        cluster.nodes[self.node].is_loading = false;
        cluster.run_for(LOAD_INTERVAL_MS);
        self.loads.extend(cluster.nodes[self.node].environment.loads.drain(..));
        self.max_queue_length = self.max_queue_length.max(self.loads.len());
        if let Some((cell, load_id, value)) = self.loads.pop_front() {
            let TestNode { protocol, environment, .. } = &mut cluster.nodes[self.node];
            protocol.handle_loaded_value(environment, cell, load_id, Ok(value.unwrap()));
            self.loads.extend(environment.loads.drain(..));
        }
    }
}

fn get_cell_name(index: usize) -> String {
    format!("test/{}", index % CELL_COUNT)
}

fn restart_without_cache(cluster: &mut ScriptedCluster, index: usize) {
    let settings =
        Settings { value_cache_bytes: 0, ..Settings::new(get_replica(index), 5, 1, 0, 0) };
    let node = &mut cluster.nodes[index];
    let stored =
        node.environment.replay_log().into_iter().map(|(cell, (stored, _))| (cell, stored));
    node.protocol = Protocol::new(settings, stored);
}

/// Node 0 hosts every cell, and caches no value.
fn create_cluster() -> ScriptedCluster {
    let mut cluster = ScriptedCluster::new();
    restart_without_cache(&mut cluster, 0);
    for first_index in (0..CELL_COUNT).step_by(30) {
        let calls = (first_index..first_index + 30)
            .map(|index| create_call(&get_cell_name(index), "append", "a"));
        for handle in Vec::from_iter(calls.map(|call| cluster.submit_request(0, call))) {
            assert_eq!(cluster.wait_for_result(handle).unwrap().host, get_replica(0));
        }
    }
    // The directory checks each new cell after a delay, which loads its value.
    cluster.run_for(8000);
    cluster.nodes[0].environment.results.clear();
    cluster
}

/// Offers three times the 100 loads per second of the disk, for 8 s.
#[test]
fn calls_beyond_the_rate_of_loads_are_refused_and_leave_no_backlog() {
    let (mut cluster, mut disk) = (create_cluster(), SlowDisk::default());
    for index in 0..2400 {
        cluster.submit_request(0, create_call(&get_cell_name(index), "get", ""));
        if index % 3 == 0 {
            disk.run_interval(&mut cluster);
        }
    }
    (0..500).for_each(|_| disk.run_interval(&mut cluster));
    let results = cluster.nodes[0].environment.results.values();
    let codes = Vec::from_iter(results.map(|result| result.as_ref().err().map(|error| error.code)));
    let [success_count, refusal_count] = [None, Some(ErrorCode::Overloaded)]
        .map(|code| codes.iter().filter(|&&other| other == code).count());
    assert_eq!((disk.loads.len(), success_count + refusal_count), (0, 2400));
    assert!(success_count >= 800, "{success_count} calls succeeded");
    assert!(disk.max_queue_length <= 32, "{} loads were queued", disk.max_queue_length);
}

#[test]
fn catch_up_of_a_returning_node_queues_few_loads() {
    let mut cluster = create_cluster();
    cluster.nodes[4].is_running = false;
    cluster.set_memory_pressure(0, true);
    for first_index in (0..300).step_by(30) {
        let calls = (first_index..first_index + 30)
            .map(|index| create_call(&get_cell_name(index), "append", "b"));
        for handle in Vec::from_iter(calls.map(|call| cluster.submit_request(0, call))) {
            cluster.wait_for_result(handle).unwrap();
        }
    }
    cluster.run_for(3000);
    cluster.set_memory_pressure(0, false);
    cluster.nodes[4].is_running = true;
    let mut disk = SlowDisk { node: 4, ..SlowDisk::default() };
    for index in 0..300 {
        cluster.submit_request(0, create_call(&get_cell_name(index), "append", "c"));
        if index % 10 == 0 {
            disk.run_interval(&mut cluster);
        }
    }
    (0..2000).for_each(|_| disk.run_interval(&mut cluster));
    assert!(
        (1..=32).contains(&disk.max_queue_length),
        "{} loads were queued",
        disk.max_queue_length
    );
    let list_versions = |node: usize| {
        let replicas = cluster.nodes[node].protocol.list_replicas();
        BTreeMap::from_iter(
            replicas.map(|replica| (replica.header.name.id(), replica.header.accepted.version)),
        )
    };
    assert!(list_versions(4) == list_versions(0), "node 4 has not caught up");
}

/// The successor loads 100 values per second, as a board without spare CPU does.
#[test]
#[should_panic(expected = "known issue: a failover waits for the loads of all requested cells")]
fn known_issue_failover_of_more_cells_than_the_successor_loads_in_5_s() {
    const REQUESTED_CELL_COUNT: usize = 600;
    let (mut cluster, mut disk) = (create_cluster(), SlowDisk { node: 1, ..SlowDisk::default() });
    // The restart empties the successor's cache.
    cluster.restart_node(1);
    cluster.run_for(1000);
    cluster.nodes[0].is_running = false;
    for index in 0..REQUESTED_CELL_COUNT {
        cluster.submit_request(5 + index % 5, create_call(&get_cell_name(index), "get", ""));
    }
    (0..500).for_each(|_| disk.run_interval(&mut cluster));
    let results = cluster.nodes[5..].iter().flat_map(|node| node.environment.results.values());
    let success_count = results.flatten().count();
    assert!(success_count >= 300, "only {success_count} cells answered");
    assert_eq!(
        success_count, REQUESTED_CELL_COUNT,
        "known issue: a failover waits for the loads of all requested cells"
    );
}

/// Every call needs a load. The successor has the capacity for half of them, and the other replicas are idle.
#[test]
#[should_panic(expected = "known issue: the successor of a failed host cannot hold its rate")]
fn known_issue_successor_with_little_spare_capacity_does_not_hold_the_rate() {
    const CALL_COUNT: usize = 1000;
    let (mut cluster, mut disk) = (create_cluster(), SlowDisk { node: 1, ..SlowDisk::default() });
    restart_without_cache(&mut cluster, 1);
    cluster.run_for(1000);
    let mut count_answers_in_5_s = |cluster: &mut ScriptedCluster| {
        cluster.nodes.iter_mut().for_each(|node| node.environment.results.clear());
        for index in 0..CALL_COUNT {
            cluster.submit_request(2 + index % 3, create_call(&get_cell_name(index), "get", ""));
            if index % 2 == 1 {
                disk.run_interval(cluster);
            }
        }
        cluster.nodes.iter().flat_map(|node| node.environment.results.values()).flatten().count()
    };
    assert!(count_answers_in_5_s(&mut cluster) >= CALL_COUNT * 95 / 100);
    cluster.nodes[0].is_running = false;
    count_answers_in_5_s(&mut cluster);
    let answer_count = count_answers_in_5_s(&mut cluster);
    assert!(answer_count >= CALL_COUNT / 4, "only {answer_count} calls were answered");
    assert!(
        answer_count >= CALL_COUNT * 95 / 100,
        "known issue: the successor of a failed host cannot hold its rate: {answer_count} answers"
    );
}
