//! Opens the disks and the backup that `scripts/create-release-fixture` wrote with each release's binary.
//!
//! If this fails, an upgrade would lose a site's data. Never regenerate a released fixture.

use std::process::Command;

use serde_json::{Value, json};

use crate::disk_format::{extract_fixture, start_recent_fixture};
use crate::stored_events::{build_mqtt_arguments, receive_payloads};
use crate::support::{Swarm, check_output, wait_until};

/// Earlier releases have no persistent sessions, and no tokens in their backups. They list deleted cells.
const FIRST_SESSION_VERSION: u32 = 3;

macro_rules! define_release_tests {
    ($($name:ident: $minor_version:literal),*) => {$(
        mod $name {
            #[tokio::test]
            async fn disks_open_whole() {
                super::verify_disks($minor_version).await;
            }

            #[tokio::test]
            async fn backup_is_restored_whole() {
                super::verify_backup($minor_version).await;
            }
        }
    )*};
}

define_release_tests!(v0_1: 1, v0_2: 2, v0_3: 3, v0_4: 4, v0_5: 5);

async fn verify_disks(minor_version: u32) {
    let swarm = start_recent_fixture(&format!("release-0.{minor_version}.0")).await;
    let device_token = verify_tokens(&swarm);
    if minor_version >= FIRST_SESSION_VERSION {
        for qos in [1, 2] {
            // The filter of the new SUBSCRIBE matches no command.
            let flags = format!("-c -i doser-{qos} -q {qos} -t cells/bed/doser/events/absent");
            assert_eq!(receive_payloads(&swarm, &device_token, 2, &flags), "1\n2\n", "QoS {qos}");
        }
        assert!(!list_cells(&swarm).contains("bed/deleted"));
    }
    verify_contents(&swarm, &device_token);

    // A backup has no earlier deployment, but a disk has its module.
    swarm.run_command("deployment rollback --type bed").unwrap();
    assert_eq!(call_bed(&swarm, "a/getRevision", ""), 1);

    // A lost or repeated send changes the sum.
    let count_ended_sends = |address| call_bed(&swarm, address, "").as_i64().unwrap();
    wait_until(|| count_ended_sends("a/finish") + count_ended_sends("b/finish") == 20);
}

async fn verify_backup(minor_version: u32) {
    let swarm = Swarm::start_with_options(3, |options| options.types.clear()).await;
    let directory = swarm.directory.path().join("fixture");
    std::fs::create_dir(&directory).unwrap();
    extract_fixture(&format!("release-0.{minor_version}.0"), &directory);
    for name in ["site.backup", "token", "device-token", "revoked-token"] {
        std::fs::rename(directory.join(name), swarm.directory.path().join(name)).unwrap();
    }
    let device_token = if minor_version >= FIRST_SESSION_VERSION {
        swarm.run_command("restore site.backup --keep-tokens").unwrap();
        assert!(!list_cells(&swarm).contains("bed/deleted"));
        verify_tokens(&swarm)
    } else {
        swarm.run_command("restore site.backup").unwrap();
        swarm.create_token("--scope call --type bed").1
    };
    verify_contents(&swarm, &device_token);
}

fn call_bed(swarm: &Swarm, address: &str, payload: &str) -> Value {
    swarm.build_call(1, &format!("bed/{address}"), payload).send().expect_json()
}

fn list_cells(swarm: &Swarm) -> String {
    swarm.run_command("cell list").unwrap()["cells"].to_string()
}

/// Returns the devices' token.
fn verify_tokens(swarm: &Swarm) -> String {
    let [admin_token, device_token, revoked_token] = ["token", "device-token", "revoked-token"]
        .map(|name| std::fs::read_to_string(swarm.directory.path().join(name)).unwrap());
    let send_request =
        |token: &str, line| swarm.build_request(2, line).with_token(token.trim()).send();
    send_request(&admin_token, "GET /v1/tokens").expect_json();
    send_request(&device_token, "GET /v1/cells/bed/a").expect_json();
    send_request(&device_token, "GET /v1/cells/kv/counter-0").expect_error(403, "forbidden");
    send_request(&revoked_token, "GET /v1/cells/bed/a").expect_error(401, "unauthorized");
    device_token.trim().to_owned()
}

fn verify_contents(swarm: &Swarm, device_token: &str) {
    // State, the directory, and the Wasm module of that release.
    swarm.assert_counters(20, 1);
    assert_eq!(call_bed(swarm, "large/countFilled", ""), 1500);
    assert_eq!(call_bed(swarm, "a/getRevision", ""), 2);
    assert_eq!(list_cells(swarm).matches("kv/counter-").count(), 20);
    assert_eq!(call_bed(swarm, "deleted/get", "\"count\""), Value::Null);

    verify_deduplication_and_routes(swarm, device_token);

    let mut events = (swarm.build_request(0, "GET /v1/cells/bed/a/events"))
        .with_header("Last-Event-ID: 0-0-0")
        .open_stream();
    let stored_events = std::iter::from_fn(|| events.read_event());
    let payloads = stored_events.filter(|event| event[0] == "pump").map(|[_, payload, _]| payload);
    assert_eq!(Vec::from_iter(payloads.take(2)), [r#"{"on":true}"#, r#"{"on":false}"#]);

    let count_firings = |key: &str| call_bed(swarm, "timers/get", &format!("\"{key}\"")).as_u64();
    let initial_count = count_firings("periodic");
    wait_until(|| count_firings("periodic") > initial_count);
    // Whether the one-shot timer is due depends on what the release has stored of the time.
    wait_until(|| {
        let timers = swarm.run_command("cell inspect bed/timers").unwrap()["timers"].to_string();
        u64::from(timers.contains("\"once\"")) + count_firings("once").unwrap_or(0) == 1
    });
}

fn verify_deduplication_and_routes(swarm: &Swarm, device_token: &str) {
    for (sequence, expected_header) in [(2, Some("true")), (3, None)] {
        let response = (swarm.build_call(0, "bed/a/count", "\"count\""))
            .with_header("Cell-Sender: sensor")
            .with_header(&format!("Cell-Sequence: {sequence}"))
            .send();
        assert_eq!(response.expect_json(), sequence);
        assert_eq!(response.get_header("Cell-Duplicate"), expected_header);
    }
    // The first publish repeats a stored message ID.
    for flags in ["-t cells/bed/a/record/probe/1 -m 6.2", r#"-t tele/a/SENSOR -m {"ph":6.3}"#] {
        let arguments = build_mqtt_arguments(swarm, device_token, &format!("-q 1 {flags}"));
        check_output(Command::new("mosquitto_pub").args(arguments)).unwrap();
    }
    assert_eq!(call_bed(swarm, "a/get", "\"readings\""), json!([6.1, 6.2, 6.3]));
    assert_eq!(receive_payloads(swarm, device_token, 1, "-i relay -q 1 -t cmnd/a/POWER"), "OFF\n");
}
