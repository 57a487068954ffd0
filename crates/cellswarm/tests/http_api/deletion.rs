//! The deletion of cells and the removal of types.

use serde_json::{Value, json};

use crate::support::{Swarm, assert_contains, wait_until};

const TRAY_SOURCE: &str = r#"export default {
  add(cell) { const count = (cell.state.get("count") ?? 0) + 1; cell.state.put("count", count); return count; },
  arm(cell) { cell.setTimer("add", { delayMs: 600000 }); },
  fail(cell) { throw new Error("jammed"); },
};"#;

#[tokio::test]
async fn removes_only_an_unused_type_and_continues_its_deployment_numbers() {
    let swarm = Swarm::start(3).await;
    let remove_type = || swarm.run_command("deployment remove --type tray");
    assert_contains(&remove_type().unwrap_err(), "is not deployed");
    swarm.deploy_script("tray", TRAY_SOURCE);
    swarm.run_command("route add scale --topic scale --cell tray/a --method add").unwrap();
    assert_contains(&remove_type().unwrap_err(), "route \"scale\"");
    swarm.run_command("route remove scale").unwrap();
    for _ in 0..2 {
        assert_eq!(remove_type(), Ok(json!({"type": "tray", "last_deployment": 1})));
    }
    swarm.build_call(1, "tray/a/add", "{}").send().expect_error(404, "unknown_type");
    assert_eq!(swarm.deploy_script("tray", TRAY_SOURCE)["deployment"], 2);
    assert_eq!(swarm.build_call(1, "tray/a/add", "{}").send().expect_json(), 1);
    swarm.build_request(2, "DELETE /v1/types/tray").send().expect_error(409, "conflict");
}

fn list_cells(swarm: &Swarm) -> Value {
    swarm.run_command("cell list").unwrap()["cells"].take()
}

fn wait_for_dormant_replicas(swarm: &Swarm, node_indexes: &[usize], expected_count: u64) {
    let count_replicas = |&index: &usize| {
        let metrics = swarm.build_request(index, "GET /metrics").send().body;
        let line = metrics.lines().find(|line| line.starts_with("cellswarm_dormant_replicas"))?;
        line.rsplit(' ').next()?.parse::<u64>().ok()
    };
    wait_until(|| {
        node_indexes.iter().map(count_replicas).sum::<Option<u64>>() == Some(expected_count)
    });
}

/// Returns true if the message is a duplicate.
fn send_identified_message(swarm: &Swarm) -> bool {
    let request = swarm.build_call(0, "tray/a/add", "{}");
    let response = request.with_header("Cell-Sender: scale").with_header("Cell-Sequence: 7").send();
    assert_eq!(response.expect_json(), 1);
    response.get_header("Cell-Duplicate") == Some("true")
}

#[tokio::test]
async fn deleted_cells_leave_lists_and_counts_but_keep_deduplication_in_a_backup() {
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("tray", &format!("{TRAY_SOURCE} // First deployment."));
    swarm.deploy_script("tray", TRAY_SOURCE);
    swarm.increment_counters(1);
    assert!(!send_identified_message(&swarm));
    swarm.build_call(0, "tray/armed/arm", "{}").send();
    swarm.run_command("call tray/failing fail").unwrap_err();
    assert_contains(&swarm.run_command("errors").unwrap().to_string(), "tray/failing");

    assert_contains(&swarm.run_command("cell delete tray/*").unwrap_err(), "pass --all");
    assert_contains(
        &swarm.run_command("cell delete tray/* --all").unwrap_err(),
        "1 of 3 deletions failed",
    );
    assert_eq!(list_cells(&swarm), json!(["kv/counter-0", "tray/armed"]));
    assert_eq!(
        swarm.run_command("cell delete tray/* --all --force"),
        Ok(json!({"deleted_count": 1}))
    );
    wait_for_dormant_replicas(&swarm, &[0, 1, 2], 9);
    assert_eq!(list_cells(&swarm), json!(["kv/counter-0"]));
    let page = swarm.build_request(1, "GET /v1/cells?limit=1").send().expect_json();
    assert_eq!(page["cells"], json!(["kv/counter-0"]));
    assert_contains(&swarm.run_command("call tray/* add --all").unwrap_err(), "no cell matches");
    assert_eq!(swarm.run_command("errors").unwrap()["cells"], json!([]));
    wait_until(|| {
        let counts = swarm.run_command("status").unwrap()["cells"].take();
        counts["total"] == counts["system"].as_u64().unwrap() + 1
    });

    swarm.run_command("deployment remove --type tray").unwrap();
    swarm.run_command("backup site.backup").unwrap();
    let restored = Swarm::start(3).await;
    restored.write_file(
        "site.backup",
        std::fs::read(swarm.directory.path().join("site.backup")).unwrap(),
    );
    restored.run_command("restore site.backup").unwrap();
    for swarm in [swarm, restored] {
        assert_eq!(list_cells(&swarm), json!(["kv/counter-0"]));
        wait_for_dormant_replicas(&swarm, &[0, 1, 2], 9);
        swarm.deploy_script("tray", TRAY_SOURCE);
        assert!(send_identified_message(&swarm));
        assert_eq!(list_cells(&swarm), json!(["kv/counter-0"]));
        assert_eq!(swarm.build_call(1, "tray/a/add", "{}").send().expect_json(), 1);
        assert_eq!(list_cells(&swarm), json!(["kv/counter-0", "tray/a"]));
    }
}

#[tokio::test]
async fn dormant_cells_move_off_removed_nodes_and_are_listed_once_recreated() {
    const CELL_COUNT: usize = 30;
    let mut swarm = Swarm::start(5).await;
    swarm.increment_counters(CELL_COUNT);
    swarm.run_command("cell delete kv/* --all").unwrap();
    wait_for_dormant_replicas(&swarm, &[0, 1, 2, 3, 4], 3 * CELL_COUNT as u64);
    let count_blocking_cells = |nodes: &[&str]| {
        let request = swarm.build_request(0, "POST /v1/stop-check");
        request.with_body(&json!({"nodes": nodes}).to_string()).send().expect_json()["blocking_cell_count"].as_u64().unwrap()
    };
    wait_until(|| count_blocking_cells(&["node-2"]) == 0);
    assert!(count_blocking_cells(&["node-2", "node-3", "node-4", "node-5"]) > CELL_COUNT as u64);

    swarm.run_command("decommission node-5").unwrap();
    swarm.cluster.nodes[3].kill_process();
    swarm.wait_for_status(3, "down");
    wait_until(|| swarm.run_command("decommission node-4 --dead").is_ok());
    assert_eq!(list_cells(&swarm), json!([]));
    wait_for_dormant_replicas(&swarm, &[0, 1, 2], 3 * CELL_COUNT as u64);

    // The restarted node still reports every cell as deleted.
    swarm.cluster.nodes[2].kill_process();
    swarm.increment_counters(CELL_COUNT);
    swarm.restart_node(2, "/v1/types");
    let page = swarm.build_request(2, "GET /v1/cells").send().expect_json();
    assert_eq!(page["cells"].as_array().unwrap().len(), CELL_COUNT);
    swarm.assert_counters(CELL_COUNT, 1);
}

#[tokio::test]
async fn send_fails_while_the_type_is_removed_and_later_reaches_a_subscriber() {
    const LAMP_SOURCE: &str =
        r#"export default { light(cell, level) { cell.emit("lit", level); } };"#;
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("lamp", LAMP_SOURCE);
    swarm.deploy_script(
        "switch",
        r#"export default { press(cell, level) { cell.send("lamp/a", "light", level); } };"#,
    );
    swarm.run_command("call lamp/a light 1").unwrap();
    swarm.run_command("cell delete lamp/a").unwrap();
    swarm.run_command("deployment remove --type lamp").unwrap();
    swarm.run_command("call switch/a press 2").unwrap();
    wait_until(|| {
        swarm.run_command("cell inspect switch/a").unwrap()["errors"][0]["code"] == "unknown_type"
    });
    assert_eq!(list_cells(&swarm), json!(["switch/a"]));
    wait_for_dormant_replicas(&swarm, &[0, 1, 2], 3);

    swarm.deploy_script("lamp", LAMP_SOURCE);
    let mut events = swarm.build_request(1, "GET /v1/cells/lamp/a/events").open_stream();
    wait_for_dormant_replicas(&swarm, &[0, 1, 2], 2);
    swarm.run_command("call switch/a press 3").unwrap();
    assert_eq!(events.read_event().unwrap()[1], "3");
}

#[tokio::test]
async fn send_to_a_misspelt_type_lists_no_cell() {
    let swarm = Swarm::start(3).await;
    let source = r#"export default { report(cell) { cell.send("trya/a", "add", {}); } };"#;
    swarm.deploy_script("scale", source);
    swarm.build_call(1, "scale/a/report", "{}").send().expect_json();
    let inspect_source = || swarm.run_command("cell inspect scale/a").unwrap();
    wait_until(|| inspect_source()["errors"].to_string().contains("unknown_type"));
    assert_eq!(list_cells(&swarm), json!(["scale/a"]));
    swarm.run_command("cell delete trya/a").unwrap();
    swarm.build_request(0, "DELETE /v1/cells/trya/b").send().expect_error(404, "unknown_type");
}
