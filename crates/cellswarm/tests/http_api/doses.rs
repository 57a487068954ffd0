//! Whatever interrupts a dose, its relay ends up off, or the operation is refused.

use std::io::{BufRead, BufReader, Lines};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::support::{ADD_ONE, Swarm, assert_contains, wait_until};

const DOSER: &str = include_str!("doser.js");
const ON: &str = r#"{"on":true}"#;
const OFF: &str = r#"{"on":false}"#;

/// A stock MQTT client. It receives the current command, and then each new one.
struct Relay {
    process: Child,
    commands: Lines<BufReader<ChildStdout>>,
}

impl Drop for Relay {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

fn connect_relay(swarm: &Swarm, node_index: usize) -> Relay {
    let address = swarm.cluster.nodes[node_index].mqtt_address();
    let mut process = Command::new("mosquitto_sub")
        .args(["-h", &address.ip().to_string(), "-p", &address.port().to_string(), "-W", "60"])
        .args(["-u", "relay", "-P", swarm.cluster.token(), "-t", "cells/doser/a/events/pump"])
        .stdout(Stdio::piped())
        .spawn()
        .expect("mosquitto_sub is installed");
    Relay { commands: BufReader::new(process.stdout.take().unwrap()).lines(), process }
}

fn read_command(relay: &mut Relay) -> String {
    relay.commands.next().expect("the relay gets a command within 60 s").unwrap()
}

fn start_dose(swarm: &Swarm, duration_ms: u64) -> Relay {
    swarm.deploy_script("doser", DOSER);
    swarm.run_command(&format!(r#"call doser/a dose {{"durationMs":{duration_ms}}}"#)).unwrap();
    let mut relay = connect_relay(swarm, 0);
    assert_eq!(read_command(&mut relay), ON);
    relay
}

fn list_timers(swarm: &Swarm) -> Value {
    swarm.run_command("cell inspect doser/a").unwrap()["timers"].take()
}

fn list_replica_indexes(swarm: &Swarm, cell: &str) -> Vec<usize> {
    let replicas = swarm.run_command(&format!("cell inspect {cell}")).unwrap()["replicas"].take();
    let find_index = |replica: &Value| {
        swarm.cluster.nodes.iter().position(|node| replica["name"] == node.options.name).unwrap()
    };
    replicas.as_array().unwrap().iter().map(find_index).collect()
}

#[tokio::test]
async fn fault_24_stop_runs_after_the_rollback_of_a_bad_migration() {
    let swarm = Swarm::start(3).await;
    let mut relay = start_dose(&swarm, 4000);
    swarm.deploy_script(
        "doser",
        &format!("{DOSER} export function migrate() {{ throw Error('bad'); }}"),
    );
    wait_until(|| list_timers(&swarm)[0]["attempt_count"] == 5);
    let timer = list_timers(&swarm)[0].take();
    assert_eq!(timer["status"], "retrying");
    assert_contains(timer["error"].as_str().unwrap(), "bad");
    let status = swarm.run_command("status").unwrap();
    assert_contains(&status["findings"].to_string(), "failing_timers");

    let retry_time =
        Instant::now() + Duration::from_millis(timer["due_in_ms"].as_u64().unwrap() / 2);
    swarm.run_command("deployment rollback --type doser").unwrap();
    assert_eq!(read_command(&mut relay), OFF);
    assert!(Instant::now() < retry_time, "the timer waited for its back-off");
    assert_eq!(list_timers(&swarm), json!([]));
}

#[tokio::test]
async fn fault_24_renaming_stop_needs_force_and_a_rollback_stops_the_pump() {
    let swarm = Swarm::start(3).await;
    let mut relay = start_dose(&swarm, 4000);
    swarm.write_file("renamed.js", DOSER.replace("stop", "halt"));
    let refusal = swarm.build_request(0, "PUT /v1/types/doser").with_body("@renamed.js").send();
    assert_contains(&refusal.expect_error(409, "conflict")["message"].to_string(), "stop");
    swarm.run_command("deploy renamed.js --type doser --force").unwrap();
    wait_until(|| list_timers(&swarm)[0]["status"] == "retrying");

    assert_contains(&swarm.run_command("deployment rollback --type doser").unwrap_err(), "halt");
    swarm.run_command("deployment rollback --type doser --force").unwrap();
    assert_eq!(read_command(&mut relay), OFF);
}

#[tokio::test]
async fn fault_24_cron_timer_does_not_park_a_failed_stop() {
    let create_script = |stop_body: &str| {
        format!(
            "export default {{
                dose(cell) {{
                    cell.setTimer('stop', {{ delayMs: 0 }});
                    cell.setTimer('sample', {{ cron: '* * * * *' }});
                }},
                sample(cell) {{ cell.cancelTimer('sample'); }},
                stop(cell) {{ {stop_body} }},
            }};"
        )
    };
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("doser", &create_script("cell.emit('pump', { on: false });"));
    swarm.deploy_script("doser", &create_script("throw Error('bad');"));
    swarm.run_command("call doser/a dose").unwrap();
    wait_until(|| list_timers(&swarm).to_string().contains("bad"));
    let next_minute = jiff::Timestamp::now() + Duration::from_secs(65);
    swarm.run_command(&format!("time set {next_minute:.0}")).unwrap();
    wait_until(|| list_timers(&swarm)[0]["name"] == "stop");
    swarm.run_command("deployment rollback --type doser").unwrap();
    assert_eq!(read_command(&mut connect_relay(&swarm, 0)), OFF);
}

#[tokio::test]
async fn fault_24_delete_during_a_dose_is_refused() {
    let swarm = Swarm::start(3).await;
    let mut relay = start_dose(&swarm, 4000);
    let refusal = swarm.run_command("cell delete doser/a").unwrap_err();
    assert_contains(&refusal, "conflict");
    assert_contains(&refusal, r#"timer "stop""#);
    assert_eq!(read_command(&mut relay), OFF);
    swarm.run_command("cell delete doser/a").unwrap();

    start_dose(&swarm, 600_000);
    swarm.run_command("cell delete doser/a --force").unwrap();
    swarm.run_command("call doser/a stop").unwrap();
    assert_eq!(list_timers(&swarm), json!([]));
}

#[tokio::test]
async fn fault_24_stop_runs_although_the_outbox_is_full() {
    let mut swarm = Swarm::start(5).await;
    start_dose(&swarm, 600_000);
    let doser_nodes = list_replica_indexes(&swarm, "doser/a");
    let other_nodes: Vec<_> = (0..5).filter(|index| !doser_nodes.contains(index)).collect();
    let needs_other_nodes = |cell: &String| {
        swarm.build_call(0, &format!("{cell}/add"), ADD_ONE).send().expect_json();
        let replicas = list_replica_indexes(&swarm, cell);
        other_nodes.iter().all(|index| replicas.contains(index))
    };
    let history = json!((0..).map(|index| format!("kv/{index}")).find(needs_other_nodes));
    other_nodes.iter().for_each(|&index| swarm.cluster.nodes[index].kill_process());

    let call_doser = |method, payload: &Value| {
        swarm.build_call(doser_nodes[0], &format!("doser/a/{method}"), &payload.to_string()).send()
    };
    wait_until(|| call_doser("report", &history).body.contains("outbox_full"));
    let mut relay = connect_relay(&swarm, doser_nodes[0]);
    assert_eq!(read_command(&mut relay), ON);
    call_doser("dose", &json!({"durationMs": 500, "history": history})).expect_json();
    assert_eq!([(); 2].map(|()| read_command(&mut relay)), [ON, OFF]);
    let refusal = swarm.build_request(doser_nodes[0], "DELETE /v1/cells/doser/a").send();
    assert_contains(&refusal.expect_error(409, "conflict").to_string(), "send to kv/");
}

#[tokio::test]
async fn fault_24_relay_stays_off_after_an_outage_longer_than_the_dose() {
    let mut swarm = Swarm::start(3).await;
    start_dose(&swarm, 4000);
    swarm.cluster.nodes.iter_mut().for_each(|node| node.kill_process());
    sleep(Duration::from_secs(5));
    (0..3).for_each(|index| swarm.restart_node(index, "/healthz"));
    assert_eq!(read_command(&mut connect_relay(&swarm, 0)), OFF);
}
