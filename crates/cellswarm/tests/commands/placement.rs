//! `placement`, and what the rules change in `dev`, `status`, `apply`, `restore` and `recover`.

use std::fs;

use cellswarm_launcher::{ClusterOptions, DEFAULT_DATA_DIRECTORY, LocalCluster};
use cellswarm_testbed::wait_until;
use serde_json::{Value, json};

use crate::project::{ADD_PAYLOAD, Project};

const ADD_ROOM_RULE: &str = "placement add rooms --cell kv/{room}_* --zone {room}";

/// Starts three replicas per cell, and a node for each of `zones`.
async fn start_cluster(project: &Project, zones: &[&str]) -> LocalCluster {
    let directory = project.get_path(DEFAULT_DATA_DIRECTORY);
    let mut options = ClusterOptions::new(env!("CARGO_BIN_EXE_cellswarm"), directory, zones.len());
    (options.replica_count, options.directory_count) = (3, 4);
    options.types = cellswarm_examples::EXAMPLE_TYPES.to_vec();
    std::iter::zip(&mut options.nodes, zones).for_each(|(node, &zone)| node.zone = zone.into());
    LocalCluster::start(options).await.unwrap()
}

async fn add_one(project: &Project, cell: &str) -> Value {
    project.run_command(&format!("call {cell} add {ADD_PAYLOAD}")).await.parse::<Value>().unwrap()["value"].take()
}

async fn is_in_zone(project: &Project, cell: &str, zone: &str) -> bool {
    let info = project.run_json_command(&format!("cell inspect {cell}")).await;
    info["replicas"].as_array().unwrap().iter().all(|replica| replica["zone"] == zone)
}

async fn list_findings(project: &Project) -> Vec<Value> {
    let status = project.run_json_command("status").await;
    status["findings"].as_array().unwrap().iter().map(|finding| finding["code"].clone()).collect()
}

#[tokio::test]
async fn rules_place_new_cells_and_move_existing_ones() {
    let project = Project::new();
    let mut dev = project.spawn_command("dev --json --nodes 9 --zones 3 --replicas 3");
    dev.read_json_line().await;
    let members = project.run_json_command("members").await;
    assert_eq!(members["members"][1]["zone"], "zone-2");
    let cells = Vec::from_iter((0..6).map(|index| format!("kv/zone-2_{index}")));
    for cell in cells.iter().map(String::as_str).chain(["kv/cellar_old"]) {
        assert_eq!(add_one(&project, cell).await, 1);
    }

    project.run_command(ADD_ROOM_RULE).await;
    add_one(&project, "kv/zone-3_new").await;
    assert!(is_in_zone(&project, "kv/zone-3_new", "zone-3").await);
    for cell in &cells {
        wait_until("the cell has moved", async || Ok(is_in_zone(&project, cell, "zone-2").await))
            .await
            .unwrap();
        assert_eq!(add_one(&project, cell).await, 2);
    }
    assert_eq!(add_one(&project, "kv/cellar_old").await, 2);
    for call in [format!("add {ADD_PAYLOAD}"), r#"get {"key":"count"}"#.into()] {
        project
            .assert_failure(&format!("call kv/cellar_new {call}"), "unknown zone \"cellar\"")
            .await;
    }
    assert!(!project.run_command("cell list").await.contains("cellar_new"));

    let zone = project.run_json_command("status").await["zones"][1].take();
    assert_eq!((&zone["name"], &zone["rules"]), (&json!("zone-2"), &json!(["rooms"])));
    let loss = zone["loss"].as_object().unwrap().values().map(|count| count.as_u64().unwrap());
    assert_eq!(
        project.run_json_command("status --without-zone zone-2").await["unavailable"],
        loss.sum::<u64>()
    );
    assert!(zone["loss"]["ruled_cells"].as_u64().unwrap() >= 6, "{zone}");
    assert!(project.run_command("status").await.contains("ITS LOSS STOPS"));

    let board_rule = "placement add boards --cell kv/{board}.pump --node {board}";
    project.assert_failure(board_rule, "both match kv/x_.pump").await;
    project.run_command("placement remove rooms").await;
    project.assert_failure("placement remove rooms", "not_found").await;
    project.run_command(board_rule).await;
    let expected = json!({"rules": {"boards": {"cell": "kv/{board}.pump", "node": "{board}"}}});
    assert_eq!(project.run_json_command("placement list").await, expected);
    add_one(&project, "kv/node-4.pump").await;
    assert_eq!(
        project.run_json_command("cell inspect kv/node-4.pump").await["replicas"][0]["name"],
        "node-4"
    );
    assert!(is_in_zone(&project, "kv/node-4.pump", "zone-1").await);
    assert_eq!(add_one(&project, "kv/cellar_new").await, 1);
}

#[tokio::test]
async fn refuses_unknown_and_weak_zones_unless_forced() {
    let project = Project::new();
    let _cluster = start_cluster(&project, &["a", "a", "a", "b", "b"]).await;
    project.assert_failure("placement add x --cell kv/{room --zone a", "has no '}'").await;
    project.assert_failure("placement add x --cell kv/* --zone {room}", "no capture {room}").await;
    project.assert_failure("placement add x --cell kv/* --zone c", "unknown zone").await;
    project.assert_failure("placement add x --cell kv/* --node node-9", "unknown node").await;
    project.assert_failure(ADD_ROOM_RULE, "(strips): b;").await;
    project.run_command("placement add old --cell kv/* --zone A").await;

    let file = "[placement.rooms]\ncell = 'kv/{room}_*'\nzone = '{room}'";
    fs::write(project.get_path("site.toml"), file).unwrap();
    project.assert_failure("apply site.toml --dry-run", "(strips): b;").await;
    project.run_command("apply site.toml --dry-run --force").await;
    assert!(project.run_json_command("placement list").await["rules"]["old"].is_object());
    let output = project.run_command("apply site.toml --force").await;
    assert!(output.contains("- placement old") && output.contains("+ placement rooms"), "{output}");
    assert_eq!(project.run_command("apply site.toml").await, "No changes\n");

    add_one(&project, "kv/b_1").await;
    let replicas = project.run_json_command("cell inspect kv/b_1").await["replicas"].take();
    assert_eq!([0, 1, 2].map(|rank| &replicas[rank]["zone"]), ["b", "b", "a"]);
    assert!(list_findings(&project).await.contains(&json!("weak_zones")));
}

#[tokio::test]
async fn restores_every_cell_into_a_swarm_with_other_zones() {
    let source = Project::new();
    let cluster = start_cluster(&source, &["a", "a", "a", "b", "b", "b"]).await;
    source.run_command(ADD_ROOM_RULE).await;
    source.run_command("placement add pumps --cell pump/* --zone b").await;
    source.run_command("placement add lamps --cell lamp/* --zone b").await;
    for cell in ["kv/a_1", "kv/b_1"] {
        add_one(&source, cell).await;
    }
    source.run_command("backup farm.backup").await;
    drop(cluster);

    let project = Project::new();
    let _cluster = start_cluster(&project, &["a", "c", "a", "c", "a", "c"]).await;
    project.run_command("placement add own --cell lamp/* --zone c").await;
    project.run_command(&format!("restore {}", source.get_path("farm.backup").display())).await;
    let list = project.run_json_command("placement list").await;
    assert!(list["rules"].as_object().unwrap().keys().eq(["own", "pumps", "rooms"]), "{list}");
    assert!(is_in_zone(&project, "kv/a_1", "a").await);
    assert_eq!([add_one(&project, "kv/a_1").await, add_one(&project, "kv/b_1").await], [2, 2]);
    assert!(list_findings(&project).await.contains(&json!("unmatched_placement_rules")));
}

#[tokio::test]
async fn recovers_a_cell_into_its_zone() {
    let project = Project::new();
    let mut cluster = start_cluster(&project, &["a", "a", "a", "a", "a", "b", "b", "b"]).await;
    project.run_command(ADD_ROOM_RULE).await;
    add_one(&project, "kv/a_1").await;
    let replicas = project.run_json_command("cell inspect kv/a_1").await["replicas"].take();
    let destroyed = [1, 2].map(|rank| replicas[rank]["name"].as_str().unwrap());
    let nodes = cluster.nodes.iter_mut().filter(|node| destroyed.contains(&&*node.options.name));
    nodes.for_each(|node| node.kill_process());
    let command = format!("recover --apply --destroyed {}", destroyed.join(","));
    wait_until("the recovery succeeds", async || {
        Ok(project.build_command(&command).output().await?.status.success())
    })
    .await
    .unwrap();
    assert!(is_in_zone(&project, "kv/a_1", "a").await);
    assert_eq!(add_one(&project, "kv/a_1").await, 2);
}
