//! Nodes whose logs hold a delta that does not produce the host's value.

use std::sync::Arc;

use cellswarm_storage::{OsFileSystem, Store, StoreOptions, read_hardware_id};
use cellswarm_types::{
    CellName, DeltaBuilder, LogRecord, RecordUpdate, Section, StoredCell, Value,
};

use crate::support::{ADD_ONE, GET_COUNT, Swarm, wait_until};

/// Restarts all nodes, with a bad delta of `kv/counter-1` on those at `damaged_indexes`.
fn restart_with_bad_delta(swarm: &mut Swarm, damaged_indexes: &[usize]) {
    let cell = "kv/counter-1".parse::<CellName>().unwrap().id();
    let (mut other_value, mut builder) = (Value::default(), DeltaBuilder::default());
    builder.set(&mut other_value, Section::State, b"count", Some("99".into()));
    let delta = builder.take_delta(&other_value);
    swarm.cluster.nodes.iter_mut().for_each(|node| node.kill_process());
    for &index in damaged_indexes {
        let file_system = OsFileSystem::open(&swarm.cluster.nodes[index].data_directory()).unwrap();
        let options = StoreOptions { hardware_id: read_hardware_id(), ..StoreOptions::new(1) };
        let (mut store, recovered) = Store::open(Arc::new(file_system), options).unwrap();
        let Some(StoredCell::Record(header)) = recovered.cells.find_cell(cell) else {
            panic!("no record")
        };
        let (version, status) = (header.accepted.version, header.status);
        let update = RecordUpdate::Accept { ballot: None, version, status, delta: delta.clone() };
        store.append_record(&LogRecord::Update { cell, update });
        store.sync_log().unwrap();
    }
    (0..3).for_each(|index| swarm.restart_node(index, "/healthz"));
}

fn list_replica_ids(swarm: &Swarm) -> Vec<String> {
    let members = swarm.run_command("members").unwrap()["members"].take();
    members.as_array().unwrap().iter().map(|member| member["replica_id"].to_string()).collect()
}

#[tokio::test]
async fn repairs_a_majority_of_damaged_values_from_the_intact_one() {
    let mut swarm = Swarm::start(3).await;
    let replica_ids = list_replica_ids(&swarm);
    swarm.increment_counters(2);
    let replicas = swarm.run_command("cell inspect kv/counter-1").unwrap()["replicas"].take();
    let [host, follower] = [0, 1].map(|rank| {
        swarm
            .cluster
            .nodes
            .iter()
            .position(|node| replicas[rank]["name"] == node.options.name)
            .unwrap()
    });
    // The third replica must then acknowledge the last write.
    swarm.cluster.nodes[follower].kill_process();
    let call = swarm.build_call(host, "kv/counter-1/add", ADD_ONE);
    assert_eq!(call.send().expect_json()["value"], 2);

    restart_with_bad_delta(&mut swarm, &[host, follower]);
    let call =
        swarm.build_call(host, "kv/counter-1/add", ADD_ONE).with_header("Cell-Timeout-Ms: 30000");
    assert_eq!(call.send().expect_json()["value"], 3);
    wait_until(|| {
        let read = swarm.build_call(host, "kv/counter-1/get", GET_COUNT).send();
        assert_eq!(read.expect_json()["value"], 3);
        swarm.build_request(host, "GET /metrics").send().body.contains("damaged_values_total 1")
    });
    assert_eq!(list_replica_ids(&swarm), replica_ids);
}

#[tokio::test]
async fn cell_without_an_intact_value_is_unavailable_until_it_is_recovered() {
    let mut swarm = Swarm::start(3).await;
    swarm.increment_counters(2);
    let replica_ids = list_replica_ids(&swarm);
    restart_with_bad_delta(&mut swarm, &[0, 1, 2]);
    swarm.build_call(0, "kv/counter-1/get", GET_COUNT).send().expect_error(503, "unavailable");
    swarm.assert_counters(1, 1);
    assert_eq!(list_replica_ids(&swarm), replica_ids);

    let report = swarm.run_command("recover --apply").unwrap().to_string();
    assert!(report.contains("kv/counter-1") && !report.contains("kv/counter-0"), "{report}");
    assert_eq!(swarm.build_call(0, "kv/counter-1/add", ADD_ONE).send().expect_json()["value"], 2);
}
