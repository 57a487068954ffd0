//! Calendar timers under the operator's time commands, and the commands for parked timers.

use std::thread::sleep;
use std::time::Duration;

use serde_json::{Value, json};

use crate::support::{Swarm, assert_contains, wait_until};

const SCRIPT: &str = r#"export default {
  set(cell, timers) {
    for (const [name, options] of Object.entries(timers)) {
      cell.setTimer(name, { ...options, method: "fire", payload: name });
    }
  },
  fire(cell, name) {
    if (name.startsWith("bad") && !cell.state.get("isFixed")) throw Error("valve is stuck");
    cell.state.put("fired", [...(cell.state.get("fired") ?? []), name]);
  },
  fix(cell) { cell.state.put("isFixed", true); },
  list(cell) { return cell.state.get("fired") ?? []; },
};"#;

fn call_cell(swarm: &Swarm, method: &str, payload: Value) -> Value {
    swarm.build_call(1, &format!("room/a/{method}"), &payload.to_string()).send().expect_json()
}

/// Also waits for any further firing.
#[track_caller]
fn assert_firings(swarm: &Swarm, expected: &[&str]) {
    let list_firings = || call_cell(swarm, "list", Value::Null);
    wait_until(|| list_firings().as_array().unwrap().len() >= expected.len());
    sleep(Duration::from_millis(2500));
    assert_eq!(list_firings(), json!(expected));
}

#[tokio::test]
async fn calendar_timers_follow_the_time_and_zone_of_the_site() {
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("room", SCRIPT);
    swarm.run_command("time set 2031-03-01T01:00:00Z --force").unwrap();
    let harvest_time = 1_930_219_200_000u64; // 2031-03-02T12:00:00Z
    let timers = json!({"on": {"cron": "0 6 * * *"}, "off": {"cron": "0 22 * * *"}, "harvest": {"at": harvest_time}});
    call_cell(&swarm, "set", timers);

    swarm.run_command("time zone Europe/Amsterdam").unwrap();
    for _ in 0..2 {
        swarm.run_command("time set 2031-03-01T04:59:59Z --force").unwrap();
        assert_firings(&swarm, &["on"]);
    }
    swarm.run_command("time set 2031-03-04T12:00:00Z --force").unwrap();
    assert_firings(&swarm, &["on", "harvest", "off", "on"]);
    // The step back exceeds 3 hours, although it ends only a second before the last firing.
    swarm.run_command("time set 2031-03-05T04:59:59Z --force").unwrap();
    assert_firings(&swarm, &["on", "harvest", "off", "on", "off", "on"]);
    swarm.run_command("time set 2031-03-05T09:00:00Z --force").unwrap();
    swarm.run_command("time set 2031-03-05T04:59:57Z --force").unwrap();
    assert_firings(&swarm, &["on", "harvest", "off", "on", "off", "on", "on"]);

    let refusal = swarm.build_call(0, "room/a/set", r#"{"never":{"cron":"0 0 30 2 *"}}"#).send();
    assert_contains(&refusal.expect_error(422, "handler_error").to_string(), "no date matches");
}

#[tokio::test]
async fn parked_timers_stay_visible_until_they_are_retried_or_cancelled() {
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("room", SCRIPT);
    call_cell(
        &swarm,
        "set",
        json!({"bad1": {"delayMs": 0}, "bad2": {"delayMs": 0}, "stop": {"delayMs": 100}}),
    );
    wait_until(|| swarm.run_command("status").unwrap()["parked_timer_count"] == 2);
    call_cell(&swarm, "fix", Value::Null);
    assert_firings(&swarm, &["stop"]);
    for command in ["doctor", "cell inspect room/a", "errors"] {
        let output = swarm.build_command(command).output().unwrap().stdout;
        assert_contains(&String::from_utf8(output).unwrap(), "parked");
    }
    let metrics: String =
        (0..3).map(|index| swarm.build_request(index, "GET /metrics").send().body).collect();
    assert_contains(&metrics, "cellswarm_parked_timers 2");

    let (_, token) = swarm.create_token("--scope call");
    let request = swarm.build_request(0, "DELETE /v1/cells/room/a/timers/bad1");
    request.with_token(&token).send().expect_error(403, "forbidden");
    swarm.run_command("timer cancel room/a bad1").unwrap();
    swarm.run_command("timer retry room/a bad2").unwrap();
    assert_firings(&swarm, &["stop", "bad2"]);
    assert_contains(&swarm.run_command("timer retry room/a bad1").unwrap_err(), "not_found");
    assert_eq!(swarm.run_command("status").unwrap()["parked_timer_count"], 0);
}
