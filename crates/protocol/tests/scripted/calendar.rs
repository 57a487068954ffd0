//! The calendar time that a cell's handlers read.

use cellswarm_types::{CellName, Effects, ErrorCode, Operation, Request, RunOutcome};

use crate::cluster::*;

const DAY_MS: u64 = 86_400_000;

fn read_time(cluster: &mut ScriptedCluster, method: &str) -> u64 {
    cluster.call(7, method, "read_time").unwrap().parse().unwrap()
}

fn set_time(cluster: &mut ScriptedCluster, index: usize, offset_ms: u64) {
    let environment = &mut cluster.nodes[index].environment;
    (environment.calendar_epoch, environment.calendar_offset_ms) = (1, offset_ms);
}

/// Returns the time that node 0 showed before it failed. No other node knows its epoch.
fn fail_host_after_step(cluster: &mut ScriptedCluster) -> u64 {
    set_time(cluster, 0, DAY_MS);
    let unix_ms = read_time(cluster, "get");
    cluster.nodes[0].is_running = false;
    unix_ms
}

#[test]
fn reads_of_the_time_share_one_write_per_lease() {
    let cluster = &mut ScriptedCluster::with_active_host();
    let get_version = |cluster: &ScriptedCluster| cluster.get_record(0).unwrap().0.accepted.version;
    let initial_version = get_version(cluster);
    for _ in 0..150 {
        let start_ms = cluster.nodes[0].environment.now.0 / 1000;
        assert!((start_ms..start_ms + 50).contains(&read_time(cluster, "get")));
        cluster.run_for(100);
    }
    assert_eq!(get_version(cluster), initial_version + 2);
}

#[test]
fn host_with_an_earlier_epoch_keeps_the_bound_of_a_later_one() {
    let cluster = &mut ScriptedCluster::with_active_host();
    let previous_ms = fail_host_after_step(cluster);
    assert!(read_time(cluster, "append") >= previous_ms);
    (1..NODE_COUNT).for_each(|index| set_time(cluster, index, DAY_MS - 5000));
    assert!(read_time(cluster, "get") >= previous_ms);
}

#[test]
fn time_continues_after_the_loss_of_an_epoch() {
    let cluster = &mut ScriptedCluster::with_active_host();
    fail_host_after_step(cluster);
    read_time(cluster, "get");
    cluster.run_for(10_000);
    assert!(read_time(cluster, "get") < DAY_MS);
}

/// Returns the time in the reply or the error message.
fn read_time_at(cluster: &mut ScriptedCluster, ingress: usize, method: &str, payload: &str) -> u64 {
    match cluster.execute_request(ingress, create_call(CELL, method, payload)) {
        Err(error) => error.message.parse().unwrap(),
        result => get_text(result).unwrap().parse().unwrap(),
    }
}

#[test]
fn time_of_a_failed_run_survives_a_failover() {
    for method in ["get", "append"] {
        let cluster = &mut ScriptedCluster::with_active_host();
        cluster.nodes[0].environment.calendar_offset_ms = DAY_MS;
        let previous_ms = read_time_at(cluster, 7, method, "read_time_and_fail");
        assert!(previous_ms >= DAY_MS);
        cluster.nodes[0].is_running = false;
        assert!(read_time(cluster, "get") >= previous_ms, "{method}");
    }
}

#[test]
fn time_of_an_absent_cell_never_decreases_through_its_creation() {
    for payload in ["read_time", "read_time_and_fail"] {
        for fails_directory_host in [false, true] {
            // Node 0 hosts the directory. Its clock and that of one ingress are ahead.
            let cluster = &mut ScriptedCluster::new();
            cluster.nodes[0].environment.calendar_offset_ms = DAY_MS;
            cluster.nodes[8].environment.calendar_offset_ms = 2 * DAY_MS;
            let cell = CELL.parse::<CellName>().unwrap().id();
            for node in &mut cluster.nodes {
                node.environment.cell_targets.insert(cell, [1, 2, 3, 4, 5].map(get_replica).into());
            }
            let mut times = vec![read_time_at(cluster, 8, "get", payload)];
            cluster.run_for(3000);
            times.push(read_time_at(cluster, 7, "get", payload));
            cluster.nodes[0].is_running = !fails_directory_host;
            times.push(read_time_at(cluster, 9, "get", payload));
            times.push(read_time_at(cluster, 7, "append", payload));
            assert!(times.is_sorted(), "{times:?}");
        }
    }
}

#[test]
fn reads_of_absent_cells_share_one_write_and_create_nothing() {
    let cluster = &mut ScriptedCluster::new();
    for (payload, expected_version) in [("", 0), ("read_time", 1)] {
        for index in 0..20 {
            let cell = format!("test/{index}");
            cluster.execute_request(7, create_call(&cell, "get", payload)).unwrap();
            let result = cluster.execute_request(7, create_request(&cell, Operation::Inspect));
            assert_eq!(get_text(result), Err(ErrorCode::UnknownCell));
        }
        let request = Request::new(CellName::new_directory(0), Operation::GetVersion);
        assert_eq!(cluster.execute_request(7, request).unwrap().version, expected_version);
    }
}

#[test]
fn slow_read_of_an_absent_cell_is_repeated_once_the_directory_has_compared_clocks() {
    let mut cluster = ScriptedCluster::new();
    let (method, payload) = ("defer".into(), Default::default());
    let operation = Operation::Call { method, payload, is_read_only: true, min_deployment: 0 };
    let request = cluster.submit_request(0, create_request(CELL, operation));
    // The request's routing timer fires during its run.
    cluster.run_for(2000);
    for step in 0..20 {
        cluster.nodes.iter_mut().for_each(|node| node.environment.is_clock_starting = step == 0);
        let TestNode { protocol, environment, .. } = &mut cluster.nodes[0];
        if let Some(run_id) = environment.deferred_run_ids.pop() {
            let outcome = RunOutcome::new(1, Ok(Effects::default()));
            let outcome = RunOutcome { has_read_time: true, ..outcome };
            protocol.handle_run_outcome(environment, run_id, outcome);
        }
        cluster.run_for(100);
    }
    assert_eq!(get_text(cluster.wait_for_result(request)), Ok(String::new()));
}
