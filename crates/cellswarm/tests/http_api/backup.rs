//! `backup` and `restore`.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use cellswarm_launcher::Signal;
use cellswarm_types::get_generation;
use serde_json::{Value, json};

use crate::support::{ADD_ONE, GET_COUNT, Response, Swarm, assert_contains, wait_until};

/// Counts its migrations. Its timer increments `kv/counter-0`.
const ALARM_SOURCE: &str = r#"
export function migrate(cell) { cell.state.put("migrations", (cell.state.get("migrations") ?? 0) + 1); }
export default {
  touch(cell) { cell.state.put("touched", true); return cell.state.get("migrations") ?? 0; },
  arm(cell) { cell.setTimer("fire", { delayMs: 8000 }); },
  fire(cell) { cell.send("kv/counter-0", "add", { key: "count", amount: 1 }); },
};"#;

fn send_identified_message(swarm: &Swarm) -> Response {
    let request = swarm.build_call(0, "kv/identified/add", ADD_ONE);
    request.with_header("Cell-Sender: sensor").with_header("Cell-Sequence: 7").send()
}

fn count_migrations(swarm: &Swarm, name: &str) -> Value {
    swarm.build_call(0, &format!("alarm/{name}/touch"), "{}").send().expect_json()
}

fn create_backup(swarm: &Swarm) -> Vec<u8> {
    swarm.run_command("backup site.backup").unwrap();
    let path = swarm.directory.path().join("site.backup");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    std::fs::read(path).unwrap()
}

#[tokio::test]
async fn restores_state_deduplication_and_code_into_a_swarm_of_another_size() {
    let source = Swarm::start(3).await;
    source.increment_counters(30);
    let route = r#"{"topic":"sensors/first","cell":"kv/sensor","method":"add"}"#;
    source.build_request(0, "PUT /v1/routes/sensor").with_body(route).send().expect_json();
    send_identified_message(&source).expect_json();
    source.deploy_script("alarm", ALARM_SOURCE);
    assert_eq!(["migrated", "outdated"].map(|name| count_migrations(&source, name)), [0, 0]);
    source.deploy_script("alarm", &format!("{ALARM_SOURCE} // Second deployment."));
    assert_eq!(count_migrations(&source, "migrated"), 1);
    let backup = create_backup(&source);
    assert_contains(&source.run_command("restore site.backup").unwrap_err(), "has user cells");
    drop(source);

    // The destination's deployment number is below, and then above, that of the backup.
    for deployment_count in [0, 3] {
        let destination = Swarm::start(4).await;
        for index in 0..deployment_count {
            destination.deploy_script(
                "alarm",
                &format!("export default {{ other() {{ return {index}; }} }};"),
            );
        }
        destination.write_file("site.backup", &backup);
        let report = destination.run_command("restore site.backup --min-generation 3").unwrap();
        assert_eq!(report, json!({"cell_count": 33, "generation": 3}));
        destination.assert_counters(30, 1);
        assert_contains(&destination.build_request(0, "GET /v1/routes").send().body, route);
        let retry = send_identified_message(&destination);
        assert_eq!(
            (retry.expect_json(), retry.get_header("Cell-Duplicate")),
            (json!({"value": 1}), Some("true"))
        );
        assert_eq!(
            ["migrated", "outdated"].map(|name| count_migrations(&destination, name)),
            [1, 1]
        );
        destination.run_command(r#"call kv/later delete {"key":"count"}"#).unwrap();
        for name in ["identified", "later"] {
            let cell = destination.run_command(&format!("cell inspect kv/{name}")).unwrap();
            assert_eq!(get_generation(cell["version"].as_u64().unwrap()), 3);
        }
    }
}

#[tokio::test]
async fn resumes_an_interrupted_restore_and_fires_timers_only_at_its_end() {
    let source = Swarm::start(3).await;
    source.deploy_script("alarm", ALARM_SOURCE);
    // These cells make the paced restore last long enough to be interrupted.
    source.write_file("payload", json!({"key": "filler", "value": "x".repeat(30_000)}).to_string());
    for index in 0..40 {
        source.build_call(0, &format!("kv/bulk-{index}/put"), "@payload").send().expect_json();
    }
    source.increment_counters(1);
    assert_eq!(source.build_call(0, "alarm/first/arm", "{}").send().status, 200);
    let backup = create_backup(&source);
    drop(source);

    let destination = Swarm::start(3).await;
    destination.run_command("backup other.backup").unwrap();
    destination.write_file("site.backup", backup);
    let mut restore =
        destination.build_command("restore site.backup --max-rate 100").spawn().unwrap();
    let inspect_alarm = || destination.run_command("cell inspect alarm/first").unwrap_or_default();
    wait_until(|| inspect_alarm()["timers"][0].is_object());
    restore.kill().and_then(|()| restore.wait()).unwrap();
    // Longer than the whole delay of the timer.
    std::thread::sleep(Duration::from_millis(8500));
    assert_eq!(inspect_alarm()["timers"][0]["name"], "fire");
    destination.build_call(1, "kv/counter-0/add", ADD_ONE).send().expect_error(503, "unavailable");
    assert_contains(&destination.run_command("restore other.backup").unwrap_err(), "is unfinished");

    assert_eq!(
        destination.run_command("restore site.backup --max-rate 9999").unwrap()["generation"],
        1
    );
    wait_until(|| {
        destination.build_call(0, "kv/counter-0/get", GET_COUNT).send().expect_json()["value"] == 2
    });
}

#[tokio::test]
async fn refuses_damaged_files_and_keeps_the_previous_backup_after_a_failure() {
    let mut swarm = Swarm::start(5).await;
    let backup = create_backup(&swarm);
    let flip_byte = |index: usize| {
        let mut contents = backup.clone();
        contents[index] ^= 3;
        contents
    };
    for (contents, expected_message) in [
        (Vec::new(), "not a cellswarm backup"),
        (flip_byte(16), "format version is 6"),
        (flip_byte(backup.len() / 2), "checksum does not match"),
        (backup[..backup.len() - 1].to_vec(), "checksum does not match"),
    ] {
        swarm.write_file("damaged.backup", contents);
        assert_contains(
            &swarm.run_command("restore damaged.backup").unwrap_err(),
            expected_message,
        );
    }

    swarm.increment_counters(40);
    swarm.cluster.nodes[3..].iter_mut().for_each(|node| node.kill_process());
    assert_contains(
        &swarm.run_command("backup site.backup --timeout 1").unwrap_err(),
        "no backup was written",
    );
    assert!(std::fs::read(swarm.directory.path().join("site.backup")).unwrap() == backup);
}

/// A timer sends doses to a pump. Every fourth goes through a new cell.
const DOSER_SOURCE: &str = r#"
function count(cell) { cell.state.put("count", (cell.state.get("count") ?? 0) + 1); return cell.state.get("count"); }
export default {
  count,
  start(cell, pump) { cell.setTimer("dose", { periodMs: 200, payload: pump }); },
  dose(cell, pump) {
    const number = count(cell);
    if (number % 4 == 0) cell.send(`${pump}-${number}`, "forward", pump); else cell.send(pump, "count", 0);
  },
  forward(cell, pump) { cell.send(pump, "count", 0); },
  stop(cell) { cell.cancelTimer("dose"); return cell.state.get("count") ?? 0; },
};"#;

#[tokio::test]
async fn backup_under_traffic_neither_repeats_nor_loses_a_send() {
    const PUMP_COUNT: usize = 50;
    let source = Swarm::start(3).await;
    source.deploy_script("device", DOSER_SOURCE);
    for index in 0..PUMP_COUNT {
        let payload = format!(r#""device/pump-{index}""#);
        source.build_call(0, &format!("device/doser-{index}/start"), &payload).send().expect_json();
    }
    let backup = create_backup(&source);
    drop(source);

    let swarm = Swarm::start(3).await;
    swarm.write_file("site.backup", backup);
    swarm.run_command("restore site.backup --max-rate 9999").unwrap();
    let stop_device = |name: String| {
        swarm
            .build_call(0, &format!("device/{name}/stop"), "0")
            .send()
            .expect_json()
            .as_u64()
            .unwrap()
    };
    let stop_all = |kind: &str| -> Vec<_> {
        (0..PUMP_COUNT).map(|index| stop_device(format!("{kind}-{index}"))).collect()
    };
    let dose_counts = stop_all("doser");
    wait_until(|| {
        std::iter::zip(stop_all("pump"), &dose_counts).all(|(received, &sent)| received >= sent)
    });
    assert_eq!(stop_all("pump"), dose_counts);
}

#[tokio::test]
async fn restores_the_time_settings_and_on_request_the_tokens() {
    let source = Swarm::start(4).await;
    source.run_command("time sources node-1 node-4").unwrap();
    source.run_command("time zone Europe/Amsterdam").unwrap();
    let (_, token) = source.create_token("--scope call");
    let backup = create_backup(&source);
    drop(source);

    let swarm = Swarm::start(3).await;
    swarm.write_file("site.backup", backup);
    for (command, expected_status) in
        [("restore site.backup", 401), ("restore site.backup --keep-tokens", 200)]
    {
        swarm.run_command(command).unwrap();
        assert_eq!(
            swarm.build_call(1, "kv/a/add", ADD_ONE).with_token(&token).send().status,
            expected_status
        );
    }
    assert_eq!(swarm.run_command("time").unwrap()["zone"], "Europe/Amsterdam");
    assert_eq!(
        swarm.run_command("time").unwrap()["time_sources"],
        serde_json::json!(["node-1", "node-4"])
    );
    assert_contains(&swarm.run_command("doctor").unwrap().to_string(), "not members: node-4");
}

#[tokio::test]
async fn node_that_misses_the_start_of_a_restore_loses_no_acknowledged_write() {
    let source = Swarm::start(3).await;
    source.increment_counters(1);
    let backup = create_backup(&source);
    drop(source);

    let swarm = Swarm::start(3).await;
    swarm.write_file("site.backup", &backup);
    let state = json!({"checksum": hex::encode(&backup[backup.len() - 32..]), "generation": 1});
    let mut connection = TcpStream::connect(swarm.cluster.nodes[2].http_address()).unwrap();
    let (token, payload) = (swarm.cluster.token(), r#"{"key":"count","amount":10}"#);
    let head = format!(
        "POST /v1/cells/kv/counter-0/add HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\
         Authorization: Bearer {token}\r\nCell-Timeout-Ms: 30000\r\nContent-Length: {}\r\n\r\n",
        payload.len()
    );
    connection.write_all(head.as_bytes()).unwrap();
    swarm.build_request(2, "GET /v1/types").send().expect_json();
    swarm.cluster.nodes[2].send_signal(Signal::STOP).unwrap();
    connection.write_all(payload.as_bytes()).unwrap();
    let start = swarm.build_request(0, "PUT /v1/restore").with_header("Cell-Timeout-Ms: 20000");
    start.with_body(&state.to_string()).send().expect_json();
    swarm.cluster.nodes[2].send_signal(Signal::CONT).unwrap();

    // The node admits the call unless it first reads the announcement of the restore.
    let mut response = String::new();
    connection.read_to_string(&mut response).unwrap();
    let is_acknowledged = response.starts_with("HTTP/1.1 200");
    println!("the call was acknowledged: {is_acknowledged}");
    let result = swarm.run_command("restore site.backup");
    if is_acknowledged {
        assert_contains(&result.unwrap_err(), "would overwrite");
        swarm.build_request(0, "DELETE /v1/restore").send().expect_json();
    }
    swarm.assert_counters(1, if is_acknowledged { 10 } else { 1 });
}
