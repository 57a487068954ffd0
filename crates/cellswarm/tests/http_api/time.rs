//! The `time` commands and their routes.

use cellswarm_node::read_wall_clock;
use cellswarm_testbed::create_clock_environment;
use serde_json::{Value, json};

use crate::support::{Swarm, assert_contains, wait_until};

const SOURCE: &str = r#"
export const readOnly = ["getTime"];
export default {
  getTime: () => Date.now(),
  storeTime(cell) { cell.state.put("time", Date.now()); return Date.now(); },
};"#;

/// Asserts that both methods read this machine's time plus `offset_ms`, even before the cell exists.
#[track_caller]
fn assert_cell_time(swarm: &Swarm, offset_ms: i64) {
    for method in ["getTime", "storeTime", "getTime"] {
        let min_time = read_wall_clock() as i64 - 2000;
        let reply = swarm.build_call(1, &format!("clock/a/{method}"), "").send().expect_json();
        let time = reply.as_i64().unwrap() - offset_ms;
        assert!(
            (min_time..read_wall_clock() as i64 + 2000).contains(&time),
            "{method} read {reply}"
        );
    }
}

#[tokio::test]
async fn init_ignores_the_wrong_clock_of_its_node() {
    for day_count in [-400, 400] {
        let swarm = Swarm::start_with_options(3, |options| {
            options.nodes[0].environment = create_clock_environment(day_count * 24 * 3600);
        })
        .await;
        swarm.deploy_script("clock", SOURCE);
        assert_cell_time(&swarm, 0);
    }
}

#[tokio::test]
async fn operator_sets_the_time_and_the_zone_durably() {
    let mut swarm = Swarm::start(3).await;
    swarm.deploy_script("clock", SOURCE);
    assert_cell_time(&swarm, 0);
    assert_eq!(swarm.run_command("time zone asia/kolkata").unwrap()["zone"], "Asia/Kolkata");
    let offset_ms = 1_590_969_600_000 - read_wall_clock() as i64;
    for command in ["time set 2020-06-01T00:00:00Z", "time set 2120-06-01T00:00:00Z"] {
        assert_contains(&swarm.run_command(command).unwrap_err(), "--force");
    }
    assert_cell_time(&swarm, 0);
    let status = swarm.run_command("time set 2020-06-01T02:00:00+02:00 --force").unwrap();
    assert_eq!(status["source"], "operator");
    assert_cell_time(&swarm, offset_ms);

    swarm.cluster.nodes.iter_mut().for_each(|node| node.kill_process());
    (0..3).for_each(|node| swarm.restart_node(node, "/healthz"));
    wait_until(|| swarm.run_command("time").unwrap()["source"] == "operator");
    let status = swarm.run_command("status").unwrap();
    let local_time = status["time"]["local_time"].as_str().unwrap();
    assert!(
        local_time.starts_with("2020-06-01T05:3") && local_time.ends_with("+05:30"),
        "{local_time}"
    );

    swarm.run_command("time set --force").unwrap();
    assert_cell_time(&swarm, 0);
}

#[tokio::test]
async fn validates_and_authorizes_settings() {
    let swarm = Swarm::start(3).await;
    let name = &swarm.cluster.nodes[1].options.name;
    let set_sources = |arguments: &str| -> Value {
        swarm.run_command(&format!("time sources {arguments}")).unwrap()["time_sources"].take()
    };
    assert_eq!(set_sources(name), json!([name]));
    assert_eq!(set_sources("--all"), json!([]));

    for (command, expected) in [
        ("time zone Mars/Olympus", "IANA name"),
        ("time zone Etc/Unknown", "IANA name"),
        ("time sources absent", "absent"),
        ("time set 1970-01-01T00:00:00Z", "2000 to 2199"),
        ("time set 2027-01-01T06:00:00", "RFC3339"),
    ] {
        assert_contains(&swarm.run_command(command).unwrap_err(), expected);
    }
    let (_, token) = swarm.create_token("--scope read");
    swarm.build_request(0, "GET /v1/time").with_token(&token).send().expect_json();
    for (path, body) in [
        ("", r#"{"time":"2030-01-01T00:00:00Z"}"#),
        ("/zone", r#"{"zone":"UTC"}"#),
        ("/sources", r#"{"nodes":[]}"#),
    ] {
        let request = swarm.build_request(0, &format!("PUT /v1/time{path}")).with_body(body);
        request.with_token(&token).send().expect_error(403, "forbidden");
    }
}
