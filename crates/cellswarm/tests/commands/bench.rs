//! `bench`.

use cellswarm_client::Client;
use cellswarm_launcher::{ClusterFile, read_json_file};
use cellswarm_testbed::wait_until;

use crate::project::Project;

#[tokio::test]
async fn verifies_each_workload() {
    let project = Project::new();
    let _cluster = project.start_cluster().await;
    for flags in [
        "--prefix reused --state-kb mixed --threads 2 --read-fraction 0.5",
        "--prefix reused --traffic zipf --http --duplicate-fraction 0.5",
        "--traffic hot --state-kb 64 --layout value --burst-factor 5",
        "--layout rewrite --no-direct-routing --no-hedging",
    ] {
        let command_line = format!("bench --cells 20 --rate 200 --duration 1 --warm-up 0 {flags}");
        let report = project.run_json_command(&command_line).await;
        assert_eq!((&report["is_verified"], &report["error_count"]), (&true.into(), &0.into()));
        assert!(report["verification"]["acknowledged_write_count"].as_u64() > Some(40), "{report}");
    }
}

#[tokio::test]
async fn verifies_the_readings_and_commands_of_the_device_path() {
    let project = Project::new();
    let cluster = project.start_cluster().await;
    let file: ClusterFile = read_json_file(&cluster.cluster_file_path()).unwrap().unwrap();
    let addresses: Vec<_> = file.nodes.iter().map(|node| node.mqtt.to_string()).collect();
    let flags = "--cells 20 --rate 500 --duration 4 --warm-up 0 --devices-per-node 4";
    let command_line = format!("bench {flags} --mqtt {}", addresses.join(","));
    let report = project.run_json_command(&command_line).await;
    assert_eq!((&report["is_verified"], &report["error_count"]), (&true.into(), &0.into()));
    let statistics = &report["target_statistics"];
    assert!(statistics["commands_expected"].as_u64() > Some(0), "{statistics}");
    assert_eq!(statistics["commands_received"], statistics["commands_expected"]);
}

#[tokio::test]
async fn fails_if_a_counter_has_an_effect_that_it_did_not_send() {
    let project = Project::new();
    let cluster = project.start_cluster().await;
    let client = Client::new(cluster.build_client_config()).unwrap();
    let cell = "blob/shared-0".parse().unwrap();
    let foreign_write = async {
        wait_until("traffic starts", async || Ok(client.get_version(&cell).await? > 3))
            .await
            .unwrap();
        client.call(&cell, "edit", "").await.unwrap();
    };
    let command_line = "bench --prefix shared --cells 1 --rate 100 --duration 3";
    tokio::join!(project.assert_failure(command_line, "verification failed"), foreign_write);
}

#[tokio::test]
async fn rejects_parameters_outside_their_range() {
    for (flags, expected_text) in [
        ("--rate NaN", "the rate is NaN"),
        ("--read-fraction 90", "must be 0 to 1"),
        ("--state-kb 65", "expected 1 to 64"),
        ("--threads 0", "thread count is 0"),
        ("--duration 0", "must be above 0"),
    ] {
        Project::new().assert_failure(&format!("bench {flags}"), expected_text).await;
    }
}
