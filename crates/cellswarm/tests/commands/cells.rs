//! `call`, `cell`, `tail`, `members` and `status`.

use serde_json::json;

use crate::project::{ADD_PAYLOAD, Project};

#[tokio::test]
async fn calls_lists_inspects_and_deletes_a_cell() {
    let project = Project::new();
    let _cluster = project.start_cluster().await;
    let cell = "kv/é?#%2F";
    for is_duplicate in [false, true] {
        let call = format!("call {cell} add {ADD_PAYLOAD} --sender sensor --sequence 1");
        let result = project.run_json_command(&call).await;
        assert_eq!(result["payload"], json!({"value": 1}));
        assert_eq!(result["is_duplicate"], is_duplicate);
    }
    assert_eq!(project.run_command("cell list").await, format!("{cell}\n"));
    assert_eq!(project.run_json_command("cell list --type pump").await, json!({"cells": []}));
    assert_eq!(
        project.run_command(&format!("cell inspect {cell}")).await.matches("strip-").count(),
        5
    );
    assert!(project.run_command(&format!("cell state {cell}")).await.contains("count"));
    project.run_command(&format!("cell delete {cell}")).await;
    assert_eq!(
        project.run_json_command(&format!("cell state {cell}")).await,
        json!({"entries": []})
    );
    assert_eq!(project.run_command("members").await.lines().count(), 6);
    assert!(project.run_command("status").await.contains("5 alive"));
    let prediction = "status --without-power strip-1 --without-power strip-2 --without-rack rack-3";
    let cells = project.run_json_command(prediction).await;
    assert!(cells["total"].as_u64() > Some(0) && cells["unavailable"] == cells["total"]);
    assert!(project.run_command("doctor").await.contains("no_spare_node"));
}

#[tokio::test]
async fn names_the_cause_of_each_failure() {
    let project = Project::new();
    let mut cluster = project.start_cluster().await;
    for (command_line, expected_text) in [
        ("call kv add", "must have the form TYPE/NAME"),
        ("call kv/a add {key}", "not JSON"),
        ("call kv/a add {}", "handler_error"),
        ("call kv/a multiply", "unknown_method"),
        ("call missing/a add", "unknown_type"),
        ("cell inspect kv/missing", "unknown_cell"),
        ("tail missing/a", "unknown_type"),
        ("members --token wrong", "unauthorized"),
    ] {
        project.assert_failure(command_line, expected_text).await;
    }
    cluster.nodes[..3].iter_mut().for_each(|node| node.kill_process());
    let call = format!("call kv/a add {ADD_PAYLOAD} --timeout 1 --sender sensor --sequence 2");
    project.assert_failure(&call, "--sender 'sensor' --sequence 2").await;
    cluster.nodes.iter_mut().for_each(|node| node.kill_process());
    project.assert_failure(&call, "cannot connect to").await;
}

#[tokio::test]
async fn tail_prints_each_event_once_while_nodes_restart() {
    let project = Project::new();
    let mut cluster = project.start_cluster().await;
    let mut tail = project.spawn_command("tail climate-zone/a --after 0-0-0 --json");
    for (node, is_fan_on) in cluster.nodes.iter_mut().zip([true, false].into_iter().cycle()) {
        node.kill_process();
        let temperature = if is_fan_on { 30 } else { 20 };
        project.run_command(&format!("call climate-zone/a record_temperature {temperature}")).await;
        let line = tail.read_json_line().await;
        assert_eq!((&line["name"], &line["payload"]), (&json!("fan"), &json!({"on": is_fan_on})));
        node.start_process().unwrap();
    }
}

#[tokio::test]
async fn tail_of_a_pattern_prints_each_event_once_while_nodes_restart() {
    let project = Project::new();
    let mut cluster = project.start_cluster().await;
    let mut tail = project.spawn_command("tail climate-zone/* --event fan --after 0-0-0 --json");
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.kill_process();
        project.run_command(&format!("call climate-zone/{index} record_temperature 30")).await;
        let line = tail.read_json_line().await;
        assert_eq!(line["cell"], format!("climate-zone/{index}"));
        assert!(line["time"].as_str() > Some("2025-"), "{line}");
        node.start_process().unwrap();
    }
}
