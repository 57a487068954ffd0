//! Bounds on the memory of replicas and their cached values.

use cellswarm_protocol::Settings;
use cellswarm_types::ErrorCode;
use cellswarm_types::memory::MemoryState;

use crate::cluster::*;

fn submit_calls(
    cluster: &mut ScriptedCluster,
    cell_count: usize,
    payload: &[u8],
) -> Vec<RequestHandle> {
    let create_request = |index| create_call(&format!("test/{index}"), "append_quietly", payload);
    (0..cell_count).map(|index| cluster.submit_request(0, create_request(index))).collect()
}

fn wait_for_success(cluster: &mut ScriptedCluster, requests: Vec<RequestHandle>) {
    for request in requests {
        cluster.wait_for_result(request).unwrap();
    }
}

#[test]
fn idle_replica_takes_a_few_hundred_bytes() {
    const CELL_COUNT: usize = 800;
    let mut cluster = ScriptedCluster::new();
    for index in 0..CELL_COUNT {
        cluster.execute_request(9, create_call(&format!("test/{index}"), "append", "a")).unwrap();
    }
    cluster.run_for(5000);
    for (node_index, max_bytes_per_cell) in [(1, 500), (0, 1600)] {
        let protocol = cluster.nodes.swap_remove(node_index).protocol;
        let value_bytes = protocol.get_statistics().resident_value_bytes as i64;
        let freed_bytes = -allocation_counter::measure(|| drop(protocol)).bytes_current;
        let bytes_per_cell = (freed_bytes - value_bytes) / CELL_COUNT as i64;
        assert!(bytes_per_cell < max_bytes_per_cell, "node {node_index}: {bytes_per_cell} bytes");
    }
}

#[test]
fn backlog_over_many_cells_stays_near_the_cache_budget() {
    const CELL_COUNT: usize = 60;
    let mut cluster = ScriptedCluster::new();
    for _ in 0..5 {
        let requests = submit_calls(&mut cluster, CELL_COUNT, &[7; 50_000]);
        wait_for_success(&mut cluster, requests);
    }
    cluster.nodes[0].environment.is_engine_busy = true;
    let requests = submit_calls(&mut cluster, CELL_COUNT, b"a");
    cluster.run_for(15);
    let value_bytes = cluster.nodes[0].protocol.get_statistics().resident_value_bytes as usize;
    assert!(value_bytes <= Settings::DEFAULT_VALUE_CACHE_BYTES + (2 << 20), "{value_bytes} bytes");

    cluster.nodes[0].environment.is_engine_busy = false;
    wait_for_success(&mut cluster, requests);
}

#[test]
fn full_node_refuses_new_cells_and_serves_existing_ones() {
    let mut cluster = ScriptedCluster::with_active_host();
    let protocol = &mut cluster.nodes[0].protocol;
    let max_replica_count = Some(protocol.count_stored_cells());
    protocol.set_memory_state(MemoryState { max_replica_count, is_under_pressure: false });
    let create_cell = |cluster: &mut ScriptedCluster| {
        get_text(cluster.execute_request(9, create_call(OTHER_CELL, "append", "x")))
    };
    assert_eq!(create_cell(&mut cluster), Err(ErrorCode::NodeFull));
    assert_eq!(cluster.call(8, "append", "b").as_deref(), Ok("ab"));
    cluster.nodes[0].protocol.set_memory_state(MemoryState::default());
    assert_eq!(create_cell(&mut cluster).as_deref(), Ok("x"));
}

#[test]
fn full_node_takes_no_new_cells_of_other_hosts() {
    let mut cluster = ScriptedCluster::with_active_host();
    let protocol = &mut cluster.nodes[4].protocol;
    let max_count = protocol.count_stored_cells();
    protocol.set_memory_state(MemoryState {
        max_replica_count: Some(max_count),
        is_under_pressure: true,
    });
    protocol.set_memory_exhaustion(true, 0);
    submit_calls(&mut cluster, 20, b"a");
    cluster.run_for(5000);
    assert_eq!(cluster.nodes[4].protocol.count_stored_cells(), max_count);
    assert_eq!(cluster.nodes[3].protocol.count_stored_cells(), max_count + 20);

    cluster.nodes[4].protocol.set_memory_state(MemoryState::default());
    cluster.run_for(5000);
    assert_eq!(cluster.nodes[4].protocol.count_stored_cells(), max_count + 20);
}
