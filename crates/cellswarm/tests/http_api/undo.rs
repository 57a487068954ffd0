//! `restore --cell`, `export` and `stateVersion`.

use std::sync::atomic::{AtomicBool, Ordering};

use cellswarm_launcher::Signal;
use serde_json::{Value, json};

use crate::support::{ADD_ONE, GET_COUNT, Swarm, assert_contains, check_output};

const LITERS: &str = r#"export const stateVersion = 1;
export default {
  set(cell, volume) { cell.state.put("volume", volume); cell.emit("volume", volume); },
  get: (cell) => cell.state.get("volume"),
  note(cell, key) { cell.state.put(key, true); },
  arm(cell, name) { cell.setTimer(name, { delayMs: 3600000, method: "set", payload: 0 }); },
};"#;
const MIGRATION: &str = r#"export const stateVersion = 2;
export function migrate(cell, _, version) {
  if (version < 2) cell.state.put("volume", 1000 * cell.state.get("volume"));
}"#;

fn create_milliliter_source() -> String {
    LITERS.replace("export const stateVersion = 1;", MIGRATION)
}

fn call_method(swarm: &Swarm, address: &str, payload: &str) -> Value {
    swarm.build_call(0, &format!("tank/{address}"), payload).send().expect_json()
}

fn export_cells(swarm: &Swarm, arguments: &str) -> Result<Vec<Value>, String> {
    let mut command = swarm.build_command(&format!("export {arguments}"));
    let output = check_output(command.env_remove("CELLSWARM_URL"))?;
    let lines = str::from_utf8(&output).unwrap().lines();
    Ok(lines.map(|line| serde_json::from_str(line).unwrap()).collect())
}

#[tokio::test]
async fn restores_only_the_state_of_the_chosen_cells() {
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("tank", LITERS);
    for name in ["a", "armed", "deleted", "gone", "other"] {
        call_method(&swarm, &format!("{name}/set"), "2");
    }
    call_method(&swarm, "a/arm", r#""old""#);
    swarm.run_command("cell delete tank/gone").unwrap();
    swarm.run_command("backup site.backup").unwrap();

    swarm.run_command("timer cancel tank/a old").unwrap();
    swarm.run_command("cell delete tank/deleted").unwrap();
    let send_identified_message = || {
        let request = swarm.build_call(1, "tank/a/set", "7");
        request.with_header("Cell-Sender: sensor").with_header("Cell-Sequence: 1").send()
    };
    send_identified_message().expect_json();
    call_method(&swarm, "a/note", r#""later""#);
    for name in ["armed", "gone", "other"] {
        call_method(&swarm, &format!("{name}/set"), "7");
    }
    call_method(&swarm, "armed/arm", r#""stop""#);

    let error = swarm.run_command("restore site.backup --cell tank/a --cell tnak/*").unwrap_err();
    assert_contains(&error, "no cell of the backup matches tnak/*");
    assert_eq!(call_method(&swarm, "a/get", "null"), 7);
    let command = "restore site.backup --cell tank/a* --cell tank/deleted --json";
    let output = swarm.build_command(command).output().unwrap();
    assert_contains(str::from_utf8(&output.stderr).unwrap(), r#"pending: timer "stop""#);
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), &report["cell_count"]), (Some(1), &json!(2)));
    assert_eq!(report["omitted"][0]["timers"][0]["name"], "old");
    assert_eq!(report["failures"][0]["error"], "conflict");

    assert_eq!(send_identified_message().get_header("Cell-Duplicate"), Some("true"));
    let volumes = ["a", "armed", "deleted", "gone", "other"]
        .map(|name| call_method(&swarm, &format!("{name}/get"), "null"));
    assert_eq!(volumes, [2, 7, 2, 7, 7]);
    let cell = swarm.run_command("cell inspect tank/a").unwrap();
    assert_eq!((&cell["key_count"], &cell["timers"]), (&json!(1), &json!([])));
    assert_eq!(cell["current_values"][0]["payload"], "7");

    swarm.run_command("restore site.backup --cell tank/armed --force").unwrap();
    assert_eq!(call_method(&swarm, "armed/get", "null"), 2);
    assert_eq!(swarm.run_command("cell inspect tank/armed").unwrap()["timers"][0]["name"], "stop");
    let (_, token) = swarm.create_token("--scope call");
    let request = swarm.build_request(0, "PUT /v1/values/tank/a/state").with_body("x");
    request.with_token(&token).send().expect_error(403, "forbidden");
    let request = swarm.build_request(0, "PUT /v1/values/tank/a/state").with_body("x");
    request.send().expect_error(400, "invalid_request");
}

#[tokio::test]
async fn state_is_converted_once_on_every_site() {
    let source = Swarm::start(3).await;
    for comment in ["// A second deployment.", ""] {
        source.deploy_script("tank", &format!("{LITERS}{comment}"));
    }
    call_method(&source, "old/set", "1.8");
    call_method(&source, "converted/set", "1.8");
    source.deploy_script("tank", &create_milliliter_source());
    assert_eq!(call_method(&source, "converted/get", "null"), 1800);
    call_method(&source, "new/set", "1800");
    source.run_command("backup site.backup").unwrap();
    // Code without a hook leaves the state in the later format.
    for code in [LITERS.to_owned(), create_milliliter_source()] {
        source.write_file("tank.js", code);
        source.run_command("deploy tank.js --type tank --force").unwrap();
        assert_eq!(call_method(&source, "converted/get", "null"), 1800);
    }

    // The first deployment of this site is the third of the other.
    let destination = Swarm::start(3).await;
    destination.deploy_script("tank", &create_milliliter_source());
    let backup = std::fs::read(source.directory.path().join("site.backup")).unwrap();
    destination.write_file("site.backup", backup);
    for swarm in [&source, &destination] {
        for _ in 0..2 {
            swarm.run_command("restore site.backup --cell tank/*").unwrap();
            for name in ["old", "converted", "new", "old"] {
                assert_eq!(call_method(swarm, &format!("{name}/get"), "null"), 1800, "{name}");
            }
        }
    }
    source.write_file("bad.js", LITERS.replace("= 1;", "= 1.5;"));
    let error = source.run_command("deploy bad.js --type tank").unwrap_err();
    assert_contains(&error, "stateVersion must be an integer");
}

#[tokio::test]
async fn restores_a_busy_cell_once_while_a_node_is_down() {
    let swarm = Swarm::start(4).await;
    swarm.increment_counters(20);
    swarm.run_command("backup site.backup").unwrap();
    swarm.increment_counters(20);
    swarm.cluster.nodes[3].send_signal(Signal::KILL).unwrap();
    let is_restored = AtomicBool::new(false);
    let replies = std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let add_one = || swarm.build_call(1, "kv/counter-0/add", ADD_ONE).send().expect_json();
            let mut replies = Vec::new();
            while !is_restored.load(Ordering::Relaxed) {
                replies.push(add_one()["value"].as_u64().unwrap());
            }
            replies.push(add_one()["value"].as_u64().unwrap());
            replies
        });
        let report = swarm.run_command("restore site.backup --cell kv/counter-*");
        is_restored.store(true, Ordering::Relaxed);
        assert_eq!(report.unwrap()["cell_count"], 20);
        writer.join().unwrap()
    });
    let counts = [&[2], &replies[..]].concat();
    let steps = counts.windows(2).filter(|pair| pair[1] != pair[0] + 1);
    assert_eq!(Vec::from_iter(steps.map(|pair| pair[1])), [2], "{replies:?}");
    let read = swarm.build_call(2, "kv/counter-19/get", GET_COUNT);
    assert_eq!(read.send().expect_json()["value"], 1);
}

#[tokio::test]
async fn exports_a_backup_as_json_lines() {
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("tank", LITERS);
    swarm.increment_counters(2);
    call_method(&swarm, "a/set", r#""line\nbreak""#);
    call_method(&swarm, "a/arm", r#""drain""#);
    swarm.run_command("cell delete kv/counter-1").unwrap();
    swarm.run_command("backup site.backup").unwrap();

    assert_eq!(export_cells(&swarm, "site.backup").unwrap().len(), 2);
    let [cell] = &export_cells(&swarm, "site.backup --cell tank/*").unwrap()[..] else { panic!() };
    assert_eq!((&cell["cell"], &cell["state_version"]), (&json!("tank/a"), &json!(1)));
    assert_eq!(cell["state"], json!({"volume": "line\nbreak"}));
    assert_eq!(cell["current_values"][0]["payload"], "line\nbreak");
    assert_eq!(
        (&cell["timers"][0]["method"], &cell["timers"][0]["payload"]),
        (&json!("set"), &json!(0))
    );
    assert_contains(&export_cells(&swarm, "cell.js").unwrap_err(), "not a cellswarm backup");
}
