//! Opens the data directories that `scripts/create-format-fixture` wrote with an earlier build.
//!
//! If this fails, an upgrade would lose a site's data. Never regenerate a released fixture.

use std::process::Command;

use serde_json::Value;

use crate::support::{ADD_ONE, Swarm, check_output, wait_until};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/installation/fixtures");

fn list_replica_ids(list: &Value) -> Vec<&Value> {
    list["members"].as_array().unwrap().iter().map(|member| &member["replica_id"]).collect()
}

#[tokio::test]
async fn opens_a_swarm_of_format_version_1() {
    verify_fixture(1).await;
}

#[tokio::test]
async fn opens_a_swarm_of_format_version_2() {
    verify_fixture(2).await;
}

async fn verify_fixture(format_version: u32) {
    let archive_path = format!("{FIXTURE_DIRECTORY}/format-{format_version}.tar.xz");
    let swarm = Swarm::start_with_options(3, |options| {
        check_output(
            Command::new("tar").args(["-xf", &archive_path, "-C"]).arg(&options.directory),
        )
        .unwrap();
        options.types.clear();
        for node in &mut options.nodes {
            node.extra_arguments.push("--copied-data=current".into());
        }
    })
    .await;
    let read_file = |name| std::fs::read_to_string(swarm.directory.path().join(name)).unwrap();
    // A node that failed to read a record would have retired its replica ID.
    let expected_members = serde_json::from_str(&read_file("members.json")).unwrap();
    assert_eq!(
        list_replica_ids(&swarm.run_command("members").unwrap()),
        list_replica_ids(&expected_members)
    );
    assert_eq!(swarm.run_command("cell list").unwrap()["cells"].as_array().unwrap().len(), 4);

    let token = read_file("token");
    for (cell, count) in [("snapshot", 1), ("both", 2), ("log", 1)] {
        for (sequence, expected_header) in [(count, Some("true")), (count + 1, None)] {
            let response = (swarm.build_call(0, &format!("kv/{cell}/add"), ADD_ONE))
                .with_token(token.trim())
                .with_header("Cell-Sender: sensor")
                .with_header(&format!("Cell-Sequence: {sequence}"))
                .send();
            assert_eq!(response.expect_json()["value"], sequence, "kv/{cell}");
            assert_eq!(response.get_header("Cell-Duplicate"), expected_header, "kv/{cell}");
        }
    }

    let get_tick_count = || swarm.build_call(1, "clock/a/get", "").send().expect_json().as_u64();
    let initial_count = get_tick_count().unwrap();
    wait_until(|| get_tick_count() > Some(initial_count));
}
