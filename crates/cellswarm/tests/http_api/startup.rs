//! `init`, the errors of `node`, and SIGTERM.

use std::process::Command;

use cellswarm_launcher::Signal;

use crate::support::{ADD_ONE, BINARY, Swarm, assert_contains, check_output, wait_until};

#[tokio::test]
async fn resumes_the_same_swarm_when_init_is_repeated() {
    let swarm = Swarm::start(3).await;
    swarm.build_call(0, "kv/a/add", ADD_ONE).send().expect_json();
    let resumed = swarm.run_command("init --replicas 3 --directory-cells 8").unwrap();
    let call =
        swarm.build_call(1, "kv/a/add", ADD_ONE).with_token(resumed["token"].as_str().unwrap());
    assert_eq!(call.send().expect_json()["value"], 2);

    assert_contains(&swarm.run_command("init").unwrap_err(), "already initialized with 3 replicas");
    swarm.run_command("keygen other.key").unwrap();
    assert_contains(&swarm.run_command("keygen other.key").unwrap_err(), "exists");
    assert_contains(
        &swarm.run_command("init --key-file other.key --timeout 2").unwrap_err(),
        "certificate",
    );
}

#[tokio::test]
async fn names_the_cause_when_a_node_cannot_start() {
    let swarm = Swarm::start(3).await;
    swarm.run_command("keygen valid.key").unwrap();
    swarm.write_file("short.key", "abc");
    swarm.write_file(
        "node.toml",
        "data_dir = 'new'\nkey_file = 'valid.key'\nhttp = '127.0.0.1:0'\nlisten = '127.0.0.1:0'",
    );
    let running = &swarm.cluster.nodes[0];
    for (flags, expected) in [
        ("--name=a --key-file=absent.key".into(), "cannot read the key file absent.key"),
        ("--name=a --key-file=short.key".into(), "64 hexadecimal digits"),
        ("--name=a --weight=0".into(), "weight 0"),
        (running.url().replace("http://", "--name=a --http="), "cannot listen on --http"),
        (format!("--name=a --data-dir={}", running.data_directory().display()), "in use"),
    ] {
        let mut command = Command::new(BINARY);
        command.arg("node").args(flags.split(' ')).env("CELLSWARM_CONFIG", "node.toml");
        assert_contains(
            &check_output(command.current_dir(&swarm.directory)).unwrap_err(),
            expected,
        );
    }
}

#[tokio::test]
async fn exits_successfully_on_sigterm() {
    let mut swarm = Swarm::start(3).await;
    swarm.build_call(0, "kv/a/add", ADD_ONE).send().expect_json();
    let mut events = swarm.build_request(0, "GET /v1/cells/kv/a/events").open_stream();
    let node = &mut swarm.cluster.nodes[0];
    node.send_signal(Signal::TERM).unwrap();
    wait_until(|| node.poll_exit().is_some_and(|status| status.success()));
    assert_eq!(events.read_event(), None);
    assert_eq!(swarm.build_call(1, "kv/a/add", ADD_ONE).send().expect_json()["value"], 2);
}
