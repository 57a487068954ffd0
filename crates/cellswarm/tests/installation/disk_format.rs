//! Opens the data directories that `scripts/create-format-fixture` wrote with an earlier build.
//!
//! If this fails, an upgrade would lose a site's data. Never regenerate a released fixture.

use std::path::Path;
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use cellswarm_launcher::ClusterOptions;
use cellswarm_testbed::create_clock_environment;
use cellswarm_types::FencingToken;
use serde_json::Value;

use crate::support::{ADD_ONE, Swarm, assert_contains, check_output, wait_until};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/installation/fixtures");
const OUTAGE_SECONDS: i64 = 600;

fn list_replica_ids(list: &Value) -> Vec<&Value> {
    list["members"].as_array().unwrap().iter().map(|member| &member["replica_id"]).collect()
}

#[tokio::test]
async fn opens_a_swarm_of_format_version_1() {
    verify_fixture("format-1", 4).await;
}

#[tokio::test]
async fn opens_a_swarm_of_format_version_2() {
    verify_fixture("format-2", 4).await;
}

#[tokio::test]
async fn continues_the_timers_sends_and_events_of_format_version_2() {
    verify_pending_work("format-2-pending-work").await;
}

#[tokio::test]
async fn continues_the_timers_sends_and_events_of_format_version_3() {
    verify_pending_work("format-3").await;
}

#[tokio::test]
async fn continues_the_timers_sends_and_events_of_format_version_4() {
    verify_pending_work("format-4").await;
}

#[tokio::test]
async fn continues_the_timers_sends_and_events_of_format_version_5() {
    verify_pending_work("format-5").await;
}

#[tokio::test]
async fn continues_the_timers_sends_and_events_of_release_0_5_0() {
    verify_pending_work("format-5-release").await;
}

async fn verify_pending_work(fixture_name: &str) {
    let swarm = verify_fixture(fixture_name, 6).await;
    let open_stream = |name: &str| {
        let request = swarm.build_request(0, &format!("GET /v1/cells/valve/a/{name}"));
        request.with_header("Last-Event-ID: 0-0-0").open_stream()
    };
    assert_contains(&open_stream("logs").read_event().unwrap()[1], "opened");
    let mut events = open_stream("events");
    assert_eq!(
        [(); 2].map(|()| events.read_event().unwrap()[1].clone()),
        ["\"open\"", "\"closed\""]
    );

    // A lost or repeated send changes the sum.
    let count_ended_sends =
        |address| swarm.build_call(0, address, "").send().expect_json().as_i64().unwrap();
    wait_until(|| count_ended_sends("valve/a/finish") + count_ended_sends("valve/b/finish") == 20);
}

pub fn extract_fixture(name: &str, directory: &Path) {
    let archive_path = format!("{FIXTURE_DIRECTORY}/{name}.tar.xz");
    check_output(Command::new("tar").args(["-xf", &archive_path, "-C"]).arg(directory)).unwrap();
}

fn apply_fixture(name: &str, options: &mut ClusterOptions) {
    extract_fixture(name, &options.directory);
    options.types.clear();
    for node in &mut options.nodes {
        node.extra_arguments.push("--copied-data=current".into());
    }
}

/// Starts the nodes with wall clocks shortly after the fixture's creation. At the real date, its MQTT
/// sessions may expire once it is 30 days old.
pub async fn start_recent_fixture(name: &str) -> Swarm {
    Swarm::start_with_options(3, |options| {
        apply_fixture(name, options);
        let creation_time = options.directory.join("token").metadata().unwrap().modified().unwrap();
        let [creation_seconds, current_seconds] = [creation_time, SystemTime::now()]
            .map(|time| time.duration_since(UNIX_EPOCH).unwrap().as_secs() as i64);
        let offset_seconds = creation_seconds + OUTAGE_SECONDS - current_seconds;
        for node in &mut options.nodes {
            node.environment.extend(create_clock_environment(offset_seconds));
        }
    })
    .await
}

async fn verify_fixture(name: &str, cell_count: usize) -> Swarm {
    let swarm = Swarm::start_with_options(3, |options| apply_fixture(name, options)).await;
    let read_file = |name| std::fs::read_to_string(swarm.directory.path().join(name)).unwrap();
    // A node that failed to read a record would have retired its replica ID.
    let expected_members = serde_json::from_str(&read_file("members.json")).unwrap();
    assert_eq!(
        list_replica_ids(&swarm.run_command("members").unwrap()),
        list_replica_ids(&expected_members)
    );
    assert_eq!(
        swarm.run_command("cell list").unwrap()["cells"].as_array().unwrap().len(),
        cell_count
    );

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

    let request = swarm.build_request(0, "GET /v1/cells/clock/a/events");
    let mut events = request.with_header("Last-Event-ID: 0-0-0").open_stream();
    let get_tick_count = || swarm.build_call(1, "clock/a/get", "").send().expect_json().as_u64();
    let initial_count = get_tick_count().unwrap();
    wait_until(|| get_tick_count() > Some(initial_count));
    // Every tick, stored or new, has one event up to the current version.
    let reply = swarm.build_call(1, "clock/a/get", "").send();
    let version: u64 = reply.get_header("Cell-Version").unwrap().parse().unwrap();
    let tokens = std::iter::from_fn(|| events.read_event()?[2].parse::<FencingToken>().ok());
    assert_eq!(reply.expect_json(), tokens.take_while(|token| token.version <= version).count());
    swarm
}
