//! `recover`.

use std::sync::Arc;

use cellswarm_launcher::NodeProcess;
use cellswarm_storage::{OsFileSystem, Store, StoreOptions, read_hardware_id};
use cellswarm_types::{
    CellName, DeltaBuilder, LogRecord, RecordUpdate, Section, StoredCell, get_generation,
};
use serde_json::Value;

use crate::support::{ADD_ONE, GET_COUNT, Swarm, assert_contains, wait_until};

const CELL_COUNT: usize = 40;

fn wipe_disk(node: &NodeProcess) {
    std::fs::remove_dir_all(node.data_directory()).unwrap();
}

/// The node retires its replica ID, and its records stay readable.
fn corrupt_identity(node: &NodeProcess) {
    std::fs::write(node.data_directory().join("identity"), "corrupt").unwrap();
}

fn wait_until_first_node_is_current(swarm: &Swarm) {
    wait_until(|| {
        let check =
            swarm.build_request(0, "POST /v1/stop-check").with_body(r#"{"nodes":["node-1"]}"#);
        check.send().expect_json()["lagging_cell_count"] == 0
    });
}

/// Returns five nodes that each stored every counter, after `damage` to the last `damaged_count`.
async fn start_damaged_swarm(damaged_count: usize, damage: fn(&NodeProcess)) -> Swarm {
    let mut swarm = Swarm::start_with_options(5, |options| options.replica_count = 5).await;
    swarm.increment_counters(CELL_COUNT);
    wait_until_first_node_is_current(&swarm);
    let list_members = |swarm: &Swarm| swarm.run_command("members").unwrap()["members"].take();
    let previous_members = list_members(&swarm);
    let damaged_indexes = 5 - damaged_count..5;
    let damaged_nodes = &mut swarm.cluster.nodes[damaged_indexes.clone()];
    damaged_nodes.iter_mut().for_each(NodeProcess::kill_process);
    for node in damaged_nodes {
        damage(node);
        node.start_process().unwrap();
    }
    for index in damaged_indexes {
        wait_until(|| {
            list_members(&swarm)[index]["replica_id"] != previous_members[index]["replica_id"]
        });
    }
    (0..5).for_each(|index| swarm.wait_for_status(index, "alive"));
    swarm
}

fn list_lost_cells(swarm: &Swarm, arguments: &str) -> Vec<Value> {
    serde_json::from_value(swarm.run_command(arguments).unwrap()["cells"].take()).unwrap()
}

fn assert_complete_recovery(swarm: &Swarm) {
    swarm.assert_counters(CELL_COUNT, 1);
    swarm.increment_counters(CELL_COUNT + 1);
    swarm.assert_counters(CELL_COUNT, 2);
    assert_eq!(
        swarm.run_command("cell list").unwrap()["cells"].as_array().unwrap().len(),
        CELL_COUNT + 1
    );
    let cell = swarm.run_command("cell inspect kv/counter-0").unwrap();
    assert!(get_generation(cell["version"].as_u64().unwrap()) > 0);
    swarm.deploy_script("other", "export default { run() {} };");
    assert_eq!(list_lost_cells(swarm, "recover"), [] as [Value; 0]);
}

#[tokio::test]
async fn recovers_after_three_of_five_disks_are_wiped() {
    let mut swarm = start_damaged_swarm(3, wipe_disk).await;
    let planned_cells = list_lost_cells(&swarm, "recover");
    for name in ["kv/counter-0", "$directory/0", "$catalog/main"] {
        assert!(planned_cells.iter().any(|lost| lost["cell"] == name), "{name}");
    }
    let read =
        swarm.build_call(0, "kv/counter-0/get", GET_COUNT).with_header("Cell-Timeout-Ms: 1000");
    read.send().expect_error(503, "unavailable");

    assert_eq!(list_lost_cells(&swarm, "recover --apply").len(), planned_cells.len());
    (0..5).for_each(|index| swarm.restart_node(index, "/readyz"));
    assert_complete_recovery(&swarm);
}

#[tokio::test]
async fn recovers_from_retired_copies_when_every_disk_is_corrupt() {
    let swarm = start_damaged_swarm(5, corrupt_identity).await;
    let cells = list_lost_cells(&swarm, "recover --apply");
    assert!(cells.iter().all(|lost| lost["source"]["is_retired"] == true), "{cells:?}");
    assert_complete_recovery(&swarm);
}

#[tokio::test]
async fn refuses_one_of_two_concurrent_runs() {
    let swarm = start_damaged_swarm(3, wipe_disk).await;
    // The command retries until the member tables have converged. No run can start before that.
    swarm.run_command("recover").unwrap();
    let statuses = run_concurrent_recoveries(&swarm);
    assert!(statuses.contains(&409), "{statuses:?}");
    swarm.run_command("recover --apply").unwrap();
    assert_complete_recovery(&swarm);
    // Without a lost cell, a run is so short that a pair may not overlap.
    wait_until(|| run_concurrent_recoveries(&swarm).contains(&409));
}

/// Returns their HTTP statuses.
fn run_concurrent_recoveries(swarm: &Swarm) -> [u16; 2] {
    let requests = [0, 1].map(|index| {
        let request =
            swarm.build_request(index, "POST /v1/recovery").with_body(r#"{"apply":true}"#);
        request.with_header("Cell-Timeout-Ms: 50000")
    });
    let runs = requests.map(|request| std::thread::spawn(|| request.send()));
    runs.map(|run| run.join().unwrap().status)
}

#[tokio::test]
async fn requires_a_declaration_for_nodes_that_are_down_and_reports_total_losses() {
    let mut swarm = Swarm::start(7).await;
    swarm.increment_counters(CELL_COUNT);
    assert_contains(&swarm.run_command("recover --destroyed node-4").unwrap_err(), "is alive");
    swarm.cluster.nodes[3..].iter_mut().for_each(NodeProcess::kill_process);
    (3..7).for_each(|index| swarm.wait_for_status(index, "down"));
    let names = "node-4,node-5,node-6,node-7";
    assert_contains(&swarm.run_command("recover --apply").unwrap_err(), names);

    let cells = list_lost_cells(&swarm, &format!("recover --apply --destroyed {names}"));
    let listed_names = swarm.run_command("cell list").unwrap()["cells"].take();
    for name in (0..CELL_COUNT).map(|index| format!("kv/counter-{index}")) {
        let reply = swarm.build_call(1, &format!("{name}/add"), ADD_ONE).send().expect_json();
        // Nothing names a cell whose directory cell has lost every copy too.
        let is_listed = listed_names.as_array().unwrap().contains(&name.as_str().into());
        let is_empty =
            !is_listed || cells.iter().any(|lost| lost["cell"] == name && lost["source"].is_null());
        assert_eq!(reply["value"], if is_empty { 1 } else { 2 }, "{name}");
    }
    swarm.cluster.nodes[3].start_process().unwrap();
    wait_until(|| swarm.cluster.nodes[3].poll_exit().is_some_and(|exit| exit.code() == Some(3)));
    assert_contains(
        &std::fs::read_to_string(swarm.cluster.nodes[3].log_path()).unwrap(),
        "was removed",
    );
}

/// Starts the nodes that are stopped, and waits until the first node sees all as ready to recover.
fn start_stopped_nodes(swarm: &mut Swarm) {
    for node in swarm.cluster.nodes.iter_mut().filter(|node| node.pid().is_none()) {
        node.start_process().unwrap();
    }
    wait_until(|| swarm.run_command("recover").is_ok());
}

#[tokio::test]
async fn removes_destroyed_nodes_although_no_cell_is_lost() {
    let mut swarm = Swarm::start(4).await;
    swarm.cluster.nodes[3].kill_process();
    swarm.wait_for_status(3, "down");
    assert_eq!(list_lost_cells(&swarm, "recover --apply --destroyed node-4"), [] as [Value; 0]);
    swarm.cluster.nodes[3].start_process().unwrap();
    wait_until(|| swarm.cluster.nodes[3].poll_exit().is_some_and(|exit| exit.code() == Some(3)));
}

#[tokio::test]
async fn recovers_a_value_above_the_size_limit_of_a_peer_call() {
    let mut swarm = Swarm::start(3).await;
    swarm.increment_counters(1);
    wait_until_first_node_is_current(&swarm);
    swarm.cluster.nodes.iter_mut().for_each(NodeProcess::kill_process);
    swarm.cluster.nodes[1..].iter().for_each(wipe_disk);

    let cell = "kv/counter-0".parse::<CellName>().unwrap().id();
    let file_system = OsFileSystem::open(&swarm.cluster.nodes[0].data_directory()).unwrap();
    let options = StoreOptions { hardware_id: read_hardware_id(), ..StoreOptions::new(1) };
    let (mut store, recovered) = Store::open(Arc::new(file_system), options).unwrap();
    let Some(StoredCell::Record(header)) = recovered.cells.find_cell(cell) else {
        panic!("no record")
    };
    let (mut value, mut builder) =
        (store.load_value(cell).unwrap().unwrap(), DeltaBuilder::default());
    builder.set(&mut value, Section::State, b"padding", Some(vec![b'1'; 5 << 20].into()));
    let (version, delta) = (header.accepted.version + 1, builder.take_delta(&value));
    let update = RecordUpdate::Accept { ballot: None, version, status: header.status, delta };
    store.append_record(&LogRecord::Update { cell, update });
    store.sync_log().unwrap();
    drop(store);
    // A process that another test is spawning has the directory's lock until its `exec`.
    let directory = std::fs::File::open(swarm.cluster.nodes[0].data_directory()).unwrap();
    directory.lock().and_then(|()| directory.unlock()).unwrap();

    start_stopped_nodes(&mut swarm);
    let cells = list_lost_cells(&swarm, "recover --apply");
    let lost = cells.iter().find(|lost| lost["cell"] == "kv/counter-0").unwrap();
    assert_eq!(lost["source"]["version"], version);
    swarm.assert_counters(1, 1);
}

#[tokio::test]
async fn writes_revocations_back_to_token_cells_that_restart_from_a_stale_replica() {
    let mut swarm = Swarm::start(3).await;
    let tokens = Vec::from_iter((0..4).map(|_| swarm.create_token("--scope read")));
    wait_until_first_node_is_current(&swarm);
    swarm.cluster.nodes[0].kill_process();
    let url = swarm.cluster.nodes[1].url();
    for (id, _) in &tokens {
        swarm.run_command(&format!("token revoke {id} --url {url}")).unwrap();
    }
    // Only the cached catalog files of the last two nodes keep the revocations.
    for node in &mut swarm.cluster.nodes[1..] {
        node.kill_process();
        let paths =
            std::fs::read_dir(node.data_directory()).unwrap().map(|entry| entry.unwrap().path());
        paths
            .filter(|path| path.extension().is_none_or(|extension| extension != "dat"))
            .for_each(|path| std::fs::remove_file(path).unwrap());
    }
    start_stopped_nodes(&mut swarm);
    swarm.run_command("recover --apply").unwrap();

    // Without any cached copy, the nodes read the tokens from the recovered cells.
    swarm.cluster.nodes.iter_mut().for_each(NodeProcess::kill_process);
    for node in &swarm.cluster.nodes {
        let paths =
            std::fs::read_dir(node.data_directory()).unwrap().map(|entry| entry.unwrap().path());
        paths
            .filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("tokens-"))
            .for_each(|path| std::fs::remove_file(path).unwrap());
    }
    start_stopped_nodes(&mut swarm);
    for (_, token) in &tokens {
        swarm
            .build_request(0, "GET /v1/members")
            .with_token(token)
            .send()
            .expect_error(401, "unauthorized");
    }
}
