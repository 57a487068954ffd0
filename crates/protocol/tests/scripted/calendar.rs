//! The calendar time that a cell's handlers read.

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
fn host_with_an_earlier_epoch_keeps_the_floor_of_a_later_one() {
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
