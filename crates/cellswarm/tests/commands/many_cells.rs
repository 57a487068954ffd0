//! `call --all`.

use cellswarm_client::Client;
use futures_util::future::try_join_all;
use serde_json::{Value, json};

use crate::project::{ADD_PAYLOAD, Project};

async fn create_counters(client: &Client, names: impl Iterator<Item = String>) {
    let create_counter =
        async |name: String| client.call(&name.parse().unwrap(), "add", ADD_PAYLOAD).await;
    for names in names.collect::<Vec<_>>().chunks(100) {
        try_join_all(names.iter().cloned().map(create_counter)).await.unwrap();
    }
}

async fn read_counters(project: &Project, pattern: &str) -> Vec<Value> {
    let output =
        project.run_command(&format!(r#"call {pattern} get {{"key":"count"}} --all"#)).await;
    let lines = output.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    lines.map(|line| line["payload"]["value"].clone()).collect()
}

#[tokio::test]
async fn takes_effect_once_in_each_cell_after_interruptions() {
    // The output exceeds the capacity of a pipe, so a run cannot finish before it is killed.
    const CELL_COUNT: usize = 1500;
    let project = Project::new();
    let cluster = project.start_cluster().await;
    let client = Client::new(cluster.build_client_config()).unwrap();
    let names = (0..CELL_COUNT).map(|index| format!("kv/bed-{index}"));
    create_counters(&client, names.chain(["kv/other".to_owned()])).await;
    let command_line = format!("call kv/bed-* add {ADD_PAYLOAD} --all");
    let resume_line = format!("{command_line} --resume");
    for line in [&command_line, &resume_line] {
        let mut command = project.spawn_command(line);
        command.read_json_line().await;
        project.assert_failure(&command_line, "already running").await;
        command.child.kill().await.unwrap();
    }
    for (line, expected) in [(&resume_line, 2), (&command_line, 3)] {
        assert_eq!(project.run_command(line).await.lines().count(), CELL_COUNT);
        assert_eq!(read_counters(&project, "kv/bed-*").await, vec![json!(expected); CELL_COUNT]);
    }
    assert_eq!(read_counters(&project, "*/other").await, [1]);
}

#[tokio::test]
async fn retries_only_the_cells_that_failed() {
    let project = Project::new();
    let cluster = project.start_cluster().await;
    let client = Client::new(cluster.build_client_config()).unwrap();
    create_counters(&client, ["kv/a", "kv/b"].map(String::from).into_iter()).await;
    project.run_command(r#"call kv/b put {"key":"count","value":"text"}"#).await;
    let command_line = format!("call kv/* add {ADD_PAYLOAD}");
    project.assert_failure(&command_line, "pass --all").await;
    project.assert_failure(&format!("{command_line} --all"), "1 of 2 calls failed").await;
    project.run_command(r#"call kv/b put {"key":"count","value":1}"#).await;
    project.run_command(r#"call kv/* put {"key":"other","value":1} --all"#).await;
    project.run_command(&format!("{command_line} --all --resume")).await;
    project.assert_failure(&format!("{command_line} --all --resume"), "no unfinished run").await;
    assert_eq!(read_counters(&project, "kv/*").await, [2, 2]);
    project.assert_failure("call kv/c* get --all", "no cell matches").await;
}

#[tokio::test]
async fn a_resumed_run_skips_cells_that_were_created_later() {
    let project = Project::new();
    let cluster = project.start_cluster().await;
    let client = Client::new(cluster.build_client_config()).unwrap();
    project.run_command(r#"call kv/a put {"key":"count","value":"text"}"#).await;
    let command_line = format!("call kv/* add {ADD_PAYLOAD} --all");
    project.assert_failure(&command_line, "1 of 1 calls failed").await;
    project.run_command(r#"call kv/a put {"key":"count","value":0}"#).await;
    create_counters(&client, ["kv/b".to_owned()].into_iter()).await;
    project.run_command(&format!("{command_line} --resume")).await;
    assert_eq!(read_counters(&project, "kv/*").await, [1, 1]);
}

#[tokio::test]
async fn a_repeated_command_is_a_new_message() {
    let project = Project::new();
    let cluster = project.start_cluster().await;
    let client = Client::new(cluster.build_client_config()).unwrap();
    create_counters(&client, ["kv/a".to_owned()].into_iter()).await;
    project.run_command(r#"call kv/b put {"key":"count","value":"text"}"#).await;
    for (flag, expected) in [("", 2), ("", 3), (" --resume", 3), (" --restart", 4)] {
        let command_line = format!("call kv/* add {ADD_PAYLOAD} --all{flag}");
        project.assert_failure(&command_line, "1 of 2 calls failed").await;
        assert_eq!(read_counters(&project, "kv/a*").await, [expected]);
    }
}
