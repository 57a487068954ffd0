//! Calls with large effects at a host whose transfers have a backlog. Node 0 is the host.

use cellswarm_types::ErrorCode;

use crate::cluster::*;

const LARGE_CELL: &str = "test/large";

/// Every call to [`LARGE_CELL`] rewrites its state, whatever its payload.
fn create_cluster_with_backlog() -> ScriptedCluster {
    let mut cluster = ScriptedCluster::with_active_host();
    let request = cluster.submit_request(9, create_call(LARGE_CELL, "append", "a".repeat(20_000)));
    cluster.wait_for_result(request).unwrap();
    cluster.run_for(1000);
    cluster.nodes[0].environment.transfer_bytes = 1 << 20;
    cluster
}

#[test]
fn large_write_waits_for_a_short_backlog_and_small_ones_pass_it() {
    let mut cluster = create_cluster_with_backlog();
    let request = cluster.submit_request(9, create_call(LARGE_CELL, "append", "b"));
    cluster.run_for(1000);
    assert_eq!(cluster.call(8, "append", "b").as_deref(), Ok("ab"));
    assert!(!cluster.nodes[9].environment.results.contains_key(&request.1));
    cluster.nodes[0].environment.transfer_bytes = 0;
    assert_eq!(cluster.wait_for_result(request).unwrap().body.len(), 20_001);
}

#[test]
fn lasting_backlog_refuses_large_writes_early_and_without_effect() {
    let mut cluster = create_cluster_with_backlog();
    for max_wait_ms in [2700, 500] {
        let request = cluster.submit_request(9, create_call(LARGE_CELL, "append", "b"));
        let mut waits = (0..max_wait_ms).map(|_| {
            cluster.run_for(1);
            cluster.nodes[9].environment.results.contains_key(&request.1)
        });
        assert!(waits.any(|has_result| has_result), "no result within {max_wait_ms} ms");
        assert_eq!(cluster.wait_for_result(request).unwrap_err().code, ErrorCode::Overloaded);
    }
    let request = cluster.submit_request(9, create_call(LARGE_CELL, "get", ""));
    assert_eq!(cluster.wait_for_result(request).unwrap().body.len(), 20_000);
}

#[test]
fn large_write_that_could_not_commit_in_time_is_refused() {
    let mut cluster = create_cluster_with_backlog();
    cluster.nodes[0].environment.transfer_bytes = 0;
    cluster.nodes.iter_mut().for_each(|node| node.is_syncing = false);
    let slow_write = cluster.submit_request(9, create_call(CELL, "append", "b".repeat(20_000)));
    cluster.run_for(100);
    cluster.nodes[0].environment.transfer_bytes = 1 << 20;
    let refused_write = cluster.submit_request(9, create_call(LARGE_CELL, "append", "b"));
    cluster.run_for(3500);
    cluster.nodes[0].environment.transfer_bytes = 0;
    cluster.nodes.iter_mut().for_each(|node| node.is_syncing = true);
    cluster.wait_for_result(slow_write).unwrap();
    cluster.wait_for_result(refused_write).unwrap_err();

    let append_text = |cluster: &mut ScriptedCluster, cell| {
        get_text(cluster.execute_request(0, create_call(cell, "append", "c")))
            .map(|text| text.len())
    };
    assert_eq!(append_text(&mut cluster, LARGE_CELL), Err(ErrorCode::Overloaded), "it has run");
    assert_eq!(append_text(&mut cluster, OTHER_CELL), Ok(1));
    cluster.run_for(3000);
    assert_eq!(append_text(&mut cluster, LARGE_CELL), Ok(20_001));
}

#[test]
#[cfg(debug_assertions)]
fn admission_without_the_commit_duration_is_caught() {
    let scenario = large_write_that_could_not_commit_in_time_is_refused;
    assert_caught_mutation((scenario, "ignore_commit_duration", "it has run"));
}
