//! `drain`, `decommission` and `reboot`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cellswarm_client::{CellName, Client};
use cellswarm_launcher::Signal;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::support::{ADD_ONE, Swarm, assert_contains, check_output, wait_until};

/// Increments a counter until `is_stopped`. Each call must succeed and take effect once.
async fn run_writer(client: Client, cell: CellName, is_stopped: Arc<AtomicBool>) -> u64 {
    let mut count = 0;
    while !is_stopped.load(Ordering::Relaxed) {
        let reply: Value = client.call(&cell, "add", ADD_ONE).await.unwrap().parse_json().unwrap();
        count += 1;
        assert_eq!(reply["value"], count, "{cell}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    count
}

fn get_activity(swarm: &Swarm, name: &str) -> Value {
    swarm.build_request(0, &format!("GET /v1/members/{name}")).send().expect_json()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reboots_every_node_under_load_and_splits_a_domain_that_holds_a_majority() {
    let mut swarm = Swarm::start_with_options(4, |options| {
        for node in &mut options.nodes[..3] {
            node.power = "strip-1".into();
        }
    })
    .await;
    // The node that has run longest restarts last.
    (1..4).for_each(|index| swarm.restart_node(index, "/readyz"));
    swarm.increment_counters(20);
    let client = Client::new(swarm.cluster.build_client_config()).unwrap();
    let is_stopped = Arc::new(AtomicBool::new(false));
    let cells = (0..20).map(|index| format!("kv/load-{index}").parse().unwrap());
    let writers: JoinSet<_> =
        cells.map(|cell| run_writer(client.clone(), cell, is_stopped.clone())).collect();

    let mut command = swarm.build_command("reboot --json --wait-timeout 60 -- touch {name}@{ip}");
    let reboot = std::thread::spawn(move || check_output(&mut command));
    while !reboot.is_finished() {
        for node in &mut swarm.cluster.nodes {
            if std::fs::remove_file(
                swarm.directory.path().join(format!("{}@127.0.0.1", node.options.name)),
            )
            .is_ok()
            {
                node.send_signal(Signal::TERM).unwrap();
            }
            if node.poll_exit().is_some() {
                node.start_process().unwrap();
            }
        }
        std::thread::sleep(Duration::from_millis(200));
    }
    is_stopped.store(true, Ordering::Relaxed);

    let report: Value = serde_json::from_slice(&reboot.join().unwrap().unwrap()).unwrap();
    assert_eq!(report["batches"], json!([["node-4"], ["node-3"], ["node-2"], ["node-1"]]));
    assert!(writers.join_all().await.into_iter().all(|count| count > 4));
    for (node, expected) in swarm.cluster.nodes.iter().zip([2, 3, 3, 3]) {
        assert_eq!(get_activity(&swarm, &node.options.name)["boot_count"], expected);
    }
    swarm.assert_counters(20, 1);
}

#[tokio::test]
async fn reboot_stops_when_the_command_fails_or_a_majority_is_at_risk() {
    let mut swarm = Swarm::start(3).await;
    let error = swarm.run_command("reboot --nodes node-1 -- false").unwrap_err();
    assert_contains(&error, "the command for node-1 failed");
    swarm.wait_for_status(0, "alive");
    let version = env!("CARGO_PKG_VERSION");
    check_output(&mut swarm.build_command(&format!("reboot --expect-version {version} -- false")))
        .unwrap();

    swarm.cluster.nodes[2].kill_process();
    swarm.wait_for_status(2, "down");
    let error =
        swarm.run_command("reboot --nodes node-1,node-3 --wait-timeout 10 -- false").unwrap_err();
    assert_contains(&error, "no current majority without node-1");
}

#[tokio::test]
async fn drains_and_removes_nodes_until_too_few_would_remain() {
    let mut swarm = Swarm::start(5).await;
    swarm.increment_counters(40);
    assert_contains(&swarm.run_command("drain node-9").unwrap_err(), "not a member");
    assert_eq!(swarm.run_command("drain node-5").unwrap()["hosted_cell_count"], 0);
    swarm.run_command("drain node-5 --undo").unwrap();
    wait_until(|| get_activity(&swarm, "node-5")["hosted_cell_count"] != 0);

    assert_contains(&swarm.run_command("decommission node-5 --dead").unwrap_err(), "is alive");
    let own_url = swarm.cluster.nodes[4].url();
    swarm.run_command(&format!("decommission node-5 --wait-timeout 60 --url {own_url}")).unwrap();
    wait_until(|| swarm.cluster.nodes[4].poll_exit().is_some());

    swarm.cluster.nodes[3].kill_process();
    swarm.wait_for_status(3, "down");
    assert_contains(&swarm.run_command("decommission node-4").unwrap_err(), "--dead");
    swarm.run_command("decommission node-4 --dead").unwrap();
    assert_contains(&swarm.run_command("decommission node-3").unwrap_err(), "2 nodes would remain");
    swarm.assert_counters(40, 1);
}

#[tokio::test]
async fn removes_a_dead_strip_together_and_accepts_a_repeat() {
    let mut swarm = Swarm::start(8).await;
    swarm.increment_counters(40);
    for index in [1, 7] {
        swarm.cluster.nodes[index].kill_process();
    }
    let remove_strip = || swarm.run_command("decommission --dead --power Strip-2");
    wait_until(|| remove_strip().inspect_err(|error| assert_contains(error, "is alive")).is_ok());
    for selection in ["--power strip-2", "node-2 node-8"] {
        let result = swarm.run_command(&format!("decommission --dead {selection}")).unwrap();
        assert_eq!(result["removed"], "node-2, node-8");
    }
    for (selection, expected) in
        [("--power strip-9", "no member"), ("node-3 node-9", "not a member")]
    {
        assert_contains(
            &swarm.run_command(&format!("decommission --dead {selection}")).unwrap_err(),
            expected,
        );
    }
    assert_eq!(swarm.run_command("members").unwrap()["members"].as_array().unwrap().len(), 6);
}

#[tokio::test]
async fn a_node_that_is_down_lags_even_in_idle_cells() {
    let mut swarm = Swarm::start(3).await;
    swarm.cluster.nodes[2].kill_process();
    swarm.wait_for_status(2, "down");
    let request = swarm.build_request(0, "POST /v1/stop-check");
    let check = request.with_body(r#"{"nodes": ["node-3"]}"#).send().expect_json();
    assert_ne!(check["cell_count"], 0);
    assert_eq!(check["lagging_cell_count"], check["cell_count"]);
}

#[tokio::test]
async fn refused_decommission_changes_no_node() {
    let mut swarm = Swarm::start(4).await;
    swarm.cluster.nodes[3].kill_process();
    swarm.wait_for_status(3, "down");
    for (selection, expected) in [
        ("node-2 node-3", "2 nodes would remain"),
        ("node-2 node-9", "not a member"),
        ("node-2 node-4", "--dead"),
    ] {
        let error = swarm.run_command(&format!("decommission {selection} --wait-timeout 5"));
        assert_contains(&error.unwrap_err(), expected);
        let members = swarm.run_command("members").unwrap()["members"].take();
        assert!((0..3).all(|index| members[index]["status"] == "alive"), "{selection}: {members}");
    }
}

fn list_replica_names(swarm: &Swarm, cell: &str) -> Vec<String> {
    let replicas = swarm.run_command(&format!("cell inspect {cell}")).unwrap()["replicas"].take();
    let names = replicas.as_array().unwrap().iter().map(|replica| replica["name"].as_str());
    names.map(|name| name.unwrap().to_owned()).collect()
}

fn count_blocking_cells(swarm: &Swarm, names: &[String]) -> u64 {
    let request = swarm.build_request(0, "POST /v1/stop-check");
    let check = request.with_body(&json!({"nodes": names}).to_string()).send().expect_json();
    check["blocking_cell_count"].as_u64().unwrap()
}

#[tokio::test]
async fn cell_without_a_live_replica_is_unavailable_and_blocks_a_removal() {
    let mut swarm = Swarm::start_with_options(9, |options| options.directory_count = 1).await;
    swarm.increment_counters(40);
    let total_count = swarm.run_command("status").unwrap()["cells"]["total"].take();
    let mut replica_sets =
        (0..40).map(|index| list_replica_names(&swarm, &format!("kv/counter-{index}")));
    let names = replica_sets.find(|names| !names.contains(&"node-1".into())).unwrap();
    let indexes: Vec<_> =
        (0..9).filter(|index| names.contains(&format!("node-{}", index + 1))).collect();
    indexes.iter().for_each(|&index| swarm.cluster.nodes[index].kill_process());
    indexes.iter().for_each(|&index| swarm.wait_for_status(index, "down"));

    wait_until(|| {
        let cells = swarm.run_command("status").unwrap()["cells"].take();
        // The counts are partial if the same nodes hold the directory.
        (cells["total"] == total_count || cells["is_partial"] == true)
            && cells["unavailable"] != 0
            && cells["unavailable"] == count_blocking_cells(&swarm, &names)
    });
    let removal = format!("decommission --dead {} --timeout 3", names.join(" "));
    assert_contains(&swarm.run_command(&removal).unwrap_err(), "no current majority");

    indexes.iter().for_each(|&index| swarm.restart_node(index, "/healthz"));
    wait_until(|| swarm.run_command("status").unwrap()["cells"]["unavailable"] == 0);
    swarm.assert_counters(40, 1);
}
