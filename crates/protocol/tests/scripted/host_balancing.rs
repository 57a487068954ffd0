//! Hand-overs from congested nodes. Node 0 is the preferred host of every cell.

use crate::cluster::*;

const CELL_COUNT: u64 = 20;

/// Sends one message in each `interval_ms`, to the cells in turn, and checks that all succeed.
fn run_load(cluster: &mut ScriptedCluster, seconds: u64, interval_ms: u64) {
    let mut requests = Vec::new();
    for index in 0..seconds * 1000 / interval_ms {
        let call = create_call(&format!("test/{}", index % CELL_COUNT), "append", "");
        requests.push(cluster.submit_request(9, call));
        cluster.run_for(interval_ms);
    }
    for request in requests {
        cluster.wait_for_result(request).unwrap();
    }
}

fn create_loaded_cluster() -> ScriptedCluster {
    let mut cluster = ScriptedCluster::new();
    run_load(&mut cluster, 2, 2);
    cluster
}

fn count_handovers(cluster: &ScriptedCluster) -> u64 {
    cluster.sum_statistic(|statistics| statistics.handovers_total)
}

#[test]
fn cells_leave_a_congested_node_and_return_only_when_the_load_falls() {
    let mut cluster = create_loaded_cluster();
    let initial_ballot_count = cluster.sum_statistic(|statistics| statistics.ballots_total);
    cluster.nodes[0].environment.is_congested = true;
    run_load(&mut cluster, 3, 2);
    cluster.nodes[0].environment.is_congested = false;
    run_load(&mut cluster, 1, 2);
    let moved_count = count_handovers(&cluster);
    assert!((2..CELL_COUNT / 2).contains(&moved_count), "{moved_count} cells moved");

    run_load(&mut cluster, 15, 2);
    assert_eq!(count_handovers(&cluster), moved_count);

    run_load(&mut cluster, 6, 20);
    assert_eq!(count_handovers(&cluster), 2 * moved_count);
    assert_eq!(cluster.nodes[1].protocol.get_statistics().hosted_cell_count, 0);
    let ballot_count = cluster.sum_statistic(|statistics| statistics.ballots_total);
    assert_eq!(ballot_count - initial_ballot_count, 2 * moved_count);
}

#[test]
fn node_that_gave_up_every_used_cell_gets_them_back_when_the_traffic_ends() {
    let mut cluster = create_loaded_cluster();
    let count_cells =
        |cluster: &ScriptedCluster| cluster.nodes[0].protocol.get_statistics().hosted_cell_count;
    let initial_count = count_cells(&cluster);
    for is_congested in [true, false] {
        cluster.nodes[0].environment.is_congested = is_congested;
        run_load(&mut cluster, 10, 2);
        // The directory cell gets no message, so its hand-over would gain nothing.
        assert_eq!(count_cells(&cluster), initial_count - CELL_COUNT);
    }
    cluster.run_for(10_000);
    assert_eq!(count_cells(&cluster), initial_count);
}

#[test]
fn cells_return_under_the_same_load_once_the_cpu_is_no_longer_the_limit() {
    let mut cluster = create_loaded_cluster();
    let mut run_phase = |seconds, is_congested, utilization| {
        let environment = &mut cluster.nodes[0].environment;
        (environment.is_congested, environment.utilization) = (is_congested, utilization);
        run_load(&mut cluster, seconds, 2);
        cluster.nodes[1].protocol.get_statistics().hosted_cell_count
    };
    run_phase(3, true, 1.0);
    let moved_count = run_phase(1, false, 0.65);
    assert!(moved_count > 0);
    assert_eq!(run_phase(5, false, 0.65), moved_count);
    assert_eq!(run_phase(25, false, 0.2), 0);
}

#[test]
fn only_a_node_with_spare_cpu_takes_the_cells_of_a_congested_one() {
    let mut cluster = create_loaded_cluster();
    cluster.nodes[0].environment.is_congested = true;
    cluster.nodes[1].environment.utilization = 0.65;
    run_load(&mut cluster, 4, 2);
    let [busy_count, idle_count] =
        [1, 2].map(|index| cluster.nodes[index].protocol.get_statistics().hosted_cell_count);
    assert!(busy_count == 0 && idle_count > 0, "they host {busy_count} and {idle_count} cells");
}

#[test]
fn nothing_moves_after_brief_congestion_at_a_low_rate_or_between_congested_nodes() {
    for (congested_count, seconds, interval_ms) in [(1, 1, 2), (1, 6, 20), (5, 6, 2)] {
        let mut cluster = create_loaded_cluster();
        for node in &mut cluster.nodes[..congested_count] {
            node.environment.is_congested = true;
        }
        run_load(&mut cluster, seconds, interval_ms);
        assert_eq!(count_handovers(&cluster), 0, "{congested_count} nodes for {seconds} s");
    }
}

#[test]
fn congested_nodes_take_the_cells_of_a_draining_node() {
    let mut cluster = create_loaded_cluster();
    cluster.nodes.iter_mut().for_each(|node| node.environment.is_congested = true);
    cluster.set_status(0, cellswarm_types::PeerStatus::Draining);
    run_load(&mut cluster, 3, 2);
    assert_eq!(cluster.nodes[0].protocol.get_statistics().hosted_cell_count, 0);
}

#[test]
fn congested_host_keeps_one_hot_cell_and_gives_each_other_to_another_member() {
    let (mut cluster, mut requests) = (ScriptedCluster::new(), Vec::new());
    for time_ms in 0..12_000 {
        cluster.nodes[0].environment.is_congested = time_ms >= 1000;
        for index in 0..2 {
            let name = format!("test/{}", (2 * time_ms + index) % 3);
            requests.push(cluster.submit_request(9, create_call(&name, "append_quietly", "")));
        }
        cluster.run_for(1);
    }
    let hosts = (0..3).map(|index| {
        let (node, id) =
            cluster.submit_request(9, create_call(&format!("test/{index}"), "get", ""));
        cluster.run_for(500);
        cluster.nodes[node].environment.results.remove(&id).unwrap().unwrap().host
    });
    assert_eq!(std::collections::BTreeSet::from_iter(hosts).len(), 3);
    for request in requests {
        cluster.wait_for_result(request).unwrap();
    }
}
