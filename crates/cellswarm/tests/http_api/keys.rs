//! TLS and the rotation of the swarm key.

use std::fs;
use std::process::Command;

use serde_json::json;

use crate::support::{ADD_ONE, Swarm, assert_contains, check_output, wait_until};

fn export_certificate(swarm: &Swarm, key_file: &str, output_name: &str) {
    let exported = swarm.run_command(&format!("key export-ca --key-file {key_file}")).unwrap();
    swarm.write_file(output_name, exported["certificate"].as_str().unwrap());
}

/// Returns whether curl and the CLI accept the second node with `ca_file`.
fn verify_node(swarm: &Swarm, ca_file: &str) -> [bool; 2] {
    let url = swarm.cluster.nodes[1].url().replace("http:", "https:");
    let mut curl = Command::new("curl");
    curl.args(["-q", "--fail", "--noproxy", "*", "--cacert", ca_file, &format!("{url}/healthz")]);
    let cli_result = swarm.run_command(&format!("members --url {url} --ca-file {ca_file}"));
    [check_output(curl.current_dir(&swarm.directory)).is_ok(), cli_result.is_ok()]
}

/// Copies the key that the nodes share to `old.key`, and returns it.
fn save_old_key(swarm: &Swarm) -> String {
    let key = fs::read_to_string(swarm.cluster.key_file_path()).unwrap();
    swarm.write_file("old.key", &key);
    key
}

/// Undoes the live nodes' update of the shared key file, which a separate board would not see.
fn restart_with_old_key(swarm: &mut Swarm, node_index: usize, old_key: &str, probe_path: &str) {
    let path = swarm.cluster.key_file_path();
    wait_until(|| fs::read_to_string(&path).unwrap() != old_key);
    fs::write(path, old_key).unwrap();
    swarm.restart_node(node_index, probe_path);
}

#[tokio::test]
async fn rotates_the_key_without_a_failed_call_or_a_new_client_certificate() {
    let mut swarm = Swarm::start(3).await;
    let old_key = save_old_key(&swarm);
    export_certificate(&swarm, "old.key", "old.pem");
    swarm.run_command("keygen unrelated.key").unwrap();
    export_certificate(&swarm, "unrelated.key", "unrelated.pem");
    assert_eq!(verify_node(&swarm, "old.pem"), [true; 2]);
    assert_eq!(verify_node(&swarm, "unrelated.pem"), [false; 2]);

    std::thread::scope(|scope| {
        let rotate_key = |file| swarm.run_command(&format!("key rotate {file}")).unwrap();
        let rotation = scope.spawn(move || ["second.key", "third.key"].map(rotate_key));
        for count in (1..).take_while(|_| !rotation.is_finished()) {
            assert_eq!(
                swarm.build_call(count % 3, "kv/a/add", ADD_ONE).send().expect_json()["value"],
                count
            );
        }
    });
    restart_with_old_key(&mut swarm, 1, &old_key, "/readyz");
    let log = fs::read_to_string(swarm.cluster.nodes[1].log_path()).unwrap();
    let (_, last_boot_log) = log.rsplit_once("node started").unwrap();
    assert!(!last_boot_log.contains("different swarm key"), "the node used the retired key");
    export_certificate(&swarm, "third.key", "third.pem");
    assert_eq!([verify_node(&swarm, "old.pem"), verify_node(&swarm, "third.pem")], [[true; 2]; 2]);

    let new_key = fs::read_to_string(swarm.directory.path().join("third.key")).unwrap();
    let log = fs::read_to_string(swarm.cluster.nodes[0].log_path()).unwrap();
    assert_contains(&log, "swarm keys changed");
    assert!(
        [old_key.trim(), new_key.trim(), swarm.cluster.token()]
            .iter()
            .all(|secret| !log.contains(secret))
    );
}

#[tokio::test]
async fn completes_a_rotation_after_a_node_returns() {
    let mut swarm = Swarm::start(3).await;
    let old_key = save_old_key(&swarm);
    swarm.cluster.nodes[2].kill_process();
    assert_contains(&swarm.run_command("key rotate new.key").unwrap_err(), "incomplete");

    restart_with_old_key(&mut swarm, 2, &old_key, "/readyz");
    wait_until(|| swarm.run_command("key rotate new.key").is_ok());
    swarm.build_call(2, "kv/a/add", ADD_ONE).send().expect_json();
    assert_contains(&swarm.run_command("key rotate old.key").unwrap_err(), "cannot be used again");
}

#[tokio::test]
async fn excludes_the_old_key_after_a_forced_rotation() {
    let mut swarm = Swarm::start(3).await;
    let old_key = save_old_key(&swarm);
    swarm.cluster.nodes[2].kill_process();
    let status = swarm.run_command("key rotate new.key --force").unwrap();
    assert_eq!(status, json!({"is_complete": true, "unconfirmed_members": ["node-3"]}));
    let error = swarm.run_command("key rotate new.key --force").unwrap_err();
    assert_contains(&error, "no key was retired");
    assert_eq!(swarm.run_command("key rotate new.key").unwrap()["is_unchanged"], true);

    restart_with_old_key(&mut swarm, 2, &old_key, "/healthz");
    swarm.build_call(2, "kv/a/add", ADD_ONE).send().expect_error(503, "unavailable");
    fs::copy(swarm.directory.path().join("new.key"), swarm.cluster.key_file_path()).unwrap();
    swarm.restart_node(2, "/readyz");
    swarm.build_call(2, "kv/a/add", ADD_ONE).send().expect_json();
}
